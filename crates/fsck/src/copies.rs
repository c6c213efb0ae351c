//! Comparing the chunks that files name with those that the stores have.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use baton_wire::{
    Call, ChunkId, Ino, NodeId, TrioId,
    block::Blocks,
    fs::ChunkRef,
    map::{ClusterMap, DiskState, Standing, TrioInfo},
    store::{
        COPIES, Condition, ListChunks, Purpose, ReadBlocks, ReadRefusal, Stored, VerifyChunks,
    },
};
use futures::future::join_all;

use crate::{
    Checker, NODES_PER_JOB, Problem, Progress, Report,
    catalogue::{Catalogue, SNAPSHOTS},
    is_silent,
    namespace::Namespace,
    scan::Used,
};

const LIST_TIMEOUT: Duration = Duration::from_secs(3);
/// How many chunks a store is asked to verify at once, and how long that may take.
const VERIFY_BATCH: usize = 32;
const VERIFY_TIMEOUT: Duration = Duration::from_secs(20);
/// How many chunks are shared out among the stores at a time.
const VERIFY_SLICE: usize = 1 << 18;
const ATTEMPTS: usize = 3;

/// What the stores say that they have.
#[derive(Default)]
pub struct Stock {
    /// How many of its trio's holders list each chunk of the catalogue, and know of no damage to it.
    listed: Vec<u8>,
    garbage_bytes: u64,
    /// With their lengths.
    leaks: BTreeMap<(NodeId, ChunkId), u32>,
    unreachable: BTreeSet<NodeId>,
}

/// The chunks that were found with too few good copies.
#[derive(Default)]
pub struct Shortfalls(BTreeMap<ChunkId, Tally>);

#[derive(Clone, Default)]
struct Tally {
    good: usize,
    /// How many holders gave no verdict on their copies, and how many other stores may have one.
    unheard: usize,
    /// Some holder that should have had a good copy did not.
    was_harmed: bool,
    /// Some holder has a damaged copy, most of whose blocks may be good.
    has_remains: bool,
    /// No copy is whole, but each block that these files name is good in one.
    readable_in: Vec<Ino>,
}

/// The nodes that may have the trio's chunks, and whether each should have all.
fn holders(info: &TrioInfo) -> impl Iterator<Item = (NodeId, bool)> {
    let members = info.members.iter().map(|member| (member.node, member.complete));
    members.chain(info.leaving.iter().map(|node| (*node, false)))
}

/// Whether only snapshots have the chunk, and the file that has it or wrote it.
fn file_of((chunk, user): (ChunkRef, Ino)) -> (bool, Ino) {
    if user == SNAPSHOTS { (true, chunk.id.ino) } else { (false, user) }
}

