//! Names and attributes that change while another mount's kernel has them cached.

use std::{
    fs::{self, File, OpenOptions, Permissions},
    io::ErrorKind,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    process::Command,
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    thread,
    time::Duration,
};

use rustix::fs::{AtFlags, CWD, RenameFlags, renameat_with, statat};

use crate::{Progress, common::Cluster, rounds, while_checking};

const CHANGES: u64 = 6;
pub const NOBODY: u32 = 65534;

pub fn as_nobody<T>(action: impl FnOnce() -> T) -> T {
    // SAFETY: it changes only this thread's identity.
    let act_as = |uid| unsafe { libc::setfsuid(uid) };
    act_as(NOBODY);
    let outcome = action();
    act_as(0);
    outcome
}

/// A fresh directory, as seen from two mounts.
pub fn directory(cluster: &Cluster, round: u64) -> [PathBuf; 2] {
    let paths = [0, 1].map(|node| cluster.mount(node).join(round.to_string()));
    fs::create_dir(&paths[1]).unwrap();
    paths
}

/// Replaces the file with one whose length is this number.
fn replace(path: &Path, number: u64) {
    let temporary = path.with_extension("new");
    fs::write(&temporary, vec![1; number as usize]).unwrap();
    fs::rename(&temporary, path).unwrap();
}

fn length(path: &Path) -> u64 {
    fs::metadata(path).unwrap().len()
}

fn exists(path: &Path) -> u64 {
    path.try_exists().unwrap().into()
}

#[test]
fn a_replaced_name_means_the_new_file_while_local_creates_hold_the_directory() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        replace(&there.join("scene"), 0);
        let (progress, scene, made) = (Progress::at(0), here.join("scene"), AtomicU64::new(0));
        let stat = || progress.check("stat", || length(&scene));
        let read = || progress.check("read", || fs::read(&scene).unwrap().len() as u64);
        let create =
            || drop(File::create(here.join(made.fetch_add(1, SeqCst).to_string())).unwrap());
        while_checking(&[&stat, &read, &create], || {
            (1..=CHANGES).for_each(|n| progress.step(n, || replace(&there.join("scene"), n)));
        });
    });
}

#[test]
fn a_missing_name_appears_and_a_removed_one_goes() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        fs::write(there.join("old"), "").unwrap();
        fs::create_dir(there.join("old-dir")).unwrap();
        let [created, removed, moved] = [0; 3].map(Progress::at);
        let look = || {
            created.check("a new name", || exists(&here.join("new")));
            removed.check("a removed name", || 1 - exists(&here.join("old")));
            moved.check("a directory's old name", || 1 - exists(&here.join("old-dir")));
            moved.check("a directory's new name", || exists(&here.join("new-dir")));
        };
        look();
        let changes: [&dyn Fn(); 3] = [
            &|| created.step(1, || fs::write(there.join("new"), "").unwrap()),
            &|| removed.step(1, || fs::remove_file(there.join("old")).unwrap()),
            &|| moved.step(1, || fs::rename(there.join("old-dir"), there.join("new-dir")).unwrap()),
        ];
        let in_turn = changes.iter().cycle().skip(round as usize % 3).take(3);
        while_checking(&[&look], || in_turn.for_each(|change| change()));
    });
}

#[test]
fn attributes_are_current_even_at_the_first_lookup() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let names: Vec<_> = (0..20).map(|number: u32| number.to_string()).collect();
        for name in &names {
            OpenOptions::new()
                .write(true)
                .create_new(true)
                .mode(0o0)
                .open(there.join(name))
                .unwrap();
        }
        let (modes, current) = (names.iter().map(|_| Progress::at(0)), AtomicU64::new(0));
        let modes: Vec<_> = modes.collect();
        let stat = || {
            let index = current.load(SeqCst) as usize;
            let mode = || fs::metadata(here.join(&names[index])).unwrap().mode() & 0o777;
            modes[index].check("stat", || mode().into());
        };
        while_checking(&[&stat], || {
            for (index, name) in names.iter().enumerate() {
                current.store(index as u64, SeqCst);
                for mode in 1..=2 {
                    let set =
                        || fs::set_permissions(there.join(name), Permissions::from_mode(mode));
                    modes[index].step(mode.into(), || set().unwrap());
                }
            }
        });
    });
}

