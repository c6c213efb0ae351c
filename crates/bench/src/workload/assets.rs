//! What a render task reads: textures and scenes that a publisher keeps changing, and a cold archive.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::ops::RangeInclusive;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use super::Worker;
use crate::Args;
use crate::farm::Farm;
use crate::flaw::{Checked, During, Flaw, require};
use crate::zipf::Zipf;

const TEXTURES: usize = 5000;
const TEXTURES_PER_DIR: usize = 25;
const TILE: usize = 64 << 10;
/// Texture sizes are log-uniform from one tile to this many.
const MOST_TILES: f64 = 16.0;
const SCENES: usize = 20;
const SCENE_SIZE: usize = 256 << 10;
/// The publisher changes this many of the most popular scenes and textures.
const REPUBLISHED: usize = 4;
const FIRST_SCENE: usize = 0;
const FIRST_TEXTURE: usize = REPUBLISHED;
const ARCHIVE_FILES_PER_DIR: usize = 100;

struct Texture {
    path: PathBuf,
    size: usize,
}

pub struct Assets {
    /// The most popular first, as are the scenes.
    textures: Vec<Texture>,
    texture_popularity: Zipf,
    scene_popularity: Zipf,
}

/// Five or six directories below the mount, counting the run's own.
fn texture_dir(dir: usize) -> PathBuf {
    let asset = format!("assets/show{}/seq{}/asset{dir}", dir % 2, dir / 2 % 10);
    if dir.is_multiple_of(3) { PathBuf::from(asset).join("maps") } else { asset.into() }
}

fn scene_path(scene: usize) -> String {
    format!("scenes/scene{scene}.usd")
}

/// Runs a read, and says which versions it was allowed to see. The scenes and then the textures
/// that change are the run's published files; `first` says which of the two `rank` is among.
fn around<T>(
    farm: &Farm,
    (first, rank): (usize, usize),
    read: impl FnOnce() -> Checked<T>,
) -> Checked<(T, RangeInclusive<u64>)> {
    match rank < REPUBLISHED {
        true => farm.crew.versions(first + rank).around(read),
        false => Ok((read()?, 0..=0)),
    }
}

impl Assets {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let count = args.scaled(TEXTURES).max(REPUBLISHED);
        let dirs = count.div_ceil(TEXTURES_PER_DIR);
        let mut rng = fastrand::Rng::with_seed(args.seed);
        let texture = |rank| Texture {
            path: texture_dir(rng.usize(..dirs)).join(format!("texture{rank}.tx")),
            size: (TILE as f64 * MOST_TILES.powf(rng.f64())) as usize,
        };
        let textures: Vec<_> = (0..count).map(texture).collect();

