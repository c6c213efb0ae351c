//! `open` with `O_CREAT` of a name that comes and goes. Both of the kernel's tries can find it absent,
//! and then taken.

use std::{
    ffi::CString,
    fs::{self, OpenOptions},
    io,
    os::{
        fd::FromRawFd,
        unix::{
            ffi::OsStrExt,
            fs::{MetadataExt, symlink},
        },
    },
    path::Path,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};

use crate::{
    common::Cluster,
    names::{NOBODY, as_nobody},
    rounds,
};

/// Nobody opens `show/manifest`, while two other mounts keep making it and a third renames it away.
/// `rules` are for the directory's default access control list.
fn race(rules: &str, make: fn(&Path) -> io::Result<()>, check: fn(io::Result<fs::File>)) {
    let open = |path: &Path| OpenOptions::new().append(true).create(true).open(path);
    race_of(open, rules, make, check);
}

fn race_of(
    open: fn(&Path) -> io::Result<fs::File>,
    rules: &str,
    make: fn(&Path) -> io::Result<()>,
    check: fn(io::Result<fs::File>),
) {
    let cluster = Cluster::up();
    cluster.sh(&format!("mkdir -m 777 mnt/0/show && setfacl -d -m {rules} mnt/0/show"));
    let path = |node| cluster.mount(node).join("show/manifest");
    let is_over = &AtomicBool::new(false);
    let repeat = |action: &dyn Fn()| {
        while !is_over.load(SeqCst) {
            action();
        }
    };
    let open = |node| rounds(|_| check(as_nobody(|| open(&path(node)))));
    let rotate = |turn: u64| fs::rename(path(3), path(3).with_extension(turn.to_string()));
    thread::scope(|scope| {
        for node in [1, 2] {
            scope.spawn(move || repeat(&|| _ = make(&path(node))));
        }
        scope.spawn(|| (0..).take_while(|_| !is_over.load(SeqCst)).for_each(|it| _ = rotate(it)));
        let outcomes = [0, 4].map(|node| scope.spawn(move || open(node))).map(|it| it.join());
        is_over.store(true, SeqCst);
        outcomes.into_iter().for_each(Result::unwrap);
    });
}

fn make_file(path: &Path) -> io::Result<()> {
    fs::File::create_new(path).map(drop)
}

/// The caller has made the file itself, or gets this error.
fn require_own_or(opened: io::Result<fs::File>, errno: i32) {
    match opened {
        Ok(file) => assert_eq!(file.metadata().unwrap().uid(), NOBODY),
        Err(error) => assert_eq!(error.raw_os_error(), Some(errno), "{error}"),
    }
}

#[test]
fn a_file_that_its_access_control_list_allows_is_opened() {
    race(&format!("u:{NOBODY}:rw,g::-,o::-"), make_file, |opened| drop(opened.unwrap()));
}

#[test]
fn a_file_that_its_access_control_list_forbids_is_refused() {
    race(&format!("u:{NOBODY}:r,g::rw,o::rw"), make_file, |it| require_own_or(it, libc::EACCES));
}

#[test]
fn a_create_that_meets_a_directory_is_refused() {
    race("o::rwx", |path| fs::create_dir(path), |it| require_own_or(it, libc::EISDIR));
}

/// `CREATE` can be answered only with a regular file.
#[test]
fn a_symbolic_link_is_followed() {
    race("o::rwx", |path| symlink("target", path), |opened| drop(opened.unwrap()));
}

#[test]
fn a_symbolic_link_is_followed_by_openat2() {
    let open = |path: &Path| {
        let (flags, mode) = (OFlags::CREATE | OFlags::WRONLY, Mode::from(0o666));
        Ok(openat2(CWD, path, flags, mode, ResolveFlags::empty())?.into())
    };
    race_of(open, "o::rwx", |path| symlink("target", path), |opened| drop(opened.unwrap()));
}

#[test]
fn a_symbolic_link_is_followed_by_creat() {
    let open = |path: &Path| {
        let path = CString::new(path.as_os_str().as_bytes())?;
        // SAFETY: the path outlives the call, and the descriptor is new.
        unsafe {
            match libc::creat(path.as_ptr(), 0o666) {
                fd @ 0.. => Ok(fs::File::from_raw_fd(fd)),
                _ => Err(io::Error::last_os_error()),
            }
        }
    };
    race_of(open, "o::rwx", |path| symlink("target", path), |opened| drop(opened.unwrap()));
}
