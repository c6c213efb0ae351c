//! Asking for a write token until it is back.
//!
//! A seizure drops the holder's buffered writes, and only the holder can know whether it will save them. So one that
//! answers keeps its token for as long as it takes, and gives it up by itself if it is stuck (`client/src/stuck.rs`).
//! One that has stopped loses its session. That leaves a holder which reaches the council but no member of this shard.

use std::{cell::Cell, time::Duration};

use baton_host::race;
use baton_wire::{
    SessionId,
    shard::Refusal,
    timing::{LEASE, SEIZE_AFTER},
    token::{Progress, RecallWrite, WriteToken},
};

use super::{Leader, recall::RETRY};
use crate::state::Command;

/// A round of asking takes less than this, unless it is this leader that is late.
const ROUND_MAX: Duration = Duration::from_secs(1);
const _: () = assert!(ROUND_MAX.as_secs() + LEASE.as_secs() < SEIZE_AFTER.as_secs());

impl Leader {
    pub(super) async fn press_writer(
        &self,
        session: SessionId,
        token: WriteToken,
    ) -> Result<(), Refusal> {
        let (host, recall) = (self.host(), RecallWrite { session, token });
        let (silence, progress) = (Cell::new(Duration::ZERO), Cell::new(None));
        let hear = |answer| {
            if let Some(Progress::Working(now)) = answer
                && progress.replace(Some(now)).is_some_and(|before| now > before)
            {
                self.advanced_at.set(Some(host.now()));
            }
            if answer.is_some_and(|it| it != Progress::NotMine) {
                silence.take();
            }
        };
        let by_every_route = async {
            while silence.get() < SEIZE_AFTER {
                let began = host.now();
                let answer = self.routes.call(session.node, &recall).await;
                host.sleep_until(began + RETRY).await;
                silence.update(|silence| silence + ROUND_MAX.min(host.now() - began));
                hear(answer);
                if self.is_slow(session) {
                    self.advanced_at.set(Some(host.now()));
                }
                if self.has_cause_for_silence(session) {
                    silence.take();
                }
            }
        };
        // A mount or a link can be so late that only its renewals are in time.
        let patiently = async {
            loop {
                host.sleep(ROUND_MAX).await;
                if !silence.get().is_zero() {
                    hear(self.rpc.call(session.node, &recall, LEASE).await.ok());
                }
            }
        };
        race(by_every_route, patiently).await.into_inner();
        let (shard, ino) = (self.shard, token.ino);
        tracing::warn!(%shard, %ino, %session, "seizing a write token: its holder is cut off from this shard");
        self.propose(Command::Seize { token }).await.map(drop)
    }

    /// Without the council, the holder may send nothing and its lease does not run. A fenced holder's token
    /// passes on when its expiry has settled, and no sooner.
    fn has_cause_for_silence(&self, session: SessionId) -> bool {
        self.map.is_cut_off() || self.is_slow(session) || self.records().is_fenced(session)
    }
}
