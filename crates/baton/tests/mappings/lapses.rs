//! A node that is out of touch while another changes a file. Its programs may wait, and no more.

use std::{
    fs::{self, File},
    num::NonZero,
    os::unix::fs::FileExt,
    sync::mpsc,
    thread,
    time::Duration,
};

use rustix::fs::Advice;

use crate::{
    Mapping, PATIENT,
    common::{Cluster, within},
    sent, signal, writer,
};

const NODE: usize = 4;
const FAR: usize = 6 << 20;
/// How long a look has in which to give an old answer, before the node is let go on.
const LINGER: Duration = Duration::from_millis(500);

fn supervisor(cluster: &Cluster) -> u32 {
    let text = fs::read_to_string(cluster.dir().join(format!("pid/supervisor-{NODE}.pid")));
    text.unwrap().trim().parse().unwrap_or_default()
}

/// Stops these processes, has `change` made, and gives what `look` then finds.
fn look_after<T: Send>(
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
fn pages_that_are_being_read_do_not_shelter_those_behind_them() {
    check_mapping(&Cluster::up(), None, |reader| {
        for offset in [0, 1 << 20, 3 << 20] {
            rustix::fs::fadvise(reader, offset, NonZero::new(64 << 10), Advice::WillNeed).unwrap();
        }
    });
}

#[test]
fn a_supervisor_that_is_killed_is_replaced() {
    let cluster = Cluster::up();
    let first = supervisor(&cluster);
    signal(first, libc::SIGKILL);
    within(PATIENT, || (![0, first].contains(&supervisor(&cluster))).then_some(()));
    check_mapping(&cluster, None, |_| {});
}

#[test]
fn a_mapping_is_not_old_while_daemon_and_supervisor_are_both_stopped() {
    let cluster = Cluster::up();
    check_mapping(&cluster, Some(supervisor(&cluster)), |_| {});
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
