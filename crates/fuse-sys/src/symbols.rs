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

/// Gives a stack whose functions have the names that [`vet`] has accepted them by, as `fuse_lookup` for
/// `fuse_lookup.llvm.123`. Otherwise such a kernel would pass, and every look for that function would miss.
pub fn with_plain_names(stack: String) -> String {
    if !stack.contains('.') {
        return stack;
    }
    let frames =
        stack.split_inclusive('\n').flat_map(|frame| match (frame.find('.'), frame.find('+')) {
            (Some(suffix), Some(offset)) if suffix < offset => [&frame[..suffix], &frame[offset..]],
            _ => [frame, ""],
        });
    frames.collect()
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

    #[test]
    fn a_function_that_is_accepted_with_a_suffix_is_found_in_a_stack() {
        let stack =
            |names: [&str; 3]| names.map(|it| format!("[<0>] {it}+0x1c/0x40 [fuse]\n")).concat();
        let shown =
            stack(["fuse_lookup.llvm.123", "walk_component", "link_path_walk.part.0.constprop.0"]);
        assert_eq!(
            with_plain_names(shown),
            stack(["fuse_lookup", "walk_component", "link_path_walk"])
        );
    }
}
