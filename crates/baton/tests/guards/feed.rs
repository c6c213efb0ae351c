//! `baton watch` and `baton audit`, as an ordinary user runs them.

use crate::{
    common::{Cluster, small::Small},
    run,
};

/// Node 5, where there is one, is a workstation. The user may not look into `secret`.
pub const TREE: &str = r#"
    trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
    # The user may be unable to reach the directory that the command was built in.
    exec {binary}<"$(which baton)"
    users_baton() { as_user /proc/self/fd/$binary "$@"; }
    # For a job, which must be the command itself to be signalled.
    exec_users_baton() { exec setpriv --reuid $user --regid $user --clear-groups /proc/self/fd/$binary "$@"; }
    as_other() { setpriv --reuid 555 --regid 555 --clear-groups "$@"; }
    umask 0; chmod 755 mnt/0; mkdir mnt/0/show mnt/0/show/secret home; chmod 700 mnt/0/show/secret
    # The lines without their times, and with paths from the mount.
    brief() { cut -f2- | sed "s|$PWD/mnt/[0-9]*/||g" | tr '\t' ' '; }
"#;

#[test]
fn an_audit_says_who_did_what_also_after_it_is_gone_and_keeps_secrets() {
    let script = r#"
        cd mnt/1/show
        as_user sh -c 'mkdir shot; echo 1 >shot/f.tmp; mv shot/f.tmp shot/f; ln shot/f shot/g'
        as_other sh -c 'echo 2 >>shot/f; truncate -s 1 shot/f'
        python3 -c "import mmap, os
os.setuid($user)
with open('shot/f', 'r+b') as file, mmap.mmap(file.fileno(), 0) as pages: pages[0] = 65; pages.flush()
os.chmod('shot/f', 0o644); os.utime('shot/f', (1, 1))"
        echo hush >secret/plan; mv secret/plan shot/told; mv shot/g secret/kept
        cd ../../2/show; as_other rm shot/f shot/told; as_other rmdir shot; cd ../../..
        users_baton audit -c conf/5 mnt/5/show/shot | brief | sort -u >report
        sort <<END | diff - report
4321 node 1 create show/shot/
4321 node 1 create show/shot/f.tmp
4321 node 1 write show/shot/f.tmp
4321 node 1 rename show/shot/f from show/shot/f.tmp
4321 node 1 link show/shot/g
555 node 1 write show/shot/f
555 node 1 truncate show/shot/f
4321 node 1 write show/shot/f
4321 node 1 permissions show/shot/f
4321 node 1 attributes show/shot/f
root node 1 move-in show/shot/told
root node 1 move-out show/shot/g
555 node 2 remove show/shot/f
555 node 2 remove show/shot/told
555 node 2 remove show/shot/
END
        users_baton audit / >report; test $(grep -c -e plan -e kept report) = 0
        baton audit /show/secret >report; grep 'move-in.*/show/secret/kept.from /show/shot/g' report
        for name in plan missing; do users_baton audit /show/secret/$name 2>&1 | grep '^No change'; done
        test -z "$(users_baton audit /show --since 0s)"
        fails 'may not list' users_baton watch mnt/0/show/secret
        fails 'no such file or directory, or it is hidden' users_baton watch /show/secret/kept
        fails 'no such file or directory, or it is hidden' users_baton watch mnt/0/shwo
        fails 'only a part of one' users_baton watch mnt/0/show --since c-12-34
        fails 'not on a mount' users_baton audit ."#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{TREE}{script}"));
}

#[test]
fn two_users_who_write_to_one_open_file_on_one_node_are_both_named() {
    let script = r#"
        python3 -c "import os
fd = os.open('mnt/0/show/f', os.O_CREAT | os.O_WRONLY, 0o666)
for uid in 555, 556: os.seteuid(uid); os.write(fd, b'data'); os.seteuid(0)
os.close(fd)"
        baton audit mnt/0/show/f | brief >report
        diff - report <<END
root node 0 create show/f
555 node 0 write show/f
556 node 0 write show/f
END"#;
    run(&Cluster::up(), &format!("{TREE}{script}"));
}