#[test]
fn a_renamed_name_is_recalled_under_its_new_spelling() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let target = ["b", "sub/b"][round as usize % 2];
        fs::create_dir(there.join("sub")).unwrap();
        replace(&there.join("a"), 1);
        assert_eq!(length(&here.join("a")), 1);
        fs::rename(here.join("a"), here.join(target)).unwrap();
        replace(&there.join(target), 2);
        assert_eq!(length(&here.join(target)), 2);
    });
}

#[test]
fn a_rename_that_races_a_replacement_of_its_source_caches_the_right_file() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let target = ["b", "sub/b"][round as usize % 2];
        fs::create_dir(there.join("sub")).unwrap();
        fs::write(there.join("a"), "1").unwrap();
        fs::write(there.join("next"), "22").unwrap();
        assert_eq!(length(&here.join("a")), 1);
        thread::scope(|scope| {
            scope.spawn(|| fs::rename(there.join("next"), there.join("a")).unwrap());
            thread::sleep(Duration::from_micros(round * 97 % 1500));
            fs::rename(here.join("a"), here.join(target)).unwrap();
        });
        let untouched = cluster.mount(2).join(round.to_string());
        assert_eq!(length(&here.join(target)), length(&untouched.join(target)));
        assert_eq!(exists(&here.join("a")), exists(&untouched.join("a")));
    });
}

#[test]
fn a_stat_that_waits_for_a_rename_never_finds_the_file_that_its_source_used_to_be() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        fs::create_dir(there.join("sub")).unwrap();
        fs::write(there.join("a"), "1").unwrap();
        fs::write(there.join("next"), "22").unwrap();
        assert_eq!(length(&here.join("a")), 1);
        let (target, lengths_seen) = (here.join("sub/b"), AtomicU64::new(0));
        let look = || drop(fs::metadata(&target).map(|m| lengths_seen.fetch_or(m.len(), SeqCst)));
        while_checking(&[&look, &look], || {
            thread::scope(|scope| {
                scope.spawn(|| fs::rename(there.join("next"), there.join("a")).unwrap());
                thread::sleep(Duration::from_micros(round * 97 % 1500));
                fs::rename(here.join("a"), &target).unwrap();
            });
        });
        assert_eq!(lengths_seen.into_inner(), length(&there.join("sub/b")));
    });
}

#[test]
fn opening_with_create_succeeds_whoever_makes_the_file() {
    let cluster = Cluster::up();
    let open = |node| {
        let path = cluster.mount(node).join("shared");
        OpenOptions::new().append(true).create(true).open(&path).unwrap();
        if let Err(error) = fs::remove_file(&path) {
            assert_eq!(error.kind(), ErrorKind::NotFound);
        }
    };
    while_checking(&[&|| open(0), &|| open(1)], || rounds(|_| open(2)));
}

#[test]
fn losing_the_race_to_create_does_not_open_another_users_file() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        fs::set_permissions(&there, Permissions::from_mode(0o777)).unwrap();
        let open = |dir: &Path| {
            OpenOptions::new().append(true).create(true).mode(0o600).open(dir.join("secret"))
        };
        assert_eq!(exists(&here.join("secret")) + exists(&here.join("secret")), 0);
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_micros(round * 97 % 1500));
                match as_nobody(|| open(&here)) {
                    Ok(file) => assert_eq!(file.metadata().unwrap().uid(), NOBODY),
                    Err(error) => assert_eq!(error.kind(), ErrorKind::PermissionDenied),
                }
            });
            open(&there).unwrap();
        });
    });
}

#[test]
fn a_recall_leaves_working_directories_alone() {
    Cluster::up().sh("mkdir -p mnt/1/shots/first/kept
         other=$PWD/mnt/1
         cd mnt/0/shots/first
         stat ../first >/dev/null
         rmdir --ignore-fail-on-non-empty $other/shots/first
         [[ $(readlink /proc/$$/cwd) == */first ]]");
}

/// Gives whether it was done. Anything but losing a race is a failure.
fn try_rename(from: &Path, to: &Path) -> bool {
    match fs::rename(from, to) {
        Err(error) if error.kind() != ErrorKind::NotFound => panic!("rename to {to:?}: {error}"),
        outcome => outcome.is_ok(),
    }
}

#[test]
fn only_one_of_two_mounts_wins_the_same_rename() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        match round % 3 {
            0 => fs::create_dir(there.join("free")).unwrap(),
            _ => fs::write(there.join("free"), "").unwrap(),
        }
        if round % 3 == 2 {
            fs::hard_link(there.join("free"), there.join("link")).unwrap();
        }
        let claim = |dir: &Path| try_rename(&dir.join("free"), &dir.join("taken"));
        thread::scope(|scope| {
            let rival = scope.spawn(|| claim(&there));
            thread::sleep(Duration::from_micros(round * 97 % 3000));
            assert_ne!(claim(&here), rival.join().unwrap());
        });
    });
}

