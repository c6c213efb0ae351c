//! Keeps the cursor of what has been printed: in a file, and for the user who stops the command.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use baton_feed::Cursor;
use nix::sys::signal::{SigSet, Signal, raise};

use crate::typed;

/// How long a signal waits for lines to be printed. Their reader may have stopped reading.
const PRINTING_LIMIT: Duration = Duration::from_secs(2);
const POLL_EVERY: Duration = Duration::from_millis(1);

pub struct Bookmark {
    file: Option<PathBuf>,
    /// Locked from before lines are printed until their cursor has been saved.
    printed: Arc<Mutex<Option<Cursor>>>,
}

pub fn load(file: &Path) -> Result<Option<Cursor>> {
    let read = || {
        // It is replaced by a rename.
        ensure!(
            fs::symlink_metadata(file).ok().is_none_or(|it| it.is_file()),
            "it is no plain file"
        );
        match typed::read_text(file) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Ok(text) if typed::trim(&text).is_empty() => Ok(None),
            text => Ok(Some(typed::trim(&text?).parse()?)),
        }
    };
    read().with_context(|| format!("cannot read the cursor in {}", typed::shown(file)))
}

impl Bookmark {
    /// Call it before starting any thread.
    pub fn new(file: Option<PathBuf>, follows: bool) -> Result<Self> {
        let printed = Arc::new(Mutex::new(None));
        let (signals, tells) = (Signal::SIGINT | Signal::SIGTERM, follows && file.is_none());
        signals.thread_block()?;
        let shared = printed.clone();
        thread::Builder::new().spawn(move || stop_between_lines(signals, &shared, tells))?;
        Ok(Self { file, printed })
    }

    pub fn move_to(&self, cursor: Cursor, print: impl FnOnce() -> Result<()>) -> Result<()> {
        let mut printed = self.printed.lock().unwrap_or_else(|it| it.into_inner());
        print()?;
        if let Some(file) = &self.file {
            save(file, &cursor)
                .with_context(|| format!("cannot save the cursor in {}", typed::shown(file)))?;
        }
        *printed = Some(cursor);
        Ok(())
    }
}

fn save(file: &Path, cursor: &Cursor) -> io::Result<()> {
    let draft = file.with_added_extension(format!("{}.new", std::process::id()));
    let saved = fs::File::create(&draft).and_then(|mut it| {
        io::Write::write_all(&mut it, format!("{cursor}\n").as_bytes())?;
        it.sync_data()?;
        fs::rename(&draft, file)
    });
    saved.inspect_err(|_| drop(fs::remove_file(&draft)))
}

fn stop_between_lines(signals: SigSet, printed: &Mutex<Option<Cursor>>, tells: bool) {
    while let Ok(signal) = signals.wait() {
        let (deadline, mut held) = (Instant::now() + PRINTING_LIMIT, printed.try_lock());
        while held.is_err() && Instant::now() < deadline {
            thread::sleep(POLL_EVERY);
            held = printed.try_lock();
        }
        if let (true, Ok(Some(cursor))) = (tells, held.as_deref()) {
            let words = format!("To go on from here: --since {cursor}\n");
            let _ = io::Write::write_all(&mut io::stderr(), words.as_bytes());
        }
        // This ends the process, unless its parent has had it ignore the signal.
        let _ = signals.thread_unblock().and_then(|()| raise(signal));
        let _ = signals.thread_block();
    }
}
