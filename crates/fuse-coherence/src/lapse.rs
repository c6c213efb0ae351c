//! The open files whose sizes the kernel may have wrong, because other nodes have gone on without us.
//!
//! They may do that once a window ends that has no successor, or in which we have not caught up with a
//! notice. So each open file is then *doubted* until it has been refreshed. The supervisor knows when the
//! oldest doubt falls due, and has the [gate](baton_fuse_sys::gate) shut from then until the last has gone.

mod losses;
mod writers;

use std::ops::Range;

use baton_fuse_proto::request::UNKNOWN_THREAD;
use baton_host::{Map, Time};
use baton_wire::Ino;

use self::writers::Writers;
use crate::{Caches, Inode, Tick, shared::table::Uses};

#[derive(Default)]
pub struct Doubts {
    files: Map<Ino, Doubt>,
    /// How often any have been doubted.
    rounds: u64,
    /// When other nodes stop waiting for us. It stands until no file is doubted.
    due: Option<Time>,
    /// The open files for which a refresh has replaced a doubted size by another. The range has the bytes
    /// that the latest lapse has hidden.
    moved: Map<Ino, Range<u64>>,
    /// The kernel's sizes as a crash left them, until the first refresh.
    measured: Map<Ino, u64>,
    /// The least sizes that the calls which the last daemon left at the gate may have taken, until then too.
    taken: Map<Ino, u64>,
    pub(crate) may_measure: bool,
    writers: Map<Ino, Writers>,
    losses: losses::Losses,
    /// For each thread that has been answered since a file was doubted, the least that its size was then.
    callers: Map<Ino, Map<u32, u64>>,
    /// Until then other nodes were bound to wait for the last daemon.
    pub(crate) inherited_until: Time,
}

impl Doubts {
    /// A call that is still at the gate may have taken its size before the last daemon's refresh.
    pub(crate) fn hand_over(&self) -> impl Iterator<Item = (Ino, u64, u64)> {
        self.moved.iter().filter(|(_, it)| !it.is_empty()).map(|(ino, it)| (*ino, it.start, it.end))
    }

    pub(crate) fn take_over(&mut self, hidden: Vec<(Ino, u64, u64)>) {
        for (ino, start, end) in hidden {
            self.moved.insert(ino, start..end);
            self.taken.insert(ino, start);
        }
    }
}

struct Doubt {
    since: Tick,
    /// The least and the most that the kernel's size may be.
    sizes: (u64, u64),
    /// Whoever changes the file before then waits for its refresh.
    due: Time,
}

impl Caches {
    /// The council has counted a window that ends then.
    pub fn heard(&self, until: Time) {
        if !self.is_in_touch() {
            self.doubt_open_files(|_| true);
        }
        // A lost lock is known before the next session's first window.
        let loss = self.note_losses();
        self.watch.borrow().keep_gate_shut(loss);
        self.watch.borrow().renewed(until);
        self.watch.borrow().name_session(self.client.reportable_session());
    }

    /// No leader may be refreshing these files any more. It goes on without us when the present window
    /// ends, however many renewals follow.
    pub(crate) fn doubt_open_files(&self, concerns: impl Fn(Ino) -> bool) {
        let (inodes, doubts) = (self.inodes.borrow(), self.doubts.borrow());
        let is_used = |ino, inode: &Inode| {
            inode.readers > 0 || inode.handles > 0 && doubts.writers.contains_key(&ino)
        };
        let used = inodes.iter().filter(|(ino, inode)| is_used(**ino, inode) && concerns(**ino));
        let used = Vec::from_iter(used.map(|(ino, _)| *ino));
        drop((inodes, doubts));
        self.doubt(used.into_iter().filter(|ino| !self.heed_fences(*ino)).collect());
    }

    /// That goes for their pages too. A purge sticks at the first page that is being read, and the read may be
    /// waiting for that very leader. So the supervisor, which goes round such pages, ends it in time.
    pub(crate) fn have_purge_watched(&self, ino: Ino) {
        let slot = self.with_inode(ino, |inode| inode.watch_slot.filter(|_| inode.purging > 0));
        slot.flatten().inspect(|slot| self.watch.borrow().begin_purge(*slot));
    }

