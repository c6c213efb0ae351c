//! A node that is out of touch while another changes a file. Its programs may wait, and no more.

use std::{
    cell::Cell,
    fs::{self, File},
    io::{self, IoSlice, Seek, SeekFrom, Write},
    num::NonZero,
    os::unix::fs::{FileExt, PermissionsExt},
    path::Path,
    process::{Child, Command, Stdio},
    sync::{
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use rustix::{
    fs::{Advice, AtFlags, FallocateFlags, StatxFlags},
    io::ReadWriteFlags,
    process::{Pid, Signal, kill_process},
};

use crate::{
    Mapping, PATIENT,
    common::{
        Cluster,
        gate::{await_lapse, is_open},
        held::Held,
        load::status,
        within, write_once,
    },
    sent, signal, updater, writer,
};

pub const NODE: usize = 4;
const FAR: usize = 6 << 20;
/// How long a look has in which to give an old answer, before the node is let go on.
pub const LINGER: Duration = Duration::from_millis(500);

pub fn supervisor(cluster: &Cluster) -> u32 {
    let text = fs::read_to_string(cluster.dir().join(format!("pid/supervisor-{NODE}.pid")));
    text.unwrap().trim().parse().unwrap_or_default()
}

/// Stops these processes, has `change` made, and gives what `look` then finds.
pub fn look_after<T: Send>(
    stopped: &[u32],
    change: impl FnOnce(),
    look: impl FnOnce() -> T + Send,
) -> T {
    stopped.iter().for_each(|pid| signal(*pid, libc::SIGSTOP));
    change();
    thread::scope(|scope| {
        let (sender, found) = mpsc::channel();
        scope.spawn(move || sender.send(look()).unwrap());
        let early = found.recv_timeout(LINGER);
        stopped.iter().for_each(|pid| signal(*pid, libc::SIGCONT));
        early.unwrap_or_else(|_| found.recv().unwrap())
    })
}

/// Changes a word that the node has mapped, while its daemon is stopped.
fn check_mapping(cluster: &Cluster, also_stopped: Option<u32>, meanwhile: impl Fn(&File)) {
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, vec![0; 2 * FAR]).unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    let mapping = Mapping::to_read(&reader, 2 * FAR);
    assert_eq!(mapping.load(FAR), 0);
    let change = || {
        meanwhile(&reader);
        writer.write_all_at(&1_u64.to_le_bytes(), FAR as u64).unwrap();
        writer.sync_data().unwrap();
    };
    let stopped: Vec<_> = also_stopped.into_iter().chain([cluster.pid(NODE)]).collect();
    assert_eq!(look_after(&stopped, change, || mapping.load(FAR)), 1);
}

#[test]
fn a_node_in_maintenance_loses_its_pages_when_its_daemon_stops() {
    let cluster = Cluster::up();
    cluster.sh(&format!("baton maintenance {NODE}"));
    check_mapping(&cluster, None, |_| {});
}

/// If it had no window, writers would go on without it at once.
#[test]
fn a_node_in_maintenance_serves_no_old_page_as_it_is_evicted() {
    let cluster = Cluster::up();
    cluster.sh(&format!("baton maintenance {NODE}"));
    cluster.sh("for name in {1..8}; do mkdir mnt/0/$name; truncate -s 8 mnt/0/$name/file; done");
    let path = |node, name: u32| cluster.mount(node).join(format!("{name}/file"));
    let files = (1..=8).map(|it| (File::open(path(NODE, it)).unwrap(), writer(&path(0, it))));
    let files = Vec::from_iter(files);
    thread::scope(|scope| {
        let evictions = scope.spawn(|| {
            cluster.sh(&format!("for _ in {{1..8}}; do baton evict {NODE}; sleep 1; done"))
        });
        thread::scope(|scope| {
            for (reader, writer) in &files {
                scope.spawn(|| {
                    for number in (1_u64..).take_while(|_| !evictions.is_finished()) {
                        writer.write_all_at(&number.to_le_bytes(), 0).unwrap();
                        writer.sync_data().unwrap();
                        // An error is lawful there.
                        let bytes = sent(reader, 0, 8).ok();
                        assert!(bytes.is_none_or(|bytes| bytes == number.to_le_bytes()));
                    }
                });
            }
        });
    });
}

#[test]
fn pages_that_are_being_read_do_not_shelter_those_behind_them() {
    check_mapping(&Cluster::up(), None, |reader| {
        for offset in [0, 1 << 20, 3 << 20] {
            rustix::fs::fadvise(reader, offset, NonZero::new(64 << 10), Advice::WillNeed).unwrap();
        }
    });
}

/// Read-ahead keeps a page locked until the daemon answers, and a purge or a new size waits for that page.
#[test]
fn read_ahead_at_the_end_does_not_hang_the_mount_in_repeated_pauses() {
    let cluster = Cluster::up();
    let here = cluster.mount(NODE);
    cluster.sh("for name in {1..200}; do echo pixels >mnt/0/$name; done");
    let files: Vec<_> =
        (1..=200).map(|it| File::open(here.join(it.to_string())).unwrap()).collect();
    for pause in 0..4 {
        let paused = Paused::new(cluster.pid(NODE));
        await_lapse(&cluster, NODE);
        for file in &files {
            rustix::fs::fadvise(file, 0, None, Advice::DontNeed).unwrap();
            rustix::fs::fadvise(file, 6, NonZero::new(1), Advice::WillNeed).unwrap();
        }
        drop(paused);
        // The next pause begins while the files are being refreshed.
        thread::sleep(Duration::from_millis(10 << pause));
    }
    // If the mount hangs, so does closing these.
    crate::finishes(move || {
        for file in files {
            assert_eq!(within(PATIENT, || sent(&file, 0, 100).ok()), b"pixels\n");
        }
    });
}

#[test]
fn reads_that_a_killed_daemon_has_not_answered_do_not_keep_the_mount_from_the_next() {
    let cluster = Cluster::up();
    cluster.sh(&format!("BATON_SURVIVE_CRASHES=true baton dev restart . {NODE}"));
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    writer(&there).set_len((1 << 62) + (1 << 61) + 1).unwrap();
    let reader = File::open(&here).unwrap();
    signal(cluster.pid(NODE), libc::SIGSTOP);
    for page in 0..500 {
        rustix::fs::fadvise(&reader, page << 53, NonZero::new(1), Advice::WillNeed).unwrap();
    }
    await_lapse(&cluster, NODE);
    // The supervisor starts a stand-in.
    signal(cluster.pid(NODE), libc::SIGKILL);
    // If the mount hangs, so does closing the file.
    crate::finishes(move || assert_eq!(within(PATIENT, || sent(&reader, 0, 3).ok()), b"old"));
}

#[test]
fn a_supervisor_that_is_killed_is_replaced() {
    let cluster = Cluster::up();
    let first = supervisor(&cluster);
    signal(first, libc::SIGKILL);
    within(PATIENT, || (![0, first].contains(&supervisor(&cluster))).then_some(()));
    check_mapping(&cluster, None, |_| {});
}

/// The sentry is held, since it would cover for a supervisor that fails to wake.
#[test]
fn a_mapping_is_not_old_while_daemon_and_supervisor_are_both_stopped() {
    let cluster = Cluster::up();
    let _sentry = Held::sentry(&cluster, NODE);
    check_mapping(&cluster, Some(supervisor(&cluster)), |_| {});
}

#[test]
fn a_mapping_is_not_old_between_the_death_of_both_processes_and_the_next_start() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old word").unwrap();
    let mapping = Mapping::to_read(&File::open(here).unwrap(), 8);
    let (memory, mut word) = (File::open("/proc/self/mem").unwrap(), [0; 8]);
    memory.read_exact_at(&mut word, mapping.address as u64).unwrap();
    cluster.dev("kill", &[&NODE.to_string()]);
    writer(&there).write_all_at(b"new word", 0).unwrap();
    assert!(
        memory.read_exact_at(&mut word, mapping.address as u64).is_err() || word == *b"new word"
    );
}

