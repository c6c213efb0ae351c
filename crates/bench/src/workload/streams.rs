//! `tiles`, `read` and `write`: one pass over large files, with one call to a task.

use std::fs::{self, File, OpenOptions};
use std::io::{Seek, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, Mutex};

use super::{Kind, PerThread, Worker, Workload};
use crate::Args;
use crate::farm::{Farm, lock};
use crate::flaw::{Checked, During, Flaw, require};
use crate::mapping::{Mapping, evict};

/// What one mount reads or writes, in one file for each of its threads.
const BYTES: usize = 4 << 30;
const NEIGHBOUR_SIZE: usize = 32 << 20;
/// The size of a call while setting up and auditing.
const BULK: usize = 1 << 20;
const PAGE: usize = 4096;

#[derive(Clone, Copy)]
struct Shape {
    block: usize,
    blocks_per_file: usize,
    direct: bool,
}

impl Shape {
    fn new(args: &Args) -> Self {
        let usual = if matches!(args.workload, Kind::Tiles) { 64 } else { 1024 };
        let block = (args.block_kib.unwrap_or(usual) as usize) << 10;
        let blocks_per_file = args.scaled(BYTES).div_ceil(block * usize::from(args.threads));
        Self { block, blocks_per_file, direct: args.direct }
    }

    fn file_size(self) -> usize {
        self.block * self.blocks_per_file
    }

    fn options(self) -> OpenOptions {
        File::options().custom_flags(if self.direct { libc::O_DIRECT } else { 0 }).clone()
    }

    fn buffer(self) -> Vec<u8> {
        vec![0; self.block + PAGE]
    }

    /// The part of a buffer that `O_DIRECT` accepts.
    fn aligned(self, buffer: &mut [u8]) -> &mut [u8] {
        let skip = buffer.as_ptr().align_offset(PAGE);
        &mut buffer[skip..skip + self.block]
    }
}

/// Goes through a whole file, with an offset and a buffer at a time.
fn in_bulk(size: usize, mut job: impl FnMut(usize, &mut [u8]) -> Checked) -> Checked {
    let mut buffer = vec![0; BULK];
    (0..size).step_by(BULK).try_for_each(|at| job(at, &mut buffer[..BULK.min(size - at)]))
}

fn name_of(file: usize) -> String {
    format!("cache{file}.vdb")
}

pub struct Reads {
    shape: Shape,
    evict: bool,
    /// For each mount. Its threads share them, or 32 would need over a thousand descriptors.
    files: Vec<Vec<Mutex<Option<Arc<File>>>>>,
    /// Every block of every file. Each of a mount's threads takes one stretch of it.
    order: Vec<usize>,
    buffers: PerThread<Vec<u8>>,
}

impl Reads {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let (shape, files) = (Shape::new(args), usize::from(args.threads));
        farm.spread("writing files", files, |mount, index| {
            let path = farm.path(mount, name_of(index));
            if fs::metadata(&path).is_ok_and(|found| found.len() == shape.file_size() as u64) {
                return Ok(());
            }
            let mut file = File::create(&path).during("create", &path)?;
            in_bulk(shape.file_size(), |offset, block| {
                farm.content("stream", index as u64).fill(offset, block);
                file.write_all(block).during("write", &path)
            })?;
            farm.close(file, &path)
        })?;
        let mut order: Vec<_> = (0..files * shape.blocks_per_file).collect();
        if matches!(args.workload, Kind::Tiles) {
            fastrand::Rng::with_seed(args.seed).shuffle(&mut order);
        }
        let unopened = |_| (0..files).map(|_| Mutex::default()).collect();
        let files = (0..farm.mounts()).map(unopened).collect();
        Ok(Self { shape, evict: args.evict, files, order, buffers: PerThread::new(farm) })
    }

    fn open(&self, mount: usize, index: usize, path: &Path) -> Checked<Arc<File>> {
        match &mut *lock(&self.files[mount][index]) {
            Some(file) => Ok(file.clone()),
            none => {
                let file = self.shape.options().read(true).open(path).during("open", path)?;
                if self.evict {
                    evict(&file).during("fadvise", path)?;
                }
                Ok(none.insert(file.into()).clone())
            }
        }
    }
}

