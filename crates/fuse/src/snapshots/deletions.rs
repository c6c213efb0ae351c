//! Takes a deleted snapshot out of the kernel's caches, so that programs which are inside it read no more.

use std::sync::Arc;

use baton_fuse_sys::device::Device;
use baton_snapshot::Reader;
use baton_wire::Ino;

use super::ops::Server;

pub async fn follow(reader: &Reader, server: &Server, device: Arc<Device>) {
    let numbers = || Vec::from_iter(reader.map().get().snapshots.keys().copied());
    let mut kept = numbers();
    loop {
        reader.map().changed().until(|| numbers() != kept).await;
        let mut deleted = std::mem::replace(&mut kept, numbers());
        deleted.retain(|it| !kept.contains(it));
        let (nodes, device) = (server.nodes_of(&deleted), device.clone());
        // This drops the attributes too, and every walk checks a directory's.
        let purge = move || nodes.into_iter().for_each(|node| device.drop_pages(Ino(node.0), 0, 0));
        reader.host().blocking(purge).await;
    }
}
