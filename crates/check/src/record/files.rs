//! Programs that keep rewriting files, in each style, and programs that keep looking at them.

use std::fs;
use std::io;
use std::os::unix::fs::FileExt;

use rustix::fs::{AtFlags, OFlags};

use super::site::{Site, Step, close, read_range, read_whole};
use super::{Program, mapping, program};
use crate::clock::{SECOND, Time};
use crate::content::{Seen, Version, WORD, encode, fresh_version};
use crate::op::{Answer, File, Op, Style};

const LARGEST: usize = 600 << 10;
const SHARED_SIZE: u64 = 70_000;
/// The first is contended. The second passes from node to node with its write token.
const SHARED: [File; 2] = [File::Shared(0), File::Shared(1)];
const STRIPE: u64 = 1496;
/// The one way to [`sync`] that calls no `fsync`.
const CLOSE_A_DUPLICATE: u8 = 2;
const WATCHERS: usize = 12;
/// Long enough that most watchers of a paused node have their answer cached when it stops.
const STINT: Time = 12 * SECOND;

pub fn programs() -> Vec<Program> {
    let owners = Style::ALL
        .map(|style| program(move |site| rewrite(site, File::Own(site.node, style), 2.0, 4000.0)));
    let sharers = [
        program(|site| rewrite(site, SHARED[0], 5.0, 500.0)),
        program(|site| rewrite(site, SHARED[1], 1000.0, 8000.0)),
        program(|site| rewrite(site, File::Stripe(site.node), 5.0, 4000.0)),
    ];
    let watchers = (0..WATCHERS).map(|_| program(watch));
    owners
        .into_iter()
        .chain(sharers)
        .chain(watchers)
        .chain([program(outlive_replacement)])
        .collect()
}

/// A node's own files, the previous two nodes', and the shared ones.
fn files_in_view(site: &Site) -> Vec<File> {
    let owners = (0..3).map(|back| (site.node + 2 * site.nodes - back) % site.nodes);
    let files_of = |node| {
        Style::ALL.map(|style| File::Own(node, style)).into_iter().chain([File::Stripe(node)])
    };
    owners.flat_map(files_of).chain(SHARED).collect()
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(
        &["files".into()],
        &files_in_view(site).into_iter().map(File::path).collect::<Vec<_>>(),
    )
}

fn rewrite(site: &mut Site, file: File, least_rest_ms: f64, most_rest_ms: f64) -> Step {
    let (mut kept, until) = (None, site.now() + STINT);
    while site.now() < until && !site.stopping() {
        let version = fresh_version();
        let size = match file {
            File::Shared(_) | File::Own(_, Style::Mapped) => SHARED_SIZE,
            File::Stripe(_) => STRIPE,
            _ => site.some_size(LARGEST),
        };
        let write = Op::Write { file, version, size };
        if file.style() == Style::Replaced {
            site.act(write, || replace(site, file, version, size))?;
        } else if file.style().seals_itself() {
            kept = Some(site.act(write, || overwrite(site, kept.take(), file, version, size))?);
        } else {
            let opened = site.act(write, || overwrite(site, kept.take(), file, version, size))?;
            if site.rng.u8(..4) == 0 {
                // Give a fault the chance to find unsynced data.
                site.rest(least_rest_ms / 4.0, most_rest_ms / 4.0);
            }
            let way = site.rng.u8(..4);
            let syncs = file.style() == Style::Synced && way != CLOSE_A_DUPLICATE;
            kept = site.act(Op::Seal { file, version, syncs }, || match file.style() {
                Style::Synced => sync(site, file, &opened, way).map(|()| Some(opened)),
                _ => close(opened).map(|()| None),
            })?;
        }
        site.rest(least_rest_ms, most_rest_ms);
    }
    Ok(())
}

/// Each of these ways must save what was written through `opened`, which stays open.
fn sync(site: &Site, file: File, opened: &fs::File, way: u8) -> io::Result<()> {
    match way {
        0 => opened.sync_all(),
        1 => opened.sync_data(),
        CLOSE_A_DUPLICATE => close(opened.try_clone()?),
        _ => open(site, file)?.sync_all(),
    }
}

/// Leaves no hole at any moment, so a reader has no excuse for zeros.
pub fn overwrite(
    site: &Site,
    kept: Option<fs::File>,
    file: File,
    version: Version,
    size: u64,
) -> io::Result<fs::File> {
    let flags = match file.style() {
        Style::Truncated => OFlags::WRONLY | OFlags::TRUNC,
        Style::WrittenThrough => OFlags::WRONLY | OFlags::DSYNC,
        // Only its first version, which gives it its size, is not written through a mapping.
        Style::Mapped => OFlags::RDWR | OFlags::DSYNC,
        Style::Synced | Style::Closed | Style::Replaced => OFlags::WRONLY,
    };
    let opened = kept.map_or_else(|| site.open_file(&file.path(), flags), Ok)?;
    if matches!(file, File::Own(..)) && opened.metadata()?.len() > size {
        opened.set_len(size)?;
    }
    let bytes = encode(version, size as usize);
    if file.style() == Style::Mapped && opened.metadata()?.len() == size {
        // Linux keeps a failed write-back for the file's next sync, on whatever descriptor, until
        // one has reported it. So a write that fails before its `msync` must collect its own.
        mapping::write(&opened, &bytes).inspect_err(|_| drop(opened.sync_all()))?;
    } else {
        if matches!(file, File::Stripe(_)) && version.is_multiple_of(2) {
            // A descriptor's first small patch may be saved at once, and only later ones buffered.
            opened.write_all_at(&bytes[..WORD], offset(file))?;
        }
        opened.write_all_at(&bytes, offset(file))?;
    }
    Ok(opened)
}

