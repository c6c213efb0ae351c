//! Pages that a mount gives its kernel unasked, in a program's pause.

use std::{
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    thread,
    time::Duration,
};

use crate::{
    Mapping,
    attributes::LOOKS,
    common::{Cluster, rise_of, within},
    names::directory,
    pages::{pattern, writer},
    rounds,
};

const FILES: u64 = 16;
const LEN: u64 = 400_001;
const PAGE: usize = 4096;

fn has_last_page(path: &Path) -> bool {
    let (mapping, mut resident) = (Mapping::new(&File::open(path).unwrap(), LEN as usize), [0]);
    let last = mapping.address + mapping.len / PAGE * PAGE;
    // SAFETY: the page is mapped, and its answer takes one byte.
    assert_eq!(unsafe { libc::mincore(last as _, 1, resident.as_mut_ptr()) }, 0);
    resident[0] & 1 == 1
}

/// Overwrites, shrinks or grows a file, and gives what it then holds.
fn change(path: &Path, way: u64) -> Vec<u8> {
    let (file, mut bytes) = (writer(path), pattern(0, LEN));
    match way % 3 {
        0 => bytes[300_000..].fill(0xff),
        1 => bytes.truncate(300_003),
        _ => bytes.extend(pattern(LEN, LEN + 5000)),
    }
    file.write_all_at(&bytes[300_000..], 300_000).unwrap();
    file.set_len(bytes.len() as u64).unwrap();
    bytes
}

#[test]
fn preloaded_pages_are_right_and_never_outlive_a_change() {
    let (cluster, mut preloaded) = (Cluster::up(), 0);
    rounds(|round| {
        let path = |node, file: u64| cluster.mount(node).join(format!("{round}/{file}"));
        fs::create_dir(cluster.mount(1).join(round.to_string())).unwrap();
        (0..FILES).for_each(|file| fs::write(path(1, file), pattern(0, LEN)).unwrap());
        for file in 0..FILES {
            File::open(path(0, file)).unwrap().read_exact_at(&mut [0], 0).unwrap();
        }
        // The changes come before, during or after the preloading, from there and from here.
        thread::sleep(Duration::from_millis([200, 15, 20, 25][round as usize % 4]));
        let changed: Vec<_> =
            (0..FILES / 2).map(|file| change(&path(file as usize % 2, file), file)).collect();
        preloaded += (FILES / 2..FILES).filter(|file| has_last_page(&path(0, *file))).count();
        for file in 0..FILES {
            let expected = changed.get(file as usize).cloned().unwrap_or_else(|| pattern(0, LEN));
            assert!(fs::read(path(0, file)).unwrap() == expected, "round {round}, file {file}");
        }
    });
    println!("{preloaded} files were preloaded");
}

/// Each try that fails is followed by a rewrite, which purges whatever the look has brought.
#[test]
fn a_file_that_is_often_opened_is_fetched_again_after_a_change_and_is_never_old() {
    let cluster = Cluster::up();
    let [here, there] = directory(&cluster, 0).map(|dir| dir.join("texture"));
    fs::write(&there, pattern(0, LEN)).unwrap();
    let mut version = 0;
    let mut rewrite = || {
        (0..4).for_each(|_| assert!(fs::read(&here).unwrap() == pattern(version, version + LEN)));
        version += 1;
        writer(&there).write_all_at(&pattern(version, version + LEN), 0).unwrap();
    };
    within(Duration::from_secs(60), || {
        rewrite();
        thread::sleep(Duration::from_secs(3));
        let looks = |path: &Path| rise_of(&cluster, LOOKS, || _ = fs::metadata(path).unwrap());
        // This gives the directories on the way their lifetimes.
        within(Duration::from_secs(30), || (looks(&here.with_file_name(".")) == 0).then_some(()));
        (looks(&here) == 0 && has_last_page(&here)).then_some(())
    });
    // These come before, during and after the fetching.
    for pause in (0..300).step_by(15) {
        rewrite();
        thread::sleep(Duration::from_millis(pause));
    }
}
