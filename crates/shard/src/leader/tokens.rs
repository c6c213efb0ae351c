//! Who holds which read token. This is bookkeeping only: it sends nothing and reads no clock.
//!
//! The table may list a holder that has nothing any more, but never omits one that has (I4).

mod marks;
mod room;

use std::collections::{BTreeMap, BTreeSet};

use baton_host::Map;
use baton_wire::{Ino, NodeId, SessionId, fs::Name, shard::Header, token::Token};
use foldhash::fast::FixedState;
use indexmap::IndexMap;
use smallvec::SmallVec;

pub use self::room::Worth;
use self::{
    marks::{Mark, Marks},
    room::{TOKEN_WEIGHT, Victims},
};
use crate::state::draft::Footprint;

/// The sweep finishes the lap that it is on, and makes a whole one.
const LAPS: u8 = 2;

/// The session that makes a request, and the tokens that it keeps if the request changes them.
#[derive(Clone, Copy)]
pub struct Sender {
    pub session: SessionId,
    pub keeps: Keeps,
    /// A directory in which it only looks a name up. That does not show the directory's times.
    pub searches: Option<Ino>,
}

#[derive(Clone, Copy)]
pub enum Keeps {
    All,
    /// Those of one directory and its names.
    Within(Ino),
    Nothing,
}

impl Sender {
    pub fn keeping_all(session: SessionId) -> Self {
        Self { session, keeps: Keeps::All, searches: None }
    }

    /// Changes to a directory's other names show nothing of the directory, and nor do lookups of them.
    pub fn is_shown(&self, token: &Token, footprint: &Footprint) -> bool {
        matches!(token, Token::Name(..))
            || !footprint.changed.contains(token) && self.searches != Some(token.ino())
    }

    fn keeps(&self, token: &Token) -> bool {
        match (self.keeps, token) {
            (Keeps::All, _) => true,
            (Keeps::Within(dir), _) => token.ino() == dir,
            (Keeps::Nothing, _) => false,
        }
    }
}

#[derive(Clone, Copy)]
struct Holder {
    session: SessionId,
    /// Of its latest grant.
    serial: u64,
    /// A recall of that grant is under way.
    recalled: bool,
    worth: Worth,
}

#[derive(Default)]
struct SessionState {
    done_below: u64,
    abandoned_below: u64,
    seen_below: u64,
    /// Its grants up to this serial are void. They are left for the sweep to remove.
    void_through: u64,
    /// Its grants in the table, void or not.
    held: usize,
    /// By the number of the change.
    ahead: BTreeMap<u64, Ahead>,
}

/// What a session kept through one change.
struct Ahead {
    /// The change comes after this index in the log.
    after: u64,
    tokens: Vec<Token>,
    /// Its marks among the telltales and traces.
    telltales: Vec<Token>,
}

pub struct TokenTable {
    /// The leader's own.
    node: NodeId,
    /// In grants of tokens that have another holder.
    capacity: usize,
    count: usize,
    serial: u64,
    /// Each list is sorted by session.
    holders: IndexMap<Token, SmallVec<[Holder; 1]>, FixedState>,
    /// Of those, the names that the mount on the leader's own node holds.
    names_here: BTreeSet<(Token, SessionId)>,
    /// Tokens that must not be granted, and how many requests say so.
    pins: Map<Token, usize>,
    /// Tokens that a session kept through its own change, which its caches may not show yet.
    ahead: Marks,
    /// The inodes that such a change linked, unlinked or moved, and their names if it kept a link count.
    /// They show that it has happened, so they stand for all that it kept, held or not.
    telltales: Marks,
    /// Of those, the names that the mount on the leader's own node has marked.
    telltale_names_here: Marks,
    /// The same for all the names that it changed, and for their directories, whose times and link
    /// counts show that. But other changes in those directories need not wait.
    traces: Marks,
    sessions: Map<SessionId, SessionState>,
    /// The sweep goes on below this. It runs backwards, since a removal moves the last token down.
    swept: usize,
    /// How often it must yet reach the end of the table, to have met every void grant.
    laps_due: u8,
    victims: Victims,
    evicted_in_lap: usize,
}

