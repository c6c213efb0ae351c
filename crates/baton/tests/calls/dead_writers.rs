//! Calls that wait for a dead node's file must not hold up calls on other files.
//!
//! No test judges how long a call takes. Each asks only that the other file was saved before the
//! dead node's files came free, which takes a lease.

use std::{
    fs::{self, File},
    io::{IoSlice, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::PathBuf,
    thread,
    time::Duration,
};

use rustix::fs::{AtFlags, CWD};

use crate::{Cluster, appender, common::within, save};

/// A workstation, so that its death disturbs no shard.
const VICTIM: usize = 5;

fn cluster() -> Cluster {
    Cluster::up_with(&["--mounts", "6"])
}

/// Files that the victim has open, and their paths on node 1.
fn held(cluster: &Cluster, count: usize) -> (Vec<PathBuf>, Vec<File>) {
    let path = |node, number| cluster.mount(node).join(format!("held{number}"));
    (0..count).map(|number| (path(1, number), appender(&path(VICTIM, number)))).unzip()
}

/// Kills the victim as it writes. Then makes the calls, a moment apart, and saves a new file.
fn save_beside(cluster: &Cluster, held: Vec<File>, calls: &[Vec<&(dyn Fn() + Sync)>]) {
    change_beside(cluster, held, calls, || save(&cluster.mount(1).join("new"), b"x"));
}

fn change_beside(
    cluster: &Cluster,
    mut held: Vec<File>,
    calls: &[Vec<&(dyn Fn() + Sync)>],
    change: impl FnOnce(),
) {
    held.push(appender(&cluster.mount(VICTIM).join("witness")));
    // Starting a program closes copies of our descriptors. For a file's only writer, that would
    // give the token back.
    let again = |file: &File| appender(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref());
    let _second_writers: Vec<_> = held.iter().map(again).collect();
    for file in &mut held {
        // A record of many pieces takes the write token, even of a file that others have opened.
        assert_eq!(file.write_vectored(&[IoSlice::new(b"x"); 600]).unwrap(), 600);
    }
    cluster.dev("kill", &[&VICTIM.to_string()]);
    // This ends once the victim counts as caching nothing, which is long before its lease ends.
    save(&cluster.mount(1).join("first"), b"x");
    thread::scope(|scope| {
        let witness = scope.spawn(|| fs::read(cluster.mount(2).join("witness")).unwrap());
        for together in calls {
            together.iter().for_each(|call| _ = scope.spawn(call));
            thread::sleep(Duration::from_millis(300));
        }
        change();
        // If the change did wait for the lease, the witness has been read by now.
        thread::sleep(Duration::from_millis(500));
        assert!(!witness.is_finished(), "the change waited for the dead node's lease");
    });
}

fn open_to_write(path: &PathBuf) -> File {
    File::options().write(true).open(path).unwrap()
}

#[test]
fn overwriting_and_removing_its_file_leaves_the_directory_free() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 1);
    let overwrite = || fs::write(&paths[0], "again").unwrap();
    let remove = || fs::remove_file(&paths[0]).unwrap();
    save_beside(&cluster, held, &[vec![&overwrite], vec![&remove]]);
}

/// The write waits with the file's lock, for which an `unlink` must not wait with the directory's.
#[test]
fn a_write_through_an_old_descriptor_leaves_the_directory_free() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 1);
    let file = open_to_write(&paths[0]);
    let write = || file.write_all_at(b"again", 0).unwrap();
    let remove = || fs::remove_file(&paths[0]).unwrap();
    save_beside(&cluster, held, &[vec![&write], vec![&remove]]);
}

/// Makes the victim the owner of a file's pages. Gives its descriptor, and the file's path on node 1.
fn owned(cluster: &Cluster) -> (File, PathBuf) {
    let path = |node| cluster.mount(node).join("mapped");
    save(&path(1), b"x");
    let owner = File::options().read(true).write(true).open(path(VICTIM)).unwrap();
    // `sendfile` uses the same pages, and raises no signal when the node dies.
    let sink = rustix::fs::memfd_create("sink", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    assert_eq!(rustix::fs::sendfile(sink, &owner, None, 1), Ok(1));
    (owner, path(1))
}

/// The same if the dead node has only loaded from a mapping that could store.
#[test]
fn a_write_to_a_dead_nodes_claimed_file_leaves_the_directory_free() {
    let cluster = cluster();
    let (_owner, path) = owned(&cluster);
    let file = open_to_write(&path);
    file.metadata().unwrap();
    let write = || file.write_all_at(b"again", 0).unwrap();
    let remove = || fs::remove_file(&path).unwrap();
    save_beside(&cluster, Vec::new(), &[vec![&write], vec![&remove]]);
}

#[test]
fn a_link_to_a_file_whose_pages_a_dead_node_owned_leaves_the_directory_free() {
    let cluster = cluster();
    let (_owner, path) = owned(&cluster);
    let file = open_to_write(&path);
    let write = || file.write_all_at(b"again", 0).unwrap();
    let link = || fs::hard_link(&path, path.with_extension("link")).unwrap();
    save_beside(&cluster, Vec::new(), &[vec![&write], vec![&link]]);
}

#[test]
fn a_file_that_was_claimed_before_a_reload_and_closed_after_it_does_not_wait_for_that_node() {
    let cluster = cluster();
    let (owner, path) = owned(&cluster);
    let mapper = || {
        let explained = cluster.sh("baton explain --json mnt/1/mapped");
        serde_json::from_str::<serde_json::Value>(&explained).unwrap()["mapper"].as_u64()
    };
    cluster.dev("reload", &[&VICTIM.to_string()]);
    assert_eq!(mapper(), Some(VICTIM as u64));
    drop(owner);
    // The release and the word of it are sent in the background.
    within(Duration::from_secs(10), || mapper().is_none().then_some(()));
    change_beside(&cluster, Vec::new(), &[], || save(&path, b"again"));
}

/// So does an `fsync`, even through a descriptor that cannot write.
#[test]
fn an_fsync_of_a_dead_writers_file_leaves_the_directory_free() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 1);
    let file = File::open(&paths[0]).unwrap();
    // Only its wait matters here.
    let sync = || _ = file.sync_all();
    let remove = || fs::remove_file(&paths[0]).unwrap();
    save_beside(&cluster, held, &[vec![&sync], vec![&remove]]);
}

