//! Sentences of `docs/semantics.md` and the guides that no larger test would notice being broken.

mod common;

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{IoSlice, Read, Write},
    mem::MaybeUninit,
    os::{
        fd::AsRawFd,
        unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    },
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use common::{Cluster, within};
use rustix::fs::{FallocateFlags, FlockOperation, RawDir, SeekFrom};

const PATIENT: Duration = Duration::from_secs(30);

#[test]
fn buffered_writes_are_saved_unasked_and_synchronous_ones_at_once() {
    let cluster = Cluster::up();
    let create = |name, flags| {
        let path = cluster.mount(0).join(name);
        File::options().write(true).create(true).custom_flags(flags).open(path).unwrap()
    };
    let [mut idle, mut synchronous] = [create("idle", 0), create("synchronous", libc::O_SYNC)];
    idle.write_all(&[1; 100_000]).unwrap();
    // A `stat` shows only what is committed, and does not ask the writer for more.
    let size = || fs::metadata(cluster.mount(1).join("idle")).unwrap().len();
    within(Duration::from_secs(10), || (size() == 100_000).then_some(()));
    synchronous.write_all(&[2; 100_000]).unwrap();
    cluster.dev("kill", &["0", "1"]);
    cluster.sh("baton evict 0");
    for (name, byte) in [("idle", 1), ("synchronous", 2)] {
        assert!(fs::read(cluster.mount(2).join(name)).unwrap() == [byte; 100_000], "{name}");
    }
}

#[test]
fn a_position_in_a_directory_outlives_its_descriptor_and_any_change() {
    let cluster = Cluster::up();
    cluster.sh("mkdir mnt/0/dir && cd mnt/0/dir && seq -f lasting%g 700 | xargs -P8 -n50 touch");
    let (mut names, mut position) = (Vec::new(), 0);
    for round in 0.. {
        let dir = File::open(cluster.mount(round % 5).join("dir")).unwrap();
        rustix::fs::seek(&dir, SeekFrom::Start(position)).unwrap();
        let (mut buffer, before) = ([MaybeUninit::uninit(); 4096], names.len());
        let mut entries = RawDir::new(&dir, &mut buffer);
        while names.len() < before + 60
            && let Some(entry) = entries.next().transpose().unwrap()
        {
            names.push(entry.file_name().to_str().unwrap().to_owned());
            position = entry.next_entry_cookie();
        }
        if names.len() == before {
            break;
        }
        cluster.sh(&format!("cd mnt/3/dir && rm -f passing* && touch passing{round}-{{1..10}}"));
    }
    names.retain(|name| name.starts_with("lasting"));
    assert_eq!((names.len(), names.iter().collect::<HashSet<_>>().len()), (700, 700));
}

#[test]
fn holes_take_no_space_and_ranges_can_be_zeroed() {
    const FAR: u64 = 1 << 40;
    const PIECE: u64 = 1 << 20;
    let cluster = Cluster::up();
    let file = File::create(cluster.mount(0).join("sparse")).unwrap();
    let elsewhere = File::open(cluster.mount(1).join("sparse")).unwrap();
    let taken = || file.sync_all().and_then(|()| elsewhere.metadata()).unwrap().blocks() * 512;
    file.write_all_at(&vec![7; 3 * PIECE as usize], FAR).unwrap();
    assert_eq!(taken(), 3 * PIECE);
    let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    rustix::fs::fallocate(&file, punch, FAR, PIECE).unwrap();
    assert_eq!(taken(), 2 * PIECE);
    rustix::fs::fallocate(&file, FallocateFlags::ZERO_RANGE, FAR + PIECE + 1, 2).unwrap();
    file.sync_all().unwrap();
    let mut bytes = [9; 5];
    elsewhere.read_exact_at(&mut bytes, FAR + PIECE - 1).unwrap();
    assert_eq!(bytes, [0, 7, 0, 0, 7]);
    let space = rustix::fs::fstatvfs(&elsewhere).unwrap();
    assert!(0 < space.f_bavail && space.f_bavail <= space.f_blocks);
}

#[test]
fn an_append_of_256_pieces_is_atomic() {
    const PIECE: usize = 100;
    let cluster = Cluster::up();
    thread::scope(|scope| {
        for node in 0..5 {
            let path = cluster.mount(node).join("log");
            scope.spawn(move || {
                let mut log = File::options().append(true).create(true).open(path).unwrap();
                // Aligned, since a piece that straddles two pages counts twice.
                #[repr(align(128))]
                struct Piece([u8; PIECE]);
                let piece = Piece([node as u8; PIECE]);
                for _ in 0..20 {
                    let written = log.write_vectored(&[IoSlice::new(&piece.0); 256]).unwrap();
                    assert_eq!(written, 256 * PIECE);
                }
            });
        }
    });
    let log = fs::read(cluster.mount(0).join("log")).unwrap();
    assert_eq!(log.len(), 100 * 256 * PIECE);
    assert!(log.chunks(256 * PIECE).all(|record| record.iter().all(|byte| *byte == record[0])));
}

