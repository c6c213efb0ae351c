//! A directory of up to 512 names is listed as it was at one instant, however fast it changes.
//!
//! Each name is made by one rename and ended by the next, so it can have existed only from the
//! start of the one to the end of the other. Those spans and the listing's own must share an instant.

use std::collections::HashMap;

use super::Finding;
use crate::history::{Call, History};
use crate::op::{Answer, Op, SEATS, Seat};

pub const PROMISE: &str = "a listing of 512 changing entries shows one instant";

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new(PROMISE);
    let (mut made, mut ended) = (HashMap::<Seat, &Call>::new(), HashMap::<Seat, &Call>::new());
    for call in &history.calls {
        let Op::Succeed(seat) = call.op else { continue };
        if call.errno() != Some(libc::ENOENT) {
            made.entry(Seat(seat.0, seat.1 + 1)).or_insert(call);
        }
        if call.answer().is_some()
            && let Some(rival) = ended.insert(seat, call)
        {
            finding.breach(history, "two renames of one name succeeded", [call, rival]);
        }
    }
    for call in &history.calls {
        let Some(Answer::Roster(seats)) = call.answer() else { continue };
        finding.checked += 1;
        let mut numbers: Vec<_> = seats.iter().map(|seat| seat.0).collect();
        numbers.sort_unstable();
        if !numbers.into_iter().eq(0..SEATS)
            || seats.iter().any(|seat| seat.1 > 0 && !made.contains_key(seat))
        {
            finding.breach(history, "a file is missing, listed twice or misnamed", [call]);
            continue;
        }
        let of = |renames: &HashMap<Seat, _>| -> Vec<&Call> {
            seats.iter().filter_map(|seat| renames.get(seat).copied()).chain([call]).collect()
        };
        let last_made = of(&made).into_iter().max_by_key(|call| call.start).unwrap_or(call);
        let first_ended = of(&ended).into_iter().min_by_key(|call| call.end).unwrap_or(call);
        if last_made.start > first_ended.end {
            let what = "it shows what the second call made, and what the third had ended";
            finding.breach(history, what, [call, last_made, first_ended]);
        }
    }
    finding
}
