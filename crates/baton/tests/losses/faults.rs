//! The ways in which node 0 loses what it has buffered.

use std::{fs, thread, time::Duration};

use crate::{
    SOON,
    common::{signals, within},
    farm::Farm,
};

const LONG_PAUSE: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    /// It outlasts the lease.
    Pause,
    /// The daemon is killed, and the next takes its mount over.
    Crash,
    /// The daemon is killed, and the mount ends with it.
    Death,
}

impl Fault {
    /// A cluster that is ready for it.
    pub fn farm(self) -> Farm {
        let farm = Farm::up();
        if self == Self::Crash {
            self.restart(&farm);
        }
        farm
    }

    /// It takes effect at once, and returns when the node serves again.
    pub fn strike(self, farm: &Farm) {
        signals::signal(farm.pid(0), libc::SIGSTOP);
        if self == Self::Pause {
            thread::sleep(LONG_PAUSE);
            signals::signal(farm.pid(0), libc::SIGCONT);
        } else {
            farm.end(0, "KILL");
            self.restart(farm);
        }
        within(SOON, || fs::exists(farm.mount(0).join(fastrand::u64(..).to_string())).ok());
    }

    fn restart(self, farm: &Farm) {
        farm.run(&format!("BATON_SURVIVE_CRASHES={} baton dev restart . 0", self == Self::Crash));
    }
}
