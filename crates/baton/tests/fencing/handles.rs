//! What a descriptor can still do after its node's lease has ended.

use std::{
    fs::{self, File},
    io::Read,
    os::unix::fs::FileExt,
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use crate::{
    SOON,
    common::within,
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

#[test]
fn a_reader_that_has_lost_its_lock_cannot_read_on_from_anothers_pages() {
    let farm = Farm::up();
    let [here, there] = [0, 1].map(|node| farm.mount(node).join("table"));
    fs::write(&there, "old").unwrap();
    thread::sleep(QUIET_AFTER);
    // It is a process of its own, or the other reader could not open the file.
    let program = "import errno, fcntl, os, struct, sys
old = os.open(sys.argv[1], os.O_RDONLY)
fcntl.fcntl(old, fcntl.F_OFD_SETLK, struct.pack('hhqqq', fcntl.F_RDLCK, 0, 0, 0, 0))
print(flush=True); sys.stdin.read()
try: print(os.pread(old, 3, 0))
except OSError as error: print(errno.errorcode[error.errno])";
    let mut old = Command::new("python3");
    old.args(["-c", program]).arg(&here).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut old = old.spawn().unwrap();
    old.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    end_lease(&farm);
    open(&there).write_all_at(b"new", 0).unwrap();
    thread::sleep(QUIET_AFTER);

    assert_eq!(fs::read(&here).unwrap(), b"new");
    assert_eq!(String::from_utf8_lossy(&old.wait_with_output().unwrap().stdout), "EIO\n");
}
