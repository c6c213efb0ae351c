//! A daemon that is starved until it has been set aside.

use std::{
    fs::{self, File},
    io::{Seek, Write},
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
    time::Duration,
};

use crate::{
    common::{signals::signal, within},
    farm::Farm,
    frame::{Mapping, first_byte, lock, open},
};

const PATIENCE: Duration = Duration::from_secs(90);

/// Lets the daemon run for a twentieth of the time, while `work` lasts.
fn starve(pid: u32, work: impl FnOnce()) {
    struct Over<'a>(&'a AtomicBool);
    impl Drop for Over<'_> {
        fn drop(&mut self) {
            self.0.store(true, SeqCst);
        }
    }
    let is_over = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(SeqCst) {
                for (what, millis) in [(libc::SIGSTOP, 400), (libc::SIGCONT, 20)] {
                    signal(pid, what);
                    thread::sleep(Duration::from_millis(millis));
                }
            }
        });
        let _over = Over(&is_over);
        work();
    });
}

#[test]
fn a_node_that_is_set_aside_serves_everything_fresh_keeps_its_lock_and_returns() {
    let farm = Farm::up();
    farm.run("cd mnt/1; for f in scene texture closed; do echo old >$f; done; cat ../0/closed");
    let [here, there] = [0, 1].map(|node| farm.mount(node));
    let (scene, locked) = (File::open(here.join("scene")).unwrap(), open(&here.join("locked")));
    let texture = Mapping::new(&File::open(here.join("texture")).unwrap(), libc::PROT_READ);
    let mut log = File::options().create(true).append(true).open(here.join("log")).unwrap();
    lock(&locked, libc::F_OFD_SETLK).unwrap();
    let report = || farm.run("baton status || true");
    let is_named = || report().contains("Node 0: slow, and set aside");
    starve(farm.pid(0), || within(PATIENCE, || is_named().then_some(())));

    // It is on probation for 10 s at least, and then all of this must hold too.
    for (round, letter) in (1..).zip("abc".chars()) {
        assert_eq!(first_byte(&scene), texture.get());
        farm.run(&format!(
            "cd mnt/1; echo {letter} | tee scene closed; echo {letter} 1<>texture; echo >>log"
        ));
        assert_eq!([first_byte(&scene), texture.get()], [letter as u8; 2]);
        assert_eq!(fs::read_to_string(here.join("closed")).unwrap(), format!("{letter}\n"));
        log.write_all(b"x").unwrap();
        assert_eq!(log.stream_position().unwrap(), 2 * round);
        assert!(lock(&open(&there.join("locked")), libc::F_OFD_SETLK).is_err());
        if round == 1 {
            farm.run("baton dev reload . 0");
        } else {
            within(PATIENCE, || (!is_named()).then_some(()));
        }
    }
    locked.sync_all().unwrap();
}
