//! A linearizability search for any sequential model.
//!
//! It looks for an order of the operations that the model accepts, and in which each takes effect
//! between its start and its end (Wing and Gong's search, with Lowe's memo of visited situations).
//! Some shortcuts keep long histories with stalls and lost answers tractable. None changes a verdict:
//!
//! - An operation that only observes is placed as soon as it fits. Waiting could gain nothing.
//! - A situation is skipped if it was reached before using only some of the same unanswered
//!   operations. Those are optional, so having more of them left is never worse.
//! - An unanswered operation that overwrites the state is placed only if the next operation can
//!   depend on it. Any order stays lawful when the others are struck out of it.
//! - Of those that have started and would leave the same state, only the first is tried.
//! - They are tried last of all. Half an hour of faults leaves thousands, any of which can excuse a
//!   wrong guess. A search that spent them on that would have to go back through every subset.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;

pub trait Model {
    type State: Clone + Eq + Hash;
    /// An operation together with its answer, if it got one.
    type Op;

    /// Every state that `op` can leave behind. None if it cannot give its answer in `state`.
    fn step(&self, state: &Self::State, op: &Self::Op) -> Vec<Self::State>;

    /// Whether `op`, with its answer, changes nothing in any state.
    fn only_observes(&self, op: &Self::Op) -> bool;

    /// The state that `op` leaves, if it fits in every state and always leaves that one.
    fn overwrites(&self, _op: &Self::Op) -> Option<Self::State> {
        None
    }
}

pub struct Timed<Op> {
    pub start: u64,
    /// `None` if the answer was lost: it may take effect at any time after its start, or never.
    pub end: Option<u64>,
    pub op: Op,
}

/// Operations are named by their place in the history that was passed in.
#[derive(Debug, PartialEq)]
pub enum Verdict<State> {
    Linearizable,
    /// No order fits. The longest one ends with `recent` in `state`, and cannot place `stuck`,
    /// whatever it does with the `concurrent` operations.
    Violation {
        recent: Vec<usize>,
        state: State,
        stuck: usize,
        concurrent: Vec<usize>,
    },
    /// The search visited as many situations as it was allowed to.
    Undecided,
}

/// How many of the last placed operations a violation reports.
const RECENT: usize = 6;

/// Searches at most `budget` situations. Intervals that touch count as overlapping.
pub fn search<M: Model>(
    model: &M,
    initial: M::State,
    history: &[Timed<M::Op>],
    budget: usize,
) -> Verdict<M::State> {
    let mut by_start: Vec<usize> = (0..history.len()).collect();
    by_start.sort_by_key(|&op| history[op].start);
    let (answered, lost): (_, Vec<_>) =
        by_start.into_iter().partition(|&op| history[op].end.is_some());
    let (overwrites, unanswered) =
        lost.into_iter().partition(|&op| model.overwrites(&history[op].op).is_some());
    Search { model, history, answered, unanswered, overwrites }.run(initial, budget)
}

struct Search<'a, M: Model> {
    model: &'a M,
    history: &'a [Timed<M::Op>],
    /// All three in order of their starts.
    answered: Vec<usize>,
    unanswered: Vec<usize>,
    /// The unanswered operations that overwrite the state. They are not in `unanswered`.
    overwrites: Vec<usize>,
}

/// All that matters about the answered operations placed so far.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Situation<State> {
    /// The first this many answered operations are either placed or `open`.
    admitted: usize,
    /// Those that may come next, most urgent first.
    open: Vec<usize>,
    state: State,
}

#[derive(Clone)]
struct Attempt<State> {
    situation: Situation<State>,
    /// The unanswered operations that were placed.
    used: Vec<usize>,
    recent: Vec<usize>,
}

impl<State> Attempt<State> {
    fn placed(&self) -> usize {
        self.situation.admitted - self.situation.open.len()
    }
}

