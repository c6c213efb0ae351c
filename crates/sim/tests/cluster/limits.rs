//! A read-only workstation: what it still can do, and what it cannot even if it ignores its limits.

use baton_rpc::Rpc;
use baton_sim::name;
use baton_wire::{
    ChunkId, Errno, Ino, NodeId, Role,
    admin::{Invite, InviteLimited},
    council::{Join, Joined, NeedTrio},
    fs::{
        Caller, ChunkRef, Data, Extent, Kind, LockMode, NewInode, RenameMode, SetAttr, XattrMode,
    },
    limits::Limits,
    shard::{Ask, Change, Detour, Header, Query, Request, Submit},
    store::{DeleteChunks, Ping, PutChunk},
    token::Lasting,
};

use crate::{
    script::{A, MINUTE, ROOT, SECOND, Stage, big, play, text, whole_file},
    trust::{ask_all, council_refuses, session_of, steal},
};

const READ_ONLY: Limits = Limits { is_read_only: true };

fn invitation(node: NodeId) -> InviteLimited {
    InviteLimited(READ_ONLY, Invite { node, endpoint: String::new() })
}

async fn add_reader(stage: &Stage) -> NodeId {
    let node = NodeId(stage.nodes().len() as u32);
    assert!(stage.ask(invitation(node)).await);
    assert_eq!(stage.add(None), node);
    stage.mount(node).stat(ROOT).await.unwrap();
    stage.world.sleep(2 * SECOND).await;
    node
}

/// One of each kind that would alter the root, or this file `f` in it, or take a right to.
fn changes(ino: Ino) -> Vec<Change> {
    let (dir, caller, strip) = (ROOT, Caller::default(), Default::default());
    let extent = Extent { offset: 0, data: Data::Inline(text("!")) };
    let inode = NewInode { kind: Kind::Dir, mode: 0, umask: 0, rdev: 0, target: text(""), caller };
    vec![
        Change::Create { dir, name: name("g"), inode, write: false, reserved: None },
        Change::Link { dir, name: name("h"), ino },
        Change::SetAttr { ino, set: SetAttr { size: Some(0), ..SetAttr::default() } },
        Change::SetXattr {
            ino,
            name: text("user.a"),
            value: Some(text("b")),
            mode: XattrMode::Create,
            owner: None,
        },
        Change::Acquire { ino },
        Change::Demand { ino },
        Change::Write {
            ino,
            extents: vec![extent.clone()],
            mtime: Default::default(),
            times: None,
            token: None,
            release: false,
            strip,
            claim: None,
        },
        Change::Append { ino, data: extent.data.clone(), strip },
        Change::Punch { ino, from: 0, to: 1, strip },
        Change::Grow { ino, size: 1 << 30, strip, from: 0 },
        Change::Compact { ino, content_version: 1, extent },
        Change::Rename {
            dir,
            name: name("f"),
            to_dir: dir,
            to_name: name("i"),
            to_seq: 0,
            mode: RenameMode::NoReplace,
            victim: None,
            cached: [None; 2],
            caller,
        },
        Change::Remove { dir, name: name("f"), directory: false, victim: None, caller },
    ]
}

/// Sends all that a writer would, straight to the leader and by a detour.
async fn expect_refusals(stage: &Stage, liar: &Rpc, ino: Ino) {
    let header = Header {
        session: session_of(stage, liar.host().node()).await,
        shard: ROOT.shard(),
        expiry: 0,
        done_below: 0,
        abandoned_below: 0,
        seen_below: 0,
    };
    let queries = [
        Query::Claim { ino, number: 1 },
        Query::Disown { ino, number: 1 },
        Query::Purge { ino },
        Query::Push { ino, what: Lasting::Owner },
    ];
    let asks = queries.map(|query| Request::Ask(Ask { header, confirm: false, query }));
    let submit = |(change, seq)| {
        Request::Submit(Submit { header, seq, change, premises: Vec::new(), user: None })
    };
    for request in changes(ino).into_iter().zip(1000..).map(submit).chain(asks) {
        let leader = stage.leader_of(ROOT).await;
        let direct = match &request {
            Request::Ask(ask) => liar.call(leader, ask, MINUTE).await,
            Request::Submit(submit) => liar.call(leader, submit, MINUTE).await,
        };
        let (relay, detour) =
            (NodeId((leader.0 + 1) % 5), Detour { leader, request, is_hedge: false });
        for answer in [direct, liar.call(relay, &detour, MINUTE).await] {
            assert_eq!(answer.unwrap().unwrap().outcome, Err(Errno::ROFS), "{detour:?}");
        }
    }
}

