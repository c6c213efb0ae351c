//! Promise 1: once `close` or `fsync` has returned, the file is there, whatever fails afterwards.

use std::collections::{HashMap, HashSet};

use super::Finding;
use crate::content::Seen;
use crate::history::{Call, History};
use crate::op::{Answer, Op, Saved};

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new("saved files are never lost");
    let acknowledged = history.calls.iter().filter(|call| call.answer().is_some());
    let saves: HashMap<Saved, &Call> = acknowledged
        .filter_map(|call| if let Op::Save(saved) = call.op { Some((saved, call)) } else { None })
        .collect();
    let mut unaudited = saves.clone();

    for call in &history.calls {
        match (&call.op, &call.outcome) {
            (Op::Load(saved), Some(outcome)) => {
                let save = saves.get(saved).copied().filter(|save| save.end < call.start);
                let intact = match outcome {
                    Ok(Answer::Data(seen)) if save.is_some() => {
                        *seen == Seen::whole(saved.version, saved.size)
                    }
                    Ok(Answer::Data(seen)) => {
                        !seen.garbage && seen.versions.iter().all(|&v| v == saved.version)
                    }
                    Err(libc::ENOENT) => false,
                    _ => continue,
                };
                finding.checked += 1;
                if !intact {
                    finding.breach(
                        history,
                        "a saved file is damaged or gone",
                        [call].into_iter().chain(save),
                    );
                }
                if call.audit {
                    unaudited.remove(saved);
                }
            }
            (&Op::Inventory { node }, Some(Ok(Answer::Inventory(files)))) => {
                let listed: HashSet<_> = files.iter().collect();
                let due = |saved: &Saved, save: &Call| saved.node == node && save.end < call.start;
                if let Some((_, save)) =
                    saves.iter().find(|(saved, save)| due(saved, save) && !listed.contains(saved))
                {
                    finding.breach(history, "a saved file is not listed", [call, save]);
                } else if listed.len() < files.len() {
                    finding.breach(history, "a file is listed twice", [call]);
                }
            }
            _ => {}
        }
    }
    for save in unaudited.into_values() {
        finding.breach(history, "no audit could read a saved file", [save]);
    }
    finding
}
