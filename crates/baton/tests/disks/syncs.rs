//! What the real kernel keeps in its page cache after a sync has failed.

use std::{fs, process::Command, ptr};

use baton_host::Disk;
use baton_os::DataDir;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
use tempfile::TempDir;

const LEN: usize = 16 * 1024;

/// A file system whose device can refuse writes. It has no journal, which would end at the first.
struct Device(TempDir);

impl Device {
    fn sh(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.0).status();
        assert!(status.unwrap().success(), "{script}");
    }
}

impl Drop for Device {
    fn drop(&mut self) {
        let mut sh = Command::new("sh");
        let _ = sh
            .args(["-c", "chattr -f -i image; umount -lq disk pool"])
            .current_dir(&self.0)
            .status();
    }
}

#[test]
fn bytes_that_a_failed_sync_left_in_memory_are_dropped_or_refused() {
    let device = Device(TempDir::new().unwrap());
    device.sh("truncate -s 64M image; mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 image
        mkdir disk; mount -o loop,errors=continue image disk");
    let path = device.0.path().join("disk/data");
    let disk = DataDir::lock(&path).unwrap();
    let file = disk.open("log", true).unwrap();
    file.write_at(&[1; LEN], 0).and_then(|()| file.sync()).unwrap();
    device.sh("sync -f disk; chattr +i image");
    file.write_at(&[2; LEN], 0).unwrap();
    // A mapped page is never dropped on advice, nor for want of memory while it is locked.
    let (other, flags) = (fs::File::open(path.join("log")).unwrap(), MapFlags::LOCKED);
    // SAFETY: the mapping is new, and nothing refers to it.
    let mapping =
        unsafe { mmap(ptr::null_mut(), LEN, ProtFlags::READ, MapFlags::SHARED | flags, &other, 0) };
    file.sync().unwrap_err();
    device.sh("chattr -i image");

    let contents = || fs::read(path.join("log")).unwrap();
    disk.open("log", false).unwrap().sync().unwrap();
    assert!(contents() == [2; LEN], "this kernel forgets what it failed to write");
    let refusal = disk.reconcile("log").unwrap_err().to_string();
    assert!(refusal.contains("never reached the disk"), "{refusal}");

    // SAFETY: as above.
    unsafe { munmap(mapping.unwrap(), LEN) }.unwrap();
    disk.reconcile("log").unwrap();
    assert!(contents() == [1; LEN]);
}

/// XFS records a file's new size only once the bytes have been written.
#[test]
fn a_size_that_a_failed_sync_left_in_memory_is_saved() {
    let device = Device(TempDir::new().unwrap());
    // A thin volume. mkfs writes the whole journal, so only writes of data lack room.
    device.sh("mkdir pool disk; mount -t tmpfs -o size=100m pool pool
        truncate -s 1G pool/thin; mkfs.xfs -q pool/thin; mount -o loop pool/thin disk");
    let path = device.0.path().join("disk/data");
    let disk = DataDir::lock(&path).unwrap();
    let file = disk.open("log", true).unwrap();
    file.write_at(&[1; LEN], 0).and_then(|()| file.sync()).unwrap();
    device.sh("sync -f disk; ! cat /dev/zero > pool/hog 2> /dev/null");
    file.write_at(&vec![2; 4 << 20], LEN as u64).unwrap();
    file.sync().unwrap_err();
    device.sh("rm pool/hog");

    disk.reconcile("log").unwrap();
    let vouched_for = fs::read(path.join("log")).unwrap();
    drop((file, disk));
    device.sh("umount disk; mount -o loop pool/thin disk");
    let found = fs::read(path.join("log")).unwrap();
    assert_eq!(found.len(), vouched_for.len());
    assert!(found == vouched_for && found[..LEN] == [1; LEN]);
}
