//! A program that has lost a lock changes nothing until it closes the lock's file. Others go on.

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{PermissionsExt, fchown, symlink},
    },
    process::{Child, Command, Stdio},
    time::SystemTime,
};

use rustix::fs::{CWD, FileType, Mode, OFlags, RenameFlags, XattrFlags};

use crate::{
    SOON,
    common::within,
    farm::Farm,
    older::{Cgroup, names_creators, restart_without},
    rig::{BLIND, Confined, Mapping, SURVIVE_CRASHES, await_service, end_lease, is_eio, open},
};

/// Runs a shell, and adopts its orphans. 36 is `PR_SET_CHILD_SUBREAPER`.
const REAPER: &str =
    "import ctypes, os; ctypes.CDLL(None).prctl(36, 1, 0, 0, 0); os.system('bash')";

const READ_UNDER_LEASE: &str =
    "python3 -c 'import fcntl, os, signal; signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(0, fcntl.F_SETLEASE, fcntl.F_WRLCK); assert os.read(0, 1)
fcntl.fcntl(0, fcntl.F_SETLEASE, fcntl.F_UNLCK)'";

/// A shell on node 0. It finds the tree by its path, `$tree`.
struct Job(Child, Option<Cgroup>);

impl Job {
    /// On an older kernel, only control groups keep jobs apart.
    fn start(farm: &Farm, command: &[&str]) -> Self {
        Self::start_in(farm, (!names_creators()).then(Cgroup::unified).flatten(), command)
    }

    fn start_in(farm: &Farm, group: Option<Cgroup>, command: &[&str]) -> Self {
        let enter = group.as_ref().map(|it| format!("{}; exec \"$@\"", it.enter()));
        let wrapper = enter.iter().flat_map(|it| ["sh", "-ec", it, "sh"]);
        let words: Vec<_> = wrapper.chain(command.iter().copied()).collect();
        let mut shell = Command::new(words[0]);
        shell.args(&words[1..]).env("tree", farm.mount(0));
        Self(shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap(), group)
    }

    /// The process that took the lock has exited, and the shell has the descriptor.
    fn with_lock(farm: &Farm) -> Self {
        let mut job = Self::start(farm, &["bash"]);
        assert!(job.can("exec 9<$tree/lock && flock 9"));
        job
    }

    fn begin(&mut self, command: &str) {
        writeln!(self.0.stdin.as_ref().unwrap(), "{command}; echo $?").unwrap();
    }

    fn has_succeeded(&mut self) -> bool {
        BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap() == "0"
    }

    fn can(&mut self, command: &str) -> bool {
        self.begin(command);
        self.has_succeeded()
    }
}

