//! A lookup does not say whether it is for an `open` or for a `rename`.

use std::{fs, os::fd::AsRawFd};

use rustix::fs::{Mode, OFlags};

use crate::{Blind, Cluster};

/// An open bug: the second name gets a spare id, in case it is a rename's target.
#[test]
fn a_hidden_caller_can_reopen_a_file_that_it_has_found_under_two_names() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let [here, there] = [1, 2].map(|node| cluster.mount(node));
    fs::write(there.join("a"), "plate").unwrap();
    fs::hard_link(there.join("a"), there.join("b")).unwrap();
    fs::metadata(here.join("a")).unwrap();
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let handle = rustix::fs::open(here.join("b"), flags, Mode::empty()).unwrap();
    assert_eq!(fs::read(format!("/proc/self/fd/{}", handle.as_raw_fd())).unwrap(), b"plate");
}
