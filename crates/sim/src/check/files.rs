//! Promises 1, 2 and 4, and I9, for files that many nodes write.
//!
//! Tokens give more than close-to-open: a write takes effect during the call, if it ever does. So
//! one that was saved must be seen from then on, and one that was buffered and never saved may be
//! lost, but can never land later. That second rule is the fence.

use super::{
    search::{Fate, Step, linearize},
    snapshots::PHOTOGRAPHER,
};
use crate::{
    cells::GARBAGE,
    history::{Event, FileEvent, History, is_failure},
    model::{
        Model,
        file::{File, FileOp},
    },
};

pub fn bytes_are_intact(history: &History) -> Result<(), String> {
    for (ino, events) in history.files.borrow().iter() {
        for FileEvent { event, .. } in events {
            let is_garbled = matches!(&event.op, FileOp::Read(row) if row.contains(&GARBAGE));
            if is_garbled || event.error.is_some_and(|error| !is_failure(error)) {
                return Err(format!("file {ino}: {event:?}"));
            }
        }
    }
    Ok(())
}

pub fn stay_unchanged_under_shared_locks(history: &History) -> Result<(), String> {
    let pairs = history.locked_reads.borrow();
    pairs.iter().find(|it| it.op[0] != it.op[1]).map_or(Ok(()), |it| Err(format!("{it:?}")))
}

pub fn are_linearizable(history: &History) -> Result<(), String> {
    history.files.borrow().iter().try_for_each(|(ino, events)| {
        let mut steps: Vec<_> = events.iter().filter_map(|event| step(event, events)).collect();
        place_failed_appends(&mut steps);
        linearize(File::default(), &steps).map_err(|why| format!("file {ino}: {why}"))
    })
}

/// In a file that is only appended to, the last read shows where each failed append landed, if it
/// did. Without that, the search would try every order of them.
fn place_failed_appends(steps: &mut Vec<Step<FileOp>>) {
    let only_grows =
        steps.iter().all(|s| matches!(s.op, FileOp::Append { .. }) || File::only_observes(&s.op));
    let Some(FileOp::Read(row)) = steps.last().map(|last| last.op.clone()).filter(|_| only_grows)
    else {
        return;
    };
    steps.retain_mut(|step| match &mut step.op {
        FileOp::Append { id, at: at @ None } => {
            *at = row.iter().position(|cell| cell == id);
            at.is_some()
        }
        _ => true,
    });
}

fn step(this: &FileEvent, all: &[FileEvent]) -> Option<Step<FileOp>> {
    let Event { actor, start, end, op, error } = this.event.clone();
    // A node's new life knows that its old one has expired, so once it has an answer from the
    // file's shard, nothing that the old life sent may land (I3).
    let is_successor =
        |other: &&Event<_>| other.actor.node == actor.node && other.actor.life > actor.life;
    let answers = all.iter().map(|other| &other.event).filter(|other| other.error.is_none());
    let fenced_by = error.and_then(|_| answers.filter(is_successor).map(|other| other.end).min());
    let mut changes = all.iter().filter(|other| !File::only_observes(&other.event.op));
    let passes_writers = matches!(op, FileOp::Size(_)) || actor == PHOTOGRAPHER;
    let fate = match &op {
        FileOp::Read(_) | FileOp::Size(_) if error.is_some() => return None,
        FileOp::Read(row)
            if changes.clone().any(|change| shows_own_unsaved(&this.event, row, change)) =>
        {
            return None;
        }
        _ if passes_writers && changes.any(|change| is_buffered_during(&this.event, change)) => {
            return None;
        }
        FileOp::Read(_) | FileOp::Size(_) => Fate::Certain,
        _ if error.is_some() && fenced_by.is_none() => Fate::Unknown,
        _ if this.saved.is_some() => Fate::Certain,
        _ => Fate::Maybe,
    };
    Some(Step { actor, start, end: fenced_by.unwrap_or(end), op, fate })
}

/// A mount reads its own buffered writes, even if they are lost afterwards.
fn shows_own_unsaved(read: &Event<FileOp>, row: &[u32], change: &FileEvent) -> bool {
    change.event.actor == read.actor
        && change.saved.is_none()
        && change.event.op.id().is_some_and(|id| row.contains(&id))
}

/// `stat` and a snapshot recall no writer, so they promise nothing about a write until that is saved.
fn is_buffered_during(stat: &Event<FileOp>, change: &FileEvent) -> bool {
    change.event.start < stat.end && change.saved.is_none_or(|saved| saved > stat.start)
}
