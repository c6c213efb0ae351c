//! Changes to a file of so many pieces that they take minutes.

use baton_sim::{Cluster, Tuning, name};
use baton_wire::{NodeId, timing::PATIENCE};
use baton_world::DiskFaults;
use bytes::Bytes;
use futures::future::join;

use crate::script::*;

const PIECES: u64 = 2000;
const SIZE: usize = 2 * PIECES as usize;

#[test]
fn a_write_over_very_many_pieces_may_take_its_time_and_holds_up_no_other_file() {
    // An entry removes only one extent here.
    let cluster = Cluster::found(0, (0..5).map(|n| n.to_string()).collect(), Tuning::Cramped);
    let [a, b] = [(); 2].map(|()| cluster.mount(cluster.add(None)));
    let world = &cluster.world;
    world.run_for(SECOND);
    world.block_on(async {
        let (ino, handle) = a.create(ROOT, &name("pieces"), 0).await.unwrap();
        for piece in 0..PIECES {
            a.write(ino, handle, 2 * piece, text("x")).await.unwrap();
        }
        a.sync(handle).await.unwrap();
        for node in (0..5).map(NodeId) {
            let latency = 50 * MILLI..50 * MILLI;
            world.set_disk_faults(node, DiskFaults { latency, ..DiskFaults::default() });
        }
        a.write(ino, handle, 0, Bytes::from(vec![b'y'; SIZE])).await.unwrap();
        let began = world.now();
        let bystander = async {
            world.sleep(SECOND).await;
            let other = world.timeout(4 * SECOND, b.put(ROOT, &name("other"), 0, text("z"))).await;
            other.expect("another file waits").unwrap();
            b.get(ino).await.unwrap()
        };
        let (closed, read) = join(a.close(handle), bystander).await;
        closed.unwrap();
        assert!(read == vec![b'y'; SIZE]);
        let took = world.now() - began;
        assert!(took > MINUTE + PATIENCE, "in {took:?} nobody's patience was tried");
    });
    world.shutdown();
}
