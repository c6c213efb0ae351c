//! Writes whose chunks the shard has given up on while they waited for their turn.

use std::{cell::Cell, rc::Rc};

use baton_rpc::Rpc;
use baton_wire::{
    NodeId, Role,
    fs::Data,
    shard::{Change, Condemn, Submit},
};
use baton_world::Verdict;

use crate::script::*;

/// The target of a drain asks about chunks without the sweep's grace.
#[test]
fn an_append_that_waits_for_a_dead_writer_outlives_its_chunk() {
    play(async |s| {
        let ino = s.quiet_file("log", text("")).await;
        let handle = s.b.open(ino, true).await.unwrap();
        s.a.open(ino, true).await.unwrap();
        s.a.hold_for_good(ino).await.unwrap();
        s.world.kill(A);
        let (seen, leader) = (Rc::new(Cell::new(None)), s.leader_of(ino).await);
        let chunk = seen.clone();
        s.intercept(Verdict::Drop, move |it| {
            if let Some(Submit { change: Change::Append { data, .. }, .. }) = it.request()
                && let Data::Chunk { chunk, .. } = data
            {
                seen.set(Some(chunk.id));
            }
            false
        });
        let condemn = async {
            s.world.sleep(3 * SECOND).await;
            let request = Condemn { shard: ino.shard(), chunks: vec![chunk.get().unwrap()] };
            let store = Rpc::new(s.world.host(NodeId(99), Role::Store));
            assert_eq!(store.call(leader, &request, SECOND).await.unwrap(), Ok(request.chunks));
        };
        assert_eq!(futures::future::join(s.b.append(ino, handle, big(1)), condemn).await.0, Ok(0));
        assert_eq!(s.c.get(ino).await.unwrap(), big(1));
    });
}