impl TokenTable {
    pub fn new(node: NodeId, tokens: usize) -> Self {
        let (holders, pins, ahead, telltales, sessions, swept) = Default::default();
        Self {
            node,
            names_here: BTreeSet::new(),
            traces: Marks::default(),
            telltale_names_here: Marks::default(),
            capacity: tokens * TOKEN_WEIGHT,
            count: 0,
            serial: 0,
            laps_due: 0,
            victims: Victims::default(),
            evicted_in_lap: 0,
            holders,
            pins,
            ahead,
            telltales,
            sessions,
            swept,
        }
    }

    pub fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Takes note of a header. Gives whether the session has caught up with some change.
    pub fn hear(&mut self, header: &Header) -> bool {
        let state = self.sessions.entry(header.session).or_default();
        state.done_below = state.done_below.max(header.done_below);
        state.abandoned_below = state.abandoned_below.max(header.abandoned_below);
        state.seen_below = state.seen_below.max(header.seen_below);
        let (session, mut has_caught_up) = (header.session, false);
        while let Some(first) = state.ahead.first_entry().filter(|e| *e.key() < state.seen_below) {
            let (seq, Ahead { tokens, telltales, .. }) = first.remove_entry();
            for token in &telltales {
                self.telltales.remove(token, session, [seq; 2]);
                self.telltale_names_here.remove(token, session, [seq; 2]);
                self.traces.remove(token, session, [seq; 2]);
            }
            for token in &tokens {
                has_caught_up |= self.ahead.remove(token, session, [seq; 2]);
            }
        }
        has_caught_up
    }

    /// The session no longer waits for this change, so it would not keep its caches in step.
    pub fn is_abandoned(&self, session: SessionId, seq: u64, is_buffered: bool) -> bool {
        self.sessions.get(&session).is_some_and(|state| {
            seq < state.done_below.max(state.seen_below)
                || seq < state.abandoned_below && !is_buffered
        })
    }

