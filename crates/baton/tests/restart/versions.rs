//! Meeting a release with other formats.

use std::{collections::BTreeSet, fs};

use crate::{
    SOON,
    common::within,
    farm::Farm,
    frame::{Mapping, open},
};

#[test]
fn a_reload_replaces_the_ebpf_programs_even_while_they_are_attached() {
    // The witness's two, and the one that lists tails. That is attached some time after a daemon's first read.
    const PROGRAMS: usize = 3;
    let farm = Farm::up();
    farm.run("echo old >mnt/1/cache; echo unread >mnt/1/other");
    let file = open(&farm.mount(0).join("cache"));
    let mapping = Mapping::new(&file, libc::PROT_READ | libc::PROT_WRITE);
    assert_eq!(mapping.get(), b'o');
    let attached = || {
        let descriptors = fs::read_dir(format!("/proc/{}/fdinfo", farm.pid(0))).unwrap();
        let descriptors = descriptors.filter_map(|it| fs::read_to_string(it.ok()?.path()).ok());
        let links = descriptors
            .filter(|it| it.contains("mm_page_free") || it.contains("mm_filemap_delete"));
        BTreeSet::from_iter(
            links
                .filter_map(|it| Some(it.lines().find(|it| it.starts_with("prog_id"))?.to_owned())),
        )
    };
    assert!(attached().len() >= 2, "a page was filled before the programs were attached");
    let old = within(SOON, || Some(attached()).filter(|old| old.len() == PROGRAMS));
    farm.run("baton dev reload . 0");
    assert_eq!(Mapping::new(&open(&farm.mount(0).join("other")), libc::PROT_READ).get(), b'u');
    within(3 * SOON, || {
        Some(attached()).filter(|new| new.len() == PROGRAMS && new.is_disjoint(&old))
    });
}

#[test]
fn a_peer_with_another_wire_version_is_refused_by_name() {
    let farm = Farm::up();
    let log = farm.run(
        r#"cd conf/1; address=$(sed -n 's/^listen = "\(.*\)"/\1/p' ../0/node.toml)
        ! openssl s_client -connect $address -alpn baton/999 -cert node.pem -key node.key </dev/null
        timeout 10 sh -c 'until grep refused ../../log/0.log; do sleep 0.05; done'"#,
    );
    let expected = format!("does not speak wire version {}", baton_wire::WIRE_VERSION);
    assert!(log.contains(&expected), "{log}");
}

#[test]
fn a_disk_in_another_format_is_refused_by_name_and_left_as_it_is() {
    const SLOT: usize = 4096;
    let farm = Farm::up();
    farm.run("baton dev kill . 0");
    let path = farm.dir().join("data/0/identity");
    let original = fs::read(&path).unwrap();
    let mut later = original.clone();
    for slot in later.chunks_mut(SLOT) {
        let (body, checksum) = slot.split_at_mut(SLOT - 4);
        body[0] = 99;
        checksum.copy_from_slice(&crc32c::crc32c(body).to_le_bytes());
    }
    fs::write(&path, later).unwrap();

    let complaint = farm.run(
        "cp -a data/0 before; if baton dev restart . 0 2>&1; then exit 1; fi; diff -r before data/0",
    );
    assert!(complaint.contains("is in disk format 99, and this release reads only"), "{complaint}");
    fs::write(&path, original).unwrap();
    farm.run("baton dev restart . 0");
}
