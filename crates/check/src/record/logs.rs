//! Programs that append records to shared logs, and programs that follow them.

use std::fs::File;
use std::io::{self, Write};

use rustix::fs::OFlags;

use super::site::{Site, Step, close, read_from};
use super::{Program, program};
use crate::content::{Seen, encode, fresh_version};
use crate::history::{SECOND, Time};
use crate::op::{Answer, Holder, Op, RECORD};

/// The first is contended. The second passes from node to node with its write token.
const LOGS: [u8; 2] = [0, 1];
const STINT: Time = 5 * SECOND;

pub fn programs() -> Vec<Program> {
    vec![
        program(|site| append(site, LOGS[0], 1.0, 200.0)),
        program(|site| append(site, LOGS[0], 1.0, 200.0)),
        program(|site| append(site, LOGS[1], 100.0, 8000.0)),
        program(|site| follow(site, LOGS[0])),
        program(|site| follow(site, LOGS[1])),
    ]
}

fn path(log: u8) -> String {
    format!("log{log}")
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(&[], &LOGS.map(path))
}

/// Either closes after each record, or keeps the log open and syncs.
fn append(site: &mut Site, log: u8, least_rest_ms: f64, most_rest_ms: f64) -> Step {
    let (mut kept, keep, until) = (None, site.rng.bool(), site.now() + STINT);
    while site.now() < until && !site.stopping() {
        let record = fresh_version();
        kept = site.act(Op::Append { log, record }, || {
            let mut file = kept
                .map_or_else(|| site.open_file(&path(log), OFlags::WRONLY | OFlags::APPEND), Ok)?;
            file.write_all(&encode(record, RECORD))?;
            if keep { file.sync_all().map(|()| Some(file)) } else { close(file).map(|()| None) }
        })?;
        site.rest(least_rest_ms, most_rest_ms);
    }
    Ok(())
}

fn open(site: &Site, log: u8) -> Step<File> {
    site.act(Op::Open(Holder::Anyone), || site.open_file(&path(log), OFlags::RDONLY))
}

fn read(file: &File, from: usize) -> io::Result<Answer> {
    let bytes = read_from(file, from * RECORD)?;
    let decode = |record: &[u8]| Seen::decode(record).only().filter(|_| record.len() == RECORD);
    Ok(Answer::Records(bytes.chunks(RECORD).map(decode).collect()))
}

/// Like `tail -f`.
fn follow(site: &mut Site, log: u8) -> Step {
    let (file, until) = (open(site, log)?, site.now() + STINT);
    let mut from = site.act(Op::Open(Holder::Anyone), || file.metadata())?.len() as usize / RECORD;
    while site.now() < until && !site.stopping() {
        if let Answer::Records(records) =
            site.call(Op::ReadLog { log, from }, || read(&file, from))?
        {
            from += records.iter().map_while(|record| *record).count();
        }
        site.rest(2.0, 100.0);
    }
    Ok(())
}

pub fn audit(site: &mut Site) -> Step {
    LOGS.into_iter().try_for_each(|log| {
        let file = open(site, log)?;
        site.call(Op::ReadLog { log, from: 0 }, || read(&file, 0)).map(drop)
    })
}
