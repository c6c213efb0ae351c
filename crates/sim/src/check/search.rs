//! Searches for an order of a history's operations that a model accepts and real time allows.
//!
//! Operations that may take effect at any later time make a depth-first search try all their
//! subsets at every wrong turn. So this one is best-first: it prefers the partial orders that have
//! got furthest, and counts each use of such an operation as a setback.

use std::{collections::BinaryHeap, fmt::Write, rc::Rc, time::Duration};

use baton_host::Map;

use crate::{history::Actor, model::Model};

/// How many certain operations the search will redo before it tries an unknown one.
const SETBACK: i64 = 6;
/// The most partial orders that one search looks at.
const BUDGET: usize = 2_000_000;
/// How many operations before a dead end are shown.
const CONTEXT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It took effect between its start and its end.
    Certain,
    /// Between its start and its end, or never.
    Maybe,
    /// At any time after its start, or never.
    Unknown,
}

#[derive(Clone, Debug)]
pub struct Step<Op> {
    pub actor: Actor,
    pub start: Duration,
    pub end: Duration,
    pub op: Op,
    pub fate: Fate,
}

/// A partial order, and the state that it leads to.
#[derive(Clone)]
struct Prefix<M> {
    state: M,
    /// The steps that could come next. All others before `next` are in the order.
    open: Vec<usize>,
    next: usize,
    /// The unknown steps that are in the order, sorted.
    used: Vec<usize>,
}

impl<M> Prefix<M> {
    fn depth(&self) -> usize {
        self.next - self.open.len()
    }
}

struct Search<'a, M: Model> {
    steps: Vec<&'a Step<M::Op>>,
    unknown: Vec<&'a Step<M::Op>>,
    prefixes: Vec<Rc<Prefix<M>>>,
    /// A score, an index into `prefixes`, and whether to extend it by unknown steps.
    queue: BinaryHeap<(i64, usize, bool)>,
    seen: Map<(usize, Vec<usize>, M), Vec<usize>>,
}

/// The error describes where the longest order got stuck.
pub fn linearize<M: Model>(initial: M, history: &[Step<M::Op>]) -> Result<(), String> {
    let (unknown, mut steps): (_, Vec<_>) = history.iter().partition(|s| s.fate == Fate::Unknown);
    steps.sort_by_key(|step| step.start);
    let (prefixes, queue, seen) = Default::default();
    let mut search = Search { steps, unknown, prefixes, queue, seen };
    search.offer(Prefix { state: initial, open: Vec::new(), next: 0, used: Vec::new() });
    while let Some((score, index, by_unknown)) = search.queue.pop() {
        let prefix = search.prefixes[index].clone();
        if prefix.open.is_empty() {
            return Ok(());
        } else if search.prefixes.len() > BUDGET {
            return Err(format!("the search gave up; so far {}", search.explain()));
        } else if by_unknown {
            search.extend_by_unknown(&prefix);
        } else {
            search.queue.push((score - SETBACK, index, true));
            search.extend(&prefix);
        }
    }
    Err(search.explain())
}

