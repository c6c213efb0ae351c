//! Saying which trios this store has whole, and working towards being able to.
//!
//! The council counts a copy only while its store vouches for it. A store does so once it has
//! compared lists since it started (`rebuild`) and given the others what they lack (`share`), and
//! for as long as it knows of no chunk that is damaged here, or that another store has and it lacks.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    time::Duration,
};

use baton_wire::{
    ChunkId, NodeId, TrioId,
    council::{Copies, Soundness, WatchMap},
    fs::ChunkRef,
    store::Coverage,
};

use crate::{Store, holders, mend::Mended};

const RETRY_EVERY: Duration = Duration::from_secs(2);
const AGENT_TIMEOUT: Duration = Duration::from_secs(2);
/// The most chunks of one trio that are owed. Whoever has any more will mention them again.
const OWED_MAX: usize = 4096;

/// What keeps this store from vouching for trios that it has compared, besides damage on its shelf.
#[derive(Default)]
pub struct Arrears {
    owed: RefCell<BTreeMap<TrioId, BTreeMap<ChunkId, Debt>>>,
    /// The trios in which the last attempt found a chunk that is named, and cannot be mended.
    ruined: RefCell<BTreeSet<TrioId>>,
}

#[derive(Clone, Copy)]
struct Debt {
    chunk: ChunkRef,
    /// The store that has it.
    creditor: NodeId,
}

impl Store {
    pub fn copies(&self) -> Copies {
        let (held, known) = (self.held_trios(), self.map.get().trios.len() as u32);
        match self.shelf.has_failed() {
            true => Copies { trios: Vec::new(), known: u32::MAX },
            false => Copies {
                trios: Vec::from_iter(held.into_iter().map(|it| (it, self.soundness(it)))),
                known,
            },
        }
    }

    pub async fn attest(self: Rc<Self>) -> bool {
        self.shelf.look_for_files().await;
        // The agent stops as soon as any role finds the disk damaged, and this one only a moment later.
        let agent = self.rpc.call(self.host().node(), &WatchMap { have: 0 }, AGENT_TIMEOUT).await;
        if agent.is_err() {
            return false;
        }
        let is_sound = |trio| !self.is_complete(trio) || self.soundness(trio) == Soundness::Vouched;
        !self.shelf.has_failed() && self.held_trios().into_iter().all(is_sound)
    }

    pub fn soundness(&self, trio: TrioId) -> Soundness {
        let is_behind = self.owes(trio) || !self.shelf.damaged(trio, 1).is_empty();
        match self.coverage(trio) {
            _ if cfg!(sabotage = "vouch") => Soundness::Vouched,
            _ if is_behind && self.arrears.ruined.borrow().contains(&trio) => Soundness::Ruined,
            Coverage::AllButLost => Soundness::Depleted,
            _ if self.is_left_short(trio) => Soundness::Depleted,
            _ if is_behind || !self.has_compared(trio) || !self.has_shared(trio) => {
                Soundness::Doubted
            }
            _ => Soundness::Vouched,
        }
    }

    /// The trios that this store is a member of, or is leaving.
    pub fn held_trios(&self) -> Vec<TrioId> {
        let (map, us) = (self.map.get(), self.host().node());
        let held = map.trios.iter().filter(|(_, info)| holders(info).any(|(node, _)| node == us));
        held.map(|(trio, _)| *trio).collect()
    }

    /// Notes that another store has a chunk which this one should have, and has it fetched soon.
    pub fn owe(&self, chunk: ChunkRef, creditor: NodeId) {
        let mut owed = self.arrears.owed.borrow_mut();
        let debts = owed.entry(chunk.trio).or_default();
        if debts.len() < OWED_MAX && !self.shelf.is_buried(chunk) {
            debts.insert(chunk.id, Debt { chunk, creditor });
            self.suspect(chunk);
        }
    }

    pub fn creditor(&self, chunk: ChunkRef) -> Option<NodeId> {
        Some(self.arrears.owed.borrow().get(&chunk.trio)?.get(&chunk.id)?.creditor)
    }

    pub fn owes(&self, trio: TrioId) -> bool {
        let is_unpaid =
            |it: &Debt| !self.shelf.seems_to_have(it.chunk) && !self.shelf.is_buried(it.chunk);
        self.arrears.owed.borrow().get(&trio).is_some_and(|debts| debts.values().any(is_unpaid))
    }

    /// Never gives up on a chunk that is damaged or owed: a holder may return, a read error may
    /// pass, room may be made, or the file may be deleted.
    pub async fn work_off_arrears(self: Rc<Self>) {
        loop {
            self.host().sleep(RETRY_EVERY).await;
            let held = self.held_trios();
            self.arrears.owed.borrow_mut().retain(|trio, _| held.contains(trio));
            self.arrears.ruined.borrow_mut().retain(|trio| held.contains(trio));
            for trio in held {
                self.retry(trio).await;
            }
        }
    }

    async fn retry(&self, trio: TrioId) {
        let mut chunks = self.shelf.damaged(trio, usize::MAX);
        let owed = self.arrears.owed.borrow().get(&trio).cloned().unwrap_or_default();
        chunks.extend(owed.values().map(|debt| debt.chunk));
        let mut hopeless = Vec::new();
        for chunk in chunks {
            let creditor = self.creditor(chunk);
            match self.mend(chunk, creditor, self.urgency(trio)).await {
                Mended::Done => {
                    self.arrears.owed.borrow_mut().entry(trio).or_default().remove(&chunk.id);
                }
                Mended::NotYet if !creditor.is_some_and(|node| self.is_silent(node)) => {}
                Mended::NotYet | Mended::Ruined => hopeless.push(chunk),
            }
        }
        // What a writer abandoned may be on one disk only, and is no loss.
        if self.delete_unnamed(trio, hopeless.iter().map(|chunk| chunk.id).collect()).await {
            let mut ruined = self.arrears.ruined.borrow_mut();
            match hopeless.into_iter().find(|chunk| !self.shelf.is_buried(*chunk)) {
                Some(chunk) if ruined.insert(trio) => {
                    tracing::error!(?chunk, "every copy of a chunk that can be reached is damaged");
                }
                Some(_) => {}
                None => _ = ruined.remove(&trio),
            }
        }
    }
}
