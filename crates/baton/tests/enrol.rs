//! From bare directories to a mounted cluster with `init`, `join` and `invite`.

mod common;

use common::Cluster;

/// Machine N has the address `$net.N` and the directory `N`.
const MACHINES: &str = r#"
    net=127.$((RANDOM % 250 + 1)).$((RANDOM % 250))
    trap 'kill $(jobs -p) 2>/dev/null; wait; umount -l 7/past 2>/dev/null || true; umount -l ?/mnt 2>/dev/null || chattr -fi ?/mnt || true' EXIT
    place() { echo --config $1/node.toml --data-dir $1/data --mount $1/mnt; }
    await() { for _ in $(seq 600); do "$@" 2>/dev/null && return; sleep 0.1; done; "$@"; }
    start() { baton node --config $1/node.toml >$1/log 2>&1 & }
    join() { grep -Eo '[0-9a-f]{64}' $1 | $(grep 'baton join' $1) "${@:2}"; }
    fails() { if "${@:2}" 2>complaint; then return 1; fi; grep "$1" complaint; }
"#;

#[test]
fn five_machines_found_a_cluster_and_more_are_invited() {
    Cluster::empty().sh(&format!(
        r#"{MACHINES}
        fails 'at least five' baton init $net.1 --nodes 4 $(place 1)
        printf %064d $RANDOM$RANDOM >token
        baton init $net.1 --token-file token $(place 1) >founding & waiting=($!)
        await grep -q "$(cat token)" founding
        fails 'token is wrong' baton join $net.1 --token-file <(printf %064d 7) $(place 9)
        for i in 2 3 4 5; do join founding --address " $net.$i" --rack "Row $i"$'\r' $(place $i) & waiting+=($!); done
        for job in ${{waiting[@]}}; do wait $job; done
        if touch 1/mnt/early || touch 2/mnt/early; then exit 1; fi
        for i in 1 2 3 4 5; do start $i; done
        for i in 1 2 3 4 5; do await mountpoint -q $i/mnt; done
        echo hello >2/mnt/greeting
        baton status -c 1 --json >status || true; grep '"row-3"' status
        fails 'does not show' join founding --config 8/node.toml --data-dir 8/data$'\r' --no-mount
        test $(stat -c %a 3/node.key) = 600
        fails 'already a node' join founding $(place 2)

        baton invite -c 1/node.toml >storing & await grep -Eq '[0-9a-f]{{64}}' storing
        join storing --address $net.6 $(place 6); wait $!
        baton invite -c 1/node.toml --workstations >mounting & await grep -Eq '[0-9a-f]{{64}}' mounting
        join mounting --address $net.7 --snapshots 7/past $(place 7); wait $!
        for i in 6 7; do start $i; await mountpoint -q $i/mnt; grep hello $i/mnt/greeting; done
        baton snapshot create first -c 1; await grep hello 7/past/first/greeting; await grep hello 6/mnt-snapshots/first/greeting
        baton invite -c 1/node.toml --workstations >exporting & await grep -Eq '[0-9a-f]{{64}}' exporting
        join exporting --address $net.9 --export / $(place 9); wait $!
        start 9; await grep hello 9/mnt/greeting

        fails 'used up or expired' join storing --address $net.8 $(place 8)
        fails 'token expired' baton invite -c 1/node.toml --minutes 0
        fails "lacks the cluster's authority" baton invite -c 2/node.toml
        fails 'workstation cannot administer' baton invite -c 7/node.toml"#
    ));
}

#[test]
fn a_storage_node_is_told_if_its_data_shares_a_file_system() {
    Cluster::empty().sh(&format!(
        r#"{MACHINES}
        trap 'umount -l disk?' EXIT
        for i in 1 2 3 4 5; do mkdir disk$i; mount -t tmpfs -o mode=755 none disk$i; done
        mkdir disk1/lost+found disk3/scratch; mkdir disk4/part; umount disk5; mount --bind disk4/part disk5
        printf %064d $RANDOM$RANDOM >token
        enrol() {{ baton "${{@:3}}" --token-file token -c $1/node.toml --data-dir $2 --no-mount >said$1 2>&1; }}
        enrol 1 disk1/baton/data init $net.1 & waiting=($!)
        await grep -q "$(cat token)" said1
        for node in '2 disk2' '3 disk3/baton/data' '4 disk4/data' '5 disk5'; do
            enrol $node join $net.1 --address $net.${{node% *}} & waiting+=($!)
        done
        for job in ${{waiting[@]}}; do wait $job; done
        [ "$(grep -l 'shares its file system' said? | xargs)" = 'said3 said4 said5' ]"#
    ));
}

