//! Programs that save files which nobody changes again, and programs that read them on another node.

use std::io::Write;

use rustix::fs::OFlags;

use super::site::{Site, Step, close, read_whole};
use super::{Program, program};
use crate::content::{encode, fresh_version};
use crate::op::{Answer, Op, Saved};

/// A little over one chunk.
const LARGEST: usize = 5 << 20;
const WRITE_SIZE: usize = 100_000;

pub fn programs() -> Vec<Program> {
    let saver = |site: &mut Site| {
        let largest = if site.may_be_lavish() { LARGEST } else { WRITE_SIZE };
        save(site, largest).map(|()| site.rest(100.0, 1000.0))
    };
    vec![program(saver), program(load_some)]
}

pub fn dir(node: u32) -> String {
    format!("saved{node}")
}

pub fn path(Saved { node, version, size }: Saved) -> String {
    format!("{}/{version}-{size}", dir(node))
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(&[dir(site.node), dir(site.next_node())], &[])
}

pub fn probe(site: &mut Site) -> Step {
    save(site, WRITE_SIZE)
}

fn save(site: &mut Site, largest: usize) -> Step {
    let (saved, sync) = (
        Saved { node: site.node, version: fresh_version(), size: site.some_size(largest) },
        site.rng.bool(),
    );
    // After `fsync` the file is saved, though it is closed only when the call has been noted.
    let kept = site.act(Op::Save(saved), || {
        let mut file =
            site.open_file(&path(saved), OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL)?;
        encode(saved.version, saved.size as usize)
            .chunks(WRITE_SIZE)
            .try_for_each(|piece| file.write_all(piece))?;
        if sync { file.sync_all().map(|()| Some(file)) } else { close(file).map(|()| None) }
    });
    kept.map(drop)
}

fn inventory(site: &Site, node: u32) -> Step<Vec<Saved>> {
    let parse = |name: &String| {
        let (version, size) = name.split_once('-')?;
        Some(Saved { node, version: version.parse().ok()?, size: size.parse().ok()? })
    };
    let mut files = Vec::new();
    site.call(Op::Inventory { node }, || {
        files = site.list(&dir(node))?.iter().filter_map(parse).collect();
        Ok(Answer::Inventory(files.clone()))
    })?;
    Ok(files)
}

fn load(site: &Site, saved: Saved) -> Step {
    site.call(Op::Load(saved), || read_whole(&site.open_file(&path(saved), OFlags::RDONLY)?))
        .map(drop)
}

/// Reads few enough that the audit still finds most files in no cache.
fn load_some(site: &mut Site) -> Step {
    let node = site.rng.u32(..site.nodes);
    let files = inventory(site, node)?;
    if let Some(saved) = site.rng.choice(files) {
        load(site, saved)?;
    }
    site.rest(200.0, 1000.0);
    Ok(())
}

pub fn audit(site: &mut Site) -> Step {
    let loads: Vec<_> =
        inventory(site, site.next_node())?.into_iter().map(|saved| load(site, saved)).collect();
    loads.into_iter().collect()
}
