//! A directory that every mount is changing. Walks through it ask nobody, and must still be exact.

use std::{
    fs::{self, File, Permissions},
    io::ErrorKind,
    os::unix::fs::{MetadataExt, PermissionsExt},
    process::Command,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
};

use crate::{
    Progress,
    common::Cluster,
    names::{NOBODY, as_nobody, directory},
    rounds, while_checking,
};

/// Runs `change` while two mounts create files in a fresh directory, and `check` runs too.
fn while_busy(cluster: &Cluster, round: u64, check: &(dyn Fn() + Sync), change: impl FnOnce()) {
    let count = AtomicU64::new(0);
    let create = |node| {
        let name = format!("{round}/frame-{}", count.fetch_add(1, SeqCst));
        File::create_new(cluster.mount(node).join(name)).unwrap();
    };
    (0..6).for_each(|turn| create(turn % 2));
    while_checking(&[&|| create(0), &|| create(1), check], change);
}

#[test]
fn a_stat_shows_every_change_and_a_taken_name_stays_taken() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let made = Progress::at(0);
        let stat = || made.check("stat", || fs::metadata(&here).unwrap().nlink() - 2);
        while_busy(&cluster, round, &stat, || {
            for number in 1..=6 {
                let name = number.to_string();
                made.step(number, || fs::create_dir(there.join(&name)).unwrap());
                let refusal = File::create_new(here.join(&name)).unwrap_err();
                assert_eq!(refusal.kind(), ErrorKind::AlreadyExists);
                fs::create_dir(there.join(format!("{name}/a"))).unwrap();
                File::create_new(here.join(format!("{name}/a/a"))).unwrap();
            }
        });
    });
}

#[test]
fn changed_permissions_bind_at_once() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let changed = [&here, &there][round as usize % 2];
        fs::write(there.join("plate"), "").unwrap();
        let allow = |rights: &str| {
            let rule = format!("u:{NOBODY}:{rights}");
            let status = Command::new("setfacl").args(["-m", &rule]).arg(changed).status();
            assert!(status.unwrap().success());
        };
        let by_list = round % 4 < 2;
        by_list.then(|| allow("rx"));
        let refused = Progress::at(0);
        let open = || {
            refused.check(&format!("an open in round {round}"), || {
                as_nobody(|| File::open(here.join("plate"))).is_err().into()
            })
        };
        while_busy(&cluster, round, &open, || {
            refused.step(1, || match by_list {
                true => allow("-"),
                false => fs::set_permissions(changed, Permissions::from_mode(0o700)).unwrap(),
            });
        });
    });
}
