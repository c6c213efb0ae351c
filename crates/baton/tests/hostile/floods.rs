//! Too much of everything. No mount may miss so many renewals that its window closes.

use std::{
    collections::VecDeque,
    io::Write,
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

use baton_host::{PACKET_MAX, Packet};
use baton_rpc::{CouncilLink, Rpc};
use baton_wire::{
    Address, Call, Ino, Level, NodeId, Role,
    council::{Join, Joined, NeedTrio},
    fs::{Data, Extent},
    shard::{Ask, Change, Header, Query, Submit},
    token::Token,
};
use bytes::Bytes;

use crate::{STORAGE_NODES, Victim, common::http_get};

const SIEGE: Duration = Duration::from_secs(6);
/// More than a node will hold.
const IDLE_CONNECTIONS: usize = 600;

/// Runs the attack on one thread for each node, until the time that it is given.
fn besiege(victim: &Victim, attack: impl Fn(NodeId, Instant) + Sync) {
    let pages: Vec<_> =
        (0..STORAGE_NODES).map(|n| victim.cluster.web_address(n as usize)).collect();
    let (end, attack) = (Instant::now() + SIEGE, &attack);
    thread::scope(|scope| {
        (0..STORAGE_NODES).for_each(|node| drop(scope.spawn(move || attack(NodeId(node), end))));
        while Instant::now() < end {
            for page in &pages {
                let health = http_get(page, "/health");
                assert!(health.starts_with("HTTP/1.1 200"), "{health}");
            }
            thread::sleep(Duration::from_millis(50));
        }
    });
}

#[test]
fn strangers_that_idle_dribble_or_shout_cost_no_lease() {
    // The starts of a TLS record, of a handshake message of 16 MiB, and of a frame of 8 GiB.
    const OPENINGS: [&[u8]; 4] =
        [b"", b"\x16\x03\x01\x40", b"\x16\x03\x01\x40\x00\x01\xff\xff\xff", &[0xff; 8]];
    baton_os::raise_file_limit();
    let victim = Victim::up();
    besiege(&victim, |node, end| {
        let (mut rng, mut open) = (fastrand::Rng::with_seed(node.0.into()), VecDeque::new());
        let garbage: Vec<_> = std::iter::repeat_with(|| rng.u8(..)).take(1 << 16).collect();
        while Instant::now() < end {
            let mut socket = TcpStream::connect(&victim.seeds[node.0 as usize].1).unwrap();
            socket.set_nonblocking(true).unwrap();
            let (opening, len) =
                (OPENINGS[rng.usize(..OPENINGS.len())], rng.usize(..garbage.len()));
            let _ = socket.write(&[opening, &garbage[..len >> rng.u8(..20)]].concat());
            open.push_back(socket);
            if open.len() > IDLE_CONNECTIONS {
                open.pop_front();
                // Closed connections keep their ports for a while, and other tests need some.
                thread::sleep(Duration::from_millis(2));
            }
        }
    });
    victim.assert_unharmed(128);
}

fn packet<C: Call>(request: &C) -> (Role, Packet) {
    let head =
        [&[0], &C::METHOD.to_le_bytes()[..], &[0; 8], &Level::NEWEST.encode(request)].concat();
    assert!(head.len() <= PACKET_MAX);
    (C::TO, Packet { head: head.into(), bulk: Bytes::new() })
}

/// Requests that decode, and swell as they do, at the largest size of a packet and at a fifth of it.
fn huge_requests(header: Header) -> Vec<(Role, Packet)> {
    let of_size = |len: usize| {
        let tokens = vec![(Token::Inode(Ino::ROOT), Default::default()); len / 4];
        let extents = vec![Extent { offset: 0, data: Data::Inline("x".into()) }; len / 4];
        let (ino, mtime) = (Ino::ROOT, Default::default());
        let change = Change::Write {
            ino,
            extents,
            mtime,
            times: None,
            token: None,
            release: false,
            strip: Default::default(),
            claim: None,
        };
        [
            packet(&NeedTrio { avoid: vec![NodeId(99); len], have: 0 }),
            packet(&Ask { header, confirm: false, query: Query::Return { tokens } }),
            packet(&Submit { header, seq: len as u64, change, premises: Vec::new(), user: None }),
        ]
    };
    [PACKET_MAX - 100, PACKET_MAX / 5].into_iter().flat_map(of_size).collect()
}

#[test]
fn a_workstation_that_floods_with_huge_and_tiny_requests_costs_no_lease() {
    let victim = Victim::up();
    let join = async |host| {
        let council = CouncilLink::new(Rpc::new(host), &victim.seeds);
        council
            .call(&Join {
                after: 1,
                nonce: 1,
                endpoint: "127.0.0.1:1".into(),
                level: Level::NEWEST,
            })
            .await
    };
    let Ok(Joined::Session(session)) = victim.stolen().run(Role::Mount, join) else {
        panic!("the workstation could not join");
    };
    let shard = Ino::ROOT.shard();
    let mut volley = huge_requests(Header {
        session,
        shard,
        expiry: 0,
        done_below: 0,
        abandoned_below: 0,
        seen_below: 0,
    });
    volley.extend(std::iter::repeat_n(packet(&NeedTrio { avoid: Vec::new(), have: 0 }), 20_000));

    besiege(&victim, |node, end| {
        let flood = async |host: baton_host::Host| {
            host.introduce(node, &victim.seeds[node.0 as usize].1);
            while Instant::now() < end {
                for (role, packet) in &volley {
                    host.send(Address { node, role: *role }, packet.clone());
                }
                host.sleep(Duration::from_millis(100)).await;
            }
        };
        victim.stolen().run(Role::Mount, flood).unwrap();
    });
    victim.assert_unharmed(512);
}
