//! Programs that change modes and times, and programs that keep calling `stat`.

use std::io;

use rustix::fs::{AtFlags, Mode, Timespec, Timestamps};

use super::site::{Site, Step};
use super::{Program, program, saves};
use crate::clock::{SECOND, Time};
use crate::op::{Answer, Attribute, Op};

const FILE: &str = "attributes/file";
const DIR: &str = "attributes/dir";
const ALL: [Attribute; 3] = [Attribute::FileMode, Attribute::FileTime, Attribute::DirMode];
const STINT: Time = 10 * SECOND;

pub fn programs() -> Vec<Program> {
    let watchers = ALL.map(|attribute| program(move |site| watch(site, attribute)));
    [program(change), program(watch_dir_time), program(list)].into_iter().chain(watchers).collect()
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(&["attributes".into(), DIR.into()], &[FILE.into()])
}

fn path(attribute: Attribute) -> &'static str {
    if attribute == Attribute::DirMode { DIR } else { FILE }
}

fn change(site: &mut Site) -> Step {
    let attribute = ALL[site.rng.usize(..ALL.len())];
    let value = if attribute == Attribute::FileTime {
        site.rng.u64(..1 << 60)
    } else {
        site.rng.u64(0o700..=0o777)
    };
    site.act(Op::Set(attribute, value), || {
        let (root, path, flags) = (&site.root, path(attribute), AtFlags::empty());
        let time = Timespec { tv_sec: (value / SECOND) as i64, tv_nsec: (value % SECOND) as i64 };
        Ok(match attribute {
            Attribute::FileTime => rustix::fs::utimensat(
                root,
                path,
                &Timestamps { last_access: time, last_modification: time },
                flags,
            ),
            _ => rustix::fs::chmodat(root, path, Mode::from_raw_mode(value as u32), flags),
        }?)
    })?;
    site.rest(100.0, 10_000.0);
    Ok(())
}

fn mtime(site: &Site, path: &str) -> io::Result<Answer> {
    let stat = rustix::fs::statat(&site.root, path, AtFlags::empty())?;
    Ok(Answer::Value(stat.st_mtime as u64 * SECOND + stat.st_mtime_nsec))
}

fn get(site: &Site, attribute: Attribute) -> io::Result<Answer> {
    if attribute == Attribute::FileTime {
        return mtime(site, FILE);
    }
    let stat = rustix::fs::statat(&site.root, path(attribute), AtFlags::empty())?;
    Ok(Answer::Value((stat.st_mode & 0o7777).into()))
}

fn watch(site: &mut Site, attribute: Attribute) -> Step {
    site.watch(&Op::Get(attribute), site.now() + STINT, |_| false, || get(site, attribute))
}

/// Python's import cache, for one, relies on a directory's time to say that it has new names.
fn watch_dir_time(site: &mut Site) -> Step {
    let node = site.next_node();
    site.watch(
        &Op::DirTime { node },
        site.now() + STINT,
        |_| false,
        || mtime(site, &saves::dir(node)),
    )
}

/// A listing can bring attributes into the kernel by a second route, and race with their recall.
fn list(site: &mut Site) -> Step {
    for dir in ["attributes", "files"] {
        site.act(Op::Prepare, || site.list(dir))?;
    }
    site.rest(10.0, 2000.0);
    Ok(())
}

pub fn audit(site: &mut Site) -> Step {
    ALL.into_iter()
        .try_for_each(|attribute| site.call(Op::Get(attribute), || get(site, attribute)).map(drop))
}
