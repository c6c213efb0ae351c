//! A gateway's mount, used as the kernel's NFS server uses it: by file handles. `packaging/tests` has that server itself.

#[path = "../common/mod.rs"]
mod common;
mod failures;
mod handles;
mod sharing;

use std::{
    ffi::CString,
    fs::{self, File},
    io::{self, IoSlice},
    os::{
        fd::{AsRawFd, FromRawFd},
        unix::{ffi::OsStrExt, fs::FileExt},
    },
    path::Path,
};

use common::{Cluster, REFUSED};
use rustix::{
    fs::{FlockOperation, flock},
    io::{ReadWriteFlags, pwritev2},
};

const FARM: usize = 0;
const GATEWAY: usize = 5;
const SECOND: usize = 6;

/// The farm's one mount, and a workstation that exports each of these directories.
fn cluster_exporting(directories: &[&str]) -> Cluster {
    let cluster = Cluster::up_with(&["--mounts", "1"]);
    for (node, directory) in (GATEWAY..).zip(directories) {
        fs::create_dir_all(cluster.mount(FARM).join(&directory[1..])).unwrap();
        cluster.dev("add", &["--workstations"]);
        cluster.sh(&format!("sed -i '1i export = \"{directory}\"' conf/{node}/node.toml"));
        restart(&cluster, node);
    }
    cluster
}

/// A stop and a start, which make a new mount.
fn restart(cluster: &Cluster, node: usize) {
    cluster.sh(&format!(
        "kill {pid}; tail --pid {pid} --sleep-interval 0.05 -f /dev/null; baton dev restart . {node}",
        pid = cluster.pid(node)
    ));
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(C)]
struct Handle {
    len: u32,
    kind: i32,
    /// The two halves of the kernel's id, and a generation.
    words: [u32; 3],
}

impl Handle {
    fn of(path: &Path) -> Self {
        let (mut handle, mut mount) = (Self { len: 12, kind: 0, words: [0; 3] }, 0);
        let path = CString::new(path.as_os_str().as_bytes()).unwrap();
        // SAFETY: the handle has the room that it claims.
        let outcome = unsafe {
            let (call, from) = (libc::SYS_name_to_handle_at, libc::AT_FDCWD);
            libc::syscall(call, from, path.as_ptr(), &raw mut handle, &raw mut mount, 0)
        };
        assert_eq!(outcome, 0, "{}", io::Error::last_os_error());
        handle
    }

    fn open(self, mount: &Path) -> io::Result<File> {
        let mount = File::open(mount)?;
        // SAFETY: the call only reads the handle, and nothing else owns the descriptor that it gives.
        unsafe {
            let flags = libc::O_RDONLY | libc::O_CLOEXEC;
            match libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), &self, flags) {
                -1 => Err(io::Error::last_os_error()),
                fd => Ok(File::from_raw_fd(fd as i32)),
            }
        }
    }

    fn is_stale(self, mount: &Path) -> bool {
        self.open(mount).and_then(|it| it.metadata()).is_err_and(|it| has(it, libc::ESTALE))
    }
}

fn has(error: io::Error, number: i32) -> bool {
    error.raw_os_error() == Some(number)
}

