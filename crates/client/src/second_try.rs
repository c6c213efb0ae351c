//! Making sure that a removal which lost a race for its name does not lose the next one too.
//!
//! The kernel tries once more after `ESTALE`, and a second one would reach the program. So the loser
//! reserves its names at their shards before it answers, and frees them when that try has ended.

use std::time::Duration;

use baton_host::Map;
use baton_wire::{Ino, fs::Name, shard::Query};

use crate::Client;

/// How long to wait for the second try. It never comes if the kernel refuses the call by itself.
const EXPECTED_WITHIN: Duration = Duration::from_millis(300);

type Places = Vec<(Ino, Name)>;

/// The reservations whose second try has not begun, each with a number of its own.
#[derive(Default)]
pub(crate) struct Reserved {
    waiting: Map<Places, u64>,
    last_number: u64,
}

/// One try at a change that names a victim.
pub(crate) struct Race<'a> {
    client: &'a Client,
    /// Empty if there is no victim. In order, so that two losers cannot each reserve one name.
    places: Places,
    is_second_try: bool,
}

impl Client {
    pub(crate) fn enter_race(&self, victim: Option<Ino>, places: &[(Ino, &Name)]) -> Race<'_> {
        let mut places: Places = places.iter().map(|(dir, name)| (*dir, (*name).clone())).collect();
        places.sort();
        let is_second_try = self.0.reserved.borrow_mut().waiting.remove(&places).is_some();
        places.retain(|_| victim.is_some() || is_second_try);
        Race { client: self, places, is_second_try }
    }

    /// Failing to reserve only leaves the second try to its luck, and a reservation runs out.
    async fn hold(&self, places: &Places, hold: bool) {
        for (dir, name) in places.iter().cloned() {
            let _ = self.ask(dir.shard(), Query::Reserve { dir, name, hold }).await;
        }
    }
}

impl Race<'_> {
    pub(crate) async fn end(self, lost: bool) {
        let Self { client, places, is_second_try } = self;
        if lost && !places.is_empty() {
            client.hold(&places, true).await;
            let mut reserved = client.0.reserved.borrow_mut();
            reserved.last_number += 1;
            let number = reserved.last_number;
            reserved.waiting.insert(places.clone(), number);
            client.spawn(|client| async move {
                client.0.host.sleep(EXPECTED_WITHIN).await;
                if client.0.reserved.borrow().waiting.get(&places) == Some(&number) {
                    client.0.reserved.borrow_mut().waiting.remove(&places);
                    client.hold(&places, false).await;
                }
            });
        } else if is_second_try {
            client.spawn(|client| async move { client.hold(&places, false).await });
        }
    }
}
