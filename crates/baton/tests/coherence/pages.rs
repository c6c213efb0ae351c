//! Files that change while another mount has them open and cached.

use std::{
    fs::{self, File, OpenOptions},
    io::{Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
    path::Path,
    sync::atomic::{AtomicU8, AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use rustix::mm::{MapFlags, ProtFlags, mmap};

use crate::{
    Mapping, Progress,
    aliases::{stuck_in, trap},
    common::{Cluster, within},
    rounds, while_checking,
};

const CHANGES: u64 = 12;
const LARGEST: usize = 64 << 10;

/// No byte is zero, so padding cannot pass for data.
pub fn pattern(from: u64, to: u64) -> Vec<u8> {
    (from..to).map(|offset| (offset % 251) as u8 + 1).collect()
}

pub fn writer(path: &Path) -> File {
    OpenOptions::new().write(true).open(path).unwrap()
}

pub fn write_durably(file: &File, offset: u64, bytes: &[u8]) {
    file.write_all_at(bytes, offset).unwrap();
    file.sync_data().unwrap();
}

/// Reads the whole file in one call, checks its bytes, and gives its length.
pub fn checked_length(file: &File) -> u64 {
    let mut bytes = vec![0; LARGEST];
    let len = file.read_at(&mut bytes, 0).unwrap();
    let wrong =
        bytes[..len].iter().zip(pattern(0, len as u64)).position(|(got, want)| *got != want);
    assert_eq!(wrong.map(|at| (at, bytes[at])), None, "a wrong byte among {len}");
    len as u64
}

#[test]
fn a_growing_file_never_ends_early() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&there, pattern(0, 100)).unwrap();
        let (size, reader, writer) =
            (Progress::at(100), File::open(&here).unwrap(), writer(&there));
        let read = || size.check("read", || checked_length(&reader));
        let stat = || size.check("fstat", || reader.metadata().unwrap().len());
        let seek = || size.check("lseek", || (&reader).seek(SeekFrom::End(0)).unwrap());
        while_checking(&[&read, &stat, &seek], || {
            for change in 0..CHANGES {
                let from = size.done.load(SeqCst);
                let to = from + 1 + (round + change) * 1237 % 5000;
                size.step(to, || write_durably(&writer, from, &pattern(from, to)));
            }
        });
    });
}

#[test]
fn a_shrinking_file_is_never_padded() {
    let cluster = Cluster::up();
    rounds(|round| {
        // Every other round the truncation comes from the readers' own mount.
        let nodes = [0, round as usize % 2];
        let [here, there] = nodes.map(|node| cluster.mount(node).join(round.to_string()));
        let size_after = |change: u64| match change % 2 {
            0 => LARGEST as u64 - change,
            _ => (round + change) * 4093 % 30_000,
        };
        fs::write(&there, pattern(0, size_after(0))).unwrap();
        let (changes, reader, writer) =
            (Progress::at(0), File::open(&here).unwrap(), writer(&there));
        let read = || {
            let before = changes.done.load(SeqCst);
            let len = checked_length(&reader);
            if changes.begun.load(SeqCst) == before {
                assert_eq!(len, size_after(before), "the length after change {before}");
            }
        };
        while_checking(&[&read], || {
            for change in 1..=CHANGES {
                let (from, to) = (size_after(change - 1), size_after(change));
                changes.step(change, || match from < to {
                    true => write_durably(&writer, from, &pattern(from, to)),
                    false => writer.set_len(to).unwrap(),
                });
            }
        });
    });
}

fn truncate_under_a_reader(is_stored_into: bool) {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, pattern(0, 4096)).unwrap();
    let (reader, (page, release)) = (File::open(&here).unwrap(), trap());
    assert_eq!(checked_length(&reader), 4096);
    let cutter = OpenOptions::new().read(is_stored_into).write(true).open(&here).unwrap();
    // SAFETY: the mapping is new, and stays for good.
    let first_byte = is_stored_into.then(|| unsafe {
        let both = ProtFlags::READ | ProtFlags::WRITE;
        let flags = MapFlags::SHARED | MapFlags::POPULATE;
        AtomicU8::from_ptr(
            mmap(std::ptr::null_mut(), 4096, both, flags, &cutter, 0).unwrap().cast(),
        )
    });
    thread::scope(|scope| {
        let _release = release;
        stuck_in(scope, "handle_userfault", || {
            // SAFETY: the page is mapped for good, and nothing else uses it.
            let buffer = unsafe { std::slice::from_raw_parts_mut(page as *mut u8, 4096) };
            let len = reader.read_at(buffer, 0).unwrap();
            assert!(buffer[..len] == pattern(0, len as u64));
        });
        first_byte.inspect(|it| it.store(pattern(0, 1)[0], SeqCst));
        cutter.set_len(100).unwrap();
    });
}

#[test]
fn a_reader_that_is_in_the_middle_of_a_page_sees_no_zeros_from_its_own_nodes_truncation() {
    truncate_under_a_reader(false);
}

#[test]
fn a_reader_that_is_in_the_middle_of_a_dirty_page_sees_no_zeros_from_a_truncation() {
    truncate_under_a_reader(true);
}

fn version(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(LARGEST / 8)
}

