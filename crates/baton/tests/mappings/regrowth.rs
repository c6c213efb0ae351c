//! A file that another node has cut and lengthened again.

use std::{fs, fs::File, io::Write, slice, thread, time::Duration};

use rustix::fs::{MemfdFlags, memfd_create};

use crate::{Mapping, common::Cluster, writer};

#[test]
fn a_load_inside_a_file_that_was_cut_and_lengthened_raises_no_signal() {
    const SIZE: usize = 8192;
    let cluster = Cluster::up();
    let mut sink = File::from(memfd_create("sink", MemfdFlags::CLOEXEC).unwrap());
    for round in 0..4 {
        let path = |node| cluster.mount(node).join(round.to_string());
        fs::write(path(0), [1; SIZE]).unwrap();
        let reader = File::open(path(1)).unwrap();
        let mapping = Mapping::to_read(&reader, SIZE);
        assert_ne!(mapping.load(0), 0);
        let cutter = writer(&path(0));
        cutter.set_len(0).unwrap();
        thread::sleep(Duration::from_millis(1300));
        cutter.set_len(SIZE as u64).unwrap();
        // SAFETY: only the kernel reads them, and it gives `EFAULT` where a load would raise `SIGBUS`.
        let loaded = sink.write(unsafe { slice::from_raw_parts(mapping.address as *const u8, 8) });
        assert!(loaded.is_ok(), "a load at offset 0 would raise SIGBUS: {loaded:?}");
    }
}
