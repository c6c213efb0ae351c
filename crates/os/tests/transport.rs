//! Real machines on the loopback interface.

use std::{
    io::Write,
    net::{SocketAddr, TcpStream},
    sync::mpsc::channel,
    time::Duration,
};

use baton_host::{Host, NetEvent, PACKET_MAX, Packet};
use baton_os::{Authority, Credentials, Identity, Machine, Rights, RoleThread};
use baton_rpc::{CallError, Rpc};
use baton_wire::{Address, NodeId, Role, call};
use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join, join_all, pending},
};
use serde::{Deserialize, Serialize};

const PATIENT: Duration = Duration::from_secs(30);
const SERVER: NodeId = NodeId(0);

/// Tells the server that this node has been removed.
#[derive(Serialize, Deserialize)]
struct Banish(NodeId);
call!(2, Store, Banish => ());

/// Answered with the caller's address, the number and the bulk.
#[derive(Serialize, Deserialize)]
struct Echo(u64);
call!(1, Store, Echo => (Address, u64));

fn issue(authority: &Authority, node: u32, rights: Rights) -> Credentials {
    authority.issue(Identity { node: NodeId(node), rights }).unwrap()
}

fn machine(authority: &Authority, node: u32, rights: Rights) -> Machine {
    Machine::without_disk(&issue(authority, node, rights)).unwrap()
}

fn serve_echo(host: Host) -> Rpc {
    let rpc = Rpc::new(host.clone());
    rpc.serve(move |_, Banish(node)| {
        host.banish(node);
        async {}
    });
    rpc.serve_with(async |from, Echo(number), bulk| ((from, number), bulk));
    rpc
}

