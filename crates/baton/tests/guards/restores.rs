//! `baton restore` gives all that was asked for, or leaves nothing.

use crate::{TOOLS, common::Cluster, feed::TREE};

/// Gives the script's output. The user owns `mnt/0/work`.
#[track_caller]
fn output_of(script: &str) -> String {
    let cluster = Cluster::up_with(&["--snapshots"]);
    cluster.sh(&format!("{TOOLS}{TREE}umask 022; install -d -o $user mnt/0/work\n{script}"))
}

/// Restored files have their old times, so a scratch area's purge takes them.
#[test]
fn a_users_restore_does_not_succeed_with_a_file_that_was_purged_meanwhile() {
    let count = output_of(
        r#"(cd mnt/0/work; as_user mkdir shot; as_user touch -d 2001-01-01 shot/{1..300}.exr)
        baton snapshot create s >&2
        exec_users_baton restore -c conf/0 mnt/0/work/shot --from s --to mnt/0/work/back >&2 &
        purge() { find mnt/1/work -path '*/.baton-restore-*.exr' -mtime +30 -delete -print -quit || true; }
        purged=; end=$((SECONDS + 60))
        while [ -z "$purged" -a $SECONDS -lt $end ] && kill -STOP $!; do
            purged=$(purge); kill -CONT $! || true; sleep .02
        done
        if wait $!; then ls mnt/1/work/back | wc -l; else test ! -e mnt/1/work/back; fi"#,
    );
    assert!(matches!(count.trim(), "" | "300"), "it succeeded with too few files: {count}");
}

#[test]
fn a_user_can_restore_a_colleagues_file_in_a_show_that_a_list_closes() {
    let content = output_of(
        r#"setfacl -m g:4321:rwx,g:555:rwx,d:g:4321:rwx,d:g:555:rwx mnt/0/show/secret
        scene=mnt/0/show/secret/scene; as_other sh -c "echo saved >$scene"
        [[ $(getfacl -n $scene) = *group::---* ]]
        baton snapshot create s >&2; as_user rm $scene
        said=$(users_baton restore -c conf/0 $scene --from s 2>&1) && cat $scene || echo "$said""#,
    );
    assert!(content == "saved\n", "the colleague's file is not back: {content}");
}

#[test]
fn a_refused_restore_leaves_nothing_though_its_directories_are_read_only() {
    let left = output_of(
        r#"mkdir -p mnt/0/asset/v1; echo texture >mnt/0/asset/v1/texture; chmod 555 mnt/0/asset/v1
        install -m 600 /dev/null mnt/0/asset/notes; baton snapshot create s >&2
        fails notes users_baton restore -c conf/0 mnt/0/asset --from s --to mnt/0/work/asset >&2
        find mnt/0/work -mindepth 1"#,
    );
    assert!(left.is_empty(), "a draft is left: {left}");
}

#[test]
fn a_destination_that_ends_in_a_slash_does_not_become_a_file() {
    let files = output_of(
        "echo saved >mnt/0/scene; baton snapshot create s >&2
        baton restore mnt/0/scene --from s --to mnt/0/work/old/ >&2 || true
        find mnt/1/work -name old -type f",
    );
    assert!(files.is_empty(), "a directory's name was given to a file: {files}");
}
