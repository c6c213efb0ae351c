//! Which requests a leader that is behind serves first (docs/overload.md).

use baton_rpc::Rank;
use baton_wire::{
    Address, Level, Role,
    fs::LockMode,
    shard::{Ask, Change, Probe, Query, Request, Submit},
    timing::{HOLD, QUEUED_MAX},
};

use crate::peer::Relayed;

/// Another shard's request is part of work that has begun there.
pub fn by_sender<C>(from: Address, _: &C, _: Level) -> Rank {
    if from.role == Role::Shard { Rank::First } else { Rank::InTurn(QUEUED_MAX) }
}

pub fn of_ask(_: Address, ask: &Ask, level: Level) -> Rank {
    match &ask.query {
        // Below the level of `Probe`, this is the probe.
        Query::Return { tokens } if tokens.is_empty() && !ask.confirm => Rank::AtOnce,
        Query::Return { .. }
        | Query::Close { .. }
        | Query::Disown { .. }
        | Query::Turn { is_over: true, .. }
        | Query::Watch { .. }
        | Query::KeepAlive { .. } => Rank::First,
        _ => mounts_turn(level),
    }
}

pub fn of_submit(_: Address, submit: &Submit, level: Level) -> Rank {
    match &submit.change {
        Change::Lock { lock, .. } if lock.mode == LockMode::Unlock => Rank::First,
        Change::Flush { .. } | Change::Release { .. } | Change::CancelLock { .. } => Rank::First,
        _ => mounts_turn(level),
    }
}

/// A mount that is cut off cannot learn that the leader is late, so it would not wait for its turn.
pub fn of_detour(from: Address, Relayed(detour): &Relayed, level: Level) -> Rank {
    // The member that passes it on waits no longer than a mount that cannot probe.
    match &detour.request {
        // Mounts that cannot probe take detours for load too, and would then keep all others out.
        _ if !detour.is_hedge && level >= Probe::LEVEL => Rank::First,
        Request::Ask(ask) => of_ask(from, ask, Level::FIRST),
        Request::Submit(submit) => of_submit(from, submit, Level::FIRST),
    }
}

/// A mount that cannot probe soon asks again.
fn mounts_turn(level: Level) -> Rank {
    Rank::InTurn(if level >= Probe::LEVEL { QUEUED_MAX } else { HOLD * 2 })
}