/// A stop discards a `SIGCONT` that is on its way, and can come in the middle of a purge.
#[test]
fn a_mapping_is_not_old_though_the_supervisor_is_stopped_again_as_the_window_ends() {
    let cluster = Cluster::up();
    let supervisor = supervisor(&cluster);
    let _sentry = Held::sentry(&cluster, NODE);
    check_mapping(&cluster, Some(supervisor), |_| {
        within(PATIENT, || (!is_open(cluster.pid(NODE))).then_some(()));
        signal(supervisor, libc::SIGSTOP);
    });
}

#[test]
fn sendfile_does_not_end_early_while_daemon_and_supervisor_are_both_stopped() {
    let both = |it: &Cluster, what| [it.pid(NODE), supervisor(it)].map(|pid| signal(pid, what))[0];
    let open = |path: &Path| File::open(path).unwrap();
    let sentry = Cell::new(None);
    let stop = |cluster: &Cluster| {
        sentry.set(Some(Held::sentry(cluster, NODE)));
        both(cluster, libc::SIGSTOP);
    };
    let resume = |cluster: &Cluster| {
        both(cluster, libc::SIGCONT);
        sentry.set(None);
    };
    assert_eq!(sent_after(open, stop, resume).unwrap(), b"new");
}

/// It does not wait long for its purge, so on a busy machine a second node gets a chance.
#[test]
fn a_node_that_quits_leaves_no_page_in_a_mapping() {
    let cluster = Cluster::up();
    fs::write(cluster.mount(0).join("file"), "old word").unwrap();
    let leaves_none = |node| {
        let path = cluster.mount(node).join("file");
        let mapping = Mapping::to_read(&File::open(&path).unwrap(), 8);
        // A load of a page that has gone would raise `SIGBUS`. This gives an error.
        let memory = File::open("/proc/self/mem").unwrap();
        let load = || memory.read_exact_at(&mut [0; 8], mapping.address as u64);
        load().unwrap();
        signal(cluster.pid(node), libc::SIGQUIT);
        within(PATIENT, || fs::metadata(&path).err());
        load().is_err()
    };
    assert!(leaves_none(NODE) || leaves_none(NODE - 1));
}

