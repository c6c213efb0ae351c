//! Programs that read and write ranges under each kind of lock, and never call `fsync`.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::sync::atomic::Ordering::SeqCst;

use rustix::fs::{FlockOperation, OFlags};

use super::site::{Site, Step, close, read_range};
use super::{Program, program};
use crate::clock::{SECOND, Time};
use crate::content::{Seen, encode, fresh_version};
use crate::op::{Answer, Holder, LockFile, Op, RANGE, Range};

const RANGES: u8 = 4;
const DESCRIPTOR_LIFE: Time = 10 * SECOND;
/// A throng lasts this long, and then rests as long. Faults begin at any point of that.
const THRONG: Time = 3 * SECOND / 2;

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Shared,
    Exclusive,
    Unlocked,
}

pub fn programs() -> Vec<Program> {
    // A POSIX lock belongs to the process, so only one thread may use that file.
    let contended = [LockFile::Ofd, LockFile::Ofd, LockFile::Posix, LockFile::Flock];
    let mut programs: Vec<_> =
        contended.map(|file| program(move |site| contend(site, file, 0.1))).into();
    programs.push(program(|site| contend(site, LockFile::Squatted(site.node), 500.0)));
    programs.push(program(|site| contend(site, LockFile::Squatted(site.next_node()), 0.1)));
    programs.push(program(throng));
    programs.push(program(stand_sentry));
    programs
}

/// If this node loses its lease at any time, the descriptor fails for good. The sentry then notes
/// that, and closes it, as a program must that has lost a lock. Another takes its place.
fn stand_sentry(site: &mut Site) -> Step {
    let file = site.act(Op::Open(Holder::Node(site.node)), || {
        let path = format!("locks/sentry-{}", fresh_version());
        let file = site.open_file(&path, OFlags::RDWR | OFlags::CREATE)?;
        rustix::fs::flock(&file, FlockOperation::LockExclusive)?;
        Ok(file)
    })?;
    // With nothing to save, closing a duplicate asks no other node, and fails only on a dead descriptor.
    site.sleep_while(Time::MAX, || file.try_clone().and_then(close).is_ok());
    site.recorder.alarms.fetch_add(u64::from(!site.stopping()), SeqCst);
    site.act(Op::Sentry, || file.write_all_at(b"awake", 0).and_then(|()| close(file)))
}

fn path(file: LockFile) -> String {
    format!("locks/{file:?}")
}

fn files_in_use(site: &Site) -> [LockFile; 6] {
    use LockFile::{Flock, Ofd, Posix, Squatted, Thronged};
    [Ofd, Posix, Flock, Thronged, Squatted(site.node), Squatted(site.next_node())]
}

fn ranges(file: LockFile) -> u8 {
    if matches!(file, LockFile::Squatted(_) | LockFile::Thronged) { 1 } else { RANGES }
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(&["locks".into()], &files_in_use(site).map(path))
}

fn open(site: &Site, file: LockFile) -> Step<File> {
    site.act(Op::Open(Holder::Anyone), || site.open_file(&path(file), OFlags::RDWR))
}

/// Holds each lock for about `hold_ms` before writing, and again after.
fn contend(site: &mut Site, name: LockFile, hold_ms: f64) -> Step {
    let (file, until) = (open(site, name)?, site.now() + DESCRIPTOR_LIFE);
    while site.now() < until && !site.stopping() {
        let range = Range(name, site.rng.u8(..ranges(name)));
        let mode = if site.rng.u8(..4) == 0 { Mode::Shared } else { Mode::Exclusive };
        site.act(Op::Lock(range), || lock(&file, range, mode))?;
        let old = read(site, &file, range)?.only().unwrap_or(0);
        site.rest(hold_ms / 2.0, hold_ms);
        if mode == Mode::Exclusive {
            let new = fresh_version();
            site.act(Op::WriteRange { range, old, new }, || {
                file.write_all_at(&encode(new, RANGE), offset(range))
            })?;
            site.rest(hold_ms / 2.0, hold_ms);
        }
        if site.rng.bool() {
            read(site, &file, range)?;
        }
        site.act(Op::Unlock(range), || lock(&file, range, Mode::Unlocked))?;
        site.rest(1.0, 200.0);
    }
    Ok(())
}

/// Increments a counter, in effect, as fast as the lock goes round.
fn throng(site: &mut Site) -> Step {
    site.sleep_until(site.now().next_multiple_of(2 * THRONG));
    let range = Range(LockFile::Thronged, 0);
    let (file, until) = (open(site, range.0)?, site.now() + THRONG);
    while site.now() < until && !site.stopping() {
        site.act(Op::Lock(range), || lock(&file, range, Mode::Exclusive))?;
        let (old, new) = (read(site, &file, range)?.only().unwrap_or(0), fresh_version());
        site.act(Op::WriteRange { range, old, new }, || {
            file.write_all_at(&encode(new, RANGE), offset(range))
        })?;
        site.act(Op::Unlock(range), || lock(&file, range, Mode::Unlocked))?;
    }
    Ok(())
}

pub fn audit(site: &mut Site) -> Step {
    for name in files_in_use(site) {
        let file = open(site, name)?;
        for range in (0..ranges(name)).map(|index| Range(name, index)) {
            site.act(Op::Lock(range), || lock(&file, range, Mode::Shared))?;
            read(site, &file, range)?;
        }
    }
    Ok(())
}

fn offset(range: Range) -> u64 {
    u64::from(range.1) * RANGE as u64
}

fn read(site: &Site, file: &File, range: Range) -> Step<Seen> {
    let mut seen = Seen::default();
    site.call(Op::ReadRange(range), || {
        seen = read_range(file, offset(range), RANGE)?;
        Ok(Answer::Data(seen.clone()))
    })?;
    Ok(seen)
}

fn lock(file: &File, range: Range, mode: Mode) -> io::Result<()> {
    let (kind, flock) = match mode {
        Mode::Shared => (libc::F_RDLCK, FlockOperation::LockShared),
        Mode::Exclusive => (libc::F_WRLCK, FlockOperation::LockExclusive),
        Mode::Unlocked => (libc::F_UNLCK, FlockOperation::Unlock),
    };
    let command = match range.0 {
        LockFile::Flock => return Ok(rustix::fs::flock(file, flock)?),
        LockFile::Posix => libc::F_SETLKW,
        LockFile::Ofd | LockFile::Thronged | LockFile::Squatted(_) => libc::F_OFD_SETLKW,
    };
    let request = libc::flock {
        l_type: kind as libc::c_short,
        l_whence: libc::SEEK_SET as libc::c_short,
        l_start: offset(range) as libc::off_t,
        l_len: RANGE as libc::off_t,
        l_pid: 0,
    };
    // SAFETY: both commands only read the `flock`, which outlives the call.
    let locked = unsafe { libc::fcntl(file.as_raw_fd(), command, &request) } == 0;
    if locked { Ok(()) } else { Err(io::Error::last_os_error()) }
}
