//! `passes`: a renderer writes a frame's images in place, and logs each with `fsync`, while a monitor on another node follows it.
//!
//! Each task does both. It renders one frame, and then tails the log of a thread on the next mount, reads the last image
//! that this names, and lists that thread's directory.

use std::fs::{self, File};
use std::io::{Read, Seek, Write};

use super::{PerThread, Worker, Workload};
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};

const PASSES: u64 = 3;
const IMAGE_SIZE: usize = 256 << 10;
const HEADER_SIZE: usize = 1024;
const PIECE: usize = 4096;
/// A line is an image's number.
const LINE: usize = 21;

pub struct Passes(PerThread<Logs>);

struct Logs {
    own: File,
    followed: File,
    /// What has been read of a line that is not whole yet.
    unread: Vec<u8>,
}

fn log_of(worker: usize) -> String {
    format!("{worker}/render.log")
}

fn image_of(worker: usize, image: u64) -> String {
    format!("{worker}/{image}.exr")
}

impl Passes {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        farm.spread("making logs", farm.workers(), |mount, worker| {
            farm.make_dir(mount, worker.to_string())?;
            farm.write_new(&farm.path(mount, log_of(worker)), &[])
        })?;
        Ok(Self(PerThread::new(farm)))
    }
}

impl Logs {
    fn render(&mut self, farm: &Farm, worker: &Worker) -> Checked {
        let mut images = Vec::new();
        for image in (0..PASSES).map(|pass| worker.serial() * PASSES + pass) {
            let path = farm.path(worker.mount, image_of(worker.id, image));
            let mut file = File::create_new(&path).during("create", &path)?;
            file.write_all(&[0; HEADER_SIZE]).during("write", &path)?;
            images.push((image, file, path, farm.content("image", image).bytes(0, IMAGE_SIZE)));
        }
        for from in (HEADER_SIZE..IMAGE_SIZE).step_by(PIECE) {
            for (_, file, path, bytes) in &mut images {
                file.write_all(&bytes[from..IMAGE_SIZE.min(from + PIECE)]).during("write", path)?;
            }
        }
        let log = farm.path(worker.mount, log_of(worker.id));
        images.into_iter().try_for_each(|(image, mut file, path, bytes)| {
            file.rewind().during("seek", &path)?;
            farm.write_and_close(file, &path, &bytes[..HEADER_SIZE])?;
            self.own.write_all(format!("{image:020}\n").as_bytes()).during("write", &log)?;
            self.own.sync_all().during("fsync", &log)
        })
    }

    fn follow(&mut self, farm: &Farm, mount: usize, other: usize) -> Checked {
        let log = farm.path(mount, log_of(other));
        self.followed.read_to_end(&mut self.unread).during("read", &log)?;
        let lines = Vec::from_iter(self.unread.drain(..self.unread.len() / LINE * LINE));
        let Some(last) = lines.rchunks(LINE).next() else { return Ok(()) };
        let image = str::from_utf8(last).ok().and_then(|line| line.trim_end().parse().ok());
        require(image.is_some(), "wrong bytes", &log)?;
        let image = image.unwrap_or_default();
        let (path, dir) =
            (farm.path(mount, image_of(other, image)), farm.path(mount, other.to_string()));
        let data = fs::read(&path).during("read", &path)?;
        require(data.len() == IMAGE_SIZE, "wrong size", &path)?;
        farm.content("image", image).check(&path, 0, &data)?;
        let entries = fs::read_dir(&dir).and_then(Iterator::collect::<Result<Vec<_>, _>>);
        let is_listed = entries.during("readdir", &dir)?.iter().any(|entry| entry.path() == path);
        require(is_listed, "name not listed", &path)
    }
}

impl Workload for Passes {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let other = (worker.id + 1) % farm.workers();
        let [own, followed] = [worker.id, other].map(|it| farm.path(worker.mount, log_of(it)));
        let open = || {
            let own = File::options().append(true).open(&own).during("open", &own)?;
            Ok(Logs {
                own,
                followed: File::open(&followed).during("open", &followed)?,
                unread: Vec::new(),
            })
        };
        self.0.with(worker.id, open, |logs| {
            logs.render(farm, worker)?;
            logs.follow(farm, worker.mount, other)
        })
    }

    fn audit(&self, farm: &Farm) {
        (0..farm.workers()).for_each(|worker| drop(self.0.take(worker)));
    }
}