#[test]
fn sendfile_does_not_end_early_while_the_daemon_is_stopped() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    let change = || {
        writer.write_all_at(b"new", 3).unwrap();
        writer.sync_data().unwrap();
    };
    assert_eq!(look_after(&[cluster.pid(NODE)], change, || sent(&reader, 3, 3).unwrap()), b"new");
}

#[test]
fn sendfile_does_not_end_early_on_a_node_that_is_cut_off() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    assert_eq!(sent(&reader, 0, 100).unwrap(), b"old");
    cluster.dev("isolate", &[&NODE.to_string()]);
    writer.write_all_at(b"new", 3).unwrap();
    writer.sync_data().unwrap();
    thread::scope(|scope| {
        let look = scope.spawn(|| sent(&reader, 3, 100));
        thread::sleep(LINGER);
        cluster.dev("heal", &[&NODE.to_string()]);
        // An error is lawful too.
        assert!(look.join().unwrap().ok().is_none_or(|bytes| bytes == b"new"));
    });
    assert_eq!(within(PATIENT, || sent(&reader, 0, 100).ok()), b"oldnew");
}

/// The node has read a file to its end, and then `fault` befalls it while another lengthens that.
/// Gives what `sendfile` finds at the old end, once `mend` has had its turn.
fn sent_after(
    open: fn(&Path) -> File,
    fault: impl FnOnce(&Cluster),
    mend: impl FnOnce(&Cluster),
) -> Option<Vec<u8>> {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (file, writer) = (open(&here), writer(&there));
    assert_eq!(sent(&file, 0, 100).unwrap(), b"old");
    fault(&cluster);
    writer.write_all_at(b"new", 3).unwrap();
    writer.sync_data().unwrap();
    let found = thread::scope(|scope| {
        let look = scope.spawn(|| sent(&file, 3, 100));
        thread::sleep(LINGER);
        mend(&cluster);
        look.join().unwrap().ok()
    });
    assert_eq!(within(PATIENT, || File::open(&here).ok()?.seek(SeekFrom::End(0)).ok()), 6);
    found
}

fn sent_after_a_stop(open: fn(&Path) -> File) -> Option<Vec<u8>> {
    let stop = |cluster: &Cluster| signal(cluster.pid(NODE), libc::SIGSTOP);
    sent_after(open, stop, |cluster| signal(cluster.pid(NODE), libc::SIGCONT))
}

#[test]
fn sendfile_does_not_end_early_through_a_descriptor_that_can_write() {
    // An error is lawful too.
    assert!(sent_after_a_stop(updater).is_none_or(|bytes| bytes == b"new"));
}

#[test]
fn sendfile_does_not_end_early_while_the_daemon_is_restarting() {
    let kill = |cluster: &Cluster| signal(cluster.pid(NODE), libc::SIGKILL);
    let restart = |cluster: &Cluster| drop(cluster.dev("restart", &[&NODE.to_string()]));
    let found = sent_after(|path| File::open(path).unwrap(), kill, restart);
    assert!(found.is_none_or(|bytes| bytes == b"new"));
}

#[test]
fn sendfile_does_not_end_early_through_a_descriptor_that_appends() {
    let open = |path: &Path| File::options().read(true).append(true).open(path).unwrap();
    assert!(sent_after_a_stop(open).is_none_or(|bytes| bytes == b"new"));
}

/// The read keeps the page locked, so whoever would drop it waits for the daemon.
#[test]
fn sendfile_does_not_end_early_while_the_last_page_is_being_read() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    let change = || {
        rustix::fs::fadvise(&reader, 0, None, Advice::WillNeed).unwrap();
        writer.write_all_at(b"new", 3).unwrap();
        writer.sync_data().unwrap();
    };
    let found = look_after(&[cluster.pid(NODE)], change, || sent(&reader, 3, 100));
    assert_eq!(found.unwrap(), b"new");
    assert_eq!(within(PATIENT, || sent(&reader, 0, 100).ok()), b"oldnew");
}

/// Gives what `FIONREAD` says on a stopped node, one byte into a file of three, after `change`.
fn count_after(change: impl FnOnce(&File)) -> u64 {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (mut reader, writer) = (File::open(&here).unwrap(), writer(&there));
    reader.seek(SeekFrom::Start(1)).unwrap();
    let change = || {
        change(&writer);
        await_lapse(&cluster, NODE);
    };
    look_after(&[cluster.pid(NODE)], change, || rustix::io::ioctl_fionread(&reader).unwrap())
}

