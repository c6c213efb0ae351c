//! What a pass or a restore says and does when it is cut short, or when its vault is in a bad way.

use std::{thread, time::Duration};

use crate::{
    common::{Cluster, http_get, within},
    studio::Studio,
};

/// `cut_after BYTES` makes a pass whose link breaks.
const CUT: &str = r#"cut_after() {
    printf '#!/bin/sh\nshift; stdbuf -o0 head -c %s | sh -c "$*"\n' $1 > cut
    refused 'has gone' timeout 120 baton mirror $TREE $MIRROR --ssh 'sh cut'
}"#;

#[test]
fn a_restore_that_is_run_again_after_a_pass_does_not_mix_the_two() {
    // A mount hides a part of the copy from the first run.
    let scene = Studio::up(5).sh(r#"echo old > tree/scene; nightly >&2; mkdir back
        restore() { timeout 120 baton mirror back $MIRROR --restore-all; }
        mount -t tmpfs odd vault/tree/lib; refused 'in the mirror' restore; umount vault/tree/lib
        echo new > tree/scene
        if nightly >&2 && restore >&2; then cat back/scene; fi"#);
    assert!(scene != "old\n", "the restore succeeded with a file of the earlier pass");
}

#[test]
fn a_restore_from_an_incomplete_pass_names_what_it_lacks() {
    let said = Studio::up(5).sh(
        "mkdir vault back; mount -t tmpfs -o size=24m vault vault; trap 'umount vault' EXIT
        nightly >&2; head -c 30M /dev/urandom > tree/final; refused 'disk is full' nightly
        timeout 120 baton mirror back $MIRROR --restore-all 2>&1 || echo status $?",
    );
    let is_honest = said.contains("final") && said.ends_with("status 1\n");
    assert!(is_honest, "the restore hides that a file is missing: {said}");
}

#[test]
fn a_restore_ends_though_a_block_of_the_index_is_bad() {
    let status =
        Studio::up(5).sh(r#"mkdir back tree/shot; touch tree/shot/frame-{100..400}; nightly >&2
        index=vault/.baton-mirror/index
        for at in $(grep -abo frame-250 $index | cut -d: -f1); do
            dd if=/dev/zero of=$index bs=4096 seek=$((at / 4096)) count=1 conv=notrunc status=none
        done
        RUST_BACKTRACE=0 timeout -k 1 60 baton mirror back vault --restore-all &> said & restore=$!
        # It has a few seconds to end after a panic.
        while kill -0 $restore && ! grep -q panicked said; do sleep .1; done
        timeout 5 tail --pid $restore -s .1 -f /dev/null || kill $restore || true
        wait $restore || echo $?"#);
    assert!(matches!(status.trim(), "" | "1"), "the restore had to be killed: status {status}");
}

#[test]
fn a_pass_does_not_succeed_without_a_staged_file_that_has_been_deleted() {
    let stale = Studio::up(5).sh(&format!(
        r#"{CUT}
        fill() {{ for n in {{1..8}}; do head -c 1M /dev/urandom > tree/lib/$n; done; }}
        fill; nightly >&2; fill; cut_after 5000000
        find vault/.baton-mirror -path '*/staged/*' -type f -delete
        if nightly >&2; then diff -qr tree/lib vault/tree/lib || true; fi"#
    ));
    assert!(stale.is_empty(), "the pass succeeded, and the copy is old: {stale}");
}

#[test]
fn a_path_on_another_clusters_mount_is_not_taken_for_this_ones() {
    let [ours, other] = [(); 2].map(|()| Cluster::up_with(&["--mounts", "1"]));
    other.sh("echo other > mnt/0/scene");
    let scene = ours.sh(&format!(
        "echo ours > mnt/0/scene
        if timeout 120 baton mirror {} vault >&2; then cat vault/tree/scene; fi",
        other.mount(0).display()
    ));
    assert!(scene != "ours\n", "the wrong cluster was backed up");
}

#[test]
fn the_lag_rises_while_first_passes_fail() {
    const BETWEEN: Duration = Duration::from_secs(5);
    let studio = Studio::up(5);
    studio.sh(
        "mkdir vault tree/shot{1..400}; mount -t tmpfs -o nr_inodes=300 vault vault; ! nightly",
    );
    thread::sleep(BETWEEN);
    studio.sh("trap 'umount vault' EXIT; ! nightly");
    let lag: f64 = within(Duration::from_secs(60), || {
        let metrics = http_get(&studio.web_address(0), "/metrics/cluster");
        let line = metrics.lines().find(|it| it.starts_with("baton_mirror_lag_seconds{"))?;
        line.rsplit(' ').next()?.parse().ok()
    });
    assert!(lag >= BETWEEN.as_secs_f64(), "the lag has started again, and is {lag} s");
}

#[test]
fn a_read_only_vault_can_be_restored_from() {
    let studio = Studio::up(5);
    let complaint =
        studio.sh(r#"mkdir vault back; mount -t tmpfs vault vault; trap 'umount vault' EXIT
        nightly >&2; mount -o remount,ro vault
        said=$(timeout 120 baton mirror back $MIRROR --restore-all 2>&1) || echo "$said""#);
    assert!(complaint.is_empty(), "a sound mirror cannot be restored: {complaint}");
    crate::model::assert_same(&studio.model("back"), &studio.model("tree"));
}

/// Three quarters of their 384 MiB get through.
#[test]
fn a_pass_over_large_files_that_is_cut_short_does_not_start_again() {
    let said = Studio::up(5).sh(&format!(
        r#"{CUT}
        head -c 32M /dev/urandom > tree/0; baton snapshot create one >&2
        for n in {{1..11}}; do baton restore /0 --from one --to /$n >&2; done
        cut_after 288M; nightly"#
    ));
    let (_, sent) = said.split_once("data sent: ").expect(&said);
    let mib: f64 = sent.split_once(" MiB").expect(&said).0.parse().unwrap();
    assert!(mib <= 288.0, "the next pass sent {mib} MiB again");
}

#[test]
fn snapshots_do_not_pile_up_while_a_shard_is_out_of_reach() {
    let count = Studio::up(7).sh(&format!(
        r#"{CUT}
        voters() {{ baton explain $1 | sed -n 's/^shard.*on nodes \(.*\);.*/\1/p' | grep -oE '[0-9]+' | xargs; }}
        council=$(baton status | awk '/^[0-9]+ .*(seat|leader)$/ {{ print $1 }}' | xargs || true)
        # Three nodes of some shard that the council and the root can do without.
        mkdir tree/{{1..20}}
        away=$(for dir in tree/{{1..20}}; do voters $dir; done | python3 -c 'import itertools, sys
needed = [set(it.split()) for it in sys.argv[1:]]
threes = [it for line in sys.stdin for it in itertools.combinations(line.split(), 3)]
print(*next((it for it in threes if not any(voters >= set(it) for voters in needed)), []))' "$council" "$(voters tree/)")
        nightly >&2; head -c 8M /dev/urandom > tree/cache; cut_after 2M
        [ -z "$away" ] || baton dev kill . $away >&2
        for _ in 1 2; do nightly >&2 || true; done
        [ -z "$away" ] || baton dev restart . $away >&2
        timeout 60 sh -c 'until baton snapshot list > list; do sleep 1; done'; grep -c mirror- list"#
    ));
    let count: usize = count.trim().parse().unwrap();
    assert!(count <= 3, "each attempt leaves a snapshot, and there are {count}");
}
