//! Puts an answer together from the state at one instant, and grants the tokens that ride on it.

use baton_host::Time;
use baton_wire::{
    Errno, Ino, Level, SessionId,
    fs::{Entry, INLINE_MAX, Kind, Layout, Name},
    shard::{Answer, Binding, Detail, Facts, Listed, Page, View},
    token::{Forfeits, Stamp, Token},
};

use super::Leader;
use crate::state::{inode::Inode, records::Records};

/// A file with more extents than this gets its layout only by asking for it.
const SMALL_LAYOUT_EXTENTS: u64 = 16;
/// The most inline bytes that one answer carries unasked.
const UNASKED_INLINE_MAX: u64 = 256 * 1024;

/// It must be finished without yielding, so that its stamp orders it against every recall.
pub struct Report<'a> {
    leader: &'a Leader,
    records: Records<'a>,
    session: SessionId,
    may_grant: bool,
    pub heeds_heat: bool,
    /// An earlier report for this request was thrown away, so the session lacks what that granted.
    pub follows_unsent: bool,
    /// A page is to grant nothing for its entries.
    pub names_only: bool,
    /// Files in contended directories get no layout, since they are seldom read back at once.
    pub is_sparing: bool,
    pub answers_change: bool,
    answers_read: bool,
    serial: u64,
    now: Time,
    inline_left: u64,
    facts: Facts,
    /// What would have been granted, but for a promise to withhold it.
    pub withheld: Vec<Ino>,
}

impl<'a> Report<'a> {
    pub fn new(leader: &'a Leader, session: SessionId, may_grant: bool) -> Self {
        let now = leader.host().now();
        Self {
            leader,
            records: leader.records(),
            session,
            may_grant,
            heeds_heat: true,
            follows_unsent: false,
            names_only: false,
            is_sparing: false,
            answers_change: false,
            answers_read: false,
            serial: leader.tokens.borrow_mut().next_serial(),
            now,
            inline_left: UNASKED_INLINE_MAX,
            facts: Facts::default(),
            withheld: Vec::new(),
        }
    }

    pub fn finish(self, outcome: Result<Detail, Errno>) -> Answer {
        let stamp = Stamp { term: self.leader.term, serial: self.serial };
        let (expiry, now) = (self.records.expiries().fenced, self.leader.host().wall_clock());
        Answer { stamp, expiry, now, outcome, facts: self.facts }
    }

    /// Adds the view of an inode that the request is about.
    pub fn view(&mut self, inode: &Inode) {
        let granted = self.grant_inode(inode);
        let layout = match inode.attr.kind {
            Kind::Symlink => Some(self.records.layout(inode, 0, u64::MAX)),
            _ => self.small_layout(inode, granted),
        };
        self.push_view(inode, layout, granted);
    }

    pub fn view_despite_heat(&mut self, dir: &Inode) {
        self.heeds_heat = dir.attr.kind != Kind::Dir;
        self.view(dir);
    }

    pub fn view_for_read(&mut self, inode: &Inode, offset: u64, len: u64) {
        self.answers_read = true;
        let granted = self.grant_inode(inode);
        let layout = match inode.attr.kind {
            Kind::Dir => Layout { from: offset, to: u64::MAX, extents: Vec::new() },
            // A writer's `open` and an `fsync` ask for one byte. Those of a shared log would get hundreds of records.
            _ if len == 1 && offset == 0 && !granted => {
                let extents = self.records.extents(inode.attr.ino, 0, 1, 1);
                Layout {
                    from: 0,
                    to: 1,
                    extents: extents.iter().filter_map(|it| it.clip(0, 1)).collect(),
                }
            }
            _ => self.records.layout(inode, offset, len),
        };
        self.push_view(inode, Some(layout), granted);
    }

    pub fn binding(&mut self, dir: &Inode, name: &Name, entry: Option<Entry>) {
        // An absent name in a busy directory is most likely about to be made.
        let is_worth_it = entry.is_some() || !self.is_contended(dir);
        let granted = is_worth_it && self.grant_name(dir, name);
        self.facts.names.push(Binding { dir: dir.attr.ino, name: name.clone(), entry, granted });
    }

    /// Whether a page of this directory would be granted, and would reveal nothing that has to be
    /// recalled first.
    pub fn is_quiet(&self, dir: &Inode) -> bool {
        let (ino, tokens) = (dir.attr.ino, self.leader.tokens.borrow());
        self.may_grant
            && !dir.is_in_doubt()
            && !self.is_contended(dir)
            && tokens.can_grant(&Token::Inode(ino), self.session)
            && tokens.names_ahead(ino, self.session).is_empty()
    }

    /// Adds up to `limit` entries, and the directory's own view.
    ///
    /// Even in a busy directory most entries are at rest, so they are granted. In a large one, which
    /// is listed again after every change, those that the session has already are left out.
    pub fn page(&mut self, dir: &Inode, after: u64, limit: usize) {
        self.note_reader(dir);
        self.view(dir);
        let mut found = self.records.entries(dir.attr.ino, after, limit + 1);
        let last = found.len() <= limit;
        found.truncate(limit);
        let may_omit = dir.parts > limit as u64 && !self.follows_unsent;
        self.is_sparing = dir.parts > limit as u64;
        let mut entries = Vec::with_capacity(found.len());
        for (name, entry) in found {
            if self.names_only {
                entries.push(Listed { name, entry, granted: false });
                continue;
            }
            let tokens = [Token::Name(dir.attr.ino, name.clone()), Token::Inode(entry.ino)];
            let [has_name, has_view] = tokens.map(|token| may_omit && self.holds(&token));
            let granted = !has_name && self.grant_name(dir, &name);
            if !has_view && self.may_grant && entry.ino.shard() == self.leader.shard {
                self.view_if_granted(entry.ino);
            }
            entries.push(Listed { name, entry, granted });
        }
        self.facts.page = Some(Page { dir: dir.attr.ino, after, entries, last });
    }