#[test]
fn a_lapse_does_not_change_the_count_of_bytes_to_read() {
    assert_eq!(count_after(|_| {}), 2);
}

/// An open bug: the kernel answers from its own size, and asks nothing.
#[test]
fn the_count_of_bytes_to_read_is_not_old_while_the_daemon_is_stopped() {
    let lengthen = |writer: &File| {
        writer.write_all_at(b"new", 3).unwrap();
        writer.sync_data().unwrap();
    };
    assert_eq!(count_after(lengthen), 5);
}

/// After `EINTR`, C's `stdio` would drop the bytes.
#[test]
fn an_append_that_begins_during_a_lapse_need_not_be_made_again() {
    let cluster = Cluster::up();
    let path = cluster.mount(NODE).join("file");
    let log = File::options().read(true).append(true).create(true).open(path).unwrap();
    let append = || (&log).write(b"new");
    assert_eq!(
        look_after(&[cluster.pid(NODE)], || await_lapse(&cluster, NODE), append).unwrap(),
        3
    );
}

/// The kernel compares its size for the file with the limit, and would send `SIGXFSZ` instead of a request.
#[test]
fn an_append_during_a_lapse_does_not_exceed_a_limit_on_file_size() {
    let cluster = Cluster::up();
    let path = cluster.mount(NODE).join("file");
    let log = File::options().read(true).append(true).create(true).open(&path).unwrap();
    let mut shell = Command::new("bash");
    shell.args(["-c", "ulimit -c 0 -f 100000000; echo one; read; echo two"]).stdin(Stdio::piped());
    let mut shell = shell.stdout(log.try_clone().unwrap()).spawn().unwrap();
    within(PATIENT, || (log.metadata().unwrap().len() == 4).then_some(()));
    let append = move || {
        shell.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        shell.wait().unwrap()
    };
    let status = look_after(&[cluster.pid(NODE)], || await_lapse(&cluster, NODE), append);
    assert!(status.success(), "{status}");
    assert_eq!(fs::read(path).unwrap(), b"one\ntwo\n");
}

/// The shell's `echo` uses `stdio`. One appender is stopped during its call, and one is killed.
#[test]
fn shells_that_append_during_a_lapse_lose_no_line_and_still_get_their_signals() {
    let cluster = Cluster::up();
    let names = ["plain", "stopped", "killed"];
    let mut shells = names.map(|name| {
        let path = cluster.mount(NODE).join(name);
        let log = File::options().read(true).append(true).create(true).open(path).unwrap();
        let mut shell = Command::new("bash");
        shell.args(["-c", "echo one; read; echo two"]).stdin(Stdio::piped());
        let shell = shell.stdout(log.try_clone().unwrap()).spawn().unwrap();
        within(PATIENT, || (log.metadata().unwrap().len() == 4).then_some(()));
        (shell, log)
    });
    let about = |shell: &Child, file| {
        fs::read_to_string(format!("/proc/{}/{file}", shell.id())).unwrap_or_default()
    };
    let is_writing =
        |it: &Child| about(it, "syscall").starts_with(&format!("{} ", libc::SYS_write));
    for (shell, _) in &shells {
        let reading = format!("{} ", libc::SYS_read);
        within(PATIENT, || about(shell, "syscall").starts_with(&reading).then_some(()));
    }
    let paused = Paused::new(cluster.pid(NODE));
    await_lapse(&cluster, NODE);
    for (shell, _) in &mut shells {
        shell.stdin.as_ref().unwrap().write_all(b"\n").unwrap();
        within(PATIENT, || is_writing(shell).then_some(()));
    }
    let [(plain, _), (stopped, _), (killed, _)] = &mut shells;
    // It cannot stop until its call has been answered, so this must not wait for that.
    kill_process(Pid::from_child(stopped), Signal::STOP).unwrap();
    drop(paused);
    killed.kill().unwrap();
    within(PATIENT, || about(stopped, "status").contains("State:\tT").then_some(()));
    signal(stopped.id(), libc::SIGCONT);
    within(PATIENT, || killed.try_wait().unwrap());
    for (shell, name) in [plain, stopped].into_iter().zip(names) {
        assert!(within(PATIENT, || shell.try_wait().unwrap()).success());
        assert_eq!(fs::read_to_string(cluster.mount(0).join(name)).unwrap(), "one\ntwo\n");
    }
}

/// A daemon that is stopped until this is dropped.
pub struct Paused(u32);

impl Paused {
    pub fn new(pid: u32) -> Self {
        signal(pid, libc::SIGSTOP);
        Self(pid)
    }
}

impl Drop for Paused {
    fn drop(&mut self) {
        signal(self.0, libc::SIGCONT);
    }
}

