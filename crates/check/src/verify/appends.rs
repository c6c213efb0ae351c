//! `O_APPEND` is atomic across nodes: no record is lost, repeated, torn or moved.

use std::collections::HashMap;

use super::{Finding, grouped};
use crate::content::{Record, Version};
use crate::history::{Call, History};
use crate::op::{Answer, Op};

pub fn check(history: &History) -> Finding {
    let mut finding = Finding::new("each appended record is there once, whole and in order");
    let logs = grouped(history, |call| match call.op {
        Op::Append { log, .. } | Op::ReadLog { log, .. } => Some(log),
        _ => None,
    });
    for calls in logs.values() {
        let append = |&call| {
            if let &Call { op: Op::Append { record, .. }, .. } = call {
                Some((record, call))
            } else {
                None
            }
        };
        let reads: Vec<_> = calls.iter().filter_map(|call| Read::of(call)).collect();
        let Some(last) = reads.iter().rfind(|read| read.call.audit) else {
            finding.breach(history, "no audit read the log of", calls.first().copied());
            continue;
        };
        let log = Log { history, appends: calls.iter().filter_map(append).collect(), last };
        log.check_last(&mut finding);
        log.check_reads(&reads, &mut finding);
    }
    finding
}

struct Read<'a> {
    call: &'a Call,
    from: usize,
    records: &'a [Record],
}

impl<'a> Read<'a> {
    fn of(call: &'a Call) -> Option<Self> {
        match (&call.op, call.answer()?) {
            (&Op::ReadLog { from, .. }, Answer::Records(records)) => {
                Some(Self { call, from, records })
            }
            _ => None,
        }
    }
}

struct Log<'a> {
    history: &'a History,
    appends: HashMap<Version, &'a Call>,
    /// The whole log, as it was in the end.
    last: &'a Read<'a>,
}

impl Log<'_> {
    fn append_of(&self, record: Option<Version>) -> Option<&Call> {
        self.appends.get(&record?).copied()
    }

    fn check_last(&self, finding: &mut Finding) {
        let mut missing = self.appends.clone();
        let mut latest: Option<&Call> = None;
        for (index, record) in self.last.records.iter().enumerate() {
            let Some(append) = record.version().and_then(|version| missing.remove(&version)) else {
                let sent = self.append_of(record.version());
                let what = match record {
                    Record::Torn(_) => format!("record {index} is {record}"),
                    _ if sent.is_some() => format!("record {index} is whole, but a repeat"),
                    _ => format!("record {index} is {record}, which was never sent"),
                };
                finding.breach(self.history, &what, [self.last.call].into_iter().chain(sent));
                continue;
            };
            if let Some(earlier) =
                latest.filter(|earlier| append.answer().is_some() && append.end < earlier.start)
            {
                finding.breach(
                    self.history,
                    "a record comes after one that was sent later",
                    [append, earlier],
                );
            }
            latest = latest.filter(|latest| latest.start > append.start).or(Some(append));
        }
        for lost in missing.into_values().filter(|append| append.answer().is_some()) {
            finding.breach(self.history, "an acknowledged record was lost", [lost]);
        }
        finding.checked += self.appends.len();
    }

    /// Every read reaches the records acknowledged before it, and finds them where they are in the end.
    fn check_reads(&self, reads: &[Read], finding: &mut Finding) {
        let acknowledged =
            |record| self.append_of(record).filter(|append| append.answer().is_some());
        let placed = self
            .last
            .records
            .iter()
            .enumerate()
            .filter_map(|(index, record)| Some((index, acknowledged(record.version())?)));
        let mut placed: Vec<_> = placed.collect();
        placed.sort_by_key(|(_, append)| append.end);
        let (mut pending, mut furthest) = (placed.into_iter().peekable(), None::<(usize, &Call)>);

        for read in reads {
            finding.checked += 1;
            while let Some(next) = pending.next_if(|(_, append)| append.end < read.call.start) {
                furthest = furthest.filter(|furthest| furthest.0 > next.0).or(Some(next));
            }
            if let Some((index, append)) =
                furthest.filter(|(index, _)| read.from + read.records.len() <= *index)
            {
                finding.breach(
                    self.history,
                    &format!("a read ended before record {index}"),
                    [read.call, append],
                );
            }
            for (index, seen) in (read.from..).zip(read.records) {
                let last = self.last.records.get(index);
                let (record, in_the_end) = (seen.version(), last.and_then(Record::version));
                let moved = record != in_the_end && acknowledged(record).is_some();
                let hidden = record != in_the_end
                    && acknowledged(in_the_end).is_some_and(|append| append.end < read.call.start);
                if moved
                    || hidden
                    || self.append_of(record).is_none_or(|append| append.start > read.call.end)
                {
                    let last = last.map_or("absent".to_owned(), Record::to_string);
                    let what =
                        format!("record {index} was read as {seen}, and in the end is {last}");
                    finding.breach(
                        self.history,
                        &what,
                        [Some(read.call), self.append_of(record), self.append_of(in_the_end)]
                            .into_iter()
                            .flatten(),
                    );
                }
            }
        }
    }
}
