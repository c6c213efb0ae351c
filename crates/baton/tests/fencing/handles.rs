//! What a descriptor can still do after its node's lease has ended.

use std::{
    fs::{self, File},
    io::{Read, Write},
    os::unix::fs::FileExt,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};

use crate::{
    SOON,
    common::{is_linux_before, within},
    farm::Farm,
    rig::{Mapping, end_lease, is_eio, open},
};

/// After this long without a change, a file is read through the page cache.
const QUIET_AFTER: Duration = Duration::from_secs(6);

#[test]
fn a_fenced_descriptor_cannot_truncate() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("frame"));
    let old = open(&here);
    end_lease(&farm);
    fs::write(&there, "saved").unwrap();
    assert!(is_eio(old.set_len(0)));
    assert_eq!(fs::read(&there).unwrap(), b"saved");
}

#[test]
fn a_fenced_mappings_stores_are_neither_saved_nor_served_through_another_descriptor() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("table"));
    fs::write(&there, "old").unwrap();
    let old = Mapping::writable(&open(&here));
    end_lease(&farm);
    open(&there).write_all_at(b"new", 0).unwrap();
    thread::sleep(QUIET_AFTER);

    let (reader, other) = (File::open(&here).unwrap(), Mapping::writable(&open(&here)));
    let read = || {
        let mut bytes = [0; 3];
        reader.read_exact_at(&mut bytes, 0).map(|()| bytes).unwrap()
    };
    assert_eq!(&read(), b"new");
    let _may_be_refused = other.load();
    assert!(old.store(b"bad").and_then(|()| old.sync()).is_err());
    assert_eq!((&read(), &fs::read(&there).unwrap()[..]), (b"new", &b"new"[..]));

    drop(old);
    assert_eq!(&within(SOON, || other.load().ok()), b"new");
}

/// A program that has a shared lock on the file, as `old`. It is a process of its own, or the test could open
/// nothing once that lock is lost.
struct LockedReader(Child);

impl LockedReader {
    fn start(path: &Path) -> Self {
        let program = "import errno, fcntl, os, struct, sys
old, sink = os.open(sys.argv[1], os.O_RDONLY), os.pipe()[1]
fcntl.fcntl(old, fcntl.F_OFD_SETLK, struct.pack('hhqqq', fcntl.F_RDLCK, 0, 0, 0, 0))
print(flush=True)
for call in sys.stdin:
    try: print(eval(call))
    except OSError as error: print(errno.errorcode[error.errno])";
        let mut command = Command::new("python3");
        command.args(["-c", program]).arg(path).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        child.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        Self(child)
    }

    /// What each of these calls gives.
    fn finish(mut self, calls: &[&str]) -> Vec<String> {
        self.0.stdin.as_mut().unwrap().write_all(calls.join("\n").as_bytes()).unwrap();
        let said = String::from_utf8(self.0.wait_with_output().unwrap().stdout).unwrap();
        said.lines().map(String::from).collect()
    }
}

#[test]
fn a_reader_that_has_lost_its_lock_cannot_read_on_from_anothers_pages() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("table"));
    fs::write(&there, "old").unwrap();
    thread::sleep(QUIET_AFTER);
    let old = LockedReader::start(&here);
    end_lease(&farm);
    open(&there).write_all_at(b"new", 0).unwrap();
    thread::sleep(QUIET_AFTER);

    assert_eq!(fs::read(&here).unwrap(), b"new");
    assert_eq!(old.finish(&["os.pread(old, 3, 0)"]), ["EIO"]);
}

#[test]
fn a_reader_that_has_lost_its_lock_is_not_given_the_next_holders_end_of_file() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node));
    fs::write(there.join("list"), [1; 1000]).unwrap();
    fs::write(there.join("empty"), "").unwrap();
    thread::sleep(QUIET_AFTER);
    let [list, empty] = ["list", "empty"].map(|name| LockedReader::start(&here.join(name)));
    end_lease(&farm);
    fs::write(there.join("list"), "new").unwrap();
    thread::sleep(QUIET_AFTER);
    // Attributes that are in demand would get a lifetime.
    for _ in 0..100 {
        assert_eq!(fs::read(here.join("list")).unwrap(), b"new");
        assert_eq!(fs::read(here.join("empty")).unwrap(), b"");
    }

    let at_gate = if is_linux_before([6, 14]) { "EPERM" } else { "EIO" };
    let calls = ["os.pread(old, 9, 500)", "os.sendfile(sink, old, 500, 9)"];
    assert_eq!(list.finish(&calls), ["EIO", at_gate]);
    assert_eq!(empty.finish(&["os.read(old, 1)"]), ["EIO"]);
}
