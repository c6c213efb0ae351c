//! The kernel repeats a call once after `ESTALE`. No program may ever see the second.

use std::{fs, io, path::Path, thread};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use crate::{common::Cluster, rounds};

fn change(mount: &Path, choice: u64) -> io::Result<()> {
    let [from, to] = [choice % 2, 1 - choice % 2].map(|side| mount.join(format!("{side}/d")));
    match choice / 2 % 8 {
        0..3 => fs::create_dir(to),
        3 => fs::remove_dir(to),
        4..6 => fs::rename(from, to),
        _ => Ok(renameat_with(CWD, from, CWD, to, RenameFlags::EXCHANGE)?),
    }
}

#[test]
fn threads_on_every_mount_fight_over_two_names_and_never_see_a_stale_handle() {
    let cluster = Cluster::up();
    for side in ["0", "1"] {
        fs::create_dir(cluster.mount(0).join(side)).unwrap();
    }
    thread::scope(|scope| {
        for worker in 0..12 {
            let mount = cluster.mount(worker % 4);
            scope.spawn(move || {
                rounds(|round| {
                    let choice = (round << 8 | worker as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
                    if let Err(error) = change(&mount, choice >> 40) {
                        let lawful = [io::ErrorKind::NotFound, io::ErrorKind::AlreadyExists];
                        assert!(lawful.contains(&error.kind()), "{error}");
                    }
                });
            });
        }
    });
}

/// The shard changes nothing, but the kernel moves the cached name with its lifetime all the same.
#[test]
fn a_rename_onto_another_name_of_the_same_file_leaves_that_name_recallable() {
    let cluster = Cluster::up();
    rounds(|round| {
        let at = |node, name: &str| cluster.mount(node).join(format!("{round}-{name}"));
        ["calm", "busy"].into_iter().for_each(|dir| fs::create_dir(at(1, dir)).unwrap());
        fs::write(at(1, "calm/a"), "").unwrap();
        // A name that keeps changing hands gets no token.
        for node in [1, 2, 1, 2] {
            let _ = fs::remove_file(at(node, "busy/b"));
            fs::hard_link(at(node, "calm/a"), at(node, "busy/b")).unwrap();
            fs::metadata(at(3, "busy/b")).unwrap();
        }
        let flags = [RenameFlags::EXCHANGE, RenameFlags::empty()][round as usize % 2];
        renameat_with(CWD, at(0, "calm/a"), CWD, at(0, "busy/b"), flags).unwrap();
        fs::remove_file(at(1, "busy/b")).unwrap();
        assert!(!at(0, "busy/b").exists(), "round {round}");
    });
}
