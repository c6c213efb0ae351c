//! All that a copy of a tree should keep.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    os::unix::{ffi::OsStringExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, PartialEq)]
pub struct Inode {
    mode_and_owner: [u32; 3],
    /// Not a directory's, which restoring a file changes.
    mtime: Option<(i64, i64)>,
    /// None if it cannot be read.
    pub contents: Option<u64>,
    /// Hard links have the same.
    first_name: PathBuf,
}

/// By paths from the root, whose own is empty.
pub type Model = BTreeMap<PathBuf, Inode>;

pub fn read(root: &Path, is_left_out: impl Fn(&Path) -> bool) -> Model {
    let (mut model, mut first_names) = (Model::new(), BTreeMap::new());
    let mut waiting = BTreeSet::from([PathBuf::new()]);
    while let Some(name) = waiting.pop_first() {
        if is_left_out(&name) {
            continue;
        }
        let path = root.join(&name);
        let it = fs::symlink_metadata(&path).unwrap();
        let contents = match it.file_type() {
            kind if kind.is_file() => fs::read(&path).ok(),
            kind if kind.is_symlink() => {
                Some(path.read_link().unwrap().into_os_string().into_vec())
            }
            _ => Some(Vec::new()),
        };
        if it.is_dir() {
            waiting.extend(path.read_dir().unwrap().map(|it| name.join(it.unwrap().file_name())));
        }
        let inode = Inode {
            mode_and_owner: [it.mode(), it.uid(), it.gid()],
            mtime: (!it.is_dir()).then(|| (it.mtime(), it.mtime_nsec())),
            contents: contents.as_deref().map(xxh3_64),
            first_name: first_names.entry(it.ino()).or_insert_with(|| name.clone()).clone(),
        };
        model.insert(name, inode);
    }
    model
}

#[track_caller]
pub fn assert_same(found: &Model, wanted: &Model) {
    let mut names = BTreeSet::from_iter(found.keys().chain(wanted.keys()));
    names.retain(|name| found.get(*name) != wanted.get(*name));
    let some = Vec::from_iter(names.iter().take(3).map(|it| (it, found.get(*it), wanted.get(*it))));
    assert!(names.is_empty(), "{} names differ; as found and as wanted: {some:#?}", names.len());
}
