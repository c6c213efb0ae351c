//! Whatever the kernel has found can be opened, under whichever name, and for as long as it is held.

use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::symlink},
    path::Path,
    thread,
    time::Duration,
};

use rustix::fs::{Mode, OFlags};

use crate::{
    common::{Cluster, within},
    names::directory,
    rounds, while_checking,
};

pub fn handle(path: &Path) -> File {
    rustix::fs::open(path, OFlags::PATH, Mode::empty()).unwrap().into()
}

fn reopen(handle: &File) -> io::Result<String> {
    fs::read_to_string(format!("/proc/self/fd/{}", handle.as_raw_fd()))
}

#[test]
fn a_file_that_one_thread_has_found_under_two_names_can_be_reopened() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    fs::write(there.join("a"), "plate").unwrap();
    fs::hard_link(there.join("a"), there.join("linked")).unwrap();
    fs::metadata(here.join("a")).unwrap();
    assert_eq!(reopen(&handle(&here.join("linked"))).unwrap(), "plate");
    fs::rename(there.join("a"), there.join("moved")).unwrap();
    assert_eq!(reopen(&handle(&here.join("moved"))).unwrap(), "plate");
}

#[test]
fn a_name_can_be_opened_while_its_own_mount_renames_a_file_over_it() {
    const FILES: u64 = 8;
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let via = here.with_extension("link");
        symlink(round.to_string(), &via).unwrap();
        fs::write(here.join("latest"), "plate").unwrap();
        (0..FILES).for_each(|n| fs::write(here.join(n.to_string()), "plate").unwrap());
        let read = || assert_eq!(fs::read_to_string(via.join("latest")).unwrap(), "plate");
        while_checking(&[&read], || {
            thread::scope(|scope| {
                // This recalls the temporary names, whose eviction queues behind the renames.
                scope.spawn(|| fs::read_dir(&there).unwrap().count());
                thread::sleep(Duration::from_micros(round * 397 % 3000));
                for n in 0..FILES {
                    let to = if n == 0 { "latest".into() } else { format!("extra{n}") };
                    fs::rename(here.join(n.to_string()), here.join(to)).unwrap();
                }
            });
        });
    });
}

#[test]
fn an_unlinked_file_lives_while_a_path_descriptor_holds_it_and_not_while_it_is_merely_cached() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0);
    let names = ["held", "cached"];
    names.iter().for_each(|name| fs::write(there.join(name), name).unwrap());
    let held = handle(&here.join("held"));
    assert_eq!(fs::read_to_string(here.join("cached")).unwrap(), "cached");
    // With its lifetime long over, no recall takes the name from the kernel.
    thread::sleep(Duration::from_secs(5));
    names.iter().for_each(|name| fs::remove_file(there.join(name)).unwrap());
    let orphans = || {
        let report = cluster.sh("baton fsck --quick || true");
        report.split_once(" unlinked but kept")?.0.rsplit(' ').next()?.parse::<u64>().ok()
    };
    within(Duration::from_secs(90), || orphans().filter(|count| *count < 2));
    assert_eq!(reopen(&held).unwrap(), "held");
}