/// The page cannot be dropped until the daemon has answered its write-back.
#[test]
fn no_old_end_shows_during_a_lapse_while_the_last_page_is_dirty() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old word").unwrap();
    let (file, writer) = (updater(&here), writer(&there));
    let mapping = Mapping::to_write(&file, 8);
    mapping.store(0, 1);
    let change = || {
        writer.write_all_at(b"new", 8).unwrap();
        writer.sync_data().unwrap();
    };
    let found = look_after(&[cluster.pid(NODE)], change, || sent(&file, 8, 3));
    assert!(found.ok().is_none_or(|bytes| bytes == b"new"));
}

#[test]
fn an_append_that_begins_during_a_lapse_is_made_once_and_leaves_the_right_position() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (_reader, mut log) =
        (File::open(&here).unwrap(), File::options().append(true).open(&here).unwrap());
    let lapse = || await_lapse(&cluster, NODE);
    look_after(&[cluster.pid(NODE)], lapse, || write_once(&log, b"new")).unwrap();
    assert_eq!(log.stream_position().unwrap(), 6);
    assert_eq!(fs::read(&there).unwrap(), b"oldnew");
}

#[test]
fn a_call_that_appends_by_its_own_flag_during_a_lapse_is_placed_at_the_end() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let mut file = updater(&here);
    let record = [IoSlice::new(b"new")];
    let append = || rustix::io::pwritev2(&file, &record, u64::MAX, ReadWriteFlags::APPEND);
    look_after(&[cluster.pid(NODE)], || await_lapse(&cluster, NODE), append).unwrap();
    assert_eq!(file.stream_position().unwrap(), 6);
    assert_eq!(fs::read(&there).unwrap(), b"oldnew");
}

/// The kernel takes no size until the `fallocate` has ended, and that waits for the read's page.
#[test]
fn a_read_does_not_stall_an_fallocate_that_outlasts_the_window() {
    const GROWN: u64 = 50_000;
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&here));
    assert_eq!(sent(&reader, 0, 100).unwrap(), b"old");
    let others = Vec::from_iter((0..NODE).map(|node| cluster.pid(node)));
    thread::scope(|scope| {
        let allocate = || {
            scope.spawn(|| rustix::fs::fallocate(&writer, FallocateFlags::empty(), 0, GROWN));
            await_lapse(&cluster, NODE);
        };
        // An error is lawful too.
        let found = look_after(&others, allocate, || sent(&reader, GROWN, 100));
        assert!(found.ok().is_none_or(|bytes| bytes.is_empty()));
    });
    assert!(!cluster.log(NODE).contains("cannot set the kernel's size"));
}

/// The seek has the kernel's size set, and then waits for a cropped page to be written back, which takes
/// the other nodes.
#[test]
fn a_seek_that_waits_for_a_cropped_page_through_a_lapse_gives_the_true_size() {
    let cluster = Cluster::up();
    let _was_held = (0..30).any(|name| seek_past_a_cropped_page(&cluster, &name.to_string()));
}

/// False if the other nodes were stopped too late to hold the seek up.
fn seek_past_a_cropped_page(cluster: &Cluster, name: &str) -> bool {
    const GROWN: usize = 200_000;
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join(name));
    fs::write(&there, [1; 16]).unwrap();
    let (file, writer) = (updater(&here), writer(&there));
    let mapping = Mapping::to_write(&file, 16);
    // The fault fetches these bytes, and no refresh brings the size for another half second.
    writer.write_all_at(&vec![2; GROWN - 16], 16).unwrap();
    mapping.store(0, 3);
    let others = Vec::from_iter((0..NODE).map(|node| cluster.pid(node)));
    let await_size = |least: u64| {
        let (give_up, flags) =
            (Instant::now() + 10 * LINGER, AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC);
        let size = || rustix::fs::statx(&file, "", flags, StatxFlags::SIZE);
        while size().is_ok_and(|it| it.stx_size < least) && Instant::now() < give_up {
            std::hint::spin_loop();
        }
    };
    let is_set = AtomicBool::new(false);
    let (end, is_held) = thread::scope(|scope| {
        // The seek first drops the page for being old. This brings it back, and keeps it dirty.
        scope.spawn(|| {
            (4..).take_while(|_| !is_set.load(SeqCst)).for_each(|word| mapping.store(0, word));
        });
        let seek = scope.spawn(|| (&file).seek(SeekFrom::End(0)));
        await_size(GROWN as u64);
        others.iter().for_each(|pid| signal(*pid, libc::SIGSTOP));
        is_set.store(true, SeqCst);
        thread::sleep(Duration::from_millis(50));
        let is_held = !seek.is_finished();
        if is_held {
            await_lapse(cluster, NODE);
        }
        others.iter().for_each(|pid| signal(*pid, libc::SIGCONT));
        (seek.join().unwrap(), is_held)
    });
    assert_eq!(end.unwrap(), GROWN as u64);
    is_held
}

