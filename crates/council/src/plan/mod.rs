//! Decides where shard replicas, council seats, leaders and trios belong.
//!
//! Planning is pure, and keeps no list of work: each round compares the map with what it should
//! be, and proposes a bounded number of steps. So a new leader carries on where the last left off.

mod groups;
mod layout;
mod spread;
#[cfg(test)]
mod tests;
mod trios;

use std::time::Duration;

use baton_consensus::Table;
use baton_wire::{
    Level, NodeId, TrioId,
    council::Soundness,
    map::{DiskState, NodeInfo, Standing, TrioInfo},
};
use layout::Layout;
use spread::Evening;

use crate::{
    Founder,
    roster::Roster,
    state::{Command, Council, State, Step, holders},
};

/// A node that is back within this time costs no copying.
pub const REPLACE_AFTER: Duration = Duration::from_secs(60);

/// What one leader remembers from round to round. Losing it only delays some balancing.
#[derive(Default)]
pub struct Planner {
    evening: Evening,
}

impl Planner {
    /// Repairs and grows. It also balances if the cluster is `calm`: moving a leader stalls its
    /// shard until the window of any mount that has just died runs out.
    pub fn plan(&mut self, state: &State, roster: &Roster, calm: bool) -> Vec<Step> {
        let mut layout = Layout::survey(state, roster);
        self.evening.look_for_growth(&layout);
        layout.repair_trios();
        layout.suspect_earlier_losses();
        layout.repair_groups();
        layout.replace_unfit_leaders();
        layout.add_shards();
        layout.add_trios();
        if calm {
            layout.spread_groups_over_racks();
            // A member hands nothing over, so a node must do that before it is given trios again.
            let moves_trios = layout.sites.iter().all(|site| site.info.silent || !site.has_strays);
            if moves_trios {
                layout.spread_trios_over_racks();
            }
            layout.even_out_replicas();
            layout.even_out_leaders();
            if moves_trios {
                self.evening.even_out_trios(&mut layout);
            }
        }
        self.evening.record_growth(&mut layout);
        layout.steps
    }
}

/// The command that starts a cluster.
pub fn founding(founders: &[Founder]) -> Command {
    let draft = Council::default();
    // The map's version breaks ties, and a rise in level would move it. So every release lays out alike.
    let entry = Level::FIRST.encode(&Command::Found(founders.to_vec(), Vec::new()));
    let _ = Table::in_memory().apply(&draft, 0, &entry);
    let steps = Planner::default().plan(&draft.state(), &Roster::default(), false);
    Command::Found(founders.to_vec(), steps)
}

/// A new trio that takes writes without these nodes, unless there is one already or none can be.
pub fn trio_without(state: &State, roster: &Roster, avoid: &[NodeId]) -> Vec<Step> {
    if has_open_trio(state, avoid, NodeInfo::is_serving) {
        return Vec::new();
    }
    let mut layout = Layout::survey(state, roster);
    layout.add_spare_trio(avoid);
    layout.steps
}

fn has_open_trio(state: &State, avoid: &[NodeId], is_fit: impl Fn(&NodeInfo) -> bool) -> bool {
    let takes_writes = |node| {
        let info = state.map().nodes.get(&node);
        info.is_some_and(|info| is_fit(info) && !info.full) && !avoid.contains(&node)
    };
    let mut open = state.map().trios.values().filter(|trio| !trio.closed);
    open.any(|trio| trio.members.iter().all(|member| takes_writes(member.node)))
}

/// The trios that nothing can repair: each complete copy is on a lost disk or a dead node, or else
/// lacks what only a dead node can have.
pub fn stranded_trios(state: &State, roster: &Roster) -> Vec<TrioId> {
    let is_stranded = |trio, info: &TrioInfo| {
        let is_dead = |node| roster.absence(state.map(), node) >= REPLACE_AFTER;
        let is_short = |node| {
            matches!(roster.soundness(node, trio, info), Soundness::Depleted | Soundness::Ruined)
        };
        holders(info).all(|node| is_dead(node) || is_short(node))
            && (holders(info).any(is_dead) || holders(info).next().is_none())
    };
    let trios = state.map().trios.iter();
    trios.filter(|(trio, info)| is_stranded(**trio, info)).map(|(&trio, _)| trio).collect()
}

pub fn may_hold_last_copy(
    state: &State,
    roster: &Roster,
    node: NodeId,
    counts: impl Fn(NodeId) -> bool,
) -> bool {
    !trios_at_stake(state, roster, node, counts).is_empty() && !cfg!(sabotage = "needed-disk")
}

/// If the node's disk is missing: its trios that no holder in touch can answer for. One in
/// doubt cannot: its own disk may be a moment old, and voiding the others would end the doubt. Nor can
/// one with a ruined chunk, since the missing disk may have the good copy. Nor one that fails `counts`.
pub fn trios_at_stake(
    state: &State,
    roster: &Roster,
    node: NodeId,
    counts: impl Fn(NodeId) -> bool,
) -> Vec<TrioId> {
    if state.disk_state(node) != DiskState::Missing {
        return Vec::new();
    }
    let is_accounted_for = |trio, info: &TrioInfo| {
        holders(info).any(|other| {
            state.map().nodes.get(&other).is_some_and(|it| !it.silent)
                && roster.soundness(other, trio, info) == Soundness::Vouched
                && counts(other)
        })
    };
    let held = state.map().trios.iter().filter(|(_, info)| holders(info).any(|it| it == node));
    held.filter(|(trio, info)| !is_accounted_for(**trio, info)).map(|(trio, _)| *trio).collect()
}

/// Whether the node may have chunks of a trio that it is no holder of. It may, until it says what it has.
pub fn may_have_strays(state: &State, roster: &Roster, node: NodeId, trio: TrioId) -> bool {
    let map = state.map();
    let Some(info) = map.nodes.get(&node) else { return false };
    // A silent node's last report may be older than its last write.
    let report = roster.trios(node).filter(|_| !(info.silent && state.written_off.contains(&trio)));
    info.stores
        && info.standing != Standing::Removed
        && report.is_none_or(|held| held.iter().any(|it| it.0 == trio && it.1 > 0))
        && map.trios.get(&trio).is_some_and(|info| holders(info).all(|it| it != node))
}

/// Puts those of these trios that are stranded back to work, without the chunks that they lack.
pub fn write_off(state: &State, roster: &Roster, trios: &[TrioId]) -> Vec<Step> {
    let mut layout = Layout::survey(state, roster);
    let stranded = stranded_trios(state, roster).into_iter();
    stranded.filter(|trio| trios.contains(trio)).for_each(|trio| layout.write_off(trio));
    layout.steps
}