#[test]
fn a_directory_that_every_mount_moves_about_stays_alive() {
    let cluster = Cluster::up();
    let place = |node, parent: u64| cluster.mount(node).join(format!("{}/shot", parent % 3));
    (0..3).for_each(|parent| fs::create_dir(place(0, parent).parent().unwrap()).unwrap());
    fs::create_dir(place(0, 0)).unwrap();
    fs::write(place(0, 0).join("frame"), "").unwrap();
    let turn = AtomicU64::new(0);
    let shuffle = |node| {
        let turn = turn.fetch_add(1, SeqCst);
        try_rename(&place(node, turn), &place(node, turn / 3));
    };
    rounds(|_| {
        while_checking(&[&|| shuffle(0), &|| shuffle(1)], || (0..5).for_each(|_| shuffle(2)));
        for node in 0..3 {
            let frames = (0..3).map(|parent| exists(&place(node, parent).join("frame")));
            assert_eq!(frames.sum::<u64>(), 1, "on node {node}");
        }
    });
}

#[test]
fn an_open_directory_that_escapes_an_rmdir_by_an_exchange_stays_usable() {
    use rustix::fs::{CWD, Mode, RenameFlags, mkdirat, renameat_with};

    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let opened = ["a", "b"].map(|name| {
            fs::create_dir(there.join(name)).unwrap();
            File::open(here.join(name)).unwrap()
        });
        let inodes = opened.each_ref().map(|dir| dir.metadata().unwrap().ino());
        thread::scope(|scope| {
            let (a, b) = (there.join("a"), there.join("b"));
            scope.spawn(|| renameat_with(CWD, a, CWD, b, RenameFlags::EXCHANGE));
            // The exchange waits about 100 ms for the names that were just looked up.
            thread::sleep(Duration::from_micros(90_000 + round * 997 % 30_000));
            fs::remove_dir(here.join("a")).unwrap();
        });
        let survivor = fs::metadata(there.join("b")).unwrap().ino();
        mkdirat(&opened[usize::from(survivor == inodes[1])], "child", Mode::RWXU).unwrap();
    });
}

/// The open parent's id is a spare by then, but the directory in it is still found under its own.
#[test]
fn a_directory_that_escapes_an_rmdir_stays_usable_though_its_parent_was_renamed() {
    use rustix::{fs::unlinkat, io::Errno};

    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        ["old/full", "old/empty"].iter().for_each(|it| fs::create_dir_all(there.join(it)).unwrap());
        fs::write(there.join("old/full/frame"), "").unwrap();
        let [parent, full] = ["old", "old/full"].map(|dir| File::open(here.join(dir)).unwrap());
        fs::rename(there.join("old"), there.join("new")).unwrap();
        fs::metadata(here.join("new")).unwrap();
        thread::scope(|scope| {
            let rival = scope.spawn(|| {
                thread::sleep(Duration::from_micros(5000 + round * 997 % 15_000));
                let [a, b] = ["new/full", "new/empty"].map(|dir| there.join(dir));
                renameat_with(CWD, a, CWD, b, RenameFlags::EXCHANGE).unwrap();
            });
            while let Err(error) = unlinkat(&parent, "full", AtFlags::REMOVEDIR) {
                assert_eq!(error, Errno::NOTEMPTY);
                if rival.is_finished() {
                    break;
                }
            }
        });
        rustix::fs::mkdirat(&full, "child", rustix::fs::Mode::RWXU).unwrap();
    });
}