    fn doubt(&self, inos: Vec<Ino>) {
        let (since, watch, inodes, mut doubts) =
            (self.tick(), self.watch.borrow(), self.inodes.borrow(), self.doubts.borrow_mut());
        doubts.rounds += u64::from(!inos.is_empty());
        for ino in inos {
            let Some(inode) = inodes.get(&ino).filter(|it| it.handles > 0) else { continue };
            let sizes = (inode.least_size(), inode.largest_size());
            let due = watch.heard_until().max(doubts.inherited_until);
            doubts.files.entry(ino).or_insert(Doubt { since, sizes, due }).since = since;
            doubts.callers.remove(&ino);
            if let Some(writers) = doubts.writers.get_mut(&ino) {
                writers.doubt(watch.heard_until());
                self.publish_due(ino, writers);
            }
            watch.doubt_from(Some(*doubts.due.get_or_insert(watch.heard_until())));
        }
        self.doubts_changed.notify();
    }

    /// A file whose handles are all fenced no longer counts as written. If none can read, it counts as closed until its
    /// next `open`, so that no lapse doubts it. True in that case.
    pub fn heed_fences(&self, ino: Ino) -> bool {
        let is_in_vain = self.client.is_only_open_in_vain(ino);
        if is_in_vain {
            self.forget_doubt(ino);
        }
        if self.doubts.borrow().writers.contains_key(&ino)
            && self.client.has_only_fenced_handles(ino)
        {
            self.note_use(ino, false);
        }
        is_in_vain
    }

    /// The kernel's size for the file may be wrong already.
    pub fn doubt_at_once(&self, ino: Ino) {
        self.doubt(vec![ino]);
        let mut doubts = self.doubts.borrow_mut();
        if let Some(doubt) = doubts.files.get_mut(&ino) {
            doubt.due = Time(0);
            doubts.due = doubts.due.min(Some(self.host.now()));
            self.watch.borrow().doubt_from(doubts.due);
        }
    }

    /// Call it before a file's attributes are told for the first time after a crash. Until then the kernel has the
    /// size that calls have gone by, and no bytes below that were hidden from them.
    pub async fn measure_after_crash(&self, ino: Ino) {
        if self.is_unmeasured(ino)
            && let Some(seen) = Box::pin(self.door.peek(ino)).await
            && self.is_unmeasured(ino)
        {
            self.doubts.borrow_mut().measured.insert(ino, seen.size);
        }
    }

    pub(crate) fn is_unmeasured(&self, ino: Ino) -> bool {
        let is_untouched =
            |it: &mut Inode| it.readers > 0 && !it.is_known() && it.least_size() == 0;
        self.with_inode(ino, is_untouched) == Some(true)
            && self.doubts.borrow().may_measure
            && !self.doubts.borrow().measured.contains_key(&ino)
    }

    /// A refresh that began then has succeeded.
    pub fn vouch_for_size(&self, ino: Ino, began: Tick) {
        let Some(&Doubt { since, sizes, due }) = self.doubts.borrow().files.get(&ino) else {
            return;
        };
        if began <= since {
            return;
        }
        let size = self.with_inode(ino, |inode| inode.told().size).unwrap_or_default();
        let mut doubts = self.doubts.borrow_mut();
        let least = doubts.measured.remove(&ino).unwrap_or(sizes.0);
        let least = doubts.taken.remove(&ino).map_or(least, |taken| taken.min(least));
        if due <= self.host.now() && (sizes != (size, size) || doubts.moved.contains_key(&ino)) {
            doubts.moved.insert(ino, least..size);
        }
        if let Some(writers) = doubts.writers.get_mut(&ino) {
            writers.refreshed(sizes, size, self.host.now());
            self.publish_due(ino, writers);
        }
        self.end_doubt(&mut doubts, ino);
    }

    /// The file has no handle left that works. The next `open` gives the kernel its size.
    pub(crate) fn forget_doubt(&self, ino: Ino) {
        self.forget_loss(ino);
        let mut doubts = self.doubts.borrow_mut();
        doubts.moved.remove(&ino);
        doubts.measured.remove(&ino);
        doubts.taken.remove(&ino);
        if let Some(writers) = doubts.writers.get_mut(&ino) {
            writers.forget_doubt();
            self.publish_due(ino, writers);
        }
        doubts.callers.remove(&ino);
        self.end_doubt(&mut doubts, ino);
    }

