//! What a certificate does not allow, tried by a node that lies. SECURITY.md has the promises.

use baton_rpc::Rpc;
use baton_sim::name;
use baton_wire::{
    Call, ChunkId, Level, NodeId, Role, SessionId,
    admin::{Evict, GetMap, GetStatus, SetRebuildCap, SetStanding},
    audit::{Explain, Scan},
    council::{Announce, Join, Joined, Leave, Led, NeedTrio, Relay, Renew, Revoke},
    fs::Caller,
    map::Standing,
    shard::{Change, Detour, Header, Submit},
    store::{DeleteChunks, ListChunks},
};

use crate::script::{A, MINUTE, ROOT, SECOND, Stage, big, play};

/// Takes a node's place, in one of its roles.
pub fn steal(stage: &baton_sim::Cluster, node: NodeId, role: Role) -> Rpc {
    stage.world.kill(node);
    Rpc::new(stage.world.host(node, role))
}

/// Makes the call on every storage node, and gives the replies.
pub async fn ask_all<C: Call>(thief: &Rpc, request: &C) -> Vec<C::Reply> {
    let mut replies = Vec::new();
    for node in (0..5).map(NodeId) {
        replies.extend(thief.call(node, request, SECOND).await);
    }
    replies
}

async fn is_refused<C: Call<Reply = Result<T, E>>, T, E>(thief: &Rpc, request: C) -> bool {
    ask_all(thief, &request).await.iter().all(Result::is_err)
}

/// Asks directly, and through each seat.
pub async fn council_refuses<C: Call<Reply = Led<T>>, T>(thief: &Rpc, request: C) -> bool {
    let relay = Relay { method: C::METHOD, request: Level::NEWEST.encode(&request).into() };
    let relayed = ask_all(thief, &relay).await.into_iter().flatten();
    // Whatever follows the tag of an answer, it decodes as this.
    relayed.map(|reply| Level::decode::<Led<()>>(&reply).unwrap()).all(|reply| reply.is_err())
        && is_refused(thief, request).await
}

pub async fn session_of(stage: &Stage, node: NodeId) -> SessionId {
    SessionId { node, incarnation: stage.map().await.sessions[&node].incarnation }
}

#[test]
fn a_node_cannot_act_in_anothers_session() {
    play(async |stage| {
        let ino = stage.b.put(ROOT, &name("f"), 0, big(1)).await.unwrap();
        let (session, thief) = (session_of(stage, NodeId(6)).await, steal(stage, A, Role::Mount));
        assert!(
            council_refuses(
                &thief,
                Renew { session, have: 0, acknowledged: u64::MAX, lag: Default::default() }
            )
            .await
        );
        ask_all(&thief, &Leave { session, is_purged: true, holds_nothing: false }).await;
        assert!(!stage.map().await.has_expired(session));

        let header = Header {
            session,
            shard: ROOT.shard(),
            expiry: 0,
            done_below: 0,
            abandoned_below: 0,
            seen_below: 0,
        };
        let (dir, caller) = (ROOT, Caller::default());
        let change =
            Change::Remove { dir, name: name("f"), directory: false, victim: None, caller };
        let (submit, leader) = (
            Submit { header, seq: 1000, change, premises: Vec::new(), user: None },
            stage.leader_of(ROOT).await,
        );
        assert!(
            is_refused(&thief, Detour { leader, request: submit.clone().into(), is_hedge: false })
                .await
        );
        assert!(is_refused(&thief, submit).await);

        let trios = stage.map().await.trios.into_keys();
        let chunks =
            trios.flat_map(|trio| (0..8).map(move |seq| (trio, ChunkId { session, ino, seq })));
        ask_all(&thief, &DeleteChunks { chunks: chunks.collect() }).await;
        assert_eq!(stage.c.lookup(ROOT, &name("f")).await, Ok(Some(ino)));
        assert!(stage.c.get(ino).await.unwrap() == big(1));
    });
}

#[test]
fn a_mount_cannot_administer_or_speak_for_a_shard() {
    play(async |stage| {
        let (session, thief) = (session_of(stage, NodeId(6)).await, steal(stage, A, Role::Mount));
        let (shard, trio) = (ROOT.shard(), *stage.map().await.trios.keys().next().unwrap());
        assert!(!council_refuses(&thief, NeedTrio { avoid: Vec::new(), have: 0 }).await);
        assert!(council_refuses(&thief, GetStatus).await && council_refuses(&thief, GetMap).await);
        assert!(council_refuses(&thief, Evict { session }).await);
        assert!(council_refuses(&thief, SetRebuildCap { bytes_per_second: Some(1) }).await);
        let standing = Standing::Maintenance;
        assert!(council_refuses(&thief, SetStanding { node: NodeId(0), standing }).await);
        assert!(council_refuses(&thief, Announce { shard, term: 1 << 40, index: 0 }).await);
        assert!(council_refuses(&thief, Revoke { session, nonce: 1 }).await);
        assert!(is_refused(&thief, Scan { shard, from: Default::default() }).await);
        assert!(ask_all(&thief, &ListChunks { trio, epoch: None, after: None }).await.is_empty());
    });
}

/// The other roles do not even take its connections, which `baton-os` tests.
#[test]
fn the_council_tells_a_removed_node_nothing_but_that() {
    play(async |stage| {
        let node = stage.add(Some("spare".into()));
        stage.until(|status| status.nodes.iter().any(|it| it.node == node && it.info.stores)).await;
        stage.ask(SetStanding { node, standing: Standing::Draining }).await.unwrap();
        stage.world.kill(node);
        let removal = async {
            while stage.ask(SetStanding { node, standing: Standing::Removed }).await.is_err() {
                stage.world.sleep(SECOND).await;
            }
        };
        stage.within(5 * MINUTE, removal).await;
        stage.world.sleep(SECOND).await;

        let (session, thief) = (session_of(stage, A).await, steal(stage, node, Role::Shard));
        let shard = ROOT.shard();
        assert!(council_refuses(&thief, Announce { shard, term: 1 << 40, index: 0 }).await);
        assert!(council_refuses(&thief, Revoke { session, nonce: 1 }).await);
        assert!(council_refuses(&thief, NeedTrio { avoid: Vec::new(), have: 0 }).await);
        assert!(stage.map().await.shards[&shard].term < 1 << 40);

        let join = Join { after: 1, nonce: 1, endpoint: String::new(), level: Level::NEWEST };
        let answers = ask_all(&steal(stage, node, Role::Mount), &join).await;
        assert!(matches!(answers.iter().flatten().collect::<Vec<_>>()[..], [Joined::Removed]));
    });
}

#[test]
fn an_onlooker_sees_the_cluster_but_cannot_administer_or_delete() {
    play(async |stage| {
        let ino = stage.b.put(ROOT, &name("f"), 0, big(1)).await.unwrap();
        let (session, thief) =
            (session_of(stage, NodeId(6)).await, steal(stage, A, Role::Onlooker));
        assert!(!council_refuses(&thief, GetStatus).await);
        assert!(!is_refused(&thief, Explain { ino }).await);

        assert!(council_refuses(&thief, Evict { session }).await);
        assert!(council_refuses(&thief, SetRebuildCap { bytes_per_second: Some(1) }).await);
        assert!(is_refused(&thief, Scan { shard: ROOT.shard(), from: Default::default() }).await);
        assert!(ask_all(&thief, &DeleteChunks { chunks: Vec::new() }).await.is_empty());
        assert!(!stage.map().await.has_expired(session));
    });
}
