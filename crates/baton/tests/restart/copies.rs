//! Reads and copies that wait at the gate while a daemon comes or goes.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    thread,
    time::Duration,
};

use rustix::fs::copy_file_range;

use crate::{common::gate::await_lapse, crashes::START, farm::Farm, frame::open};

/// An open bug: it fails if a reload outlasts the window.
#[test]
fn copies_of_a_growing_file_go_on_through_reloads() {
    const REST: Duration = Duration::from_millis(50);
    let farm = Farm::up();
    let files = Vec::from_iter((0..8).map(|number| {
        let path = |node| farm.mount(node).join(number.to_string());
        let log = File::options().append(true).create(true).open(path(1)).unwrap();
        (log, File::open(path(0)).unwrap(), open(&path(0).with_extension("copy")))
    }));
    let is_over = || farm.dir().join("over").exists();
    thread::scope(|scope| {
        for (log, source, target) in &files {
            scope.spawn(move || {
                while !is_over() {
                    Write::write_all(&mut &*log, b"frame done\n").unwrap();
                    thread::sleep(REST);
                }
            });
            scope.spawn(move || {
                while !is_over() {
                    copy_file_range(source, None, target, None, 1 << 20).unwrap();
                    thread::sleep(REST);
                }
            });
        }
        farm.run(
            "trap 'touch over' EXIT
            while ((SECONDS < 15)); do sleep 1; baton dev reload . 0; done",
        );
    });
}

#[test]
fn a_copy_of_an_unchanged_file_waits_through_a_crash() {
    let farm = Farm::up();
    farm.run(&format!("{START}; head -c 80000 /dev/urandom > mnt/1/source; touch mnt/1/target"));
    let source = File::open(farm.mount(0).join("source")).unwrap();
    let target = File::options().write(true).open(farm.mount(0).join("target")).unwrap();
    thread::sleep(Duration::from_secs(3));
    farm.end(0, "KILL");
    await_lapse(&farm, 0);
    thread::scope(|scope| {
        let copy = scope.spawn(|| copy_file_range(&source, None, &target, None, 5000));
        farm.run(START);
        assert_eq!(copy.join().unwrap(), Ok(5000));
    });
}

#[test]
fn stopping_a_node_that_is_cut_off_gives_no_reader_eperm() {
    let farm = Farm::up();
    fs::write(farm.mount(1).join("scene"), "scene").unwrap();
    let scene = File::open(farm.mount(0).join("scene")).unwrap();
    let read = || scene.read_at(&mut [0; 100], 0).map_err(|error| error.raw_os_error());
    assert_eq!(read(), Ok(5));
    farm.run("baton dev isolate . 0");
    await_lapse(&farm, 0);
    thread::scope(|scope| {
        for second in 0..20 {
            scope.spawn(|| assert_ne!(read(), Err(Some(libc::EPERM))));
            thread::sleep(Duration::from_secs(1));
            if second == 0 {
                farm.run("kill $(<pid/node-0.pid)");
            }
        }
    });
}