#[test]
fn a_read_only_mount_sees_every_change_and_shares_locks() {
    play(async |stage| {
        let ino = stage.quiet_file("f", big(1)).await;
        let reader = stage.mount(add_reader(stage).await);
        assert_eq!(reader.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
        assert!(reader.get(ino).await.unwrap() == big(1));

        let ours = reader.open(ino, false).await.unwrap();
        let theirs = stage.a.open(ino, true).await.unwrap();
        reader.lock(ours, whole_file(1, LockMode::Shared), SECOND).await.unwrap();
        assert!(stage.a.lock(theirs, whole_file(2, LockMode::Exclusive), SECOND).await.is_err());
        reader.lock(ours, whole_file(1, LockMode::Unlock), SECOND).await.unwrap();
        stage.a.lock(theirs, whole_file(2, LockMode::Exclusive), SECOND).await.unwrap();
        stage.a.write(ino, theirs, 0, big(2)).await.unwrap();
        reader.sync(ours).await.unwrap();
        stage.a.close(theirs).await.unwrap();

        stage.a.remove(ROOT, &name("f"), false).await.unwrap();
        stage.world.sleep(2 * MINUTE).await;
        assert_eq!(reader.list(ROOT).await, Ok(Vec::new()));
        assert!(reader.read(ours, 0, 1 << 20).await.unwrap() == big(2));
        reader.close(ours).await.unwrap();
    });
}

#[test]
fn shards_refuse_a_read_only_mounts_changes_in_each_of_its_sessions() {
    play(async |stage| {
        let ino = stage.quiet_file("f", big(1)).await;
        let before = stage.c.stat(ino).await;
        let liar = steal(stage, add_reader(stage).await, Role::Mount);
        expect_refusals(stage, &liar, ino).await;

        (0..5).for_each(|node| stage.restart(NodeId(node)));
        stage.world.sleep(MINUTE).await;
        let join = Join {
            after: 1,
            nonce: 1,
            endpoint: "elsewhere:1".into(),
            level: baton_wire::Level::NEWEST,
        };
        let answers = ask_all(&liar, &join).await;
        assert!(answers.iter().any(|it| matches!(it, Ok(Joined::Session(_)))));
        stage.world.sleep(SECOND).await;
        expect_refusals(stage, &liar, ino).await;

        assert_eq!(stage.b.list(ROOT).await.unwrap().len(), 1);
        assert_eq!(stage.b.stat(ino).await, before);
        assert!(stage.b.get(ino).await.unwrap() == big(1));
    });
}

#[test]
fn stores_and_the_council_serve_a_writers_calls_only_to_a_mount_that_may_write() {
    play(async |stage| {
        for (node, may_write) in [(add_reader(stage).await, false), (A, true)] {
            let id = ChunkId { session: session_of(stage, node).await, seq: 1, ino: ROOT };
            let trio = *stage.map().await.trios.keys().next().unwrap();
            let (liar, replies) = (steal(stage, node, Role::Mount), if may_write { 5 } else { 0 });
            let put =
                PutChunk { chunk: ChunkRef { id, trio, len: 1 }, epoch: 0, may_overdraw: false };
            assert_eq!(ask_all(&liar, &put).await.len(), replies);
            let delete = DeleteChunks { chunks: vec![(trio, id)] };
            assert_eq!(ask_all(&liar, &delete).await.len(), replies);
            assert_eq!(ask_all(&liar, &Ping).await.len(), 5);
            let need = NeedTrio { avoid: Vec::new(), have: 0 };
            assert_eq!(council_refuses(&liar, need).await, !may_write);
        }
    });
}

#[test]
fn the_council_does_not_claim_to_have_limited_a_node_that_was_listed_already() {
    play(async |stage| {
        stage.a.stat(ROOT).await.unwrap();
        assert!(!stage.ask(invitation(A)).await);
        stage.a.put(ROOT, &name("f"), 0, big(1)).await.unwrap();
    });
}
