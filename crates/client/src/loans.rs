//! Borrowing the token of a shared log for one `open`, append and `close`.
//!
//! A contended file gets no token, so the walk to it, the check of permissions, the `open` and an `fsync` would each ask
//! the leader. A mount that has appended to it borrows the token at its next look instead, and returns it unasked.

use std::{collections::VecDeque, time::Duration};

use baton_host::{Set, Time};
use baton_wire::{
    Ino, Level,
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
}

impl Client {
    pub(crate) fn note_log(&self, ino: Ino) {
        let logs = &mut self.0.loans.borrow_mut().logs;
        if !logs.contains(&ino) && self.0.host.level().get() >= Level(9) {
            logs.drain(..logs.len() / LOGS_MAX);
            logs.push_back(ino);
        }
    }

    /// What to ask in place of this query. Each append earns one loan, so a program that only polls the log gets none.
    pub(crate) fn borrow_if_log(&self, query: Query) -> Query {
        let Query::Stat { ino } = query else { return query };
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
