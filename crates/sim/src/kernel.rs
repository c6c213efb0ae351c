//! A model of the kernel's name and attribute caches.
//!
//! Like Linux, it serves what it was told until the lifetime runs out, whether or not the daemon
//! is alive; it cannot drop a name while a change holds the directory's lock; and it moves a
//! renamed name together with its lifetime.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use baton_host::{Gate, Host, Permit, Time, race};
use baton_wire::token::Use;
use baton_wire::{
    Ino, ShardId,
    fs::{Attr, Name},
    token::{Lasting, Token},
};
use futures::future::{LocalBoxFuture, join_all};

/// Notifications are written by another thread, which takes up to this many microseconds.
const NOTIFY_MICROS: u64 = 400;

/// How long `baton-fuse` waits for a directory's lock before it bars the directory instead.
const BAR_AFTER: Duration = Duration::from_millis(50);

pub type Key = (Ino, Name);

/// Clones are the same kernel.
#[derive(Clone)]
pub struct KernelCache {
    host: Host,
    state: Rc<RefCell<State>>,
}

#[derive(Default)]
struct State {
    names: BTreeMap<Key, Dentry>,
    /// The names that a rename in flight may give a dentry, and that dentry's expiry.
    incoming: BTreeMap<Key, Time>,
    attrs: BTreeMap<Ino, (Attr, Time)>,
    locks: BTreeMap<Ino, Gate>,
    /// If this is there, refreshes never end, and it counts them.
    stuck_refreshes: Option<Rc<Cell<usize>>>,
    are_recalls_stuck: bool,
    needs_windows: bool,
    pushes_take: Duration,
    only_slow_push: Option<Ino>,
    /// As by `O_PATH`.
    held: Vec<Ino>,
    /// The files that programs run, or have open for writing.
    uses: Vec<(Ino, Use)>,
    /// The sizes by which it places appends, for the files whose positions are being followed.
    ends: BTreeMap<Ino, u64>,
    refreshes: u64,
}

#[derive(Clone, Copy)]
struct Dentry {
    ino: Option<Ino>,
    until: Time,
}

impl KernelCache {
    pub fn new(host: Host) -> Self {
        Self { host, state: Rc::default() }
    }

    pub fn stall_refreshes(&self) -> Rc<Cell<usize>> {
        self.state.borrow_mut().stuck_refreshes.get_or_insert_default().clone()
    }

    pub fn hold(&self, ino: Ino) {
        self.state.borrow_mut().held.push(ino);
    }

    pub fn set_use(&self, ino: Ino, what: Use, is_in_use: bool) {
        let uses = &mut self.state.borrow_mut().uses;
        uses.retain(|it| *it != (ino, what));
        uses.extend(is_in_use.then_some((ino, what)));
    }

    /// A real daemon's client takes over before it can reach the kernel's inodes.
    pub fn out_of_reach(&self, work: impl FnOnce()) {
        let held = std::mem::take(&mut self.state.borrow_mut().held);
        work();
        self.state.borrow_mut().held = held;
    }

    pub fn delay_pushes(&self, by: Duration) {
        self.state.borrow_mut().pushes_take = by;
    }

    pub fn delay_pushes_of(&self, ino: Ino, by: Duration) {
        self.state.borrow_mut().only_slow_push = Some(ino);
        self.delay_pushes(by);
    }

    pub fn keep_pages(&self) {
        self.state.borrow_mut().needs_windows = true;
    }

    pub fn stall_recalls(&self) {
        self.state.borrow_mut().are_recalls_stuck = true;
    }

    /// The same kernel, for the daemon that has taken its mount over.
    pub fn told_by(&self, host: Host) -> Self {
        Self { host, state: self.state.clone() }
    }

    /// `Some(None)` is a cached absence.
    pub fn name(&self, key: &Key) -> Option<Option<Ino>> {
        let dentry = self.state.borrow().names.get(key).copied();
        dentry.filter(|dentry| self.host.now() < dentry.until).map(|dentry| dentry.ino)
    }

