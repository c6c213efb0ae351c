//! Granting shared locks without asking, as for the queries of a database that nobody writes.
//!
//! A mount that keeps taking them gets a [token](Lock::token), which is a shared lock on the whole file. While it has
//! that, none of its programs' locks of that family is in the log. To give it back it logs those that are held just
//! then, which nothing can be in the way of, and unlocks it. So they last as long as the session, like any others.

use std::{
    rc::{Rc, Weak},
    time::Duration,
};

use baton_host::Time;
use baton_wire::{
    Errno, Ino, SessionId,
    fs::{Lock, LockFamily, LockMode},
    shard::{Change, Handoff},
    token::RecallLockToken,
};

use crate::{
    Client, Result, files::File, locks::without, patience::Patience, recall::ANSWER_WITHIN,
};

/// So many shared locks in a row are logged before the token is asked for.
const LOGGED_FIRST: u32 = 8;
/// It is not asked for this long after an exclusive lock, a recall or a refusal.
const CONTENDED_FOR: Duration = Duration::from_secs(5);
/// It goes back after one such period with no call, since its holder's death would keep writers waiting.
const IDLE: Duration = Duration::from_secs(2);
/// The most ranges that are held under it. Each is a commit when it goes back.
const GRANTED_MAX: usize = 64;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct LockToken {
    state: State,
    shared_in_a_row: u32,
    contended_until: Time,
    /// How often it has been got.
    terms: u64,
}

#[derive(Default)]
enum State {
    #[default]
    Absent,
    /// It is being got or given back, and calls wait for that.
    Moving,
    Held(Held),
}

struct Held {
    session: SessionId,
    family: LockFamily,
    /// What the log would have. A grant is here before its call has ended.
    granted: Vec<Lock>,
    is_used: bool,
}

impl Held {
    fn set(&mut self, lock: Lock) {
        let rest = |old: Lock| {
            let range = [(old.start, old.end)];
            let left = match old.owner == lock.owner {
                true => without(&range, (lock.start, lock.end)),
                false => range.to_vec(),
            };
            left.into_iter().map(move |(start, end)| Lock { start, end, ..old })
        };
        self.granted = self.granted.iter().copied().flat_map(rest).collect();
        self.granted.extend((lock.mode == LockMode::Shared).then_some(lock));
        self.is_used = true;
    }
}

impl LockToken {
    fn note_contention(&mut self, now: Time) {
        (self.shared_in_a_row, self.contended_until) = (0, now + CONTENDED_FOR);
    }
}

impl File {
    pub(crate) fn may_have_lock_token(&self) -> bool {
        !matches!(self.lock_token.borrow().state, State::Absent)
    }

    fn is_lock_token_moving(&self) -> bool {
        matches!(self.lock_token.borrow().state, State::Moving)
    }

    fn land_lock_token(&self, state: State) {
        self.lock_token.borrow_mut().state = state;
        self.changed.notify();
    }
}

impl Client {
    /// Carries out a request, whose [call](crate::handoff::LockCall) has begun. False if it is for the shard, and then
    /// the log has all of this mount's locks of that family until the call ends.
    pub(crate) async fn lock_under_token(
        &self,
        session: SessionId,
        file: &Rc<File>,
        lock: Lock,
    ) -> Result<bool> {
        match lock.mode {
            LockMode::Exclusive => file.lock_token.borrow_mut().note_contention(self.0.host.now()),
            LockMode::Shared => {
                let in_a_row = &mut file.lock_token.borrow_mut().shared_in_a_row;
                *in_a_row = in_a_row.saturating_add(1);
            }
            LockMode::Unlock => {}
        }
        if lock.mode == LockMode::Shared && self.is_worth_a_lock_token(file) {
            Box::pin(self.get_lock_token(session, file, lock.family)).await?;
        }
        loop {
            self.await_lock_token(file).await?;
            match &mut file.lock_token.borrow_mut().state {
                State::Held(held) if held.family == lock.family => {
                    // Only inside the window is the session sure not to have expired.
                    if lock.mode != LockMode::Exclusive
                        && held.session == session
                        && self.session_is(session)
                        && self.window().is_some()
                        && held.granted.len() < GRANTED_MAX
                    {
                        held.set(lock);
                        return Ok(true);
                    }
                }
                _ => return Ok(false),
            }
            self.give_lock_token_back(file);
        }
    }