/// Its window stays open, since it reaches the council. But a leader that cannot reach it goes on.
#[test]
fn sendfile_does_not_end_early_on_a_node_that_a_leader_has_revoked() {
    const WORKSTATION: usize = 5;
    let cluster = Cluster::up_with(&["--nodes=5", "--mounts=6"]);
    // Some of them are on shards that the council's leader does not lead.
    cluster.sh("for name in {1..8}; do mkdir mnt/0/$name; printf old >mnt/0/$name/file; done");
    let path = |node, name: u32| cluster.mount(node).join(format!("{name}/file"));
    let files: Vec<_> = (1..=8).map(|name| File::open(path(WORKSTATION, name)).unwrap()).collect();
    files.iter().for_each(|file| assert_eq!(sent(file, 0, 100).unwrap(), b"old"));
    let table = cluster.dev("status", &[]);
    let others =
        (table.lines().filter(|line| line.contains(" shard") && !line.contains("council")))
            .filter_map(|line| line.split_whitespace().next()?.parse().ok())
            .filter(|node: &usize| *node != WORKSTATION)
            .map(|node| node.to_string());
    let others = others.collect::<Vec<_>>().join(",");
    cluster.dev("cut", &["--from", &WORKSTATION.to_string(), "--to", &others]);
    thread::scope(|scope| {
        for name in 1..=8 {
            scope.spawn(move || writer(&path(0, name)).write_all_at(b"new", 3).unwrap());
        }
    });
    thread::scope(|scope| {
        for file in &files {
            scope.spawn(|| assert!(sent(file, 3, 100).ok().is_none_or(|bytes| bytes == b"new")));
        }
        thread::sleep(LINGER);
        cluster.dev("heal", &[]);
    });
}

/// The node reaches the council but none of the shard, so its own purge sticks at the page that is being read.
#[test]
fn a_revoked_node_shows_no_old_page_behind_a_read_that_is_stuck() {
    const WORKSTATION: usize = 8;
    const LAST: usize = 64 << 20;
    let cluster = Cluster::up_with(&["--nodes=8", "--mounts=9"]);
    let mut name = 0;
    let (there, members) = within(PATIENT, || {
        name += 1;
        let there = status(&cluster)["council_leader"].as_u64()? as usize;
        let made = format!("mkdir mnt/{there}/{name}; : >mnt/{there}/{name}/file");
        let said = cluster.sh(&format!("{made}; baton explain mnt/{there}/{name}/file"));
        let members = said.split_once(", on nodes ")?.1.split_once(';')?.0;
        let members = Vec::from_iter(members.split(", ").map(String::from));
        (!members.contains(&there.to_string())).then(|| (there, members.join(",")))
    });
    let path = |node| cluster.mount(node).join(format!("{name}/file"));
    let writer = writer(&path(there));
    let write = |number: u64| {
        writer.write_all_at(&number.to_le_bytes(), LAST as u64).unwrap();
        writer.sync_data().unwrap();
    };
    write(1);
    let reader = File::open(path(WORKSTATION)).unwrap();
    let mapping = Mapping::to_read(&reader, LAST + 8);
    assert_eq!(mapping.load(LAST), 1);
    // This takes the token and leaves the pages, so the next read needs the shard.
    writer.set_permissions(fs::Permissions::from_mode(0o666)).unwrap();
    cluster.dev("cut", &["--from", &WORKSTATION.to_string(), "--to", &members]);
    let found = thread::scope(|scope| {
        scope.spawn(|| sent(&reader, 0, 1));
        thread::sleep(LINGER);
        write(2);
        let load = scope.spawn(|| mapping.load(LAST));
        thread::sleep(LINGER);
        cluster.dev("heal", &[]);
        load.join().unwrap()
    });
    assert_eq!(found, 2);
}

/// Descriptors of one file: two on a node that is cut off, and one elsewhere.
struct Ends {
    reader: File,
    near_writer: File,
    writer: File,
}

/// Gives the nodes that have a seat on the council, and the rest.
fn seats_and_others(cluster: &Cluster, nodes: usize) -> (Vec<usize>, Vec<usize>) {
    within(PATIENT, || {
        let status = status(cluster);
        let split = (0..nodes).partition(|node| status["nodes"][node]["on_council"] == true);
        Some(split).filter(|(seats, _): &(Vec<usize>, _)| seats.len() == 5)
    })
}

