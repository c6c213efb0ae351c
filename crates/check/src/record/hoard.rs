//! The stalled holder: one node has thousands of files open and dirty, and others rewrite them.

use std::os::unix::fs::FileExt;
use std::thread;

use rustix::fs::OFlags;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::TICK;
use super::files::{overwrite, read};
use super::site::{Site, Step, close};
use crate::clock::{SECOND, Time};
use crate::content::{Version, encode, fresh_version};
use crate::op::{File, HOARDED_PER_DIR, Op};

const FILES: u32 = 20_000;
const SIZE: u64 = 512;
/// One for each directory, since the kernel makes one name at a time in each.
const THREADS: u32 = FILES / HOARDED_PER_DIR;
/// A write that takes this long has met the stall.
const STALL: Time = 4 * SECOND;

struct Held {
    file: File,
    opened: std::fs::File,
    version: Version,
}

pub fn hold(site: &mut Site) -> Step {
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most })?;
    site.prepare(&["hoard".into()], &[])?;
    site.prepare(&(0..THREADS).map(|dir| format!("hoard/{dir}")).collect::<Vec<_>>(), &[])?;
    let mut hoard = in_parallel(own_part(site), |file| {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let opened = site.act(Op::Prepare, || site.open_file(&file.path(), flags))?;
        Ok(Held { file, opened, version: 0 })
    })?;
    hoard.iter_mut().try_for_each(|held| soil(site, held))?;
    site.recorder.announce()?;

    // Writers commit every so often, so keep making the files dirty until the stall comes.
    for index in (0..hoard.len()).cycle() {
        let start = site.now();
        if soil(site, &mut hoard[index]).is_err()
            || site.now() >= start + STALL
            || !site.recorder.wanted()
        {
            break;
        }
    }
    while site.recorder.wanted() {
        thread::sleep(TICK);
    }
    for Held { file, opened, version } in hoard {
        // Whether these should fail is for the checker to say.
        site.act(Op::Seal { file, version, syncs: false }, || close(opened)).ok();
    }
    Ok(())
}

fn soil(site: &Site, held: &mut Held) -> Step {
    let (file, version) = (held.file, fresh_version());
    held.version = version;
    site.act(Op::Write { file, version, size: SIZE }, || {
        held.opened.write_all_at(&encode(version, SIZE as usize), 0)
    })
}

pub fn raid(site: &mut Site) -> Step {
    let rewrite = |file| {
        let version = fresh_version();
        let opened = site.act(Op::Write { file, version, size: SIZE }, || {
            overwrite(site, None, file, version, SIZE)
        })?;
        site.act(Op::Seal { file, version, syncs: false }, || close(opened))
    };
    in_parallel(own_part(site), rewrite).map(drop)
}

pub fn audit(site: &mut Site) -> Step {
    if site.act(Op::Prepare, || site.list("hoard"))?.is_empty() {
        return Ok(());
    }
    let share = (site.next_node()..FILES).step_by(site.nodes as usize);
    in_parallel(share, |file| site.call(Op::Read(file), || read(site, file))).map(drop)
}

fn own_part(site: &Site) -> impl Iterator<Item = u32> + use<> {
    (site.recorder.args.part..FILES).step_by(site.recorder.args.parts as usize)
}

fn in_parallel<T: Send>(
    indexes: impl Iterator<Item = u32>,
    job: impl Fn(File) -> Step<T> + Sync,
) -> Step<Vec<T>> {
    let files: Vec<_> = indexes.map(File::Hoarded).collect();
    let work = |share: &[File]| share.iter().map(|&file| job(file)).collect::<Vec<_>>();
    thread::scope(|scope| {
        let shares = files.chunks(files.len().div_ceil(THREADS as usize).max(1));
        let threads: Vec<_> = shares.map(|share| scope.spawn(|| work(share))).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a bug in a program")).collect()
    })
}
