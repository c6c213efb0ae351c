//! Answers that may be repeated for some milliseconds, while a change waits for other mounts to give their tokens back.
//!
//! Such an answer stands for the same answer from the leader, with no token. So the kernel gets no lifetime from it.

use std::rc::Rc;

use baton_host::{Map, Time};
use baton_wire::{
    Ino,
    fs::{Entry, Name},
    shard::Answer,
    token::Token,
};

use crate::Client;

#[derive(Default)]
pub(crate) struct ShortLeases {
    answers: Map<Token, (Rc<Answer>, Time)>,
    /// How often all have been voided.
    voids: u64,
}

/// When a query was sent.
#[derive(Clone, Copy)]
pub(crate) struct Sent {
    at: Time,
    voids: u64,
}

impl ShortLeases {
    pub(crate) fn sending(&self, at: Time) -> Sent {
        Sent { at, voids: self.voids }
    }

    pub(crate) fn learn(&mut self, answer: &Answer, sent: Sent) {
        if !answer.facts.short_leases.is_empty() && sent.voids == self.voids {
            self.answers.retain(|_, (_, until)| *until > sent.at);
            let answer = Rc::new(answer.clone());
            for (token, length) in &answer.facts.short_leases {
                self.answers.insert(token.clone(), (answer.clone(), sent.at + *length));
            }
        }
    }

    /// Those in flight too.
    pub(crate) fn void(&mut self) {
        self.answers.clear();
        self.voids += 1;
    }
}

impl Client {
    fn leased(&self, token: &Token) -> Option<Rc<Answer>> {
        let leases = self.0.short_leases.borrow();
        let (answer, until) = leases.answers.get(token)?;
        // The change that is waiting may be of a session that we know to have expired, and its leader does not (I3).
        let is_current = self.0.session.borrow().expiry <= answer.expiry;
        (is_current && self.0.host.now() < *until && self.window().is_some())
            .then(|| answer.clone())
    }

    /// An answer with a view of the inode. No mount has its write token.
    pub(crate) fn leased_view(&self, ino: Ino) -> Option<Rc<Answer>> {
        self.leased(&Token::Inode(ino)).inspect(|answer| self.note_write_floors(answer))
    }

    pub(crate) fn leased_entry(&self, dir: Ino, name: &Name) -> Option<Option<Entry>> {
        let answer = self.leased(&Token::Name(dir, name.clone()))?;
        answer.facts.names.iter().find(|it| it.name == *name).map(|it| it.entry)
    }
}
