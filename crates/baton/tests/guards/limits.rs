//! A workstation that was invited with limits. The simulator tries a client that ignores them.

use crate::{common::Cluster, run};

#[test]
fn root_on_a_read_only_workstation_changes_nothing_even_after_remounting() {
    let script = r#"
        trap 'kill $(jobs -p) 2>/dev/null; wait; umount -l ws/mnt 2>/dev/null || chattr -fi ws/mnt || true' EXIT
        # Node 0 is made the machine with the authority. The desk needs the port of its web page.
        cp -a conf/authority conf/0; echo 5 >conf/0/authority/next-node
        sed -E 's/^(endpoint = ".*):[0-9]+"/\1:7347"/' conf/0/node.toml >conf/0/desk.toml
        fails 'required arguments' baton invite -c conf/0/desk.toml --read-only
        baton invite -c conf/0/desk.toml --workstations --read-only >invitation &
        await grep -Eq '[0-9a-f]{64}' invitation
        desk=$(grep -Eo '[0-9.]+:7348' invitation)
        grep -Eo '[0-9a-f]{64}' invitation | baton join $desk --address ${desk%:*}:7350 \
            --config ws/node.toml --data-dir ws/data --mount ws/mnt
        wait $!
        head -c 100000 /dev/urandom >frame; cp frame mnt/0
        sed -i /^http/d ws/node.toml; baton node --config ws/node.toml >log/ws.log 2>&1 &
        await mountpoint -q ws/mnt

        changes_nothing() {
            for change in 'rm frame' 'mv frame other' 'ln frame other' 'mkdir new' 'touch new' \
                'chmod 0 frame' 'truncate -s 0 frame' 'dd if=/dev/zero of=frame count=1 conv=notrunc'; do
                fails 'Read-only file system' env -C ws/mnt $change
            done
            flock -s ws/mnt/frame cmp frame ws/mnt/frame
        }
        findmnt -no VFS-OPTIONS ws/mnt | tail -1 | grep ^ro,
        changes_nothing
        mount -i -o remount,bind,rw ws/mnt; baton reload -c ws/node.toml
        findmnt -no VFS-OPTIONS ws/mnt | tail -1 | grep ^rw,
        changes_nothing
        test "$(ls mnt/1)" = frame; cmp frame mnt/1/frame
        echo later >mnt/1/frame; grep later ws/mnt/frame
        baton status >status || true; grep 'workstation, read-only' status"#;
    run(&Cluster::up(), script);
}