fn offset(file: File) -> u64 {
    if let File::Stripe(node) = file { u64::from(node) * STRIPE } else { 0 }
}

fn replace(site: &Site, file: File, version: Version, size: u64) -> io::Result<()> {
    let draft = format!("files/draft-{version}");
    let opened = site.open_file(&draft, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
    opened.write_all_at(&encode(version, size as usize), 0)?;
    close(opened)?;
    Ok(rustix::fs::renameat(&site.root, draft, &site.root, file.path())?)
}

fn open(site: &Site, file: File) -> io::Result<fs::File> {
    site.open_file(&file.path(), OFlags::RDONLY)
}

pub fn read(site: &Site, file: File) -> io::Result<Answer> {
    read_open(&open(site, file)?, file)
}

fn read_open(opened: &fs::File, file: File) -> io::Result<Answer> {
    let File::Stripe(_) = file else { return read_whole(opened) };
    let seen = read_range(opened, offset(file), STRIPE as usize)?;
    // Until its first write, a stripe is a hole or lies beyond the end.
    let blank = seen.versions.is_empty() && !seen.garbage;
    Ok(Answer::Data(if blank { Seen::default() } else { seen }))
}

fn stat(site: &Site, file: File) -> io::Result<Answer> {
    Ok(Answer::Size(rustix::fs::statat(&site.root, file.path(), AtFlags::empty())?.st_size as u64))
}

#[derive(Clone, Copy, PartialEq)]
enum Way {
    Stat,
    Read,
    /// These two use a descriptor that stays open.
    StatOpen,
    ReadOpen,
    /// Opens and maps the file anew each time. Not for files that shrink, which would fault.
    Map,
}

fn ways_to_see(file: File) -> &'static [Way] {
    use Way::{Map, Read, ReadOpen, Stat, StatOpen};
    match file {
        File::Own(_, Style::Replaced) => &[Stat, Read, Map],
        File::Own(_, Style::Mapped) => &[Read, ReadOpen, Map],
        File::Own(..) => &[Stat, StatOpen, Read, Read, ReadOpen, ReadOpen],
        File::Stripe(_) => &[Read, ReadOpen],
        File::Shared(_) | File::Hoarded(_) => &[Read, ReadOpen, Map],
    }
}

/// Looks at one file in one way, over and over.
fn watch(site: &mut Site) -> Step {
    let file = site.rng.choice(files_in_view(site)).expect("there are files");
    let way = *site.rng.choice(ways_to_see(file)).expect("there are ways");
    let until = site.now() + site.rng.u64(STINT / 2..STINT);
    let keeps = matches!(way, Way::StatOpen | Way::ReadOpen);
    let kept = keeps.then(|| site.act(Op::Open(file.holder()), || open(site, file))).transpose()?;
    let look = || match (way, &kept) {
        (Way::Stat, _) => stat(site, file),
        (Way::Map, _) => Ok(Answer::Data(Seen::decode(&mapping::read(&open(site, file)?)?))),
        (Way::StatOpen, Some(kept)) => Ok(Answer::Size(kept.metadata()?.len())),
        (_, Some(kept)) => read_open(kept, file),
        (_, None) => read(site, file),
    };
    let op = match way {
        Way::Stat | Way::StatOpen => Op::Stat(file),
        Way::Read | Way::ReadOpen => Op::Read(file),
        Way::Map => Op::Map(file),
    };
    site.watch(&op, until, |_| false, look)
}

/// An open file stays readable after another node has renamed over it.
fn outlive_replacement(site: &mut Site) -> Step {
    let (file, mut kept) =
        (File::Own((site.node + site.nodes - 1) % site.nodes, Style::Replaced), None);
    let first = site.call(Op::Read(file), || read_whole(kept.insert(open(site, file)?)))?;
    site.rest(10.0, 5000.0);
    if let (Answer::Data(before), Some(kept)) = (first, kept) {
        site.call(Op::Reread { file, before }, || read_whole(&kept))?;
    }
    Ok(())
}

pub fn audit(site: &mut Site) -> Step {
    files_in_view(site).into_iter().try_for_each(|file| {
        if ways_to_see(file).contains(&Way::Stat) {
            site.call(Op::Stat(file), || stat(site, file))?;
        }
        site.call(Op::Read(file), || read(site, file)).map(drop)
    })
}
