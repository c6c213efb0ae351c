//! A daemon that is killed, on a node that has asked for its mount to be kept.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::FileExt,
    process::Command,
    thread,
    time::Duration,
};

use crate::{
    SOON,
    common::{jam::Listing, within},
    farm::Farm,
    frame::{Mapping, Shell, first_byte, lock, move_to_fresh_id, open},
};

pub const START: &str = "BATON_SURVIVE_CRASHES=true baton dev restart . 0";
/// Long enough for a write to be committed, and for the ledger to say so.
const SAVED_AFTER: Duration = Duration::from_secs(2);

pub fn is_eio<T>(outcome: io::Result<T>) -> bool {
    outcome.is_err_and(|error| error.raw_os_error() == Some(libc::EIO))
}

#[test]
fn a_crash_fails_only_the_handles_that_lost_something() {
    let farm = Farm::up();
    farm.run(START);
    farm.run(
        "cd mnt/1; mkdir -p first/cwd; for f in scene texture closed; do echo old > $f; done
        cat ../0/closed",
    );
    let [here, there] = [0, 1].map(|node| farm.mount(node));
    move_to_fresh_id(&here, &there);
    let mut shell = Shell::start(&here.join("shot/cwd"));
    let scene = File::open(here.join("scene")).unwrap();
    let texture = Mapping::new(&File::open(here.join("texture")).unwrap(), libc::PROT_READ);
    assert_eq!((first_byte(&scene), texture.get()), (b'o', b'o'));
    let [mut saved, mut unsaved] = ["saved", "unsaved"].map(|name| open(&here.join(name)));
    saved.write_all(b"before").and_then(|()| saved.sync_all()).unwrap();
    // The ledger is as good after a handover as before.
    farm.run("baton dev reload . 0");
    thread::sleep(SAVED_AFTER);
    unsaved.write_all(b"lost").unwrap();

    farm.end(0, "KILL");
    thread::scope(|scope| {
        let waiting = scope.spawn(|| fs::read(here.join("shot/cwd/../../scene")).unwrap());
        farm.run(START);
        assert_eq!(waiting.join().unwrap(), b"old\n");
    });
    farm.run("cd mnt/1; echo newer | tee scene closed; echo new 1<> texture");

    let mut text = [0; 16];
    assert_eq!((scene.read_at(&mut text, 0).unwrap(), &text[..6]), (6, &b"newer\n"[..]));
    assert_eq!(fs::read(here.join("closed")).unwrap(), b"newer\n");
    within(SOON, || (texture.get() == b'n').then_some(()));
    let cwd = here.join("shot/cwd");
    fs::write(cwd.join("made"), "").unwrap();
    assert_eq!(shell.run("ls; /bin/pwd -P"), format!("made {}", cwd.display()));
    saved.write_all(b" and after").and_then(|()| saved.sync_all()).unwrap();
    assert_eq!(fs::read(there.join("saved")).unwrap(), b"before and after");

    assert!(is_eio(unsaved.write_all(b"more")) && is_eio(unsaved.sync_all()));
}