#[test]
fn a_watch_misses_and_repeats_nothing_through_restarts_of_itself_its_node_and_the_leaders() {
    let script = r#"
        watch() { exec_users_baton watch -c conf/5 /show --json --cursor-file home/cursor >>events; }
        made=0
        make() { for _ in 1 2 3 4 5; do made=$((made + 1)); mkdir mnt/6/show/$made; : >mnt/6/show/$made/f; done; }
        has_all() { test $(grep -c '"create"' events) -ge $((made * 2)); }
        watch & await test -s home/cursor
        make; await has_all
        kill %%; wait; make; watch &
        baton dev reload . 5; make
        baton dev kill . 5; make; baton dev restart . 5; await has_all
        kill %%; wait; baton dev kill . 5; make
        watch 2>said & await grep 'Trying again' said; baton dev restart . 5
        for node in 0 3; do baton dev kill . $node; make; baton dev restart . $node; await baton status; done
        baton dev pause . 1; make; await has_all; baton dev resume . 1
        python3 -c "import json, subprocess
events = [it for it in map(json.loads, open('events')) if it['action'] != 'mark']
paths = [it['path'] for it in events]
assert sorted(paths) == sorted(f'/show/{n + 1}{end}' for n in range($made) for end in ('', '/f')), paths
rest = subprocess.check_output(['baton', 'audit', '/show', '--json', '--since', events[12]['cursor']])
assert sorted(json.loads(it)['path'] for it in rest.splitlines()) == sorted(paths[13:]), rest"
        # Watchers take none of the seats of other commands.
        for number in 1 2 3 4 5 6; do exec_users_baton watch -c conf/5 /show --json >marks$number 2>last$number & done
        for number in 1 2 3 4 5 6; do await test -s marks$number; done
        await users_baton status -c conf/5
        kill %%; await grep -e '--since c-' last6"#;
    run(&Cluster::up_with(&["--mounts", "7"]), &format!("{TREE}{script}"));
}

#[test]
fn names_stay_text_in_lines_in_json_and_in_syslog_which_may_restart() {
    let script = r#"
        cat >check.py <<'END'
import json, os, socket, subprocess
names = [b'new\nline', b'tab\there', b'\x1b[2J\xc2\x9b', b'\xff\xfe', b'-rf', b'back\\x0a', 'é \u2028"'.encode()]
for name in names: os.mkfifo(b'mnt/0/show/' + name)
audit = lambda *words: subprocess.check_output(['baton', 'audit', *words])
is_tame = lambda line: not any(ord(it) < 32 and it != '\t' or 127 <= ord(it) < 160 for it in line.decode())
lines = audit('/show').split(b'\n')[-len(names) - 1:-1]
assert all(is_tame(it) and it.count(b'\t') == 4 and b'/show/' in it for it in lines), lines
for name in names:
    (line,) = audit('--json', '--', b'/show/' + name).decode().splitlines()
    event = json.loads(line)
    path = bytes.fromhex(event['path_hex']) if 'path_hex' in event else event['path'].encode()
    assert is_tame(line.encode()) and path == b'/show/' + name, line

def listen():
    daemon = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    daemon.bind('syslog'); daemon.settimeout(90)
    return daemon
daemon = listen()
words = ['baton', 'audit', '/show', '--follow', '--syslog=syslog']
forwarder = subprocess.Popen(words, stderr=subprocess.PIPE)
try:
    while b'/show/\xc3\xa9' not in (message := daemon.recv(1 << 16)):
        assert message.startswith(b'<86>baton-audit[') and is_tame(message), message
    daemon.close(); os.remove('syslog')
    os.remove('mnt/1/show/-rf')
    while b'cannot reach syslog' not in (line := forwarder.stderr.readline()): assert line
    daemon = listen()
    while not daemon.recv(1 << 16).endswith(b' root node 1 remove /show/-rf'): pass
finally:
    forwarder.kill()
END
        python3 check.py
        fails 'cannot reach syslog' baton audit /show --syslog=missing"#;
    run(&Cluster::up(), &format!("{TREE}{script}"));
}

