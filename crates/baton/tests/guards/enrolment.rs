//! `init`, `join` and a starting node, given places and keys that they must not use.

use crate::{common::Cluster, run};

/// `init` gets as far as `token expired` if it accepts its arguments.
const INIT: &str = r#"
    net=127.$((RANDOM % 250 + 1)).$((RANDOM % 250))
    init() { baton init $net.1 --minutes 0 "$@"; }
    snapshot() { find "$@" -printf '%p %m\n' | sort; find "$@" -type f -exec md5sum {} + | sort; }
"#;

#[test]
fn no_command_overwrites_a_key() {
    let script = r#"
        cp -a conf/authority conf/0; echo 5 >conf/0/authority/next-node; printf %064d 7 >token
        before=$(snapshot conf)
        fails 'authority' init --config conf/0/trial.toml --data-dir trial --no-mount
        fails 'node.key' init --config conf/1/trial.toml --data-dir trial --no-mount
        fails 'node.key' baton join $net.1 --token-file token --config conf/1/trial.toml --data-dir trial --no-mount
        test "$before" = "$(snapshot conf)"; test ! -e trial

        for _ in 1 2; do fails 'token expired' init --config new/node.toml --data-dir trial --no-mount; done

        baton dev up other; baton dev down other; cp other/conf/authority/* conf/0/authority
        fails 'another cluster' baton invite -c conf/0/node.toml --minutes 0"#;
    run(&Cluster::up(), &format!("{INIT}{script}"));
}

#[test]
fn no_user_can_take_the_port_that_a_node_gets_by_default() {
    let script = r#"
        init --config new/node.toml --data-dir data --no-mount >invitation || true
        desk=$(sed -n 's/ *baton join .*://p' invitation)
        # A new network namespace has the kernel's own limit, whatever this machine's is.
        for port in $((desk - 1)) $desk; do
            fails 'Permission denied' unshare --net python3 -c "import os, socket
os.setuid($user); socket.socket().bind(('', $port))"
        done"#;
    run(&Cluster::empty(), &format!("{INIT}{script}"));
}

#[test]
fn a_token_on_the_command_line_is_refused() {
    let script = r#"
        token=$(printf %064d 7)
        fails 'other users can read' baton join $net.1 $token --config new/node.toml --data-dir data --no-mount
        test $(grep -c $token complaint) = 0; test ! -e new -a ! -e data
        fails 'token expired' init --config new/node.toml --data-dir data --no-mount >/dev/null
        init --config new/node.toml --data-dir data --no-mount >invitation || true
        grep -Ex ' *baton join [0-9.:]+' invitation; grep -Ex ' *[0-9a-f]{64}' invitation"#;
    run(&Cluster::empty(), &format!("{INIT}{script}"));
}

#[test]
fn a_data_directory_that_a_user_controls_is_refused() {
    let script = r#"
        mkdir -m 1777 scratch planted; mkdir -m 777 open; mkdir victim
        as_user mkdir scratch/theirs planted/shard; as_user ln -s ../victim scratch/link
        before=$(snapshot scratch planted open victim)
        for dir in scratch/theirs scratch/theirs/data scratch/link; do
            fails "belongs to user $user" init --config new/node.toml --data-dir $dir --no-mount
        done
        fails 'can rename' init --config new/node.toml --data-dir open/data --no-mount
        fails 'not empty' init --config new/node.toml --data-dir planted --no-mount
        test "$before" = "$(snapshot scratch planted open victim)"
        fails 'token expired' init --config new/node.toml --data-dir scratch/ours --no-mount

        baton dev kill . 4; rm -r data/4; mv planted data/4
        fails "belongs to user $user" timeout 60 baton node --config conf/4/node.toml"#;
    run(&Cluster::up(), &format!("{INIT}{script}"));
}

#[test]
fn a_data_directory_that_an_access_control_list_lets_a_user_replace_is_refused() {
    let script = r#"
        mkdir listed; setfacl -m u:$user:rwx listed
        fails 'can rename' init --config new/node.toml --data-dir listed/data --no-mount"#;
    run(&Cluster::up(), &format!("{INIT}{script}"));
}

#[test]
fn a_mount_may_not_hide_its_own_node_s_directories() {
    let script = r#"
        mkdir scratch; ln -s scratch alias
        for dir in scratch scratch/baton alias/baton; do
            fails 'would hide the data' init --config new/node.toml --data-dir $dir --mount scratch
        done
        fails 'would hide the certificates' init --config scratch/node.toml --data-dir trial --mount alias
        test -z "$(ls -A scratch)" -a ! -e new -a ! -e trial

        sed -i 's|^data_dir.*|data_dir = "../../mnt/4/data"|' conf/4/node.toml
        fails 'would hide the data' baton reload -c conf/4/node.toml
        baton dev kill . 4
        fails 'would hide the data' timeout 60 baton node --config conf/4/node.toml"#;
    run(&Cluster::up(), &format!("{INIT}{script}"));
}

#[test]
fn a_clock_in_1970_cuts_no_node_off() {
    run(
        &Cluster::up(),
        r#"cc -shared -fPIC -o clock.so -x c - <<'END'
            #define _GNU_SOURCE
            #include <sys/syscall.h>
            #include <time.h>
            #include <unistd.h>
            int clock_gettime(clockid_t clock, struct timespec *time) {
                return syscall(SYS_clock_gettime, clock == CLOCK_REALTIME ? CLOCK_BOOTTIME : clock, time);
            }
END
        echo hello >mnt/0/greeting; baton dev kill . 4
        LD_PRELOAD=$PWD/clock.so baton dev restart . 4
        await grep -q '^197[0-4].*starting' log/4.log
        grep hello mnt/4/greeting"#,
    );
}

#[test]
fn the_witness_script_removes_only_what_it_made() {
    let witness = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/witness");
    let script = r#"
        mkdir precious; touch precious/frame
        if $witness trial up $(which baton) precious $(printf %064d 7) 10 0 $net.{1..5}; then exit 1; fi
        $witness trial down || true
        test -e precious/frame -a ! -e trial"#;
    run(&Cluster::empty(), &format!("witness={witness}\n{INIT}{script}"));
}