/// A FIFO in place of the supervisor's pid file holds the new daemon just after it has started that.
#[test]
fn a_daemon_that_dies_as_it_takes_the_mount_over_leaves_it_to_the_next() {
    let farm = Farm::up();
    farm.run(&format!("{START}; echo old >mnt/1/scene"));
    let scene = File::open(farm.mount(0).join("scene")).unwrap();
    farm.run(
        "node=$(cat pid/node-0.pid); rm pid/supervisor-0.pid; mkfifo pid/supervisor-0.pid
        kill -HUP $node
        until grep -qs fifo_open /proc/$node/task/*/stack; do sleep 0.01; done
        rm pid/supervisor-0.pid",
    );
    farm.end(0, "KILL");
    farm.run(START);
    assert_eq!(first_byte(&scene), b'o');
}

#[test]
fn a_crash_that_costs_a_lock_fails_whatever_may_have_relied_on_it() {
    let farm = Farm::up();
    farm.run(START);
    let [here, there] = [0, 1].map(|node| farm.mount(node));
    let [locked, guarded] = ["locked", "guarded"].map(|name| open(&here.join(name)));
    lock(&locked, libc::F_OFD_SETLK).and_then(|()| locked.write_all_at(b"mine", 0)).unwrap();
    farm.run("baton dev reload . 0");
    let reader = File::open(here.join("locked")).unwrap();

    farm.end(0, "KILL");
    farm.run(START);
    assert!(is_eio(locked.write_at(b"late", 0)) && is_eio(reader.read_at(&mut [0], 0)));
    assert!(is_eio(guarded.write_at(b"late", 0)));
    lock(&open(&there.join("locked")), libc::F_OFD_SETLKW).unwrap();
}

#[test]
fn a_change_in_flight_fails_rather_than_be_made_twice_and_a_second_crash_ends_the_mount() {
    let farm = Farm::up();
    farm.run(START);
    let dir = farm.mount(0).join("dir");
    let mut log =
        File::options().append(true).create(true).open(farm.mount(0).join("log")).unwrap();
    fs::create_dir(&dir).unwrap();
    farm.run("baton dev pause . 1 2 3");
    thread::scope(|scope| {
        let append = scope.spawn(|| log.write_all(b"once").and_then(|()| log.sync_all()));
        let listing = scope.spawn(|| fs::read_dir(&dir).map(Iterator::count));
        // The listing needs no majority if its shard's leader is still running.
        within(SOON, || {
            let serving = farm.run("baton explain --recent | grep 'goes on .*user' || true");
            let (saves, others): (Vec<_>, Vec<_>) =
                serving.lines().partition(|it| it.contains("WRITE") || it.contains("FSYNC"));
            (!saves.is_empty() && (listing.is_finished() || !others.is_empty())).then_some(())
        });
        farm.end(0, "KILL");
        farm.run(&format!("baton dev resume . 1 2 3; {START}"));
        assert!(is_eio(append.join().unwrap()));
        assert_eq!(listing.join().unwrap().unwrap(), 0);
    });
    assert!(matches!(&fs::read(farm.mount(1).join("log")).unwrap()[..], b"" | b"once"));

    farm.run("kill -KILL $(cat pid/node-0.pid)");
    let is_dead = |error: io::Error| error.raw_os_error() == Some(libc::ENOTCONN);
    within(SOON, || fs::read_dir(&dir).is_err_and(is_dead).then_some(()));
}

#[test]
fn a_mount_that_has_been_detached_is_not_kept_for_a_daemon_that_could_not_find_it() {
    let farm = Farm::up();
    farm.run(START);
    let file = open(&farm.mount(0).join("scene"));
    farm.run("mkdir bound; mount --bind mnt/0 bound; mount --make-private bound; umount -l mnt/0");
    farm.end(0, "KILL");
    let began = std::time::Instant::now();
    let outcome = file.read_at(&mut [0], 0);
    let waited = began.elapsed();
    farm.run("umount -l bound");
    assert!(outcome.is_err() && waited < Duration::from_secs(30), "{outcome:?} after {waited:?}");
}

#[test]
fn dot_dot_leads_to_the_new_parent_of_an_open_directory_that_was_moved_during_a_crash() {
    let farm = Farm::up();
    farm.run(START);
    farm.run("mkdir -p mnt/1/wip/shot mnt/1/wip/kept mnt/1/final/lit");
    let [shot, kept] =
        ["wip/shot", "wip/kept"].map(|dir| File::open(farm.mount(0).join(dir)).unwrap());
    farm.end(0, "KILL");
    farm.run("mv mnt/1/wip/shot mnt/1/final");
    farm.run(START);
    let has = |dir, path| rustix::fs::statat(dir, path, rustix::fs::AtFlags::empty()).map(drop);
    assert_eq!([has(&shot, "../lit"), has(&kept, "../kept")], [Ok(()); 2]);
}

/// The new daemon has had no notice of the move.
#[test]
fn a_working_directory_that_was_moved_during_a_crash_keeps_a_path_when_its_old_name_is_looked_up() {
    let farm = Farm::up();
    farm.run(START);
    farm.run("mkdir -p mnt/1/wip/shot mnt/1/final");
    let [old, new] = ["wip/shot", "final/shot"].map(|dir| farm.mount(0).join(dir));
    let mut idler = Command::new("sleep").arg("60").current_dir(&old).spawn().unwrap();
    let path = || fs::read_link(format!("/proc/{}/cwd", idler.id())).unwrap();
    let old_parent = Listing::of(&farm.mount(0).join("wip"));
    farm.end(0, "KILL");
    farm.run("mv mnt/1/wip/shot mnt/1/final");
    farm.run(START);
    let shown = [old_parent.outlast_lookup(old.clone(), path).0, path()];
    idler.kill().and_then(|()| idler.wait()).unwrap();
    assert_eq!(shown, [old, new]);
}

/// The kernel starts the lifetimes in a listing as it gets to each name, and the new daemon did not give them.
#[test]
fn a_listing_that_is_stalled_through_a_crash_does_not_bring_an_old_name_back() {
    let farm = Farm::up();
    farm.run(START);
    farm.run("mkdir mnt/1/wip; touch mnt/1/wip/old; sleep 1");
    let listing = Listing::of(&farm.mount(0).join("wip"));
    farm.end(0, "KILL");
    farm.run("mv mnt/1/wip/old mnt/1/wip/new");
    farm.run(START);
    drop(listing);
    assert!(!farm.mount(0).join("wip/old").try_exists().unwrap());
}

/// Each `open` waits for a size, since another node keeps changing that.
#[test]
fn an_open_that_is_under_way_at_a_crash_leaves_no_writer_behind() {
    let farm = Farm::up();
    farm.run(START);
    farm.run(&format!(
        r#"for n in {{0..15}}; do install /bin/true mnt/2/$n; done; touch wanted
        python3 -c 'import os, random, threading
def repeat(step, n):
    while os.path.exists("wanted"):
        try: step(n)
        except OSError: pass
reopen = lambda n: os.close(os.open(f"mnt/0/{{n}}", os.O_RDWR))
resize = lambda n: os.truncate(f"mnt/2/{{n}}", random.randrange(100, 90000))
for n in range(16):
    for step in [reopen] * 6 + [resize]: threading.Thread(target=repeat, args=(step, n)).start()' &
        sleep 3; pid=$(<pid/node-0.pid); kill -KILL $pid
        while grep -qs 'State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.01; done
        {START}; rm wanted; wait
        for n in {{0..15}}; do cp /bin/true mnt/2/$n; mnt/0/$n; done"#
    ));
}

#[test]
fn a_move_that_is_under_way_at_a_crash_succeeds_or_gives_eio() {
    let farm = Farm::up();
    farm.run(&format!("{START}; mkdir -p mnt/0/{{0..5}}/d"));
    let dir = |node: usize, number: usize| farm.mount(node % 2).join(number.to_string());
    let _workers = Vec::from_iter((0..6).map(|it| Shell::start(&dir(it + 1, it).join("d"))));
    let keep_moving = |number| {
        let [mut old, mut new] = ["d", "e"].map(|name| dir(number, number).join(name));
        while !farm.dir().join("over").exists() {
            let error = fs::rename(&old, &new).err().and_then(|it| it.raw_os_error());
            assert!(matches!(error, None | Some(libc::EIO)), "error {error:?}");
            if !old.exists() {
                std::mem::swap(&mut old, &mut new);
            }
        }
    };
    thread::scope(|scope| {
        for number in 0..6 {
            scope.spawn(move || keep_moving(number));
        }
        farm.run(&format!(
            "trap 'touch over' EXIT
            for rest in 2 12 12; do sleep $rest; kill -KILL $(<pid/node-0.pid); sleep 0.5; {START}; done"
        ));
    });
}

/// The file may have more of the record than the call counts, so the rest must not be written again.
#[test]
fn a_crash_amid_a_long_append_leaves_a_true_count_or_fails_the_descriptor() {
    let farm = Farm::up();
    farm.run(START);
    let log = File::options().append(true).create(true).open(farm.mount(0).join("reel")).unwrap();
    let size = || fs::metadata(farm.mount(1).join("reel")).unwrap().len();
    let count = thread::scope(|scope| {
        let append = scope.spawn(|| rustix::io::write(&log, &vec![1; 48 << 20]));
        while size() < 2 << 20 && !append.is_finished() {}
        farm.end(0, "KILL");
        farm.run(START);
        append.join().unwrap().unwrap_or(0)
    });
    assert!(size() == count as u64 || rustix::io::write(&log, b"rest").is_err());
}

/// The first listing holds up the call's first try, and the other its second.
#[test]
fn a_removal_that_a_crash_has_cost_one_try_does_not_lose_the_other_to_a_race() {
    if crate::common::is_linux_before([6, 9]) {
        return eprintln!("no mount survives a crash on this kernel");
    }
    let farm = Farm::up();
    farm.run(&format!("{START}; mkdir mnt/1/shot"));
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("shot"));
    let first = Listing::of(&here);
    farm.run("kill -STOP $(<pid/node-0.pid); sleep 2.5");
    thread::scope(|scope| {
        let remover = scope.spawn(|| fs::remove_dir(&here));
        farm.run(&format!("sleep 0.5; kill -KILL $(<pid/node-0.pid); sleep 0.5; {START}; sleep 3"));
        let second = Listing::of(&here);
        drop(first);
        thread::sleep(Duration::from_secs(1));
        if fs::rename(&there, there.with_extension("old")).is_ok() {
            fs::create_dir(&there).unwrap();
        }
        drop(second);
        let error = remover.join().unwrap().err().and_then(|it| it.raw_os_error());
        assert!(matches!(error, None | Some(libc::ENOENT)), "error {error:?}");
    });
}

/// The report is given up when the window would have ended anyway, as it may be on a busy machine. So each node has a try.
#[test]
fn once_a_crash_has_been_reported_its_kernel_serves_nothing_old() {
    if crate::common::is_linux_before([6, 9]) {
        return eprintln!("NOT TESTED: no mount outlives a crash");
    }
    let farm = Farm::up();
    let is_reported = |node: usize| {
        let (start, there) = (START.replace(" 0", &format!(" {node}")), (node + 1) % 5);
        let write = |text| {
            farm.run(&format!("cd mnt/{there}; mkdir -p d; for f in scene texture d/closed; do echo {text} 1<>$f; done"))
        };
        farm.run(&start);
        write("old");
        let path = |name| farm.mount(node).join(name);
        let scene = File::open(path("scene")).unwrap();
        let texture = Mapping::new(&File::open(path("texture")).unwrap(), libc::PROT_READ);
        let size = || fs::metadata(path("d/closed")).unwrap().len();
        let old_size = (0..20).map(|_| size()).max().unwrap();
        assert_eq!((first_byte(&scene), texture.get()), (b'o', b'o'));

        farm.end(node, "KILL");
        write("new");
        farm.run(&format!("echo >>mnt/{there}/d/closed"));
        thread::scope(|scope| {
            let (read, new_size) = (scope.spawn(|| first_byte(&scene)), scope.spawn(size));
            scope.spawn(|| farm.run(&start));
            assert_eq!([texture.get(), read.join().unwrap()], [b'n'; 2]);
            assert_eq!(new_size.join().unwrap(), old_size + 1);
        });
        farm.log(node).contains("the council knows of the crash")
    };
    assert!((0..5).any(is_reported));
}

#[test]
fn only_a_node_that_is_silent_can_be_declared_dead() {
    let farm = Farm::up();
    let locked = open(&farm.mount(4).join("locked"));
    lock(&locked, libc::F_OFD_SETLK).unwrap();
    let refusal = farm.run("! baton evict 4 --dead 2>&1");
    assert!(refusal.contains("node 4 is not dead"), "{refusal}");
    locked.write_all_at(b"mine", 0).unwrap();
    let word = farm.run("baton dev kill . 4 >/dev/null; baton evict 4 --dead");
    assert!(word.contains("its files and locks are free"), "{word}");
    lock(&open(&farm.mount(0).join("locked")), libc::F_OFD_SETLKW).unwrap();
}
