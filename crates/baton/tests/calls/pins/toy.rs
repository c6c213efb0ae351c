//! Another file system, which keeps each direct read or write unanswered, and so its buffer pinned.

use std::{
    ffi::CString,
    fs::{self, File},
    io::{Read, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    ptr::null_mut,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::Duration,
};

use rustix::{
    mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap},
    mount::{MountFlags, UnmountFlags, mount, unmount},
};

use super::PAGE;

/// What each read gets.
pub const MARK: [u8; 8] = *b"arrived!";
/// The most that one request moves.
pub const REQUEST_MAX: usize = 1 << 20;

const LOOKUP: u32 = 1;
const FORGET: u32 = 2;
const GETATTR: u32 = 3;
const OPEN: u32 = 14;
const READ: u32 = 15;
const WRITE: u32 = 16;
const INIT: u32 = 26;
const BATCH_FORGET: u32 = 42;

pub struct Toy {
    path: PathBuf,
    device: Arc<File>,
    /// The unique number of each read or write.
    held: mpsc::Receiver<u64>,
    names: std::cell::Cell<u32>,
}

/// A call that has pinned its buffer.
pub struct Held {
    device: Arc<File>,
    unique: u64,
    answer: Vec<u8>,
    caller: JoinHandle<()>,
}

impl Toy {
    pub fn mount(parent: &Path) -> Self {
        let path = parent.join("toy");
        fs::create_dir(&path).unwrap();
        let device = Arc::new(File::options().read(true).write(true).open("/dev/fuse").unwrap());
        let options = format!("fd={},rootmode=40000,user_id=0,group_id=0", device.as_raw_fd());
        let options = CString::new(options).unwrap();
        mount("toy", &path, "fuse", MountFlags::empty(), options.as_c_str()).unwrap();
        let ((hold, held), server) = (mpsc::channel(), device.clone());
        thread::spawn(move || serve(&server, &hold));
        Self { path, device, held, names: Default::default() }
    }

    /// Starts reading the [`MARK`] to this address.
    pub fn read_to(&self, address: usize) -> Held {
        self.hold(MARK.into(), move |file| {
            // SAFETY: only the kernel uses the address, and it checks it.
            let count = unsafe { libc::pread(file.as_raw_fd(), address as _, MARK.len(), 0) };
            assert_eq!(count, MARK.len() as isize);
        })
    }

    /// Reads the [`MARK`] and a zero to this address. It calls `when_pinned` first, and `when_filled` once the
    /// mark is there but the page has yet to be dirtied. A disk's read returns in that state.
    pub fn read_in_stages(
        &self,
        address: usize,
        when_pinned: impl FnOnce(),
        when_filled: impl FnOnce(),
    ) {
        let read = self.hold(Vec::new(), move |file| {
            // SAFETY: only the kernel uses the address, and it checks it.
            unsafe { libc::pread(file.as_raw_fd(), address as _, MARK.len() + 1, 0) };
        });
        when_pinned();
        // The reply's last byte comes from a page of this file system, whose read is held in its turn.
        let (device, unique) = (self.device.clone(), read.unique);
        let answering = self.hold(vec![0; PAGE], move |file| {
            let start =
                [&words(&[17 + MARK.len() as u32, 0]), &unique.to_le_bytes()[..], &MARK].concat();
            // SAFETY: the kernel picks the address, and only the kernel uses it.
            unsafe {
                let page =
                    mmap(null_mut(), PAGE, ProtFlags::READ, MapFlags::PRIVATE, file, 0).unwrap();
                madvise(page, PAGE, Advice::Random).unwrap();
                let parts = [(start.as_ptr() as _, start.len()), (page, 1)];
                let parts = parts.map(|(iov_base, iov_len)| libc::iovec { iov_base, iov_len });
                assert_eq!(
                    libc::writev(device.as_raw_fd(), parts.as_ptr(), 2),
                    start.len() as isize + 1
                );
                munmap(page, PAGE).unwrap();
            }
        });
        when_filled();
        answering.finish();
        read.caller.join().unwrap();
    }

    /// Starts writing these bytes out.
    pub fn write_from(&self, bytes: &'static [u8]) -> Held {
        let answer = words(&[bytes.len() as u32, 0]);
        self.hold(answer, |file| assert_eq!(file.write_at(bytes, 0).unwrap(), bytes.len()))
    }

    fn hold(&self, answer: Vec<u8>, call: impl FnOnce(&File) + Send + 'static) -> Held {
        // A write has its file's lock, so each call has a file of its own.
        let name = self.names.replace(self.names.get() + 1).to_string();
        let file = File::options().read(true).write(true).open(self.path.join(name)).unwrap();
        let caller = thread::spawn(move || call(&file));
        let unique = self.held.recv_timeout(Duration::from_secs(60)).unwrap();
        Held { device: self.device.clone(), unique, answer, caller }
    }
}

impl Drop for Toy {
    fn drop(&mut self) {
        let _ = unmount(&self.path, UnmountFlags::FORCE | UnmountFlags::DETACH);
    }
}

impl Held {
    /// Lets the call end, and waits for that.
    pub fn finish(self) {
        reply(&self.device, self.unique, 0, &self.answer);
        self.caller.join().unwrap();
    }
}

fn serve(mut device: &File, hold: &mpsc::Sender<u64>) {
    const MAX_PAGES: u32 = 1 << 22;
    const DIRECT_IO: u32 = 1;
    let attr = |node: u32| {
        let mode = if node == 1 { libc::S_IFDIR } else { libc::S_IFREG } | 0o755;
        words(&[&[node, 0, REQUEST_MAX as u32][..], &[0; 12], &[mode, 1, 0, 0, 0, 0, 0]].concat())
    };
    let mut request = vec![0; 2 * REQUEST_MAX];
    while let Ok(len) = device.read(&mut request) {
        let word = |at: usize| u32::from_le_bytes(request[at..at + 4].try_into().unwrap());
        let unique = u64::from_le_bytes(request[8..16].try_into().unwrap());
        let answer = match word(4) {
            INIT => {
                let start = [7, 31, 0, MAX_PAGES, 0, REQUEST_MAX as u32, 0, 256];
                words(&[start, [0; 8]].concat())
            }
            LOOKUP => {
                let node =
                    2 + str::from_utf8(&request[40..len - 1]).unwrap().parse::<u32>().unwrap();
                [words(&[node]), vec![0; 36], attr(node)].concat()
            }
            GETATTR => [vec![0; 16], attr(word(16))].concat(),
            OPEN => words(&[0, 0, DIRECT_IO, 0]),
            READ | WRITE => {
                let _ = hold.send(unique);
                continue;
            }
            FORGET | BATCH_FORGET => continue,
            _ => {
                reply(device, unique, -libc::ENOSYS, &[]);
                continue;
            }
        };
        reply(device, unique, 0, &answer);
    }
}

fn reply(mut device: &File, unique: u64, error: i32, body: &[u8]) {
    let header = words(&[16 + body.len() as u32, error as u32]);
    let _unmounted = device.write(&[&header, &unique.to_le_bytes()[..], body].concat());
}

fn words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}