    fn is_worth_a_lock_token(&self, file: &File) -> bool {
        let LockToken { state, shared_in_a_row, contended_until, .. } = &*file.lock_token.borrow();
        matches!(state, State::Absent)
            && *shared_in_a_row > LOGGED_FIRST
            && *contended_until <= self.0.host.now()
            && self.0.host.level().get() >= Lock::TOKENS_LEVEL
            && self.window().is_some()
            && file.locks.borrow().is_clean()
            && file.lock_calls.borrow().count() == 1
            && !self.0.waiters.borrow().has_inherited()
    }

    async fn get_lock_token(
        &self,
        session: SessionId,
        file: &Rc<File>,
        family: LockFamily,
    ) -> Result<()> {
        file.lock_token.borrow_mut().state = State::Moving;
        let held = Held { session, family, granted: Vec::new(), is_used: true };
        match self.log_lock(session, file.ino, Lock::token(family)).await {
            Ok(()) => {
                file.land_lock_token(State::Held(held));
                file.lock_token.borrow_mut().terms += 1;
                let term = file.lock_token.borrow().terms;
                self.spawn(|client| client.give_back_when_idle(Rc::downgrade(file), term));
            }
            // It may have been granted.
            Err(Errno::IO) => {
                self.spawn(|client| client.return_lock_token(file.clone(), held));
                return Err(Errno::IO);
            }
            Err(_) => {
                file.lock_token.borrow_mut().note_contention(self.0.host.now());
                file.land_lock_token(State::Absent);
            }
        }
        Ok(())
    }

    async fn give_back_when_idle(self, file: Weak<File>, term: u64) {
        loop {
            self.0.host.sleep(IDLE).await;
            let Some(file) = file.upgrade() else { return };
            let is_used = match &mut *file.lock_token.borrow_mut() {
                LockToken { state: State::Held(held), terms, .. } if *terms == term => {
                    std::mem::take(&mut held.is_used)
                }
                _ => return,
            };
            if !is_used {
                return self.give_lock_token_back(&file);
            }
        }
    }

    async fn await_lock_token(&self, file: &File) -> Result<()> {
        let mut patience = Patience::new(self);
        while file.is_lock_token_moving() {
            patience.wait(&file.changed, "the file's lock token").await?;
        }
        Ok(())
    }

    /// Waits until the log has all the locks that this mount has granted so far.
    pub(crate) async fn end_lock_token(&self, file: &Rc<File>) -> Result<()> {
        while file.may_have_lock_token() {
            file.lock_token.borrow_mut().note_contention(self.0.host.now());
            self.give_lock_token_back(file);
            self.await_lock_token(file).await?;
        }
        Ok(())
    }

    /// Starts to, if it is held.
    pub(crate) fn give_lock_token_back(&self, file: &Rc<File>) {
        let state = &mut file.lock_token.borrow_mut().state;
        match std::mem::replace(state, State::Moving) {
            State::Held(held) => self.spawn(|client| client.return_lock_token(file.clone(), held)),
            other => *state = other,
        }
    }

    async fn return_lock_token(self, file: Rc<File>, Held { session, family, granted, .. }: Held) {
        let ino = file.ino;
        let log = async |lock| {
            while self.session_is(session)
                && matches!(self.log_lock(session, ino, lock).await, Err(error) if error != Errno::STALE)
            {
                self.0.host.sleep(RETRY_PAUSE).await;
            }
        };
        futures::future::join_all(granted.into_iter().map(log)).await;
        log(Lock { mode: LockMode::Unlock, ..Lock::token(family) }).await;
        file.land_lock_token(State::Absent);
    }

    async fn log_lock(&self, session: SessionId, ino: Ino, lock: Lock) -> Result<()> {
        let change = Change::Lock { ino, lock, wait: false, handoff: Handoff::default() };
        self.finish(self.begin(session, ino.shard(), Vec::new()), change).await?.outcome.map(drop)
    }

    pub(crate) async fn on_recall_lock_token(
        self,
        RecallLockToken { session, ino, family }: RecallLockToken,
    ) {
        if !self.session_is(session) {
            return;
        }
        let file = self.file(ino);
        // A stray copy of a request that was refused may have got it.
        if !file.may_have_lock_token() {
            let held = Held { session, family, granted: Vec::new(), is_used: false };
            file.land_lock_token(State::Moving);
            self.spawn(|client| client.return_lock_token(file.clone(), held));
        }
        let _is_asked_again = self.0.host.timeout(ANSWER_WITHIN, self.end_lock_token(&file)).await;
    }
}
