//! A cluster, and an operator who has no files open on it.
//!
//! Starting a program closes its copies of the caller's descriptors. That would save their buffers,
//! and wait if their daemon is away. So each test has descriptors of its own, and so has its operator.

use std::{
    ops::Deref,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
};

use crate::{
    SOON,
    common::{Cluster, note_seen, signals::has_ended, within},
};

type Job = (String, mpsc::Sender<String>);

pub struct Farm {
    cluster: Arc<Cluster>,
    operator: Option<(mpsc::Sender<Job>, JoinHandle<()>)>,
}

impl Farm {
    pub fn up() -> Self {
        forget_descriptors();
        let cluster = Arc::new(Cluster::up());
        let ((jobs, to_do), theirs) = (mpsc::channel::<Job>(), cluster.clone());
        let operator = thread::spawn(move || {
            forget_descriptors();
            to_do.into_iter().for_each(|(script, done)| drop(done.send(theirs.sh(&script))));
        });
        let farm = Self { cluster, operator: Some((jobs, operator)) };
        farm.run("true");
        farm
    }

    /// As [`Cluster::sh`].
    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        let (done, output) = mpsc::channel();
        self.operator.as_ref().unwrap().0.send((script.into(), done)).unwrap();
        output.recv().inspect(|output| note_seen(output)).expect("the script failed")
    }

    /// Sends the signal to a node's daemon, and waits for its end.
    pub fn end(&self, node: usize, signal: &str) {
        let pid = self.pid(node);
        self.run(&format!("kill -{signal} {pid}"));
        within(SOON, || has_ended(pid).then_some(()));
    }
}

impl Deref for Farm {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for Farm {
    fn drop(&mut self) {
        if let Some((jobs, operator)) = self.operator.take() {
            drop(jobs);
            let _ = operator.join();
        }
    }
}

pub fn forget_descriptors() {
    // SAFETY: it closes only this thread's own copies, and the thread has used none of them.
    unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
}
