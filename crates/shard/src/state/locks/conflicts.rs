//! Finding a conflict among a file's many locks, with no look at each.

use std::collections::BTreeMap;

use baton_wire::fs::LockMode;

use super::Claim;

/// A byte of one family. The families follow each other, so their ranges never overlap.
pub type Byte = u128;

impl Claim {
    pub(super) fn first(&self) -> Byte {
        (self.lock.family as Byte) << 64 | Byte::from(self.lock.start)
    }

    pub(super) fn last(&self) -> Byte {
        (self.lock.family as Byte) << 64 | Byte::from(self.lock.end)
    }
}

/// Claims that may overlap, each with a tag. None is ever taken out.
///
/// It is a Fenwick tree over their first bytes. A node has the claim that reaches furthest, and the furthest by another
/// owner. So of all that begin by some byte, it can name the furthest that is not a given owner's.
pub struct Ranges<T> {
    claims: Vec<(Claim, T)>,
    firsts: Vec<Byte>,
    nodes: Vec<[Option<u32>; 2]>,
}

impl<T> Ranges<T> {
    /// Only claims that begin where one of these does may be added.
    pub fn for_claims<'a>(claims: impl Iterator<Item = &'a Claim>) -> Self {
        let mut firsts = Vec::from_iter(claims.map(Claim::first));
        firsts.sort_unstable();
        firsts.dedup();
        Self { claims: Vec::new(), nodes: vec![[None; 2]; firsts.len()], firsts }
    }

    pub fn add(&mut self, claim: Claim, tag: T) {
        let (new, last) = (Some(self.claims.len() as u32), claim.last());
        self.claims.push((claim, tag));
        let mut at = self.firsts.binary_search(&claim.first()).unwrap_or_else(|at| {
            // A backlog has only shapes that the record has too, so this is no more than a safeguard.
            self.widen(at, claim.first());
            at
        });
        while let Some(&[best, other]) = self.nodes.get(at) {
            let claim_of = |it: Option<u32>| Some(&self.claims[it? as usize].0);
            let is_passed = |it| claim_of(it).is_none_or(|it| it.last() < last);
            let has_best = claim_of(best).is_some_and(|it| it.same_owner(&claim));
            self.nodes[at] = match (is_passed(best), has_best) {
                (true, true) => [new, other],
                (true, false) => [new, best],
                (false, false) if is_passed(other) => [best, new],
                // The later nodes cover all that this one does.
                (false, _) => return,
            };
            at |= at + 1;
        }
    }

    /// One by another owner that overlaps it.
    pub fn overlapping(&self, claim: &Claim) -> Option<&(Claim, T)> {
        let mut count = self.firsts.partition_point(|first| *first <= claim.last());
        while count > 0 {
            let candidates = self.nodes[count - 1].into_iter().flatten();
            let mut candidates = candidates.map(|it| &self.claims[it as usize]);
            let found =
                candidates.find(|(it, _)| it.last() >= claim.first() && !it.same_owner(claim));
            if found.is_some() {
                return found;
            }
            count &= count - 1;
        }
        None
    }

    fn widen(&mut self, at: usize, first: Byte) {
        self.firsts.insert(at, first);
        self.nodes = vec![[None; 2]; self.firsts.len()];
        std::mem::take(&mut self.claims).into_iter().for_each(|(claim, tag)| self.add(claim, tag));
    }
}

/// The held locks, by their ranges.
pub struct Obstacles {
    /// By first byte. No two overlap.
    exclusive: BTreeMap<Byte, Claim>,
    /// A shared lock that its owner makes exclusive stays here, which does no harm.
    shared: Ranges<()>,
}

impl Obstacles {
    /// The locks that are `wanted` may be added later.
    pub fn new<'a>(held: &'a [Claim], wanted: impl Iterator<Item = &'a Claim>) -> Self {
        let is_shared = |it: &&Claim| it.lock.mode == LockMode::Shared;
        let mut shared = Ranges::for_claims(held.iter().chain(wanted).filter(is_shared));
        held.iter().filter(is_shared).for_each(|it| shared.add(*it, ()));
        let exclusive = held.iter().filter(|it| !is_shared(it)).map(|it| (it.first(), *it));
        Self { exclusive: exclusive.collect(), shared }
    }

    pub fn find(&self, claim: &Claim) -> Option<&Claim> {
        let before = self.exclusive.range(..=claim.last()).rev().map(|(_, held)| held);
        let mut overlapping = before.take_while(|held| held.last() >= claim.first());
        let shared =
            || self.shared.overlapping(claim).filter(|_| claim.lock.mode == LockMode::Exclusive);
        overlapping.find(|held| !held.same_owner(claim)).or_else(|| Some(&shared()?.0))
    }

    /// Takes in a grant, after which its owner has the `new` locks in place of the `old`.
    pub fn note_grant<'a>(
        &mut self,
        claim: Claim,
        old: impl Iterator<Item = &'a Claim>,
        new: impl Iterator<Item = &'a Claim>,
    ) {
        let is_exclusive = |it: &&Claim| it.lock.mode == LockMode::Exclusive;
        old.filter(is_exclusive).for_each(|it| _ = self.exclusive.remove(&it.first()));
        self.exclusive.extend(new.filter(is_exclusive).map(|it| (it.first(), *it)));
        if claim.lock.mode == LockMode::Shared {
            self.shared.add(claim, ());
        }
    }
}
