//! Telling a long queue from a stuck one.
//!
//! A file's upload or commit may wait behind thousands of others. If that counted as a lack of
//! progress, slow disks would make `close` fail and mounts give up write tokens.

use std::{cell::Cell, time::Duration};

use baton_host::race;

use crate::{Client, files::File};

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Numbers the steps that take buffered writes to the disks, in the order in which they begin.
#[derive(Default)]
pub(crate) struct Line {
    begun: Cell<u64>,
    /// The earliest step that has succeeded in this period, and in the one before.
    earliest_done: Cell<[Done; 2]>,
}

#[derive(Clone, Copy, Default)]
struct Done {
    period: u64,
    number: u64,
}

impl Client {
    /// Runs one such step. The file makes progress whenever an earlier step succeeds, and there are
    /// only so many of those. So it does while chunks are crossing a slow link.
    pub(crate) async fn in_line<T, E>(
        &self,
        file: &File,
        step: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let Line { begun, earliest_done } = &self.0.line;
        let period = || self.0.host.now().0 / LOOK_EVERY.as_nanos() as u64;
        let number = begun.get() + 1;
        begun.set(number);
        let watch = async {
            loop {
                let since = period();
                self.0.host.sleep(LOOK_EVERY).await;
                if earliest_done.get().iter().any(|it| it.period >= since && it.number < number) {
                    file.progress.update(|progress| progress + 1);
                }
                if self.0.chunks.is_sending_slowly() {
                    self.note_advance(file.ino);
                }
            }
        };
        let outcome = race(step, watch).await.into_inner()?;
        let (done, [latest, before]) = (Done { period: period(), number }, earliest_done.get());
        earliest_done.set(match latest.period == done.period {
            true => [Done { number: number.min(latest.number), ..done }, before],
            false => [done, latest],
        });
        Ok(outcome)
    }
}
