//! The commands that an ordinary user may run, and what they must not show.

use crate::{common::Cluster, run};

/// The user may list `open`, `listed` and, as a member of group 77, `crew`. They may only pass through `blind`.
const TREE: &str = r#"
    trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
    # The user may be unable to reach the directory that the command was built in.
    exec {binary}<"$(which baton)"
    users_baton() { as_user /proc/self/fd/$binary "$@"; }
    members_baton() { setpriv --reuid $user --regid $user --groups 77 /proc/self/fd/$binary "$@"; }
    dirs='open listed crew blind barred secret/open'
    (
        cd mnt/0; umask 022; chmod 755 .; mkdir -p $dirs
        for dir in $dirs; do echo data >$dir/f; done
        chmod 700 listed secret; chmod 711 blind; chgrp 77 crew; chmod 750 crew
        setfacl -m u:$user:rx listed; setfacl -m u:$user:- barred
    )
"#;

#[test]
fn top_and_the_web_page_name_only_the_files_that_their_reader_could_list() {
    let script = r#"
        python3 -c "import os, sys, time
while True:
    for dir in sys.argv[1:]: os.utime(f'mnt/1/{dir}/f')
    time.sleep(0.02)" $dirs &
        # It fails until the command has named all these files, and ends the test if it names any other.
        names() {
            "${@:2}" >report || return 1
            grep -Eo '"(/[^"]*/f|/secret/[^"]*|\(inode[^"]*)"' report >named || return 1
            if grep -Ev "^\"/($(tr ' ' '|' <<<$1))/f\"$" named; then exit 1; fi
            test $(wc -l <named) = $(wc -w <<<$1)
        }
        has_secret() { baton top -n 99 >report && grep /secret/open/f report; }
        await has_secret
        await names 'open listed' users_baton top -n 99 --json
        await names 'open listed crew' members_baton top -n 99 --json -c conf/5
        await names open python3 -c "import http.client
page = http.client.HTTPConnection('$web'); page.request('GET', '/overview.json')
print(page.getresponse().read().decode())""#;
    let cluster = Cluster::up_with(&["--mounts", "6"]);
    run(&cluster, &format!("web={}\n{TREE}{script}", cluster.web_address(0)));
}

#[test]
fn a_user_gets_the_status_and_explanations_only_of_files_that_they_can_reach() {
    let script = r#"
        for cluster in . conf/5/node.toml; do
            await users_baton status -c $cluster >report; grep 'data is safe' report
            for dir in open listed blind; do
                await users_baton explain -c $cluster mnt/5/$dir/f >report; grep 'File, 5 B' report
            done
            fails 'Permission denied' users_baton evict 1 -c $cluster
            # The descriptor gives the command the inode's number, as a good guess would.
            for dir in crew barred secret/open; do
                fails 'hidden from you' users_baton explain -c $cluster /dev/stdin <mnt/5/$dir/f
            done
        done
        await members_baton explain mnt/0/crew/f
        await baton explain -c conf/5 mnt/5/secret/open/f
        ln mnt/0/secret/open/f mnt/0/open/published
        await users_baton explain mnt/0/open/published
        # This gives the number without the name.
        touch alias; mount --bind mnt/0/blind/f alias
        fails 'hidden from you' users_baton explain alias; umount alias
        baton dev kill . 5
        await fails 'no such node is running' users_baton status -c conf/5"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{TREE}{script}"));
}