impl Checker<'_> {
    pub async fn take_stock(&self, map: &ClusterMap, catalogue: &Catalogue) -> Stock {
        let stock =
            RefCell::new(Stock { listed: vec![0; catalogue.all().len()], ..Stock::default() });
        let listings = map.trios.iter().map(async |(trio, info)| {
            for (node, _) in holders(info) {
                let is_there = !is_silent(map, node) && !stock.borrow().unreachable.contains(&node);
                let note =
                    |it| stock.borrow_mut().note(node, it, catalogue, self.options.leak_after);
                if !is_there || self.list(node, *trio, note).await.is_none() {
                    stock.borrow_mut().unreachable.insert(node);
                }
            }
        });
        self.stage("listing chunks", map.nodes.len() / NODES_PER_JOB, listings).await;
        stock.into_inner()
    }

    async fn list(&self, node: NodeId, trio: TrioId, mut note: impl FnMut(Stored)) -> Option<()> {
        let mut request = ListChunks { trio, epoch: None, after: None };
        loop {
            let inventory = self.ask(node, &request, LIST_TIMEOUT).await??;
            inventory.chunks.iter().copied().for_each(&mut note);
            match inventory.chunks.last() {
                Some(stored) if !inventory.last => request.after = Some(stored.chunk.id),
                _ => return Some(()),
            }
        }
    }

    pub async fn count_copies(
        &self,
        map: &ClusterMap,
        catalogue: &Catalogue,
        stock: &Stock,
    ) -> Shortfalls {
        let mut doubtful = (catalogue.all().iter().zip(&stock.listed))
            .filter(|(_, listed)| !self.options.quick || usize::from(**listed) < COPIES)
            .map(|((chunk, _), _)| *chunk)
            .peekable();
        let (advance, mut shortfalls) = (self.verifying(doubtful.clone().count()), BTreeMap::new());
        while doubtful.peek().is_some() {
            let tallies = self.verify(map, doubtful.by_ref().take(VERIFY_SLICE), &advance).await;
            shortfalls.extend(tallies.into_iter().filter(|(_, tally)| tally.good < COPIES));
        }
        Shortfalls(shortfalls)
    }

    /// Looks again at those that are still named: the rest were deleted as they were looked at.
    pub async fn recount_copies(
        &self,
        map: &ClusterMap,
        catalogue: &Catalogue,
        earlier: Shortfalls,
    ) -> Shortfalls {
        let named = earlier.0.keys().filter_map(|id| catalogue.get(*id));
        // Strays come first, since a store drops one only once the holders have it.
        let lacking = named.clone().map(|it| it.0).filter(|it| earlier.0[&it.id].good == 0);
        let strays = self.find_strays(map, &Vec::from_iter(lacking)).await;
        let mut tallies =
            self.verify(map, named.map(|(chunk, _)| chunk), &self.verifying(earlier.0.len())).await;
        tallies.retain(|id, tally| {
            // The chunk may be deleted under this look too, so only what was seen before counts as harm.
            let before = &earlier.0[id];
            (tally.good, tally.was_harmed) = (tally.good.max(before.good), before.was_harmed);
            tally.unheard += usize::from(strays.contains(id));
            tally.good < COPIES || tally.was_harmed
        });
        Shortfalls(tallies)
    }

    /// Those of these chunks that a running store may have, though it is no holder. One that has been
    /// away can take hours to hand them over, and they may be the last copies.
    async fn find_strays(&self, map: &ClusterMap, chunks: &[ChunkRef]) -> BTreeSet<ChunkId> {
        let mut wanted = BTreeMap::<TrioId, BTreeSet<ChunkId>>::new();
        chunks.iter().for_each(|it| _ = wanted.entry(it.trio).or_default().insert(it.id));
        let strays = RefCell::new(BTreeSet::new());
        let stores = map.nodes.iter().filter(|(_, it)| {
            it.stores
                && !it.silent
                && it.standing != Standing::Removed
                && it.disk == DiskState::Present
        });
        let searches = stores.map(async |(&node, _)| {
            let mut answers = true;
            for (trio, ids) in &wanted {
                if map.trios.get(trio).into_iter().flat_map(holders).any(|it| it.0 == node) {
                    continue;
                }
                let note = |Stored { chunk, is_damaged, .. }| {
                    strays.borrow_mut().extend(ids.get(&chunk.id).filter(|_| !is_damaged));
                };
                answers = answers && self.list(node, *trio, note).await.is_some();
                if !answers {
                    strays.borrow_mut().extend(ids);
                }
            }
        });
        join_all(searches).await;
        strays.into_inner()
    }

    /// A chunk without a good copy costs its file nothing if the damage is in blocks that the file
    /// no longer names, or in different blocks of each copy.
    pub async fn try_blocks(
        &self,
        map: &ClusterMap,
        catalogue: &Catalogue,
        used: &Used,
        shortfalls: &mut Shortfalls,
    ) {
        let damaged = shortfalls.0.iter_mut().filter(|(_, it)| it.good == 0 && it.has_remains);
        let tries = Vec::from_iter(damaged.map(async |(id, tally)| {
            'files: for (_, user) in catalogue.uses(*id) {
                for &Blocks { chunk, first, end } in used.get(&(*id, user)).into_iter().flatten() {
                    for first in first..end {
                        let block = Blocks { chunk, first, end: first + 1 };
                        if let Err(unheard) = self.find_block(map, block).await {
                            tally.unheard += unheard;
                            continue 'files;
                        }
                    }
                }
                tally.readable_in.push(user);
            }
        }));
        self.stage("trying blocks", map.nodes.len() / NODES_PER_JOB, tries.into_iter()).await;
    }

    /// If no holder has it good, gives how many did not say.
    async fn find_block(&self, map: &ClusterMap, blocks: Blocks) -> Result<(), usize> {
        let (request, mut unheard) = (ReadBlocks { blocks, purpose: Purpose::Repair }, 0);
        for (node, _) in map.trios.get(&blocks.chunk.trio).into_iter().flat_map(holders) {
            let reply = match is_silent(map, node) {
                true => None,
                false => self.ask(node, &request, LIST_TIMEOUT).await,
            };
            match reply {
                Some(Ok(_)) => return Ok(()),
                Some(Err(ReadRefusal::Damaged | ReadRefusal::Absent { .. })) => {}
                Some(Err(ReadRefusal::Busy | ReadRefusal::AskPeer(_))) | None => unheard += 1,
            }
        }
        Err(unheard)
    }

    /// Shows the progress of verifying that many chunks, when told of each batch of copies.
    fn verifying(&self, chunks: usize) -> impl Fn(usize) {
        let (done, total) = (Cell::new(0), (chunks * COPIES) as u64);
        move |copies| {
            done.set(total.min(done.get() + copies as u64));
            (self.progress)(Progress { stage: "verifying copies", done: done.get(), total });
        }
    }

    /// Has all the holders read their copies, all nodes at once.
    async fn verify(
        &self,
        map: &ClusterMap,
        chunks: impl Iterator<Item = ChunkRef>,
        advance: &dyn Fn(usize),
    ) -> BTreeMap<ChunkId, Tally> {
        let mut tallies = BTreeMap::new();
        let mut shares: BTreeMap<NodeId, Vec<ChunkRef>> = BTreeMap::new();
        let holders_of =
            |chunk: &ChunkRef| map.trios.get(&chunk.trio).into_iter().flat_map(holders);
        for chunk in chunks {
            tallies.insert(
                chunk.id,
                Tally { unheard: holders_of(&chunk).count(), ..Tally::default() },
            );
            for (node, _) in holders_of(&chunk).filter(|(node, _)| !is_silent(map, *node)) {
                shares.entry(node).or_default().push(chunk);
            }
        }
        let verdicts = shares.iter().map(|(node, share)| self.verify_on(*node, share, advance));
        let verdicts = join_all(verdicts).await;
        // A store that has since left the trio was right to drop its copy.
        let latest = self.map().await.unwrap_or_else(|_| map.clone());
        for ((node, share), conditions) in shares.iter().zip(verdicts) {
            for (chunk, condition) in share.iter().zip(conditions) {
                let owes = |map: &ClusterMap| {
                    map.trios
                        .get(&chunk.trio)
                        .is_some_and(|t| holders(t).any(|h| h == (*node, true)))
                };
                let tally = tallies.entry(chunk.id).or_default();
                tally.unheard -= usize::from(condition != Condition::Unknown);
                tally.good += usize::from(condition == Condition::Good);
                tally.has_remains |= condition == Condition::Damaged;
                let is_bad = matches!(condition, Condition::Damaged | Condition::Absent);
                tally.was_harmed |= is_bad && owes(map) && owes(&latest);
            }
        }
        tallies
    }

    /// The result is short if the store stops answering.
    async fn verify_on(
        &self,
        node: NodeId,
        share: &[ChunkRef],
        advance: &dyn Fn(usize),
    ) -> Vec<Condition> {
        let mut conditions = Vec::new();
        for batch in share.chunks(VERIFY_BATCH) {
            match self.ask(node, &VerifyChunks { chunks: batch.to_vec() }, VERIFY_TIMEOUT).await {
                Some(found) if found.len() == batch.len() => conditions.extend(found),
                _ => break,
            }
            advance(batch.len());
        }
        conditions
    }

    pub async fn ask<C: Call>(
        &self,
        node: NodeId,
        request: &C,
        timeout: Duration,
    ) -> Option<C::Reply> {
        for _ in 0..ATTEMPTS {
            if let Ok(reply) = self.rpc.call(node, request, timeout).await {
                return Some(reply);
            }
        }
        None
    }
}

