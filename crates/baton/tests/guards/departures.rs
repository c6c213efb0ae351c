//! A transient mount's clean stop costs the others nothing.

use crate::{TOOLS, common::Cluster};

/// The wait, if there is one, is for the mount's window of 2 s.
#[test]
fn a_rename_does_not_wait_for_a_transient_mount_that_has_stopped_cleanly() {
    let script = r#"
        trap 'kill $(jobs -p) 2>/dev/null || true; wait; chattr -fi visitor?/mnt || true' EXIT
        cp -a conf/authority conf/0; net=$(sed -n 's/^listen = "\(.*\)\..*/\1/p' conf/0/node.toml)
        baton invite -c conf/0/node.toml --transient --token-file token &>invitation &
        await grep -q 'baton join' invitation; await test -s token
        for round in {1..5}; do
            home=visitor$round; mkdir mnt/0/$round.tmp
            baton $(grep -om1 'join [0-9.:]\+' invitation) --token-file token --address $net.10$round \
                --config $home/node.toml --data-dir $home/data --mount $home/mnt --no-snapshots >&2
            sed -i '/^http =/d' $home/node.toml; baton node --config $home/node.toml &>log/$home.log &
            await test -d $home/mnt/$round.tmp; sleep 1.$round; kill $!; wait $!
            began=$(date +%s%N); mv mnt/0/$round{.tmp,}; echo $((($(date +%s%N) - began) / 1000000))
        done"#;
    let waits = Cluster::up_with(&["--mounts", "1"]).sh(&format!("{TOOLS}{script}"));
    let waits = Vec::from_iter(waits.lines().map(|it| it.parse::<u64>().unwrap()));
    let long = waits.iter().filter(|wait| **wait > 1500).count();
    assert!(long < 2, "renames waited for a mount that had left: {waits:?} ms");
}
