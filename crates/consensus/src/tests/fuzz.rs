//! Raft messages and pieces of snapshots, from a member of a running group.

use baton_fuzz::{fuzz, join, parts, value};

use super::*;

#[test]
fn fuzz_raft_messages_and_snapshots() {
    let mut liar = Liar { rng: Rng::new(0), term: 2, index: 2 };
    let mut part = |to| {
        let envelope = Envelope { group: 0, from: 1, to: replica(to), term: 2, body: liar.body() };
        encode(&(0_u8, envelope))
    };
    let examples: Vec<_> = (0..30).map(|_| join((1..3).map(&mut part))).collect();
    fuzz(&examples, 100, |input| {
        let world = World::new(0);
        let rpcs = [0, 1, 2].map(|node| Rpc::new(world.host(NodeId(node), Role::Shard)));
        let _groups = [0, 1, 2].map(|node| {
            let opening = Groups::open(rpcs[node as usize].clone(), "groups", Config::default());
            let groups = world.block_on(opening).unwrap();
            groups.start(0, replica(node), &[0, 1, 2].map(replica), Rc::new(Idle))
        });
        world.run_for(Duration::from_secs(2));
        for (from, envelope) in parts(input).filter_map(value::<(u8, Envelope)>) {
            let to = NodeId(envelope.to.node.0 % 3);
            Batch(vec![envelope]).send(&rpcs[usize::from(from % 3)], to);
            world.run_for(Duration::from_millis(20));
        }
        world.run_for(Duration::from_secs(1));
        world.shutdown();
    });
}