#[test]
fn transient_mounts_come_and_go_on_one_invitation_until_it_is_revoked() {
    Cluster::empty().sh(&format!(
        r#"{MACHINES}
        printf %064d $RANDOM$RANDOM >founding
        store() {{ echo --token-file founding --config $1/node.toml --data-dir $1/data --no-mount; }}
        baton init $net.1 --acls $(store 1) >out & waiting=($!)
        await grep -q 'baton join' out
        for i in 2 3 4 5; do baton join $net.1 --address $net.$i $(store $i) & waiting+=($!); done
        for job in ${{waiting[@]}}; do wait $job; done
        for i in 1 2 3 4 5; do start $i; done
        await baton status -c 1
        is_declared() {{ {{ baton status -c 1 || true; }} | grep 'ACLs *declared'; }}; await is_declared

        baton invite -c 1/node.toml --transient --token-file token >lasting & lobby=$!
        await grep -q 'baton join' lasting
        test $(stat -c %a token) = 600
        come() {{ $(grep 'baton join' lasting) --address $net.$1 $(place $1); }}
        listed() {{ {{ baton status -c 1 --json || true; }} | grep -Eo '"node": *1[0-9]{{6}}' | grep -Eo '[0-9]+' | xargs; }}
        come 6; start 6; leaver=$!
        come 7; start 7
        for i in 6 7; do await mountpoint -q $i/mnt; done
        test "$(listed)" = '1000000 1000001'
        fails 'stop it first' come 6

        # What it has not even closed is saved as it leaves.
        exec 3>6/mnt/frame; echo rendered >&3
        kill $leaver; wait $leaver; exec 3>&-
        test "$(listed)" = 1000001
        grep rendered 7/mnt/frame
        fails 'has been forgotten; run' baton node --config 6/node.toml
        come 6; start 6; leaver=$!; await grep rendered 6/mnt/frame
        test "$(listed)" = '1000001 1000002'

        baton drain 1000001 -c 1
        await grep -q 'has been forgotten' 7/log
        fails 'Input/output error' touch 7/mnt/late
        test "$(ls 6/mnt)" = frame

        # A job that had a lock on the machine's last mount must not overwrite the lock's next holder.
        mkfifo locked go
        (exec 9>6/mnt/lock; flock 9; echo >locked; read <go
         fails 'Input/output error' cp token 6/mnt/frame) & job=$!
        read <locked; umount -il 6/mnt; kill $leaver; wait $leaver
        come 6; start 6; leaver=$!; await grep rendered 6/mnt/frame
        echo >go; wait $job
        grep rendered 6/mnt/frame

        # Unmounting is another way to leave.
        await umount -i 6/mnt; wait $leaver
        test -z "$(listed)"
        come 6; start 6; leaver=$!; await grep rendered 6/mnt/frame

        # It does not forget the writes that it has lost.
        python3 -c 'import os, sys; os.write(1, b"lost"); os.kill(int(sys.argv[1]), 3); os.read(0, 1)' $leaver \
            <>go >6/mnt/log & job=$!
        wait $leaver || true; echo >go; wait $job
        come 6; start 6; await grep rendered 6/mnt/frame
        grep lost 6/mnt/log || fails 'Input/output error' sync 6/mnt/log

        # An ordinary invitation works beside it, and gives an ordinary number.
        baton invite -c 1/node.toml --workstations >mounting 2>&1 & await grep -Eq '[0-9a-f]{{64}}' mounting
        join mounting --address $net.8 $(place 8); wait $!; grep 'is node 5 ' mounting

        rm token; wait $lobby
        echo more >>6/mnt/frame"#
    ));
}
