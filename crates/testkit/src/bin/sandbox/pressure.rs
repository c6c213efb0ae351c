//! What else was using a test's cores, and how long the machine's tasks stalled, while it ran.
//!
//! A sandbox has no cgroup of its own, so the stalls are the whole machine's, as the disk is.

use std::{fmt::Write, fs, time::Duration};

/// `/proc/stat` counts in these on every architecture that we run on.
const TICK: Duration = Duration::from_millis(10);
const STATES: [&str; 8] = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"];

/// Times that only grow, each with its label. What the kernel does not keep is left out.
pub struct Pressure(Vec<(String, Duration)>);

impl Pressure {
    pub fn now(cores: &[usize]) -> Self {
        let mut times = Vec::new();
        for resource in ["cpu", "io", "memory"] {
            let text = fs::read_to_string(format!("/proc/pressure/{resource}")).unwrap_or_default();
            times.extend(text.lines().filter_map(|line| {
                let (tasks, total) = (line.split(' ').next()?, line.rsplit_once("total=")?.1);
                let label = format!("the machine's {resource} pressure, {tasks}");
                Some((label, Duration::from_micros(total.parse().ok()?)))
            }));
        }
        let stat = fs::read_to_string("/proc/stat").unwrap_or_default();
        for core in cores {
            let line = stat.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} ")));
            let ticks =
                line.into_iter().flat_map(str::split_whitespace).map_while(|it| it.parse().ok());
            times.extend(
                STATES.iter().zip(ticks).map(|(state, ticks): (_, u32)| {
                    (format!("core {core}, {state}"), TICK * ticks)
                }),
            );
        }
        Self(times)
    }

    /// A line for each time that has grown, with its share of `elapsed`.
    pub fn since(&self, earlier: &Self, elapsed: Duration) -> String {
        let mut text = String::new();
        for ((label, now), (_, then)) in self.0.iter().zip(&earlier.0) {
            let growth = now.saturating_sub(*then);
            if !growth.is_zero() {
                let share = 100.0 * growth.div_duration_f64(elapsed);
                let _ = writeln!(text, "{label}: {growth:.2?}, {share:.0}%");
            }
        }
        text
    }
}