        let parents: BTreeSet<_> =
            textures.iter().filter_map(|texture| texture.path.parent()).collect();
        let dirs: Vec<_> = parents.into_iter().chain([Path::new("scenes")]).collect();
        farm.spread("making directories", dirs.len(), |mount, dir| {
            farm.make_dir(mount, dirs[dir])
        })?;
        farm.crew.expect_versions(2 * REPUBLISHED);
        farm.spread("writing textures", count, |mount, rank| {
            let Texture { path, size, .. } = &textures[rank];
            farm.write_new(
                &farm.path(mount, path),
                &farm.content("texture", rank as u64).bytes(0, *size),
            )
        })?;
        farm.spread("writing scenes", SCENES, |mount, scene| {
            let bytes = farm.content("scene", scene as u64).bytes(0, SCENE_SIZE);
            farm.write_new(&farm.path(mount, scene_path(scene)), &bytes)
        })?;
        Ok(Self {
            textures,
            texture_popularity: Zipf::new(count),
            scene_popularity: Zipf::new(SCENES),
        })
    }

    pub fn stat(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let texture = &self.textures[self.texture_popularity.draw(&mut worker.rng)];
        let path = farm.path(worker.mount, &texture.path);
        let size = fs::metadata(&path).during("stat", &path)?.len();
        require(size == texture.size as u64, "wrong size", &path)
    }

    /// Looks for a name beside a texture, as a search path does.
    pub fn stat_absent(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let texture = &self.textures[self.texture_popularity.draw(&mut worker.rng)];
        let path = farm.path(worker.mount, texture.path.with_extension("override"));
        match fs::metadata(&path) {
            Ok(_) => Err(Flaw::wrong("phantom file", path.display())),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            Err(error) => Err(error).during("stat", &path),
        }
    }

    pub fn read_scene(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let scene = self.scene_popularity.draw(&mut worker.rng);
        let path = farm.path(worker.mount, scene_path(scene));
        let (data, allowed) =
            around(farm, (FIRST_SCENE, scene), || fs::read(&path).during("read", &path))?;
        require(data.len() == SCENE_SIZE, "wrong size", &path)?;
        farm.content("scene", scene as u64).check_one_of(&path, 0, &data, allowed)
    }

    pub fn read_tile(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let rank = self.texture_popularity.draw(&mut worker.rng);
        let texture = &self.textures[rank];
        let path = farm.path(worker.mount, &texture.path);
        let offset = worker.rng.usize(..texture.size / TILE) * TILE;
        let mut tile = [0; TILE];
        let ((), allowed) = around(farm, (FIRST_TEXTURE, rank), || {
            let file = File::open(&path).during("open", &path)?;
            file.read_exact_at(&mut tile, offset as u64).during("read", &path)
        })?;
        farm.content("texture", rank as u64).check_mixed(&path, offset, &tile, allowed)
    }

    /// Reads a whole texture while none is being published, and gives its size.
    pub fn read_texture(&self, farm: &Farm, worker: &mut Worker) -> Checked<usize> {
        let rank = self.texture_popularity.draw(&mut worker.rng);
        let (path, size) =
            (farm.path(worker.mount, &self.textures[rank].path), self.textures[rank].size);
        let (file, mut tile) = (File::open(&path).during("open", &path)?, [0; TILE]);
        for offset in (0..size).step_by(TILE) {
            let piece = &mut tile[..TILE.min(size - offset)];
            file.read_exact_at(piece, offset as u64).during("read", &path)?;
            farm.content("texture", rank as u64).check(&path, offset, piece)?;
        }
        Ok(size)
    }

    /// Replaces a popular scene by rename, and rewrites a popular texture in place.
    pub fn publish(&self, farm: &Farm, mount: usize, round: u64) -> Checked {
        let rank = round % REPUBLISHED as u64;
        farm.crew.publish(FIRST_SCENE + rank as usize, |version| {
            let path = farm.path(mount, scene_path(rank as usize));
            let draft = path.with_extension(format!("draft{version}"));
            farm.write_new(&draft, &farm.content("scene", rank).bytes(version, SCENE_SIZE))?;
            fs::rename(&draft, &path).during("rename", &draft)
        })?;
        let texture = &self.textures[rank as usize];
        farm.crew.publish(FIRST_TEXTURE + rank as usize, |version| {
            let path = farm.path(mount, &texture.path);
            let file = File::options().write(true).open(&path).during("open", &path)?;
            farm.write_and_close(
                file,
                &path,
                &farm.content("texture", rank).bytes(version, texture.size),
            )
        })
    }
}

/// Files that each mount reads once, so that no cache of its own can help.
pub struct Archive {
    size: usize,
    /// For each mount, the files that it did not write, starting at a different place.
    unread: BTreeMap<usize, Vec<usize>>,
    next: Vec<AtomicUsize>,
    rereads: AtomicU64,
}

fn archive_dir(dir: usize) -> String {
    format!("archive/reel{dir}")
}

fn archive_path(file: usize) -> String {
    format!("{}/plate{file}.dat", archive_dir(file / ARCHIVE_FILES_PER_DIR))
}

impl Archive {
    pub fn prepare(farm: &Farm, files: usize, size: usize) -> Checked<Self> {
        let mounts = farm.mounts();
        let files = files.next_multiple_of(mounts);
        let dirs = files.div_ceil(ARCHIVE_FILES_PER_DIR);
        farm.spread("making directories", dirs, |mount, dir| {
            farm.make_dir(mount, archive_dir(dir))
        })?;
        farm.spread("writing archive", files, |mount, file| {
            let bytes = farm.content("archive", file as u64).bytes(0, size);
            farm.write_new(&farm.path(mount, archive_path(file)), &bytes)
        })?;
        let unread = |mount: usize| {
            let in_turn = (0..files).map(|file| (file + mount * files / mounts) % files);
            in_turn.filter(|file| mounts == 1 || file % mounts != mount).collect()
        };
        Ok(Self {
            size,
            unread: farm.local_mounts().map(|mount| (mount, unread(mount))).collect(),
            next: (0..mounts).map(|_| AtomicUsize::new(0)).collect(),
            rereads: AtomicU64::new(0),
        })
    }

    pub fn read_next(&self, farm: &Farm, mount: usize) -> Checked {
        let (unread, turn) = (&self.unread[&mount], self.next[mount].fetch_add(1, Relaxed));
        self.rereads.fetch_add((turn >= unread.len()).into(), Relaxed);
        let file = unread[turn % unread.len()];
        let path = farm.path(mount, archive_path(file));
        let data = fs::read(&path).during("read", &path)?;
        require(data.len() == self.size, "wrong size", &path)?;
        farm.content("archive", file as u64).check(&path, 0, &data)
    }

    /// Above zero, the archive was too small to keep every read cold.
    pub fn rereads(&self) -> u64 {
        self.rereads.load(Relaxed)
    }
}
