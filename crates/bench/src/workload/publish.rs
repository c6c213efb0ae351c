//! `publish`: releases appear by directory rename and symlink swap while every mount reads them.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use super::{Worker, Workload};
use crate::content::Versions;
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};

const FILES: u64 = 16;
const FILE_SIZE: usize = 16 << 10;
const PERIOD: Duration = Duration::from_millis(200);
const CURRENT: &str = "releases/current";

pub struct Publish {
    versions: Versions,
}

impl Publish {
    pub fn prepare(farm: &Farm) -> Checked<Self> {
        farm.make_dir(0, "releases")?;
        release(farm, 0, 0)?;
        Ok(Self { versions: Versions::default() })
    }
}

fn release(farm: &Farm, mount: usize, version: u64) -> Checked {
    let (staging, name) = (format!("staging/{version}"), format!("v{version}"));
    farm.make_dir(mount, &staging)?;
    let staging = farm.path(mount, staging);
    for file in 0..FILES {
        farm.write_new(
            &staging.join(file.to_string()),
            &farm.content("release", file).bytes(version, FILE_SIZE),
        )?;
    }
    let current = farm.path(mount, CURRENT);
    fs::rename(&staging, current.with_file_name(&name)).during("rename", &staging)?;
    let next = current.with_file_name(format!("next{version}"));
    symlink(&name, &next).during("symlink", &next)?;
    fs::rename(&next, &current).during("rename", &next)
}

impl Workload for Publish {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        (0..FILES).try_for_each(|file| {
            let path = farm.path(worker.mount, format!("{CURRENT}/{file}"));
            let (data, allowed) = self.versions.around(|| fs::read(&path).during("read", &path))?;
            require(data.len() == FILE_SIZE, "wrong size", &path)?;
            farm.content("release", file).check_one_of(&path, 0, &data, allowed)
        })
    }

    fn background_period(&self) -> Option<Duration> {
        Some(PERIOD)
    }

    fn background(&self, farm: &Farm, mount: usize, _round: u64) -> Checked {
        self.versions.publish(|version| release(farm, mount, version))
    }
}
