//! Direct I/O whose buffer is a shared mapping, and whose pages are purged meanwhile (K4).

mod foreign;
mod retrievals;
mod toy;

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    ptr, thread,
    time::Duration,
};

use rustix::mm::{MapFlags, MsyncFlags, ProtFlags, mmap, msync, munmap};

use crate::{Blind, Cluster, common::signals::signal, rings::Ring, within};

const PAGE: usize = 4096;
const WORD: usize = 8;

fn updater(path: &Path) -> File {
    File::options().read(true).write(true).open(path).unwrap()
}

/// A shared mapping that can be stored into.
struct Mapping {
    address: usize,
    len: usize,
}

impl Mapping {
    fn new(file: &File, len: usize) -> Self {
        let both = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel picks the address.
        let start = unsafe { mmap(ptr::null_mut(), len, both, MapFlags::SHARED, file, 0) }.unwrap();
        Self { address: start.expose_provenance(), len }
    }

    /// Do not use them once the mapping has gone.
    fn bytes(&self) -> &'static mut [u8] {
        // SAFETY: the tests heed that, and no two threads use the same bytes.
        unsafe { std::slice::from_raw_parts_mut(self.address as _, self.len) }
    }

    fn sync(&self) -> io::Result<()> {
        // SAFETY: it changes nothing in this process.
        Ok(unsafe { msync(self.address as _, self.len, MsyncFlags::SYNC) }?)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers to it any more.
        unsafe { munmap(self.address as _, self.len) }.unwrap();
    }
}

/// Reads a word into a mapping on node 1, whose page is purged while the read waits.
fn read_across_a_purge(
    cluster: &Cluster,
    read: impl Fn(&File, &mut [u8]) -> io::Result<usize> + Sync,
) {
    let path = |node, name: &str| cluster.mount(node).join(name);
    let open = |node, name| updater(&path(node, name));
    ["source", "target"].iter().for_each(|name| fs::write(path(1, name), [0; PAGE]).unwrap());
    let (source, target) = (open(1, "source"), open(1, "target"));
    let purger = File::options().write(true).open(path(1, "target")).unwrap();
    let mapping = Mapping::new(&target, PAGE);
    let (buffer, save) = (&mut mapping.bytes()[..WORD], || mapping.sync().unwrap());
    buffer.fill(2);
    save();

    // The read waits for the node that has buffered this.
    let (holder, daemon) = (open(4, "source"), cluster.pid(4));
    holder.write_all_at(&[1; PAGE], 0).unwrap();
    signal(daemon, libc::SIGSTOP);
    thread::scope(|scope| {
        scope.spawn(|| {
            while let Err(error) = read(&source, buffer) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted);
            }
        });
        thread::sleep(Duration::from_millis(200));
        // This purges the page.
        purger.write_all_at(&[1], 2 * WORD as u64).unwrap();
        signal(daemon, libc::SIGCONT);
    });
    save();
    assert_eq!(fs::read(path(2, "target")).unwrap()[..WORD], [1; WORD]);
}

/// An open bug: the read has pinned the page that has gone.
#[test]
fn a_read_into_a_mapping_need_not_be_made_again_after_a_purge() {
    let read = |file: &File, buffer: &mut [u8]| file.read_at(buffer, 0).map_err(io::Error::other);
    read_across_a_purge(&Cluster::up(), read);
}

#[test]
fn a_rings_read_into_a_mapping_outlasts_a_purge() {
    let ring = std::sync::OnceLock::new();
    read_across_a_purge(&Cluster::up(), |file, buffer| {
        match ring.get_or_init(|| Ring::holding(file)) {
            Ok(ring) => ring.read(buffer, 0),
            Err(_) => file.read_at(buffer, 0),
        }
    });
}

#[test]
fn a_hidden_callers_read_into_a_mapping_outlasts_a_purge() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    read_across_a_purge(&cluster, |file, buffer| file.read_at(buffer, 0));
}

/// Before Linux 6.6 the others go through the page cache, and so pin nothing.
#[test]
fn a_read_with_o_direct_into_a_mapping_outlasts_a_purge() {
    read_across_a_purge(&Cluster::up(), |file, buffer| {
        rustix::fs::fcntl_setfl(file, rustix::fs::OFlags::DIRECT)?;
        file.read_at(buffer, 0)
    });
}

