//! Making sure that the kernel has the functions whose absence from a stack we take for proof.

use std::{fs, io};

use baton_host::Set;

/// None can be inlined away: each is global, or called through a table, or large and has several callers.
const RELIED_ON: [&str; 18] = [
    "filemap_read",
    "invalidate_inode_pages2",
    "invalidate_inode_pages2_range",
    "truncate_inode_pages_range",
    "chown_common",
    "filename_lookup",
    "link_path_walk",
    "path_lookupat",
    "path_openat",
    "fuse_atomic_open",
    "fuse_do_setattr",
    "fuse_file_fallocate",
    "fuse_file_read_iter",
    "fuse_file_write_iter",
    "fuse_lookup",
    "fuse_permission",
    "fuse_readdir",
    "fuse_setattr",
];

/// Call it as root, once FUSE has been loaded.
pub fn vet() -> io::Result<()> {
    let read = |path| fs::read_to_string(path).map_err(|error| format!("{path}: {error}"));
    let checked = read("/proc/thread-self/stack").and_then(|_| check(&read("/proc/kallsyms")?));
    checked.map_err(|cause| {
        io::Error::other(format!(
            "this node cannot mount the tree, since it could not tell how far programs have got inside \
             the kernel: {cause}"
        ))
    })
}

fn check(symbols: &str) -> Result<(), String> {
    // A compiler may add to a name, as in `link_path_walk.part.0`.
    let names = symbols.lines().filter_map(|it| it.split_whitespace().nth(2)?.split('.').next());
    let found: Set<_> = names.filter(|name| RELIED_ON.contains(name)).collect();
    match RELIED_ON.iter().find(|name| !found.contains(*name)) {
        Some(name) => Err(format!("this kernel has no function `{name}`")),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renamed_function_is_missed_and_a_split_one_is_not() {
        let symbols = RELIED_ON.map(|name| format!("ffffffff81000000 t {name}\t[fuse]\n")).concat();
        assert_eq!(check(&symbols.replace("link_path_walk", "link_path_walk.part.0")), Ok(()));
        let refusal = check(&symbols.replace("fuse_lookup", "fuse_lookup_name")).unwrap_err();
        assert!(refusal.contains("`fuse_lookup`"));
    }
}