/// Cuts a node off from the council's seats alone, so that it can still ask the shards by a detour.
/// It has pages of some files, of which every other is open. Once its window has ended it opens the rest,
/// and each goes through `round` again and again.
fn without_the_council(round: impl Fn(&Ends, u64) + Sync) {
    const BEYOND_THE_WINDOW: Duration = Duration::from_millis(2500);
    const ROUNDS_LAST: Duration = Duration::from_secs(4);
    let cluster = Cluster::up_with(&["--nodes=7"]);
    let (seats, others) = seats_and_others(&cluster, 7);
    let (here, there) = (others[1], seats[0]);
    let path = |node, name: u32| cluster.mount(node).join(format!("{name}/file"));
    let open = |name| -> io::Result<Ends> {
        let near_writer = File::options().write(true).open(path(here, name))?;
        let reader = File::open(path(here, name))?;
        Ok(Ends { reader, near_writer, writer: writer(&path(there, name)) })
    };
    // Directories are spread over the shards, some of whose leaders it cannot reach.
    let files = Vec::from_iter((0..14).map(|name| {
        fs::create_dir(cluster.mount(there).join(name.to_string())).unwrap();
        fs::write(path(there, name), [0; 8]).unwrap();
        let ends = open(name).unwrap();
        assert_eq!(sent(&ends.reader, 0, 8).unwrap(), [0; 8]);
        (name, Some(ends).filter(|_| name % 2 == 0))
    }));
    let seats = seats.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    cluster.dev("cut", &["--from", &here.to_string(), "--to", &seats]);
    thread::sleep(BEYOND_THE_WINDOW);
    let (end, open, round) = (Instant::now() + ROUNDS_LAST, &open, &round);
    thread::scope(|scope| {
        for (name, ends) in files {
            scope.spawn(move || {
                // An error is lawful there.
                let Some(ends) = ends.or_else(|| open(name).ok()) else { return };
                (1..).take_while(|_| Instant::now() < end).for_each(|number| round(&ends, number));
            });
        }
        thread::sleep(ROUNDS_LAST);
        cluster.dev("heal", &[]);
    });
}

#[test]
fn a_node_that_reaches_the_shards_but_not_the_council_serves_no_old_page() {
    without_the_council(|Ends { reader, writer, .. }, number| {
        writer.write_all_at(&number.to_le_bytes(), 0).unwrap();
        writer.sync_data().unwrap();
        if let Ok(bytes) = sent(reader, 0, 8) {
            assert_eq!(bytes, number.to_le_bytes());
        }
    });
}

fn check_end(Ends { reader, writer, .. }: &Ends, number: u64) {
    writer.write_all_at(&number.to_le_bytes(), 8 * number).unwrap();
    writer.sync_data().unwrap();
    if let Ok(bytes) = sent(reader, 8 * number, 8) {
        assert_eq!(bytes, number.to_le_bytes());
    }
}

#[test]
fn a_node_without_the_council_reports_no_old_end_after_a_stat() {
    without_the_council(|ends, number| {
        if ends.reader.metadata().is_ok() {
            check_end(ends, number);
        }
    });
}

#[test]
fn a_node_without_the_council_reports_no_old_end_after_a_truncation() {
    without_the_council(|ends, number| {
        if ends.near_writer.set_len(8 * number).is_ok() {
            check_end(ends, number);
        }
    });
}

/// The supervisor holds back appends only to the files that are open as the window ends.
#[test]
fn a_log_that_is_opened_without_the_council_leaves_no_wrong_position() {
    let cluster = Cluster::up_with(&["--nodes=7"]);
    let (seats, others) = seats_and_others(&cluster, 7);
    let (here, there) = (others[1], seats[0]);
    let open = |node| File::options().append(true).open(cluster.mount(node).join("log"));
    fs::write(cluster.mount(there).join("log"), "old").unwrap();
    let seats = seats.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    cluster.dev("cut", &["--from", &here.to_string(), "--to", &seats]);
    await_lapse(&cluster, here);
    let position = thread::scope(|scope| {
        let appending = scope.spawn(|| {
            let mut log = open(here)?;
            open(there).unwrap().write_all(b"new").unwrap();
            log.write_all(b"est").and_then(|()| log.stream_position())
        });
        thread::sleep(6 * LINGER);
        cluster.dev("heal", &[]);
        appending.join().unwrap()
    });
    // An error is lawful there.
    assert!(matches!(position, Ok(9) | Err(_)), "{position:?}");
}

