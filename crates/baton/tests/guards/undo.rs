//! What a user can do about snapshots and quotas, with no key of root's.

use crate::{common::Cluster, run};

/// Node 5 is a workstation. The user has `home/ann`, and is no member of group 77.
const TREE: &str = r#"
    # The user may be unable to reach the directory that the command was built in.
    exec {binary}<"$(which baton)"
    users_baton() { as_user /proc/self/fd/$binary "$@" -c conf/5; }
    (
        cd mnt/0; umask 022; chmod 755 .; mkdir -p home/ann home/bob show secret/inner
        chown $user:$user home/ann; chown 555 home/bob; chmod 700 secret home/bob; chmod 711 home; chmod 777 show
    )
"#;

fn studio() -> Cluster {
    Cluster::up_with(&["--mounts", "6", "--snapshots"])
}

#[test]
fn a_user_lists_snapshots_and_restores_her_own_tree_whole_on_a_workstation() {
    let script = r#"
        (cd mnt/1/home/ann; as_user bash -ec '
            mkdir -p shot/deep; head -c 3M /dev/urandom >shot/frame; ln shot/frame shot/deep/link
            ln -s frame shot/latest; echo odd >shot/$(printf "\033\377"); echo note >note
            setfacl -m u:555:r shot/frame; setfattr -n user.take -v 3 shot/frame; chmod 555 shot/deep')
        describe() { (cd mnt/2/home/ann; find shot note -printf '%p %y %m %U %G %n %T@ %l\n' | sort; getfattr -dm- shot/frame; cksum shot/frame note); }
        describe >before; baton snapshot create good; rm -r mnt/0/home/ann/*
        users_baton snapshot list >listed 2>hint; grep '^good .*named' listed; grep snapshots/5 hint
        users_baton snapshot list --json >listed; grep '"name": "good"' listed
        as_user grep note snapshots/5/good/home/ann/note
        users_baton restore mnt/5/home/ann/shot --from good >said; grep 'files and directories: 6' said
        baton dev reload . 5; users_baton restore /home/ann/note --from good
        describe | diff -a before -
        fails 'destination exists' users_baton restore /home/ann/note --from good
        baton dev kill . 5; baton dev restart . 5
        await users_baton restore /home/ann/note --from good --to /home/ann/copy
        baton audit /home/ann/copy >report; grep -P "\t$user\tnode 5\trename" report
        fails 'there is no snapshot' users_baton restore /home/ann/note --from .. --to /home/ann/other
        fails 'no such file' users_baton restore /home/ann/never --from good
        fails 'directory does not exist' users_baton restore /home/ann/note --from good --to /home/ann/no/note
        baton dev kill . 4; baton dev down .; if grep "$PWD/snapshots" /proc/mounts; then exit 1; fi"#;
    run(&studio(), &format!("{TREE}{script}"));
}

#[test]
fn a_user_restores_nothing_that_she_may_not_read_or_write_or_that_does_not_fit() {
    let script = r#"
        (
            cd mnt/0; mkdir show/mixed; echo open >show/mixed/open; echo hush | tee secret/inner/f >show/mixed/closed
            chmod 600 show/mixed/closed; echo run >show/tool; chmod 4755 show/tool; head -c 9M /dev/urandom >show/big
            ln -s $PWD/show show/out
        )
        baton snapshot create good
        restore() { users_baton restore $1 --from good --to ${2:-/home/ann/copy}; }
        fails 'Permission denied' restore /secret/inner/f
        fails 'Permission denied' restore /secret/missing
        fails 'Permission denied' restore /show/mixed/closed
        fails 'none has been' restore /show/mixed
        fails 'Permission denied' restore /show/mixed/open /copy
        fails 'another owner' restore /show/tool
        fails 'no such file' restore /show/out/tool
        baton quota set /home/ann --bytes 1M
        fails 'quota exceeded' restore /show/big
        test -z "$(ls -A mnt/0/home/ann)"
        restore /show/mixed/open; test "$(stat -c '%u %a' mnt/0/home/ann/copy)" = "$user 644"
        sed -i '/^snapshots = /d' conf/5/node.toml; baton dev reload . 5
        fails 'shows no snapshots' restore /show/mixed/open /home/ann/again"#;
    run(&studio(), &format!("{TREE}{script}"));
}

#[test]
fn a_user_sees_the_quotas_of_what_she_owns_or_can_list() {
    let script = r#"
        echo data >mnt/0/home/ann/f; mkdir -m 755 mnt/0/home/cat
        for dir in home/ann home/bob home/cat show secret/inner; do baton quota set /$dir --files 100; done
        users_baton quota list --json >report
        test "$(grep -o '"/.*"' report | xargs)" = '/home/ann /show'; grep '"bytes": 5' report
        baton quota list >report; test $(grep -c ' /' report) = 5
        fails 'Permission denied' users_baton quota remove /home/ann"#;
    run(&studio(), &format!("{TREE}{script}"));
}
