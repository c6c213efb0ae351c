//! Programs that fill one large directory in bursts from every node, as a farm delivers frames, and
//! programs that list it and look at its files, as `ls -l` and `cat *` do.

use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use rustix::fs::{AtFlags, OFlags};

use super::site::{Site, Step, close, read_whole};
use super::{Program, program};
use crate::clock::{SECOND, Time};
use crate::content::{Seen, Version, encode, fresh_version};
use crate::op::{Answer, Guest, Op, Stage};

/// Each hall is in use for this long, in which it grows well past the names that fit in one reply.
const HALL_LIFE: Time = 30 * SECOND;
const BURST_EVERY: Time = 5 * SECOND;
/// The files of each of a node's two threads, whose creates may overlap.
const BURST: usize = 24;
/// How many neighbours in a listing are looked at.
const RUN: usize = 30;

pub fn programs() -> Vec<Program> {
    vec![program(burst), program(burst), program(inspect)]
}

fn dir(hall: u64) -> String {
    format!("halls/{hall}")
}

fn path(Guest { hall, version }: Guest) -> String {
    format!("{}/{version}", dir(hall))
}

/// The length of a short file, which a long one has twice. A few do not fit inside a commit.
fn half(version: Version) -> usize {
    if version.is_multiple_of(16) { 20_000 } else { 104 }
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(&["halls".into()], &[])
}

/// Some of the files are then made longer, and some of those removed, while others have them cached.
fn burst(site: &mut Site) -> Step {
    site.sleep_until(site.now().next_multiple_of(BURST_EVERY));
    let hall = site.now() / HALL_LIFE;
    site.prepare(&[dir(hall)], &[])?;
    let guests = [(); BURST].map(|()| Guest { hall, version: fresh_version() });
    for (stage, count) in
        [(Stage::Short, BURST), (Stage::Long, BURST / 4), (Stage::Gone, BURST / 8)]
    {
        for &guest in guests[..count].iter().take_while(|_| !site.stopping()) {
            site.act(Op::Advance(guest, stage), || advance(site, guest, stage))?;
        }
        site.rest(10.0, 2000.0);
    }
    Ok(())
}

fn advance(site: &Site, guest: Guest, stage: Stage) -> io::Result<()> {
    let half = half(guest.version);
    let (flags, from) = match stage {
        Stage::Short => (OFlags::CREATE | OFlags::EXCL, 0),
        Stage::Long => (OFlags::empty(), half),
        _ => return Ok(rustix::fs::unlinkat(&site.root, path(guest), AtFlags::empty())?),
    };
    let file = site.open_file(&path(guest), OFlags::WRONLY | flags)?;
    file.write_all_at(&encode(guest.version, from + half)[from..], from as u64)?;
    close(file)
}

fn census(site: &Site, hall: u64) -> Step<Vec<Version>> {
    let mut versions = Vec::new();
    site.call(Op::Census { hall }, || {
        // A name that nobody made stands for a version that nobody has.
        versions = site.list(&dir(hall))?.iter().map(|name| name.parse().unwrap_or(0)).collect();
        Ok(Answer::Census(versions.clone()))
    })?;
    Ok(versions)
}

fn meet(site: &Site, guest: Guest, reads: bool) -> Step {
    let half = half(guest.version) as u64;
    let of_size = |size| match size {
        0 => Stage::Empty,
        _ if size == half => Stage::Short,
        _ if size == 2 * half => Stage::Long,
        _ => Stage::Damaged,
    };
    let look = || -> io::Result<Stage> {
        if !reads {
            let stat = rustix::fs::statat(&site.root, path(guest), AtFlags::empty())?;
            return Ok(of_size(stat.st_size as u64));
        }
        Ok(match read_whole(&site.open_file(&path(guest), OFlags::RDONLY)?)? {
            Answer::Data(seen) if seen.len == 0 || seen == Seen::whole(guest.version, seen.len) => {
                of_size(seen.len)
            }
            _ => Stage::Damaged,
        })
    };
    let met = site.call(Op::Meet { guest, reads }, || match look() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Answer::Stage(Stage::Gone)),
        stage => stage.map(Answer::Stage),
    });
    met.map(drop)
}

/// Looks at the same files twice, since the second look is the likelier to come from a cache.
fn inspect(site: &mut Site) -> Step {
    let hall = (site.now() / HALL_LIFE).saturating_sub(u64::from(site.rng.u8(..4) == 0));
    let versions = census(site, hall)?;
    let (first, reads) = (site.rng.usize(..=versions.len().saturating_sub(RUN)), site.rng.bool());
    for _ in 0..2 {
        for &version in versions[first..].iter().take(RUN) {
            meet(site, Guest { hall, version }, reads)?;
        }
        site.rest(200.0, 2000.0);
    }
    Ok(())
}

/// The nodes share the files between them.
pub fn audit(site: &mut Site) -> Step {
    let is_ours = |version: &Version| version % u64::from(site.nodes) == u64::from(site.node);
    for hall in site.act(Op::Prepare, || site.list("halls"))?.iter().flat_map(|name| name.parse()) {
        let mut ours = census(site, hall)?.into_iter().filter(is_ours);
        ours.try_for_each(|version| meet(site, Guest { hall, version }, true))?;
    }
    Ok(())
}