impl Stock {
    fn note(&mut self, node: NodeId, stored: Stored, catalogue: &Catalogue, leak_after: Duration) {
        let Stored { chunk, age, is_damaged } = stored;
        if let Some(place) = catalogue.place_of(chunk.id) {
            self.listed[place] = self.listed[place].saturating_add((!is_damaged).into());
            return;
        }
        self.garbage_bytes += u64::from(chunk.len);
        if u64::from(age) >= leak_after.as_secs() {
            self.leaks.insert((node, chunk.id), chunk.len);
        }
    }

    pub fn is_suspicious(&self) -> bool {
        !self.leaks.is_empty() || !self.unreachable.is_empty()
    }

    pub fn keep_common(&mut self, earlier: &Self) {
        self.leaks.retain(|key, _| earlier.leaks.contains_key(key));
        self.unreachable.retain(|node| earlier.unreachable.contains(node));
    }

    pub fn add_to(self, report: &mut Report) {
        report.garbage_bytes = self.garbage_bytes;
        let mut leaked: BTreeMap<NodeId, u64> = BTreeMap::new();
        for ((node, _), len) in self.leaks {
            *leaked.entry(node).or_default() += u64::from(len);
        }
        report
            .problems
            .extend(leaked.into_iter().map(|(node, bytes)| Problem::Leak { node, bytes }));
        let unreachable = self.unreachable.into_iter();
        report.problems.extend(unreachable.map(|node| Problem::StoreUnreachable { node }));
    }
}

