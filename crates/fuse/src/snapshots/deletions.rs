//! Takes a deleted snapshot out of the kernel's caches, for mappings and `sendfile`, which check no attributes.
//! A node that is out of touch takes them all out.

use std::{cell::RefCell, sync::Arc, time::Duration};

use baton_fuse_proto::request::Node;
use baton_fuse_sys::device::Device;
use baton_host::{Host, Set, race};
use baton_snapshot::Reader;
use baton_wire::{Errno, Ino};

use super::ops::Server;

const LOOK_EVERY: Duration = Duration::from_millis(100);
const IN_THE_WAY_MAX: Duration = Duration::from_secs(1);

/// A thread that waits for a page keeps the process from ending, and a read can wait for a lost cluster.
/// So purges and reads keep out of each other's way.
#[derive(Default)]
pub struct Traffic {
    reads: RefCell<Vec<Node>>,
    purges: RefCell<Set<Node>>,
}

impl Traffic {
    pub async fn read<T>(
        &self,
        host: &Host,
        node: Node,
        read: impl Future<Output = Result<T, Errno>>,
    ) -> Result<T, Errno> {
        let is_in_the_way = async {
            host.sleep(IN_THE_WAY_MAX).await;
            if !self.purges.borrow().contains(&node) {
                std::future::pending::<()>().await;
            }
            tracing::warn!("EIO: a slow read is in the way of a snapshot's purge");
            Err(Errno::IO)
        };
        self.reads.borrow_mut().push(node);
        let outcome = race(read, is_in_the_way).await.into_inner();
        self.reads.borrow_mut().extract_if(.., |it| *it == node).next();
        outcome
    }
}

pub async fn follow(reader: &Reader, server: &Server, device: Arc<Device>) {
    let Traffic { reads, purges } = &server.traffic;
    let (mut last_kept, mut due) = (None, Set::default());
    loop {
        let pause = if server.is_out_of_touch() { LOOK_EVERY } else { server.trust_left() };
        let _ = reader.host().timeout(pause.min(LOOK_EVERY), reader.map().changed().wait()).await;
        let kept = match server.is_out_of_touch() {
            true => Vec::new(),
            false => Vec::from_iter(reader.map().get().snapshots.keys().copied()),
        };
        if last_kept.as_ref() != Some(&kept) {
            due.extend(server.nodes_of(|it| kept.binary_search(&it).is_err()));
            last_kept = Some(kept);
        }
        let nodes = Vec::from_iter(due.iter().copied().filter(|it| !reads.borrow().contains(it)));
        if nodes.is_empty() {
            continue;
        }
        due.retain(|it| reads.borrow().contains(it));
        purges.replace(nodes.iter().copied().collect());
        // This drops the attributes too, and every walk checks a directory's.
        let device = device.clone();
        let purge = move || nodes.into_iter().for_each(|node| device.drop_pages(Ino(node.0), 0, 0));
        reader.host().blocking(purge).await;
        purges.take();
    }
}
