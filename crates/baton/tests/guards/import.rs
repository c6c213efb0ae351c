//! `baton import` among users, failures and mistakes.

use std::{
    fs::{self, File},
    os::{fd::AsRawFd, unix::fs::symlink},
    path::Path,
    process::Command,
    time::Duration,
};

use crate::{
    common::{BATON, Cluster, within},
    run,
};

/// Imports `src` to `mnt/0/to`, and calls `meanwhile` when that is about to read a file in `src/dir`.
fn import_with_a_pause(cluster: &Cluster, meanwhile: impl FnOnce()) {
    let files = ["a", "b", "c"].map(|name| File::open(cluster.dir().join("src/dir").join(name)));
    let files = files.map(Result::unwrap);
    // SAFETY: these calls take only numbers. Whoever opens a file waits until its lease is given
    // up, and the signal that tells us so is one that is ignored.
    let fcntl = |file: &File, call, with: i32| unsafe { libc::fcntl(file.as_raw_fd(), call, with) };
    const F_SETSIG: i32 = 10;
    for file in &files {
        assert_eq!(fcntl(file, F_SETSIG, libc::SIGURG), 0);
        assert_eq!(fcntl(file, libc::F_SETLEASE, libc::F_WRLCK), 0);
    }
    let mut import = Command::new(BATON);
    import.args(["import", "-j", "1", "src", "mnt/0/to"]).current_dir(cluster.dir());
    let mut import = import.spawn().unwrap();
    let is_wanted = |file: &File| fcntl(file, libc::F_GETLEASE, 0) != libc::F_WRLCK;
    within(Duration::from_secs(60), || files.iter().any(is_wanted).then_some(()));
    meanwhile();
    for file in &files {
        fcntl(file, libc::F_SETLEASE, libc::F_UNLCK);
    }
    import.wait().unwrap();
}

