//! Asks the council for room under quotas, and holds it while a change is under way.

use std::rc::Rc;

use baton_wire::{
    ProjectId,
    quota::{Growth, Reserve, Ticket},
    shard::Refusal,
    timing::PATIENCE,
};

use super::Leader;

/// Keep it until the change has been logged, or has failed.
#[derive(Default)]
pub struct Ruling {
    /// The projects whose quotas have no room for the change.
    pub lacking: Vec<ProjectId>,
    _reservation: Option<Reservation>,
}

impl Ruling {
    pub fn unreserved(lacking: Vec<ProjectId>) -> Self {
        Self { lacking, _reservation: None }
    }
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
        let lacking = self.host().timeout(PATIENCE, asking).await;
        Ok(Ruling { lacking: lacking.map_err(|_| Refusal::Unavailable)?, _reservation })
    }
}
