//! Promises 1 and 2 for files that are written once and published by a rename.

use std::{collections::BTreeMap, time::Duration};

use baton_wire::Errno;

use crate::history::{Event, FrameOp, History, is_failure};

#[derive(Clone, Copy)]
struct Life {
    cells: usize,
    /// When the publisher was told that it had succeeded.
    published: Duration,
    /// When someone began to unlink it.
    retired: Duration,
}

fn lives(events: &[Event<FrameOp>]) -> BTreeMap<u32, Life> {
    let mut lives = BTreeMap::new();
    for event in events {
        if let FrameOp::Publish { frame, cells } = event.op {
            let published = if event.error.is_none() { event.end } else { Duration::MAX };
            lives.insert(frame, Life { cells, published, retired: Duration::MAX });
        }
    }
    for event in events {
        if let FrameOp::Retire { frame } = event.op {
            lives.entry(frame).and_modify(|life| life.retired = life.retired.min(event.start));
        }
    }
    lives
}

fn is_whole(lives: &BTreeMap<u32, Life>, frame: u32, cells: &[u32]) -> bool {
    lives.get(&frame).is_some_and(|life| cells == vec![frame; life.cells])
}

/// A published frame is found until it is unlinked, and any frame that is found is whole.
pub fn are_durable_and_whole(history: &History) -> Result<(), String> {
    let events = history.frames.borrow();
    let lives = lives(&events);
    let is_right = |event: &&Event<FrameOp>| match (&event.op, event.error) {
        (_, Some(error)) if is_failure(error) => true,
        (FrameOp::Publish { .. }, error) => error.is_none(),
        (FrameOp::Fetch { frame, cells: Some(cells) }, None) => is_whole(&lives, *frame, cells),
        (FrameOp::Fetch { frame, .. }, error) => {
            let must_exist = |life: &Life| life.published < event.start && event.end < life.retired;
            // Linux takes ESTALE from an open as its cue to look the name up again.
            matches!(error, None | Some(Errno::STALE)) && !lives.get(frame).is_some_and(must_exist)
        }
        _ => true,
    };
    events.iter().find(|event| !is_right(event)).map_or(Ok(()), |event| Err(format!("{event:?}")))
}

/// An open frame can be read whole, even after any node unlinks it.
pub fn stay_readable_while_open(history: &History) -> Result<(), String> {
    let events = history.frames.borrow();
    let lives = lives(&events);
    let is_right = |event: &&Event<FrameOp>| match (&event.op, event.error) {
        (FrameOp::ReadOpen { frame, cells }, None) => is_whole(&lives, *frame, cells),
        (FrameOp::ReadOpen { .. }, Some(error)) => is_failure(error),
        _ => true,
    };
    events.iter().find(|event| !is_right(event)).map_or(Ok(()), |event| Err(format!("{event:?}")))
}
