//! What a program has to work with: the test directory, random choices, and a way to note its calls.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{IntoRawFd, OwnedFd};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};

use super::{Args, Job, TICK};
use crate::clock::{Clock, SECOND, Time};
use crate::content::{Seen, WORD};
use crate::history::{Line, Writer};
use crate::op::{Answer, Op, Outcome};

pub type Step<T = ()> = io::Result<T>;

/// A watch notes every call that takes this long, and one call in each such span.
const NOTABLE: Time = SECOND / 4;
/// After this long, only one large write in so many is made, or a long run would fill the disks.
const LAVISH_FOR: Duration = Duration::from_secs(180);
const THRIFT: u8 = 16;
const READ_SIZE: usize = 256 << 10;
/// Every page ends at a multiple of this.
const SMALLEST_PAGE: u64 = 4096;

pub struct Recorder {
    pub args: Args,
    pub stopping: AtomicBool,
    /// How often the sentry has found its lock lost.
    pub alarms: AtomicU64,
    clock: Clock,
    writer: Writer,
    next_id: AtomicU64,
    started: Instant,
}

impl Recorder {
    pub fn new(args: Args, clock: Clock, writer: Writer) -> Self {
        Self {
            args,
            stopping: AtomicBool::new(false),
            alarms: AtomicU64::new(0),
            clock,
            writer,
            next_id: AtomicU64::new(0),
            started: Instant::now(),
        }
    }

    /// Tells whoever started us that the job is under way.
    pub fn announce(&self) -> io::Result<()> {
        self.args.while_exists.as_ref().map_or(Ok(()), |marker| fs::write(marker, ""))
    }

    pub fn wanted(&self) -> bool {
        self.started.elapsed().as_secs() < self.args.seconds.into()
            && self.args.while_exists.as_ref().is_none_or(|marker| marker.exists())
    }

    fn begin(&self, at: Time, since: Time, op: Op) -> u64 {
        let id = self.next_id.fetch_add(1, Relaxed);
        self.write(&Line::Begin { id, at, since, op });
        id
    }

    /// A history with a gap could blame the file system for what a program did, so stop at once.
    fn write(&self, line: &Line) {
        if let Err(error) = self.writer.write(line) {
            eprintln!("cannot write the history: {error}");
            std::process::exit(1);
        }
    }
}

pub struct Site<'a> {
    pub recorder: &'a Recorder,
    /// Every path is relative to this, so no call can reach the bare mount point during a remount.
    pub root: OwnedFd,
    pub rng: fastrand::Rng,
    pub node: u32,
    pub nodes: u32,
    /// No descriptor of this program is older. One from before a fault may fail for good after it.
    opened: Time,
}

impl<'a> Site<'a> {
    pub fn open(recorder: &'a Recorder, seed: u64) -> Step<Self> {
        let opened = recorder.clock.now();
        let root =
            rustix::fs::open(&recorder.args.dir, OFlags::PATH | OFlags::DIRECTORY, Mode::empty())?;
        let Args { node, nodes, .. } = recorder.args;
        Ok(Self { recorder, root, rng: fastrand::Rng::with_seed(seed), node, nodes, opened })
    }

    pub fn now(&self) -> Time {
        self.recorder.clock.now()
    }

    pub fn stopping(&self) -> bool {
        self.recorder.stopping.load(SeqCst)
    }

    pub fn next_node(&self) -> u32 {
        (self.node + 1) % self.nodes
    }

    /// Makes a call and notes it.
    pub fn call(&self, op: Op, call: impl FnOnce() -> io::Result<Answer>) -> Step<Answer> {
        // No checker orders a preparation, or the reads of an audit, among a thread's other calls.
        let is_ordered = op != Op::Prepare && self.recorder.args.job != Job::Audit;
        let start = self.now();
        let id = self.recorder.begin(start, self.opened, op);
        let outcome = outcome(call());
        self.recorder.write(&Line::End { id, at: self.now(), outcome: outcome.clone() });
        if is_ordered {
            self.keep_order();
        }
        outcome.map_err(io::Error::from_raw_os_error)
    }

