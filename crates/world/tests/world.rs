//! The world does what the tests built on it assume.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeSet,
    rc::Rc,
    time::Duration,
};

use baton_rpc::{CallError, Rank, Rpc};
use baton_wire::{NodeId, Role, call};
use baton_world::{DRIFT_MAX_PPM, DiskFaults, Verdict, Weather, World};
use serde::{Deserialize, Serialize};

const A: NodeId = NodeId(0);
const B: NodeId = NodeId(1);
const SECOND: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Echo(u32);
call!(1, Store, Echo => u32);

/// The handler holds its own endpoint, as a real role's does.
fn serve(world: &World) -> Rc<Cell<u32>> {
    let (rpc, served) = (Rpc::new(world.host(B, Role::Store)), Rc::new(Cell::new(0)));
    let (own, count) = (rpc.clone(), served.clone());
    rpc.serve(move |_, Echo(number)| {
        count.set(count.get() + 1);
        let nap = own.host().sleep(Duration::from_millis(1));
        async move {
            nap.await;
            number
        }
    });
    served
}

fn echo(world: &World) -> Result<u32, CallError> {
    let rpc = Rpc::new(world.host(A, Role::Mount));
    world.block_on(rpc.call(B, &Echo(7), SECOND))
}

fn contents(world: &World, path: &str) -> Option<Vec<u8>> {
    let file = world.disk(A).open(path, false).ok()?;
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    Some(bytes)
}

#[test]
fn a_killed_node_refuses_and_an_unpowered_one_is_silent() {
    let world = World::new(1);
    serve(&world);
    assert_eq!(echo(&world), Ok(7));
    world.kill(B);
    assert_eq!(echo(&world), Err(CallError::Unreachable));
    // Both the broken connection and the refused one are reported, so let the later arrive.
    world.run_for(SECOND);
    serve(&world);
    assert_eq!(echo(&world), Ok(7));
    world.power_cut(B);
    assert_eq!(echo(&world), Err(CallError::TimedOut));
    world.shutdown();
    assert_eq!(world.leaks(), []);
}

#[test]
fn a_paused_node_catches_up_when_it_resumes() {
    let world = World::new(2);
    let served = serve(&world);
    world.pause(B);
    assert_eq!((echo(&world), served.get()), (Err(CallError::TimedOut), 0));
    world.resume(B);
    assert_eq!((echo(&world), served.get()), (Ok(7), 2));
}

#[test]
fn a_one_way_cut_loses_only_the_reply() {
    let world = World::new(3);
    let served = serve(&world);
    world.partition_one_way(&[B], &[A]);
    assert_eq!((echo(&world), served.get()), (Err(CallError::TimedOut), 1));
    world.heal();
    assert_eq!(echo(&world), Ok(7));
}

#[test]
fn a_filter_holds_chosen_packets() {
    let world = World::new(4);
    let served = serve(&world);
    world.set_filter(|packet| packet.request::<Echo>().map_or(Verdict::Pass, |_| Verdict::Hold));
    assert_eq!((echo(&world), served.get()), (Err(CallError::TimedOut), 0));
    world.release_held();
    world.run_for(SECOND);
    assert_eq!(served.get(), 1);
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        let world = World::new(seed);
        let weather =
            Weather { loss: 0.2, duplication: 0.2, reordering: 0.2, ..Weather::default() };
        world.set_weather(weather);
        serve(&world);
        let outcomes: Vec<_> = (0..50).map(|_| echo(&world)).collect();
        (outcomes, world.trace())
    };
    assert_eq!(run(5), run(5));
    assert_ne!(run(5), run(6));
}

#[test]
fn a_slow_clock_sleeps_longer() {
    let world = World::new(7);
    let host = world.host(A, Role::Shard);
    world.set_drift(A, -DRIFT_MAX_PPM);
    let start = host.now();
    world.block_on(host.sleep(100 * SECOND));
    assert_eq!(((host.now() - start).as_secs(), world.now().as_secs()), (100, 102));
}

