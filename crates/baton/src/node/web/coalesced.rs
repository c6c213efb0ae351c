//! One answer for all who ask together, so that visitors cannot flood the cluster through a node.

use std::{cell::RefCell, time::Duration};

use baton_host::{Gate, Host, Time};

/// The least time between the beginnings of two answers.
const GAP: Duration = Duration::from_millis(500);

pub struct Coalesced<T> {
    host: Host,
    turn: Gate,
    /// With when it was begun.
    last: RefCell<Option<(Time, T)>>,
}

impl<T: Clone> Coalesced<T> {
    pub fn new(host: &Host) -> Self {
        Self { host: host.clone(), turn: Gate::new(1), last: RefCell::default() }
    }

    /// An answer that was begun after this call.
    pub async fn get(&self, answering: impl Future<Output = T>) -> T {
        let asked = self.host.now();
        let _turn = self.turn.enter(1).await;
        let due = match &*self.last.borrow() {
            Some((begun, answer)) if *begun >= asked => return answer.clone(),
            Some((begun, _)) => *begun + GAP,
            None => asked,
        };
        self.host.sleep_until(due).await;
        let (begun, answer) = (self.host.now(), answering.await);
        self.last.replace(Some((begun, answer.clone())));
        answer
    }
}