#[test]
fn root_sees_all_recent_requests_and_a_user_only_their_own() {
    let script = r#"
        # Only what has settled is cached, and so recalled.
        is_cached() { as_user cat mnt/0/open/f && baton explain mnt/0/open/f | grep '^cached .*0'; }
        await is_cached
        echo more >>mnt/1/open/f
        # The condition is Python, in which `has` looks for an event with these fields.
        shows() { "${@:2}" --json >report && python3 -c "import json
events = json.load(open('report'))['events']
has = lambda **fields: any(fields.items() <= it.items() for it in events)
assert $1, events"; }
        ours="has(what='OPEN', node=0, user=$user)" recall="has(what='recall', node=0)"
        roots="has(what='WRITE', node=1, user=0, offset=5, length=5)"
        await shows "$ours and $recall and $roots" baton explain --recent mnt/2/open/f
        await shows "$ours and $recall and not has(user=0)" users_baton explain --recent mnt/0/open/f
        fails 'hidden from you' users_baton explain --recent /dev/stdin <mnt/0/secret/open/f
        # A node tells of its own mount without the cluster.
        baton dev kill . 2 3 4
        await shows "$ours and not has(user=0) and not has(user=None)" users_baton explain --recent
        await baton explain --recent -c conf/1 >report; grep 'WRITE .*5 bytes at 5, .*user 0' report"#;
    run(&Cluster::up(), &format!("{TREE}{script}"));
}

#[test]
fn a_test_that_fails_keeps_the_recent_requests_of_each_mount_even_a_paused_one() {
    let cluster = Cluster::up();
    let dir = cluster.dir();
    cluster.sh("mkdir mnt/1/made; baton dev pause . 1; baton dev kill . 2");
    baton_testkit::save_recent_requests(crate::common::BATON.as_ref(), dir);
    let kept = |node| std::fs::read_to_string(dir.join(format!("log/{node}.recent.txt"))).unwrap();
    assert!(kept(1).contains("MKDIR"), "{}", kept(1));
    assert!(kept(2).contains("no such node is running here"), "{}", kept(2));
}

#[test]
fn a_users_du_counts_only_what_is_in_the_directories_that_they_may_list() {
    let script = r#"
        counts() { await "${@:2}" --depth 9 --json >report; grep -m1 '"bytes"' report | grep -w $1; }
        counts 30 baton du mnt/0
        counts 15 members_baton du -c conf/5 mnt/5
        counts 10 users_baton du mnt/0
        grep '"unreadable_directories": 4' report; test $(grep -c secret/open report) = 0
        for dir in open missing; do fails 'no such directory' users_baton du /secret/$dir; done"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{TREE}{script}"));
}

#[test]
fn a_silent_leader_does_not_make_a_users_files_seem_absent() {
    let script = r#"
        await users_baton explain -c conf/5 mnt/5/open/f
        for node in 0 1 2 3 4; do
            baton dev kill . $node
            users_baton du -c conf/5/node.toml /open >sums & adder=$!
            users_baton explain -c conf/5/node.toml mnt/5/open/f >report
            wait $adder; grep '5 B' sums; grep 'File, 5 B' report
            baton dev restart . $node; await baton status
        done"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{TREE}{script}"));
}

#[test]
fn a_users_du_of_a_deep_tree_takes_little_of_the_nodes_memory() {
    let script = r#"
        (cd mnt/0/open; python3 -c 'import os
for _ in range(600): os.mkdir(b"\xff" * 250, 0o755); os.chdir(b"\xff" * 250)')
        peak() { awk '/^VmHWM/ { print int($2 / 1024) }' /proc/$(<pid/node-0.pid)/status; }
        await users_baton du -c conf/0/node.toml /open >/dev/null; before=$(peak)
        [ $(users_baton du -c conf/0/node.toml /open --depth 1000 | grep -c /open) = 601 ]
        echo "from $before to $(peak) MiB"; (($(peak) < before + 64))
    "#;
    run(&Cluster::up(), &format!("{TREE}{script}"));
}

#[test]
fn busy_files_deep_in_a_tree_do_not_swell_top_or_the_web_page() {
    let script = r#"
        python3 -c "import os, time
top = os.getcwd(); os.chdir('mnt/1/open'); files = [os.open('f', 0)]
for _ in range(600): os.mkdir('d' * 250, 0o755); os.chdir('d' * 250)
files += [os.open(str(it), os.O_CREAT) for it in range(4)]
while True:
    for file in files: os.utime(file)
    open(top + '/busy', 'w').close(); time.sleep(0.02)" &
        is_brief() { "$@" >report && grep -q /open/f report || return; (($(wc -c <report) < 65536)) || exit; }
        await test -e busy
        await is_brief users_baton top -n 99
        await is_brief python3 -c "import http.client
page = http.client.HTTPConnection('$web'); page.request('GET', '/overview.json')
print(page.getresponse().read().decode())""#;
    let cluster = Cluster::up();
    run(&cluster, &format!("web={}\n{TREE}{script}", cluster.web_address(0)));
}