/// The kernel makes one move between directories at a time on each mount.
#[test]
fn a_move_of_its_file_holds_up_no_other_move() {
    let cluster = cluster();
    cluster.sh("cd mnt/1; mkdir a b c; touch a/other");
    let ((paths, held), here) = (held(&cluster, 1), cluster.mount(1));
    let file = open_to_write(&paths[0]);
    let write = || file.write_all_at(b"again", 0).unwrap();
    let put_away = || fs::rename(&paths[0], here.join("c/held")).unwrap();
    let [a, b] = ["a", "b"].map(|name| File::open(here.join(name)).unwrap());
    let other = || rustix::fs::renameat(&a, "other", &b, "other").unwrap();
    change_beside(&cluster, held, &[vec![&write], vec![&put_away]], other);
}

/// The kernel's `link` waits for the file's lock with the directory's.
#[test]
fn a_link_to_its_file_leaves_the_directory_free() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 1);
    let file = open_to_write(&paths[0]);
    let write = || file.write_all_at(b"again", 0).unwrap();
    let link = || fs::hard_link(&paths[0], paths[0].with_extension("link")).unwrap();
    save_beside(&cluster, held, &[vec![&write], vec![&link]]);
}

/// A seek to the end waits with the file's lock.
#[test]
fn a_readers_seek_leaves_the_directory_free() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 1);
    let file = File::open(&paths[0]).unwrap();
    let seek = || _ = rustix::fs::seek(&file, rustix::fs::SeekFrom::End(0)).unwrap();
    let remove = || fs::remove_file(&paths[0]).unwrap();
    save_beside(&cluster, held, &[vec![&seek], vec![&remove]]);
}

#[test]
fn setting_the_time_of_a_dead_nodes_claimed_file_leaves_the_directory_free() {
    let cluster = cluster();
    let (_owner, path) = owned(&cluster);
    let file = File::open(&path).unwrap();
    let touch = || file.set_modified(std::time::UNIX_EPOCH).unwrap();
    let rename = || fs::rename(&path, path.with_extension("old")).unwrap();
    save_beside(&cluster, Vec::new(), &[vec![&touch], vec![&rename]]);
}

/// An open bug: the call's arguments do not show which file it is.
#[test]
fn a_link_through_proc_leaves_the_directory_free() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 1);
    let file = open_to_write(&paths[0]);
    let write = || file.write_all_at(b"again", 0).unwrap();
    let (old, new) =
        (format!("/proc/self/fd/{}", file.as_raw_fd()), paths[0].with_extension("link"));
    let link = || rustix::fs::linkat(CWD, &old, CWD, &new, AtFlags::SYMLINK_FOLLOW).unwrap();
    save_beside(&cluster, held, &[vec![&write], vec![&link]]);
}

/// No request about the file comes before the kernel takes the directory's lock.
#[test]
fn a_link_through_a_descriptor_leaves_the_directory_free() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 1);
    let file = open_to_write(&paths[0]);
    let write = || file.write_all_at(b"again", 0).unwrap();
    let name = paths[0].with_extension("link");
    let link = || rustix::fs::linkat(&file, "", CWD, &name, AtFlags::EMPTY_PATH).unwrap();
    save_beside(&cluster, held, &[vec![&write], vec![&link]]);
}

/// The name is free when the kernel looks, and a rename takes it before the file can be created.
#[test]
fn an_overwrite_that_meets_a_dead_writer_by_surprise_leaves_the_directory_free() {
    let cluster = Cluster::up_with(&["--mounts", "7"]);
    let (_, held) = held(&cluster, 1);
    let name = |node: usize, name| cluster.mount(node).join(name);
    // Both changes wait for this mount, which has been told that the name is free.
    let hold_up = || {
        assert!(!name(6, "latest").exists());
        cluster.dev("pause", &["6"]);
        thread::scope(|scope| {
            scope.spawn(|| fs::rename(name(2, "held0"), name(2, "latest")).unwrap());
            thread::sleep(Duration::from_millis(200));
            scope.spawn(|| fs::write(name(1, "latest"), "again").unwrap());
            thread::sleep(Duration::from_millis(200));
            cluster.dev("resume", &["6"]);
        });
    };
    save_beside(&cluster, held, &[vec![&hold_up], vec![]]);
}

#[test]
fn writes_to_its_files_take_no_memory_from_others() {
    let cluster = cluster();
    let (paths, held) = held(&cluster, 130);
    // Aligned, so that each write is one request of a whole MiB.
    let bytes = vec![0u8; 2 << 20];
    let bytes = &bytes[bytes.as_ptr().align_offset(1 << 16)..][..1 << 20];
    let write = |file: File| move || file.write_all_at(bytes, 0).unwrap();
    let writes: Vec<_> = paths.iter().map(open_to_write).map(write).collect();
    save_beside(&cluster, held, &[writes.iter().map(|write| write as _).collect(), vec![]]);
}
