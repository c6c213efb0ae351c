//! `pipeline`: tasks race to claim work by `rename`, read what another node has written, queue the next step and delete the old.

use std::fs;
use std::io::ErrorKind;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use super::{Worker, Workload};
use crate::farm::Farm;
use crate::flaw::{Checked, During, Flaw, require};

const ITEMS_PER_THREAD: usize = 2;
const SIZE: usize = 64 << 10;
const PATIENCE: Duration = Duration::from_secs(30);

/// The step of each item that is next to be claimed.
pub struct Pipeline(Vec<AtomicU64>);

fn enqueue(farm: &Farm, mount: usize, (item, step): (usize, u64)) -> Checked {
    let [draft, queued] =
        ["drafts", "queue"].map(|dir| farm.path(mount, format!("{dir}/{item}.{step}")));
    farm.write_new(&draft, &farm.content("item", item as u64).bytes(step, SIZE))?;
    fs::rename(&draft, &queued).during("rename", &draft)
}

fn queued(farm: &Farm, mount: usize) -> Checked<Vec<(usize, u64)>> {
    let dir = farm.path(mount, "queue");
    let parse = |name: &str| {
        let (item, step) = name.split_once('.')?;
        item.parse().ok().zip(step.parse().ok())
    };
    let entries = fs::read_dir(&dir).during("readdir", &dir)?.map(|entry| {
        let name = entry.during("readdir", &dir)?.file_name();
        name.to_str()
            .and_then(parse)
            .ok_or_else(|| Flaw::wrong("a name from nowhere", name.display()))
    });
    entries.collect()
}

impl Pipeline {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        ["drafts", "queue", "claimed"].into_iter().try_for_each(|dir| farm.make_dir(0, dir))?;
        let items = farm.workers() * ITEMS_PER_THREAD;
        farm.spread("queueing", items, |mount, item| enqueue(farm, mount, (item, 0)))?;
        Ok(Self((0..items).map(|_| 0.into()).collect()))
    }

    fn claim(&self, farm: &Farm, worker: &mut Worker) -> Checked<(usize, u64)> {
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let mut queued = queued(farm, worker.mount)?;
            worker.rng.shuffle(&mut queued);
            for (item, step) in queued {
                let from = farm.path(worker.mount, format!("queue/{item}.{step}"));
                match fs::rename(
                    &from,
                    farm.path(worker.mount, format!("claimed/{}", worker.serial())),
                ) {
                    Err(error) if error.kind() == ErrorKind::NotFound => continue,
                    renamed => renamed.during("rename", &from)?,
                }
                let is_next =
                    self.0.get(item).is_some_and(|next| next.swap(step + 1, SeqCst) == step);
                return require(is_next, "claimed twice", &from).map(|()| (item, step));
            }
        }
        Err(Flaw::failed("no work could be claimed", farm.path(worker.mount, "queue").display()))
    }
}

impl Workload for Pipeline {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (item, step) = self.claim(farm, worker)?;
        let path = farm.path(worker.mount, format!("claimed/{}", worker.serial()));
        let (data, content) =
            (fs::read(&path).during("read", &path)?, farm.content("item", item as u64));
        require(data.len() == SIZE && content.matches(step, 0, &data), "wrong bytes", &path)?;
        enqueue(farm, worker.mount, (item, step + 1))?;
        fs::remove_file(&path).during("unlink", &path)
    }

    fn audit(&self, farm: &Farm) {
        let (mount, is_next) = (farm.first_survivor(), |(item, step): (usize, u64)| {
            self.0.get(item).is_some_and(|next| next.load(SeqCst) == step)
        });
        let checked = queued(farm, mount).and_then(|queued| {
            require(
                queued.into_iter().all(is_next),
                "a claimed item is back",
                &farm.path(mount, "queue"),
            )
        });
        checked.unwrap_or_else(|flaw| farm.note_own(flaw));
    }
}