    /// Makes a call that answers nothing but success.
    pub fn act<T>(&self, op: Op, call: impl FnOnce() -> io::Result<T>) -> Step<T> {
        let mut value = None;
        self.call(op, || call().map(|made| value = Some(made)).map(|()| Answer::Done))?;
        Ok(value.expect("the call succeeded"))
    }

    /// Repeats a call that changes nothing, quickly, until `until` or an error that is not `expected`.
    ///
    /// Of a run of equal answers, the last is the likeliest to be stale and the first the likeliest to
    /// be early. Noting little more than those keeps the history small, and can only hide a breach.
    pub fn watch(
        &self,
        op: &Op,
        until: Time,
        expected: impl Fn(i32) -> bool,
        call: impl Fn() -> io::Result<Answer>,
    ) -> Step {
        let note = |(start, end, outcome): &(Time, Time, Outcome)| {
            let id = self.recorder.begin(*start, self.opened, op.clone());
            self.recorder.write(&Line::End { id, at: *end, outcome: outcome.clone() });
        };
        let (mut noted, mut unnoted): (Option<(Time, Outcome)>, _) = (None, None);
        loop {
            let (start, outcome, end) = (self.now(), outcome(call()), self.now());
            let failure = outcome.as_ref().err().copied().filter(|&errno| !expected(errno));
            let last = failure.is_some() || end >= until || self.stopping();
            let this = (start, end, outcome);
            if last
                || noted
                    .as_ref()
                    .is_none_or(|(at, answer)| *answer != this.2 || end >= at + NOTABLE)
            {
                unnoted.take().iter().chain([&this]).for_each(note);
                noted = Some((end, this.2));
            } else {
                unnoted = Some(this);
            }
            if last {
                return failure.map_or(Ok(()), |errno| Err(io::Error::from_raw_os_error(errno)));
            }
            let took = Duration::from_nanos(end.saturating_sub(start));
            thread::sleep((10 * took).clamp(Duration::from_millis(1), Duration::from_millis(20)));
        }
    }

    /// Waits until this thread's next call cannot be taken to overlap its last.
    fn keep_order(&self) {
        thread::sleep(Duration::from_nanos(2 * self.recorder.clock.error()));
    }

    /// Sleeps for a log-uniform time, so that bursts and lulls both happen. The sentry's alarm ends it,
    /// so that the program soon finds its descriptors dead, and closes them.
    pub fn rest(&mut self, least_ms: f64, most_ms: f64) {
        let millis = self.log_uniform(least_ms, most_ms);
        let (until, alarms) = (self.now() + (millis * 1e6) as Time, &self.recorder.alarms);
        let before = alarms.load(SeqCst);
        self.sleep_while(until, || alarms.load(SeqCst) == before);
    }

    pub fn sleep_until(&self, until: Time) {
        self.sleep_while(until, || true);
    }

    pub fn sleep_while(&self, until: Time, goes_on: impl Fn() -> bool) {
        while let Some(left) =
            until.checked_sub(self.now()).filter(|_| !self.stopping() && goes_on())
        {
            thread::sleep(Duration::from_nanos(left).min(TICK));
        }
    }

    /// A file size: as often inline as a page, as often a page as many, and seldom aligned.
    pub fn some_size(&mut self, most: usize) -> u64 {
        (self.log_uniform(1.0, (most / WORD) as f64) as usize * WORD) as u64
    }

    /// Whether there is room for megabytes that will stay until the end.
    pub fn may_be_lavish(&mut self) -> bool {
        self.recorder.started.elapsed() < LAVISH_FOR || self.rng.u8(..THRIFT) == 0
    }

    fn log_uniform(&mut self, least: f64, most: f64) -> f64 {
        least * (most / least).powf(self.rng.f64())
    }

    pub fn open_file(&self, path: &str, flags: OFlags) -> io::Result<File> {
        Ok(rustix::fs::openat(&self.root, path, flags, Mode::from_raw_mode(0o644))?.into())
    }

