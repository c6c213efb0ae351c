//! `textures`: the calls of USD opening a stage and of OpenImageIO sampling mip-mapped textures.
//!
//! journal/measurements/traces-of-real-programs.md says which numbers were traced and which are assumed.

use std::fs::{self, File};
use std::path::PathBuf;
use std::sync::Mutex;

use fastrand::Rng;

use super::{Worker, Workload};
use crate::Args;
use crate::content::{Content, mix};
use crate::farm::{Farm, in_parallel, lock};
use crate::flaw::{Checked, During, require};
use crate::mapping::{Mapping, evict};

const THREADS: usize = 32;
const ASSETS: usize = 20;
const LAYER_SIZE: usize = 89;
const CRATE_SIZE: usize = 240_682;
/// Together they are ten times a mount's default cache in memory.
const TEXTURES: usize = 40;
const TEXTURE_SIZE: usize = 64 << 20;
const TILES_PER_TEXTURE: usize = 512;
/// The share of a task's tiles that every task reads.
const REPEATED: f64 = 0.9;
const PAGE: usize = 4096;
const TIFF_TILE_SIZES: std::ops::Range<usize> = 9200..12_000;
/// The share of a TIFF's tiles that are of another mip level than the one before.
const LEVEL_CHANGES: f64 = 0.42;
/// At each such change, libtiff reads the level's directory again in pieces of these sizes.
const DIRECTORY_READS: [usize; 12] = [2, 4, 2, 240, 4, 6, 96, 92, 20, 6, 14, 12];
/// It then reads two tables, which have this size at the finest level.
const TABLE_SIZE: usize = 16 << 10;
/// No tile starts nearer the end than this.
const MARGIN: usize = 64 << 10;

pub struct Textures {
    assets: usize,
    textures: usize,
    seed: u64,
    evict: bool,
}

/// A file as one mount sees it.
struct Input {
    path: PathBuf,
    size: usize,
    content: Content,
}

impl Input {
    fn new(farm: &Farm, mount: usize, name: &str, size: usize) -> Self {
        Self { path: farm.path(mount, name), size, content: farm.content(name, 0) }
    }

    fn asset(farm: &Farm, mount: usize, index: usize) -> [Self; 2] {
        [("asset.usda", LAYER_SIZE), ("geo.usdc", CRATE_SIZE)]
            .map(|(name, size)| Self::new(farm, mount, &format!("asset{index}/{name}"), size))
    }

    fn texture(farm: &Farm, mount: usize, index: usize) -> Self {
        let name = format!("{index}.{}", if is_tiff(index) { "tx" } else { "exr" });
        Self::new(farm, mount, &name, TEXTURE_SIZE)
    }

    fn write(&self, farm: &Farm) -> Checked {
        farm.write_new(&self.path, &self.content.bytes(0, self.size))
    }

    fn stat(&self, open: Option<&File>) -> Checked {
        let found = open.map_or_else(|| fs::metadata(&self.path), File::metadata);
        require(
            found.during("stat", &self.path)?.len() == self.size as u64,
            "wrong size",
            &self.path,
        )
    }

    /// Both libraries look at the path before and after they open it.
    fn open(&self) -> Checked<File> {
        self.stat(None)?;
        let file = File::open(&self.path).during("open", &self.path)?;
        self.stat(None)?;
        Ok(file)
    }

    /// Reads pieces of these sizes, each after the last.
    fn read(&self, file: &File, mut offset: usize, sizes: &[usize]) -> Checked {
        for &size in sizes {
            self.content.read(file, &self.path, offset, &mut vec![0; size])?;
            offset += size;
        }
        Ok(())
    }

    fn load_text_layer(&self) -> Checked {
        let file = self.open()?;
        self.read(&file, 0, &["#usda 1.0".len()])?;
        self.stat(Some(&file))?;
        self.read(&file, 0, &[self.size])?;
        drop(file);
        self.stat(None)
    }

    fn load_crate(&self) -> Checked {
        let file = self.open()?;
        self.stat(Some(&file))?;
        self.stat(Some(&file))?;
        let mapping = Mapping::private(&file, self.size).during("mmap", &self.path)?;
        drop(file);
        self.stat(None)?;
        self.content.check(&self.path, 0, mapping.bytes())
    }

    /// It is opened once for its magic number, and again for good.
    fn open_texture(&self, evicted: bool) -> Checked<File> {
        let first = self.open()?;
        if evicted {
            evict(&first).during("fadvise", &self.path)?;
        }
        self.read(&first, 0, &[4])?;
        drop(first);
        self.open()
    }

    fn read_tiff_tile(&self, file: &File, offset: usize, tile: &mut Rng) -> Checked {
        if tile.f64() < LEVEL_CHANGES {
            // Each level takes three quarters of what the finer ones have left.
            let shrunk = 4_usize.pow((self.size / (self.size - offset)).ilog(4));
            let (level, table) = (self.size - self.size / shrunk, TABLE_SIZE / shrunk);
            self.read(file, level, &[&DIRECTORY_READS[..], &[table, table]].concat())?;
        }
        self.read(file, offset, &[tile.usize(TIFF_TILE_SIZES)])
    }

    /// OpenEXR reads through stdio, which makes three aligned calls of a tile.
    fn read_exr_tile(&self, file: &File, offset: usize, tile: &mut Rng) -> Checked {
        self.read(file, offset / PAGE * PAGE, &[PAGE, tile.usize(3..=4) * PAGE, PAGE])
    }
}

fn is_tiff(texture: usize) -> bool {
    texture.is_multiple_of(2)
}

impl Textures {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let (assets, textures) = (args.scaled(ASSETS), args.scaled(TEXTURES));
        farm.spread("writing assets", assets, |mount, index| {
            farm.make_dir(mount, format!("asset{index}"))?;
            Input::asset(farm, mount, index).iter().try_for_each(|input| input.write(farm))
        })?;
        farm.spread("writing textures", textures, |mount, index| {
            Input::texture(farm, mount, index).write(farm)
        })?;
        Ok(Self { assets, textures, seed: args.seed, evict: args.evict })
    }
}

impl Workload for Textures {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let (mount, frame) = (worker.mount, worker.rng.u64(..));
        in_parallel(THREADS.min(self.assets), |thread| {
            (thread..self.assets).step_by(THREADS).try_for_each(|index| {
                let [layer, geometry] = Input::asset(farm, mount, index);
                layer.load_text_layer()?;
                geometry.load_crate()
            })
        })?;

        // A texture has one descriptor, which the threads use in turn until the task ends.
        let textures: Vec<_> = (0..self.textures)
            .map(|index| (Input::texture(farm, mount, index), Mutex::new(None)))
            .collect();
        in_parallel(THREADS, |thread| {
            let mut own = Rng::with_seed(mix(frame, thread as u64));
            (thread..self.textures * TILES_PER_TEXTURE).step_by(THREADS).try_for_each(|turn| {
                let source = if own.f64() < REPEATED { self.seed } else { frame };
                let mut tile = Rng::with_seed(mix(source, turn as u64));
                let index = tile.usize(..self.textures);
                // The coarse levels come last, and are used most.
                let offset = (tile.f64().sqrt() * (TEXTURE_SIZE - MARGIN) as f64) as usize;
                let (texture, mut open) = (&textures[index].0, lock(&textures[index].1));
                let file = match &mut *open {
                    Some(file) => file,
                    none => none.insert(texture.open_texture(self.evict)?),
                };
                match is_tiff(index) {
                    true => texture.read_tiff_tile(file, offset, &mut tile),
                    false => texture.read_exr_tile(file, offset, &mut tile),
                }
            })
        })
    }
}
