//! Keeps `baton cp` from overwriting what it has yet to read, or what it has just written.

use std::{
    collections::HashMap,
    fs::{self, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Mutex, OnceLock},
};

use crate::tree::{
    directory::{Directory, limit_depth, metadata_at},
    held::Identity,
    is_same, lock,
};

/// By number alone, since two mounts give one inode two devices.
#[derive(Default)]
struct Inodes(HashMap<u64, Vec<PathBuf>>);

impl Inodes {
    fn add(&mut self, path: &Path, metadata: &Metadata) {
        self.0.entry(metadata.ino()).or_default().push(path.into());
    }

    /// What cannot be looked at cannot be copied either, and is reported then.
    fn add_linked_files(&mut self, path: &Path, open: &dyn Fn() -> io::Result<Directory>) {
        match metadata_at(path) {
            Ok(it) if it.is_dir() => {
                let Ok(dir) = limit_depth(path).and_then(|()| open()) else { return };
                for (name, _) in dir.entries().unwrap_or_default() {
                    self.add_linked_files(&path.join(&name), &|| dir.child(&name));
                }
            }
            Ok(it) if it.nlink() > 1 => self.add(path, &it),
            _ => {}
        }
    }

    fn has(&self, inode: &Metadata) -> bool {
        let paths = self.0.get(&inode.ino()).into_iter().flatten();
        paths.flat_map(|path| metadata_at(path)).any(|it| is_same(&it, inode))
    }
}

#[derive(Default)]
pub struct Overlaps {
    /// Those that the command names. Nothing below one is reached but through it, or by a hard link.
    sources: Inodes,
    /// They are looked for only once a file with several names is to be overwritten.
    linked_sources: OnceLock<Inodes>,
    overwritten: Mutex<HashMap<Identity, Arc<Mutex<bool>>>>,
}

impl Overlaps {
    pub fn add_source(&mut self, path: &Path) -> io::Result<()> {
        fs::symlink_metadata(path).map(|it| self.sources.add(path, &it))
    }

    /// Fails if what is in a copy's place is to be copied itself.
    pub fn ensure_no_source(&self, found: &Metadata) -> io::Result<()> {
        let find_linked = || {
            let mut files = Inodes::default();
            self.sources
                .0
                .values()
                .flatten()
                .for_each(|path| files.add_linked_files(path, &|| Directory::at(path)));
            files
        };
        let is_linked = found.is_file() && found.nlink() > 1;
        if self.sources.has(found)
            || is_linked && self.linked_sources.get_or_init(find_linked).has(found)
        {
            return Err(io::Error::other("its copy would overwrite another of the sources"));
        }
        Ok(())
    }

    /// Whether this file has been overwritten, under any of its names.
    pub fn is_overwritten(&self, file: &Metadata) -> Arc<Mutex<bool>> {
        match file.nlink() {
            1 => Arc::default(),
            _ => lock(&self.overwritten).entry((file.dev(), file.ino())).or_default().clone(),
        }
    }
}
