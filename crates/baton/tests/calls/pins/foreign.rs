//! Direct I/O on another file system, whose buffer is a shared mapping of a file of ours (K4).

use std::{
    fs::{self, File},
    io::{self, Write},
    os::{
        fd::{AsRawFd, IntoRawFd},
        unix::fs::{FileExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    process::{Command, Stdio},
    ptr::null_mut,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use rustix::{
    fs::{FallocateFlags, FlockOperation, fallocate, fcntl_lock, sendfile},
    mm::{MapFlags, ProtFlags, mmap, munmap},
};

use super::{
    Mapping, PAGE,
    toy::{MARK, REQUEST_MAX, Toy},
    updater,
};
use crate::{
    Cluster,
    common::{BATON, is_linux_before},
};

const SIZE: u64 = 64 * PAGE as u64;
/// In the pinned page, and in another.
const BESIDE: u64 = 2048;
const APART: u64 = 9 * PAGE as u64;
/// How many purged pages the witness has room for.
const RECORDS: usize = 16_384;

fn appender(path: &Path) -> File {
    File::options().read(true).custom_flags(libc::O_APPEND).open(path).unwrap()
}

/// The kernel drops all of a file's pages at each `mmap` of a descriptor that goes past them. Before
/// Linux 6.6 only one that appends does so, and its mappings must be private.
fn purge(appender: &File) {
    // SAFETY: the kernel picks the address, and nothing uses it.
    unsafe {
        let at = mmap(null_mut(), PAGE, ProtFlags::READ, MapFlags::PRIVATE, appender, 0);
        munmap(at.unwrap(), PAGE).unwrap();
    }
}

/// A file that node 1 has mapped.
struct Target {
    file: File,
    direct: File,
    mapping: Mapping,
    here: PathBuf,
    there: PathBuf,
}

impl Target {
    fn new(cluster: &Cluster, name: &str, size: u64) -> Self {
        let [here, there] = [1, 2].map(|node| cluster.mount(node).join(name));
        let mut new = File::create(&here).unwrap();
        new.write_all(&[b'.'; SIZE as usize]).and_then(|()| new.set_len(size)).unwrap();
        let file = updater(&here);
        let direct = appender(&here);
        Self { mapping: Mapping::new(&file, size as usize), file, direct, here, there }
    }

    fn purge(&self) {
        purge(&self.direct);
    }

    fn change_there(&self, append: bool, change: impl FnOnce(&mut File) -> io::Result<()>) {
        let mut file = File::options().write(true).append(append).open(&self.there).unwrap();
        change(&mut file).and_then(|()| file.sync_all()).unwrap();
    }

    fn has_mark(&self) -> bool {
        fs::read(&self.there).unwrap().starts_with(&MARK)
    }
}

type Event = (&'static str, fn(&Target));

/// Has each event happen to a file of its own, during a read into its first page. Gives how `msync` ends.
fn during_a_read(events: &[Event], check: impl Fn(&str, &Target, io::Result<()>)) {
    let cluster = Cluster::up();
    let toy = Toy::mount(cluster.dir());
    let begin = |(name, event): &Event| {
        let target = Target::new(&cluster, name, SIZE);
        let read = toy.read_to(target.mapping.address);
        event(&target);
        (*name, target, read)
    };
    let trials = Vec::from_iter(events.iter().map(begin));
    // An unsettled change is passed on within half a second.
    thread::sleep(Duration::from_millis(600));
    for (name, target, read) in trials {
        read.finish();
        check(name, &target, target.mapping.sync());
    }
}

#[track_caller]
fn assert_eio(outcome: io::Result<()>) {
    assert_eq!(outcome.map_err(|error| error.raw_os_error()), Err(Some(libc::EIO)));
}

#[test]
fn a_foreign_read_into_a_mapping_outlasts_what_needs_no_purge_of_its_page() {
    let events: [Event; _] = [
        ("nothing", |_| {}),
        ("fstat and fsync", |it| it.file.metadata().and_then(|_| it.file.sync_all()).unwrap()),
        ("write to another page", |it| it.file.write_all_at(b"x", APART).unwrap()),
        ("write that lengthens", |it| {
            it.file.write_all_at(b"x", 2 * SIZE).unwrap();
            it.file.metadata().unwrap();
        }),
        ("fallocate that lengthens", |it| {
            fallocate(&it.file, FallocateFlags::empty(), 0, 2 * SIZE).unwrap();
            it.file.metadata().unwrap();
        }),
        ("ftruncate that lengthens", |it| it.file.set_len(2 * SIZE).unwrap()),
        ("read there", |it| drop(fs::read(&it.there).unwrap())),
        ("write to another page there", |it| {
            it.change_there(false, |file| file.write_all_at(b"x", APART));
        }),
        ("append there", |it| it.change_there(true, |file| file.write_all(b"x"))),
    ];
    during_a_read(&events, |name, target, synced| {
        assert!(synced.is_ok() && target.has_mark(), "{name}: {synced:?}");
    });
}

/// Before Linux 6.16 only a purge can save the stores.
#[test]
fn a_foreign_read_into_a_mapping_outlasts_a_call_that_saves_stores_or_is_reported() {
    let events: [Event; _] = [
        ("lock and unlock", |it| {
            fcntl_lock(&it.file, FlockOperation::LockExclusive).unwrap();
            let unlocked = fcntl_lock(&it.file, FlockOperation::Unlock);
            assert_eq!(unlocked.is_err(), is_linux_before([6, 16]));
        }),
        ("futimens", |it| it.file.set_modified(UNIX_EPOCH).unwrap()),
    ];
    during_a_read(&events, |name, target, synced| match is_linux_before([6, 16]) {
        true => assert_eio(synced),
        false => assert!(synced.is_ok() && target.has_mark(), "{name}: {synced:?}"),
    });
}

/// Before Linux 6.16 the daemon cannot see which pages of a write-back are pinned.
#[test]
fn msync_and_close_save_a_foreign_read_whose_page_has_yet_to_be_dirtied() {
    let cluster = Cluster::up();
    let toy = Toy::mount(cluster.dir());
    let saves: [Event; _] =
        [("msync", |it| it.mapping.sync().unwrap()), ("close", |it| drop(it.file.try_clone()))];
    for (name, save) in saves {
        let (target, mut is_saved) = (Target::new(&cluster, name, SIZE), false);
        // The second finds the page clean already.
        let clean = || (0..2).for_each(|_| save(&target));
        toy.read_in_stages(target.mapping.address, clean, || {
            save(&target);
            is_saved = target.has_mark();
        });
        assert!(is_saved && target.mapping.sync().is_ok(), "{name}");
    }
}

/// A node that is reloaded hands over the shards that it leads (K25).
#[test]
fn a_foreign_read_into_a_mapping_outlasts_changes_of_leader() {
    let cluster = Cluster::up();
    // A later child would close copies of the descriptors, which before Linux 6.16 purges the pages.
    let mut reloader = Command::new("sh");
    reloader
        .args(["-c", r#"read -r _; exec "$0" dev reload "$1" 0 2 3 4"#, BATON])
        .arg(cluster.dir());
    let mut reloader = reloader.stdin(Stdio::piped()).spawn().unwrap();
    let toy = Toy::mount(cluster.dir());
    // Directories are spread over the shards.
    let trials = Vec::from_iter((0..10).map(|dir| {
        fs::create_dir(cluster.mount(dir % 5).join(dir.to_string())).unwrap();
        let target = Target::new(&cluster, &format!("{dir}/plate"), SIZE);
        let read = toy.read_to(target.mapping.address);
        (target, read)
    }));
    drop(reloader.stdin.take());
    assert!(reloader.wait().unwrap().success());
    for (target, read) in trials {
        // The answer names the shard's term, if no notice has yet.
        target.file.metadata().unwrap();
        read.finish();
        target.mapping.sync().unwrap();
        assert!(target.has_mark());
        target.change_there(false, |file| file.write_all_at(b"x", BESIDE));
        assert_eq!(target.mapping.bytes()[BESIDE as usize], b'x');
    }
}

#[test]
fn a_foreign_read_into_a_purged_page_is_never_lost_in_silence() {
    let events: [Event; _] = [
        ("ftruncate that shortens", |it| it.file.set_len(SIZE / 2).unwrap()),
        ("second mmap", |it| drop(Mapping::new(&it.file, PAGE))),
        ("private mmap", Target::purge),
        ("write to that page", |it| it.file.write_all_at(b"x", BESIDE).unwrap()),
        ("direct write to that page", |it| {
            let mut options = File::options();
            let file = options.write(true).custom_flags(libc::O_DIRECT).open(&it.here).unwrap();
            file.write_all_at(&[0; 512], BESIDE).unwrap();
            // Its `close` would wait for the read.
            thread::spawn(move || drop(file));
        }),
        ("write to that page there", |it| {
            it.change_there(false, |file| file.write_all_at(b"x", BESIDE));
        }),
        ("truncation there", |it| it.change_there(false, |file| file.set_len(SIZE / 2))),
        ("load through O_RDWR there", |it| {
            assert_eq!(Mapping::new(&updater(&it.there), PAGE).bytes()[0], b'.');
        }),
    ];
    during_a_read(&events, |name, target, synced| match synced {
        Ok(()) => assert!(target.has_mark(), "{name}"),
        failed => assert_eio(failed),
    });
}

/// An open bug: the kernel drops the page before the daemon hears of the `mmap`.
#[test]
fn a_foreign_read_into_a_mapping_outlasts_a_second_mapping() {
    let events: [Event; _] = [("mmap", Target::purge)];
    during_a_read(&events, |_, target, synced| assert!(synced.is_ok() && target.has_mark()));
}

#[test]
fn fsync_close_and_unlock_report_a_foreign_read_into_a_purged_page() {
    let cluster = Cluster::up();
    let toy = Toy::mount(cluster.dir());
    let bystander = Target::new(&cluster, "bystander", SIZE);
    bystander.mapping.bytes()[..MARK.len()].copy_from_slice(&MARK);
    let calls: [fn(&File) -> io::Result<()>; _] = [
        File::sync_all,
        // SAFETY: the descriptor is a new one.
        |file| match unsafe { libc::close(file.try_clone()?.into_raw_fd()) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        },
        |file| Ok(fcntl_lock(file, FlockOperation::Unlock)?),
    ];
    for (number, call) in calls.into_iter().enumerate() {
        let target = Target::new(&cluster, &number.to_string(), SIZE);
        // Another mount of this machine has a page of the same inode number.
        let elsewhere = updater(&target.there);
        assert_eq!(Mapping::new(&elsewhere, PAGE).bytes()[0], b'.');
        fcntl_lock(&target.file, FlockOperation::LockExclusive).unwrap();
        let read = toy.read_to(target.mapping.address);
        target.purge();
        read.finish();
        assert_eio(call(&target.file));
        // It hears once of the other node's loss. After one of its own, every call would fail.
        assert_eio(elsewhere.sync_all());
        elsewhere.sync_all().unwrap();
        elsewhere.write_all_at(b"x", BESIDE).unwrap();
        elsewhere.sync_all().unwrap();
    }
    assert!(bystander.mapping.sync().is_ok() && bystander.has_mark());
}

#[test]
fn a_foreign_write_from_a_purged_page_is_no_loss() {
    let cluster = Cluster::up();
    let (toy, target) = (Toy::mount(cluster.dir()), Target::new(&cluster, "plate", SIZE));
    target.mapping.bytes()[..MARK.len()].copy_from_slice(&MARK);
    let write = toy.write_from(&target.mapping.bytes()[..PAGE]);
    target.purge();
    write.finish();
    target.mapping.sync().unwrap();
    assert!(target.has_mark());
}

/// Before Linux 6.10 a pipe holds a page just as direct I/O does.
#[test]
fn a_purged_page_of_an_unmapped_file_that_a_pipe_holds_is_no_loss() {
    let cluster = Cluster::up();
    let path = |node| cluster.mount(node).join("plate");
    fs::write(path(1), [b'.'; PAGE]).unwrap();
    let (file, (_unread, pipe)) = (updater(&path(1)), io::pipe().unwrap());
    assert_eq!(sendfile(&pipe, &file, None, PAGE), Ok(PAGE));
    updater(&path(2)).write_all_at(b"x", BESIDE).unwrap();
    file.sync_all().unwrap();
}

/// Purges more pages of an unmapped file than the witness has room for. Gives that, and the pipes that hold them.
fn crowd_witness(cluster: &Cluster) -> (File, Vec<io::PipeReader>) {
    const PIPE: usize = 1 << 20;
    let (path, size) = (|node| cluster.mount(node).join("plate"), RECORDS * PAGE + PIPE);
    File::create(path(1)).unwrap().set_len(size as u64).unwrap();
    let file = updater(&path(1));
    let fill_pipe = |_| {
        let (unread, pipe) = io::pipe().unwrap();
        // SAFETY: it takes no pointer.
        unsafe { libc::fcntl(pipe.as_raw_fd(), libc::F_SETPIPE_SZ, PIPE as libc::c_int) };
        assert_eq!(sendfile(&pipe, &file, None, PIPE), Ok(PIPE));
        unread
    };
    let unread = Vec::from_iter((0..size / PIPE).map(fill_pipe));
    purge(&appender(&path(1)));
    (file, unread)
}

#[test]
fn no_number_of_purged_pages_of_an_unmapped_file_is_a_loss() {
    let cluster = Cluster::up();
    let (file, _unread) = crowd_witness(&cluster);
    file.sync_all().unwrap();
}

/// Before Linux 6.10 that read holds its page as a pipe does.
#[test]
fn a_lost_foreign_read_is_reported_though_its_mapping_has_gone_and_the_witness_has_no_room() {
    let cluster = Cluster::up();
    let (toy, target) = (Toy::mount(cluster.dir()), Target::new(&cluster, "target", SIZE));
    let (other, purger) = (updater(&target.here), appender(&target.here));
    let read = toy.read_to(target.mapping.address);
    drop((target.mapping, target.file, target.direct));
    let _crowd = crowd_witness(&cluster);
    purge(&purger);
    read.finish();
    assert_eio(other.sync_all());
}

#[test]
fn a_foreign_read_into_a_page_that_is_cut_off_is_no_loss() {
    let cluster = Cluster::up();
    let (toy, target) = (Toy::mount(cluster.dir()), Target::new(&cluster, "plate", SIZE));
    let read = toy.read_to(target.mapping.address + APART as usize);
    target.file.set_len(APART).unwrap();
    read.finish();
    target.file.sync_all().unwrap();
}

#[test]
fn a_foreign_read_that_is_lost_during_a_reload_is_reported() {
    let cluster = Cluster::up();
    let (toy, target) = (Toy::mount(cluster.dir()), Target::new(&cluster, "plate", SIZE));
    let read = toy.read_to(target.mapping.address);
    // The page is clean, so the supervisor can drop it while there is no daemon.
    target.mapping.sync().unwrap();
    cluster.dev("reload", &["1"]);
    target.purge();
    read.finish();
    assert_eio(target.mapping.sync());
}

#[test]
fn a_lost_foreign_read_is_reported_though_the_witness_has_no_room_for_it() {
    let cluster = Cluster::up();
    let toy = Toy::mount(cluster.dir());
    let crowd = Target::new(&cluster, "crowd", (RECORDS * PAGE) as u64);
    let target = Target::new(&cluster, "plate", SIZE);
    let pieces = crowd.mapping.bytes().chunks(REQUEST_MAX);
    let writes = Vec::from_iter(pieces.map(|piece| toy.write_from(piece)));
    let read = toy.read_to(target.mapping.address);
    crowd.purge();
    target.purge();
    read.finish();
    assert_eio(target.mapping.sync());
    assert!(cluster.log(1).contains("too many pages in use have been purged"));
    writes.into_iter().for_each(|write| write.finish());
}
