//! Looking again and again whether a mount has come to rest.
//!
//! A look visits every open file, and shares its thread with the commits and renewals that it waits for.

use std::time::Duration;

use baton_host::Host;

const PAUSE_MIN: Duration = Duration::from_millis(1);
/// The thread's other work has this many times as long as a look took.
const PAUSE_FACTOR: u32 = 9;

pub(crate) struct Looks<'a> {
    host: &'a Host,
    last_took: Duration,
}

impl<'a> Looks<'a> {
    pub(crate) fn new(host: &'a Host) -> Self {
        Self { host, last_took: Duration::ZERO }
    }

    pub(crate) fn look<T>(&mut self, look: impl FnOnce() -> T) -> T {
        // Being preempted by chance must not keep parked calls waiting for nine times as long.
        let (began, seen) = (self.host.cpu_time(), look());
        self.last_took = self.host.cpu_time().saturating_sub(began);
        seen
    }

    pub(crate) async fn pause(&self) {
        self.host.sleep(PAUSE_MIN.max(self.last_took * PAUSE_FACTOR)).await;
    }
}

#[cfg(test)]
mod tests {
    use baton_os::{Authority, Identity, Machine, Rights};
    use baton_wire::{NodeId, Role};

    use super::*;

    #[test]
    fn a_long_look_leaves_most_of_the_time_to_other_work() {
        const LOOK: Duration = Duration::from_millis(30);
        let identity = Identity { node: NodeId(0), rights: Rights::Storage };
        let credentials = Authority::generate().unwrap().issue(identity).unwrap();
        let paused = Machine::without_disk(&credentials).unwrap().run(Role::Mount, async |host| {
            let mut looks = Looks::new(&host);
            looks.look(|| {
                let until = host.cpu_time() + LOOK;
                while host.cpu_time() < until {}
            });
            let began = host.now();
            looks.pause().await;
            host.now() - began
        });
        assert!(paused.unwrap() > LOOK * 8);
    }
}
