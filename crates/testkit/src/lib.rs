//! Seeds for tests. They follow from the sources, so each change tries new ones, and every run of
//! the same sources tries the same.

mod dump;

use std::{
    env, fs,
    path::{Path, PathBuf},
    sync::LazyLock,
};

pub use dump::save_recent_requests;
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

/// Set by the sandbox, which deletes a test's temporary files unless the test fails.
pub const SANDBOXED: &str = "BATON_TEST_SANDBOXED";

/// The seed that all others come from: `BATON_SEED`, or else a hash of the sources in `crates/`.
pub fn root_seed() -> u64 {
    static SEED: LazyLock<u64> = LazyLock::new(|| match env::var("BATON_SEED") {
        Ok(text) => text.parse().expect("BATON_SEED is a number below 2^64"),
        Err(_) => hash_of_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join("..")),
    });
    *SEED
}

/// A seed that is independent of those for other purposes.
pub fn seed(purpose: &str) -> u64 {
    xxh3_64_with_seed(purpose.as_bytes(), root_seed())
}

/// Those in `failed-seeds.txt` for this purpose, and then its [`seed`], cut to the 32 bits that any tool takes.
pub fn seeds(purpose: &str) -> Vec<u64> {
    let mut seeds = listed(include_str!("../failed-seeds.txt"), purpose);
    seeds.push(seed(purpose) >> 32);
    seeds
}

fn listed(list: &str, purpose: &str) -> Vec<u64> {
    let lines = list.lines().map(|line| line.split('#').next().unwrap_or("").split_whitespace());
    let lines = lines.filter_map(|mut words| (words.next()? == purpose).then_some(words));
    lines.flatten().map(|seed| seed.parse().expect("a seed")).collect()
}

/// Only Rust files and manifests count, so that what an editor or a failed test leaves does not.
fn hash_of_sources(root: &Path) -> u64 {
    let (mut sources, mut dirs) = (Vec::<PathBuf>::new(), vec![root.to_owned()]);
    while let Some(dir) = dirs.pop() {
        for entry in fs::read_dir(dir).expect("the sources are where the tests were built") {
            let path = entry.unwrap().path();
            if path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b".")) {
                continue;
            } else if path.is_dir() {
                dirs.push(path);
            } else if path.extension().is_some_and(|it| it == "rs" || it == "toml") {
                sources.push(path);
            }
        }
    }
    sources.sort();
    let mut hash = Xxh3::new();
    for path in sources {
        hash.update(path.strip_prefix(root).unwrap().as_os_str().as_encoded_bytes());
        hash.update(&fs::read(path).unwrap());
    }
    hash.digest()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash_of(files: &[(&str, &str)]) -> u64 {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("src")).unwrap();
        files.iter().for_each(|(name, text)| fs::write(root.path().join(name), text).unwrap());
        hash_of_sources(root.path())
    }

    #[test]
    fn the_root_seed_depends_on_the_sources_and_nothing_else() {
        let (lib, main) = (("src/lib.rs", "one"), ("src/main.rs", "two"));
        let first = hash_of(&[lib, main]);
        assert_eq!(hash_of(&[main, lib, ("README.md", ""), ("src/.#lib.rs", "")]), first);
        assert_ne!(hash_of(&[lib, ("src/main.rs", "three")]), first);
    }

    #[test]
    fn failed_seeds_are_found_by_their_purpose() {
        let list = "# twin 1\ntwin 2 3 # 4\n\nfsx 5\ntwin 6";
        assert_eq!(listed(list, "twin"), [2, 3, 6]);
    }
}
