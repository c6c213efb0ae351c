//! Taking names and access control lists back from the kernel: always, at once, and no more than that.

use std::{
    fs::{self, File},
    os::fd::AsRawFd,
    path::PathBuf,
    sync::{
        atomic::{AtomicBool, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::{Duration, Instant},
};

use rustix::{
    fs::{AtFlags, CWD, StatxFlags, XattrFlags, fgetxattr, getxattr, setxattr, statx},
    io::Errno,
    thread::{CpuSet, sched_getcpu, sched_setaffinity},
};

use crate::{
    common::{Cluster, signals::signal},
    names::directory,
};

/// Longer than any lifetime.
pub const LIFETIME: Duration = Duration::from_millis(2200);
const ACL: &str = "system.posix_acl_access";

/// Runs `change` just after a thread of the lowest priority, which owes its busy CPU some time, has
/// begun `call`. That thread wakes once `change` has returned, if not before.
pub fn while_starved(call: impl FnOnce() + Send, change: impl FnOnce()) {
    const RIVALS: usize = 3;
    let (mut cpu, done, (calling, called)) =
        (CpuSet::new(), AtomicBool::new(false), mpsc::channel());
    cpu.set(sched_getcpu());
    let give_up = Instant::now() + 2 * LIFETIME;
    thread::scope(|scope| {
        for _ in 0..RIVALS {
            scope.spawn(|| {
                sched_setaffinity(None, &cpu).unwrap();
                while !done.load(SeqCst) && Instant::now() < give_up {
                    std::hint::spin_loop()
                }
            });
        }
        scope.spawn(|| {
            thread::sleep(Duration::from_millis(10));
            sched_setaffinity(None, &cpu).unwrap();
            // SAFETY: it changes only this thread's scheduling.
            unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) };
            let began = Instant::now();
            while began.elapsed() < Duration::from_micros(500) {}
            calling.send(()).unwrap();
            call();
        });
        let _ = called.recv_timeout(LIFETIME);
        thread::sleep(Duration::from_millis(20));
        change();
        done.store(true, SeqCst);
    });
}

#[test]
fn a_lookup_that_wakes_late_does_not_bring_a_replaced_directory_back() {
    const SHOTS: u64 = 8;
    let cluster = Cluster::up();
    let shots: Vec<_> = (0..SHOTS).map(|round| directory(&cluster, round)).collect();
    let version = |shot: &PathBuf| fs::read_to_string(shot.join("latest/version")).unwrap();
    for [here, there] in &shots {
        for name in ["latest", "next"] {
            fs::create_dir(there.join(name)).unwrap();
            fs::write(there.join(name).join("version"), name).unwrap();
        }
        assert_eq!(version(here), "latest");
    }
    // The kernel keeps the names, and must ask before it uses them again.
    thread::sleep(LIFETIME);
    for [here, there] in &shots {
        let shot = File::open(here).unwrap();
        shot.metadata().unwrap();
        let look = || _ = rustix::fs::statat(&shot, "latest", AtFlags::empty());
        while_starved(look, || {
            fs::rename(there.join("latest"), there.join("previous")).unwrap();
            fs::rename(there.join("next"), there.join("latest")).unwrap();
        });
        assert_eq!(version(here), "next");
    }
}

#[test]
fn an_open_file_does_not_show_as_deleted_because_another_mount_lists_it() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("bin"));
    fs::create_dir(&here).unwrap();
    fs::write(here.join("tool"), "tool").unwrap();
    let tool = File::open(here.join("tool")).unwrap();
    fs::read_dir(there).unwrap().for_each(|entry| drop(entry.unwrap().metadata()));
    let shown = fs::read_link(format!("/proc/self/fd/{}", tool.as_raw_fd())).unwrap();
    assert_eq!(shown.file_name().unwrap(), "tool");
}

/// A wait for a lifetime to run out stalled nearly every such burst. Load may stall one, but not most.
#[test]
fn unlinks_on_many_mounts_do_not_wait_for_each_others_lifetimes() {
    const BURSTS: u64 = 5;
    const WORKERS: usize = 15;
    const FILES: usize = 6;
    let cluster = &Cluster::empty();
    cluster.sh("BATON_LOG=info,baton_fuse_coherence::dentry::invalidation=debug baton dev up .");
    let on_every_worker = |burst: u64, work: &(dyn Fn(PathBuf, usize) -> Duration + Sync)| {
        thread::scope(|scope| {
            let dir = |worker: usize| cluster.mount(worker % 5).join(burst.to_string());
            let workers: Vec<_> =
                (0..WORKERS).map(|n| scope.spawn(move || work(dir(n), n))).collect();
            workers.into_iter().map(|worker| worker.join().unwrap()).max().unwrap()
        })
    };
    for burst in 0..BURSTS {
        directory(cluster, burst);
        on_every_worker(burst, &|dir, worker| {
            (0..FILES).for_each(|n| drop(File::create(dir.join(format!("{worker}.{n}"))).unwrap()));
            Duration::ZERO
        });
    }
    // Names are cached only in a directory that has been quiet.
    thread::sleep(Duration::from_secs(6));
    let lifetimes_waited_out = || cluster.times_logged("outlived names in a locked directory");
    let mut waits = vec![lifetimes_waited_out()];
    let slowest = (0..BURSTS).map(|burst| {
        (0..5).for_each(|node| {
            _ = fs::read_dir(cluster.mount(node).join(burst.to_string())).unwrap().count()
        });
        on_every_worker(burst, &|dir, worker| {
            let unlink = |n| {
                let began = Instant::now();
                fs::remove_file(dir.join(format!("{worker}.{n}"))).unwrap();
                began.elapsed()
            };
            (0..FILES).map(unlink).max().unwrap()
        })
    });
    let mut slowest: Vec<_> = slowest.inspect(|_| waits.push(lifetimes_waited_out())).collect();
    let bursts_with_no_wait = waits.windows(2).filter(|counts| counts[0] == counts[1]).count();
    assert!(bursts_with_no_wait >= 2, "lifetimes waited out, after each burst: {waits:?}");
    slowest.sort();
    println!("{slowest:?}");
    assert!(slowest[1] < Duration::from_millis(1200), "{slowest:?}");
}

