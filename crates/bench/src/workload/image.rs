//! `image`: an encoder writes scan lines, then seeks back to fill in the table at the start.

use std::fs::{self, File};
use std::io::{Seek, Write};
use std::sync::Mutex;

use super::{Worker, Workload};
use crate::farm::{Farm, lock};
use crate::flaw::{Checked, During, require};

const IMAGE_SIZE: usize = 2 << 20;
const HEADER_SIZE: usize = 8500;
const LINE_SIZES: std::ops::Range<usize> = 1000..7000;

pub struct Image {
    /// Each thread's latest image. It removes the one before.
    latest: Vec<Mutex<Option<u64>>>,
}

fn image_path(serial: u64) -> String {
    format!("images/{serial}.exr")
}

impl Image {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        farm.make_dir(0, "images")?;
        Ok(Self { latest: (0..farm.workers()).map(|_| Mutex::default()).collect() })
    }
}

impl Workload for Image {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let path = farm.path(worker.mount, image_path(worker.serial()));
        let bytes = farm.content("image", worker.serial()).bytes(0, IMAGE_SIZE);
        let (header, mut lines) = bytes.split_at(HEADER_SIZE);
        let mut file = File::create_new(&path).during("create", &path)?;
        file.write_all(&[0; HEADER_SIZE]).during("write", &path)?;
        while !lines.is_empty() {
            let (line, rest) = lines.split_at(worker.rng.usize(LINE_SIZES).min(lines.len()));
            file.write_all(line).during("write", &path)?;
            lines = rest;
        }
        file.rewind().during("seek", &path)?;
        farm.write_and_close(file, &path, header)?;

        let Some(previous) = lock(&self.latest[worker.id]).replace(worker.serial()) else {
            return Ok(());
        };
        let previous = farm.path(worker.mount, image_path(previous));
        fs::remove_file(&previous).during("unlink", &previous)
    }

    fn audit(&self, farm: &Farm) {
        for (worker, latest) in self.latest.iter().enumerate() {
            let mount = farm.next_survivor(worker % farm.mounts());
            if let Some(Err(flaw)) = lock(latest).map(|serial| read_back(farm, mount, serial)) {
                farm.note(mount, flaw);
            }
        }
    }
}

fn read_back(farm: &Farm, mount: usize, serial: u64) -> Checked {
    let path = farm.path(mount, image_path(serial));
    let data = fs::read(&path).during("read", &path)?;
    require(data.len() == IMAGE_SIZE, "wrong size", &path)?;
    farm.content("image", serial).check(&path, 0, &data)
}