    pub fn attr(&self, ino: Ino) -> Option<Attr> {
        let cached = self.state.borrow().attrs.get(&ino).copied();
        cached.filter(|(_, until)| self.host.now() < *until).map(|(attr, _)| attr)
    }

    pub fn learn_name(&self, key: Key, ino: Option<Ino>, until: Option<Time>) {
        self.state.borrow_mut().names.insert(key, Dentry { ino, until: until.unwrap_or_default() });
    }

    pub fn learn_attr(&self, attr: Attr, until: Option<Time>) {
        self.state.borrow_mut().attrs.insert(attr.ino, (attr, until.unwrap_or_default()));
    }

    pub fn end(&self, ino: Ino) -> Option<u64> {
        self.state.borrow().ends.get(&ino).copied()
    }

    pub fn refreshes(&self) -> u64 {
        self.state.borrow().refreshes
    }

    pub fn raise_end(&self, ino: Ino, to: u64) {
        let ends = &mut self.state.borrow_mut().ends;
        ends.insert(ino, ends.get(&ino).map_or(to, |end| to.max(*end)));
    }

    pub fn drop_attr(&self, ino: Ino) {
        self.state.borrow_mut().attrs.remove(&ino);
    }

    /// Drops the name, and the attributes of what it meant.
    pub fn unlink(&self, key: &Key) {
        let dentry = self.state.borrow_mut().names.remove(key);
        dentry.and_then(|dentry| dentry.ino).into_iter().for_each(|ino| self.drop_attr(ino));
    }

    pub fn begin_rename(&self, from: &Key, to: &Key) {
        let state = &mut *self.state.borrow_mut();
        for (source, target) in [(from, to), (to, from)] {
            state.incoming.extend(state.names.get(source).map(|d| (target.clone(), d.until)));
        }
    }

    /// `moves` says which inode came to each of the two names, if the rename succeeded.
    pub fn end_rename(&self, from: &Key, to: &Key, moves: Option<[Option<Ino>; 2]>) {
        let state = &mut *self.state.borrow_mut();
        let [from_is_open, to_is_open] = [from, to].map(|key| state.incoming.remove(key).is_some());
        let Some([to_from, to_to]) = moves else { return };
        let (to_from, to_to) = (to_from.filter(|_| from_is_open), to_to.filter(|_| to_is_open));
        let (old_from, old_to) = (state.names.remove(from), state.names.remove(to));
        for (key, dentry, came) in [(from, old_to, to_from), (to, old_from, to_to)] {
            // The adapter drops a dentry that turns out to have been stale.
            let dentry = dentry.filter(|dentry| came.is_some() && dentry.ino == came);
            state.names.extend(dentry.map(|dentry| (key.clone(), dentry)));
        }
    }

    /// As lookups and listings hold a directory.
    pub async fn lock_shared(&self, ino: Ino) -> Permit {
        self.gate(ino).enter(1).await
    }

    /// As changes hold a directory, and writes a file.
    pub async fn lock(&self, ino: Ino) -> Permit {
        self.gate(ino).enter(u64::MAX).await
    }

    fn gate(&self, ino: Ino) -> Gate {
        let locks = &mut self.state.borrow_mut().locks;
        locks.entry(ino).or_insert_with(|| Gate::new(u32::MAX.into())).clone()
    }