    /// Every session that has been heard from and not dropped.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.keys().copied()
    }

    pub fn pin(&mut self, token: Token) {
        *self.pins.entry(token).or_default() += 1;
    }

    pub fn unpin(&mut self, token: &Token) {
        match self.pins.get_mut(token) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.pins.remove(token)),
        }
    }

    pub fn can_grant(&self, token: &Token, session: SessionId, worth: Worth) -> bool {
        self.has_room(token, session, worth)
            && !self.pins.contains_key(token)
            && self.shows_nothing_ahead(token, session)
    }

    /// How many requests keep the token from being granted.
    pub fn pins(&self, token: &Token) -> usize {
        self.pins.get(token).copied().unwrap_or(0)
    }

    /// Whether its value shows no change that another session's caches may yet lack.
    pub fn shows_nothing_ahead(&self, token: &Token, session: SessionId) -> bool {
        self.others_ahead(token, session).next().is_none()
            && self.betrayed_by(token, session).next().is_none()
            && self.behind_traces(token, session).next().is_none()
    }

    /// Records a grant. The caller has asked [`Self::can_grant`], unless the session is bound to
    /// cache the value anyway.
    pub fn grant(&mut self, token: Token, session: SessionId, serial: u64, worth: Worth) {
        let holder = Holder { session, serial, recalled: false, worth };
        let state = self.sessions.entry(session).or_default();
        if session.node == self.node && matches!(token, Token::Name(..)) {
            self.names_here.insert((token.clone(), session));
        }
        let holders = self.holders.entry(token).or_default();
        match holders.binary_search_by_key(&session, |holder| holder.session) {
            Ok(at) => holders[at] = holder,
            Err(at) => {
                holders.insert(at, holder);
                self.count += 1;
                state.held += 1;
            }
        }
    }

    /// The session no longer has the token, unless it was granted again after `serial`.
    pub fn give_back(&mut self, token: &Token, session: SessionId, serial: u64) {
        let Some(holders) = self.holders.get_mut(token) else { return };
        let Some(at) = position(holders, session).filter(|at| holders[*at].serial <= serial) else {
            return;
        };
        holders.remove(at);
        self.count -= 1;
        if let Some(state) = self.sessions.get_mut(&session) {
            state.held = state.held.saturating_sub(1);
        }
        if holders.is_empty() {
            self.holders.swap_remove(token);
        }
        if session.node == self.node {
            self.names_here.remove(&(token.clone(), session));
        }
        self.ahead.remove(token, session, [0, u64::MAX]);
    }

    /// All that the session was granted up to `serial` is void.
    pub fn void(&mut self, session: SessionId, serial: u64) {
        let state = self.sessions.entry(session).or_default();
        state.void_through = state.void_through.max(serial);
        self.laps_due = LAPS;
    }

    pub fn void_through(&self, session: SessionId) -> u64 {
        self.sessions.get(&session).map_or(0, |state| state.void_through)
    }

    pub fn holds(&self, token: &Token, session: SessionId) -> bool {
        let holders = self.holders.get(token).map_or(&[][..], SmallVec::as_slice);
        position(holders, session).is_some_and(|at| self.is_live(&holders[at]))
    }

    pub fn holders_of(&self, token: &Token) -> impl Iterator<Item = SessionId> {
        let holders = self.holders.get(token).into_iter().flatten();
        holders.filter(|holder| self.is_live(holder)).map(|holder| holder.session)
    }

    /// The sender's change number `seq` is about to be proposed, with the log applied up to
    /// `after`. The sender is ahead on what it keeps.
    ///
    /// A kernel that renames moves its cached name to the new one, lifetime and all. So the sender
    /// becomes a holder of both names if it has either cached, or either directory, or if the
    /// other name is on another shard. That also gives whoever sees either something to recall.
    pub fn keep(
        &mut self,
        sender: Sender,
        seq: u64,
        after: u64,
        footprint: &Footprint,
        rename: Option<Moves>,
    ) {
        let (session, changed) = (sender.session, &footprint.changed);
        let kept = || changed.iter().filter(|token| sender.keeps(token));
        let is_parent =
            |ino| changed.iter().any(|t| matches!(t, Token::Name(dir, _) if *dir == ino));
        let has_dentry = || kept().any(|t| is_parent(t.ino()) && self.holds(t, session));
        if rename.is_some_and(|moves| moves == Moves::Across || has_dentry()) {
            let serial = self.next_serial();
            let names = kept().filter(|token| matches!(token, Token::Name(..)));
            names.for_each(|name| self.grant(name.clone(), session, serial, Worth::Leaf));
        }
        let held: Vec<_> = kept().filter(|token| self.holds(token, session)).cloned().collect();
        if held.is_empty() {
            return;
        }
        // A token that would stand only for itself is covered by its own mark, which ends with it.
        let stands_for_more = |token: &Token| held.iter().any(|other| other != token);
        let is_child = |token: &Token| matches!(token, Token::Inode(ino) if !is_parent(*ino));
        // Whoever sees a name come or go knows that its inode's link count has changed.
        let keeps_count = footprint.relinked.iter().any(|ino| held.contains(&Token::Inode(*ino)));
        let is_telltale = |token: &&Token| match token {
            Token::Name(..) => keeps_count,
            _ => is_child(token) && stands_for_more(token),
        };
        let telltales: Vec<_> = changed.iter().filter(is_telltale).cloned().collect();
        let traces = changed.iter().filter(|token| !is_child(token));
        held.iter().for_each(|token| self.ahead.insert(token, (session, seq)));
        for token in &telltales {
            self.telltales.insert(token, (session, seq));
            if session.node == self.node && matches!(token, Token::Name(..)) {
                self.telltale_names_here.insert(token, (session, seq));
            }
        }
        traces.clone().for_each(|token| self.traces.insert(token, (session, seq)));
        let ahead = self.sessions.entry(session).or_default().ahead.entry(seq);
        let ahead = ahead.or_insert(Ahead { after, tokens: Vec::new(), telltales: Vec::new() });
        ahead.tokens.extend(held);
        ahead.telltales.extend(telltales.into_iter().chain(traces.cloned()));
    }

    /// The grants that must end before the sender's request may go on.
    pub fn obstacles(&self, sender: Sender, footprint: &Footprint) -> Vec<(SessionId, Token)> {
        let mut obstacles = Vec::new();
        for token in &footprint.changed {
            let spared = sender.keeps(token).then_some(sender.session);
            let holders = self.holders_of(token).filter(|session| Some(*session) != spared);
            obstacles.extend(holders.map(|session| (session, token.clone())));
        }
        // That a directory can be removed shows that its names have gone.
        let gone = footprint.relinked.iter().flat_map(|dir| self.names_ahead(*dir, sender.session));
        let gone: Vec<_> = gone.collect();
        for token in footprint.seen.iter().chain(&gone) {
            let holders = self.others_ahead(token, sender.session);
            obstacles.extend(holders.map(|session| (session, token.clone())));
        }
        for token in footprint.tokens().filter(|token| sender.is_shown(token, footprint)) {
            obstacles.extend(self.behind_traces(token, sender.session));
        }
        for token in footprint.tokens().chain(&gone) {
            obstacles.extend(self.betrayed_by(token, sender.session));
        }
        obstacles
    }

    /// If anyone is ahead, an index in the log that comes before all such changes.
    pub fn oldest_ahead(&self) -> Option<u64> {
        let changes = self.sessions.values().flat_map(|state| state.ahead.values());
        changes.map(|ahead| ahead.after).min()
    }

    /// The grants that anyone is still ahead on through changes that may be at this index or before.
    pub fn kept_before(&self, index: u64) -> Vec<(SessionId, Token)> {
        let changes = self.sessions.iter().flat_map(|(session, state)| {
            let early = state.ahead.iter().filter(|(_, ahead)| ahead.after < index);
            early.map(|(seq, _)| (*session, *seq))
        });
        changes.flat_map(|(session, seq)| self.kept_through(session, seq)).collect()
    }

    /// The grants that the session is still ahead on through one change.
    pub fn kept_through(&self, session: SessionId, seq: u64) -> Vec<(SessionId, Token)> {
        self.kept((session, seq)).collect()
    }

    fn kept(&self, mark @ (session, seq): Mark) -> impl Iterator<Item = (SessionId, Token)> {
        let ahead = self.sessions.get(&session).and_then(|state| state.ahead.get(&seq));
        let kept = ahead.into_iter().flat_map(|ahead| &ahead.tokens);
        kept.filter(move |token| self.ahead.on(token).binary_search(&mark).is_ok())
            .filter(move |token| self.holds(token, session))
            .map(move |token| (session, token.clone()))
    }

    /// What other sessions are ahead on through the changes that a name, or a directory's times, would show.
    pub fn behind_traces(
        &self,
        token: &Token,
        session: SessionId,
    ) -> impl Iterator<Item = (SessionId, Token)> {
        self.traces.by_others(token, session).flat_map(|mark| self.kept(mark))
    }

    /// The changes that a directory's times show, and that their senders may still be ahead on.
    pub fn changes_in(&self, dir: Ino) -> &[Mark] {
        self.traces.on(&Token::Inode(dir))
    }

    /// What those are ahead on. Changes of which nothing is kept any more are forgotten, so as not to be counted again.
    pub fn kept_in(&mut self, dir: Ino, changes: &[Mark]) -> Vec<(SessionId, Token)> {
        let mut kept = Vec::new();
        for &(session, seq) in changes {
            let grants = self.kept_through(session, seq);
            if grants.is_empty() {
                self.traces.remove(&Token::Inode(dir), session, [seq; 2]);
            }
            kept.extend(grants);
        }
        kept
    }

    /// The names in a directory that another session is ahead on, or that would betray one.
    pub fn names_ahead(&self, dir: Ino, session: SessionId) -> Vec<Token> {
        let held = self.ahead.on_names_in(dir).filter(|(name, (by, _))| self.holds(name, *by));
        let telltales = self.telltales.on_names_in(dir).filter(|(_, mark)| self.keeps_any(*mark));
        let others = held.chain(telltales).filter(|(_, (by, _))| *by != session);
        others.map(|(name, _)| name.clone()).collect()
    }

    fn keeps_any(&self, mark: Mark) -> bool {
        self.kept(mark).next().is_some()
    }

    /// Whether the mount on the leader's own node holds the inode or a name in it, or is ahead on
    /// something that the inode's attributes or names would betray.
    pub fn is_held_here(&self, ino: Ino) -> bool {
        let token = Token::Inode(ino);
        let names = self.telltale_names_here.on_names_in(ino).map(|(_, mark)| mark);
        let marks = [&self.telltales, &self.traces].map(|it| it.by_node(&token, self.node));
        self.holders_of(&token).any(|session| session.node == self.node)
            || self.names_held_here(ino).next().is_some()
            || names.chain(marks.into_iter().flatten()).any(|mark| self.keeps_any(mark))
    }

    /// That mount's names in a directory, unless their recall has begun.
    pub fn names_to_recall_here(&self, dir: Ino) -> Vec<(SessionId, Token)> {
        let is_new = |(name, session): &&_| self.recalled_from(name).all(|it| it != *session);
        let names = self.names_held_here(dir).take_while(is_new);
        names.map(|(name, session)| (*session, name.clone())).collect()
    }

    fn names_held_here(&self, dir: Ino) -> impl Iterator<Item = &(Token, SessionId)> {
        let first = (Token::Name(dir, Name(Default::default())), SessionId::default());
        let names = self.names_here.range(first..).take_while(move |(name, _)| name.ino() == dir);
        names.filter(|(name, session)| self.holds(name, *session))
    }

    pub fn recalled_from(&self, token: &Token) -> impl Iterator<Item = SessionId> {
        let holders = self.holders.get(token).into_iter().flatten();
        holders
            .filter(|holder| holder.recalled && self.is_live(holder))
            .map(|holder| holder.session)
    }

    pub fn is_recalled(&self, token: &Token, session: SessionId) -> bool {
        let holders = self.holders.get(token).map_or(&[][..], SmallVec::as_slice);
        position(holders, session)
            .is_some_and(|at| holders[at].recalled && self.is_live(&holders[at]))
    }

    /// Notes that a grant is being recalled. Gives false if it was already.
    pub fn start_recall(&mut self, token: &Token, session: SessionId) -> bool {
        let Some(holders) = self.holders.get_mut(token) else { return false };
        position(holders, session)
            .is_some_and(|at| !std::mem::replace(&mut holders[at].recalled, true))
    }

    /// Forgets the sessions that can no longer use anything that they were granted.
    pub fn drop_sessions(&mut self, is_gone: impl Fn(SessionId) -> bool) {
        let before = self.sessions.len();
        self.sessions.retain(|session, _| !is_gone(*session));
        if self.sessions.len() < before {
            self.laps_due = LAPS;
            let here = &mut self.telltale_names_here;
            for marks in [&mut self.ahead, &mut self.telltales, here, &mut self.traces] {
                marks.retain_sessions(|session| self.sessions.contains_key(session));
            }
        }
    }

    fn is_live(&self, holder: &Holder) -> bool {
        self.sessions.get(&holder.session).is_some_and(|state| holder.serial > state.void_through)
    }

    fn others_ahead(&self, token: &Token, session: SessionId) -> impl Iterator<Item = SessionId> {
        let others = self.ahead.by_others(token, session).map(|(other, _)| other);
        others.filter(|other| self.holds(token, *other))
    }

    /// What other sessions are ahead on through the changes that this token would show.
    fn betrayed_by(
        &self,
        token: &Token,
        session: SessionId,
    ) -> impl Iterator<Item = (SessionId, Token)> {
        self.telltales.by_others(token, session).flat_map(|mark| self.kept(mark))
    }
}

/// Where a rename's two names are.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Moves {
    Within,
    Across,
}

fn position(holders: &[Holder], session: SessionId) -> Option<usize> {
    holders.binary_search_by_key(&session, |holder| holder.session).ok()
}
