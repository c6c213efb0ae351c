//! Keeps track of the nodes' releases, and raises the cluster's level.

use std::{rc::Rc, time::Duration};

use baton_wire::{
    Level, NodeId,
    admin::{Denied, FinishUpgrade},
    council::DeclareLevel,
    map::{ClusterMap, NodeInfo},
};

use super::{Answer, Leader};
use crate::{leases::live_sessions, state::Command};

const MIGRATION_POLL: Duration = Duration::from_millis(100);

/// What to log next on the way to [`Level::SERVED`], unless a node that is in touch needs the old level,
/// or may yet want to go back to it. Every release since 0.2.0 applies these commands alike.
fn next_step_of_migration(map: &ClusterMap) -> Option<Command> {
    let is_mounted = |node| live_sessions(map).any(|session| session.node == node);
    let holds_back = |node, info: &NodeInfo| match info.stores && !info.silent {
        true => info.level <= Level::SERVED,
        false => is_mounted(node) && info.level < Level::SERVED,
    };
    let mut members = map.nodes.iter().filter(|(_, info)| info.counts_for_level(true));
    if members.clone().any(|(node, info)| holds_back(*node, info)) {
        return None;
    }
    // No shard runs, so a dead node could never be drained. It can now come back only with a newer release.
    Some(match members.find(|(_, info)| info.stores && info.level < Level::SERVED) {
        Some((absent, _)) => Command::DeclareLevel(*absent, Level::SERVED),
        None => Command::RaiseLevel(Level::SERVED),
    })
}

impl Leader {
    /// Raises a cluster that an older release has left below [`Level::SERVED`].
    pub(super) async fn migrate(&self) {
        let next_step = || next_step_of_migration(self.council.state().map());
        while self.council.state().map().level < Level::SERVED {
            // A registration that is on its way through the log must not be overwritten, so an
            // empty entry flushes it out first.
            let registrations = self.registrations.get();
            if next_step().is_some()
                && self.commit(Command::Stamps(Vec::new())).await.is_ok()
                && registrations == self.registrations.get()
                && let Some(step) = next_step()
                && self.commit(step).await.is_ok()
            {
                let level = self.council.state().map().level;
                if level >= Level::SERVED {
                    tracing::info!(%level, "raised the cluster's format");
                    self.host().level().learn(level);
                }
            } else {
                self.host().sleep(MIGRATION_POLL).await;
            }
        }
    }

    pub async fn declare_level(
        self: Rc<Self>,
        node: NodeId,
        DeclareLevel(level): DeclareLevel,
    ) -> Answer<()> {
        let recorded = self.council.state().map().nodes.get(&node).map(|info| info.level);
        if recorded == Some(level) {
            return Ok(());
        }
        self.commit(Command::DeclareLevel(node, level)).await
    }

    pub async fn finish_upgrade(
        self: Rc<Self>,
        _: NodeId,
        FinishUpgrade(level): FinishUpgrade,
    ) -> Answer<Result<(), Denied>> {
        // A seat can lead before the map has heard that its node has gone back.
        if level > Level::of_release() {
            return Ok(Err(Denied::OldRelease));
        }
        self.confirm().await?;
        let is_due = || self.council.state().map().level < level;
        if is_due() {
            self.commit(Command::RaiseLevel(level)).await?;
            if is_due() {
                return Ok(Err(Denied::OldRelease));
            }
            tracing::info!(%level, "an operator has finished an upgrade");
        }
        self.host().level().learn(level);
        // Each mounted machine then knows, and refuses to reload into an earlier release.
        let version = self.council.state().map().version;
        self.settle(version).await;
        Ok(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use baton_wire::map::SessionInfo;

    use super::*;

    #[test]
    fn only_a_mounted_workstation_that_needs_the_old_level_holds_the_migration_back() {
        for (level, expired_through, is_raised) in [(7, 0, false), (7, 1, true), (8, 0, true)] {
            let (mut map, node) = (ClusterMap::default(), NodeId(9));
            map.nodes.insert(node, NodeInfo { level: Level(level), ..NodeInfo::default() });
            let session = SessionInfo { incarnation: 1, expired_through, ..SessionInfo::default() };
            map.sessions.insert(node, session);
            let step = next_step_of_migration(&map);
            assert_eq!(
                step.map(|it| matches!(it, Command::RaiseLevel(_))),
                is_raised.then_some(true)
            );
        }
    }
}