    fn forget_where(
        &self,
        attr: impl Fn(Ino) -> bool + 'static,
        name: impl Fn(&Key, bool) -> bool,
    ) -> LocalBoxFuture<'static, ()> {
        let (state, now) = (self.state.borrow(), self.host.now());
        if state.are_recalls_stuck {
            return Box::pin(std::future::pending());
        }
        let names = state.names.iter().map(|(key, d)| (key, d.ino.is_none(), d.until));
        let incoming = state.incoming.iter().map(|(key, until)| (key, false, *until));
        let doomed: Vec<_> = names
            .chain(incoming)
            .filter(|(key, absent, until)| *until > now && name(key, *absent))
            .map(|(key, _, until)| self.clone().forget_name(key.clone(), until))
            .collect();
        let this = self.clone();
        Box::pin(async move {
            this.host.sleep(Duration::from_micros(this.host.random_below(NOTIFY_MICROS))).await;
            this.state.borrow_mut().attrs.retain(|ino, _| !attr(*ino));
            join_all(doomed).await;
        })
    }

    /// The lock's holder may be waiting for this very recall. So after a while the adapter bars the
    /// directory: no walk reaches the name any more, even if a rename in flight brings it there.
    async fn forget_name(self, key: Key, until: Time) {
        let limit = until.min(self.host.now() + BAR_AFTER);
        let _lock = race(self.lock(key.0), self.host.sleep_until(limit)).await;
        let state = &mut *self.state.borrow_mut();
        state.names.remove(&key);
        state.incoming.remove(&key);
    }
}

impl baton_client::Kernel for KernelCache {
    fn files(&self) -> Vec<Ino> {
        self.state.borrow().held.clone()
    }

    fn let_go(&self, mut inos: Vec<Ino>) -> LocalBoxFuture<'static, Vec<Ino>> {
        inos.retain(|ino| self.state.borrow().held.contains(ino));
        Box::pin(std::future::ready(inos))
    }

    fn is_in_use(&self, ino: Ino, what: Use) -> LocalBoxFuture<'static, bool> {
        Box::pin(std::future::ready(self.state.borrow().uses.contains(&(ino, what))))
    }

    fn raise_size(&self, attr: Attr) -> LocalBoxFuture<'static, bool> {
        let end = self.end(attr.ino).inspect(|_| self.raise_end(attr.ino, attr.size));
        Box::pin(std::future::ready(end.is_some()))
    }

    /// There are no pages in this model, and it does not fetch the size.
    fn refresh(&self, ino: Ino) -> LocalBoxFuture<'static, Result<(), baton_wire::Errno>> {
        self.state.borrow_mut().ends.remove(&ino);
        self.state.borrow_mut().refreshes += 1;
        let Some(stuck) = self.state.borrow().stuck_refreshes.clone() else {
            return Box::pin(std::future::ready(Ok(())));
        };
        stuck.update(|stuck| stuck + 1);
        Box::pin(std::future::pending())
    }

    fn may_have_unowned_pages(&self, _: Ino) -> bool {
        let state = self.state.borrow();
        state.needs_windows || state.stuck_refreshes.is_some()
    }

    fn forget(&self, tokens: Vec<Token>) -> LocalBoxFuture<'static, ()> {
        let inodes = tokens.clone();
        self.forget_where(
            move |ino| inodes.contains(&Token::Inode(ino)),
            |(dir, name), absent| {
                tokens.contains(&Token::Name(*dir, name.clone()))
                    || absent && tokens.contains(&Token::Inode(*dir))
            },
        )
    }

    fn changed(&self, ino: Ino) {
        self.drop_attr(ino);
    }

    fn push(&self, ino: Ino, _: Lasting) -> LocalBoxFuture<'static, ()> {
        let state = self.state.borrow();
        match state.pushes_take {
            _ if state.only_slow_push.is_some_and(|it| it != ino) => Box::pin(async {}),
            Duration::ZERO => Box::pin(async {}),
            delay => Box::pin(self.host.sleep(delay)),
        }
    }

    fn has_open_files(&self) -> bool {
        self.state.borrow().needs_windows
    }

    fn forget_all(&self, shard: Option<ShardId>) -> LocalBoxFuture<'static, ()> {
        let covers = move |ino: Ino| shard.is_none_or(|shard| ino.shard() == shard);
        self.forget_where(covers, |(dir, _), _| covers(*dir))
    }
}
