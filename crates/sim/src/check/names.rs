//! Promise 3, and I6: changes to names are atomic and linearizable, and happen at most once.

use std::collections::BTreeMap;

use baton_wire::{Ino, fs::RenameMode};

use super::search::{Fate, Step, linearize};
use crate::{
    history::{Event, History, is_failure},
    model::{
        Model,
        names::{NameOp, Names, STRANGER, unseen},
    },
};

pub fn are_linearizable(history: &History) -> Result<(), String> {
    let tags = history.tags.borrow();
    let mut steps: Vec<_> = history.names.borrow().iter().filter_map(|e| step(e, &tags)).collect();
    allow_for_own_kernel(&mut steps);
    linearize(Names::new(&history.roots.borrow()), &steps)
}

/// While a name is being changed, Linux goes on giving its old meaning without asking
/// any file system. Another thread on the same machine may meanwhile see the new link count, just
/// as on a local disk. So such a sighting need not come before that machine's later lookups.
fn allow_for_own_kernel(steps: &mut [Step<NameOp>]) {
    let is_change = |step: &&Step<_>| !Names::only_observes(&step.op);
    let changes: Vec<_> =
        steps.iter().filter(is_change).map(|s| (s.actor, s.start..s.end)).collect();
    for step in steps.iter_mut().filter(|step| can_reveal_a_change(&step.op)) {
        let own =
            changes.iter().filter(|(actor, time)| *actor == step.actor && time.contains(&step.end));
        step.end = own.map(|(_, time)| time.end).fold(step.end, Ord::max);
    }
}

/// Removing a directory shows that it was empty. Linux would wait for that directory's lock first,
/// but the modelled kernel does not.
fn can_reveal_a_change(op: &NameOp) -> bool {
    match op {
        NameOp::Lookup { .. } => false,
        NameOp::Remove { directory, .. } => *directory,
        NameOp::Rename { mode, moved, .. } => {
            *mode == RenameMode::Replace && matches!(moved, Some((_, Some(_))))
        }
        other => Names::only_observes(other),
    }
}

fn step(event: &Event<NameOp>, tags: &BTreeMap<Ino, u32>) -> Option<Step<NameOp>> {
    let Event { actor, start, end, op, error } = event.clone();
    let (op, fate) = match error {
        None => (with_strangers(op, tags), Fate::Certain),
        Some(error) if !is_failure(error) => (NameOp::Refused(op.into(), error), Fate::Certain),
        Some(_) if Names::only_observes(&op) => return None,
        Some(_) => (with_inode_by_tag(op, tags), Fate::Unknown),
    };
    Some(Step { actor, start, end, op, fate })
}

/// A creation that failed does not say which inode it made, but others may have seen its tag.
fn with_inode_by_tag(mut op: NameOp, tags: &BTreeMap<Ino, u32>) -> NameOp {
    if let NameOp::Make { tag, ino, .. } = &mut op {
        *ino = tags.iter().find(|(_, seen)| *seen == tag).map_or(unseen(*tag), |(ino, _)| *ino);
    }
    op
}

fn with_strangers(mut op: NameOp, tags: &BTreeMap<Ino, u32>) -> NameOp {
    let seen: Vec<&mut Ino> = match &mut op {
        NameOp::List { found, .. } => found.iter_mut().map(|(_, ino)| ino).collect(),
        NameOp::Lookup { found: Some(ino), .. } | NameOp::Stat { parent: Some(ino), .. } => {
            vec![ino]
        }
        NameOp::Rename { moved: Some((moved, other)), .. } => {
            other.iter_mut().chain([moved]).collect()
        }
        _ => Vec::new(),
    };
    seen.into_iter().filter(|ino| !tags.contains_key(ino)).for_each(|ino| *ino = STRANGER);
    op
}