impl<M: Model> Search<'_, M> {
    /// Whatever comes next must start before this.
    fn horizon(&self, prefix: &Prefix<M>) -> Duration {
        prefix.open.iter().map(|index| self.steps[*index].end).min().unwrap_or(Duration::MAX)
    }

    /// An observation that fits can always go next: it changes nothing and only frees others.
    fn absorb_observations(&self, prefix: &mut Prefix<M>) {
        loop {
            while self.steps.get(prefix.next).is_some_and(|s| s.start <= self.horizon(prefix)) {
                prefix.open.push(prefix.next);
                prefix.next += 1;
            }
            let fits = |op| M::only_observes(op) && prefix.state.step(op).is_some();
            let before = prefix.open.len();
            prefix.open.retain(|index| !fits(&self.steps[*index].op));
            if prefix.open.len() == before {
                return;
            }
        }
    }

    fn offer(&mut self, mut prefix: Prefix<M>) {
        self.absorb_observations(&mut prefix);
        let key = (prefix.next, prefix.open.clone(), prefix.state.clone());
        let rivals = self.seen.entry(key).or_default();
        let is_no_worse =
            |rival: &usize| self.prefixes[*rival].used.iter().all(|u| prefix.used.contains(u));
        if !rivals.iter().any(is_no_worse) {
            rivals.push(self.prefixes.len());
            let score = prefix.depth() as i64 - SETBACK * prefix.used.len() as i64;
            self.queue.push((score, self.prefixes.len(), false));
            self.prefixes.push(Rc::new(prefix));
        }
    }

    fn extend(&mut self, prefix: &Prefix<M>) {
        // Among equal scores the latest offer is tried first, and that should end soonest.
        let mut candidates = prefix.open.clone();
        candidates.sort_by_key(|index| std::cmp::Reverse(self.steps[*index].end));
        for index in candidates {
            let step = self.steps[index];
            let skipped = (step.fate == Fate::Maybe).then(|| prefix.state.clone());
            for state in prefix.state.step(&step.op).into_iter().chain(skipped) {
                let open = prefix.open.iter().copied().filter(|other| *other != index).collect();
                self.offer(Prefix { state, open, next: prefix.next, used: prefix.used.clone() });
            }
        }
    }

    fn extend_by_unknown(&mut self, prefix: &Prefix<M>) {
        let horizon = self.horizon(prefix);
        for index in 0..self.unknown.len() {
            let step = self.unknown[index];
            if let Err(position) = prefix.used.binary_search(&index)
                && step.start <= horizon
                && let Some(state) = prefix.state.step(&step.op)
            {
                let mut longer = Prefix { state, ..prefix.clone() };
                longer.used.insert(position, index);
                self.offer(longer);
            }
        }
    }

    fn explain(&self) -> String {
        let rank = |prefix: &&Rc<Prefix<M>>| (prefix.depth(), std::cmp::Reverse(prefix.used.len()));
        let Some(longest) = self.prefixes.iter().max_by_key(rank) else { return String::new() };
        let mut text = format!("no order gets past the steps marked !, from {:?}", longest.state);
        let recent = longest.next.saturating_sub(CONTEXT + longest.open.len())..longest.next;
        let shown = (0..longest.next).filter(|i| recent.contains(i) || longest.open.contains(i));
        let marked =
            shown.map(|i| (if longest.open.contains(&i) { '!' } else { ' ' }, self.steps[i]));
        let unknown = self.unknown.iter().filter(|step| step.start <= self.horizon(longest));
        for (mark, Step { actor, start, end, op, fate }) in marked.chain(unknown.map(|s| ('?', *s)))
        {
            let (start, end) = (start.as_secs_f64(), end.as_secs_f64());
            let _ = write!(text, "\n  {mark} {start:10.6}..{end:10.6} {actor} {fate:?} {op:?}");
        }
        text
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::NodeId;

    use super::{Fate::*, *};
    use crate::model::file::{File, FileOp};

    fn accepts(history: &[(u64, u64, FileOp, Fate)]) -> bool {
        let step = |(start, end, op, fate): &(_, _, FileOp, _)| Step {
            actor: Actor { node: NodeId(0), life: 0 },
            start: Duration::from_secs(*start),
            end: Duration::from_secs(*end),
            op: op.clone(),
            fate: *fate,
        };
        linearize(File::default(), &history.iter().map(step).collect::<Vec<_>>()).is_ok()
    }

    fn write(id: u32) -> FileOp {
        FileOp::Write { cells: 0..1, id }
    }

    fn read(start: u64, id: u32) -> (u64, u64, FileOp, Fate) {
        (start, start + 1, FileOp::Read(vec![id]), Certain)
    }

    #[test]
    fn overlapping_writes_go_in_either_order_but_only_one() {
        let [first, second] = [1, 2].map(|id| (0, 5, write(id), Certain));
        assert!(accepts(&[first.clone(), second.clone(), read(6, 1)]));
        assert!(accepts(&[first.clone(), second.clone(), read(6, 2)]));
        assert!(!accepts(&[first, second, read(6, 1), read(8, 2)]));
    }

    #[test]
    fn a_stale_read_is_refused() {
        assert!(!accepts(&[(0, 1, write(1), Certain), (2, 3, write(2), Certain), read(4, 1)]));
    }

    #[test]
    fn only_an_unknown_write_may_land_late() {
        let history = |fate| [(0, 1, write(1), fate), (2, 3, write(2), Certain), read(4, 1)];
        assert!(accepts(&history(Unknown)));
        assert!(!accepts(&history(Maybe)));
        assert!(accepts(&[(0, 1, write(1), Certain), (2, 3, write(2), Maybe), read(4, 1)]));
    }

    #[test]
    fn an_unknown_write_lands_at_most_once() {
        let unknown = (0, 1, write(1), Unknown);
        assert!(!accepts(&[unknown, read(2, 1), (4, 5, write(2), Certain), read(6, 1)]));
    }

    #[test]
    fn two_holders_of_one_lock_are_caught() {
        let swap = |to| (0, 5, FileOp::Swap { cell: 0, from: 0, to }, Certain);
        assert!(!accepts(&[swap(1), swap(2)]));
    }
}
