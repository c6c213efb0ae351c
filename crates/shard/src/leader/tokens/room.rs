//! Keeps the token table within its memory, at the cost of the grants that are missed least.
//!
//! Only speed depends on any of this: a mount that is refused a token asks again.

use baton_wire::{SessionId, token::Token};

use super::{Holder, TokenTable};

/// A token with one holder takes about as much memory as this many further holders.
pub(super) const TOKEN_WEIGHT: usize = 5;
/// The sweep may pass over this many grants for each that it may end.
const VISITS_PER_GRANT: usize = 16;

/// What a mount loses without a token.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Worth {
    /// It is a directory's, or a directory's name, so every path through that needs it.
    Path,
    Leaf,
}

/// Which grants a crowded table recalls. It goes on to the next when a whole lap has found too few.
#[derive(Clone, Copy, Default)]
pub(super) enum Victims {
    /// Leaves that few mounts share, from the mounts that hold the most.
    #[default]
    Hoarded,
    Leaves,
    Any,
}

impl TokenTable {
    fn weight(&self) -> usize {
        self.count + (TOKEN_WEIGHT - 1) * self.holders.len()
    }

    fn held_by(&self, session: SessionId) -> usize {
        self.sessions.get(&session).map_or(0, |state| state.held)
    }

    fn mean_held(&self) -> usize {
        self.count / self.sessions.len().max(1)
    }

    /// A full table has a quarter more for paths, and as much again for mounts that hold little.
    pub(super) fn has_room(&self, token: &Token, session: SessionId, worth: Worth) -> bool {
        let (weight, reserve) = (self.weight(), self.capacity / 4);
        weight < self.capacity
            || weight < self.capacity + reserve && worth == Worth::Path
            || weight < self.capacity + 2 * reserve && self.held_by(session) <= self.mean_held() / 2
            || self.holds(token, session)
    }

    /// Visits the next tokens, and forgets their void grants. If the table is nearly full, gives
    /// others, to be recalled. It stops at the token that brings the two to `limit`.
    pub fn sweep(&mut self, limit: usize) -> Vec<(SessionId, Token)> {
        let mut excess = self.weight().saturating_sub(self.capacity - self.capacity / 8);
        if excess == 0 {
            (self.victims, self.evicted_in_lap) = Default::default();
            if self.laps_due == 0 {
                return Vec::new();
            }
        }
        let below = match std::mem::take(&mut self.swept) {
            0 => self.holders.len(),
            below => below.min(self.holders.len()),
        };
        let (mut void, mut evicted, mut visits) = (Vec::new(), Vec::new(), 0);
        let visits_max = if excess > 0 { limit * VISITS_PER_GRANT } else { limit };
        for (n, (token, holders)) in self.holders[..below].iter().rev().enumerate() {
            for holder in holders {
                if !self.is_live(holder) {
                    void.push((*holder, token.clone()));
                } else if excess > 0 && self.is_victim(holder, holders.len()) {
                    evicted.push((holder.session, token.clone()));
                } else {
                    continue;
                }
                excess = excess.saturating_sub(if holders.len() == 1 { TOKEN_WEIGHT } else { 1 });
            }
            visits += holders.len();
            if visits >= visits_max || void.len() + evicted.len() >= limit {
                self.swept = below - n - 1;
                break;
            }
        }
        self.evicted_in_lap += evicted.len();
        if self.swept == 0 {
            self.end_lap(excess > 0);
        }
        for (holder, token) in void {
            self.give_back(&token, holder.session, holder.serial);
        }
        self.holders.shrink_to(self.holders.len() * 4);
        evicted
    }

    fn is_victim(&self, holder: &Holder, holders: usize) -> bool {
        let is_hoarded = || {
            holders <= self.count.div_ceil(self.holders.len())
                && self.held_by(holder.session) >= self.mean_held()
        };
        !holder.recalled
            && match self.victims {
                Victims::Hoarded => holder.worth == Worth::Leaf && is_hoarded(),
                Victims::Leaves => holder.worth == Worth::Leaf,
                Victims::Any => true,
            }
    }

    fn end_lap(&mut self, is_crowded: bool) {
        self.laps_due = self.laps_due.saturating_sub(1);
        let has_found_few = std::mem::take(&mut self.evicted_in_lap) <= self.count / 64;
        self.victims = match self.victims {
            _ if !(is_crowded && has_found_few) => Victims::Hoarded,
            Victims::Hoarded => Victims::Leaves,
            Victims::Leaves | Victims::Any => Victims::Any,
        };
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::{Ino, NodeId};

    use super::*;

    const ROOT: Token = Token::Inode(Ino::ROOT);

    fn session(node: u64) -> SessionId {
        SessionId { node: NodeId(node as u32), incarnation: 1 }
    }

    fn file(number: u64) -> Token {
        Token::Inode(Ino(1000 + number))
    }

    fn ask(table: &mut TokenTable, token: Token, node: u64, worth: Worth) -> bool {
        let is_granted = table.can_grant(&token, session(node), worth);
        if is_granted {
            let serial = table.next_serial();
            table.grant(token, session(node), serial, worth);
        }
        is_granted
    }

    fn tick(table: &mut TokenTable) -> Vec<(SessionId, Token)> {
        let evicted = table.sweep(64);
        evicted.iter().for_each(|(session, token)| table.give_back(token, *session, u64::MAX));
        evicted
    }

    /// The proportions of 4,000 full mounts, on one of 400 shards with 30 million files.
    #[test]
    fn mounts_that_share_their_files_fit_four_to_a_token() {
        let mut table = TokenTable::new(NodeId(0), 1 << 14);
        for (node, n) in (1..=4000).flat_map(|node| (0..15).map(move |n| (node, n))) {
            assert!(ask(&mut table, file((node * 15 + n) % 2400), node, Worth::Leaf));
        }
        assert_eq!(tick(&mut table), []);
    }

    #[test]
    fn a_scan_that_outruns_the_sweep_costs_nobody_a_path_or_a_busy_file() {
        let mut table = TokenTable::new(NodeId(0), 1000);
        for node in 1..=20 {
            assert!(ask(&mut table, ROOT, node, Worth::Path));
            assert!(ask(&mut table, file(0), node, Worth::Leaf));
            assert!(ask(&mut table, file(node), node, Worth::Leaf));
        }
        let mut refused = 0;
        for round in 1..=50 {
            let scan = (0..200).map(|n| ask(&mut table, file(round * 1000 + n), 1, Worth::Leaf));
            refused += scan.filter(|is_granted| !is_granted).count();
            assert!(ask(&mut table, file(round * 1000 + 500), 1, Worth::Path));
            assert!(ask(&mut table, ROOT, 100 + round, Worth::Path));
            assert!(ask(&mut table, file(0), 100 + round, Worth::Leaf));
            for (victim, token) in tick(&mut table) {
                assert!(victim == session(1) && token != ROOT && token != file(0));
            }
            assert!(table.weight() < table.capacity * 5 / 4);
        }
        assert!((1000..9000).contains(&refused), "{refused}");
    }

    #[test]
    fn a_table_that_is_full_of_directories_makes_room_too() {
        let mut table = TokenTable::new(NodeId(0), 1000);
        let granted = (0..5000).filter(|n| ask(&mut table, file(*n), 1, Worth::Path)).count();
        assert_eq!(granted, 1250);
        assert!(ask(&mut table, ROOT, 2, Worth::Path));
        for _ in 0..100 {
            tick(&mut table);
        }
        assert!((800..=875).contains(&table.count), "{}", table.count);
    }
}
