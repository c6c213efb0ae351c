//! History files: one JSON value a line, written as things happen and read back as whole calls.
//!
//! A call is written down before it is made, so a recorder that is killed leaves out nothing that
//! could have had an effect.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};

use crate::clock::{Clock, SECOND, Time};
use crate::episode::Episode;
use crate::op::{Answer, Op, Outcome};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub node: u32,
    pub clock: Clock,
    /// These calls were made after all other programs had ended.
    pub audit: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Line {
    Header(Header),
    Begin { id: u64, at: Time, since: Time, op: Op },
    End { id: u64, at: Time, outcome: Outcome },
    Episode(Episode),
}

pub struct Writer(Mutex<File>);

impl Writer {
    /// Starts a new file in `dir`.
    pub fn create(dir: &Path, label: &str) -> anyhow::Result<Self> {
        let path = dir.join(format!("{label}-{:08x}.jsonl", fastrand::u32(..)));
        let file = fs::create_dir_all(dir)
            .and_then(|()| File::options().append(true).create_new(true).open(&path));
        Ok(Self(file.with_context(|| format!("creating {}", path.display()))?.into()))
    }

    /// One `write` a line, so nothing waits in a buffer.
    ///
    /// A kill can cut that `write` short before it has reached the other threads. The lock keeps
    /// them from adding lines after the cut one, which must be the last.
    pub fn write(&self, line: &Line) -> io::Result<()> {
        let mut bytes = serde_json::to_vec(line)?;
        bytes.push(b'\n');
        self.0.lock().expect("writing does not panic").write_all(&bytes)
    }
}

/// One call. Its times are widened by the clock's error, so it certainly ran between them.
#[derive(Clone, Debug)]
pub struct Call {
    pub node: u32,
    pub audit: bool,
    /// When the descriptor that it used was opened.
    pub since: Time,
    pub start: Time,
    /// [`Time::MAX`] if it never returned.
    pub end: Time,
    pub op: Op,
    pub outcome: Option<Outcome>,
}

impl Call {
    pub fn answer(&self) -> Option<&Answer> {
        self.outcome.as_ref()?.as_ref().ok()
    }

    pub fn errno(&self) -> Option<i32> {
        self.outcome.as_ref()?.as_ref().err().copied()
    }
}

#[derive(Default)]
pub struct History {
    /// In order of their starts.
    pub calls: Vec<Call>,
    pub episodes: Vec<Episode>,
}

impl History {
    /// Reads history files, and every `.jsonl` file below the directories among `paths`.
    pub fn load(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let mut history = Self::default();
        paths.iter().try_for_each(|path| history.add(path))?;
        history.calls.sort_by_key(|call| call.start);
        Ok(history)
    }

    /// Whether this read stopped before the file's end while a fault let its node's calls fail.
    /// Its bytes must be right all the same, but their count says nothing of the file's size.
    pub fn was_cut_short_by_a_fault(&self, read: &Call) -> bool {
        let excuses = |episode: &Episode| {
            episode.overlaps(read.start, read.end) && episode.excuses(read.node)
        };
        matches!(read.answer(), Some(Answer::Data(seen)) if seen.cut_short)
            && self.episodes.iter().any(excuses)
    }

    fn add(&mut self, path: &Path) -> anyhow::Result<()> {
        if !path.is_dir() {
            return self.add_file(path).with_context(|| format!("reading {}", path.display()));
        }
        for entry in fs::read_dir(path)? {
            let path = entry?.path();
            if path.is_dir() || path.extension().is_some_and(|extension| extension == "jsonl") {
                self.add(&path)?;
            }
        }
        Ok(())
    }

    fn add_file(&mut self, path: &Path) -> anyhow::Result<()> {
        let text = fs::read_to_string(path)?;
        let (mut header, mut running) = (None, HashMap::new());
        // A last line without its newline was cut short by a kill.
        for (number, line) in
            (1..).zip(text.split_inclusive('\n').filter(|line| line.ends_with('\n')))
        {
            match (serde_json::from_str(line).with_context(|| format!("line {number}"))?, header) {
                (Line::Episode(episode), _) => self.episodes.push(episode),
                (Line::Header(first), None) => header = Some(first),
                (Line::Begin { id, at, since, op }, Some(Header { node, clock, audit })) => {
                    let (since, start) =
                        (since.saturating_sub(clock.error()), at.saturating_sub(clock.error()));
                    running.insert(id, self.calls.len());
                    self.calls.push(Call {
                        node,
                        audit,
                        since,
                        start,
                        end: Time::MAX,
                        op,
                        outcome: None,
                    });
                }
                (Line::End { id, at, outcome }, Some(header)) => {
                    let index = running
                        .remove(&id)
                        .with_context(|| format!("line {number} ends an unknown call"))?;
                    let call = &mut self.calls[index];
                    (call.end, call.outcome) =
                        (at.saturating_add(header.clock.error()), Some(outcome));
                    anyhow::ensure!(
                        call.start <= call.end,
                        "the clock went backwards at line {number}"
                    );
                }
                _ => bail!("line {number}: a file has one header, before its calls"),
            }
        }
        Ok(())
    }

    /// A call in words, with its times in seconds from the start of the history.
    pub fn describe(&self, call: &Call) -> String {
        let origin = self.calls.first().map_or(0, |first| first.start);
        let seconds = |time: Time| time.saturating_sub(origin) as f64 / SECOND as f64;
        let (start, end) = (seconds(call.start), seconds(call.end));
        let ending = match &call.outcome {
            None => {
                return format!("{start:.6}.. node {}: {:?} never returned", call.node, call.op);
            }
            Some(Ok(Answer::Records(records))) => format!("{} records", records.len()),
            Some(Ok(Answer::Inventory(files))) => format!("{} files", files.len()),
            Some(Ok(Answer::Roster(names))) => format!("{} names", names.len()),
            Some(Ok(Answer::Census(names))) => format!("{} names", names.len()),
            Some(Ok(answer)) => format!("{answer:?}"),
            Some(Err(errno)) => io::Error::from_raw_os_error(*errno).to_string(),
        };
        format!("{start:.6}..{end:.6} node {}: {:?} -> {ending}", call.node, call.op)
    }
}

#[cfg(test)]
mod tests {
    use std::{os::fd::OwnedFd, thread};

    use super::*;

    /// A pipe takes a long line in pieces, and lets other writers in between them, as a kill does.
    #[test]
    fn no_line_follows_an_unfinished_one() {
        const THREADS: usize = 4;
        let (output, input) = io::pipe().unwrap();
        let writer = Writer(File::from(OwnedFd::from(input)).into());
        let reader = thread::spawn(|| {
            thread::sleep(std::time::Duration::from_millis(200));
            io::read_to_string(output).unwrap()
        });
        let names = vec![u64::MAX; 20_000];
        let line = Line::End { id: 0, at: 0, outcome: Ok(Answer::Census(names)) };
        thread::scope(|scope| {
            for _ in 0..THREADS {
                scope.spawn(|| writer.write(&line).unwrap());
            }
        });
        drop(writer);
        let whole = serde_json::to_string(&line).unwrap() + "\n";
        assert!(reader.join().unwrap() == whole.repeat(THREADS), "lines were mixed");
    }
}
