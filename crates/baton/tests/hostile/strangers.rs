//! Sessions and certificates that the council has never seen in use.

use baton_wire::{
    SessionId,
    fs::{Data, Lock, LockFamily, LockMode},
    shard::{Change, Query},
};

use crate::{Victim, lies::Liar};

/// No fence would ever cover such a session, so no `evict` or `drain` could take back what it got.
#[test]
fn a_session_that_the_council_never_gave_out_gets_nothing() {
    let victim = Victim::up();
    let ino = victim.file("frame", 1);
    let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
    let lock = Lock { family, owner: 1, pid: 1, mode, start: 0, end: i64::MAX as u64 };
    let lock = Change::Lock { ino, lock, wait: false, handoff: Default::default() };
    let append = Change::Append { ino, data: Data::Inline("!".into()), strip: Default::default() };
    Liar::run(&victim, async |liar| {
        for incarnation in [liar.session.incarnation + 1, u32::MAX] {
            let session = SessionId { incarnation, ..liar.session };
            assert!(liar.submit_as(session, ino, append.clone()).await.is_none());
            assert!(liar.submit_as(session, ino, lock.clone()).await.is_none());
            assert!(liar.ask_as(session, ino, Query::Stat { ino }).await.is_none());
        }
        liar.submit(ino, append).await.unwrap();
        liar.submit(ino, lock).await.unwrap();
    });
    victim
        .cluster
        .sh("baton drain 5; flock -w 60 mnt/1/frame true; test $(stat -c %s mnt/2/frame) = 2");
}

#[test]
fn a_certificate_is_listed_and_can_be_ended_before_its_node_has_ever_started() {
    Victim::up().cluster.sh(r#"trap 'kill $(jobs -p) 2>/dev/null || true' EXIT
        await() { for _ in $(seq 600); do "$@" && return; sleep 0.1; done; "$@"; }
        # Node 0 is made the machine with the authority. The desk needs the port of its web page.
        cp -a conf/authority conf/0; echo 6 >conf/0/authority/next-node
        sed -E 's/^(endpoint = ".*):[0-9]+"/\1:7347"/' conf/0/node.toml >conf/0/desk.toml
        baton invite -c conf/0/desk.toml >invitation &
        await grep -Eq '[0-9a-f]{64}' invitation
        desk=$(grep -Eo '[0-9.]+:7348' invitation)
        grep -Eo '[0-9a-f]{64}' invitation | baton join $desk --address 127.0.0.1:1 \
            --config thief/node.toml --data-dir thief/data --no-mount
        baton rebuild-cap -c thief --off

        baton status --json >status || true; grep -F '"127.0.0.1:1"' status
        baton drain 6
        is_refused() { ! baton rebuild-cap -c thief --off; }
        await is_refused"#);
}
