//! `tree`: the calls of `tar x` on one mount, of `find` on the next, and of `rm -r` on a third.

use std::collections::BTreeSet;
use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use super::{Worker, Workload};
use crate::Args;
use crate::farm::{Farm, files_below};
use crate::flaw::{Checked, During, require};

const FILES: usize = 1000;
const FILES_PER_DIR: usize = 10;
const MODE: u32 = 0o640;
const AGE: Duration = Duration::from_secs(1_000_000_000);

pub struct Tree {
    files: usize,
}

fn dir_of(file: usize) -> String {
    let dir = file / FILES_PER_DIR;
    format!("{}/{}", dir / 10, dir % 10)
}

fn name_of(file: usize) -> String {
    format!("{}/{file}.c", dir_of(file))
}

/// From a few hundred bytes to 32 KiB, most of them small, as in a source tree.
fn size_of(file: usize) -> usize {
    256 << (file % 8)
}

impl Tree {
    pub fn new(args: &Args) -> Self {
        Self { files: args.scaled(FILES) }
    }

    pub fn unpack(&self, farm: &Farm, root: &Path) -> Checked {
        for index in 0..self.files {
            let path = root.join(name_of(index));
            if index.is_multiple_of(FILES_PER_DIR) {
                fs::create_dir_all(root.join(dir_of(index))).during("mkdir", &path)?;
            }
            let mut file = File::create_new(&path).during("create", &path)?;
            file.write_all(&farm.content("tree", index as u64).bytes(0, size_of(index)))
                .during("write", &path)?;
            file.set_modified(SystemTime::UNIX_EPOCH + AGE).during("utimens", &path)?;
            file.set_permissions(Permissions::from_mode(MODE)).during("chmod", &path)?;
            farm.close(file, &path)?;
        }
        Ok(())
    }

    pub fn read_back(&self, farm: &Farm, root: &Path) -> Checked {
        (0..self.files).try_for_each(|index| {
            let path = root.join(name_of(index));
            let data = fs::read(&path).during("read", &path)?;
            require(data.len() == size_of(index), "wrong size", &path)?;
            farm.content("tree", index as u64).check(&path, 0, &data)
        })
    }

    pub fn find(&self, root: &Path) -> Checked {
        let found = files_below(root).during("readdir", root)?;
        require(found.len() == self.files, "wrong number of files", root)?;
        let found: BTreeSet<_> = found.into_iter().collect();
        (0..self.files).try_for_each(|index| {
            let path = root.join(name_of(index));
            require(found.contains(&path), "name not listed", &path)?;
            let seen = fs::symlink_metadata(&path).during("stat", &path)?;
            require(seen.len() == size_of(index) as u64, "wrong size", &path)?;
            require(seen.permissions().mode() & 0o777 == MODE, "wrong mode", &path)?;
            require(
                seen.modified().ok() == Some(SystemTime::UNIX_EPOCH + AGE),
                "wrong mtime",
                &path,
            )
        })
    }
}

impl Workload for Tree {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let name = format!("tree{}", worker.serial());
        let finder = farm.next_survivor(worker.mount);
        self.unpack(farm, &farm.path(worker.mount, &name))?;
        self.find(&farm.path(finder, &name))?;
        let doomed = farm.path(farm.next_survivor(finder), &name);
        fs::remove_dir_all(&doomed).during("rm -r", &doomed)
    }
}