/// A node is cut off from the council's seats. Each unlink begins within its window, and waits beyond that for
/// a stopped node which has the file open too.
#[test]
fn no_old_end_shows_after_an_unlink_of_a_second_name_has_outlasted_the_window() {
    let cluster = Cluster::up_with(&["--nodes=8", "--mounts=9"]);
    let (seats, others) = seats_and_others(&cluster, 8);
    let (watcher, here, there) = (8, others[1], seats[0]);
    let path = |node, name: u32| cluster.mount(node).join(format!("{name}/second"));
    let files = Vec::from_iter((0..32).map(|name| {
        fs::create_dir(cluster.mount(there).join(name.to_string())).unwrap();
        fs::write(path(there, name), [0; 8]).unwrap();
        fs::hard_link(path(there, name), path(there, name).with_file_name("first")).unwrap();
        let [reader, watched] = [here, watcher].map(|it| File::open(path(it, name)).unwrap());
        let near_writer = writer(&path(here, name));
        (
            path(here, name),
            watched,
            Ends { reader, near_writer, writer: writer(&path(there, name)) },
        )
    }));
    let seats = seats.iter().map(usize::to_string).collect::<Vec<_>>().join(",");
    cluster.dev("cut", &["--from", &here.to_string(), "--to", &seats]);
    thread::sleep(LINGER);
    files.iter().for_each(|(_, watched, _)| _ = watched.metadata());
    let paused = Paused::new(cluster.pid(watcher));
    thread::scope(|scope| {
        for (path, _, ends) in &files {
            scope.spawn(move || {
                // An error is lawful there.
                if fs::remove_file(path).is_ok() {
                    check_end(ends, 2);
                }
            });
        }
        await_lapse(&cluster, here);
        drop(paused);
        thread::sleep(4 * LINGER);
        cluster.dev("heal", &[]);
    });
}

/// Stops a daemon while `call` is being repeated on each of some files, and lengthens those elsewhere.
/// Counts the files whose old end `sendfile` reports once that call has returned.
fn old_ends_after(
    cluster: &Cluster,
    round: usize,
    call: fn(&File, &Path) -> io::Result<()>,
) -> usize {
    let path = |node, name: usize| cluster.mount(node).join(format!("{round}.{name}/file"));
    let files = Vec::from_iter((0..16).map(|name| {
        fs::create_dir(path(0, name).parent().unwrap()).unwrap();
        fs::write(path(0, name), [0; 16]).unwrap();
        let reader = File::open(path(NODE, name)).unwrap();
        // Every other one could be stored into.
        let near_writer = [writer, updater][name % 2](&path(NODE, name));
        (path(NODE, name), Ends { reader, near_writer, writer: writer(&path(0, name)) })
    }));
    let is_over = AtomicBool::new(false);
    let found = thread::scope(|scope| {
        let looks = Vec::from_iter(files.iter().map(|(path, ends)| {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    call(&ends.near_writer, path).ok()?;
                }
                sent(&ends.reader, 16, 8).ok()
            })
        }));
        thread::sleep(LINGER);
        let paused = Paused::new(cluster.pid(NODE));
        await_lapse(cluster, NODE);
        let written = files.iter().try_for_each(|(_, Ends { writer, .. })| {
            writer.write_all_at(b"new data", 16).and_then(|()| writer.sync_data())
        });
        is_over.store(true, SeqCst);
        drop(paused);
        written.unwrap();
        Vec::from_iter(looks.into_iter().map(|look| look.join().unwrap()))
    });
    // An error is lawful there, and so is a truncation that came last.
    let is_old = |name, bytes: &Vec<u8>| *bytes != fs::read(path(0, name)).unwrap()[16..];
    found
        .iter()
        .enumerate()
        .filter(|(name, it)| it.as_ref().is_some_and(|it| is_old(*name, it)))
        .count()
}

#[test]
fn no_old_end_shows_after_truncations_that_have_outlasted_the_window() {
    let cluster = Cluster::up();
    for round in 0..2 {
        assert_eq!(old_ends_after(&cluster, round, |file, _| file.set_len(16)), 0);
    }
}

/// The daemon sends a reply that it was about to send when it was stopped.
#[test]
fn no_old_end_shows_after_a_reply_that_a_pause_has_held_up() {
    let cluster = Cluster::up();
    let link = |_: &File, path: &Path| {
        let second = path.with_file_name("second");
        fs::remove_file(&second).or_else(|_| fs::hard_link(path, &second))
    };
    (0..6).for_each(|round| assert_eq!(old_ends_after(&cluster, round, link), 0));
}

#[test]
fn sendfile_does_not_end_early_while_a_program_on_the_cut_off_node_keeps_closing_it() {
    let cluster = Cluster::up();
    let [here, there] = [NODE, 0].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, "old").unwrap();
    let (file, writer) = (updater(&here), writer(&there));
    let is_over = AtomicBool::new(false);
    let found = thread::scope(|scope| {
        scope.spawn(|| {
            let give_up = Instant::now() + PATIENT;
            while !is_over.load(SeqCst) && Instant::now() < give_up {
                drop(file.try_clone());
                thread::sleep(Duration::from_millis(2));
            }
        });
        cluster.dev("isolate", &[&NODE.to_string()]);
        writer.write_all_at(b"new", 3).unwrap();
        writer.sync_data().unwrap();
        let look = scope.spawn(|| sent(&file, 3, 100));
        thread::sleep(LINGER);
        is_over.store(true, SeqCst);
        cluster.dev("heal", &[&NODE.to_string()]);
        look.join().unwrap().ok()
    });
    assert!(found.is_none_or(|bytes| bytes == b"new"));
}