    /// Makes whichever of these directories and empty files are missing.
    pub fn prepare(&self, dirs: &[String], files: &[String]) -> Step {
        let unless_there = |made: io::Result<()>| {
            made.or_else(|e| if e.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(e) })
        };
        for dir in dirs {
            self.act(Op::Prepare, || unless_there(self.make_dir(dir)))?;
        }
        for file in files {
            self.act(Op::Prepare, || unless_there(self.make_file(file)))?;
        }
        Ok(())
    }

    pub fn make_dir(&self, path: &str) -> io::Result<()> {
        Ok(rustix::fs::mkdirat(&self.root, path, Mode::from_raw_mode(0o755))?)
    }

    pub fn make_file(&self, path: &str) -> io::Result<()> {
        close(self.open_file(path, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?)
    }

    /// The names in a directory, or none if it does not exist.
    pub fn list(&self, dir: &str) -> io::Result<Vec<String>> {
        let dir = match self.open_file(dir, OFlags::DIRECTORY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            opened => rustix::fs::Dir::new(opened?)?,
        };
        let names = dir.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()));
        names.filter(|name| !name.as_ref().is_ok_and(|name| name.starts_with('.'))).collect()
    }
}

fn outcome(result: io::Result<Answer>) -> Outcome {
    result.map_err(|error| error.raw_os_error().unwrap_or(libc::EIO))
}

/// Dropping a file would throw away the answer that matters most.
pub fn close(file: File) -> io::Result<()> {
    // SAFETY: the descriptor is ours, and `into_raw_fd` keeps it from being closed twice.
    if unsafe { libc::close(file.into_raw_fd()) } == 0 {
        Ok(())
    } else {
        Err(io::Error::last_os_error())
    }
}

/// Reads to the end of the file without asking for its size, which would refresh the attributes.
pub fn read_from(file: &File, offset: usize) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        let filled = bytes.len();
        bytes.resize(filled + READ_SIZE, 0);
        let count = file.read_at(&mut bytes[filled..], (offset + filled) as u64)?;
        bytes.truncate(filled + count);
        if count == 0 {
            return Ok(bytes);
        }
    }
}

pub fn read_whole(file: &File) -> io::Result<Answer> {
    Ok(Answer::Data(Seen::decode(&read_from(file, 0)?)))
}

/// What a single `pread` gives.
///
/// Linux returns the pages that it has copied when the next one fails, so a short count at a page's
/// end need not be the file's end. Only a second read can tell. Its bytes are left out, or they
/// would hide an old size that it had refreshed.
pub fn read_range(file: &impl FileExt, offset: u64, len: usize) -> io::Result<Seen> {
    let mut bytes = vec![0; len];
    let count = file.read_at(&mut bytes, offset)?;
    let end = offset + count as u64;
    let cut_short = (1..len).contains(&count)
        && end.is_multiple_of(SMALLEST_PAGE)
        && !matches!(file.read_at(&mut [0], end), Ok(0));
    Ok(Seen { cut_short, ..Seen::decode(&bytes[..count]) })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::content::encode;

    const OFFSET: u64 = 2992;
    const LEN: usize = 1496;

    /// Gives `count` bytes at [`OFFSET`], and then a count or an error.
    struct TwoReads(usize, Result<usize, i32>);

    impl FileExt for TwoReads {
        fn read_at(&self, bytes: &mut [u8], offset: u64) -> io::Result<usize> {
            if offset != OFFSET {
                assert_eq!(offset, OFFSET + self.0 as u64);
                return self.1.map_err(io::Error::from_raw_os_error);
            }
            bytes[..self.0].copy_from_slice(&encode(7, LEN)[..self.0]);
            Ok(self.0)
        }

        fn write_at(&self, _: &[u8], _: u64) -> io::Result<usize> {
            Err(ErrorKind::Unsupported.into())
        }
    }

    #[test]
    fn a_read_is_cut_short_only_at_a_pages_end_that_is_not_the_files() {
        let read = |count, next| read_range(&TwoReads(count, next), OFFSET, LEN).unwrap();
        let cut_short = Seen { cut_short: true, ..Seen::whole(7, 1104) };
        assert_eq!(read(1104, Err(libc::ENOTCONN)), cut_short);
        assert_eq!(read(1104, Ok(1)), cut_short);
        assert_eq!(read(1104, Ok(0)), Seen::whole(7, 1104));
        assert_eq!(read(1096, Err(libc::ENOTCONN)), Seen::whole(7, 1096));
        assert_eq!(read(LEN, Err(libc::ENOTCONN)), Seen::whole(7, LEN as u64));
        assert_eq!(read(0, Err(libc::ENOTCONN)), Seen::default());
    }
}
