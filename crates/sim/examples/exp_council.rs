//! Experiment: a large cluster whose council needs time for each packet and byte.
use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use baton_council::Founder;
use baton_sim::{Cluster, Tuning, name};
use baton_wire::{Ino, NodeId, Role, fs::Kind};
use baton_world::{Verdict, World};

fn var(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |it| it.parse().unwrap())
}

fn main() {
    let (nodes, seed) = (var("NODES", 1000) as u32, var("SEED", 1));
    let world = World::new(seed);
    baton_world::show_logs("baton_council::agent::seat=info,baton_council::leader::duties=info");
    let racks = Vec::from_iter((0..nodes).map(|it| format!("r{}", it % 500)));
    let founder = |(node, rack)| Founder { node, endpoint: format!("node-{node}:7000"), rack };
    let founders = Vec::from_iter((0..).map(NodeId).zip(racks.clone()).map(founder));
    for it in &founders {
        baton_council::found(&*world.disk(it.node), seed, &founders).unwrap();
    }
    let cluster = Cluster::resume(world.clone(), seed, racks, Tuning::Shipped);
    // By method: packets, bytes, and packets of over 100 KB, that seats send.
    let tally = Rc::new(RefCell::new(BTreeMap::<u16, [u64; 3]>::new()));
    let seen = tally.clone();
    world.set_filter(move |it| {
        if it.from.role == Role::Council && it.from.node.0 < 5 {
            let (mut seen, len) = (seen.borrow_mut(), it.packet.head.len() as u64);
            let row = seen.entry(it.method()).or_default();
            *row = [row[0] + 1, row[1] + len, row[2] + u64::from(len > 100_000)];
        }
        Verdict::Pass
    });
    let charge = |micros| {
        for node in 0..5 {
            world.set_packet_cost(NodeId(node), Role::Council, Duration::from_micros(micros));
        }
    };
    let watch = |seconds| {
        tally.take();
        for _ in 0..seconds {
            world.run_for(Duration::from_secs(1));
            let tally = tally.take();
            let sum = |i: usize| tally.values().map(|it| it[i]).sum::<u64>();
            let top = tally.iter().filter(|it| it.1[0] > 300 || it.1[1] > 1 << 20);
            let top = top.map(|(m, it)| format!("{m}:{}/{}MB/{}", it[0], it[1] >> 20, it[2]));
            let up = (0..nodes).filter(|it| cluster.mount(NodeId(*it)).client().is_renewing_exp()).count();
            println!("T {:.0?} up {up} packets {} MB {} big {} {:?}", world.now(), sum(0), sum(1) >> 20, sum(2), Vec::from_iter(top));
        }
    };
    let cost = var("PACKET_US", 50);
    world.run_for(Duration::from_millis(1));
    if var("RETURN", 0) == 0 {
        charge(cost);
        watch(var("SECONDS", 30));
        std::process::exit(0);
    }
    watch(6);
    charge(cost);
    if var("RETURN", 0) == 2 {
        watch(5);
        println!("RESIGN");
        world.block_on(async { cluster.resign(cluster.status().await.council_leader).await });
        watch(var("SECONDS", 30));
        std::process::exit(0);
    }
    watch(3);
    let victims = [NodeId(101), NodeId(345)];
    victims.into_iter().for_each(|it| world.power_cut(it));
    watch(4);
    for node in victims {
        println!("{:?}", world.block_on(cluster.ask(baton_wire::admin::DeclareDead { node })));
    }
    watch(6);
    println!("RETURN");
    victims.into_iter().for_each(|it| cluster.start(it));
    watch(var("SECONDS", 30));
    std::process::exit(0);
}
