//! `baton mirror --restore-lost` and `--restore-all`.

use std::{
    fs,
    process::ExitCode,
    sync::{atomic::Ordering, mpsc},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use baton_fsck::{Options, Problem, Removals};
use baton_mirror::{Link, Restore, Restored, Transport};
use baton_wire::fs::Name;
use indicatif::{HumanBytes, HumanCount};

use super::{Args, Meter, SHOW_EVERY, report, source};
use crate::{admin::Admin, paths, typed};

/// After a recovery, the stores take a while to hand their chunks over.
const FSCK_PATIENCE: Duration = Duration::from_secs(120);
const FSCK_AGAIN_AFTER: Duration = Duration::from_secs(2);

pub fn run(args: &Args, transport: &Transport) -> Result<ExitCode> {
    let (done, (ended, end)) = (Restored::default(), mpsc::channel::<()>());
    let time = thread::scope(|threads| {
        let done = &done;
        threads.spawn(move || {
            let mut meter = Meter::new();
            while end.recv_timeout(SHOW_EVERY) == Err(mpsc::RecvTimeoutError::Timeout) {
                let names = HumanCount(done.names.load(Ordering::Relaxed));
                let what = format!("restoring: {names} files and directories");
                meter.show(&what, done.bytes.load(Ordering::Relaxed));
            }
        });
        let _ended = ended;
        if args.restore_all { all(args, transport, done) } else { lost(args, transport, done) }
    })?;
    let Restored { names, bytes, faults, missed, aside } = done;
    let (names, bytes) = (HumanCount(names.into_inner()), HumanBytes(bytes.into_inner()));
    eprintln!("Restored as of {time} (files and directories: {names}; data: {bytes}).");
    if let Some(aside) = aside.into_inner()? {
        eprintln!("What is left of the damaged files is in <tree>/{aside}. It may be newer.");
    }
    let status = report(&faults.into_inner()?, "Mend the cause, and run this again");
    let missed = missed.into_inner()?;
    missed.iter().for_each(|path| println!("{path}"));
    ensure!(missed.is_empty(), "the mirror lacks the {} paths above", missed.len());
    Ok(status)
}

/// It needs no cluster, so PATH may be any directory.
fn all(args: &Args, transport: &Transport, done: &Restored) -> Result<String> {
    typed::check_path(&args.path, &args.path).map_err(anyhow::Error::msg)?;
    let link = Link::connect(transport)?;
    let (root, way) = match args.path.canonicalize() {
        Ok(real) => (real, None),
        Err(_) => {
            let path = std::path::absolute(&args.path)?;
            let (parent, name) = path.parent().zip(path.file_name()).context("it has no name")?;
            // A path from the tree's root, as a pass takes it, must not fill this machine's own disk.
            let is_mounted = paths::locate(parent, true).is_ok_and(|it| it.0.is_some());
            ensure!(is_mounted, "it does not exist, and is not on a mount of the tree");
            (fs::canonicalize(parent)?, Some(Name::new(name.as_encoded_bytes())?))
        }
    };
    let restore = Restore::new(&link, (&root, way.as_slice()), None, done)?;
    restore.all().map(|()| restore.time().into())
}

fn lost(args: &Args, transport: &Transport, done: &Restored) -> Result<String> {
    let (mount, way) = paths::locate(&args.path, true)?;
    let mount = mount.context("give the path on a mount, through which the files are written")?;
    let (source, link) = (source(&args.target, &way)?, Link::connect(transport)?);
    let restore = Restore::new(&link, (&mount, &way), Some(&source), done)?;
    let (removals, problems) = args.target.run(async |admin| losses(&admin).await)?;
    let ways = |paths: &[String]| Vec::from_iter(paths.iter().filter_map(|it| way_of(it)));
    restore.removed(&ways(&removals.records), &ways(&removals.paths))?;
    let mut damaged = Vec::new();
    for problem in problems {
        match problem {
            Problem::LostData { path, ino, .. } => damaged.extend(way_of(&path).map(|it| (ino.0, it))),
            Problem::UnreachableData { path, .. } => done.faults.lock().unwrap().note(format!(
                "{path}: it may be whole on nodes that do not answer; start them, or run `baton write-off`"
            )),
            Problem::DanglingName { path, .. } => {
                done.faults.lock().unwrap().note(format!("{path}: run `baton fsck --repair` first"));
            }
            _ => {}
        }
    }
    restore.damaged(&damaged)?;
    Ok(restore.time().into())
}

async fn losses(admin: &Admin) -> Result<(Removals, Vec<Problem>)> {
    let (Admin { rpc, council, .. }, options) =
        (admin, Options { quick: true, ..Options::default() });
    ensure!(!admin.map().await?.is_recovering(), "run `baton fsck --repair` first");
    let deadline = rpc.host().now() + FSCK_PATIENCE;
    loop {
        let found = async {
            let report = baton_fsck::check(rpc, council, &options, &|_| {}).await?;
            anyhow::Ok((baton_fsck::removals(rpc, council).await?, report.problems))
        };
        let found = found.await;
        let is_unknown = |it: &Problem| matches!(it, Problem::UnreachableData { .. });
        if found.as_ref().is_ok_and(|it| !it.1.iter().any(is_unknown))
            || rpc.host().now() >= deadline
        {
            return found;
        }
        rpc.host().sleep(FSCK_AGAIN_AFTER).await;
    }
}

/// None for what has no path from the root, such as a file that has been deleted and is kept for a while.
fn way_of(path: &str) -> Option<Vec<Name>> {
    let mut names = path.split('/');
    names.next().filter(|it| *it == ".")?;
    names.map(|name| Name::new(&unprintable(name)?).ok()).collect()
}

/// Undoes [`baton_wire::printable`].
fn unprintable(mut text: &str) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    while let Some((plain, escape)) = text.split_once('\\') {
        let (byte, rest) = match escape.strip_prefix('\\') {
            Some(rest) => (b'\\', rest),
            None => (u8::from_str_radix(escape.get(1..3)?, 16).ok()?, &escape[3..]),
        };
        bytes.extend(plain.bytes().chain([byte]));
        text = rest;
    }
    Some([&bytes, text.as_bytes()].concat())
}