impl<M: Model> Search<'_, M> {
    fn run(&self, initial: M::State, budget: usize) -> Verdict<M::State> {
        let situation = Situation { admitted: 0, open: Vec::new(), state: initial };
        let mut furthest = Attempt { situation, used: Vec::new(), recent: Vec::new() };
        self.settle(&mut furthest);
        let mut stack = vec![furthest.clone()];
        let mut visited: HashMap<Situation<M::State>, Vec<Vec<usize>>> = HashMap::new();
        let mut visits = 0;
        // Attempts that have not yet been continued with one of `overwrites`, the furthest last.
        let mut put_off = BTreeMap::new();

        loop {
            let Some(mut attempt) = stack.pop() else {
                let Some((_, attempt)) = put_off.pop_last() else { break };
                stack = self.successors(&attempt, self.useful_overwrites(&attempt));
                continue;
            };
            self.settle(&mut attempt);
            if attempt.situation.open.is_empty() {
                return Verdict::Linearizable;
            }
            let earlier = visited.entry(attempt.situation.clone()).or_default();
            if earlier.iter().any(|used| used.iter().all(|op| attempt.used.contains(op))) {
                continue;
            }
            earlier.push(attempt.used.clone());
            visits += 1;
            if visits > budget {
                return Verdict::Undecided;
            }
            stack.extend(self.successors(&attempt, self.candidates(&attempt)).into_iter().rev());
            if self.unused(&self.overwrites, &attempt).next().is_some() {
                put_off.insert((attempt.placed(), visits), attempt.clone());
            }
            if attempt.placed() > furthest.placed() {
                furthest = attempt;
            }
        }
        let mut concurrent = self.candidates(&furthest).split_off(1);
        concurrent.extend(self.useful_overwrites(&furthest));
        let Attempt { situation: Situation { open, state, .. }, recent, .. } = furthest;
        Verdict::Violation { recent, state, stuck: open[0], concurrent }
    }

    /// Nothing that starts after this can come next.
    fn deadline(&self, situation: &Situation<M::State>) -> u64 {
        situation.open.first().and_then(|&op| self.history[op].end).unwrap_or(u64::MAX)
    }

    /// Opens every operation that may come next, and places those that only observe and fit.
    fn settle(&self, attempt: &mut Attempt<M::State>) {
        let situation = &mut attempt.situation;
        loop {
            while let Some(&op) = self.answered.get(situation.admitted)
                && self.history[op].start <= self.deadline(situation)
            {
                let urgency = |op: usize| (self.history[op].end, op);
                let place = situation.open.partition_point(|&other| urgency(other) < urgency(op));
                situation.open.insert(place, op);
                situation.admitted += 1;
            }
            let (before, state) = (situation.open.len(), &situation.state);
            situation.open.retain(|&op| {
                let op = &self.history[op].op;
                !(self.model.only_observes(op) && self.model.step(state, op).contains(state))
            });
            if situation.open.len() == before {
                return;
            }
        }
    }

    /// The likeliest first: answered operations by urgency, then unanswered ones.
    fn candidates(&self, attempt: &Attempt<M::State>) -> Vec<usize> {
        let open = attempt.situation.open.iter().copied();
        open.chain(self.unused(&self.unanswered, attempt)).collect()
    }

    /// Those of the unanswered `ops` that may come next.
    fn unused(&self, ops: &[usize], attempt: &Attempt<M::State>) -> impl Iterator<Item = usize> {
        let deadline = self.deadline(&attempt.situation);
        let started = ops.iter().take_while(move |&&op| self.history[op].start <= deadline);
        started.filter(|op| !attempt.used.contains(op)).copied()
    }

    /// One for each new state in which a candidate fits that is not itself an overwrite.
    fn useful_overwrites(&self, attempt: &Attempt<M::State>) -> Vec<usize> {
        let candidates = self.candidates(attempt).into_iter().map(|op| &self.history[op].op);
        let dependent: Vec<_> =
            candidates.filter(|op| self.model.overwrites(op).is_none()).collect();
        let fits = |state: &_| dependent.iter().any(|op| !self.model.step(state, op).is_empty());
        let mut tried = HashSet::from([attempt.situation.state.clone()]);
        let useful = |&op: &usize| {
            let state = self.model.overwrites(&self.history[op].op);
            state.is_some_and(|state| tried.insert(state.clone()) && fits(&state))
        };
        self.unused(&self.overwrites, attempt).filter(useful).collect()
    }

    fn successors(&self, attempt: &Attempt<M::State>, ops: Vec<usize>) -> Vec<Attempt<M::State>> {
        let mut successors = Vec::new();
        for op in ops {
            for state in self.model.step(&attempt.situation.state, &self.history[op].op) {
                let open =
                    attempt.situation.open.iter().copied().filter(|&other| other != op).collect();
                let used = attempt
                    .used
                    .iter()
                    .copied()
                    .chain(self.history[op].end.is_none().then_some(op));
                let forgotten = (attempt.recent.len() + 1).saturating_sub(RECENT);
                successors.push(Attempt {
                    situation: Situation { admitted: attempt.situation.admitted, open, state },
                    used: used.collect(),
                    recent: attempt.recent[forgotten..].iter().copied().chain([op]).collect(),
                });
            }
        }
        successors
    }
}