fn last_word(file: &File) -> u64 {
    let mut word = [0; 8];
    file.read_exact_at(&mut word, LARGEST as u64 - 8).unwrap();
    u64::from_le_bytes(word)
}

#[test]
fn overwritten_pages_are_never_read_again() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&there, version(0)).unwrap();
        let (progress, reader) = (Progress::at(0), File::open(&here).unwrap());
        let writers = [writer(&there), writer(&there), writer(&here)];
        let modified = reader.metadata().unwrap().modified().unwrap();
        let read = || progress.check("read", || last_word(&reader));
        let open = || progress.check("open", || last_word(&File::open(&here).unwrap()));
        let map =
            || progress.check("mmap", || Mapping::new(&File::open(&here).unwrap(), 8).first_word());
        while_checking(&[&read, &open, &map], || {
            for (number, writer) in (1..=CHANGES).zip(writers.iter().cycle()) {
                progress.step(number, || {
                    write_durably(writer, 0, &version(number));
                    // With the same size and time, the kernel sees no change by itself.
                    writer.set_modified(modified).unwrap();
                });
            }
        });
    });
}

#[test]
fn a_mapping_follows_changes_soon_and_under_a_lock_at_once() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&there, version(0)).unwrap();
        let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
        let mapping = Mapping::new(&reader, LARGEST);
        while_checking(&[&|| assert!(mapping.first_word() <= CHANGES)], || {
            for number in 1..=CHANGES {
                write_durably(&writer, 0, &version(number));
                if number % 4 == 0 {
                    within(Duration::from_secs(2), || {
                        (mapping.first_word() == number).then_some(())
                    });
                } else {
                    reader.lock_shared().unwrap();
                    assert_eq!(mapping.first_word(), number);
                    reader.unlock().unwrap();
                }
            }
        });
    });
}

#[test]
fn a_lock_brings_a_write_that_is_still_buffered_into_a_mapping() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("file"));
    fs::write(&there, version(0)).unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    let mapping = Mapping::new(&reader, LARGEST);
    for number in 1..=CHANGES {
        assert_eq!(mapping.first_word(), number - 1);
        writer.write_all_at(&version(number), 0).unwrap();
        reader.lock_shared().unwrap();
        assert_eq!(mapping.first_word(), number, "the mapping is old under a lock");
        reader.unlock().unwrap();
    }
}

#[test]
fn a_local_append_in_flight_does_not_hide_another_mounts() {
    const RECORD: u64 = 128;
    let cluster = Cluster::up();
    rounds(|round| {
        let paths = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&paths[1], "").unwrap();
        let (reader, appended) = (File::open(&paths[0]).unwrap(), AtomicU64::new(0));
        let read = || {
            if let Some(last) = (appended.load(SeqCst) * RECORD).checked_sub(1) {
                assert_eq!(reader.read_at(&mut [0], last).unwrap(), 1, "no byte at {last}");
            }
        };
        let append = |path| {
            for _ in 0..50 {
                let mut file = OpenOptions::new().append(true).open(path).unwrap();
                file.write_all(&[1; RECORD as usize]).unwrap();
                drop(file);
                appended.fetch_add(1, SeqCst);
            }
        };
        while_checking(&[&read], || {
            thread::scope(|scope| {
                paths.iter().for_each(|path| drop(scope.spawn(move || append(path))))
            });
        });
    });
}

#[test]
fn a_file_opened_while_its_own_mount_empties_it_is_never_padded() {
    let cluster = Cluster::up();
    rounds(|round| {
        let path = cluster.mount(0).join(round.to_string());
        fs::write(&path, pattern(0, 3976)).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| drop(File::create(&path).unwrap()));
            thread::sleep(Duration::from_micros(round * 37 % 2000));
            checked_length(&File::open(&path).unwrap());
        });
    });
}

#[test]
fn a_seek_on_a_handle_that_cannot_read_finds_the_end() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
        fs::write(&there, pattern(0, 100)).unwrap();
        let (size, seeker, writer) = (Progress::at(100), writer(&here), writer(&there));
        let seek = || size.check("lseek", || (&seeker).seek(SeekFrom::End(0)).unwrap());
        let stat = || size.check("stat", || fs::metadata(&here).unwrap().len());
        while_checking(&[&seek, &stat], || {
            for to in (2..CHANGES).map(|change| change * 100) {
                size.step(to, || write_durably(&writer, to - 100, &pattern(to - 100, to)));
            }
        });
    });
}

#[test]
fn an_open_file_keeps_its_size_up_to_date_when_the_root_is_out_of_reach() {
    let cluster = Cluster::up();
    let [here, there] = [0, 1].map(|node| cluster.mount(node).join("log"));
    fs::write(&there, pattern(0, 100)).unwrap();
    let (reader, writer) = (File::open(&here).unwrap(), writer(&there));
    write_durably(&writer, 100, &pattern(100, 200));
    assert_eq!(checked_length(&reader), 200);
    cluster.sh("mount -t tmpfs cover mnt/0");
    thread::sleep(Duration::from_secs(3));
    write_durably(&writer, 200, &pattern(200, 300));
    let end = (&reader).seek(SeekFrom::End(0));
    cluster.sh("umount mnt/0");
    assert_eq!(end.unwrap(), 300);
}
