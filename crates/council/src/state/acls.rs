//! [Whether the tree has access control lists](baton_wire::acl), in the log.

use baton_wire::{
    NodeId,
    acl::{self, Acls, Stage},
    map::{ClusterMap, MapChange, SessionInfo},
};
use serde::{Deserialize, Serialize};

use super::Writer;

/// It is used from level 9.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum AclCommand {
    Want,
    Dropped {
        node: NodeId,
        epoch: u64,
    },
    /// Some shard has found one, or else none of the first `shards` has.
    Surveyed {
        epoch: u64,
        shards: usize,
        has_any: bool,
    },
    Declare {
        without: Vec<NodeId>,
        without_forgotten: bool,
    },
    Survey,
}

impl Writer<'_> {
    pub(super) fn execute_on_acls(&mut self, command: AclCommand) {
        let Acls { stage, epoch: now, .. } = self.map().acls;
        match command {
            AclCommand::Want if self.map().has_absent_mark() => self.refuse_acls(),
            AclCommand::Want if stage == Stage::Absent => self.enter_stage(Stage::Wanted),
            AclCommand::Want if stage == Stage::Barring => self.enter_stage(Stage::Present),
            AclCommand::Dropped { node, epoch } if epoch == now && stage != Stage::Absent => {
                self.set_mark(node, false);
            }
            AclCommand::Surveyed { epoch, shards, has_any } if epoch == now => {
                let is_whole = shards == self.map().shards.len();
                match stage {
                    Stage::Unknown | Stage::Barring if has_any => self.enter_stage(Stage::Present),
                    _ if has_any || !is_whole => {}
                    Stage::Unknown | Stage::Present => self.enter_stage(Stage::Barring),
                    Stage::Barring => self.enter_stage(Stage::Absent),
                    Stage::Declared | Stage::Absent | Stage::Wanted => {}
                }
            }
            AclCommand::Declare { without, without_forgotten } => {
                self.declare_acls(without, without_forgotten);
            }
            AclCommand::Survey if matches!(stage, Stage::Present | Stage::Declared) => {
                self.enter_stage(Stage::Unknown);
            }
            _ => {}
        }
    }

    fn declare_acls(&mut self, mut without: Vec<NodeId>, without_forgotten: bool) {
        without.retain(|node| !self.map().is_mounted(*node));
        without.into_iter().for_each(|node| self.set_mark(node, false));
        if without_forgotten {
            self.set_acls(Acls { has_forgotten_mark: false, ..self.map().acls });
        }
        if self.map().has_absent_mark() {
            self.refuse_acls();
        } else if self.map().acls.stage != Stage::Declared {
            self.enter_stage(Stage::Declared);
        }
    }

    /// It follows every command, since many end a mark or a session.
    pub(super) fn end_wait_for_marks(&mut self) {
        if self.map().acls.stage != Stage::Wanted {
        } else if self.map().has_absent_mark() {
            // The shards' bars still stand, and the other mounts must not stay slow for a call that has failed.
            self.enter_stage(Stage::Absent);
            self.refuse_acls();
        } else if !self.map().has_marks() {
            self.enter_stage(Stage::Present);
        }
    }

    /// A new tree has none. No shard needs a bar for that: each leader logs one before it takes a list.
    pub(super) fn found_without_acls(&mut self) {
        if self.map().level >= acl::LEVEL {
            self.enter_stage(Stage::Absent);
        }
    }

    /// Refounded shards may have lists again, and may have lost their bars.
    pub(super) fn doubt_acls(&mut self) {
        if self.map().level >= acl::LEVEL {
            let is_declared = self.map().acls.stage == Stage::Declared;
            self.enter_stage(if is_declared { Stage::Declared } else { Stage::Unknown });
        }
    }

    /// A lost map may have marked any mount, unless lists were declared, which is stored on every disk. But a
    /// recovery has heard from each storage node that it keeps, so none of those is frozen.
    pub(super) fn inherit_acls(&mut self, old: &ClusterMap, leap: u32) {
        if old.level < acl::LEVEL {
            return;
        }
        let is_unsure = old.acls.stage != Stage::Declared;
        let had_transients =
            old.forgotten_through.is_some() || old.transient_nodes().next().is_some();
        self.set_acls(Acls {
            epoch: old.acls.epoch.saturating_add(leap.into()),
            has_forgotten_mark: old.acls.has_forgotten_mark || is_unsure && had_transients,
            ..old.acls
        });
        self.doubt_acls();
        for (node, _) in old.nodes.iter().filter(|(_, info)| is_unsure && !info.stores) {
            self.set_mark(*node, true);
        }
    }

    /// Call it before the node is forgotten.
    pub(super) fn keep_mark_of(&mut self, node: NodeId) {
        if self.map().is_marked(node) {
            self.set_acls(Acls { has_forgotten_mark: true, ..self.map().acls });
        }
    }

    fn refuse_acls(&mut self) {
        self.set_acls(Acls { has_refused: true, ..self.map().acls });
    }

    fn enter_stage(&mut self, stage: Stage) {
        let old = self.map().acls;
        self.set_acls(Acls { stage, epoch: old.epoch + 1, has_refused: false, ..old });
        if stage == Stage::Absent {
            let mounted = self.map().sessions.keys().filter(|node| self.map().is_mounted(**node));
            Vec::from_iter(mounted.copied()).into_iter().for_each(|node| self.set_mark(node, true));
        }
    }

    fn set_acls(&mut self, acls: Acls) {
        if acls != self.map().acls {
            self.change(MapChange::Acls(acls));
        }
    }

    fn set_mark(&mut self, node: NodeId, may_cache_no_acl: bool) {
        if let Some(&info) = self.map().sessions.get(&node)
            && info.may_cache_no_acl != may_cache_no_acl
        {
            self.change(MapChange::Session(node, SessionInfo { may_cache_no_acl, ..info }));
        }
    }
}