fn open_to_write(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

fn start_of(file: &File) -> io::Result<String> {
    let mut bytes = [0; 16];
    file.read_at(&mut bytes, 0).map(|len| String::from_utf8_lossy(&bytes[..len]).into())
}

fn try_lock(file: &File) -> bool {
    flock(file, FlockOperation::NonBlockingLockExclusive).is_ok()
}

#[test]
fn pjdfstest_passes_on_a_gateway() {
    let settings = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/conformance/pjdfstest.toml");
    let report = cluster_exporting(&["/show"]).sh(&format!(
        "mkdir mnt/5/suite elsewhere
         pjdfstest -c {settings} -p $PWD/mnt/5/suite -s $PWD/elsewhere"
    ));
    assert!(report.contains(" 0 failed"), "{report}");
}

#[test]
fn a_rewrite_shows_though_it_keeps_the_size_and_time() {
    let cluster = cluster_exporting(&["/"]);
    let writer = open_to_write(&cluster.mount(FARM).join("plate"));
    let time = writer.metadata().unwrap().modified().unwrap();
    let rewrite = |text: &str| {
        writer.write_all_at(text.as_bytes(), 0).and_then(|()| writer.set_modified(time)).unwrap();
        writer.sync_all().unwrap();
    };
    let path = cluster.mount(GATEWAY).join("plate");
    rewrite("one");
    let reader = File::open(path).unwrap();
    // A program's other reads go past the page cache, and the NFS server's do not.
    let map = |flags| {
        // SAFETY: it makes a new mapping, which is never unmapped.
        unsafe {
            libc::mmap(std::ptr::null_mut(), 3, libc::PROT_READ, flags, reader.as_raw_fd(), 0)
        }
    };
    assert_eq!(map(libc::MAP_SHARED), libc::MAP_FAILED);
    let page = map(libc::MAP_PRIVATE).cast::<[u8; 3]>();
    // SAFETY: the file has these bytes throughout.
    let cached = || reader.metadata().map(|_| unsafe { page.read_volatile() }).unwrap();
    assert_eq!(&cached(), b"one");
    rewrite("two");
    assert_eq!(&cached(), b"two");
    cluster.dev("reload", &["5"]);
    rewrite("six");
    assert_eq!(&cached(), b"six");
    rewrite("ten");
    assert!(try_lock(&reader));
    // SAFETY: as above.
    assert_eq!(&unsafe { page.read_volatile() }, b"ten");
}

#[test]
fn an_append_by_a_flag_of_the_call_overwrites_nothing() {
    let cluster = cluster_exporting(&["/"]);
    let log = open_to_write(&cluster.mount(GATEWAY).join("log"));
    for _ in 0..3 {
        cluster.sh("printf farm, >>mnt/0/log");
        pwritev2(&log, &[IoSlice::new(b"here,")], 0, ReadWriteFlags::APPEND).unwrap();
    }
    assert_eq!(cluster.sh("cat mnt/0/log"), "farm,here,".repeat(3));
    // A plain write at the kernel's end stays where it is.
    let end = log.metadata().unwrap().len();
    cluster.sh("printf farm, >>mnt/0/log");
    log.write_all_at(b"F", end).unwrap();
    assert_eq!(cluster.sh("tail -c 10 mnt/0/log"), "here,Farm,");
}

#[test]
fn only_one_of_the_renames_that_race_for_a_file_succeeds() {
    const ROUNDS: u32 = 300;
    let cluster = cluster_exporting(&["/", "/"]);
    let [from, to] = ["queued", "taken"];
    for round in 0..ROUNDS {
        File::create(cluster.mount(FARM).join(from)).unwrap();
        let rename =
            |node| fs::rename(cluster.mount(node).join(from), cluster.mount(node).join(to));
        let outcomes = std::thread::scope(|scope| {
            let rivals = [GATEWAY, SECOND].map(|node| scope.spawn(move || rename(node)));
            [rename(FARM)]
                .into_iter()
                .chain(rivals.map(|it| it.join().unwrap()))
                .collect::<Vec<_>>()
        });
        assert_eq!(outcomes.iter().flatten().count(), 1, "round {round}: {outcomes:?}");
    }
}

#[test]
fn a_long_listing_has_each_name_once() {
    cluster_exporting(&["/"]).sh("seq -f mnt/0/frame-%04g.exr 1500 | xargs -P 8 -n 200 touch
         diff <(ls -a mnt/0) <(ls -a mnt/5)");
}

#[test]
fn a_gateway_keeps_to_quotas_and_access_control_lists() {
    cluster_exporting(&["/show"]).sh(&format!(
        "{REFUSED}
         as() {{ setpriv --reuid $1 --regid $1 --groups 5000 \"${{@:2}}\"; }}
         mkdir -m 700 mnt/5/shots
         refused 'Permission denied' as 6001 touch mnt/5/shots/a
         setfacl -m g:5000:rwx mnt/0/show/shots
         as 6001 touch mnt/5/shots/a
         refused 'not permitted' as 6002 chmod 777 mnt/5/shots/a
         setfacl -m u:6001:--- mnt/0/show/shots
         refused 'Permission denied' as 6001 rm mnt/5/shots/a
         baton quota set mnt/0/show --bytes 2M
         refused 'quota exceeded' dd if=/dev/urandom of=mnt/5/plate bs=1M count=64"
    ));
}

#[test]
fn an_export_that_cannot_be_served_is_refused_with_the_cause() {
    cluster_exporting(&["/show"]).sh(&format!(
        "{REFUSED}
         sed -i 's|^export = .*|export = \"/shows/dune\"|' conf/5/node.toml
         refused 'takes a stop' baton dev reload . 5
         refused 'cannot export /shows/dune of the tree: there is no \"shows\"' baton dev restart . 5"
    ));
}
