//! Quotas and `baton du` on real mounts.

mod common;

use common::{Cluster, REFUSED};
use serde_json::{Value, json};

fn sh(cluster: &Cluster, script: &str) -> String {
    cluster.sh(&format!("{REFUSED}\n{script}"))
}

fn json_of(cluster: &Cluster, command: &str) -> Value {
    serde_json::from_str(&cluster.sh(command)).unwrap()
}

#[test]
fn a_runaway_job_gets_edquot_and_nobody_else_does() {
    let cluster = Cluster::up();
    sh(
        &cluster,
        "mkdir -p mnt/0/show/shot mnt/0/other
        head -c 5M /dev/urandom > scene
        cp scene mnt/0/show/shot/scene
        baton quota set mnt/1/show --bytes '20 MiB' --files 10",
    );
    let df =
        sh(&cluster, "df -BM --output=size,used,itotal,iused mnt/2/show/shot | tail -1 | xargs");
    assert_eq!(df.trim(), "20M 5M 10 2");
    sh(
        &cluster,
        "refused 'quota exceeded' dd if=/dev/zero of=mnt/2/show/runaway bs=1M count=200
        test $(stat -c %s mnt/3/show/runaway) -le $((15 << 20))
        dd if=/dev/zero of=mnt/2/other/large bs=1M count=30 status=none
        test $(df -k --output=size mnt/2/other | tail -1) -gt 20480
        refused 'quota exceeded' mv mnt/3/other/large mnt/3/show/
        refused 'cross-device' ln mnt/3/other/large mnt/3/show/
        rm mnt/3/show/runaway
        cp scene mnt/4/show/shot/again

        baton quota set show --bytes 1M | grep -F '/show  (full)'
        refused 'quota exceeded' touch mnt/1/show/new
        refused 'quota exceeded' bash -c 'echo more >> mnt/1/show/shot/scene'
        cmp scene mnt/4/show/shot/scene
        rm mnt/1/show/shot/again",
    );
    let listed = json!([{"path": "/show", "bytes": 5 << 20, "bytes_limit": 1 << 20, "files": 2, "files_limit": 10}]);
    assert_eq!(json_of(&cluster, "baton quota list --json"), listed);
    sh(
        &cluster,
        "refused 'no such directory' baton quota set mnt/0/absent --bytes 1G
        refused 'no such directory' baton quota set mnt/0/other/large --bytes 1G
        refused 'not on a mount' baton quota set . --bytes 1G
        refused 'required' baton quota set mnt/0/show
        refused 'expected a number of bytes' baton quota set mnt/0/show --bytes -5
        refused 'say none' baton quota set mnt/0/show --bytes 1G --files 0
        refused 'no quota of its own' baton quota remove mnt/0/show/shot",
    );
    assert_eq!(json_of(&cluster, "baton quota list --json"), listed);
    sh(&cluster, "baton quota remove mnt/0/show; cp scene mnt/1/show/new; baton fsck");
}

#[test]
fn df_shows_what_is_used_of_a_quota_that_the_cluster_could_not_hold() {
    let cluster = Cluster::up();
    sh(&cluster, "mkdir mnt/0/show; baton quota set show --bytes 1000T");
    let df =
        |columns| sh(&cluster, &format!("df -BM --output={columns} mnt/1/show | tail -1 | xargs"));
    assert_eq!(df("used,iused"), "0M 0\n");
    sh(
        &cluster,
        "head -c 5M /dev/urandom > mnt/0/show/scene; baton quota set show --files 1000000000000",
    );
    assert_eq!(df("used,itotal,iused"), "5M 1000000000000 1\n");
}

