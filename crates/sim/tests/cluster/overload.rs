//! Experiment.
use std::{cell::{Cell, RefCell}, rc::Rc, time::Duration, collections::BTreeMap};

use baton_sim::{Cluster, name};
use baton_wire::{NodeId, Role, fs::{Kind, SetAttr}};
use baton_world::{DiskFaults, Verdict};

use crate::script::*;

fn var(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

#[test]
fn experiment() {
    play_once(var("SEED", 0), async |stage| {
        let (mounts, threads, secs) = (var("MOUNTS", 400), var("THREADS", 16), var("SECS", 25));
        let top = stage.far_directory().await;
        let map = stage.map().await;
        let mut top_name = None;
        for (n, e) in stage.c.list(ROOT).await.unwrap() { if e.ino == top { top_name = Some(n); } }
        let top_name = top_name.unwrap();
        let mut files = Vec::new();
        let shows = var("SHOWS", 8);
        for show in 0..shows {
            stage.c.make(top, &name(&format!("show{show}")), Kind::Dir, 0).await.unwrap();
        }
        let mut dir = top;
        for n in 0.. {
            dir = stage.c.make(top, &name(&format!("x{n}")), Kind::Dir, 0).await.unwrap();
            if dir.shard() == top.shard() { break; }
        }
        for n in 0..2000 {
            files.push(stage.c.make(dir, &name(&format!("f{n}")), Kind::File, 0).await.unwrap());
        }
        let files = Rc::new(files);
        let nodes = Vec::from_iter((0..mounts).map(|_| stage.add(None)));
        stage.world.sleep(12 * SECOND).await;
        // done, failed, longest walk, longest change
        let tally = Rc::new(RefCell::new((0u64, 0u64, Duration::ZERO, Duration::ZERO)));
        let over = Rc::new(Cell::new(false));
        let var_enter = var("ENTER", 0) > 0;
        let gap = var("GAP", 32);
        let rest = mounts * threads * 1000 / var("RATE", 500);
        for node in &nodes {
            let is_cold = baton_host::Signal::default();
            let (client, host, signal) = (stage.mount(*node).client(), stage.mount(*node).host(), is_cold.clone());
            host.clone().spawn(async move { loop { host.sleep(10 * MILLI).await; if client.cached_attr(top).is_none() { signal.notify(); } } });
            for _ in 0..threads {
                let is_cold = is_cold.clone();
                let (client, world, tally, files, top_name, over) = (stage.mount(*node).client(), stage.world.clone(), tally.clone(), files.clone(), top_name.clone(), over.clone());
                let host = stage.mount(*node).host();
                let mut rng = world.rng();
                let h = host.clone();
                host.spawn(async move {
                    let mut due = h.now() + MILLI * rng.below(rest) as u32;
                    while !over.get() {
                        let is_own = matches!(baton_host::race(h.sleep_until(due), is_cold.wait()).await, baton_host::Either::Left(()));
                        if is_own { due = h.now() + MILLI * rng.below(2 * rest) as u32 } else { h.sleep(MILLI * rng.below(gap) as u32).await }
                        let (began, mut changes) = (world.now(), false);
                        let outcome = async {
                            if var_enter { client.lookup(ROOT, &top_name).await?; }
                            client.stat(top).await?;
                            client.lookup(top, &name(&format!("show{}", rng.below(shows)))).await?;
                            let file = files[rng.below(2000) as usize];
                            match if is_own { rng.below(10) } else { 10 } {
                                0 => { changes = true; client.set_attr(file, SetAttr { mode: Some(0o600), ..SetAttr::default() }).await.map(drop) }
                                1..10 => client.stat(file).await.map(drop),
                                _ => Ok(()),
                            }
                        }.await;
                        let mut t = tally.borrow_mut();
                        if outcome.is_ok() { t.0 += 1 } else { t.1 += 1 }
                        if changes { t.3 = t.3.max(world.now() - began) } else { t.2 = t.2.max(world.now() - began) }
                    }
                });
            }
        }
        stage.world.sleep(4 * SECOND).await;
        for node in 0..5 {
            stage.world.set_packet_cost(NodeId(node), Role::Shard, Duration::from_micros(var("COST", 100)));
        }
        let leader = stage.leader_of(top).await;
        println!("shards {} leader {leader}", map.shards.len());
        let seen = Rc::new(RefCell::new(BTreeMap::<u16, u64>::new()));
        let s = seen.clone();
        stage.world.set_filter(move |p| { if p.to.role == Role::Shard && !p.is_reply() { *s.borrow_mut().entry(p.method()).or_default() += 1; } Verdict::Pass });
        let (mut total, mut first) = ((0, 0, Duration::ZERO, Duration::ZERO), None);
        tally.take();
        for second in 0..secs {
            if second == 2 {
                if var("TOUCH", 0) > 0 { stage.c.set_attr(top, SetAttr { mode: Some(0o775), ..SetAttr::default() }).await.unwrap(); }
                match var("FAULT", 0) {
                    0 => { let (w, c): (_, Cluster) = (stage.world.clone(), (**stage).clone()); drop(c); stage.world.spawn(async move { w.pause_role(leader, Role::Shard); w.sleep(MILLI * var("PAUSE", 1200) as u32).await; w.resume_role(leader, Role::Shard); }) }
                    1 => { let latency = MILLI * var("DISK", 500) as u32; stage.world.set_disk_faults(leader, DiskFaults { latency: latency..latency + latency / 4, ..DiskFaults::default() }) }
                    2 => stage.world.power_cut(leader),
                    3 => stage.world.kill(leader),
                    _ => {}
                }
            }
            stage.world.sleep(SECOND).await;
            let map = stage.map().await;
            let info = &map.shards[&top.shard()];
            let t = tally.take();
            let first = *first.get_or_insert(info.term);
            total = (total.0 + t.0, total.1 + t.1, total.2.max(t.2), total.3.max(t.3));
            println!("{second:2} term {} leader {:?} {t:.2?} {:?}", info.term, info.leader, seen.take());
            if second + 1 == secs { println!("RESULT terms {} {total:.2?}", info.term - first); }
        }
        over.set(true);
    });
}
