//! An operator who takes, reads, compares, restores and deletes snapshots while the programs run.

use std::{collections::BTreeMap, time::Duration};

use baton_snapshot::{Frozen, Listing, NotRestored, Reader};
use baton_wire::{
    Errno,
    fs::{Attr, Kind},
    printable,
    snapshot::{DropSnapshot, Part, Schedule, SetSchedule},
};
use bytes::Bytes;
use futures::future::try_join_all;

use crate::{Cluster, Job, history::Photo, name, workload::Program};

/// More named snapshots than this are not kept for long.
const KEPT_MAX: usize = 5;
/// Each makes every later picture larger.
const RESTORES_MAX: usize = 2;
/// A picture of a tree with a loop ends here.
const DEPTH_MAX: usize = 64;

/// All that a snapshot has, by path. The root's is empty, and the others begin with a slash.
pub type Picture = BTreeMap<String, Pictured>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pictured {
    pub attr: Attr,
    pub xattrs: Vec<(Bytes, Bytes)>,
    pub bytes: Vec<u8>,
}

pub async fn picture(reader: &Reader, snapshot: u64) -> Result<Picture, Errno> {
    let read = async |(path, inode): (String, Frozen)| {
        let past = reader.ask(inode, Part::Xattrs).await?;
        let (children, bytes) = match past.attr.kind {
            Kind::Dir => (reader.children(inode).await?, Vec::new()),
            _ => (Vec::new(), reader.read(inode, 0, u32::MAX).await?),
        };
        let below = children
            .iter()
            .map(|it| (format!("{path}/{}", printable(&it.name.0)), inode.with(it.entry.ino)));
        let below = Vec::from_iter(below);
        Ok::<_, Errno>((path, Pictured { attr: past.attr, xattrs: past.xattrs, bytes }, below))
    };
    let (mut picture, mut level) =
        (Picture::new(), vec![(String::new(), Frozen::root_of(snapshot))]);
    for _ in 0..DEPTH_MAX {
        for (path, pictured, below) in
            try_join_all(std::mem::take(&mut level).into_iter().map(read)).await?
        {
            picture.insert(path, pictured);
            level.extend(below);
        }
    }
    Ok(picture)
}

/// The program gives only its pace and its luck.
pub async fn run(mut program: Program) {
    let cluster = program.cluster.clone();
    let (reader, mut kept) = (cluster.snapshots().await, Vec::new());
    let mut restores = 0;
    if program.rng.chance(0.3) {
        let schedule = Schedule { every: Duration::from_secs(2), recent: 3, ..Schedule::default() };
        let _too_old_for_one = cluster.ask(SetSchedule(schedule)).await;
    }
    while !program.is_stopped() {
        let start = program.now();
        if let Ok(snapshot) = reader.take(&program.number().to_string()).await {
            let taking = Some(start..program.now());
            cluster
                .history
                .photos
                .borrow_mut()
                .insert(snapshot, Photo { taking, ..Photo::default() });
            if program.rng.chance(0.2) && !kept.is_empty() {
                compare(&cluster, program.rng.pick(&kept), snapshot).await;
            }
            kept.push(snapshot);
            if restores < RESTORES_MAX && program.rng.chance(0.15) {
                restores += 1;
                let from = program.rng.pick(&kept);
                restore(&mut program, from).await;
            }
            if program.rng.chance(0.5) {
                let _is_written_down = look_at(&cluster, snapshot).await;
            }
        }
        if kept.len() > KEPT_MAX {
            let doomed = kept.remove(program.rng.below(kept.len() as u64) as usize);
            let _is_written_down = look_at(&cluster, doomed).await;
            cluster.ask(DropSnapshot(doomed)).await;
        }
        for _ in 0..3 {
            program.think().await;
        }
    }
}

async fn compare(cluster: &Cluster, old: u64, new: u64) {
    let diff = cluster
        .snapshots()
        .await
        .diff(old, new, Listing::Differences)
        .await
        .ok()
        .map(|paths| (old, paths));
    cluster.history.photos.borrow_mut().entry(new).or_default().diff = diff;
}

/// Makes a copy of some job's directory, which nobody changes afterwards.
async fn restore(program: &mut Program, snapshot: u64) {
    let (reader, copy) = (program.cluster.snapshots().await, format!("copy-{}", program.number()));
    let mut jobs = Job::ALL.map(|job| format!("{job:?}"));
    program.rng.shuffle(&mut jobs);
    for job in jobs {
        match reader.restore(snapshot, &[name(&job)], &[name(&copy)]).await {
            Err(NotRestored::NoSource) => {}
            Err(
                NotRestored::Failed(Errno::IO)
                | NotRestored::Unfinished(Errno::IO | Errno::NOSPC, _),
            ) => return,
            // After any other error, the checker will miss the copy.
            _ => {
                let mut photos = program.cluster.history.photos.borrow_mut();
                return photos.entry(snapshot).or_default().restores.push((job, copy));
            }
        }
    }
}

/// Takes a last snapshot, and reads the named ones that are left.
pub async fn audit(cluster: &Cluster) -> Result<(), Errno> {
    if !cluster.history.photos.borrow().is_empty() {
        cluster.snapshots().await.take("last").await.map_err(|_| Errno::IO)?;
    }
    for (snapshot, info) in cluster.map().await.snapshots {
        if !info.is_scheduled {
            look_at(cluster, snapshot).await?;
        }
    }
    Ok(())
}

async fn look_at(cluster: &Cluster, snapshot: u64) -> Result<(), Errno> {
    let reading = picture(&cluster.snapshots().await, snapshot).await;
    let outcome = reading.as_ref().map(drop).map_err(|error| *error);
    cluster.history.photos.borrow_mut().entry(snapshot).or_default().readings.push(reading);
    outcome
}
