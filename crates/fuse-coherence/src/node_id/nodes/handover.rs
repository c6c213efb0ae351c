//! What the next daemon must know of the kernel's ids.

use super::{Home, Nodes, Seeker};
use crate::handover::frozen;

impl From<&Nodes> for frozen::Nodes {
    fn from(live: &Nodes) -> Self {
        Self {
            issued: live.issued,
            fresh: live.fresh.clone(),
            residents: live.residents.clone(),
            lodgings: live.lodgings.clone(),
            homes: live.homes.iter().map(|(key, it)| (*key, it.into())).collect(),
            seekers: live.seekers.iter().map(|(key, it)| (*key, it.into())).collect(),
        }
    }
}

impl From<frozen::Nodes> for Nodes {
    fn from(frozen: frozen::Nodes) -> Self {
        Self {
            issued: frozen.issued,
            fresh: frozen.fresh,
            residents: frozen.residents,
            lodgings: frozen.lodgings,
            homes: frozen.homes.into_iter().map(|(key, it)| (key, it.into())).collect(),
            seekers: frozen.seekers.into_iter().map(|(key, it)| (key, it.into())).collect(),
            ..Self::default()
        }
    }
}

impl From<&Home> for frozen::Home {
    fn from(live: &Home) -> Self {
        Self { node: live.node, place: live.place.clone(), lost_place: live.lost_place }
    }
}

impl From<frozen::Home> for Home {
    fn from(frozen: frozen::Home) -> Self {
        Self { node: frozen.node, place: frozen.place, lost_place: frozen.lost_place }
    }
}

impl From<&Seeker> for frozen::Seeker {
    fn from(live: &Seeker) -> Self {
        Self {
            found: live.found,
            given: live.given,
            sent_back: live.sent_back,
            blind_for: live.blind_for,
        }
    }
}

impl From<frozen::Seeker> for Seeker {
    fn from(frozen: frozen::Seeker) -> Self {
        Self {
            found: frozen.found,
            given: frozen.given,
            sent_back: frozen.sent_back,
            blind_for: frozen.blind_for,
            ..Self::default()
        }
    }
}