/// Serves the machine's port until the result is dropped.
fn listen(machine: &Machine) -> (SocketAddr, RoleThread<()>) {
    let listener = machine.listen("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.address().unwrap();
    (address, machine.spawn(Role::Council, async |_| drop(listener.serve().await)).unwrap())
}

struct Server {
    machine: Machine,
    address: SocketAddr,
    _port: RoleThread<()>,
    store: Option<RoleThread<()>>,
}

impl Server {
    fn start(machine: Machine) -> Self {
        let (address, _port) = listen(&machine);
        let mut server = Self { machine, address, _port, store: None };
        server.start_store();
        server
    }

    fn start_store(&mut self) {
        let (started, wait) = std::sync::mpsc::channel();
        let store = self.machine.spawn(Role::Store, async move |host| {
            let _rpc = serve_echo(host);
            started.send(()).unwrap();
            pending().await
        });
        self.store = Some(store.unwrap());
        wait.recv().unwrap();
    }

    fn call_from<T>(&self, caller: &Machine, role: Role, calls: impl AsyncFnOnce(Rpc) -> T) -> T {
        let result = caller.run(role, async |host| {
            host.introduce(SERVER, &self.address.to_string());
            calls(Rpc::new(host)).await
        });
        result.unwrap()
    }

    fn echo_from(&self, caller: &Machine, role: Role) -> Result<Address, CallError> {
        self.call_from(caller, role, async |rpc| Ok(rpc.call(SERVER, &Echo(1), PATIENT).await?.0))
    }
}

fn cluster() -> (Authority, Server) {
    let authority = Authority::generate().unwrap();
    let server = Server::start(machine(&authority, 0, Rights::Storage));
    (authority, server)
}

#[test]
fn packets_of_every_size_arrive_whole() {
    let (authority, server) = cluster();
    server.call_from(&machine(&authority, 1, Rights::Storage), Role::Shard, async |rpc| {
        let sizes = [0, 1, 2047, 2048, 16_384, 70_000, PACKET_MAX - 64, 5, 4 << 20, 0];
        join_all(sizes.map(async |size| {
            let bulk: Bytes = (0..size).map(|i| (i % 251) as u8).collect();
            let reply = rpc.call_with(SERVER, &Echo(size as u64), bulk.clone(), PATIENT).await;
            let me = Address { node: NodeId(1), role: Role::Shard };
            assert!(reply == Ok(((me, size as u64), bulk)), "with {size} bytes");
        }))
        .await;
    });
}

#[test]
fn another_thread_can_send_a_prepared_packet_while_the_roles_own_is_held_up() {
    let authority = Authority::generate().unwrap();
    let (receiver, (arrived, arrivals)) = (machine(&authority, 0, Rights::Storage), channel());
    let (address, _port) = listen(&receiver);
    let _store = receiver.spawn(Role::Store, async move |host| {
        let ready = arrived.clone();
        host.on_net_event(Box::new(move |event| {
            if let NetEvent::Packet { packet, .. } = event {
                arrived.send(packet.head[0]).unwrap();
            }
        }));
        ready.send(0).unwrap();
        pending::<()>().await
    });
    assert_eq!(arrivals.recv_timeout(PATIENT), Ok(0));
    let sent = machine(&authority, 1, Rights::Storage).run(Role::Shard, async |host| {
        host.introduce(SERVER, &address.to_string());
        let prepare = |byte| {
            let packet = Packet { head: vec![byte].into(), ..Packet::default() };
            host.prepare_send(Address { node: SERVER, role: Role::Store }, packet)
        };
        // With no connection yet, it takes the role's thread to dial.
        host.run_blocking(prepare(1));
        let (first, arrivals) =
            host.blocking(move || (arrivals.recv_timeout(PATIENT), arrivals)).await;
        assert_eq!(first, Ok(1));

        drop(prepare(2));
        host.run_blocking(prepare(3));
        assert_eq!(arrivals.recv_timeout(PATIENT), Ok(3));
    });
    sent.unwrap();
}

#[test]
fn roles_of_one_node_need_no_connection() {
    let (_, server) = cluster();
    let from = server.echo_from(&server.machine, Role::Mount);
    assert_eq!(from, Ok(Address { node: SERVER, role: Role::Mount }));
    assert_eq!(server.machine.traffic(Role::Mount).bytes_sent(), 0);
}

#[test]
fn a_workstation_can_only_be_a_mount() {
    let (authority, server) = cluster();
    let workstation = machine(&authority, 9, Rights::Workstation);
    assert_eq!(server.echo_from(&workstation, Role::Mount).unwrap().node, NodeId(9));
    for role in [Role::Council, Role::Shard, Role::Store, Role::Admin] {
        assert_eq!(server.echo_from(&workstation, role), Err(CallError::Unreachable));
    }
}

#[test]
fn a_removed_node_is_heard_on_neither_an_old_connection_nor_a_new_one() {
    let (authority, server) = cluster();
    for (node, role) in [(1, Role::Mount), (2, Role::Shard), (3, Role::Admin)] {
        let removed = machine(&authority, node, Rights::Storage);
        server.call_from(&removed, role, async |rpc| {
            rpc.call(SERVER, &Banish(NodeId(node)), PATIENT).await.unwrap();
            let echo = rpc.call(SERVER, &Echo(1), Duration::from_millis(300)).await;
            assert_eq!(echo, Err(CallError::TimedOut), "as {role:?}");
        });
        assert_eq!(server.echo_from(&removed, role), Err(CallError::Unreachable));
    }
}

#[test]
fn a_server_must_be_the_node_that_was_dialled_and_have_the_rights() {
    let authority = Authority::generate().unwrap();
    let caller = machine(&authority, 1, Rights::Storage);
    for (node, rights) in [(2, Rights::Storage), (0, Rights::Workstation)] {
        let impostor = Server::start(machine(&authority, node, rights));
        assert_eq!(impostor.echo_from(&caller, Role::Mount), Err(CallError::Unreachable));
    }
}

#[test]
fn a_certificate_from_another_cluster_is_refused() {
    let (authority, server) = cluster();
    let mut foreign = issue(&Authority::generate().unwrap(), 1, Rights::Storage);
    foreign.authority = issue(&authority, 1, Rights::Storage).authority;
    let caller = Machine::without_disk(&foreign).unwrap();
    assert_eq!(server.echo_from(&caller, Role::Mount), Err(CallError::Unreachable));
}

#[test]
fn commands_with_one_certificate_each_get_their_own_replies() {
    let (authority, server) = cluster();
    let command = || {
        server.call_from(&machine(&authority, 0, Rights::Storage), Role::Admin, async |rpc| {
            for number in 0..500 {
                assert_eq!(rpc.call(SERVER, &Echo(number), PATIENT).await.unwrap().1, number);
            }
        });
    };
    std::thread::scope(|scope| drop([(); 4].map(|()| scope.spawn(command))));
}

#[test]
fn a_stopped_role_is_unreachable_until_it_is_back() {
    let (authority, mut server) = cluster();
    let caller = machine(&authority, 1, Rights::Storage);
    let result = caller.run(Role::Mount, async |host| {
        let rpc = Rpc::new(host);
        let echo = async || rpc.call(SERVER, &Echo(1), PATIENT).await.map(drop);
        assert_eq!(echo().await, Err(CallError::Unreachable), "nobody has said where it is");
        rpc.host().introduce(SERVER, &format!("localhost:{}", server.address.port()));
        assert_eq!(echo().await, Ok(()));
        server.store = None;
        while echo().await.is_ok() {}
        assert_eq!(echo().await, Err(CallError::Unreachable));
        server.start_store();
        assert_eq!(echo().await, Ok(()));
    });
    result.unwrap();
}

#[test]
fn roles_that_dial_each_other_at_once_lose_nothing() {
    let authority = Authority::generate().unwrap();
    let machines = [0, 1].map(|node| machine(&authority, node, Rights::Storage));
    let ports = [0, 1].map(|node| listen(&machines[node]));
    let (barrier, finished) =
        (std::sync::Barrier::new(2), std::sync::Arc::new(std::sync::Barrier::new(2)));
    let play = |me: usize| {
        let result = machines[me].run(Role::Store, async |host| {
            let other = NodeId(1 - me as u32);
            host.introduce(other, &ports[1 - me].0.to_string());
            let rpc = serve_echo(host);
            barrier.wait();
            for number in 0..2_000 {
                assert_eq!(rpc.call(other, &Echo(number), PATIENT).await.unwrap().1, number);
            }
            let finished = finished.clone();
            rpc.host().blocking(move || finished.wait()).await;
        });
        result.unwrap();
    };
    std::thread::scope(|scope| drop([0, 1].map(|me| scope.spawn(move || play(me)))));
}

#[test]
fn one_peer_cannot_keep_many_connections_open() {
    let (authority, server) = cluster();
    let (broken, breaks) = std::sync::mpsc::channel();
    let connect = |_| {
        let (endpoint, broken) = (server.address.to_string(), broken.clone());
        machine(&authority, 9, Rights::Workstation).spawn(Role::Mount, async move |host| {
            host.introduce(SERVER, &endpoint);
            host.on_net_event(Box::new(move |event| drop(broken.send(event))));
            host.send(Address { node: SERVER, role: Role::Store }, Packet::default());
            pending::<()>().await;
        })
    };
    let _callers: Vec<_> = (0..12).map(connect).collect();
    (0..10).for_each(|_| breaks.recv_timeout(PATIENT).map(drop).unwrap());
}

#[test]
fn idle_strangers_and_garbage_keep_nobody_out() {
    let (authority, server) = cluster();
    baton_os::raise_file_limit();
    let strangers: Vec<_> = (0..700).map(|_| TcpStream::connect(server.address).unwrap()).collect();
    for (index, mut stranger) in strangers.iter().enumerate().step_by(3) {
        let _ = stranger.write_all(&[22, 3, 3, index as u8, 255, 1, 2, 3][..index % 9]);
    }
    assert!(server.echo_from(&machine(&authority, 1, Rights::Storage), Role::Mount).is_ok());
}

/// The callers stop reading for a while, so some writes find their sockets full.
#[test]
fn a_crowd_gets_all_its_packets_in_order() {
    const CALLERS: usize = 16;
    const ROUNDS: usize = 500;
    let bulk = |round: usize| Bytes::from(vec![round as u8; 15_000 - round]);
    let authority = Authority::generate().unwrap();
    let server = machine(&authority, SERVER.0, Rights::Storage);
    let (address, _port) = listen(&server);
    let inbox = |host: &Host| {
        let (events, inbox) = futures::channel::mpsc::unbounded();
        host.on_net_event(Box::new(move |event| drop(events.unbounded_send(event))));
        inbox.map(|event| match event {
            NetEvent::Packet { from, packet } => (from, packet.bulk),
            NetEvent::Unreachable(peer) => panic!("lost {peer:?}"),
        })
    };
    let (started, wait) = std::sync::mpsc::channel();
    let _store = server.spawn(Role::Store, async move |host| {
        let inbox = inbox(&host);
        started.send(()).unwrap();
        let callers: Vec<_> = inbox.take(CALLERS).collect().await;
        for round in 0..ROUNDS {
            for (caller, _) in &callers {
                host.send(*caller, Packet { bulk: bulk(round), ..Packet::default() });
            }
            host.sleep(Duration::ZERO).await;
        }
        pending::<()>().await
    });
    wait.recv().unwrap();
    let call = async |host: Host| {
        let mut inbox = inbox(&host);
        host.introduce(SERVER, &address.to_string());
        host.send(Address { node: SERVER, role: Role::Store }, Packet::default());
        for round in 0..ROUNDS {
            let (_, got) = host.timeout(PATIENT, inbox.next()).await.unwrap().unwrap();
            assert!(got == bulk(round), "round {round}");
            if round == 0 {
                std::thread::sleep(Duration::from_millis(400));
            }
        }
    };
    std::thread::scope(|scope| {
        for node in 1..=CALLERS {
            let caller = machine(&authority, node as u32, Rights::Storage);
            scope.spawn(move || caller.run(Role::Mount, call).unwrap());
        }
    });
}

fn pattern(len: usize, seed: usize) -> Bytes {
    let period: Vec<u8> = (0..251).map(|at| (at + seed) as u8).collect();
    Bytes::from(period.repeat(len.div_ceil(period.len()))).slice(..len)
}

/// The sizes make each connection go back and forth between its role's thread and the workers.
#[test]
fn bulk_and_small_packets_from_several_mounts_all_come_back() {
    let (authority, server) = cluster();
    let call = async |rpc: Rpc| {
        join_all((0..6).map(async |task| {
            for round in 0..40 {
                let len = [0, 65_552, 1 << 20, 9, 65_552, 3 << 20, 600_000][(task + round) % 7];
                let bulk = pattern(len, round);
                let reply = rpc.call_with(SERVER, &Echo(1), bulk.clone(), PATIENT).await;
                assert!(reply.unwrap().1 == bulk, "with {len} bytes");
            }
        }))
        .await;
    };
    std::thread::scope(|scope| {
        for node in 1..=3 {
            let (server, caller) = (&server, machine(&authority, node, Rights::Storage));
            scope.spawn(move || server.call_from(&caller, Role::Mount, call));
        }
    });
}

/// There are more stalled stores than a role ever has workers.
#[test]
fn stores_that_stall_and_die_under_bulk_hold_up_no_other() {
    let (authority, server) = cluster();
    let start_stalling = |node| {
        let store = machine(&authority, node, Rights::Storage);
        let ((release, released), (started, wait)) = (channel::<()>(), channel());
        let role = store.spawn(Role::Store, async move |host| {
            host.on_net_event(Box::new(move |_| _ = released.recv()));
            started.send(()).unwrap();
            pending::<()>().await
        });
        wait.recv().unwrap();
        (NodeId(node), listen(&store), role.unwrap(), release)
    };
    let stalled: Vec<_> = (1..=14).map(start_stalling).collect();
    server.call_from(&machine(&authority, 99, Rights::Storage), Role::Mount, async |rpc| {
        let bulk = pattern(PACKET_MAX - 64, 0);
        let mut calls = Vec::new();
        for (node, (address, _), ..) in &stalled {
            rpc.host().introduce(*node, &address.to_string());
            rpc.host().send(Address { node: *node, role: Role::Store }, Packet::default());
            calls.push(rpc.call_with(*node, &Echo(1), bulk.clone(), PATIENT));
        }
        let meanwhile = async {
            for _ in 0..3 {
                let reply = rpc.call_with(SERVER, &Echo(1), bulk.clone(), PATIENT).await;
                assert!(reply.unwrap().1 == bulk);
            }
            drop(stalled);
        };
        for outcome in join(join_all(calls), meanwhile).await.0 {
            assert_eq!(outcome.err(), Some(CallError::Unreachable));
        }
    });
}

/// The store rests between packets, so bytes queue for it while workers do the sending.
#[test]
fn a_slow_stores_backlog_is_seen_to_move() {
    let authority = Authority::generate().unwrap();
    let store = machine(&authority, SERVER.0, Rights::Storage);
    let (address, _port) = listen(&store);
    let _role = store.spawn(Role::Store, async |host| {
        host.on_net_event(Box::new(|_| std::thread::sleep(Duration::from_millis(20))));
        pending::<()>().await
    });
    let result = machine(&authority, 1, Rights::Storage).run(Role::Mount, async |host| {
        host.introduce(SERVER, &address.to_string());
        let (to, bulk) = (Address { node: SERVER, role: Role::Store }, pattern(1 << 20, 0));
        let flood = async {
            while !host.backlogs().iter().any(|(peer, _)| *peer == to) {
                host.send(to, Packet { bulk: bulk.clone(), ..Packet::default() });
                host.sleep(Duration::from_millis(1)).await;
            }
        };
        host.timeout(PATIENT, flood).await
    });
    assert_eq!(result.unwrap(), Ok(()));
}

#[test]
fn a_role_that_never_yields_is_still_heard_from() {
    let authority = Authority::generate().unwrap();
    let server = machine(&authority, SERVER.0, Rights::Storage);
    let ((address, _port), (heard, signs)) = (listen(&server), channel());
    let role = server.spawn(Role::Store, async move |host| {
        host.on_net_event(Box::new(move |event| {
            if let NetEvent::Packet { packet, .. } = event {
                let _test_may_be_over = heard.send(packet.head);
            }
        }));
        pending::<()>().await
    });
    let _role = role.unwrap();
    let result = machine(&authority, 1, Rights::Storage).run(Role::Mount, async |host| {
        host.introduce(SERVER, &address.to_string());
        let (to, began) = (Address { node: SERVER, role: Role::Store }, host.now());
        while signs.try_recv().is_err() {
            assert!(host.now() - began < PATIENT);
            host.send(to, Packet::default());
            host.sleep(Duration::from_millis(10)).await;
        }
        // This one is left in the queue.
        host.send(to, Packet::default());
        let make = Box::new(|_, _| Packet { head: "alive".into(), ..Packet::default() });
        host.keep_alive(Some(baton_host::KeepAlive { to, make }));
        while !signs.try_recv().is_ok_and(|it| it == "alive") {
            assert!(host.now() - began < PATIENT);
        }
    });
    result.unwrap();
}
