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