/// The kernel would turn a refusal of a later piece into a short count.
#[test]
fn a_direct_read_into_ordinary_memory_is_not_cut_short() {
    const LEN: usize = 32 << 20;
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    let path = |name: &str| cluster.mount(1).join(name);
    let open = |name| updater(&path(name));
    fs::write(path("source"), vec![1; LEN]).unwrap();
    fs::write(path("other"), [0; PAGE]).unwrap();
    let (source, other) = (open("source"), open("other"));
    let mapping = Mapping::new(&other, PAGE);
    let counts = thread::scope(|scope| {
        let read = |_| source.read_at(&mut vec![0; LEN], 0).ok();
        let reader = scope.spawn(move || Vec::from_iter((0..50).filter_map(read)));
        while !reader.is_finished() {
            // SAFETY: it is within the mapping.
            unsafe { mapping.bytes().as_mut_ptr().write_volatile(1) };
            other.write_all_at(&[1], WORD as u64).unwrap();
            thread::sleep(Duration::from_millis(10));
        }
        reader.join().unwrap()
    });
    assert!(counts.iter().all(|count| *count == LEN), "{counts:?}");
}

/// Purges by the kernel itself fall before the reply, and between that and the caller's waking.
#[test]
fn reads_into_a_mapping_and_writes_from_it_outlast_further_mappings() {
    const PIECE: usize = 64 * PAGE;
    const LEN: usize = 16 * PIECE;
    let cluster = Cluster::up();
    let path = |node, name: &str| cluster.mount(node).join(name);
    let bytes = Vec::from_iter((0..LEN).map(|at| (at % 251) as u8 + 1));
    fs::write(path(1, "source"), &bytes).unwrap();
    File::create(path(1, "target")).unwrap().set_len(LEN as u64).unwrap();
    let (source, target) = (updater(&path(1, "source")), updater(&path(1, "target")));
    let mapping = Mapping::new(&target, LEN);
    // A `munmap` would clean the pinned pages, and then a purge just after a reply does lose its bytes.
    let mut others = Vec::new();
    thread::scope(|scope| {
        let copier = scope.spawn(|| {
            for (piece, at) in mapping.bytes().chunks_mut(PIECE).zip((0..).step_by(PIECE)) {
                for _ in 0..20 {
                    piece.fill(0);
                    source.read_exact_at(piece, at).unwrap();
                    source.write_all_at(piece, at).unwrap();
                }
            }
        });
        for _ in (0..300).take_while(|_| !copier.is_finished()) {
            others.push(Mapping::new(&target, PAGE));
            thread::sleep(Duration::from_millis(1));
        }
    });
    mapping.sync().unwrap();
    assert!(fs::read(path(2, "target")).unwrap() == bytes);
}

/// Has the kernel refuse `bpf` to this thread, and to whatever it starts.
fn forbid_bpf() {
    let step = |code: u32, jf, k| libc::sock_filter { code: code as u16, jt: 0, jf, k };
    let mut filter = [
        step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        step(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_bpf as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32),
        step(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
    // SAFETY: the kernel copies the filter.
    assert_eq!(
        unsafe { libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER, &program) },
        0
    );
}

#[test]
fn only_a_trial_node_mounts_without_bpf_and_the_status_shows_it() {
    forbid_bpf();
    let cluster = Cluster::up();
    let warning = "Nodes 0, 1, 2, 3, 4: no eBPF tracepoints (Operation not permitted";
    for command in ["baton status || true", "baton status --json || true"] {
        within(Duration::from_secs(60), || cluster.sh(command).contains(warning).then_some(()));
    }
    let complaint = cluster.sh(r#"baton dev kill . 1; umount -l mnt/1
        unset BATON_TRIAL
        if timeout 60 baton node --config conf/1/node.toml 2>&1; then exit 1; fi
        if grep " $PWD/mnt/1 .* fuse.baton " /proc/self/mountinfo; then exit 1; fi"#);
    assert!(complaint.contains("cannot mount the tree"), "{complaint}");
    assert!(complaint.contains("the right to use `bpf`"), "{complaint}");
}
