//! Lets a mount that lost a race for a name win the next one.
//!
//! A removal that finds another directory than its sender's kernel expects fails with `ESTALE`.
//! The kernel then looks the name up and tries again, but only once. So the sender reserves the
//! name for that second try, and rivals stand back, holding nothing, until it is over.

use std::{cell::RefCell, time::Duration};

use baton_host::Time;
use baton_wire::{
    SessionId,
    shard::{Detail, Refusal},
    token::Token,
};

use super::Leader;
use crate::state::{Command, draft::Footprint};

/// A mount ends its reservations itself. This covers one that has died, and is no longer than the
/// window that others wait for anyway.
const RESERVED_FOR: Duration = baton_wire::timing::WINDOW;
/// How often a mount looks whether another's reservation is over.
const RECHECK: Duration = Duration::from_millis(2);
const RESERVATIONS_MAX: usize = 1024;

#[derive(Default)]
pub struct Reservations(RefCell<Vec<Reservation>>);

struct Reservation {
    name: Token,
    session: SessionId,
    number: u64,
    until: Time,
}

impl Leader {
    pub(super) async fn reserve(
        &self,
        session: SessionId,
        name: Token,
        number: u64,
    ) -> Result<Detail, Refusal> {
        while self.is_reserved_by_other(session, &name) {
            self.host().sleep(RECHECK).await;
        }
        {
            let (mut reserved, now) = (self.reservations.0.borrow_mut(), self.host().now());
            reserved.retain(|reservation| reservation.until > now);
            if reserved.len() < RESERVATIONS_MAX {
                reserved.push(Reservation { name, session, number, until: now + RESERVED_FOR });
            }
        }
        // Changes that are in the log already must be applied before the sender looks again.
        self.propose(Command::Spare { inos: Vec::new() }).await?;
        Ok(Detail::Done)
    }

    pub(super) fn end_reservation(&self, session: SessionId, name: &Token, number: u64) -> Detail {
        let mut reserved = self.reservations.0.borrow_mut();
        reserved.retain(|r| (r.session, &r.name, r.number) != (session, name, number));
        Detail::Done
    }

    pub(super) fn meets_reservation(&self, session: SessionId, footprint: &Footprint) -> bool {
        !self.reservations.0.borrow().is_empty()
            && footprint.tokens().any(|token| self.is_reserved_by_other(session, token))
    }

    fn is_reserved_by_other(&self, session: SessionId, name: &Token) -> bool {
        let (reserved, now) = (self.reservations.0.borrow(), self.host().now());
        reserved.iter().any(|r| r.name == *name && r.session != session && r.until > now)
    }
}