#[test]
fn a_watcher_that_has_fallen_behind_is_told_and_the_feed_counts_against_no_quota() {
    let script = r#"
        baton quota set mnt/0/show --bytes 1k --files 10
        users_baton audit /show --cursor-file home/cursor
        churn() { python3 -c "import os
old, new = ('mnt/0/show/' + it * 250 for it in 'ab')
os.mkfifo(old)
for _ in range(500): os.rename(old, new); os.rename(new, old)
os.remove(old)"; }
        churn; churn
        is_told() { cp -p home/cursor home/copy; users_baton audit /show --cursor-file home/copy >report && grep -P '\tgap\t' report; }
        await is_told; grep -P '\tremove\t' report
        echo data >mnt/0/show/f
        baton fsck"#;
    run(&Small::up(&[256; 5]), &format!("{TREE}{script}"));
}

#[test]
fn a_resumed_watch_that_starts_before_its_mount_waits_for_it() {
    let script = r#"
        ln -s mnt/5/show link
        baton audit /show --cursor-file home/user; cp home/user home/root; chmod 666 home/user
        daemon=$(cat pid/node-5.pid); kill $daemon; tail --pid $daemon --sleep-interval 0.05 -f /dev/null
        : >mnt/0/show/meanwhile
        fails 'not mounted' baton audit -c conf/5 mnt/5/show
        exec_users_baton watch -c conf/5 mnt/5/show --cursor-file home/user >user.out 2>user.said &
        baton watch -c conf/5 link --cursor-file home/root >root.out 2>root.said &
        for who in user root; do await grep 'Trying again' $who.said; done
        baton dev restart . 5
        for who in user root; do await grep mnt/5/show/meanwhile $who.out; done"#;
    run(&Cluster::up_with(&["--mounts", "6"]), &format!("{TREE}{script}"));
}

#[test]
fn a_resumed_watch_waits_for_its_bind_mount_but_not_for_a_path_that_has_gone() {
    let script = r#"
        mkdir farm mnt/0/gone
        baton audit mnt/0/show --cursor-file home/show; baton audit /gone --cursor-file home/gone
        : >mnt/0/show/meanwhile; rmdir mnt/0/gone; cp home/show home/before
        fails 'on no mount' baton audit farm/show --cursor-file home/show
        cmp home/show home/before
        baton audit /gone --cursor-file home/gone | grep remove
        baton audit /gone --since "$(cat home/show)" | grep remove
        baton audit /show/meanwhile --cursor-file home/before | grep create
        unshare --mount bash -c 'baton watch farm/show --cursor-file home/show >out 2>said &
            trap "kill $!" EXIT
            for _ in {1..600}; do grep -qs "Trying again" said && break; sleep 0.1; done
            mount --bind mnt/1 farm
            for _ in {1..600}; do grep -s farm/show/meanwhile out && exit; sleep 0.1; done; false'"#;
    run(&Cluster::up(), &format!("{TREE}{script}"));
}

#[test]
fn times_that_follow_a_buffered_write_and_a_default_list_are_told() {
    let script = r#"
        python3 -c "import os
for name, uid in ('other', 0), ('own', 555):
    os.seteuid(555); fd = os.open('mnt/0/show/' + name, os.O_CREAT | os.O_WRONLY); os.write(fd, b'data')
    os.seteuid(uid); os.utime(fd, (1, 1)); os.close(fd)"
        setfacl -d -m u:555:rwx mnt/0/show
        baton audit mnt/0/show | brief >report
        grep -x '555 node 0 write show/other' report
        grep -x 'root node 0 attributes show/other' report
        grep -x '555 node 0 attributes show/own' report
        grep -x 'root node 0 permissions show/' report"#;
    run(&Cluster::up(), &format!("{TREE}{script}"));
}

/// The first line comes before any other shard's, whose positions are still at the start.
#[test]
fn a_cursor_of_a_run_that_began_at_a_time_gives_nothing_from_before_that_time() {
    let script = r#"
        for number in $(seq 10); do mkdir mnt/0/show/$number; : >mnt/0/show/$number/old; done
        sleep 2; began=$(date +%s); sleep 1
        for number in $(seq 10); do : >mnt/0/show/$number/new; done
        python3 -c "import json, subprocess, time
def audit(since):
    lines = subprocess.check_output(['baton', 'audit', '/show', '--json', '--since', since])
    return [json.loads(it) for it in lines.splitlines()]
first, *rest = audit(f'{int(time.time()) + 1 - $began}s')
paths = lambda events: sorted(it['path'] for it in events)
resumed = audit(first['cursor'])
assert len(rest) > 0
assert paths(resumed) == paths(rest), f'{len(resumed) - len(rest)} older events'
assert paths(audit(resumed[0]['cursor'])) == paths(resumed[1:])""#;
    run(&Cluster::up_with(&["--mounts", "1"]), &format!("{TREE}{script}"));
}
