//! A role that has more requests than time serves them by rank, and by turns.

use std::{cell::RefCell, future::ready, rc::Rc, time::Duration};

use baton_host::Signal;
use baton_rpc::{CallError, Rank, Rpc};
use baton_wire::{NodeId, Role, call};
use baton_world::{Weather, World};
use futures::future::{join, join_all};
use serde::{Deserialize, Serialize};

const SERVER: NodeId = NodeId(0);
const MILLI: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Serialize, Deserialize)]
enum Job {
    AtOnce,
    First,
    InTurn,
    /// In turn, and then it waits for the gate.
    Gated,
}
call!(1, Shard, Job => ());

struct Server {
    world: World,
    rpc: Rpc,
    gate: Signal,
    served: Rc<RefCell<Vec<NodeId>>>,
}

impl Server {
    /// Each step of a handler takes a millisecond, and requests are awaited for two seconds.
    fn start() -> Self {
        let world = World::new(0);
        world.set_weather(Weather { delay: MILLI..MILLI, ..Weather::default() });
        let rpc = Rpc::new(world.host(SERVER, Role::Shard));
        world.set_step_cost(SERVER, Role::Shard, MILLI);
        let server = Self { world, rpc, gate: Signal::default(), served: Rc::default() };
        let (gate, served) = (server.gate.clone(), server.served.clone());
        let rank = |_, job: &Job| match job {
            Job::AtOnce => Rank::AtOnce,
            Job::First => Rank::First,
            Job::InTurn | Job::Gated => Rank::InTurn(2 * SECOND),
        };
        server.rpc.serve_ranked(rank, move |from, job| {
            served.borrow_mut().push(from.node);
            let opened = gate.wait();
            async move {
                if let Job::Gated = job {
                    opened.await;
                }
            }
        });
        server
    }

    /// A node sends so many at once, after a pause. Gives how many were answered, and when the last had ended.
    async fn send(&self, node: u32, job: Job, count: usize, pause: Duration) -> (usize, Duration) {
        let rpc = Rpc::new(self.world.host(NodeId(node), Role::Mount));
        self.world.sleep(pause).await;
        let began = self.world.now();
        let replies = join_all((0..count).map(|_| rpc.call(SERVER, &job, 10 * SECOND))).await;
        (replies.iter().flatten().count(), self.world.now() - began)
    }
}

#[test]
fn one_senders_backlog_delays_no_other() {
    for job in [Job::AtOnce, Job::First, Job::InTurn] {
        let server = Server::start();
        let flood = server.send(1, Job::InTurn, 1000, Duration::ZERO);
        let (flood, lone) = server.world.block_on(join(flood, server.send(2, job, 1, 100 * MILLI)));
        assert!(flood.0 == 1000 && flood.1 >= 990 * MILLI, "{flood:?}");
        assert!(lone.0 == 1 && lone.1 < 50 * MILLI, "{lone:?}");
        assert!(server.rpc.lateness() > 900 * MILLI);
        server.world.run_for(SECOND);
        assert!(!server.rpc.is_late());
    }
}

#[test]
fn requests_that_go_first_keep_no_other_out() {
    let server = Server::start();
    let flood = server.send(1, Job::First, 1000, Duration::ZERO);
    let lone = server.send(2, Job::InTurn, 1, 10 * MILLI);
    let later_flood = server.send(3, Job::First, 5000, 500 * MILLI);
    let (_, lone) = server.world.block_on(join(join(flood, later_flood), lone));
    assert!(lone.0 == 1 && lone.1 < 1100 * MILLI, "{lone:?}");
}

#[test]
fn requests_that_are_woken_together_delay_no_probe() {
    let server = Server::start();
    let probe = async {
        server.world.sleep(2 * SECOND).await;
        server.gate.notify();
        server.send(2, Job::AtOnce, 1, 10 * MILLI).await
    };
    let crowd = server.send(1, Job::Gated, 1000, Duration::ZERO);
    let (crowd, probe) = server.world.block_on(join(crowd, probe));
    assert!(crowd.0 == 1000 && crowd.1 >= 2990 * MILLI, "{crowd:?}");
    assert!(probe.0 == 1 && probe.1 < 10 * MILLI, "{probe:?}");
}

#[test]
fn a_request_that_nobody_awaits_is_not_served() {
    let server = Server::start();
    let (answered, _) = server.world.block_on(server.send(1, Job::InTurn, 5000, Duration::ZERO));
    assert!((1900..2100).contains(&answered), "{answered}");
    assert_eq!(server.served.borrow().len(), answered);
}

#[test]
fn nor_is_one_whose_sender_has_died() {
    let server = Server::start();
    let flood = server.send(1, Job::InTurn, 1000, Duration::ZERO);
    server.world.block_on(server.world.timeout(100 * MILLI, flood));
    server.world.kill(NodeId(1));
    server.world.run_for(2 * SECOND);
    assert!(server.served.borrow().len() < 200);
}

#[test]
fn a_callers_own_stall_does_not_count_against_its_peer() {
    let world = World::new(0);
    let (server, caller) = (Rpc::new(world.host(SERVER, Role::Shard)), NodeId(1));
    server.serve(|_, _: Job| ready(()));
    let rpc = Rpc::new(world.host(caller, Role::Shard));
    let ticker = rpc.clone();
    rpc.host().spawn(async move {
        loop {
            ticker.tick(100 * MILLI).await;
        }
    });
    let call = |rpc: Rpc| async move { rpc.call(SERVER, &Job::AtOnce, SECOND).await };
    world.pause(SERVER);
    let outcome = world.run_on(rpc.host(), call(rpc.clone()));
    world.run_for(10 * MILLI);
    world.pause(caller);
    world.run_for(5 * SECOND);
    world.resume(caller);
    world.run_for(500 * MILLI);
    world.resume(SERVER);
    assert_eq!(world.block_on(outcome), Some(Ok(())));
    world.pause(SERVER);
    let outcome = world.timeout(1010 * MILLI, world.run_on(rpc.host(), call(rpc.clone())));
    assert_eq!(world.block_on(outcome), Some(Some(Err(CallError::TimedOut))));
}
