//! A long job that holds one of everything that a program can hold on a mount.

use std::{
    fs::{self, File, ReadDir},
    io::{self, BufRead, BufReader, Write},
    os::{fd::AsRawFd, unix::fs::FileExt},
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    ptr,
};

use crate::common::{
    Cluster,
    jam::{Listing, path_of},
};

const NAMES: usize = 40;
/// Too large to travel inside a commit, so each takes a chunk's name.
const SCANLINE: usize = 100_000;

pub fn open(path: &Path) -> File {
    File::options().read(true).write(true).create(true).truncate(false).open(path).unwrap()
}

/// Locks the whole file, exclusively.
pub fn lock(file: &File, command: i32) -> io::Result<()> {
    let l_type = libc::F_WRLCK as _;
    let range = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
    // SAFETY: the structure outlives the call.
    match unsafe { libc::fcntl(file.as_raw_fd(), command, &range) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// The first byte of a file, mapped.
pub struct Mapping(*mut u8);

impl Mapping {
    pub fn new(file: &File, access: i32) -> Self {
        let fd = file.as_raw_fd();
        // SAFETY: the kernel picks the address.
        let address = unsafe { libc::mmap(ptr::null_mut(), 1, access, libc::MAP_SHARED, fd, 0) };
        assert_ne!(address, libc::MAP_FAILED);
        Self(address.cast())
    }

    pub fn get(&self) -> u8 {
        // SAFETY: the file has that byte.
        unsafe { self.0.read_volatile() }
    }

    fn set(&self, byte: u8) {
        // SAFETY: as above, and it is only called on a writable mapping.
        unsafe { self.0.write_volatile(byte) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing refers into the mapping.
        unsafe { libc::munmap(self.0.cast(), 1) };
    }
}

/// Has another node move `first` to `shot`, which here gets an id of the daemon's own making. That takes
/// a move which this mount cannot follow before the new name is opened.
pub fn move_to_fresh_id(here: &Path, there: &Path) {
    ["jam/listed", "jam/other"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
    let old = File::open(here.join("first")).unwrap();
    let jam = Listing::with_rename(here.join("jam/other"), &here.join("jam/listed"));
    fs::create_dir(there.join("aside")).unwrap();
    fs::rename(there.join("first"), there.join("aside/first")).unwrap();
    let fresh = File::open(here.join("aside/first")).unwrap();
    drop(jam);
    fs::rename(there.join("aside/first"), there.join("shot")).unwrap();
    let is_shot = |dir| path_of(dir).ends_with("shot");
    assert!(is_shot(&fresh) && !is_shot(&old), "the directory has not got a fresh id");
    ["jam", "aside"].iter().for_each(|it| fs::remove_dir_all(there.join(it)).unwrap());
}

/// A shell that stays in a directory.
pub struct Shell(Child);

impl Shell {
    pub fn start(dir: &Path) -> Self {
        let mut shell = Command::new("bash");
        shell.current_dir(dir).stdin(Stdio::piped()).stdout(Stdio::piped());
        Self(shell.spawn().unwrap())
    }

    /// Gives the command's one line of output.
    pub fn run(&mut self, command: &str) -> String {
        writeln!(self.0.stdin.as_ref().unwrap(), "echo $({command} 2>&1)").unwrap();
        BufReader::new(self.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap()
    }
}

impl Drop for Shell {
    fn drop(&mut self) {
        let _ = self.0.wait();
    }
}

pub struct Frame {
    /// Its directory, on its own node and on another.
    here: PathBuf,
    there: PathBuf,
    step: u8,
    image: File,
    log: File,
    scratch: File,
    scene: File,
    texture: Mapping,
    canvas: (File, Mapping),
    /// With an `fcntl` lock, a lock of the open file description, and an `flock`.
    locked: [File; 3],
    listing: ReadDir,
    shell: Shell,
}

impl Frame {
    pub fn begin(cluster: &Cluster, node: usize) -> Self {
        let [here, there] =
            [node, (node + 1) % 5].map(|at| cluster.mount(at).join(format!("frame-{node}")));
        fs::create_dir_all(there.join("first/cwd")).unwrap();
        for name in (0..NAMES)
            .map(|n| format!("first/{n}"))
            .chain(["scene", "texture", "canvas"].map(Into::into))
        {
            fs::write(there.join(name), [0]).unwrap();
        }
        move_to_fresh_id(&here, &there);

        let locked = ["process", "description", "flock"].map(|name| open(&here.join(name)));
        lock(&locked[0], libc::F_SETLK).unwrap();
        lock(&locked[1], libc::F_OFD_SETLK).unwrap();
        locked[2].lock().unwrap();
        let canvas = open(&here.join("canvas"));
        let painted = Mapping::new(&canvas, libc::PROT_READ | libc::PROT_WRITE);
        let mut frame = Self {
            step: 0,
            image: open(&here.join("image")),
            log: File::options().append(true).create(true).open(here.join("log")).unwrap(),
            scratch: open(&here.join("scratch")),
            scene: File::open(here.join("scene")).unwrap(),
            texture: Mapping::new(&File::open(here.join("texture")).unwrap(), libc::PROT_READ),
            canvas: (canvas, painted),
            locked,
            listing: fs::read_dir(here.join("shot")).unwrap(),
            shell: Shell::start(&here.join("shot/cwd")),
            here,
            there,
        };
        fs::remove_file(frame.there.join("scratch")).unwrap();
        frame.leave_work_unsaved();
        frame
    }

    /// Checks that everything still works, and does some more.
    pub fn go_on(&mut self) {
        let step = self.step;
        assert_eq!(first_byte(&self.scratch), step);
        assert_eq!(self.canvas.1.get(), step);
        assert_eq!(self.held_locks(), [true; 3]);
        let expected = format!("{}/shot/cwd", self.here.display());
        fs::metadata(&expected).unwrap();
        assert_eq!(self.shell.run("touch ../cwd/made && /bin/pwd -P"), expected);

        // What was cached before the restart must still be recalled.
        for name in ["scene", "texture"] {
            open(&self.there.join(name)).write_all_at(&[step, step], 0).unwrap();
        }
        assert_eq!((first_byte(&self.scene), self.scene.metadata().unwrap().len()), (step, 2));
        crate::within(crate::SOON, || (self.texture.get() == step).then_some(()));
        self.leave_work_unsaved();
    }

    fn leave_work_unsaved(&mut self) {
        self.step += 1;
        self.image.write_all(&[self.step; SCANLINE]).unwrap();
        self.log.write_all(&[self.step]).unwrap();
        self.scratch.write_all_at(&[self.step], 0).unwrap();
        self.canvas.1.set(self.step);
        assert!(first_byte(&self.scene) < self.step && self.texture.get() < self.step);
    }

    pub fn finish(mut self) {
        let steps: Vec<u8> = (1..=self.step).collect();
        for file in [&self.image, &self.log, &self.canvas.0] {
            file.sync_all().unwrap();
        }
        let image: Vec<_> = steps.iter().flat_map(|step| [*step; SCANLINE]).collect();
        assert!(fs::read(self.there.join("image")).unwrap() == image);
        assert_eq!(fs::read(self.there.join("log")).unwrap(), steps);
        assert_eq!(fs::read(self.there.join("canvas")).unwrap(), [self.step]);
        assert_eq!(self.listing.by_ref().map(Result::unwrap).count(), NAMES + 1);

        // Closing must still release the locks.
        self.locked = [(); 3].map(|()| File::open("/dev/null").unwrap());
        crate::within(crate::SOON, || (self.held_locks() == [false; 3]).then_some(()));
    }

    fn held_locks(&self) -> [bool; 3] {
        let [process, description, flock] =
            ["process", "description", "flock"].map(|name| open(&self.there.join(name)));
        let is_held = |file| lock(file, libc::F_OFD_SETLK).is_err();
        [is_held(&process), is_held(&description), flock.try_lock().is_err()]
    }
}

pub fn first_byte(file: &File) -> u8 {
    let mut byte = [0];
    file.read_exact_at(&mut byte, 0).unwrap();
    byte[0]
}