/// A list that lets one more user read.
fn acl(user: u32) -> Vec<u8> {
    let entries = [(1, 6, !0), (2, 4, user), (4, 4, !0), (0x10, 4, !0), (0x20, 0, !0)];
    let entries = entries.map(|(tag, rights, id): (u32, u32, u32)| [tag | rights << 16, id]);
    [2].iter().chain(entries.as_flattened()).flat_map(|word| word.to_le_bytes()).collect()
}

fn fetched(get: impl FnOnce(&mut [u8]) -> Result<usize, Errno>) -> Result<Vec<u8>, Errno> {
    let mut room = [0; 256];
    get(&mut room).map(|len| room[..len].to_vec())
}

#[test]
fn a_replaced_access_control_list_is_never_shown_again() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("plate"));
    fs::write(&there, "").unwrap();
    let file = File::open(&here).unwrap();
    for user in 1..=30 {
        setxattr(&there, ACL, &acl(user), XattrFlags::empty()).unwrap();
        assert_eq!(fetched(|room| fgetxattr(&file, ACL, room)), Ok(acl(user)));
        assert_eq!(fetched(|room| getxattr(&here, ACL, room)), Ok(acl(user)));
    }
}

/// What an open directory shows of its list once another mount has replaced it, after this fault of its node.
fn assert_no_old_list_after(fault: impl FnOnce(&Cluster), cure: impl FnOnce(&Cluster)) {
    let cluster = Cluster::up();
    let [here, there] = [4, 1].map(|node| cluster.mount(node).join("shot"));
    fs::create_dir(&there).unwrap();
    setxattr(&there, ACL, &acl(1), XattrFlags::empty()).unwrap();
    // A directory that has just changed may get no token.
    thread::sleep(Duration::from_secs(6));
    let file = File::open(&here).unwrap();
    assert_eq!(fetched(|room| fgetxattr(&file, ACL, room)), Ok(acl(1)));
    fault(&cluster);
    setxattr(&there, ACL, &acl(2), XattrFlags::empty()).unwrap();
    let shown = thread::scope(|scope| {
        let shown = scope.spawn(|| fetched(|room| fgetxattr(&file, ACL, room)));
        thread::sleep(Duration::from_millis(300));
        cure(&cluster);
        shown.join().unwrap()
    });
    assert_ne!(shown, Ok(acl(1)));
}

#[test]
fn a_mount_that_is_cut_off_shows_no_old_access_control_list() {
    assert_no_old_list_after(|it| drop(it.dev("isolate", &["4"])), |it| drop(it.dev("heal", &[])));
}

#[test]
fn a_stopped_daemons_kernel_shows_no_old_access_control_list() {
    // No program can be started meanwhile: closing its copy of the descriptor would wait for the daemon.
    assert_no_old_list_after(
        |it| signal(it.pid(4), libc::SIGSTOP),
        |it| signal(it.pid(4), libc::SIGCONT),
    );
}

#[test]
fn statx_without_sync_by_name_shows_what_another_mount_has_changed() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("plate"));
    fs::write(&here, "").unwrap();
    let shown = || statx(CWD, &here, AtFlags::STATX_DONT_SYNC, StatxFlags::BASIC_STATS).unwrap();
    for len in 1..20 {
        fs::metadata(&here).unwrap();
        fs::write(&there, vec![1; len]).unwrap();
        assert_eq!(shown().stx_size, len as u64);
        fs::hard_link(&there, there.with_file_name(len.to_string())).unwrap();
        assert_eq!(shown().stx_nlink, 1 + len as u32);
    }
}

/// With a descriptor there is no name to look up.
#[test]
fn statx_without_sync_shows_a_size_that_another_mount_has_saved() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("plate"));
    fs::write(&there, "1").unwrap();
    let file = crate::ids::handle(&here);
    for len in [2, 9, 4, 0, 5] {
        fs::write(&there, vec![1; len]).unwrap();
        assert_eq!(size_without_sync(&file), len as u64);
    }
}

#[test]
fn statx_without_sync_goes_on_showing_saved_sizes_after_its_tokens_were_revoked() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("plate"));
    fs::write(&there, "1").unwrap();
    let file = crate::ids::handle(&here);
    signal(cluster.pid(0), libc::SIGSTOP);
    let written = fs::write(&there, "22");
    signal(cluster.pid(0), libc::SIGCONT);
    written.unwrap();
    crate::common::within(Duration::from_secs(30), || {
        (size_without_sync(&file) == 2).then_some(())
    });
    fs::write(&there, "333").unwrap();
    assert_eq!(size_without_sync(&file), 3);
}

fn size_without_sync(file: impl std::os::fd::AsFd) -> u64 {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    statx(file, "", flags, StatxFlags::SIZE).unwrap().stx_size
}

/// A departure: no request is sent, and no notification lowers a size.
#[test]
fn statx_without_sync_shows_no_old_size_while_the_daemon_is_stopped() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("plate"));
    fs::write(&there, "22").unwrap();
    let file = crate::ids::handle(&here);
    signal(cluster.pid(0), libc::SIGSTOP);
    let shown = fs::write(&there, "1").map(|()| size_without_sync(&file));
    signal(cluster.pid(0), libc::SIGCONT);
    assert_eq!(shown.unwrap(), 1);
}