#[test]
fn names_that_are_kept_renewed_are_still_recalled() {
    const DIRECTORIES: u64 = 40;
    let cluster = Cluster::up();
    let places: Vec<_> = (0..DIRECTORIES).map(|round| directory(&cluster, round)).collect();
    for [_, there] in &places {
        ["scene", "texture"].into_iter().for_each(|name| replace(&there.join(name), 0));
    }
    // The second visit starts the renewals.
    for _ in 0..3 {
        places.iter().for_each(|[here, _]| assert_eq!(length(&here.join("scene")), 0));
        thread::sleep(Duration::from_millis(1100));
    }
    for [here, there] in &places {
        let [replaced, grown] = [0; 2].map(Progress::at);
        let look = || {
            replaced.check("a replaced name", || length(&here.join("scene")));
            grown.check("a grown file", || length(&here.join("texture")));
        };
        while_checking(&[&look], || {
            thread::sleep(Duration::from_millis(40));
            grown.step(1, || fs::write(there.join("texture"), "1").unwrap());
            replaced.step(1, || replace(&there.join("scene"), 1));
        });
    }
}

#[test]
fn access_control_lists_are_inherited_and_enforced_on_every_mount() {
    Cluster::up().sh(
        "as() { setpriv --reuid $1 --regid 100 --clear-groups \"${@:2}\" 2>/dev/null; }
         refused() { if as \"$@\"; then echo \"allowed: $*\"; exit 1; fi; }
         mkdir -m 750 mnt/0/show
         setfacl -m u:1001:rx,d:u:1001:rwx,d:o::- mnt/0/show
         mkdir mnt/1/show/shot
         echo frame >mnt/2/show/shot/a
         getfacl -n mnt/3/show/shot/a | grep -q '^user:1001:rwx'
         as 1001 cat mnt/3/show/shot/a
         refused 1002 cat mnt/3/show/shot/a
         chmod g-r mnt/0/show/shot/a
         refused 1001 cat mnt/3/show/shot/a
         chmod g+r mnt/0/show/shot/a
         as 1001 cat mnt/3/show/shot/a
         setfacl -x u:1001 mnt/4/show
         refused 1001 cat mnt/3/show/shot/a",
    );
}

#[test]
fn a_changed_access_control_list_binds_at_once() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        let (file, refused) = (there.join("plate"), Progress::at(0));
        let allow = |rights: &str| {
            let rule = format!("u:{NOBODY}:{rights},o::-,m::r");
            assert!(
                Command::new("setfacl").args(["-m", &rule]).arg(&file).status().unwrap().success()
            );
        };
        fs::write(&file, "").unwrap();
        allow("r");
        let open = || {
            refused.check("open", || as_nobody(|| File::open(here.join("plate"))).is_err().into())
        };
        while_checking(&[&open], || refused.step(1, || allow("-")));
    });
}

#[test]
fn link_counts_stay_right_when_an_unlink_races_another_mounts_link() {
    let cluster = Cluster::up();
    rounds(|round| {
        let [here, there] = directory(&cluster, round);
        fs::write(there.join("a"), "plate").unwrap();
        let file = File::open(here.join("a")).unwrap();
        // A recall makes the directory a contended one.
        fs::write(there.join("other"), "").unwrap();
        let linked = thread::scope(|scope| {
            let link = scope.spawn(|| fs::hard_link(there.join("a"), there.join("b")).is_ok());
            thread::sleep(Duration::from_micros(round * 97 % 3000));
            fs::remove_file(here.join("a")).unwrap();
            link.join().unwrap()
        });
        assert_eq!(file.metadata().unwrap().nlink(), u64::from(linked));
        assert_eq!(fs::hard_link(here.join("b"), here.join("c")).is_ok(), linked);
    });
}

#[test]
fn removing_a_directory_that_others_keep_swapping_kills_neither() {
    let cluster = Cluster::up();
    let place = |node, name: &str| cluster.mount(node).join(name);
    let held = ["a", "b"].map(|name| {
        fs::create_dir(place(1, name)).unwrap();
        fs::write(place(1, name).join("frame"), "").unwrap();
        File::open(place(0, name)).unwrap()
    });
    let swap = |node| {
        let [a, b] = ["a", "b"].map(|name| place(node, name));
        renameat_with(CWD, &a, CWD, &b, RenameFlags::EXCHANGE).unwrap();
    };
    while_checking(&[&|| swap(1), &|| swap(2)], || {
        rounds(|_| {
            let refusal = fs::remove_dir(place(0, "a")).unwrap_err();
            assert_eq!(refusal.kind(), ErrorKind::DirectoryNotEmpty);
            // Its two lookups can find two directories, and the kernel then kills one.
            fs::rename(place(0, "a"), place(0, "a")).unwrap();
            for dir in &held {
                statat(dir, "frame", AtFlags::empty()).unwrap();
            }
        });
    });
}