    fn end_doubt(&self, doubts: &mut Doubts, ino: Ino) {
        if doubts.files.remove(&ino).is_some() {
            if doubts.files.is_empty() {
                doubts.due = None;
                self.watch.borrow().doubt_from(None);
            }
            self.doubts_changed.notify();
        }
    }

    /// Tells the supervisor what the file is open for. Call it as each handle comes and goes, and for each append.
    pub fn note_use(&self, ino: Ino, appends: bool) {
        let (all, mut watch) = (&mut self.doubts.borrow_mut().writers, self.watch.borrow_mut());
        self.with_inode(ino, |inode| {
            if inode.handles == 0 {
                all.remove(&ino);
                return inode.watch_slot.take().map_or((), |slot| watch.remove(slot));
            }
            inode.watch_slot = inode.watch_slot.or_else(|| watch.add(ino));
            // The supervisor need hold back no append that would fail anyway.
            let writing = (inode.storers > 0 || inode.handles > inode.readers)
                && !self.client.has_only_fenced_handles(ino);
            let mut uses = Uses { reading: inode.readers > 0, writing, appending: false };
            if writing {
                let writers = all.entry(ino).or_insert_with(|| Writers::new(self.host.now()));
                writers.append |= appends;
                uses.appending = writers.append;
            } else {
                all.remove(&ino);
            }
            if let Some(slot) = inode.watch_slot {
                watch.set_uses(slot, uses);
            }
        });
    }

    /// Whether the file is open for appending, or a call has been seen to append to it.
    pub fn has_appender(&self, ino: Ino) -> bool {
        self.doubts.borrow().writers.get(&ino).is_some_and(|it| it.append)
    }

    pub fn is_in_touch(&self) -> bool {
        self.host.now() < self.watch.borrow().heard_until()
    }

    pub fn doubts_due(&self) -> Option<Time> {
        self.doubts.borrow().due
    }

    /// Until then no other node goes on without us.
    pub fn sure_until(&self) -> Time {
        self.doubts_due().into_iter().fold(self.watch.borrow().heard_until(), Time::min)
    }

    pub fn rounds_of_doubt(&self) -> u64 {
        self.doubts.borrow().rounds
    }

    pub fn doubted_files(&self) -> Vec<Ino> {
        self.doubts.borrow().files.keys().copied().collect()
    }

    /// Whether another node may have changed the file's size, and returned, without the kernel's knowing.
    pub fn may_be_behind(&self, ino: Ino) -> bool {
        let doubts = self.doubts.borrow();
        !self.is_in_touch()
            || doubts.files.contains_key(&ino)
                && doubts.due.is_some_and(|due| due <= self.host.now())
    }

    /// Whether only attributes that are fetched from now on can vouch for the file's size.
    pub fn is_in_doubt(&self, ino: Ino) -> bool {
        !self.is_in_touch() || self.doubts.borrow().files.contains_key(&ino)
    }

    /// `Some` if that has happened since the file was opened. A call takes the kernel's size before we
    /// hear of it, and we cannot tell how long before.
    pub fn hidden_bytes(&self, ino: Ino) -> Option<Range<u64>> {
        self.doubts.borrow().moved.get(&ino).cloned()
    }

    /// Those that may still have been hidden when the thread began its present call.
    pub fn bytes_hidden_from(&self, ino: Ino, thread: u32) -> Range<u64> {
        let (hidden, doubts) = (self.hidden_bytes(ino).unwrap_or_default(), self.doubts.borrow());
        let shown = doubts.callers.get(&ino).and_then(|sizes| sizes.get(&thread));
        hidden.start.max(shown.copied().unwrap_or(0))..hidden.end
    }

    /// The thread is about to be answered, so its next call has yet to take the kernel's size.
    pub fn note_caller(&self, ino: Ino, thread: u32) {
        let is_doubted = |it: &Doubts| it.files.contains_key(&ino) || it.moved.contains_key(&ino);
        if is_doubted(&self.doubts.borrow()) && thread != UNKNOWN_THREAD && self.gate_may_be_shut()
        {
            let size = self.with_inode(ino, |inode| inode.least_size()).unwrap_or(0);
            self.doubts.borrow_mut().callers.entry(ino).or_default().insert(thread, size);
        }
    }

    pub fn gate_may_be_shut(&self) -> bool {
        !self.watch.borrow().is_gate_open() || self.doubts_due().is_some() || !self.is_in_touch()
    }
}
