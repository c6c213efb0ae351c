//! Every public message and reply, and what is done with a map update or an image on arrival.

use baton_fuzz::{calls, fuzz, value, values, zeros};
use baton_wire::{
    Level, NodeId, TrioId, acl, activity, admin, audit,
    block::{Blocks, make_image},
    council, encode,
    fs::ChunkRef,
    map::{ClusterMap, MapChange, MapUpdate},
    quota, recovery, restore, shard, snapshot, store, token, transient,
};

#[test]
fn fuzz_messages() {
    fuzz(&[zeros()], 5_000, |bytes| {
        calls!(bytes => activity::GetActivity, activity::GetWaits, activity::IsStopping,
            admin::GetStatus, admin::GetMap, admin::SetStanding,
            admin::Evict, admin::Invite, admin::InviteLimited, admin::SetRebuildCap, admin::WriteOff);
        calls!(bytes => admin::WriteOffDisks, admin::GetAwaited, admin::CarryOn, admin::Abandon);
        calls!(bytes => transient::Admit, baton_wire::recent::GetRecent);
        calls!(bytes => acl::WantAcls, acl::DroppedAcls, acl::ReportAcls, acl::DeclareAcls,
            acl::SurveyAcls);
        calls!(bytes => baton_wire::feed::ReadFeed);
        values!(bytes => council::OnProbation, council::Fenced);
        calls!(bytes => council::DeclareLevel, council::DeclareEndpoint, admin::FinishUpgrade);
        calls!(bytes => audit::Scan, audit::Digest, audit::Explain, audit::Locate, audit::GetBusy);
        calls!(bytes => audit::VerifyMetadata, recovery::ListRemains, recovery::Mend,
            recovery::Repaired, recovery::HasStayedMounted, recovery::GetRemovals);
        calls!(bytes => shard::ListNamed, council::RenewWithWindow, council::IsOutOfTouch);
        calls!(bytes => council::Join, council::Renew, council::Announce, council::Revoke,
            council::BeginRevoke, council::AwaitRevoke,
            council::ReportSeats, council::ReportComplete, council::NeedTrio, council::WatchMap,
            council::ReportNoLoss,
            council::Relay, council::Leave, council::ResignCouncil, council::FindStraggler);
        values!(bytes => council::Nudge, council::Forfeit, council::DiskFailed, council::StoreLoad,
            council::DiskRolledBack, council::Pulse, shard::Doubt);
        calls!(bytes => shard::Ask, shard::Submit, shard::Condemn, shard::Detour, shard::ResignShards,
            shard::Probe);
        calls!(bytes => snapshot::TakeSnapshot, snapshot::DropSnapshot, snapshot::SetSchedule,
            snapshot::ReportPinned, snapshot::AwaitSnapshot, snapshot::ReadPast);
        calls!(bytes => snapshot::ListChanged, restore::MakeClone, restore::MakeGraft);
        calls!(bytes => quota::SetQuota, quota::RemoveQuota, quota::ShareAccounts);
        calls!(bytes => quota::GetAccounts, quota::AuditAccounts, quota::Reserve);
        values!(bytes => quota::WantAccounts);
        calls!(bytes => activity::GetJobs, admin::DeclareDead, admin::Park, council::ReportCrash);
        calls!(bytes => audit::SumDirectory, audit::SumFiles, quota::ReadAccounts);
        calls!(bytes => store::DeleteChunks, store::PutChunk, store::ReadBlocks, store::BorrowBlocks,
            store::TraceLoan, store::HandOver, store::Attest,
            store::IsGone, store::Ping, store::TracePut, store::ListChunks, store::VerifyChunks);
        calls!(bytes => token::Recall, token::RecallWrite, token::Refresh, token::Census,
            token::StillOpen, token::RecallLockToken,
            token::AwaitReleases, token::FinishReleases, token::Push, token::YieldPages, token::SaveStores, token::Purge, token::InUse);
    });
}

#[test]
fn no_message_is_missing_from_that_list() {
    for name in
        baton_golden::declared_messages(concat!(env!("CARGO_MANIFEST_DIR"), "/src").as_ref())
    {
        assert!(include_str!("fuzz.rs").contains(&format!("::{name}")), "{name} is not fuzzed");
    }
}

#[test]
fn fuzz_map_updates() {
    let change = MapChange::Node(NodeId(1), Default::default());
    let mut map = ClusterMap::default();
    map.apply(change.clone());
    let example =
        MapUpdate { changes: vec![Level::NEWEST.encode(&change).into()], ..MapUpdate::whole(&map) };
    fuzz(&[encode(&example)], 20_000, |bytes| {
        value(bytes).into_iter().for_each(|update| ClusterMap::default().update(update));
    });
}

#[test]
fn fuzz_marks() {
    let change = MapChange::Node(NodeId(1), Default::default());
    let examples = [5, 6, 7, 8, 9].map(|level| Level(level).encode(&change));
    fuzz(&examples, 20_000, |bytes| {
        values!(bytes => MapChange, ClusterMap);
    });
}

#[test]
fn fuzz_images() {
    let chunk = ChunkRef { id: Default::default(), trio: TrioId(0), len: 5 };
    let example = (Blocks::all(chunk), make_image(chunk, &["hello".into()]), 1, 4);
    fuzz(&[encode(&example)], 20_000, |bytes| {
        let Some((blocks, image, from, to)) = value::<(Blocks, bytes::Bytes, u32, u32)>(bytes)
        else {
            return;
        };
        if blocks.is_valid() && blocks.verify(&image) && from < to.min(blocks.chunk.len) {
            let found: Vec<_> = blocks.bytes(&image, from..to).collect();
            assert_eq!(found.concat(), b"hello"[from as usize..(to as usize).min(5)]);
        }
    });
}
