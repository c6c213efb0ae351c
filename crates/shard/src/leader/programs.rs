//! `ETXTBSY` across mounts: no file is run on one while it is open for writing on another.
//!
//! A mount counts its own use first, and then has the leader ask those that may have the other use. So
//! of two that race, at least one finds the other. Nothing is logged, and a silent mount is revoked as for a change.
//!
//! A whole farm runs one program, or appends to one log. So the leader remembers who has said no, and callers share
//! each round of questions. A mount is asked again only once it has itself asked for that use, or has named the file
//! as open, since one that was out of touch has not been asked.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use baton_host::{Map, Set};
use baton_wire::{
    Errno, Ino, SessionId,
    shard::{Detail, Refusal},
    token::{InUse, Use},
};
use futures::future::join_all;

use super::{Leader, waits::Flights};

const REMEMBERED_MAX: usize = 16 * 1024;

#[derive(Default)]
pub struct Programs {
    /// Forgetting one costs only a round.
    users: RefCell<Map<(Ino, Use), Rc<Users>>>,
    /// By [`Users::serial`]. Each gives the mounts that said yes.
    rounds: Flights<u64, Rc<[SessionId]>>,
    /// The same for one caller, so that its retry need not begin again.
    checks: Flights<(u64, SessionId), Check>,
    /// Each holder of the write token asks afresh, since a mount can become a writer without a word.
    checks_to_buffer: Flights<(Ino, SessionId), bool>,
}

/// The mounts that may have one use of a file.
struct Users {
    ino: Ino,
    what: Use,
    serial: u64,
    /// The file's. A writer asks only if the file is executable, so what is known of writers ends with it.
    version: u64,
    /// With the serial at which each was last added.
    sessions: RefCell<BTreeMap<SessionId, u64>>,
}

#[derive(Clone, Copy)]
struct Check {
    /// A serial from before any of its questions.
    began: u64,
    is_busy: bool,
}

impl Users {
    fn may_include_other_than(&self, session: SessionId) -> bool {
        self.sessions.borrow().keys().any(|it| *it != session)
    }
}

impl Leader {
    /// The session may have that use of the file from now on.
    pub(super) fn note_use(&self, session: SessionId, ino: Ino, what: Use) {
        if let Some(users) = self.programs.users.borrow().get(&(ino, what)) {
            users.sessions.borrow_mut().insert(session, self.tokens.borrow_mut().next_serial());
        }
    }

    pub(super) async fn admit_use(
        self: &Rc<Self>,
        session: SessionId,
        ino: Ino,
        what: Use,
    ) -> Result<Result<Detail, Errno>, Refusal> {
        self.ready().await?;
        let is_busy = if what == Use::Buffer {
            let check = self.clone().has_other_writer(ino, session);
            self.programs.checks_to_buffer.join_or_start(self, (ino, session), check).await?
        } else {
            self.note_use(session, ino, what);
            self.has_other_user(self.users_of(ino, what.other()), session).await?
        };
        Ok(if is_busy { Err(Errno::TXTBSY) } else { Ok(Detail::Done) })
    }

    /// A user that asks after this call has begun finds the caller.
    async fn has_other_user(
        self: &Rc<Self>,
        users: Rc<Users>,
        caller: SessionId,
    ) -> Result<bool, Refusal> {
        let arrived = self.tokens.borrow_mut().next_serial();
        while users.may_include_other_than(caller) {
            let (key, check) =
                ((users.serial, caller), self.clone().check_use(users.clone(), caller));
            let check = self.programs.checks.join_or_start(self, key, check).await?;
            if check.is_busy || check.began > arrived {
                return Ok(check.is_busy);
            }
        }
        Ok(false)
    }

    async fn check_use(
        self: Rc<Self>,
        users: Rc<Users>,
        caller: SessionId,
    ) -> Result<Check, Refusal> {
        let (began, rounds) = (self.tokens.borrow_mut().next_serial(), &self.programs.rounds);
        // The round under way may have found a user that had gone before this call began, or missed a new one.
        rounds.landed(users.serial).await;
        let found =
            rounds.join_or_start(&self, users.serial, self.clone().ask_users(users)).await?;
        Ok(Check { began, is_busy: found.iter().any(|it| *it != caller) })
    }

    fn users_of(&self, ino: Ino, what: Use) -> Rc<Users> {
        let version = self.records().inode(ino).map_or(0, |inode| inode.attr.version);
        let mut all = self.programs.users.borrow_mut();
        if let Some(users) = all.get(&(ino, what))
            && (what == Use::Run || users.version == version)
        {
            return users.clone();
        }
        if all.len() >= REMEMBERED_MAX {
            all.clear();
        }
        let serial = self.tokens.borrow_mut().next_serial();
        let openers = self.possible_openers(ino, what).into_iter().map(|it| (it, serial));
        let sessions = RefCell::new(openers.collect());
        let users = Rc::new(Users { ino, what, serial, version, sessions });
        all.insert((ino, what), users.clone());
        users
    }

    async fn ask_users(self: Rc<Self>, users: Rc<Users>) -> Result<Rc<[SessionId]>, Refusal> {
        let serial = self.tokens.borrow_mut().next_serial();
        // One that is known to have closed the file must not be waited for if it has died.
        let mut asked = self.possible_openers(users.ino, users.what);
        asked.retain(|it| users.sessions.borrow().contains_key(it));
        let found = self.ask_about_use(asked, users.ino, users.what).await;
        users.sessions.borrow_mut().retain(|it, added| *added > serial || found.contains(it));
        Ok(found.into_iter().collect())
    }

    async fn has_other_writer(
        self: Rc<Self>,
        ino: Ino,
        caller: SessionId,
    ) -> Result<bool, Refusal> {
        let mut asked = self.possible_openers(ino, Use::Buffer);
        asked.remove(&caller);
        // A refusal is always safe, and each of the mounts that take turns would ask all the others.
        if self.demands.is_taken(ino) || self.heat.borrow().has_rivals(ino, self.host().now()) {
            return Ok(!asked.is_empty());
        }
        Ok(!self.ask_about_use(asked, ino, Use::Buffer).await.is_empty())
    }

    fn possible_openers(&self, ino: Ino, what: Use) -> Set<SessionId> {
        let watchers = self.watchers_of(ino, what == Use::Buffer);
        self.silent_openers(ino).into_iter().chain(watchers).collect()
    }

    /// Gives those that have the file open for that use.
    async fn ask_about_use(
        self: &Rc<Self>,
        sessions: Set<SessionId>,
        ino: Ino,
        what: Use,
    ) -> Set<SessionId> {
        let ask = async |session| {
            let (question, serial) =
                (InUse { session, ino, what }, self.tokens.borrow_mut().next_serial());
            let open = self.ask_to_refresh((ino, session), &question, serial).await;
            (!open.is_empty()).then_some(session)
        };
        join_all(sessions.into_iter().map(ask)).await.into_iter().flatten().collect()
    }
}
