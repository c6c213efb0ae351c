//! After an asynchronous write has failed, the kernel cuts the file back to the size that it knows.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    ptr,
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    thread,
};

use crate::{Blind, Cluster, aio_write, appender, save};

const RECORD: &[u8] = b"saved record\n";
const RECORDS: usize = 50;

fn append_while_writes_fail(cluster: &Cluster) {
    let [here, there] = [1, 2].map(|node| cluster.mount(node).join("log"));
    let (file, is_done) = (appender(&here), AtomicBool::new(false));
    let fail = || {
        let error = aio_write(&file, ptr::slice_from_raw_parts(ptr::dangling(), 5), 0, 0);
        assert_eq!(error.unwrap_err().raw_os_error(), Some(libc::EFAULT));
    };
    save(&there, RECORD);
    fail();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(SeqCst) {
                fail();
            }
        });
        let saved = scope.spawn(|| (1..RECORDS).for_each(|_| save(&there, RECORD))).join();
        is_done.store(true, SeqCst);
        saved.unwrap();
    });
    assert_eq!(fs::read(&there).unwrap().len(), RECORDS * RECORD.len());
}

fn truncate_as_programs_do(cluster: &Cluster) {
    let [here, there] = [1, 2].map(|node| cluster.mount(node).join("cut"));
    let file = File::create(&here).unwrap();
    file.write_all_at(&[1; 100], 0).unwrap();
    for size in [100, 50, 70, 70, 0, 0, 100, 5000, 1] {
        file.set_len(size).unwrap();
        assert_eq!(fs::metadata(&there).unwrap().len(), size);
    }
    save(&there, RECORD);
    file.set_len(3).unwrap();
    assert_eq!(fs::read(&there).unwrap(), b"\0sa");
}

#[test]
fn a_failed_asynchronous_write_cuts_nothing_off() {
    let cluster = Cluster::up();
    append_while_writes_fail(&cluster);
    truncate_as_programs_do(&cluster);
    // This is the very request that must be refused when the kernel makes it up.
    let file = File::create(cluster.mount(1).join("emptied")).unwrap();
    save(&cluster.mount(2).join("emptied"), RECORD);
    file.set_len(0).unwrap();
    assert_eq!(fs::read(cluster.mount(2).join("emptied")).unwrap(), b"");
}

#[test]
fn a_hidden_callers_failed_asynchronous_write_cuts_nothing_off() {
    let cluster = Cluster::up();
    let _blind = Blind::restart(&cluster, 1);
    append_while_writes_fail(&cluster);
    truncate_as_programs_do(&cluster);
}