impl Drop for Job {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

fn farm_with_list() -> Farm {
    let farm = Farm::up();
    farm.run("cd mnt/1; touch lock; echo saved > list; echo stale > draft");
    farm
}

/// Call it once the job's lock has gone, and node 0 serves again.
fn only_the_old_holder_is_refused(farm: &Farm, mut old: Job) {
    let mut next = Job::with_lock(farm);
    assert!(next.can("echo next > $tree/note && mv $tree/note $tree/done"));
    assert!(!old.can("echo stale > $tree/list"));
    // This child does not have the descriptor.
    assert!(!old.can("mv $tree/draft $tree/list 9<&-"));
    assert_eq!(fs::read(farm.mount(1).join("list")).unwrap(), b"saved\n");
    assert!(old.can("exec 9<&-; mv $tree/draft $tree/list"));
}

#[test]
fn a_lock_that_went_with_the_lease_is_remembered_through_a_reload_and_a_crash() {
    let farm = farm_with_list();
    farm.run(SURVIVE_CRASHES);
    let mut old = Job::with_lock(&farm);
    end_lease(&farm);
    assert!(!old.can("rm $tree/list"));
    farm.run("baton dev reload . 0");
    assert!(!old.can("rm $tree/list"));
    farm.end(0, "KILL");
    farm.run(SURVIVE_CRASHES);
    only_the_old_holder_is_refused(&farm, old);
}

/// Neither the locked file nor any other, since the lock may guard that.
fn only_the_old_holder_cannot_read(farm: &Farm, mut old: Job) {
    let mut other = Job::start(farm, &["bash"]);
    for read in ["cat $tree/lock >/dev/null", "cat $tree/list >/dev/null 9<&-"] {
        // This leaves the file in the node's caches.
        assert!(other.can(read));
        assert!(!old.can(read), "{read}");
    }
    assert!(old.can("exec 9<&-; exec 9<$tree/lock && flock 9 && cat $tree/list >/dev/null"));
}

#[test]
fn a_job_that_has_lost_a_lock_opens_no_file_to_read_it() {
    let farm = farm_with_list();
    let old = Job::with_lock(&farm);
    end_lease(&farm);
    only_the_old_holder_cannot_read(&farm, old);
}

#[test]
fn a_job_whose_lock_went_with_the_mount_opens_no_file_to_read_it() {
    let farm = farm_with_list();
    let old = Job::with_lock(&farm);
    farm.run("baton dev restart . 0");
    only_the_old_holder_cannot_read(&farm, old);
}

#[test]
fn an_open_that_was_queued_during_a_pause_is_refused_to_the_old_holder_alone() {
    let farm = farm_with_list();
    let lock = farm.mount(0).join("lock");
    let mut old = Job::start(&farm, &["flock", "--close", lock.to_str().unwrap(), "bash"]);
    let (mut other, read) = (Job::start(&farm, &["bash"]), "cat $tree/list >/dev/null");
    assert!(old.can(read));
    farm.run("baton dev pause . 0");
    farm.run("flock mnt/1/lock true");
    old.begin(read);
    other.begin(read);
    farm.run("baton dev resume . 0");
    assert!(!old.has_succeeded());
    assert!(other.has_succeeded());
}

#[test]
fn a_job_that_has_lost_a_lock_cannot_read_another_file_that_it_had_open() {
    let farm = farm_with_list();
    let mut old = Job::with_lock(&farm);
    assert!(old.can("exec 8<$tree/list"));
    end_lease(&farm);
    farm.run("flock mnt/1/lock sh -c 'echo half > mnt/1/list'; cat mnt/0/list");
    assert!(!old.can("grep -q half <&8"));
}

#[test]
fn a_job_that_has_lost_a_lock_can_neither_list_nor_examine_what_others_keep_cached() {
    let farm = farm_with_list();
    farm.run("mkdir mnt/1/shot; touch mnt/1/shot/frame");
    let (mut old, mut other) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    end_lease(&farm);
    for look in [
        "test -s $tree/list",
        "test -e $tree/shot/frame",
        "compgen -G $tree/shot/\\*",
        "compgen -G $tree/\\*",
    ] {
        assert!(other.can(&format!("for _ in {{1..100}}; do {look}; done >/dev/null")));
        assert!(!old.can(&format!("{look} >/dev/null")), "{look}");
    }
    assert!(old.can("exec 9<&-; ls -lR $tree >/dev/null"));
}

/// A splice at the end of a file asks for neither pages nor attributes.
#[test]
fn a_job_that_has_lost_a_lock_is_not_shown_the_end_of_an_emptied_file_after_a_reload() {
    let farm = farm_with_list();
    let mut old = Job::start(&farm, &["bash"]);
    let send = "python3 -c 'import os; os.sendfile(os.pipe()[1], 9, 0, 1)'";
    assert!(old.can(&format!("exec 9<$tree/list && flock 9 && {send}")));
    end_lease(&farm);
    farm.run("flock mnt/1/list truncate -s 0 mnt/1/list; baton dev reload . 0; sleep 3");
    assert!(!old.can(send));
}

#[test]
fn the_neighbours_of_a_job_that_has_lost_a_lock_can_read_under_a_write_lease() {
    let farm = farm_with_list();
    farm.run("echo held >mnt/1/lock");
    let (_old, mut other) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    end_lease(&farm);
    within(SOON, || other.can(&format!("sleep 3; {READ_UNDER_LEASE} <$tree/draft")).then_some(()));
}

/// Open: only a file with no reader can be exempted from the gate.
#[test]
fn a_file_that_was_open_at_a_neighbours_loss_can_be_read_under_a_write_lease() {
    let farm = farm_with_list();
    let (_old, mut other) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    assert!(other.can("exec 8<$tree/draft"));
    end_lease(&farm);
    assert!(other.can(&format!("sleep 3; {READ_UNDER_LEASE} <&8")));
}

#[test]
fn a_file_that_was_opened_beside_a_lost_lock_is_gated_in_a_lapse_and_after_the_next_loss() {
    let farm = farm_with_list();
    let (_old, mut next) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    end_lease(&farm);
    let exempt = format!("exec 8<&-; sleep 3; exec 8<$tree/list; {READ_UNDER_LEASE} <&8");
    let send = |at| format!("python3 -c 'import os; assert os.sendfile(os.pipe()[1], 8, {at}, 1)'");
    within(SOON, || next.can(&exempt).then_some(()));
    farm.run("baton dev pause . 0; echo more >>mnt/1/list");
    next.begin(&send(6));
    farm.run("sleep 1; baton dev resume . 0");
    assert!(next.has_succeeded(), "it was shown the old end");

    within(SOON, || next.can(&exempt).then_some(()));
    assert!(next.can("exec 9<$tree/draft && flock 9"));
    end_lease(&farm);
    assert!(!next.can(&send(0)));
}

#[test]
fn a_job_that_has_lost_a_lock_cannot_splice_another_file_and_its_neighbours_can_copy() {
    let farm = farm_with_list();
    farm.run("echo held >mnt/1/lock");
    let (mut old, mut other) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    let send = "python3 -c 'import os; assert os.sendfile(os.pipe()[1], 8, 0, 1)'";
    assert!([&mut old, &mut other].into_iter().all(|job| job.can("exec 8<$tree/list")));
    end_lease(&farm);
    assert!(other.can(send) && !old.can(send));
    assert!(other.can("cp $tree/lock $tree/copy && grep -q held $tree/copy"));
    assert!(old.can(&format!("exec 9<&-; {send}")));
}

/// It has the lock and a mapping of the list, and `can` give that list's first five bytes.
fn job_with_mapping(farm: &Farm) -> Job {
    let program = "import fcntl, mmap, os
lock, list = (open(os.environ['tree'] + name) for name in ('/lock', '/list'))
fcntl.flock(lock, fcntl.LOCK_EX); pages = mmap.mmap(list.fileno(), 0, prot=mmap.PROT_READ)
for line in open(0): print(int(pages[:5] != line[:5].encode()), flush=True)";
    let mut job =
        Job::start(farm, &["sh", "-c", "python3 -c \"$0\"; echo 1; cat >/dev/null", program]);
    assert!(job.can("saved"));
    job
}

fn neighbour_loads(farm: &Farm, name: &str, bytes: &str) -> bool {
    Job::start(farm, &["bash"]).can(&format!(
        "python3 -c 'import mmap; assert mmap.mmap(0, 5, prot=1)[:] == b\"{bytes}\"' <$tree/{name}"
    ))
}

#[test]
fn a_job_that_has_lost_a_lock_cannot_load_from_a_mapping_of_another_file() {
    let farm = farm_with_list();
    let mut old = job_with_mapping(&farm);
    end_lease(&farm);
    farm.run("flock mnt/1/lock sh -c 'echo later > mnt/1/list'; sleep 6; cat mnt/0/list");
    assert!(!old.can("later"));
}

#[test]
fn a_job_that_has_lost_a_lock_loads_on_until_a_neighbour_maps_later_bytes() {
    let farm = farm_with_list();
    let mut old = job_with_mapping(&farm);
    end_lease(&farm);
    assert!(neighbour_loads(&farm, "list", "saved") && old.can("saved"));
    farm.run("baton dev reload . 0");
    assert!(neighbour_loads(&farm, "list", "saved") && old.can("saved"));
    farm.run("flock mnt/1/lock sh -c 'echo later > mnt/1/list'");
    assert!(neighbour_loads(&farm, "list", "later"));
    assert!(!old.can("later"));
}

#[test]
fn a_job_that_has_lost_a_lock_cannot_load_what_was_written_before_a_reload() {
    let farm = farm_with_list();
    let mut old = job_with_mapping(&farm);
    end_lease(&farm);
    farm.run("flock mnt/1/lock sh -c 'echo later > mnt/1/list'; baton dev reload . 0");
    assert!(!old.can("later"));
}

#[test]
fn a_job_that_has_lost_a_lock_loads_on_beside_a_neighbour_that_could_store_until_it_does() {
    let farm = farm_with_list();
    let (mut old, mut other) = (job_with_mapping(&farm), Job::start(&farm, &["bash"]));
    end_lease(&farm);
    let map = |code| format!("python3 -c 'from mmap import mmap; {code}' <&9");
    for step in [
        "exec 9<>$tree/list".into(),
        map("mmap(0, 5, prot=1)[0]"),
        map("m = mmap(0, 5); m[:] = b\"saved\"; m.flush()"),
    ] {
        assert!(other.can(&step) && old.can("saved"), "{step}");
    }
    assert!(other.can(&map("m = mmap(0, 5); m[:] = b\"later\"; m.flush()")));
    assert!(!old.can("later"));
}

/// Open: a store asks nobody.
#[test]
fn a_job_that_has_lost_a_lock_cannot_load_a_neighbours_unsaved_stores() {
    let farm = farm_with_list();
    let mut old = job_with_mapping(&farm);
    end_lease(&farm);
    let program = "import mmap, os
pages = mmap.mmap(os.open(os.environ['tree'] + '/list', os.O_RDWR), 5)
pages[:] = b'later'; print(0, flush=True); input()";
    let mut other = Job::start(&farm, &["python3", "-c", program]);
    assert!(other.has_succeeded());
    assert!(!old.can("later"));
}

/// Open: `mmap` asks nobody either.
#[test]
fn a_job_that_has_lost_a_lock_cannot_map_pages_that_a_neighbour_has_brought_in() {
    let farm = farm_with_list();
    let program = "import ctypes, fcntl, os
lock, list = (os.open(os.environ['tree'] + name, 0) for name in ('/lock', '/list'))
fcntl.flock(lock, fcntl.LOCK_EX); print(0, flush=True); input()
mmap = ctypes.CDLL(None).mmap; mmap.restype = ctypes.c_char_p
assert mmap(None, 4096, 1, 1, list, None).startswith(b'later')";
    let mut old = Job::start(&farm, &["sh", "-c", "python3 -c \"$0\"; echo $?", program]);
    assert!(old.has_succeeded());
    end_lease(&farm);
    farm.run("flock mnt/1/lock sh -c 'echo later > mnt/1/list'");
    assert!(neighbour_loads(&farm, "list", "later"));
    assert!(!old.can("map"));
}

#[test]
fn no_descriptor_of_a_file_whose_lock_was_lost_gives_bytes_even_if_it_is_unchanged() {
    let farm = farm_with_list();
    let (mut old, mut other) = (Job::start(&farm, &["bash"]), Job::start(&farm, &["bash"]));
    let send = "python3 -c 'import os; os.sendfile(os.pipe()[1], 9, 0, 1)'";
    assert!(old.can("exec 9<$tree/list && flock -s 9"));
    assert!(other.can(&format!("exec 9<$tree/list && {send}")));
    let fenced = File::open(farm.mount(0).join("list")).unwrap();
    let pages = Mapping::new(&fenced, libc::PROT_READ);
    end_lease(&farm);
    for step in ["true", "flock mnt/1/list sh -c 'echo later > mnt/1/list'", "baton dev reload . 0"]
    {
        farm.run(step);
        let _may_bring_pages_in = neighbour_loads(&farm, "list", "saved");
        assert!(pages.load().is_err(), "{step}");
        for job in [&mut old, &mut other] {
            assert!(!job.can("cat <&9 >/dev/null") && !job.can(send), "{step}");
        }
    }
    assert!(!neighbour_loads(&farm, "list", "saved"));
}

/// Open: failed descriptors could reach the same pages.
#[test]
fn a_file_whose_lock_was_lost_can_be_mapped_and_run_by_others_until_it_changes() {
    let farm = farm_with_list();
    farm.run("cp /bin/true mnt/1/true");
    let (mut old, mut other) = (Job::start(&farm, &["bash"]), Job::start(&farm, &["bash"]));
    assert!(old.can("exec 8<$tree/true 9<$tree/list && flock -s 8 && flock -s 9"));
    end_lease(&farm);
    assert!(neighbour_loads(&farm, "list", "saved") && other.can("$tree/true"));
}

/// Open: the old holder could reach the same pages.
#[test]
fn a_file_whose_lock_was_lost_can_be_mapped_by_others_after_a_change() {
    let farm = farm_with_list();
    let _old = Job::with_lock(&farm);
    end_lease(&farm);
    farm.run("flock mnt/1/lock sh -c 'echo later > mnt/1/lock'");
    assert!(neighbour_loads(&farm, "lock", "later"));
}

/// Open: nothing in the kernel ties it to the job.
#[test]
fn a_worker_that_a_service_has_started_for_a_job_is_refused_with_it() {
    let farm = farm_with_list();
    farm.run("mkfifo orders");
    let orders = farm.dir().join("orders");
    let (mut service, mut old) = (Job::start(&farm, &["bash"]), Job::with_lock(&farm));
    end_lease(&farm);
    service.begin(&format!("bash <{}", orders.display()));
    assert!(old.can(&format!("echo mv $tree/draft $tree/list >{}", orders.display())));
    assert!(!service.has_succeeded());
}

#[test]
fn a_change_that_was_queued_during_a_pause_is_refused() {
    let farm = farm_with_list();
    let lock = farm.mount(0).join("lock");
    // Only the shell's parent has the descriptor.
    let mut old = Job::start(&farm, &["flock", "--close", lock.to_str().unwrap(), "bash"]);
    assert!(old.can("cat $tree/list >/dev/null"));
    farm.run("baton dev pause . 0");
    old.begin("mv $tree/draft $tree/list");
    farm.run("flock mnt/1/lock true; baton dev resume . 0");
    assert!(!old.has_succeeded());
    await_service(&farm);
    assert!(!old.can("mv $tree/draft $tree/list"));
    assert_eq!(fs::read(farm.mount(1).join("list")).unwrap(), b"saved\n");
}

#[test]
fn a_lock_that_went_in_a_crash_is_remembered() {
    let farm = farm_with_list();
    farm.run(SURVIVE_CRASHES);
    let old = Job::with_lock(&farm);
    farm.end(0, "KILL");
    farm.run(SURVIVE_CRASHES);
    only_the_old_holder_is_refused(&farm, old);
}

#[test]
fn a_lock_that_went_with_the_mount_is_remembered_by_later_mounts() {
    let farm = farm_with_list();
    let (mut old, mut idle) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    assert!(idle.can("exec 8<$tree/list"));
    farm.end(0, "TERM");
    farm.run("baton dev restart . 0");
    assert!(!old.can("rm $tree/list"));
    // A dead descriptor that had no lock is no bar.
    assert!(idle.can("touch $tree/idle"));
    farm.run("baton dev restart . 0; baton dev reload . 0");
    only_the_old_holder_is_refused(&farm, old);

    // The dead mount goes when it is no longer needed.
    let layers = "baton dev restart . 0; grep -c \" $PWD/mnt/0 \" /proc/self/mountinfo";
    within(SOON, || (farm.run(layers) == "1\n").then_some(()));
}

#[test]
fn a_lock_is_remembered_though_the_daemon_and_its_supervisor_are_killed() {
    let farm = farm_with_list();
    let old = Job::with_lock(&farm);
    farm.run("baton dev restart . 0");
    only_the_old_holder_is_refused(&farm, old);
    farm.run("baton dev down .; [ $(grep -c \" $PWD/\" /proc/self/mountinfo) = 0 ]");
}

#[test]
fn a_lock_is_remembered_though_its_dead_mount_is_unmounted() {
    let farm = farm_with_list();
    let mut old = Job::with_lock(&farm);
    farm.run("baton dev kill . 0; umount -il mnt/0; baton dev restart . 0");
    assert!(!old.can("rm $tree/list"));
    farm.run("baton dev reload . 0");
    only_the_old_holder_is_refused(&farm, old);
}

#[test]
fn a_dead_mounts_lock_is_remembered_though_it_was_taken_through_a_bind_mount() {
    let farm = farm_with_list();
    farm.run("mkdir alias; mount --bind mnt/0 alias");
    let mut old = Job::start(&farm, &["bash"]);
    let is_locked = old.can(&format!("exec 9<{}/alias/lock && flock 9", farm.dir().display()));
    farm.run("umount -il alias; baton dev kill . 0; umount -il mnt/0; baton dev restart . 0");
    assert!(is_locked);
    only_the_old_holder_is_refused(&farm, old);
}

#[test]
fn a_program_that_only_has_the_locked_file_open_goes_on() {
    let farm = farm_with_list();
    farm.run(SURVIVE_CRASHES);
    let (mut old, mut reader) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    assert!(reader.can("exec 8<$tree/lock"));
    end_lease(&farm);
    assert!(reader.can("touch $tree/first"));
    assert!(!old.can("rm $tree/list"));
    farm.end(0, "KILL");
    farm.run(SURVIVE_CRASHES);
    assert!(reader.can("touch $tree/second"));
    assert!(!old.can("rm $tree/list"));
}

#[test]
fn a_descriptor_that_has_failed_with_anothers_lock_does_not_recover_in_a_crash() {
    let farm = farm_with_list();
    farm.run(SURVIVE_CRASHES);
    farm.run("echo held >mnt/1/lock");
    let (old, mut reader) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    let read = "python3 -c 'import os; os.pread(8, 1, 0)'";
    assert!(reader.can(&format!("exec 8<$tree/lock && {read}")));
    end_lease(&farm);
    drop(old);
    assert!(!reader.can(&format!("sleep 6; {read}")));
    farm.end(0, "KILL");
    farm.run(SURVIVE_CRASHES);
    assert!(!reader.can(read));
}

/// The writer has saved everything and holds no lock, so a crash alone would spare it.
#[test]
fn a_writer_that_has_just_failed_does_not_recover_in_a_crash() {
    let farm = farm_with_list();
    farm.run(SURVIVE_CRASHES);
    let mut writer = File::options().write(true).open(farm.mount(0).join("list")).unwrap();
    let losses = || farm.log(0).matches("the lease ran out").count();
    let before = losses();
    // The upkeep is overdue after the pause, so it runs before the news comes, and then not for a second.
    farm.run("baton dev pause . 0; baton evict 0; sleep 1; baton dev resume . 0");
    within(SOON, || (losses() > before).then_some(()));
    assert!(is_eio(writer.write(b"stale")));
    farm.end(0, "KILL");
    farm.run(SURVIVE_CRASHES);
    assert!(is_eio(writer.write(b"stale")));
    drop(writer);
    assert_eq!(fs::read(farm.mount(1).join("list")).unwrap(), b"saved\n");
}

/// Container runtimes bind a mount point to itself, to change how it propagates.
#[test]
fn a_mount_that_is_bound_to_itself_is_not_taken_for_a_dead_one() {
    let farm = farm_with_list();
    let mut holder = Job::with_lock(&farm);
    farm.run("mount --bind mnt/0 mnt/0; baton dev reload . 0");
    assert!(holder.can("mv $tree/draft $tree/list"));
}

/// Starts a worker that has no descriptor, parent or session in common with the job. It runs
/// `prelude` at once, and tries to change the list when it is [`released`].
fn start_orphan(farm: &Farm, job: &mut Job, name: &str, prelude: &str) {
    farm.run(&format!("mkfifo {name}.go {name}.gone"));
    let at = farm.dir().join(name);
    let at = at.display();
    let orphan = format!("{prelude} read <{at}.go; mv $tree/draft $tree/list; echo >{at}.gone");
    assert!(job.can(&format!("(setsid bash -c '{orphan}' 9<&- >/dev/null &)")));
}

/// What the list says after the orphan's attempt.
fn released(farm: &Farm, name: &str) -> String {
    farm.run(&format!("echo >{name}.go; read <{name}.gone; cat mnt/1/list"))
}

#[test]
fn an_orphan_of_a_program_that_has_lost_a_lock_is_refused() {
    let farm = farm_with_list();
    let (mut old, mut other) = (Job::with_lock(&farm), Job::start(&farm, &["bash"]));
    for name in ["first", "second", "last"] {
        start_orphan(&farm, &mut old, name, "");
    }
    end_lease(&farm);
    assert_eq!(released(&farm, "first"), "saved\n");

    // This job has the lock in the next session, and keeps it.
    assert!(other.can("exec 9<$tree/lock && flock 9"));
    start_orphan(&farm, &mut other, "other", "mv() { touch $tree/other; };");
    released(&farm, "other");
    assert!(farm.mount(1).join("other").exists());
    drop(other);

    farm.run("baton dev restart . 0");
    assert_eq!(released(&farm, "second"), "saved\n");
    assert!(old.can("exec 9<&-"));
    // A dead mount's descriptors are looked for only now and then.
    let is_forgotten = || farm.log(0).contains("nobody believes in a dead mount's locks any more");
    within(SOON, || is_forgotten().then_some(()));
    assert_eq!(released(&farm, "last"), "stale\n");
}

#[test]
fn an_orphan_is_refused_if_its_job_opened_before_a_reload_or_cannot_be_marked() {
    let farm = farm_with_list();
    let [mut early, mut limited] = [(); 2].map(|()| Job::start(&farm, &["bash"]));
    assert!(early.can("exec 9<$tree/lock"));
    farm.run("baton dev reload . 0");
    assert!(early.can("flock --shared 9"));
    start_orphan(&farm, &mut early, "early", "");
    end_lease(&farm);
    assert_eq!(released(&farm, "early"), "saved\n");
    drop(early);

    assert!(limited.can("ulimit -x 100; exec 9<$tree/lock && flock 9"));
    start_orphan(&farm, &mut limited, "limited", "");
    end_lease(&farm);
    assert_eq!(released(&farm, "limited"), "saved\n");
}

#[test]
fn an_orphan_of_a_program_that_has_lost_a_lock_cannot_read() {
    let farm = farm_with_list();
    let mut old = Job::with_lock(&farm);
    let dir = farm.dir().display();
    start_orphan(&farm, &mut old, "reader", &format!("mv() {{ cat $tree/list >{dir}/seen; }};"));
    end_lease(&farm);
    released(&farm, "reader");
    assert_eq!(farm.run("cat seen"), "");
}

#[test]
fn an_orphan_that_has_reset_its_limits_is_refused() {
    let farm = farm_with_list();
    let mut old = Job::with_lock(&farm);
    start_orphan(&farm, &mut old, "worker", "ulimit -x unlimited;");
    end_lease(&farm);
    assert_eq!(released(&farm, "worker"), "saved\n");
}

#[test]
fn an_orphan_from_before_the_lock_is_refused() {
    let farm = farm_with_list();
    let mut old = Job::start(&farm, &["bash"]);
    start_orphan(&farm, &mut old, "worker", "");
    assert!(old.can("exec 9<$tree/lock && flock 9"));
    end_lease(&farm);
    assert_eq!(released(&farm, "worker"), "saved\n");
}

/// In `/proc` it looks like any other child of the process that has adopted it.
#[test]
fn an_unmarked_orphan_that_is_adopted_within_its_session_is_refused() {
    let farm = farm_with_list();
    let mut old = Job::start(&farm, &["python3", "-c", REAPER]);
    assert!(old.can("setsid() { \"$@\"; }; ulimit -x 100; exec 9<$tree/lock && flock 9"));
    start_orphan(&farm, &mut old, "worker", "");
    end_lease(&farm);
    assert_eq!(released(&farm, "worker"), "saved\n");
}

#[test]
fn an_orphan_that_was_born_while_no_daemon_ran_is_refused_and_another_programs_child_is_not() {
    let farm = farm_with_list();
    let mut service = Job::start(&farm, &["bash"]);
    let mut old = Job::start(&farm, &["python3", "-c", REAPER]);
    assert!(service.can("true"));
    assert!(old.can("setsid() { exec \"$@\"; }; exec 9<$tree/lock && flock 9"));
    farm.end(0, "TERM");
    start_orphan(&farm, &mut old, "worker", "ulimit -x unlimited;");
    // This shell reads the later commands.
    assert!(service.can("bash <(echo 'echo 0; exec bash'); exit"));
    farm.run("baton dev restart . 0");
    assert_eq!(released(&farm, "worker"), "saved\n");
    assert!(service.can("touch $tree/login"));
}

#[test]
fn an_orphan_does_not_escape_when_the_kernels_reports_of_births_overflow() {
    let farm = farm_with_list();
    // The shell must not have the descriptor, for closing a copy would wait for the paused daemon.
    let reaper = REAPER.replace("'bash'", "'flock --close $tree/lock bash'");
    let mut old = Job::start(&farm, &["python3", "-c", &reaper]);
    assert!(old.can("setsid() { exec \"$@\"; }"));
    // This shrinks the daemon's queue. 438 is `pidfd_getfd`, and 11 is `NETLINK_CONNECTOR`.
    let shrink = "python3 -c 'import ctypes, os, socket as s
pid = int(open(\"pid/node-0.pid\").read()); daemon = os.pidfd_open(pid); found = 0
for fd in os.listdir(f\"/proc/{pid}/fd\"):
    try: is_socket = os.readlink(f\"/proc/{pid}/fd/{fd}\").startswith(\"socket:\")
    except FileNotFoundError: continue
    copy = ctypes.CDLL(None).syscall(438, daemon, int(fd), 0) if is_socket else -1
    if copy >= 0 and (it := s.socket(fileno=copy)).family == s.AF_NETLINK and it.proto == 11:
        it.setsockopt(s.SOL_SOCKET, s.SO_RCVBUF, 0); found += 1
assert found'";
    farm.run(shrink);
    farm.run("baton dev pause . 0; for _ in $(seq 20); do env true; done");
    start_orphan(&farm, &mut old, "worker", "");
    farm.run("baton dev resume . 0");
    end_lease(&farm);
    assert_eq!(released(&farm, "worker"), "saved\n");
}

#[test]
fn a_workers_orphan_is_refused_if_the_worker_shares_the_lock_but_does_not_descend_from_its_taker() {
    let farm = farm_with_list();
    farm.run("mkfifo lock.go lock.taken");
    let mut worker = Job::start(&farm, &["bash"]);
    let dir = farm.dir().display();
    let taker = format!("read <{dir}/lock.go; flock 9; echo >{dir}/lock.taken");
    // The opener starts both, and closes the file. The second shell reads the later commands.
    let start = format!("exec 9<$tree/lock; ({taker}) & bash <&0 & exec 9<&-; echo 0; wait; exit");
    assert!(worker.can(&start));
    farm.run("echo >lock.go; read <lock.taken");
    start_orphan(&farm, &mut worker, "orphan", "");
    end_lease(&farm);
    assert_eq!(released(&farm, "orphan"), "saved\n");
}

/// Locks a file, and makes a sibling that reads the commands. 435 is `clone3`, and 0x8000 is `CLONE_PARENT`.
const SIBLING: &str = "import ctypes, fcntl, os, sys
lock = open(os.environ['tree'] + sys.argv[1]); fcntl.flock(lock, fcntl.LOCK_EX)
end, alive = os.pipe(); os.set_inheritable(alive, True)
if ctypes.PyDLL(None).syscall(435, (ctypes.c_uint64 * 8)(0x8000), ctypes.c_long(64)) == 0:
    os.execlp('bash', 'bash')
os.close(alive); os.read(end, 1)";

/// `/proc` and the kernel's report of the birth both show the worker as a child of the job's parent.
#[test]
fn a_worker_that_the_job_has_made_its_sibling_is_refused() {
    let farm = farm_with_list();
    let mut old = Job::start(&farm, &["python3", "-c", SIBLING, "/lock"]);
    assert!(old.can("true"));
    end_lease(&farm);
    assert!(!old.can("mv $tree/draft $tree/list"));
    let mut other = Job::start(&farm, &["python3", "-c", SIBLING, "/list"]);
    assert!(other.can("touch $tree/other"));
}

#[test]
fn a_node_that_cannot_use_bpf_refuses_a_jobs_younger_siblings_within_its_control_group() {
    let farm = farm_with_list();
    restart_without(&farm, libc::SYS_bpf);
    let mut older = Job::start(&farm, &["bash"]);
    // Start times count hundredths of a second.
    assert!(older.can("sleep 0.05"));
    let mut old = Job::start_in(&farm, Cgroup::unified(), &["python3", "-c", SIBLING, "/lock"]);
    assert!(old.can("true"));
    assert!(old.1.iter().all(|group| older.can(&group.enter())));
    end_lease(&farm);
    let mut later = Job::start(&farm, &["bash"]);
    for event in ["true", "baton dev reload . 0", "baton dev restart . 0"] {
        farm.run(event);
        assert!(!old.can("mv $tree/draft $tree/list"), "after {event}");
        assert!(old.1.is_none() || later.can("touch $tree/later"), "after {event}");
    }
    assert!(older.can("touch $tree/older"));
}

/// The orphan is older than the job that takes the lock, and nobody has seen its birth.
#[test]
fn an_orphan_from_before_the_daemon_is_refused_if_its_forebear_has_been_given_the_descriptor() {
    let farm = farm_with_list();
    // 438 is `pidfd_getfd`.
    let program = "import ctypes, os
for line in open(0):
    if line.startswith('true '):
        assert ctypes.CDLL(None).syscall(438, os.pidfd_open(int(line[5:].split(';')[0])), 9, 0) > 0
    os.system(line)";
    let mut service = Job::start(&farm, &["python3", "-c", program]);
    farm.end(0, "TERM");
    start_orphan(&farm, &mut service, "worker", "");
    farm.run("baton dev restart . 0");
    let old = Job::with_lock(&farm);
    assert!(service.can(&format!("true {}", old.0.id())));
    end_lease(&farm);
    assert_eq!(released(&farm, "worker"), "saved\n");
}

/// The daemon sees only processes that have no capability which it lacks.
#[test]
fn a_job_is_refused_though_only_a_hidden_process_has_its_descriptor() {
    let farm = farm_with_list();
    farm.run(&format!("{BLIND} baton dev restart . 0"));
    let (mut old, mut other) = (Job::start(&farm, &["bash"]), Job::start(&farm, &["bash"]));
    assert!(old.can(&format!("exec 9<$tree/lock && {BLIND} flock 9")));
    end_lease(&farm);
    assert!(!old.can(&format!("{BLIND} mv $tree/draft $tree/list 9<&-")));
    assert!(other.can(&format!("{BLIND} touch $tree/other")));
    farm.run(&format!("{BLIND} baton dev restart . 0"));
    assert!(!old.can(&format!("{BLIND} mv $tree/draft $tree/list 9<&-")));
    assert!(other.can(&format!("{BLIND} rm $tree/other")));
}

#[test]
fn a_hidden_program_that_began_after_such_a_job_can_still_read() {
    let farm = farm_with_list();
    farm.run(&format!("{BLIND} baton dev restart . 0"));
    let mut old = Job::start(&farm, &["bash"]);
    assert!(old.can(&format!("exec 9<$tree/lock && {BLIND} flock 9")));
    end_lease(&farm);
    let mut hidden = Job::start(&farm, &["bash"]);
    assert!(hidden.can("cat $tree/list >/dev/null"));
    assert!(!old.can(&format!("{BLIND} cat $tree/list >/dev/null 9<&-")));
    // It might be an orphan that has the descriptor.
    assert!(!hidden.can("cat $tree/lock >/dev/null"));
}

/// Only the record of who opened the file leads from the taker to its hidden grandparent.
fn hidden_opener_is_refused_after(interruption: impl FnOnce(&Farm)) {
    let farm = farm_with_list();
    farm.run(&format!("export BATON_SURVIVE_CRASHES=true; {BLIND} baton dev restart . 0"));
    let mut old = Job::start(&farm, &["bash"]);
    assert!(old.can("exec 9<$tree/lock"));
    interruption(&farm);
    assert!(old.can(&format!("({BLIND} flock 9; exit)")));
    end_lease(&farm);
    assert!(!old.can(&format!("{BLIND} mv $tree/draft $tree/list 9<&-")));
}

#[test]
fn a_hidden_job_is_refused_though_it_opened_the_file_before_a_reload() {
    hidden_opener_is_refused_after(|farm| drop(farm.run("baton dev reload . 0")));
}

#[test]
fn a_hidden_job_is_refused_though_it_opened_the_file_before_a_crash() {
    hidden_opener_is_refused_after(|farm| {
        farm.end(0, "KILL");
        farm.run(&format!("export BATON_SURVIVE_CRASHES=true; {BLIND} baton dev restart . 0"));
        await_service(farm);
    });
}

/// A service opens a job's files for it, as a farm's agent does with a log.
#[test]
fn an_opener_that_has_passed_the_file_on_is_not_part_of_the_job() {
    let farm = farm_with_list();
    farm.run("mkfifo lock.go lock.taken end.go");
    let mut agent = Job::start(&farm, &["bash"]);
    let dir = farm.dir().display();
    let job = format!("read <{dir}/lock.go; flock 9; echo >{dir}/lock.taken; read <{dir}/end.go");
    assert!(agent.can(&format!("limit=$(ulimit -x); exec 9<$tree/lock; ({job}) & exec 9<&-")));
    farm.run("echo >lock.go; read <lock.taken");
    let is_untouched = agent.can("[ $(ulimit -x) = $limit ]");
    start_orphan(&farm, &mut agent, "other", "");
    end_lease(&farm);
    let list = released(&farm, "other");
    farm.run("echo >end.go");
    assert_eq!((list.as_str(), is_untouched), ("stale\n", true));
}

#[test]
fn a_lock_leaves_a_hidden_parents_limits_alone() {
    let farm = farm_with_list();
    farm.run(&format!("{BLIND} baton dev restart . 0"));
    let mut parent = Job::start(&farm, &["bash"]);
    // The thread that opens the file has ended by the time of the lock.
    let job = "import fcntl, sys, threading, os, time
files = []; opener = threading.Thread(target=lambda: files.append(open(sys.argv[1])))
opener.start(); opener.join()
while len(os.listdir(\"/proc/self/task\")) > 1: time.sleep(0.01)
fcntl.flock(files[0], fcntl.LOCK_EX)";
    assert!(parent.can(&format!("limit=$(ulimit -x); {BLIND} python3 -c '{job}' $tree/lock")));
    assert!(parent.can("[ $(ulimit -x) = $limit ]"));
}

#[test]
fn a_holder_outside_the_nodes_pid_namespace_is_remembered_until_its_dead_mount_is_unused() {
    let farm = farm_with_list();
    farm.end(0, "TERM");
    let node = Confined::start(&farm);
    let mut old = Job::start(&farm, &["bash"]);
    assert!(old.can(&format!("exec 9<{}/lock && flock 9", node.mount())));
    drop(node);
    let node = Confined::start(&farm);
    assert!(old.can(&format!("tree={}; test -e $tree/list", node.mount())));
    assert!(!old.can("rm $tree/list"));
    assert!(old.can("exec 9<&-"));
    within(SOON, || old.can("rm $tree/list").then_some(()));
}

#[test]
fn a_holder_outside_the_nodes_pid_namespace_cannot_read_the_file_whose_lock_it_has_lost() {
    let farm = farm_with_list();
    farm.end(0, "TERM");
    let node = Confined::start(&farm);
    let mut old = Job::start(&farm, &["bash"]);
    assert!(old.can(&format!("exec 9<{}/lock && flock 9", node.mount())));
    drop(node);
    let node = Confined::start(&farm);
    assert!(old.can(&format!("tree={}; test -e $tree/list", node.mount())));
    assert!(!old.can("cat $tree/lock >/dev/null"));
}

#[test]
fn a_lock_that_only_a_mapping_has_kept_is_remembered_until_that_is_unmapped() {
    let farm = farm_with_list();
    // Python's own `mmap` keeps a descriptor.
    let program = "import ctypes, fcntl, os
c = ctypes.CDLL(None); c.mmap.restype = ctypes.c_void_p
lock = os.open(os.environ['tree'] + '/lock', os.O_RDONLY); fcntl.flock(lock, fcntl.LOCK_EX)
page = ctypes.c_void_p(c.mmap(None, 4096, 1, 1, lock, ctypes.c_long(0))); os.close(lock)
for line in open(0):
    if line.startswith('true unmap'): c.munmap(page, 4096)
    os.system(line)";
    let mut old = Job::start(&farm, &["python3", "-c", program]);
    assert!(old.can("! flock --nonblock $tree/lock true"));
    end_lease(&farm);
    assert!(!old.can("rm $tree/list"));
    farm.end(0, "TERM");
    farm.run("baton dev restart . 0");
    assert!(!old.can("rm $tree/list"));
    assert!(old.can("true unmap; rm $tree/list"));
}

#[test]
fn no_call_of_a_process_that_has_lost_a_lock_changes_anything() {
    let farm = farm_with_list();
    farm.run("mkdir mnt/1/dir");
    let at = |name: &str| farm.mount(0).join(name);
    let (lock, list) = (open(&at("lock")), File::open(at("list")).unwrap());
    rustix::fs::fsetxattr(&lock, "user.state", b"saved", XattrFlags::empty()).unwrap();
    lock.lock().unwrap();
    end_lease(&farm);

    let os = |outcome: rustix::io::Result<()>| outcome.map_err(io::Error::from);
    let opens = |path, flags| os(rustix::fs::open(path, flags, Mode::RWXU).map(drop));
    let again = |file: &File| format!("/proc/thread-self/fd/{}", file.as_raw_fd()).into();
    let outcomes = [
        ("fchmod", lock.set_permissions(fs::Permissions::from_mode(0o600))),
        ("fchown", fchown(&list, Some(1), Some(1))),
        ("futimens", list.set_modified(SystemTime::UNIX_EPOCH)),
        ("ftruncate", lock.set_len(9)),
        ("fsetxattr", os(rustix::fs::fsetxattr(&list, "user.a", b"", XattrFlags::empty()))),
        ("fremovexattr", os(rustix::fs::fremovexattr(&lock, "user.state"))),
        ("open to write", opens(at("list"), OFlags::WRONLY)),
        ("open to map", opens(again(&list), OFlags::RDWR)),
        ("open to truncate", opens(at("list"), OFlags::RDONLY | OFlags::TRUNC)),
        ("create", opens(at("new"), OFlags::RDONLY | OFlags::CREATE)),
        ("mkdir", fs::create_dir(at("new"))),
        ("mknod", os(rustix::fs::mknodat(CWD, at("new"), FileType::Fifo, Mode::RWXU, 0))),
        ("symlink", symlink("list", at("new"))),
        ("link", fs::hard_link(at("list"), at("new"))),
        ("rename", fs::rename(at("draft"), at("list"))),
        (
            "exchange",
            os(rustix::fs::renameat_with(CWD, at("draft"), CWD, at("list"), RenameFlags::EXCHANGE)),
        ),
        ("unlink", fs::remove_file(at("list"))),
        ("rmdir", fs::remove_dir(at("dir"))),
    ];
    for (call, outcome) in outcomes {
        assert!(is_eio(outcome), "{call}");
    }
    assert!(is_eio(File::open(at("list"))));
    drop(lock);
    assert_eq!(fs::read(at("list")).unwrap(), b"saved\n");
    fs::rename(at("draft"), at("list")).unwrap();
}

/// Open: the kernel does not tell the daemon of these locks.
#[test]
fn a_lock_on_a_directory_excludes_other_nodes() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| File::open(farm.mount(node)).unwrap());
    assert!(here.try_lock().is_err() || there.try_lock().is_err());
}

#[test]
fn a_job_that_had_given_its_lock_up_before_a_crash_goes_on() {
    let farm = farm_with_list();
    farm.run(SURVIVE_CRASHES);
    let mut idler = Job::start(&farm, &["bash"]);
    assert!(idler.can("exec 9<$tree/lock && flock 9 && flock --unlock 9"));
    let _holder = Job::with_lock(&farm);
    farm.run("sleep 5");
    farm.end(0, "KILL");
    farm.run(SURVIVE_CRASHES);
    await_service(&farm);
    assert!(idler.can("mkdir $tree/frames"));
}

#[test]
fn a_job_whose_wait_for_a_lock_failed_in_a_cut_goes_on() {
    let farm = farm_with_list();
    let (mut holder, mut waiter) = (Job::start(&farm, &["bash"]), Job::start(&farm, &["bash"]));
    assert!(holder.can(&format!("exec 9<{}/lock && flock 9", farm.mount(1).display())));
    waiter.begin("exec 9<$tree/lock && flock --timeout 40 9");
    within(SOON, || farm.run("baton explain mnt/2/lock --json").find("\"seconds\""));
    farm.run("baton dev isolate . 0; sleep 20; baton dev heal .");
    assert!(!waiter.has_succeeded());
    await_service(&farm);
    assert!(waiter.can("mkdir $tree/frames"));
}

/// No request may read `/proc` for each lost lock.
#[test]
fn thousands_of_lost_locks_do_not_slow_other_programs() {
    let farm = farm_with_list();
    let mut stranger = Job::start(&farm, &["bash"]);
    let hoard = "import concurrent.futures, fcntl, os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
take = lambda n: fcntl.flock(os.open(os.environ['tree'] + f'/{n}', os.O_CREAT), fcntl.LOCK_SH)
list(concurrent.futures.ThreadPoolExecutor(16).map(take, range(3000)))
print(0, flush=True); sys.stdin.read()";
    let mut holder = Job::start(&farm, &["python3", "-c", hoard]);
    assert!(holder.has_succeeded());
    end_lease(&farm);
    assert!(stranger.can("timeout --verbose 4 mkdir $tree/shot-{1..50}"));
}
