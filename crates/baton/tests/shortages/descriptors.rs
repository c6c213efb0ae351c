//! Daemons can open no more files.

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::{
    PATIENCE, assert_works, await_safe,
    common::{Cluster, within},
};

#[test]
fn a_majority_that_runs_out_of_descriptors_carries_on_afterwards() {
    let cluster = Cluster::up();
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit_to = |current| {
        for node in 0..3 {
            let pid = Pid::from_raw(cluster.pid(node) as i32);
            prlimit(pid, Resource::Nofile, Rlimit { current, maximum }).unwrap();
        }
    };
    limit_to(Some(3));
    let has_met_it = |node| cluster.log(node).contains("Too many open files");
    within(PATIENCE, || (0..3).all(has_met_it).then_some(()));
    // By now each agent has had to look at its disk.
    std::thread::sleep(std::time::Duration::from_secs(3));
    limit_to(maximum);
    await_safe(&cluster);
    assert_works(&cluster, 0, 1, "frame");
    assert!((0..3).all(|node| !cluster.log(node).contains("stopped storing")));
}