impl Workload for Reads {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (shape, blocks) = (self.shape, self.shape.blocks_per_file);
        let block = self.order[worker.id / farm.mounts() * blocks + worker.task as usize];
        let (index, offset) = (block / blocks, block % blocks * shape.block);
        let path = farm.path(worker.mount, name_of(index));
        let file = self.open(worker.mount, index, &path)?;
        let make_buffer = || Ok(shape.buffer());
        self.buffers.with(worker.id, make_buffer, |buffer| {
            farm.content("stream", index as u64).read(&file, &path, offset, shape.aligned(buffer))
        })
    }

    fn tasks_per_thread(&self) -> Option<u64> {
        Some(self.shape.blocks_per_file as u64)
    }
}

pub struct Writes {
    shape: Shape,
    flock: bool,
    threads: PerThread<(File, Vec<u8>)>,
    /// The threads whose files have been closed without an error, and how much they wrote.
    saved: Mutex<Vec<(usize, u64)>>,
    _neighbours: Vec<(File, Mapping)>,
}

impl Writes {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let map_neighbour = |mount| {
            let (path, content) = (farm.path(mount, format!("{mount}.db")), farm.content("db", 0));
            farm.write_new(&path, &content.bytes(0, NEIGHBOUR_SIZE))?;
            let file = File::options().read(true).write(true).open(&path).during("open", &path)?;
            let mapping = Mapping::writable(&file, NEIGHBOUR_SIZE).during("mmap", &path)?;
            content.check(&path, 0, mapping.bytes())?;
            Ok((file, mapping))
        };
        let mounts = farm.local_mounts().filter(|_| args.beside_mapping);
        Ok(Self {
            shape: Shape::new(args),
            flock: args.flock,
            threads: PerThread::new(farm),
            saved: Mutex::default(),
            _neighbours: mounts.map(map_neighbour).collect::<Checked<_>>()?,
        })
    }

    fn close(&self, farm: &Farm, worker: usize) -> Checked {
        let Some((mut file, _)) = self.threads.take(worker) else { return Ok(()) };
        let path = farm.path(worker % farm.mounts(), name_of(worker));
        let written = file.stream_position().during("seek", &path)?;
        farm.close(file, &path)?;
        lock(&self.saved).push((worker, written));
        Ok(())
    }
}

impl Workload for Writes {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (shape, path) = (self.shape, farm.path(worker.mount, name_of(worker.id)));
        let create = || {
            let file =
                shape.options().write(true).create_new(true).open(&path).during("create", &path)?;
            if self.flock {
                file.lock().during("flock", &path)?;
            }
            Ok((file, shape.buffer()))
        };
        let create = || match worker.task {
            0 => create(),
            _ => Err(Flaw::failed("an earlier block failed", path.display())),
        };
        self.threads.with(worker.id, create, |(file, buffer)| {
            let (offset, block) = (worker.task as usize * shape.block, shape.aligned(buffer));
            farm.content("stream", worker.id as u64).fill(offset, block);
            file.write_all(block).during("write", &path)
        })?;
        if Some(worker.task + 1) == self.tasks_per_thread() {
            self.close(farm, worker.id)?;
        }
        Ok(())
    }

    fn tasks_per_thread(&self) -> Option<u64> {
        Some(self.shape.blocks_per_file as u64)
    }

    fn audit(&self, farm: &Farm) {
        // `--seconds` may have cut the pass short.
        for worker in farm.local_workers().filter(|id| farm.survives(id % farm.mounts())) {
            self.close(farm, worker).unwrap_or_else(|flaw| farm.note_own(flaw));
        }
        let saved = lock(&self.saved).clone();
        farm.check_elsewhere(saved.into_iter(), |mount, worker, written| {
            let path = farm.path(mount, name_of(worker));
            let file = File::open(&path).during("open", &path)?;
            let size = file.metadata().during("stat", &path)?.len();
            require(size == written, "wrong size", &path)?;
            evict(&file).during("fadvise", &path)?;
            let content = farm.content("stream", worker as u64);
            in_bulk(size as usize, |offset, block| content.read(&file, &path, offset, block))
        });
    }
}