#[test]
fn baton_du_adds_up_a_tree_by_directory_and_by_owner() {
    let cluster = Cluster::up();
    sh(
        &cluster,
        "mkdir -p mnt/0/show/{a/deep,b} && cd mnt/0
        head -c 3000000 /dev/zero > show/a/deep/plate; ln show/a/deep/{plate,twin}
        head -c 500 /dev/zero > moved; mv moved show/b; echo outside > outside
        truncate -s 1G show/sparse
        (cd show/b; seq 1100 | xargs -P 4 -n 100 mkfifo)
        chown -R 54321 show/a
        refused 'no such directory' baton du absent",
    );
    let report = json_of(&cluster, "cd mnt/3/show; baton du . --json");
    let directories = json!([
        {"path": ".", "bytes": 3_000_500, "files": 1106},
        {"path": "./a", "bytes": 3_000_000, "files": 2},
        {"path": "./b", "bytes": 500, "files": 1101},
    ]);
    let owners = json!([
        {"uid": 54321, "name": null, "bytes": 3_000_000, "files": 3},
        {"uid": 0, "name": "root", "bytes": 500, "files": 1103},
    ]);
    assert_eq!([&report["directories"], &report["owners"]], [&directories, &owners]);
    sh(&cluster, "baton du mnt/1 --depth 3 | grep -E '2.86 MiB +1  mnt/1/show/a/deep'");
}

#[test]
fn temporary_files_and_fallocate_get_no_more_than_the_room_that_is_left() {
    sh(
        &Cluster::up(),
        r#"mkdir mnt/0/show; baton quota set show --bytes 7M
        refused 'quota exceeded' fallocate -l 8M mnt/1/show/image
        fallocate -l 7M mnt/1/show/image
        temporaries() { python3 -c "import os, tempfile
held = []
for _ in range(6):
    held.append(tempfile.TemporaryFile(dir='mnt/1/show'))
    held[-1].write(bytes(2 << 20)); held[-1].flush(); os.fsync(held[-1])
    if len(held) == $1: held.pop(0).close()"; }
        refused 'quota exceeded' temporaries 4
        temporaries 3"#,
    );
}

#[test]
fn fallocate_asks_no_room_for_the_hole_before_its_range() {
    sh(
        &Cluster::up(),
        "mkdir mnt/0/show; baton quota set show --bytes 7M
        fallocate -o 1G -l 7M mnt/1/show/image
        refused 'quota exceeded' fallocate -o 2G -l 8M mnt/1/show/image",
    );
}

#[test]
fn zeros_that_were_stored_through_a_mapping_can_be_overwritten_at_a_full_quota() {
    sh(
        &Cluster::up(),
        r#"mkdir mnt/0/show
        python3 -c "import mmap
for name, stored in dict(half=b'o' * 2**20 + bytes(2**20), dot=bytes(99) + b'o' + bytes(99)).items():
    with open('mnt/0/show/' + name, 'w+b') as file:
        file.truncate(len(stored))
        with mmap.mmap(file.fileno(), 0) as mapping: mapping[:] = stored; mapping.flush()"
        baton quota set show --bytes 1M
        for file in mnt/1/show/{half,dot}; do
            head -c $(stat -c %s $file) /dev/urandom > new
            dd if=new of=$file bs=1M conv=notrunc status=none
            cmp new $file
        done"#,
    );
}

#[test]
fn stores_into_a_mapping_stay_within_a_quota() {
    sh(
        &Cluster::up(),
        r#"mkdir mnt/0/show; baton quota set show --bytes 1M; truncate -s 32M mnt/0/show/image
        python3 -c "import mmap, os
mapping = mmap.mmap(os.open('mnt/0/show/image', os.O_RDWR), 0)
for _ in range(32): mapping.write(b'x' * 2**20); mapping.flush()" || echo 'the program was stopped'
        test $(tr -d '\0' < mnt/1/show/image | wc -c) -le $((25 << 20))"#,
    );
}

#[test]
fn a_sparse_file_at_a_full_quota_can_be_read_through_a_writable_mapping() {
    sh(
        &Cluster::up(),
        r#"mkdir mnt/0/show; head -c 2M /dev/zero > mnt/0/show/image; truncate -s 4M mnt/0/show/image
        baton quota set show --bytes 1M
        python3 -c "import mmap, os
assert mmap.mmap(os.open('mnt/1/show/image', os.O_RDWR), 0)[:] == bytes(4 << 20)""#,
    );
}