#[test]
fn a_power_cut_spares_exactly_what_was_synced() {
    let mut fates = BTreeSet::new();
    for seed in 0..200 {
        let world = World::new(seed);
        let disk = world.disk(A);
        let file = disk.open("log", true).unwrap();
        file.write_at(&[1; 1000], 0).and(file.sync()).and(disk.sync_dir("")).unwrap();
        file.write_at(&[2; 3000], 1000).unwrap();
        disk.open("unnamed", true).unwrap().sync().unwrap();
        world.kill(A);
        assert_eq!(contents(&world, "log").unwrap().len(), 4000);
        assert!(file.write_at(&[3], 0).is_err(), "a dead process cannot write");
        world.power_cut(A);
        let log = contents(&world, "log").unwrap();
        assert_eq!(log[..1000], [1; 1000]);
        let kept = log.iter().filter(|byte| **byte == 2).count();
        fates.insert((kept > 0, kept == 3000, contents(&world, "unnamed").is_some()));
    }
    assert_eq!(fates.len(), 6, "lost, torn and kept, each with and without the new name");
}

#[test]
fn the_power_can_go_in_the_middle_of_a_job() {
    let world = World::new(8);
    let host = world.host(A, Role::Store);
    let file = host.disk().open("log", true).unwrap();
    host.disk().sync_dir("").unwrap();
    world.power_cut_after(A, 2);
    let job = host.blocking(move || {
        (0..2).try_for_each(|offset| file.write_at(&[9], offset).and_then(|()| file.sync()))
    });
    assert!(world.block_on(world.run_on(&host, job)).is_none());
    assert_eq!(contents(&world, "log").unwrap(), [9]);
}

#[test]
fn a_disk_fills_rots_and_rolls_back() {
    let world = World::new(9);
    world.set_disk_faults(A, DiskFaults { capacity: 8192, ..DiskFaults::default() });
    let file = world.disk(A).open("data", true).unwrap();
    file.write_at(&[1; 8192], 0).unwrap();
    let before = world.snapshot(A);
    assert_eq!(file.write_at(&[1], 8192).unwrap_err().kind(), std::io::ErrorKind::StorageFull);
    file.punch(0, 4096).and(file.write_at(&[1], 8192)).unwrap();
    assert!(world.flip_byte(A, "data", 5000));
    assert_eq!(contents(&world, "data").unwrap()[5000], 0xfe);
    world.roll_back(A, &before);
    assert_eq!(contents(&world, "data").unwrap(), [1; 8192]);
    world.wipe(A);
    assert_eq!(world.files(A), []);
}

#[test]
fn an_eager_request_overtakes_no_earlier_one_and_is_answered_if_it_has_to_wait() {
    let world = World::new(0);
    let delay = Duration::from_millis(1);
    world.set_weather(Weather { delay: delay..delay, ..Weather::default() });
    let (server, begun) = (Rpc::new(world.host(B, Role::Store)), Rc::new(RefCell::new(Vec::new())));
    let (host, log) = (server.host().clone(), begun.clone());
    let is_quick = |Echo(number): &Echo| *number != 2;
    server.serve_eagerly(
        is_quick,
        |_, _| Rank::InTurn(SECOND),
        move |_, Echo(number)| {
            let (host, log) = (host.clone(), log.clone());
            async move {
                log.borrow_mut().push(number);
                if number == 1 {
                    host.sleep(delay).await;
                }
                number
            }
        },
    );
    let rpc = Rpc::new(world.host(A, Role::Mount));
    let calls = (0..4).map(async |number| rpc.call(B, &Echo(number), SECOND).await.unwrap());
    assert_eq!(world.block_on(futures::future::join_all(calls)), [0, 1, 2, 3]);
    assert_eq!(begun.take(), [0, 1, 2, 3]);
}
