//! Borrowing the token of a shared log for one `open`, append and `close`.
//!
//! A contended file gets no token, so the walk to it, the check of permissions, the `open` and an `fsync` would each ask
//! the leader. A mount that has appended to it borrows the token at its next look instead, and returns it unasked.
//!
//! While appends overlap there is no loan. A mount that is shown the log then counts as its reader until the `open`, and
//! each append would wait for all that are on their way to one. So a look that is part of an `open` for writing says so.

use std::{collections::VecDeque, time::Duration};

use baton_host::{Set, Time};
use baton_wire::{
    Ino, Level,
    fs::Name,
    shard::{Answer, Detail, Query},
    token::Token,
};

use crate::Client;

/// The most logs that are remembered.
const LOGS_MAX: usize = 16;
/// A loan goes back after this long if the file is not open.
const UNUSED_AFTER: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Loans {
    /// Those that have been appended to since they were last asked for, oldest first.
    logs: VecDeque<Ino>,
    lent: Set<Ino>,
    /// Those that another mount was appending to at our last append, oldest first.
    shared: VecDeque<Ino>,
    /// One for each [`ExpectedAppender`].
    expected: Vec<Ino>,
}

/// A program is on its way to opening a log for writing only.
pub struct ExpectedAppender<'a>(&'a Client, Ino);

impl Drop for ExpectedAppender<'_> {
    fn drop(&mut self) {
        let expected = &mut self.0.0.loans.borrow_mut().expected;
        expected.iter().position(|it| *it == self.1).map(|place| expected.swap_remove(place));
    }
}

fn remember(logs: &mut VecDeque<Ino>, ino: Ino) {
    if !logs.contains(&ino) {
        logs.drain(..logs.len() / LOGS_MAX);
        logs.push_back(ino);
    }
}

impl Client {
    /// Call it with the answer to an append.
    pub(crate) fn note_log(&self, ino: Ino) {
        if self.0.host.level().get() < Level(9) {
            return;
        }
        let Loans { logs, shared, .. } = &mut *self.0.loans.borrow_mut();
        remember(logs, ino);
        match self.has_appender_elsewhere(ino) {
            true => remember(shared, ino),
            false => shared.retain(|it| *it != ino),
        }
    }

    /// Whether it is worth finding out if a look at the file is for an [appender](Self::expect_appender).
    pub fn is_shared_log(&self, ino: Ino) -> bool {
        self.0.loans.borrow().shared.contains(&ino) && self.cached_attr(ino).is_none()
    }

    /// What the name is known to mean, if it could be a shared log.
    pub fn possible_log(&self, dir: Ino, name: &Name) -> Option<Ino> {
        if self.0.loans.borrow().shared.is_empty() {
            return None;
        }
        Some(self.cached_entry(dir, name)??.ino)
    }

    /// Keep the result while a shared log is looked at for a caller that is opening it for writing only.
    pub fn expect_appender(&self, ino: Ino) -> ExpectedAppender<'_> {
        self.0.loans.borrow_mut().expected.push(ino);
        ExpectedAppender(self, ino)
    }

    /// What to ask in place of this query. Each append earns one loan, so a program that only polls the log gets none.
    pub(crate) fn borrow_if_log(&self, query: Query) -> Query {
        let Query::Stat { ino } = query else { return query };
        if self.0.loans.borrow().expected.contains(&ino)
            && self.file_if_open(ino).is_none_or(|file| !file.may_be_read())
        {
            return Query::Open {
                ino,
                len: None,
                appends: true,
                only_writes: true,
                needs_only_size: false,
            };
        }
        let logs = &mut self.0.loans.borrow_mut().logs;
        let place =
            logs.iter().position(|it| *it == ino).filter(|_| self.file_if_open(ino).is_none());
        place.and_then(|it| logs.remove(it)).map_or(query, |ino| Query::Borrow { ino })
    }

    pub(crate) fn note_loan(&self, ino: Ino, answer: &Answer) {
        if answer.outcome == Ok(Detail::Lent) {
            self.0.loans.borrow_mut().lent.insert(ino);
            self.spawn(|client| async move {
                client.0.host.sleep(UNUSED_AFTER).await;
                if client.file_if_open(ino).is_none_or(|file| file.handles.get() == 0) {
                    client.end_loan(ino);
                }
            });
        }
    }

    /// Call it when the file has no handle left. If it has got another by the time that this acts, a recall will come.
    pub(crate) fn end_loan(&self, ino: Ino) {
        if self.0.loans.borrow_mut().lent.remove(&ino) {
            let tokens = [(ino.shard(), vec![Token::Inode(ino)])];
            self.spawn(
                |client| async move { _ = client.return_unused(tokens, Time(u64::MAX)).await },
            );
        }
    }
}
