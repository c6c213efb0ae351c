//! Puts an answer together from the state at one instant, and grants the tokens that ride on it.

use baton_host::Time;
use baton_wire::{
    Errno, Ino, Level, SessionId,
    fs::{Entry, INLINE_MAX, Kind, Layout, Name},
    premise,
    shard::{AccessList, Answer, Binding, Detail, Facts, Listed, Page, View},
    token::{Stamp, Token},
};

use super::{Leader, appends::Point, tokens::Worth};
use crate::state::{inode::Inode, records::Records};

/// A file with more extents than this gets its layout only by asking for it.
const SMALL_LAYOUT_EXTENTS: u64 = 16;
/// The most inline bytes that one answer carries unasked.
const UNASKED_INLINE_MAX: u64 = 256 * 1024;

/// The most distinct access control lists in one answer. Linux takes none that is larger than a page.
const ACCESS_LISTS_MAX: usize = 32;
const ACCESS_LIST_BYTES_MAX: usize = 4096;

/// It must be finished without yielding, so that its stamp orders it against every recall.
pub struct Report<'a> {
    leader: &'a Leader,
    records: Records<'a>,
    session: SessionId,
    may_grant: bool,
    pub heeds_heat: bool,
    /// It answers a query, and nothing that it shows is in doubt.
    pub may_lease: bool,
    /// An earlier report for this request was thrown away, so the session lacks what that granted.
    pub follows_unsent: bool,
    /// A page is to grant nothing for its entries.
    pub names_only: bool,
    /// Files in contended directories get no layout, since they are seldom read back at once.
    pub is_sparing: bool,
    /// No file gets one. A symlink still does, since it is nearly always followed.
    pub omits_layouts: bool,
    pub answers_change: bool,
    /// That change was to the content, and no append.
    pub wrote_in_place: bool,
    /// That change was an append, and left the file with this size.
    pub appended_to: Option<u64>,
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
            may_grant: may_grant && !leader.is_slow(session),
            heeds_heat: true,
            may_lease: false,
            follows_unsent: false,
            names_only: false,
            is_sparing: false,
            omits_layouts: false,
            answers_change: false,
            wrote_in_place: false,
            appended_to: None,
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
        let (expiry, now) = (self.leader.known_expiry(), self.leader.host().wall_clock());
        Answer { stamp, expiry, now, outcome, facts: self.facts }
    }

    /// Adds the view of an inode that the request is about.
    pub fn view(&mut self, inode: &Inode) {
        let granted = self.grant_inode(inode);
        let may_keep = granted || self.lease(inode, Token::Inode(inode.attr.ino));
        let layout = match inode.attr.kind {
            Kind::Symlink => Some(self.records.layout(inode, 0, u64::MAX)),
            _ => self.small_layout(inode, may_keep),
        };
        self.push_view(inode, layout, granted);
    }

    pub fn view_despite_heat(&mut self, dir: &Inode) {
        self.heeds_heat = dir.attr.kind != Kind::Dir;
        self.view(dir);
    }

    pub fn lend(&mut self, inode: &Inode) -> Detail {
        let is_lent = self.leader.may_lend(inode, self.session);
        (self.heeds_heat, self.omits_layouts) = (!is_lent, is_lent);
        self.view(inode);
        if is_lent && self.facts.views.iter().any(|it| it.granted) {
            self.leader.heat.borrow_mut().lent(inode.attr.ino);
            Detail::Lent
        } else {
            Detail::Done
        }
    }

    pub fn view_for_read(&mut self, inode: &Inode, offset: u64, len: u64) {
        self.answers_read = true;
        let granted = self.grant_inode(inode);
        if !granted {
            self.lease(inode, Token::Inode(inode.attr.ino));
        }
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
        let granted = is_worth_it && self.grant_name(dir, name, entry.as_ref());
        if !granted {
            self.lease(dir, Token::Name(dir.attr.ino, name.clone()));
        }
        self.facts.names.push(Binding { dir: dir.attr.ino, name: name.clone(), entry, granted });
    }

    /// Whether a page of this directory would be granted, and would reveal nothing that has to be
    /// recalled first.
    pub fn is_quiet(&self, dir: &Inode) -> bool {
        let (ino, tokens) = (dir.attr.ino, self.leader.tokens.borrow());
        self.may_grant
            && !dir.is_in_doubt()
            && !self.is_contended(dir)
            && tokens.can_grant(&Token::Inode(ino), self.session, Worth::Leaf)
            && tokens.names_ahead(ino, self.session).is_empty()
    }

    /// Adds up to `limit` entries, and the directory's own view.
    ///
    /// Even in a busy directory most entries are at rest, so they are granted. In a large one, which
    /// is listed again after every change, those that the session has already are left out.
    pub fn level(&self) -> Level {
        self.leader.host().level().get()
    }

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
            let granted = !has_name && self.grant_name(dir, &name, Some(&entry));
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
            && self.grant(inode, Token::Access(inode.attr.ino), Some(Kind::Dir));
        let attr = inode.attr;
        self.leader.acquaint(&attr, self.session);
        let is_file = attr.kind == Kind::File;
        if is_file && !granted {
            self.leader.add_watch(attr.ino, self.session, self.serial);
        }
        let asks_of_any = self.answers_change && !self.wrote_in_place;
        let version = if asks_of_any { u64::MAX } else { attr.content_version };
        let point = self.appended_to.map(Point::End);
        let point = point.or(self.answers_read.then_some(Point::Version(version)));
        let is_watched = is_file
            && (self.answers_change || self.answers_read)
            && self.leader.is_watched(attr.ino, self.session, version, point);
        let is_mapped = is_file
            && inode.owner.is_some()
            && self.records.other_owner(attr.ino, self.session).is_some();
        let is_private = self.answers_change && self.leader.is_private(&attr, self.session);
        let is_writer = || self.records.writer(inode).is_some_and(|it| it.session == self.session);
        let allowance = (self.answers_change && is_writer()).then(|| self.leader.allowance(inode));
        let view = View {
            attr,
            layout,
            granted,
            grants_access,
            write_floor,
            is_watched,
            is_mapped,
            has_appender: self.answers_change && self.leader.has_appender(attr.ino, self.session),
            is_private,
            allowance: allowance.unwrap_or_default(),
            forfeits: is_file.then(|| self.records.forfeits(inode)),
        };
        // Whoever has just changed a file is unlikely to have its permissions checked soon.
        if granted && attr.has_xattrs && !(is_file && self.answers_change) {
            self.add_access_list(inode);
        }
        self.facts.views.push(view);
    }

    /// For the view that comes next. Anybody but the owner would ask for it at the first check of permissions.
    fn add_access_list(&mut self, inode: &Inode) {
        if self.level() < baton_wire::acl::LEVEL {
            return;
        }
        let list = premise::access_list(&self.records.xattrs(inode)).cloned();
        let (lists, view) = (&mut self.facts.access_lists, self.facts.views.len() as u32);
        if let Some(same) = lists.iter_mut().find(|it| it.list == list) {
            same.views.push(view);
        } else if lists.len() < ACCESS_LISTS_MAX
            && list.as_ref().is_none_or(|it| it.len() <= ACCESS_LIST_BYTES_MAX)
        {
            lists.push(AccessList { list, views: vec![view] });
        }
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
        let is_omitted = self.omits_layouts && inode.attr.kind == Kind::File;
        let is_wanted =
            granted && !is_omitted && !(self.is_sparing && inode.place.is_some_and(has_rivals));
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
            && self.grant(inode, Token::Inode(inode.attr.ino), Some(inode.attr.kind))
    }

    fn grant_name(&mut self, dir: &Inode, name: &Name, entry: Option<&Entry>) -> bool {
        !dir.is_name_in_doubt(name.cookie())
            && self.grant(dir, Token::Name(dir.attr.ino, name.clone()), entry.map(|it| it.kind))
    }

    /// `inode` is the token's own, or its directory. `kind` is that of what the token leads to.
    fn grant(&mut self, inode: &Inode, token: Token, kind: Option<Kind>) -> bool {
        let worth = if kind == Some(Kind::Dir) { Worth::Path } else { Worth::Leaf };
        let (leader, ino) = (self.leader, inode.attr.ino);
        let is_due = self.may_grant
            && leader.tokens.borrow().can_grant(&token, self.session, worth)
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
        leader.tokens.borrow_mut().grant(token, self.session, self.serial, worth);
        true
    }

    /// Grants a short lease in place of a token that has been refused, if one is due.
    fn lease(&mut self, inode: &Inode, token: Token) -> bool {
        let length = (self.may_grant && self.may_lease)
            .then(|| self.leader.grant_short_lease((&token, inode), self.session, self.now));
        length.flatten().map(|length| self.facts.short_leases.push((token, length))).is_some()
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