impl Shortfalls {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn files(&self, catalogue: &Catalogue) -> impl Iterator<Item = Ino> {
        self.0.keys().flat_map(|id| catalogue.uses(*id)).map(|it| file_of(it).1)
    }

    pub fn lost_from_snapshots(&self, catalogue: &Catalogue) -> BTreeSet<ChunkId> {
        let is_lost =
            |it: &Tally| it.good + it.unheard == 0 && !it.readable_in.contains(&SNAPSHOTS);
        let lost = self.0.iter().filter(|(_, tally)| is_lost(tally)).map(|(id, _)| *id);
        lost.filter(|id| catalogue.uses(*id).any(|(_, user)| user == SNAPSHOTS)).collect()
    }

    /// One problem for each name of each file, the worst files first.
    pub fn describe(&self, catalogue: &Catalogue, namespace: &Namespace) -> Vec<Problem> {
        // The fewest copies of any chunk, and the bytes that are lost or out of reach.
        let mut files: BTreeMap<(bool, Ino), (usize, u64, u64)> = BTreeMap::new();
        for (chunk, ino) in self.0.keys().flat_map(|id| catalogue.uses(*id)) {
            let tally = &self.0[&chunk.id];
            let (copies, lost, unreachable) =
                files.entry(file_of((chunk, ino))).or_insert((COPIES, 0, 0));
            *copies = tally.good.min(*copies);
            if tally.good == 0 && !tally.readable_in.contains(&ino) {
                *(if tally.unheard == 0 { lost } else { unreachable }) += u64::from(chunk.len);
            }
        }
        let mut files: Vec<_> = files.into_iter().collect();
        files.sort_by_key(|(_, (copies, lost, _))| (*copies, *lost == 0));
        let describe = |((is_past, ino), (copies, lost, unreachable))| {
            let paths = match is_past {
                true => vec![format!("<snapshots of {}>", namespace.path(ino))],
                false => namespace.paths(ino),
            };
            paths.into_iter().map(move |path| match copies {
                0 if lost > 0 && is_past => Problem::LostFromSnapshots { path, ino, bytes: lost },
                0 if lost > 0 => Problem::LostData { path, ino, bytes: lost },
                0 if unreachable > 0 => Problem::UnreachableData { path, ino, bytes: unreachable },
                COPIES => Problem::Mended { path, ino },
                _ => Problem::FewCopies { path, ino, copies },
            })
        };
        files.into_iter().flat_map(describe).collect()
    }
}
