//! Making sure that a removal which lost a race for its name does not lose the next one too.
//!
//! The kernel tries once more after `ESTALE`, and a second one would reach the program. So the loser
//! reserves its names at their shards before it answers, and frees them when that try has ended.
//! A reservation is one call's: another thread may well change the same names between its tries.

use std::{collections::BTreeSet, time::Duration};

use baton_host::{Map, Time};
use baton_wire::{Ino, fs::Name, shard::Query, timing::WINDOW};

use crate::Client;

/// How long to wait for the second try once nothing is in its way. It never comes if the kernel
/// refuses the call by itself.
const EXPECTED_WITHIN: Duration = Duration::from_millis(300);

/// Who is removing or replacing a name, and what the kernel expects to be there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Attempt {
    pub thread: u32,
    /// With one, the change gives `ESTALE` rather than remove anything else.
    pub victim: Option<Ino>,
    /// A rename also gives `ESTALE` unless its two names mean these.
    pub cached: [Option<Ino>; 2],
}

/// A thread, and the names that it changes. They are in order, so that two losers cannot each
/// reserve one name.
type Call = (u32, Vec<(Ino, Name)>);

#[derive(Default)]
pub(crate) struct Reserved {
    /// The numbers of the reservations whose second try has not begun.
    waiting: Map<Call, u64>,
    /// The tries in flight, and when each began.
    running: BTreeSet<(Time, u64)>,
    last_number: u64,
}

/// One try at a change of names.
pub(crate) struct Race<'a> {
    client: &'a Client,
    call: Call,
    began: (Time, u64),
    is_guarded: bool,
    /// The reservation that an earlier try made for this one.
    inherited: Option<u64>,
}

impl Client {
    pub(crate) fn enter_race(&self, attempt: Attempt, places: &[(Ino, &Name)]) -> Race<'_> {
        let mut places: Vec<_> = places.iter().map(|(dir, name)| (*dir, (*name).clone())).collect();
        places.sort();
        let (call, mut reserved) = ((attempt.thread, places), self.0.reserved.borrow_mut());
        reserved.last_number += 1;
        let began = (self.0.host.now(), reserved.last_number);
        reserved.running.insert(began);
        let inherited = reserved.waiting.remove(&call);
        let is_guarded = attempt.victim.is_some() || attempt.cached != [None; 2];
        Race { client: self, call, began, is_guarded, inherited }
    }

    /// Failing to reserve only leaves the second try to its luck, and a reservation runs out.
    async fn hold(&self, (_, places): &Call, number: u64, hold: bool) {
        for (dir, name) in places.iter().cloned() {
            let _ = self.ask(dir.shard(), Query::Reserve { dir, name, number, hold }).await;
        }
    }

    /// Frees the names if the second try does not come. It cannot come while another thread's slow
    /// change holds the kernel's locks, so that time does not count.
    async fn give_up_on(self, call: Call, number: u64) {
        let (host, reserved) = (&self.0.host, &self.0.reserved);
        let (limit, mut was_held_up) = (host.now() + WINDOW, false);
        while reserved.borrow().waiting.get(&call) == Some(&number) {
            host.sleep(EXPECTED_WITHIN).await;
            let oldest = reserved.borrow().running.first().map(|(began, _)| *began);
            let is_held_up = oldest.is_some_and(|began| host.now() - began > EXPECTED_WITHIN / 3);
            let is_over = !(is_held_up || was_held_up) || host.now() > limit;
            was_held_up = is_held_up;
            if is_over && reserved.borrow().waiting.get(&call) == Some(&number) {
                reserved.borrow_mut().waiting.remove(&call);
                self.hold(&call, number, false).await;
            }
        }
    }
}

impl Race<'_> {
    pub(crate) async fn end(mut self, lost: bool) {
        let (client, call, number) = (self.client, self.call.clone(), self.began.1);
        if lost && self.is_guarded {
            client.hold(&call, number, true).await;
            client.0.reserved.borrow_mut().waiting.insert(call.clone(), number);
            client.spawn(|client| client.give_up_on(call.clone(), number));
        }
        if let Some(number) = self.inherited.take() {
            client.spawn(|client| async move { client.hold(&call, number, false).await });
        }
    }
}

impl Drop for Race<'_> {
    fn drop(&mut self) {
        self.client.0.reserved.borrow_mut().running.remove(&self.began);
    }
}
