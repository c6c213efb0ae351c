//! Quotas in the log.

use baton_wire::{
    ProjectId,
    map::{MapChange, Quota},
    quota::{self, QUOTAS_MAX, Rejected},
};

use super::{State, Writer};

impl State {
    /// Gives the project. A new one is numbered by the map's version, which never repeats.
    pub fn may_set(&self, was: Option<Quota>, quota: Quota) -> Result<ProjectId, Rejected> {
        let map = self.map();
        match map.quota_on(quota.top) {
            _ if map.level < quota::LEVEL => Err(Rejected::OldLevel),
            found if found.map(|(_, it)| it) != was => Err(Rejected::Changed),
            Some((project, _)) => Ok(project),
            None if map.quotas.len() >= QUOTAS_MAX => Err(Rejected::TooMany),
            None => u32::try_from(map.version + 1).map(ProjectId).map_err(|_| Rejected::TooMany),
        }
    }
}

impl Writer<'_> {
    pub(super) fn set_quota(&mut self, was: Option<Quota>, quota: Quota) {
        if let Ok(project) = self.may_set(was, quota) {
            self.change(MapChange::Quota(project, Some(quota)));
        }
    }

    /// Gives each quota a new project, which the shards then hand down to all that is below its top.
    pub(super) fn recount_quotas(&mut self) {
        for (old, quota) in self.map().quotas.clone() {
            if let Ok(new) = u32::try_from(self.map().version + 2).map(ProjectId) {
                self.change(MapChange::Quota(old, None));
                self.change(MapChange::Quota(new, Some(quota)));
            }
        }
    }

    pub(super) fn remove_quota(&mut self, project: ProjectId) {
        if self.map().quotas.contains_key(&project) {
            self.change(MapChange::Quota(project, None));
        }
    }
}
