//! Replacing or stopping a simulated mount's daemon, as `baton-fuse` does.

use std::{rc::Rc, time::Duration};

use baton_client::{Client, Handover};
use baton_council::{Proof, Succession};
use baton_host::Permit;
use baton_wire::{Level, Role};

use super::{Daemon, Mount};

/// A call that waits for a lock is not carried over here, so it may outlast this.
const WIND_DOWN_LIMIT: Duration = Duration::from_secs(3);
const LEAVE_LIMIT: Duration = Duration::from_secs(1);
const LAST_SYNC_LIMIT: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(1);

impl Mount {
    /// Ends the node's process with nothing half done. Calls wait until the permit is dropped.
    /// `None` if that moment did not come, and the mount goes on as before.
    pub(crate) async fn hand_over(
        &self,
        succession: Succession,
    ) -> Option<(Handover, Vec<Proof>, Permit)> {
        let parking = self.wind_down().await?;
        let Daemon { host, client, .. } = self.daemon();
        let handover = host.level().get().encode(&client.hand_over());
        drop((host, client));
        self.world.kill_role(self.actor.node, Role::Mount);
        let host = self.world.host(self.actor.node, Role::Admin);
        let bequest = self.world.run_on(&host.clone(), async move {
            host.timeout(LAST_SYNC_LIMIT, succession.bequeath()).await
        });
        let proofs = bequest.await?.unwrap_or_default();
        self.world.kill(self.actor.node);
        Some((Level::decode(&handover).expect("a handover decodes"), proofs, parking))
    }

    pub(crate) fn take_over(&self, config: baton_client::Config, handover: Handover) {
        let host = self.world.host(self.actor.node, Role::Mount);
        let kernel = self.kernel.told_by(host.clone());
        let client = Client::start(host.clone(), config, Rc::new(kernel.clone()));
        kernel.out_of_reach(|| client.take_over(handover));
        self.daemon.replace(Daemon { host, client, kernel, mounted: Rc::default() });
    }

    /// Saves what is buffered, ends the session, and then the process.
    pub async fn stop(&self) {
        let Some(_parking) = self.wind_down().await else { return };
        let Daemon { host, client, .. } = self.daemon();
        let left = self.world.run_on(&host, async move { client.leave(true).await });
        if self.world.timeout(LEAVE_LIMIT, left).await != Some(None) {
            self.world.kill(self.actor.node);
        }
    }

    async fn wind_down(&self) -> Option<Permit> {
        let Daemon { host, client, .. } = self.daemon();
        let quiet = async {
            let purging = client.clone();
            self.world.run_on(&host, async move { purging.stop_caching().await }).await?;
            let parking = self.calls.enter(u64::MAX).await;
            // A task that ends shows that the daemon is still alive.
            while self.world.run_on(&host, async {}).await.map(|()| !client.save_all())? {
                self.world.sleep(LOOK_EVERY).await;
            }
            Some(parking)
        };
        let parking = self.world.timeout(WIND_DOWN_LIMIT, quiet).await.flatten();
        if parking.is_none() {
            client.resume_caching();
        }
        parking
    }
}
