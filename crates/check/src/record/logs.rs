//! Programs that append records to shared logs, and programs that follow them.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;

use rustix::fs::{FlockOperation, OFlags, fcntl_lock};

use super::site::{Site, Step, close, read_from};
use super::{Program, program};
use crate::clock::{SECOND, Time};
use crate::content::{Record, encode, fresh_version};
use crate::op::{Answer, Holder, Log, Op};

const STINT: Time = 5 * SECOND;
const HUGE_EVERY: Time = 8 * SECOND;

pub fn programs() -> Vec<Program> {
    vec![
        program(|site| append(site, Log::Contended, 1.0, 200.0)),
        program(|site| append(site, Log::Contended, 1.0, 200.0)),
        program(|site| append(site, Log::Quiet, 100.0, 8000.0)),
        program(append_huge),
        program(append_under_lock),
        program(|site| follow(site, Log::Contended)),
        program(|site| follow(site, Log::Quiet)),
    ]
}

fn path(log: Log) -> String {
    format!("log-{log:?}")
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(&[], &Log::ALL.map(path))
}

/// Either closes after each record, or keeps the log open and syncs.
fn append(site: &mut Site, log: Log, least_rest_ms: f64, most_rest_ms: f64) -> Step {
    let (mut kept, keep, until) = (None, site.rng.bool(), site.now() + STINT);
    while site.now() < until && !site.stopping() {
        kept = append_one(site, log, kept, keep)?;
        site.rest(least_rest_ms, most_rest_ms);
    }
    Ok(())
}

fn append_one(site: &Site, log: Log, kept: Option<File>, keep: bool) -> Step<Option<File>> {
    let record = fresh_version();
    let bytes = encode(record, log.record_len());
    site.act(Op::Append { log, record, syncs: keep }, || {
        let mut file =
            kept.map_or_else(|| site.open_file(&path(log), OFlags::WRONLY | OFlags::APPEND), Ok)?;
        // `write_all` would hide a refusal, which is `EINTR`.
        let written = file.write(&bytes)?;
        file.write_all(&bytes[written..])?;
        if keep { file.sync_all().map(|()| Some(file)) } else { close(file).map(|()| None) }
    })
}

fn append_huge(site: &mut Site) -> Step {
    site.sleep_until(site.now().next_multiple_of(HUGE_EVERY));
    if site.may_be_lavish() {
        append_one(site, Log::Huge, None, false)?;
    }
    Ok(())
}

/// A POSIX lock belongs to the process, so only this thread may use the file.
fn append_under_lock(site: &mut Site) -> Step {
    let (log, until) = (Log::Locked, site.now() + STINT);
    let file = site.act(Op::Open(Holder::Anyone), || site.open_file(&path(log), OFlags::RDWR))?;
    while site.now() < until && !site.stopping() {
        let (record, seek) = (fresh_version(), site.rng.bool());
        site.act(Op::Append { log, record, syncs: false }, || {
            fcntl_lock(&file, FlockOperation::LockExclusive)?;
            let end = match seek {
                true => rustix::fs::seek(&file, rustix::fs::SeekFrom::End(0))?,
                false => file.metadata()?.len(),
            };
            file.write_all_at(&encode(record, log.record_len()), end)?;
            Ok(fcntl_lock(&file, FlockOperation::Unlock)?)
        })?;
        site.rest(5.0, 1000.0);
    }
    Ok(())
}

fn open(site: &Site, log: Log) -> Step<File> {
    site.act(Op::Open(Holder::Anyone), || site.open_file(&path(log), OFlags::RDONLY))
}

fn read(file: &File, log: Log, from: usize) -> io::Result<Answer> {
    let len = log.record_len();
    let decode = |record| Record::decode(record, len);
    Ok(Answer::Records(read_from(file, from * len)?.chunks(len).map(decode).collect()))
}

/// Like `tail -f`.
fn follow(site: &mut Site, log: Log) -> Step {
    let (file, until) = (open(site, log)?, site.now() + STINT);
    let size = site.act(Op::Open(Holder::Anyone), || file.metadata())?.len();
    let mut from = size as usize / log.record_len();
    while site.now() < until && !site.stopping() {
        if let Answer::Records(records) =
            site.call(Op::ReadLog { log, from }, || read(&file, log, from))?
        {
            from += records.iter().map_while(Record::version).count();
        }
        site.rest(2.0, 100.0);
    }
    Ok(())
}

pub fn audit(site: &mut Site) -> Step {
    Log::ALL.into_iter().try_for_each(|log| {
        let file = open(site, log)?;
        site.call(Op::ReadLog { log, from: 0 }, || read(&file, log, 0)).map(drop)
    })
}