#[test]
fn flock_and_fcntl_locks_do_not_see_each_other() {
    let cluster = Cluster::up();
    let [first, second] = [0, 1].map(|node| File::create(cluster.mount(node).join("f")).unwrap());
    let now = FlockOperation::NonBlockingLockExclusive;
    rustix::fs::flock(&first, now).unwrap();
    rustix::fs::fcntl_lock(&second, now).unwrap();
    assert!(rustix::fs::flock(&second, now).is_err());
    assert!(rustix::fs::fcntl_lock(&first, now).is_err());
}

#[test]
fn status_succeeds_only_while_any_two_nodes_may_fail() {
    let cluster = Cluster::up();
    let succeeds = || cluster.sh("baton status >/dev/null && echo yes || true") == "yes\n";
    cluster.sh("head -c 1000000 /dev/urandom >mnt/0/file");
    within(PATIENT, || succeeds().then_some(()));
    cluster.dev("kill", &["4"]);
    within(PATIENT, || (!succeeds()).then_some(()));
    cluster.dev("restart", &["4"]);
    within(PATIENT, || succeeds().then_some(()));
}

#[test]
fn an_extended_attribute_needs_a_namespace() {
    Cluster::up().sh("
        touch mnt/0/file
        for name in nodot foo.bar user.; do
            if setfattr -n $name -v x mnt/0/file; then exit 1; fi
        done
        test -z \"$(getfattr -d -m - mnt/1/file)\"");
}

#[test]
fn a_program_that_runs_on_one_node_cannot_be_opened_for_writing_on_another() {
    let cluster = Cluster::up();
    cluster.sh("install /bin/sleep mnt/0/sleep");
    let mut program = Command::new(cluster.mount(0).join("sleep")).arg("60").spawn().unwrap();
    let opened = File::options().write(true).open(cluster.mount(1).join("sleep"));
    program.kill().and_then(|()| program.wait()).unwrap();
    assert_eq!(opened.unwrap_err().raw_os_error(), Some(libc::ETXTBSY));
}

#[test]
fn a_program_is_busy_on_other_nodes_just_while_it_is_written_or_run() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("sleep"));
    let (start, open) =
        (|| Command::new(&here).arg("60").spawn(), || File::options().write(true).open(&there));
    for _ in 0..5 {
        cluster.sh("cp /bin/sleep mnt/2/sleep; mnt/0/sleep 0");
        let writer = open().unwrap();
        assert_eq!(
            start().map(|mut it| it.kill()).unwrap_err().raw_os_error(),
            Some(libc::ETXTBSY)
        );
        drop(writer);
        let mut program = start().unwrap();
        cluster.sh(r#"python3 -c 'import errno, os
for change in lambda it: os.truncate(it, 0), lambda it: open(it, "w"):
    try: assert False, change("mnt/3/sleep")
    except OSError as error: assert error.errno == errno.ETXTBSY, error'
            cmp /bin/sleep mnt/4/sleep"#);
        program.kill().and_then(|()| program.wait()).unwrap();
    }
}

#[test]
fn a_program_is_busy_again_once_its_writers_node_is_back_in_touch() {
    let cluster = Cluster::up();
    let names = ["run meanwhile", "left alone"];
    let _writers = names.map(|name| {
        fs::copy("/bin/true", cluster.mount(2).join(name)).unwrap();
        File::options().write(true).open(cluster.mount(4).join(name)).unwrap()
    });
    let is_busy = |name| {
        let outcome = Command::new(cluster.mount(3).join(name)).status();
        outcome.is_err_and(|error| error.raw_os_error() == Some(libc::ETXTBSY))
    };
    assert!(names.into_iter().all(is_busy));
    cluster.dev("isolate", &["4"]);
    is_busy(names[0]);
    thread::sleep(Duration::from_secs(1));
    cluster.dev("heal", &[]);
    within(PATIENT, || names.into_iter().all(is_busy).then_some(()));
}

#[test]
fn a_program_that_starts_while_its_writers_node_is_paused_is_not_overwritten() {
    let cluster = Cluster::up();
    let [there, here] = [4, 3].map(|node| cluster.mount(node).join("tool"));
    fs::copy("/bin/sleep", &here).unwrap();
    // A child of ours would wait for the paused node as it closed its copy of the descriptor.
    let script = format!("exec 3>>{}; echo open; read -r _; echo x >&3", there.display());
    let (stdin, stdout) = (Stdio::piped(), Stdio::piped());
    let mut writer =
        Command::new("bash").args(["-c", &script]).stdin(stdin).stdout(stdout).spawn().unwrap();
    writer.stdout.take().unwrap().read_exact(&mut [0; 5]).unwrap();
    cluster.dev("pause", &["4"]);
    let program = Command::new(&here).arg("60").spawn();
    cluster.dev("resume", &["4"]);
    drop(writer.stdin.take());
    let is_written = writer.wait().unwrap().success();
    let has_run = program.map(|mut it| it.kill().and_then(|()| it.wait())).is_ok();
    assert!(!(has_run && is_written), "a running program was written to");
}

#[test]
fn a_read_lease_is_refused_while_another_node_has_the_file_open_for_writing() {
    let cluster = Cluster::up();
    let _writer = File::create(cluster.mount(0).join("file")).unwrap();
    let reader = File::open(cluster.mount(1).join("file")).unwrap();
    // SAFETY: the call takes only numbers.
    assert_eq!(unsafe { libc::fcntl(reader.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) }, -1);
}
