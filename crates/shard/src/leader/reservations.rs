//! Asks the council for room under quotas, and holds it while a change is under way.

use std::{rc::Rc, time::Duration};

use baton_host::{Either, race};
use baton_wire::{
    ProjectId,
    quota::{Growth, Reserve, Ticket},
    shard::Refusal,
    timing::PATIENCE,
};

use super::Leader;

/// How long recounts can keep a change waiting. One that cannot reach a shard would never end.
const RECOUNT_MAX: Duration = Duration::from_secs(300);

/// Keep it until the change has been logged, or has failed.
#[derive(Default)]
pub struct Ruling {
    /// The projects whose quotas have no room for the change.
    pub lacking: Vec<ProjectId>,
    _reservation: Option<Reservation>,
}

struct Reservation(Rc<Leader>, Ticket);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.quotas.under_way.borrow_mut().tickets.remove(&self.1);
        self.0.quotas.granted.borrow_mut().remove(&self.1);
        self.0.quotas.report_soon();
    }
}

impl Leader {
    pub(super) async fn reserve(
        self: &Rc<Self>,
        growths: Vec<Growth>,
        is_move: bool,
    ) -> Result<Ruling, Refusal> {
        let ticket = {
            let mut under_way = self.quotas.under_way.borrow_mut();
            let ticket = Ticket { term: self.term, number: under_way.last.number + 1 };
            under_way.last = ticket;
            under_way.tickets.insert(ticket);
            ticket
        };
        let _reservation = Some(Reservation(self.clone(), ticket));
        let ask = Reserve { report: self.own_report()?, ticket, growths, is_move };
        let asking = async {
            loop {
                let term = self.quotas.council_term();
                let lacking = self.map.council().call(&ask).await;
                // Otherwise the next leader may have been told that we hold no room.
                if term == self.quotas.council_term() {
                    self.quotas.granted.borrow_mut().insert(ticket, term);
                    return lacking;
                }
            }
        };
        match race(asking, self.lose_patience_with_council()).await {
            Either::Left(lacking) => Ok(Ruling { lacking, _reservation }),
            Either::Right(()) => Err(Refusal::Unavailable),
        }
    }

    /// A council that is answering may be waiting for a recount. The sender is then told to go on waiting too.
    async fn lose_patience_with_council(&self) {
        let began = self.host().now();
        let mut give_up = began + PATIENCE;
        self.host().sleep(PATIENCE / 3).await;
        while let now = self.host().now()
            && now < give_up
        {
            if self.is_any_counting() && self.unheard_shards() == 0 && now < began + RECOUNT_MAX {
                give_up = now + PATIENCE;
                self.advanced_at.set(Some(now));
            }
            self.tick().await;
        }
    }
}
