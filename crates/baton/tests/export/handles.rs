//! Which file handles a gateway honours.

use std::{fs, os::fd::AsRawFd};

use rustix::fs::{AtFlags, StatxFlags, statx};

use super::*;

#[test]
fn a_handle_is_the_same_on_every_gateway_and_outlives_restarts_and_moves() {
    let cluster = cluster_exporting(&["/show", "/show"]);
    cluster.sh("mkdir -p mnt/0/show/{a/b,z}; echo -n plate >mnt/0/show/a/b/f");
    let [first, second] = [GATEWAY, SECOND].map(|it| cluster.mount(it));
    let [file, dir] = ["a/b/f", "a/b"].map(|path| Handle::of(&first.join(path)));
    let check = |mount: &Path, place: &str| {
        assert_eq!(start_of(&file.open(mount).unwrap()).unwrap(), "plate");
        let dir = dir.open(mount).unwrap();
        let link = format!("/proc/self/fd/{}", dir.as_raw_fd());
        assert_eq!(fs::read_link(&link).unwrap(), mount.join(place));
        assert_eq!(Handle::of(&Path::new(&link).join("f")), file);
    };
    // That kernel has seen neither.
    check(&second, "a/b");
    cluster.dev("reload", &["5"]);
    check(&first, "a/b");
    cluster.sh("mv mnt/0/show/a mnt/0/show/z/moved");
    assert_eq!(Handle::of(&second.join("z/moved/b")), dir);
    check(&second, "z/moved/b");
    restart(&cluster, GATEWAY);
    check(&first, "z/moved/b");

    cluster.sh("rm -r mnt/0/show/z");
    restart(&cluster, GATEWAY);
    assert!(file.is_stale(&first) && dir.is_stale(&first));
}

#[test]
fn a_handle_from_outside_the_exported_directory_is_refused() {
    let cluster = cluster_exporting(&["/dune", "/tron"]);
    cluster.sh("mkdir mnt/0/{dune,tron}/shots; touch mnt/0/{dune,tron}/plate");
    let [dune, tron] = [GATEWAY, SECOND].map(|it| cluster.mount(it));
    for name in ["shots", "plate"] {
        let (own, foreign) = (Handle::of(&dune.join(name)), Handle::of(&tron.join(name)));
        assert!(!own.is_stale(&dune) && foreign.is_stale(&dune));
        for generation in [0, own.words[2]] {
            let [high, low, _] = foreign.words;
            assert!(Handle { words: [high, low, generation], ..foreign }.is_stale(&dune));
        }
    }
    let shots = Handle::of(&dune.join("shots"));
    // Numbers of no inode, and of no shard.
    for words in [[0, 77_777, 0], [0x3fff_0000, 5, 0]] {
        assert!(Handle { words, ..shots }.is_stale(&dune));
    }
    let open = fs::File::open(dune.join("shots")).unwrap();
    cluster.sh("mv mnt/0/dune/shots mnt/0/tron/taken");
    let mut room = [std::mem::MaybeUninit::uninit(); 4096];
    let listed = rustix::fs::RawDir::new(&open, &mut room).next().and_then(Result::err);
    assert_eq!(listed, Some(rustix::io::Errno::STALE));
    assert_eq!(rustix::fs::fchmod(&open, 0o777.into()), Err(rustix::io::Errno::STALE));
    drop(open);
    assert!(shots.is_stale(&dune));
}

#[test]
fn a_gateway_serves_the_directory_that_has_the_exported_path() {
    let cluster = cluster_exporting(&["/shows/dune"]);
    let mount = cluster.mount(GATEWAY);
    cluster.sh("mkdir mnt/5/shots; echo ruined >mnt/5/plate");
    let shots = Handle::of(&mount.join("shots"));
    cluster.sh(&format!(
        "{REFUSED}
         mv mnt/0/shows mnt/0/ruined
         refused 'Stale file handle' touch mnt/5/lost
         mkdir -p mnt/0/shows/dune/shots
         echo restored >mnt/0/shows/dune/plate
         echo saved >mnt/5/shots/frame"
    ));
    let plate = Handle::of(&mount.join("plate"));
    for _ in 0..2 {
        assert!(shots.is_stale(&mount) && !plate.is_stale(&mount));
        assert_eq!(
            cluster.sh("cat mnt/5/plate mnt/0/shows/dune/shots/frame | xargs"),
            "restored saved\n"
        );
        cluster.dev("reload", &["5"]);
    }
}

#[test]
fn an_open_file_outlasts_its_exported_directory() {
    let cluster = cluster_exporting(&["/show"]);
    cluster.sh("touch mnt/0/show/log; chown 6001 mnt/0/show");
    let (farm, here) = (cluster.mount(FARM).join("show/log"), cluster.mount(GATEWAY).join("log"));
    let (farm, here) = (open_to_write(&farm), open_to_write(&here));
    let steps = ["mv show old", "mkdir show; ls ../5", "mv old/log .; rmdir old show"];
    for (len, step) in (1..).zip(steps) {
        cluster.sh(&format!("cd mnt/0; {step}"));
        farm.write_all_at(b"x", len - 1).and_then(|()| farm.sync_all()).unwrap();
        flock(&here, FlockOperation::LockExclusive).unwrap();
        // The NFS server goes by the size that the lock has left in the kernel.
        let how = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        assert_eq!(statx(&here, "", how, StatxFlags::SIZE).unwrap().stx_size, len, "{step}");
        assert_eq!(here.metadata().unwrap().len(), len);
        flock(&here, FlockOperation::Unlock).unwrap();
    }
}

#[test]
fn an_open_file_can_be_moved_into_the_new_exported_directory() {
    let cluster = cluster_exporting(&["/show"]);
    let log = open_to_write(&cluster.mount(GATEWAY).join("log"));
    cluster.sh("cd mnt/0; mv show old; mkdir show; mv old/log show; stat ../5/log");
    log.write_all_at(b"new", 0).unwrap();
    assert_eq!(cluster.sh("cat mnt/0/show/log"), "new");
}

#[test]
fn handles_from_a_new_exported_directory_outlast_the_mount() {
    let cluster = cluster_exporting(&["/show"]);
    cluster.sh("cd mnt/0; mv show old; mkdir show; touch show/plate");
    let plate = Handle::of(&cluster.mount(GATEWAY).join("plate"));
    restart(&cluster, GATEWAY);
    assert!(!plate.is_stale(&cluster.mount(GATEWAY)), "the handle has changed");
}