    fn push_view(&mut self, inode: &Inode, layout: Option<Layout>, granted: bool) {
        // A write token's number is its place in the log.
        let next = self.leader.group.applied() + 1;
        let write_floor = self.records.writer(inode).map_or(next, |writer| writer.number);
        let grants_access = !granted
            && inode.attr.kind == Kind::Dir
            && self.grant(inode, Token::Access(inode.attr.ino));
        let attr = inode.attr;
        self.leader.acquaint(&attr, self.session);
        let is_file = attr.kind == Kind::File;
        if is_file && !granted {
            self.leader.watchers.add(attr.ino, self.session, self.serial, false);
        }
        let version = if self.answers_change { u64::MAX } else { attr.content_version };
        let is_watched = is_file
            && (self.answers_change || self.answers_read)
            && self.leader.is_watched(attr.ino, self.session, version);
        let is_mapped = is_file && self.records.other_owner(attr.ino, self.session).is_some();
        let is_private = self.answers_change
            && self.leader.host().level().get() >= Level(7)
            && self.leader.is_private(&attr, self.session);
        let is_writer = || self.records.writer(inode).is_some_and(|it| it.session == self.session);
        let allowance = (self.answers_change && is_writer()).then(|| self.leader.allowance(inode));
        let counts_forfeits = self.leader.host().level().get() >= Forfeits::LEVEL;
        let view = View {
            attr,
            layout,
            granted,
            grants_access,
            write_floor,
            is_watched,
            is_mapped,
            has_appender: self.answers_change
                && self.leader.host().level().get() >= Level(8)
                && self.leader.has_appender(attr.ino, self.session),
            is_private,
            allowance: allowance.unwrap_or_default(),
            forfeits: (is_file && counts_forfeits).then(|| self.records.forfeits(inode)),
        };
        self.facts.views.push(view);
    }

    pub fn view_if_granted(&mut self, ino: Ino) {
        // The one that was looked up, if any, comes first.
        let is_there = self.facts.views.first().is_some_and(|view| view.attr.ino == ino);
        if !is_there
            && let Some(inode) = self.records.inode(ino)
            && self.leader.may_show(&inode)
            && self.grant_inode(&inode)
        {
            let layout = self.small_layout(&inode, true);
            self.push_view(&inode, layout, true);
        }
    }

    /// A layout is of use only to someone who may keep it.
    fn small_layout(&mut self, inode: &Inode, granted: bool) -> Option<Layout> {
        let is_small = inode.parts <= SMALL_LAYOUT_EXTENTS
            && inode.inline <= self.inline_left.min(INLINE_MAX as u64);
        let has_rivals = |(dir, _)| self.leader.heat.borrow().has_rivals(dir, self.now);
        let is_wanted = granted && !(self.is_sparing && inode.place.is_some_and(has_rivals));
        (is_wanted && is_small && matches!(inode.attr.kind, Kind::File | Kind::Symlink)).then(
            || {
                self.inline_left -= inode.inline;
                self.records.layout(inode, 0, u64::MAX)
            },
        )
    }

    fn grant_inode(&mut self, inode: &Inode) -> bool {
        self.leader.suspects.shown(inode);
        !inode.is_in_doubt()
            && self.records.other_writer(inode, self.session).is_none()
            && self.grant(inode, Token::Inode(inode.attr.ino))
    }

    fn grant_name(&mut self, dir: &Inode, name: &Name) -> bool {
        !dir.is_name_in_doubt(name.cookie())
            && self.grant(dir, Token::Name(dir.attr.ino, name.clone()))
    }

    /// `inode` is the token's own, or its directory.
    fn grant(&mut self, inode: &Inode, token: Token) -> bool {
        let (leader, ino) = (self.leader, inode.attr.ino);
        let is_due = self.may_grant
            && leader.tokens.borrow().can_grant(&token, self.session)
            && (!self.heeds_heat
                || leader.heat.borrow_mut().favours(&token, self.session, self.now));
        if !is_due {
            return false;
        }
        if matches!(token, Token::Inode(_)) && (self.heeds_heat || inode.attr.kind == Kind::Dir) {
            self.note_reader(inode);
        }
        // No promise covers permissions: a change to those waits for every mount.
        let is_covered = !matches!(token, Token::Access(_));
        if is_covered && leader.withholds(inode, self.session.node) && !cfg!(sabotage = "promise") {
            // One name is no reason to give up the promise for a contended directory.
            let heat = leader.heat.borrow();
            let is_worth_lifting = !heat.has_rivals(ino, self.now)
                || heat.is_read_here(ino, self.now)
                || self.session.node != leader.host().node();
            if is_worth_lifting && !self.withheld.contains(&ino) {
                self.withheld.push(ino);
            }
            return false;
        }
        leader.tokens.borrow_mut().grant(token, self.session, self.serial);
        true
    }

    fn note_reader(&self, inode: &Inode) {
        if self.session.node == self.leader.host().node() {
            self.leader.heat.borrow_mut().read_here(inode.attr.ino, self.now);
        }
    }

    fn holds(&self, token: &Token) -> bool {
        self.leader.tokens.borrow().holds(token, self.session)
    }

    fn is_contended(&self, dir: &Inode) -> bool {
        self.leader.heat.borrow().is_contended(&Token::Inode(dir.attr.ino), self.now)
    }
}
