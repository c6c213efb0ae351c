//! The layout of every public message and reply.

use baton_golden::{calls, check_messages, types};
use baton_wire::{activity, admin, audit, council, map, recovery, shard, store, token};

#[test]
fn golden_public_messages() {
    let calls = calls![
        activity::GetActivity,
        admin::GetStatus,
        admin::GetMap,
        admin::FinishUpgrade,
        admin::SetStanding,
        admin::Evict,
        admin::SetRebuildCap,
        admin::WriteOff,
        admin::Invite,
        admin::WriteOffDisks,
        admin::GetAwaited,
        admin::CarryOn,
        admin::Abandon,
        audit::Scan,
        audit::Digest,
        audit::VerifyMetadata,
        audit::Explain,
        audit::Locate,
        audit::GetBusy,
        council::Join,
        council::DeclareLevel,
        council::Renew,
        council::RenewWithWindow,
        council::Announce,
        council::FindStraggler,
        council::Revoke,
        council::ReportSeats,
        council::ReportComplete,
        council::NeedTrio,
        council::WatchMap,
        council::Relay,
        council::Leave,
        council::ResignCouncil,
        recovery::ListRemains,
        recovery::Mend,
        recovery::Repaired,
        shard::Ask,
        shard::Submit,
        shard::Condemn,
        shard::ListNamed,
        shard::Detour,
        shard::ResignShards,
        store::DeleteChunks,
        store::PutChunk,
        store::ReadBlocks,
        store::BorrowBlocks,
        store::TraceLoan,
        store::IsGone,
        store::Ping,
        store::Attest,
        store::ListChunks,
        store::VerifyChunks,
        store::HandOver,
        token::Recall,
        token::RecallWrite,
        token::Refresh,
        token::Push,
        token::YieldPages,
        token::Purge,
        token::Census,
        token::AwaitReleases
    ];
    let casts = types![
        council::Nudge,
        council::DiskFailed,
        council::Pulse,
        council::StoreLoad,
        council::DiskRolledBack,
        council::OnProbation,
        shard::Doubt
    ];
    let inside_updates = types![map::ClusterMap, map::MapChange];
    check_messages(calls.into_iter().chain(casts).chain(inside_updates));
}
