//! A directory that every mount is changing. Walks through it ask nobody, and must still be exact.

use std::{
    fs::{self, File, Permissions},
    io::{ErrorKind, Write},
    os::unix::fs::{MetadataExt, PermissionsExt},
    path::PathBuf,
    process::Command,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
};

use rustix::{
    fs::{CWD, RenameFlags, renameat_with},
    io::Errno,
};

use crate::{
    Progress,
    common::{Cluster, SHARD_REQUESTS, rise_of},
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

/// Several threads on each mount race for some names, and have others to themselves.
#[test]
fn overlapping_creates_have_one_winner_and_are_made_when_they_return() {
    const THREADS: usize = 8;
    const NAMES: usize = 40;
    let (cluster, overlapped) = (Cluster::up(), AtomicU64::new(0));
    rounds(|round| {
        let dirs = directory(&cluster, round);
        let attempt = |thread: usize, name: &String| {
            let [here, there] = [thread, thread + 1].map(|node| dirs[node % 2].join(name));
            let mut file = match File::create_new(&here) {
                Ok(file) => file,
                Err(error) if error.kind() == ErrorKind::AlreadyExists => return false,
                Err(error) => panic!("{name}: {error}"),
            };
            let ino = fs::metadata(&there).unwrap().ino();
            assert_eq!(file.metadata().unwrap().ino(), ino);
            // Reserved numbers are the odd ones.
            overlapped.fetch_add(ino % 2, SeqCst);
            file.write_all(&[thread as u8]).unwrap();
            true
        };
        let work = |thread| {
            let names = (0..NAMES).flat_map(|n| [format!("{thread}.{n}"), format!("all.{n}")]);
            let won = names.filter(|name| attempt(thread, name));
            won.map(|name| (name, thread as u8)).collect::<Vec<_>>()
        };
        let won: Vec<_> = thread::scope(|scope| {
            let threads: Vec<_> = (0..THREADS).map(|n| scope.spawn(move || work(n))).collect();
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        assert_eq!(won.len(), (THREADS + 1) * NAMES);
        for dir in &dirs {
            assert_eq!(fs::read_dir(dir).unwrap().count(), won.len());
            won.iter().for_each(|(name, by)| assert_eq!(fs::read(dir.join(name)).unwrap(), [*by]));
        }
    });
    let sees_callers = fs::read_to_string("/proc/self/stack").is_ok_and(|it| !it.is_empty());
    assert!(overlapped.into_inner() > 0 || !sees_callers, "no create overlapped another");
}

/// Runs each try on the first mount, in a directory that two others have just taken turns to change.
/// They have made `a` to `f`, each with its name in it. True once a try succeeds.
fn try_in_busy_directory(
    cluster: &Cluster,
    tries: usize,
    attempt: impl Fn(&dyn Fn(&str) -> PathBuf) -> bool,
) -> bool {
    (0..tries).any(|number| {
        fs::create_dir(cluster.mount(0).join(number.to_string())).unwrap();
        let path = |node, name: &str| cluster.mount(node).join(format!("{number}/{name}"));
        for (turn, name) in ["a", "b", "c", "d", "e", "f"].into_iter().enumerate() {
            fs::write(path(1 + turn % 2, name), name).unwrap();
        }
        attempt(&|name| path(0, name))
    })
}

#[test]
fn a_rename_in_a_busy_directory_finds_both_of_its_names_though_they_were_never_looked_up() {
    let cluster = Cluster::up();
    try_in_busy_directory(&cluster, 8, |path| {
        let rename = |from, to, flags| renameat_with(CWD, path(from), CWD, path(to), flags);
        let elsewhere =
            |name| cluster.mount(1).join(path(name).strip_prefix(cluster.mount(0)).unwrap());
        let plain = RenameFlags::empty();
        fs::create_dir_all(elsewhere("full").join("inner")).unwrap();
        ["dir", "empty", "other"]
            .into_iter()
            .for_each(|name| fs::create_dir(elsewhere(name)).unwrap());
        fs::hard_link(elsewhere("e"), elsewhere("link")).unwrap();

        rename("a", "new", plain).unwrap();
        assert_eq!(rename("absent", "nowhere", plain), Err(Errno::NOENT));
        rename("f", "absent", plain).unwrap();
        assert_eq!(rename("new", "b", RenameFlags::NOREPLACE), Err(Errno::EXIST));
        assert_eq!(rename("new", "other", plain), Err(Errno::ISDIR));
        rename("new", "c", RenameFlags::EXCHANGE).unwrap();
        rename("new", "d", plain).unwrap();
        rename("e", "link", plain).unwrap();
        assert_eq!(rename("dir", "full", plain), Err(Errno::NOTEMPTY));
        rename("full", "empty", plain).unwrap();

        let contents = ["absent", "b", "c", "d", "e", "link"]
            .map(|name| fs::read_to_string(path(name)).unwrap());
        assert_eq!(contents, ["f", "b", "a", "c", "e", "e"]);
        assert_eq!(fs::metadata(path("e")).unwrap().nlink(), 2);
        assert!(path("empty").join("inner").is_dir());
        assert!(["a", "f", "new", "full"].into_iter().all(|name| !path(name).exists()));
        false
    });
}

#[test]
fn a_walk_into_a_busy_directory_asks_nobody_after_its_names_lifetime_has_run_out() {
    let cluster = Cluster::up();
    let sees_callers = fs::read_to_string("/proc/self/stack").is_ok_and(|it| !it.is_empty());
    let is_free = try_in_busy_directory(&cluster, 20, |path| {
        let walk = || assert!(path("..").is_dir());
        walk();
        thread::sleep(baton_wire::timing::WINDOW);
        rise_of(&cluster, SHARD_REQUESTS, walk) == 0 || !sees_callers
    });
    assert!(is_free);
}
