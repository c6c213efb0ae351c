//! Real programs, each writing on one node and checked from another.

mod common;

use common::{Cluster, process_figure};

/// Makes `tree`, which has one of everything that an archive must keep.
const MAKE_TREE: &str = r#"
    mkdir -p tree/{a/b/c,empty,shared} && cd tree
    for i in $(seq 120); do head -c $((i * i * 7)) /dev/urandom >a/b/file-$i; done
    head -c 9000000 /dev/urandom >big
    truncate -s 50M sparse && echo end >>sparse
    echo odd >"a/name with spaces and ü" && touch a/b/c/nothing
    ln big a/hard-link && ln -s ../big a/link && ln -s nowhere dangling && mkfifo pipe
    chown 1234:5678 big a/b/file-1 && chmod 4750 a/b/file-1 && chmod 3775 shared
    setfattr -n user.shot -v 0420 big
    touch -d '2001-02-03 04:05:06.123456789' a/b/file-2 empty
    cd ..
    describe() (
        cd "$1"
        find . -type d -printf '%p %m %U %G %T@\n' -o -printf '%p %y %m %U %G %T@ %s %n %l\n' | sort
        find . -type f -exec md5sum {} + | sort
        getfattr -d big
    )
"#;

#[test]
fn git_clones_on_one_node_and_passes_fsck_on_another() {
    Cluster::up().sh(r#"
        export HOME=$PWD GIT_CONFIG_NOSYSTEM=1
        git config --global user.name Tester; git config --global user.email tester@example.com
        git config --global gc.autoDetach false
        git init -q origin
        for commit in $(seq 8); do
            for i in $(seq 25); do
                mkdir -p origin/$((i % 6)); head -c $((i * 999)) /dev/urandom >origin/$((i % 6))/$i
            done
            git -C origin add .; git -C origin commit -qm $commit
        done
        git clone -q --no-hardlinks origin mnt/0/work
        git -C mnt/1/work fsck --full --strict
        test -z "$(git -C mnt/2/work status --porcelain)"
        echo more >>mnt/2/work/1/1; git -C mnt/3/work commit -qam more; git -C mnt/4/work gc -q
        git -C mnt/0/work fsck --full --strict
        test $(git -C mnt/1/work rev-list --count HEAD) = 9
    "#);
}

#[test]
fn tar_makes_a_round_trip() {
    Cluster::up().sh(&format!(
        "{MAKE_TREE}
        pack() {{ tar --format=posix --xattrs --sparse -C $1 -c tree | tar --xattrs -C $2 -xp; }}
        mkdir back; pack . mnt/0; pack mnt/1 back
        diff <(describe tree) <(describe mnt/2/tree)
        diff <(describe tree) <(describe back/tree)
        rm -r mnt/3/tree; test -z \"$(ls -A mnt/0)\""
    ));
}

#[test]
fn rsync_makes_a_round_trip_and_then_has_nothing_to_do() {
    Cluster::up().sh(&format!(
        "{MAKE_TREE}
        copy() {{ rsync -aHXS --modify-window=-1 --delete \"$@\"; }}
        copy tree mnt/0; copy mnt/1/tree/ back
        diff <(describe tree) <(describe back)
        test -z \"$(copy --checksum --itemize-changes tree mnt/2)\"
        rm tree/a/b/file-9*; echo more >>tree/a/b/file-80; copy tree mnt/3
        diff <(describe tree) <(describe mnt/4/tree)"
    ));
}

#[test]
fn import_keeps_everything_resumes_and_finds_damage() {
    Cluster::up().sh(&format!(
        "{MAKE_TREE}
        timeout --signal KILL 0.1 baton import tree mnt/0/tree || true
        baton import tree mnt/0/tree
        diff <(describe tree) <(describe mnt/1/tree)
        baton import --check tree mnt/2/tree
        baton warm mnt/3/tree | grep 'Read 125 files'

        first=$(stat -c %i mnt/0/tree/a/b/file-7); truncate -s 5 mnt/4/tree/a/b/file-8
        baton import tree mnt/0/tree
        diff <(describe tree) <(describe mnt/1/tree)
        test $(stat -c %i mnt/0/tree/a/b/file-7) = $first

        echo rot | dd of=mnt/4/tree/sparse conv=notrunc; touch -r tree/sparse mnt/4/tree/sparse
        ! baton import --check tree mnt/2/tree"
    ));
}

#[test]
fn import_replaces_a_copy_that_differs_only_in_its_contents() {
    Cluster::up().sh("
        mkdir tree; echo scene >tree/file; baton import tree mnt/0/tree
        echo spoil >mnt/1/tree/file; touch -r tree/file mnt/1/tree/file
        baton import tree mnt/0/tree; cmp tree/file mnt/2/tree/file");
}

#[test]
fn selinux_labels_are_refused_and_do_not_stop_an_import() {
    Cluster::up().sh(r#"
        mkdir tree && touch tree/file mnt/0/file
        setfattr -n security.selinux -v system_u:object_r:etc_t:s0 tree/file
        baton import tree mnt/1/tree
        (setfattr -n security.selinux -v x mnt/0/file || true) 2>&1 | grep -q 'not supported'
        (getfattr -n security.selinux mnt/0/file || true) 2>&1 | grep -q 'not supported'
    "#);
}

#[test]
fn a_parallel_make_builds_a_program_that_runs_from_other_mounts() {
    Cluster::up().sh(r#"
        mkdir mnt/0/src; top=$PWD; cd mnt/0/src
        for i in $(seq 24); do echo "int f$i(void) { return $i; }" >f$i.c; done
        { echo '#include <stdio.h>'; printf 'int f%d(void);\n' $(seq 24)
          echo "int main(void) { printf(\"%d\", 0 $(printf '+ f%d()' $(seq 24))); }"; } >main.c
        printf 'sum: $(patsubst %%.c,%%.o,$(wildcard *.c))\n\t$(CC) -o $@ $^\n' >Makefile
        cd $top
        make -s -j8 -C mnt/1/src
        test $(mnt/2/src/sum) = 300
        make -q -C mnt/3/src
        echo 'int f1(void) { return 1001; }' >mnt/4/src/f1.c
        make -s -j8 -C mnt/3/src
        test $(mnt/2/src/sum) = 1300
    "#);
}

#[test]
fn sqlite_is_updated_from_every_node_at_once() {
    let output = Cluster::up().sh(r#"
        sqlite3 mnt/0/db 'create table total(n); insert into total values(0);
                          create table log(n primary key, padding)'
        step='begin immediate; update total set n = n + 1;
              insert into log select n, randomblob(3000) from total; commit;'
        for node in 0 1 2 3 4; do
            for i in $(seq 20); do echo "$step"; done |
                sqlite3 -bail -cmd '.timeout 300000' mnt/$node/db &
            jobs+=($!)
        done
        for job in ${jobs[@]}; do wait $job; done
        sqlite3 mnt/2/db 'pragma journal_mode; pragma integrity_check;
                          select n from total; select count(*), max(n) from log'
    "#);
    assert_eq!(output, "delete\nok\n100\n100|100\n");
}

#[test]
fn a_file_far_larger_than_the_memory_settings_streams_through() {
    const FILE_MIB: u64 = 768;
    let cluster = Cluster::up();
    cluster.sh(&format!(
        r"sed -i -E 's/^# (read_cache_mib|dirty_mib) = .*/\1 = 32/' conf/[01]/node.toml
        baton dev restart . 0 1
        numbers() {{ head -c {FILE_MIB}M <(seq 1000000000); }}
        numbers | dd of=mnt/0/big bs=1M iflag=fullblock status=none
        cmp <(numbers) mnt/1/big"
    ));
    for node in [0, 1] {
        let peak_mib = process_figure(cluster.pid(node), "VmHWM") / 1024;
        assert!(peak_mib < FILE_MIB / 2, "node {node} used {peak_mib} MiB");
    }
}

#[test]
fn permissions_bind_other_users_on_every_node() {
    Cluster::up().sh(r#"
        as() { setpriv --reuid $1 --regid $1 --groups 3000 "${@:2}"; }
        refused() { if as "$@" 2>complaint; then return 1; fi; grep -qiE 'denied|not permitted' complaint; }
        mkdir -m 1777 mnt/0/scratch; mkdir -m 2770 mnt/0/team; chgrp 3000 mnt/0/team
        as 1001 sh -c 'umask 022; echo mine >mnt/1/scratch/a; mkdir mnt/1/team/shot'
        test "$(stat -c '%u %g %a' mnt/2/team/shot)" = '1001 3000 2755'
        test $(as 1002 cat mnt/2/scratch/a) = mine
        refused 1002 sh -c 'echo theirs >mnt/2/scratch/a'
        refused 1002 rm -f mnt/3/scratch/a
        refused 1002 mv mnt/3/scratch/a mnt/3/scratch/b
        refused 1002 chmod 777 mnt/3/scratch/a
        as 1001 chmod 600 mnt/1/scratch/a
        refused 1002 cat mnt/2/scratch/a
        as 1002 ls mnt/4/team/shot; chmod 700 mnt/0/team
        refused 1002 ls mnt/4/team/shot
        as 1001 rm mnt/4/scratch/a
    "#);
}

#[test]
fn access_control_lists_are_inherited_and_bind_every_node_at_once() {
    Cluster::up().sh(r#"
        as() { setpriv --reuid $1 --regid $1 --clear-groups "${@:2}"; }
        refused() { if as "$@" 2>complaint; then return 1; fi; grep -qi denied complaint; }
        mkdir -m 700 mnt/0/show; setfacl -m u:1001:rx,d:u:1001:rwx mnt/0/show
        mkdir mnt/1/show/shot; echo take >mnt/2/show/shot/a
        getfacl -n mnt/3/show/shot | grep -x default:user:1001:rwx
        as 1001 sh -c 'echo again >>mnt/3/show/shot/a'
        refused 1002 cat mnt/3/show/shot/a
        for round in $(seq 20); do
            as 1001 cat mnt/4/show/shot/a; chmod g-r mnt/0/show/shot/a
            refused 1001 cat mnt/4/show/shot/a; chmod g+r mnt/1/show/shot/a
        done
        as 1001 cat mnt/4/show/shot/a; setfacl -x u:1001 mnt/2/show
        refused 1001 cat mnt/4/show/shot/a
    "#);
}

#[test]
fn changing_a_file_in_any_way_takes_its_set_id_bits_unless_root_does_it() {
    Cluster::up().sh(r#"
        leaves() {
            head -c 9000 /dev/urandom >mnt/0/tool; chmod $2 mnt/0/tool
            setpriv --reuid $1 --regid $1 --clear-groups sh -c "$4 mnt/1/tool"
            test "$(stat -c %a mnt/1/tool mnt/2/tool | xargs)" = "$3 $3"
        }
        for change in 'echo >>' 'fallocate -l 10000' 'fallocate -p -l 10' 'fallocate -z -l 10'; do
            leaves 1001 6777 777 "$change"
            leaves 1001 6666 666 "$change"
            leaves 0 6777 6777 "$change"
        done
    "#);
}
