//! `baton watch` and `baton audit`: the feed of changes from now on, and as far back as it goes.

mod bookmark;
mod lines;
pub mod reading;
mod syslog;

use std::{
    io::Write,
    path::PathBuf,
    process::ExitCode,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use baton_feed::{Cursor, News, Step};
use baton_wire::{
    feed::Gap,
    fs::{Name, Timestamp},
};

use self::{
    bookmark::Bookmark,
    lines::Lines,
    reading::{Part, Reading},
    syslog::Syslog,
};
use crate::{admin::Target, enquiry, paths, typed};

const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A cursor that stood still while other directories were busy would come to look like a gap.
const MARK_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(after_help = "\
Each line has the time, the user, the node, what was done, the path and perhaps a second path, with
tabs between them. It shows what you could have found with `ls`, and goes on through restarts.

Examples:
  baton watch /mnt/farm/show/renders
  baton watch /mnt/farm/incoming --json --cursor-file ~/.incoming.cursor | ingest")]
pub struct WatchArgs {
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
#[command(after_help = "\
The path need not exist any more. The lines are those of `baton watch`, oldest first, and the
cluster keeps about a million changes for each storage node. A path that is not on a mount of the
tree is taken to start from the tree's root.

Examples:
  baton audit /mnt/farm/show/shot12 --since 2h
  baton audit / --follow --syslog --cursor-file /var/lib/baton/audit.cursor")]
pub struct AuditArgs {
    #[command(flatten)]
    common: Common,
    /// Go on with new changes as they are made
    #[arg(long, short)]
    follow: bool,
    /// Send the lines to syslog, at /dev/log or at this socket
    #[arg(long, value_name = "SOCKET", require_equals = true, num_args = 0..=1)]
    #[arg(default_missing_value = syslog::SOCKET)]
    syslog: Option<PathBuf>,
}

#[derive(clap::Args)]
struct Common {
    #[command(flatten)]
    target: Target,
    /// A file, or a directory with all that is below it
    path: PathBuf,
    /// Begin after this cursor, or this long ago, such as 2h
    #[arg(long, value_name = "CURSOR|TIME", value_parser = since)]
    since: Option<Since>,
    /// Keep the cursor in this file, and go on from it if it is there
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    /// Print one JSON object on each line
    #[arg(long)]
    json: bool,
}

#[derive(Clone)]
enum Since {
    Cursor(Cursor),
    Ago(Duration),
}

fn since(text: &str) -> Result<Since, String> {
    if text.to_ascii_lowercase().contains(Cursor::PREFIX) {
        return typed::trim(text).parse().map(Since::Cursor).map_err(|why| why.to_string());
    }
    baton_durations::time(text).map(Since::Ago).map_err(|why| format!("it is no cursor; {why}"))
}

pub fn watch(WatchArgs { common }: &WatchArgs) -> Result<ExitCode> {
    let path = typed::shown(&common.path);
    run(common, None, true, None).with_context(|| format!("cannot watch {path}"))
}

pub fn audit(AuditArgs { common, follow, syslog }: &AuditArgs) -> Result<ExitCode> {
    let (path, syslog) = (typed::shown(&common.path), syslog.as_deref().map(Syslog::connect));
    run(common, Some(Cursor::default()), *follow, syslog.transpose()?)
        .with_context(|| format!("cannot audit {path}"))
}

/// `start` is where to begin if the arguments do not say.
fn run(
    args: &Common,
    mut start: Option<Cursor>,
    follows: bool,
    syslog: Option<Syslog>,
) -> Result<ExitCode> {
    // An audit of a symbolic link is about the link.
    let is_audit = start.is_some();
    let mut not_before = None;
    match args.since.clone() {
        Some(Since::Cursor(cursor)) => start = Some(cursor),
        Some(Since::Ago(ago)) => {
            let time = jiff::Timestamp::now().checked_sub(ago)?;
            not_before =
                Some(Timestamp { secs: time.as_second(), nanos: time.subsec_nanosecond() as u32 });
            start = Some(Cursor::default());
        }
        None => {}
    }
    let saved = args.cursor_file.as_deref().map(bookmark::load).transpose()?.flatten();
    ensure!(
        saved.is_none() || !matches!(args.since, Some(Since::Cursor(_))),
        "the cursor file has a cursor already; remove it, or leave out --since"
    );
    let (start, not_before) = if saved.is_some() { (saved, None) } else { (start, not_before) };
    // One that is resumed can wait for its node and miss nothing, as when both start at boot.
    let is_resumed = start.as_ref().is_some_and(|it| *it != Cursor::default());
    let moves_on = is_resumed && (follows || args.cursor_file.is_some());
    let aim = || -> Result<_> {
        let (mount, path) = locate(args, !is_audit, follows && is_resumed)?;
        // It may be on a bind mount that has yet to be made, and the cursor would pass over all of its events.
        let is_doubted =
            moves_on && mount.is_none() && start.as_ref().is_some_and(|it| !it.is_for(&path));
        let reading = Reading { path, start: start.clone(), not_before, follows, is_doubted };
        Ok((Lines::new(mount, args.json), reading))
    };
    let (lines, mut reading) = aim()?;
    let mut printer = Printer {
        lines,
        bookmark: Bookmark::new(args.cursor_file.clone(), follows)?,
        syslog,
        follows,
        prints_marks: args.json && follows,
        is_from_oldest: start == Some(Cursor::default()),
        cursor: None,
        marked_at: Instant::now(),
        has_told: false,
        gaps: Vec::new(),
    };
    let mut has_complained = false;
    loop {
        let outcome = enquiry::follow(&args.target, &reading, |part| {
            has_complained = false;
            printer.take(part)
        });
        match outcome? {
            Ok(()) => break,
            Err(why) if !follows || printer.cursor.is_none() && !is_resumed => return Err(why),
            Err(why) if !has_complained => complain(&why),
            Err(_) => {}
        }
        has_complained = true;
        sleep(RETRY_AFTER);
        match &printer.cursor {
            Some(cursor) => (reading.start, reading.is_doubted) = (Some(cursor.clone()), false),
            None if reading.is_doubted => (printer.lines, reading) = aim()?,
            None => {}
        }
    }
    printer.finish()?;
    Ok(ExitCode::SUCCESS)
}

/// A path below the node's mount point is not from the tree's root just because nothing is mounted there yet.
fn locate(args: &Common, follows_link: bool, waits: bool) -> Result<(Option<PathBuf>, Vec<Name>)> {
    let check_is_elsewhere = || {
        let place = enquiry::mount_point(&args.target)?;
        match place.filter(|place| paths::leads_into(&args.path, place)) {
            Some(place) => bail!("the tree is not mounted at {}", typed::shown(&place)),
            None => Ok(()),
        }
    };
    let mut has_complained = false;
    loop {
        let (mount, path) = paths::locate(&args.path, follows_link)?;
        match if mount.is_some() { Ok(()) } else { check_is_elsewhere() } {
            Ok(()) => return Ok((mount, path)),
            Err(why) if !waits => return Err(why),
            Err(why) if !has_complained => complain(&why),
            Err(_) => {}
        }
        has_complained = true;
        sleep(RETRY_AFTER);
    }
}

fn complain(why: &anyhow::Error) {
    eprintln!("baton: {why:#}. Trying again; nothing is missed.");
}

struct Printer {
    lines: Lines,
    bookmark: Bookmark,
    syslog: Option<Syslog>,
    follows: bool,
    prints_marks: bool,
    /// Then what has been dropped is no news, so it is summed up and not told for each shard.
    is_from_oldest: bool,
    cursor: Option<Cursor>,
    marked_at: Instant,
    has_told: bool,
    gaps: Vec<Gap>,
}

impl Printer {
    fn take(&mut self, part: Part) -> Result<()> {
        let (mut lines, is_first) = (Vec::new(), self.cursor.is_none());
        let cursor = self.cursor.get_or_insert_default();
        let steps = match part {
            Part::Start(start) => {
                *cursor = start;
                Vec::new()
            }
            Part::Steps(steps) => steps,
        };
        for Step { shard, through, news } in steps {
            cursor.advance(shard, through);
            // A log of everything has no use for a cursor on each line.
            let cursor = self.syslog.is_none().then_some(&*cursor);
            match news {
                Some(News::Event(event)) => lines.push(self.lines.event(&event, cursor)),
                Some(News::Gap(gap)) if self.is_from_oldest && !self.follows => self.gaps.push(gap),
                Some(News::Gap(gap)) => lines.push(self.lines.gap(gap, cursor)),
                Some(News::Silence) => {
                    eprintln!("baton: shard {shard} does not answer; its changes will come late")
                }
                None => {}
            }
        }
        self.has_told |= !lines.is_empty();
        if lines.is_empty() && !is_first && self.marked_at.elapsed() < MARK_EVERY {
            return Ok(());
        }
        if lines.is_empty() && self.prints_marks && self.syslog.is_none() {
            lines.push(Lines::mark(cursor));
        }
        self.emit(&lines)
    }

    /// The cursor is saved after the lines, so a crash in between repeats them and loses none.
    fn emit(&mut self, lines: &[String]) -> Result<()> {
        self.marked_at = Instant::now();
        self.bookmark.move_to(self.cursor.clone().unwrap_or_default(), || {
            match &mut self.syslog {
                Some(syslog) => {
                    lines.iter().try_for_each(|line| syslog.send(line, self.follows))?
                }
                None if lines.is_empty() => {}
                None => {
                    println!("{}", lines.join("\n"));
                    std::io::stdout().flush()?;
                }
            }
            Ok(())
        })
    }

    fn finish(&mut self) -> Result<()> {
        let time_of = |gap: &Gap| match gap {
            Gap::Dropped(time) | Gap::Unplaced(time) => Some(*time),
            Gap::Recovered => None,
        };
        let latest = self.gaps.iter().filter_map(time_of).max().map(Gap::Dropped);
        let gaps =
            latest.into_iter().chain(self.gaps.iter().copied().find(|it| *it == Gap::Recovered));
        let cursor = self.cursor.as_ref().filter(|_| self.syslog.is_none());
        let lines = Vec::from_iter(gaps.map(|gap| self.lines.gap(gap, cursor)));
        if !self.has_told && self.is_from_oldest {
            eprintln!("No change that you may see is on record for that path.");
        }
        self.emit(&lines)
    }
}