#[test]
fn a_symlink_that_is_swapped_in_leads_nowhere() {
    let cluster = Cluster::up();
    let swap = |dir: &str, target: &str| {
        let dir = cluster.dir().join(dir);
        fs::rename(&dir, Path::new(&dir).with_extension("old")).unwrap();
        symlink(cluster.dir().join(target), dir).unwrap();
    };
    run(
        &cluster,
        "mkdir -p src/dir private etc; chmod 777 src/dir
        for name in a b c; do echo planted >src/dir/$name; echo secrets >private/$name; done",
    );
    import_with_a_pause(&cluster, || swap("src/dir", "private"));
    run(
        &cluster,
        r#"test "$(cat mnt/1/to/dir/{a,b,c} | sort -u)" = planted
        rm -r src/dir mnt/0/to; mv src/dir.old src/dir"#,
    );
    import_with_a_pause(&cluster, || swap("mnt/0/to/dir", "etc"));
    run(&cluster, r#"test -z "$(ls -A etc)"; test $(stat -c %a etc) != 777"#);
}

/// To the import, this looks just like a new file that has got a deleted one's inode number.
#[test]
fn a_later_name_is_not_linked_to_the_copy_of_other_bytes() {
    let cluster = Cluster::up();
    // Whichever way tmpfs lists these, the pause comes between the two names.
    run(
        &cluster,
        "mkdir src; mount -t tmpfs source src; mkdir src/{one,dir,two}
        touch src/dir/{a,b,c}; echo old >src/one/frame; ln src/one/frame src/two",
    );
    import_with_a_pause(&cluster, || {
        run(
            &cluster,
            "cp -p src/one/frame was; echo new >src/one/frame; touch -r was src/one/frame",
        )
    });
    run(
        &cluster,
        r#"trap 'umount -l src' EXIT
        test "$(cat mnt/1/to/*/frame)" = old
        baton import src mnt/0/to; baton import --check src mnt/1/to"#,
    );
}

#[test]
fn a_users_import_catches_up_in_a_read_only_directory() {
    run(
        &Cluster::up(),
        "cp $(which baton) .; mkdir -p src/final mnt/0/home; echo one >src/final/one; chmod 555 src/final
        chown -R $user src mnt/0/home; as_user ./baton import src mnt/0/home/to
        echo two >src/final/two; as_user ./baton import src mnt/0/home/to
        diff -r src mnt/1/home/to; test $(stat -c %a mnt/1/home/to/final) = 555",
    );
}

#[test]
fn a_directory_is_not_handed_over_with_the_files_of_another() {
    run(
        &Cluster::up(),
        "mkdir -p src/vault src/shot; chmod 700 src/vault; chown $user src
        echo secret >src/vault/key; touch src/shot/frame
        baton import src mnt/0/to
        as_user mv src/vault src/aside; as_user mkdir src/vault; chown -R $user src/shot
        fails 'did not come from it' baton import src mnt/0/to
        fails denied as_user cat mnt/1/to/vault/key
        baton import --check src/shot mnt/1/to/shot",
    );
}

#[test]
fn a_directory_is_not_opened_up_with_the_files_of_another() {
    run(
        &Cluster::up(),
        "mkdir -p src/vault src/public src/shot; chmod 700 src/vault src/shot; chown $user src
        echo secret >src/vault/key; echo pixels >src/shot/frame
        baton import src mnt/0/to
        as_user mv src/vault src/aside; as_user mv src/public src/vault; chmod 755 src/shot
        fails 'did not come from it' baton import src mnt/0/to
        fails denied as_user cat mnt/1/to/vault/key
        as_user cat mnt/1/to/shot/frame",
    );
}

#[test]
fn a_copy_stays_until_there_is_a_better_one() {
    run(
        &Cluster::up(),
        r#"cp $(which baton) .; mkdir src mnt/0/home; echo first >src/scene; chown -R $user src mnt/0/home
        as_user ./baton import src mnt/0/home/to
        echo second >>src/scene; chown root src/scene; chmod 600 src/scene
        touch mnt/0/home/to/.baton-import-$(printf %032d 7)
        fails denied as_user ./baton import src mnt/0/home/to
        test "$(cat mnt/1/home/to/scene)" = first
        test "$(ls -A mnt/1/home/to)" = scene

        rm src/scene; touch src/plan; chown $user src/plan; chmod 640 src/plan
        fails 'another group' as_user ./baton import src mnt/0/home/to
        test ! -e mnt/1/home/to/plan"#,
    );
}

#[test]
fn an_import_outlasts_another_that_takes_its_draft_for_a_leftover() {
    run(
        &Cluster::up(),
        r#"mkdir src mnt/0/to; head -c 32M /dev/urandom >src/scene
        baton import src mnt/0/to & first=$!
        while test -z "$(ls -A mnt/0/to)" && kill -0 $first; do :; done
        kill -STOP $first || true
        second=0; baton import src mnt/1/to || second=$?
        kill -CONT $first || true
        wait $first; test $second = 0
        cmp src/scene mnt/1/to/scene
        test "$(ls -A mnt/1/to)" = scene"#,
    );
}

/// In the pause, the names that have been copied get copies of their own, as from another import.
#[test]
fn an_import_joins_the_hard_links_that_another_has_parted() {
    let cluster = Cluster::up();
    run(
        &cluster,
        "mkdir src; echo frame >src/1; for n in $(seq 2 40); do ln src/1 src/$n; done
        mkdir src/dir; touch src/dir/{a,b,c}; for n in $(seq 41 80); do ln src/1 src/$n; done",
    );
    import_with_a_pause(&cluster, || {
        run(
            &cluster,
            "cd mnt/1/to; for n in $(ls | grep -v dir); do cp -p $n new; mv new $n; done",
        );
    });
    run(&cluster, "baton import --check src mnt/2/to; diff -r src mnt/2/to");
}

#[test]
fn a_copy_has_the_lists_attributes_devices_and_links_of_its_original() {
    run(
        &Cluster::up(),
        r#"mkdir -p src/{team,vault}; cd src; touch contract note one apart; ln one twin; cp -p apart joined
        ln -s nowhere link; ln link link-too; mknod device c 1 3
        chmod 750 vault; chmod 640 contract
        setfacl -m u:$user:r contract; setfacl -m u:$user:rx vault; setfacl -d -m u:$user:rwx team
        setfattr -n user.state -v draft note; cd ..
        baton import src mnt/0/to
        describe() (
            cd $1; getfattr -h -d -m '^(user|system)' $(find . | sort); stat -c '%n %a %h %t:%T' $(find . ! -type d | sort)
        )
        follow() {
            cp -a src/. times; (cd src; eval "$1"); touch -r times src; touch -r times/team src/team
            if [ $2 = seen ]; then fails 'its copy has' baton import --check src mnt/1/to; fi
            baton import src mnt/0/to; baton import --check src mnt/1/to
            diff <(describe src) <(describe mnt/2/to); rm -r times
        }
        follow 'setfacl -n -x u:$user contract' seen
        follow 'setfacl -b vault' seen
        follow 'setfattr -n user.state -v final note' seen
        follow 'rm device; mknod device c 1 5; touch -r ../times/device device' seen
        follow 'rm twin; cp -p one twin' seen
        follow 'ln -f apart joined' seen
        follow 'touch salaries; chmod 640 salaries; mv salaries team' new"#,
    );
}

#[test]
fn a_destination_that_is_on_no_mount_is_refused() {
    run(
        &Cluster::empty(),
        "mkdir src bare; touch src/scene
        fails 'not on a BatonFS mount' baton import src bare/to
        test ! -e bare/to; cp -a src bare/to
        fails 'not on a BatonFS mount' baton import --check src bare/to",
    );
}

#[test]
fn an_import_into_its_own_source_is_refused_through_another_mount_too() {
    run(
        &Cluster::up(),
        "mkdir -p mnt/0/show/shot
        fails 'inside the other' baton import mnt/0/show mnt/0/show/shot/copy
        fails 'inside the other' baton import mnt/0/show mnt/1/show
        fails 'inside the other' baton import mnt/0/show/shot mnt/1/show
        fails 'inside the other' baton import mnt/0/show mnt/1/show/shot/copy
        test ! -e mnt/0/show/shot/copy; baton import mnt/0/show mnt/1/beside",
    );
}

#[test]
fn an_import_through_a_bind_mount_of_its_source_does_not_copy_its_own_copy() {
    run(
        &Cluster::up(),
        "mkdir -p mnt/0/show/shot bind; mount --bind mnt/0/show/shot bind; trap 'umount -l bind' EXIT
        fails 'inside the other' baton import mnt/0/show bind/copy
        test ! -e bind/copy/shot/copy",
    );
}

#[test]
fn a_catch_up_sees_a_large_file_that_was_changed_under_its_old_mtime() {
    run(
        &Cluster::up(),
        "mkdir src; seq 100000 >src/scene; baton import src mnt/0/to
        echo new | dd of=src/scene conv=notrunc; touch -r mnt/0/to/scene src/scene
        baton import src mnt/0/to; cmp src/scene mnt/1/to/scene",
    );
}

/// With inodes of 128 bytes, ext4 keeps whole seconds. The `chmod` moves the copy's ctime on.
#[test]
fn a_catch_up_sees_a_second_change_within_the_sources_tick() {
    run(
        &Cluster::up(),
        "mkdir src; mkfs.ext4 -q -I 128 image 16M; mount -o loop image src; trap 'umount -l src' EXIT
        for n in 1 2 3; do
            python3 -c 'import time; time.sleep(1.02 - time.time() % 1)'
            mkdir src/$n; seq 20000 >src/$n/scene; baton import src/$n mnt/0/$n
            echo new | dd of=src/$n/scene conv=notrunc; sleep 1.5; chmod u+r mnt/0/$n/scene
            baton import src/$n mnt/0/$n; cmp src/$n/scene mnt/1/$n/scene
        done",
    );
}

#[test]
fn a_catch_up_sees_look_alike_files_in_a_renamed_directory() {
    run(
        &Cluster::up(),
        "mkdir -p src/{v1,v2}; for v in v1 v2; do head -c 70000 /dev/urandom >src/$v/frame; done
        touch -d 2020-01-01 src/*/frame; sleep 1.1; baton import src mnt/0/to
        mv src/{v1,old}; mv src/{v2,v1}; mv src/{old,v2}
        baton import src mnt/0/to; diff -r src mnt/1/to
        baton import src mnt/2/to | grep '2 files show no change'; baton import --check src mnt/3/to",
    );
}

#[test]
fn a_large_copy_shows_nothing_of_the_note_that_spares_it_a_second_reading() {
    run(
        &Cluster::up(),
        r#"cp $(which baton) .; mkdir src mnt/0/home; seq 100000 >src/scene; chmod 444 src/scene
        chown -R $user src mnt/0/home; touch -a -d @1600000000.123456789 src/scene
        as_user ./baton import src mnt/0/home/to
        test $(stat -c %.9X mnt/1/home/to/scene) = 1600000000.123456789
        test -z "$(getfattr -m - mnt/1/home/to/scene)"
        as_user ./baton import src mnt/2/home/to | grep '1 files show no change'

        baton import src mnt/0/home/again; chown root mnt/0/home/again/scene; chmod 666 mnt/0/home/again/scene
        fails 'not permitted' as_user setfattr -n system.baton.origin -v forged mnt/1/home/again/scene
        fails 'not permitted' as_user setfattr -x system.baton.origin mnt/1/home/again/scene"#,
    );
}

/// The tests' kernel has no NFS client, so the command is shown a mount table that says so.
#[test]
fn a_source_on_nfs3_is_imported_only_if_its_permissions_are_vouched_for() {
    run(
        &Cluster::up(),
        r#"mkdir -p src/old; mount -t tmpfs filer src/old; trap 'umount -l src/old' EXIT
        echo secret >src/old/file; sed 's/ - tmpfs filer / - nfs filer /' /proc/self/mountinfo >table
        import() { unshare -m sh -c 'mount --bind table /proc/$$/mountinfo && exec baton import "$@"' - "$@"; }
        fails NFSv3 import src/old mnt/0/old; fails NFSv3 import src mnt/0/all
        test -z "$(find mnt/1 -name file)"
        import --no-hidden-acls src mnt/0/all; diff -r src mnt/1/all"#,
    );
}

#[test]
fn a_name_cannot_forge_a_line_of_the_report_of_an_import() {
    run(
        &Cluster::up(),
        r#"name=$'a\nImported\e[8m'
        mkdir -p src "mnt/0/to/$name"; touch "src/$name"
        baton import src mnt/0/to >report 2>&1 && exit 1
        grep -F 'a\x0aImported\x1b[8m' report
        test $(grep -c ^Imported report) = 1"#,
    );
}
