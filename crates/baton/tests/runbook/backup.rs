//! `baton mirror`, and the way back from it.

use crate::{
    common::{Cluster, http_get},
    model::assert_same,
    studio::Studio,
};

#[test]
fn the_nightly_backup_mirrors_awkward_names_moves_and_links() {
    let studio = Studio::up(5);
    let each = |work| format!(r#"for name in "${{AWKWARD[@]/#/./}}"; do {work}; done"#);
    for work in [
        "true",
        &each(r#"echo new | tee "$name"{/scene,/frame,.txt}"#),
        "mv wip/shot wip/final",
        "chmod 1775 .",
        &each(r#"rm "$name"{/frame,.txt}; mv "$name" "$name.txt""#),
        "mv wip swap; mv lib wip; mv swap lib",
        &each(r#"rm -r "$name.txt""#),
    ] {
        studio.sh(&format!("cd $TREE; {work}"));
        studio.back_up();
        eprintln!("after {work}");
        assert_same(&studio.model("vault/tree"), &studio.model("tree"));
    }

    studio.sh("stat -c '%i %z' vault/tree/top > seen; mkdir tree/new-show");
    studio.back_up();
    studio.sh("stat -c '%i %z' vault/tree/top | diff seen -; test ! -e vault/kept");

    let tree = studio.model("tree");
    studio.sh("refused 'not empty' restore_all; find tree/ -mindepth 1 -delete; chmod 700 tree; restore_all");
    assert_same(&studio.model("tree"), &tree);
}

#[test]
fn the_run_after_a_failure_parts_a_link_that_has_become_a_copy() {
    let studio = Studio::up(5);
    studio.back_up();
    studio.sh(r#"forget; cd $TREE
        for name in top "${AWKWARD[@]/#/lib/}"; do cp -p "$name" new; chmod 600 new; mv new "$name"; done"#);
    studio.back_up();
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn the_backup_reads_no_vast_hole() {
    let studio = Studio::up(5);
    studio.sh(r#"
        mark() { for name in "${AWKWARD[@]}"; do
            echo $1 | dd of="tree/$name.img" bs=1 seek=1T status=none; touch -d @1.5 "tree/$name.img"
        done; }
        has() { for name in "${AWKWARD[@]}"; do test $(tail -c 4 $2/"$name.img") = $1; done; }
        mark one; ln tree/-rf.img tree/wip/image; setfacl -m u:1234:r tree/wip/image
        nightly; has one vault/tree
        mark two; nightly; has two vault/tree
        mark six; forget; nightly; has six vault/tree
        test vault/tree/-rf.img -ef vault/tree/wip/image; getfacl -n vault/tree/wip/image | grep -q 1234
        find tree/ -mindepth 1 -delete
        restore_all; has six tree
        test tree/-rf.img -ef tree/wip/image; getfacl -n tree/wip/image | grep -q 1234
        rm tree/*.img tree/wip/image; nightly"#);
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn the_backup_reads_no_hole_of_a_file_that_has_since_become_small() {
    let studio = Studio::up(5);
    studio.sh("echo head > tree/image; truncate -s 8T tree/image; nightly
        echo small > tree/image; nightly");
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_file_that_is_too_long_for_the_vault_is_packed_and_restored_and_holds_up_no_other() {
    let studio = Studio::up(5);
    // This limit, of 4 GiB, stands for that of the vault's file system.
    studio.sh(r#"sed -i '2i ulimit -f 8388608' rsh
        mkdir tree/vast; touch tree/vast/deleted; nightly; rm -r tree/vast
        echo start > tree/vast; echo end | dd of=tree/vast bs=1 seek=1T status=none
        for gone in top latest pipe; do
            rm tree/$gone; echo $gone | dd of=tree/cache bs=1 seek=200M status=none
            [ $gone != pipe ] || forget
            nightly; readlink vault/tree/vast | grep -q 'too long'
            cmp tree/cache vault/tree/cache; test -z "$(find vault/tree -maxdepth 1 -name $gone)"
        done
        find tree/ -mindepth 1 -delete; restore_all
        test $(head -c 5 tree/vast)$(tail -c 4 tree/vast) = startend; cmp tree/cache vault/tree/cache
        rm tree/vast; nightly; test -z "$(ls vault/.baton-mirror/packed)"
        find tree/ -mindepth 1 -delete; restore_all; test ! -e tree/vast"#);
}

#[test]
fn a_file_that_the_vault_refuses_is_reported_and_holds_up_no_other() {
    let studio = Studio::up(5);
    studio.sh(r#"nightly; mkdir vault/tree/odd; mount -rt tmpfs odd vault/tree/odd; trap 'umount vault/tree/odd || true' EXIT
        mkdir tree/odd; echo new > tree/odd/frame
        for night in one two; do
            echo $night | dd of=tree/cache bs=1 seek=200M status=none
            refused 'odd' nightly; cmp tree/cache vault/tree/cache
        done
        umount vault/tree/odd; nightly"#);
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_file_with_two_names_is_kept_if_the_vault_refuses_their_move() {
    let studio = Studio::up(5);
    studio.sh(
        r#"mkdir tree/from tree/to; echo rare > tree/from/one; ln tree/from/{one,two}; nightly
        mount -rt tmpfs to vault/tree/to; trap 'umount vault/tree/to' EXIT
        mv tree/from/* tree/to; refused 'to/' nightly
        grep -rqx rare vault/kept"#,
    );
}

#[test]
fn a_pass_that_only_deletes_frees_a_vault_that_another_program_has_filled() {
    let studio = Studio::up(5);
    studio.sh(r#"mkdir vault tree/old; truncate -s 64M image; /sbin/mkfs.ext4 -q -m0 -b 4096 -N 10000 image
        mount -o loop image vault; trap 'umount -l vault' EXIT; rmdir vault/lost+found
        exec 3> vault/filler; rm vault/filler
        seq -f tree/old/%g 4000 | xargs -P8 -n50 touch; nightly
        rm -r tree/old
        for try in one two; do cat /dev/zero >&3 2>/dev/null || sync -f vault; done
        nightly; exec 3>&-; test ! -e vault/tree/old"#);
}

#[test]
fn a_full_vault_keeps_the_last_version_and_takes_the_rest() {
    let studio = Studio::up(5);
    studio.sh("mkdir vault; mount -t tmpfs -o size=24m vault vault; trap 'umount vault' EXIT
        echo good > tree/scene; echo good > tree/cache; nightly
        head -c 30M /dev/urandom | tee -a tree/cache > tree/new; mv tree/new tree/scene; rm tree/top
        refused 'disk is full' nightly; test ! -e vault/tree/top
        test $(cat vault/tree/{scene,cache} | tr -d '\n') = goodgood
        mount -o remount,size=100m vault; nightly; diff -r -x pipe tree/ vault/tree
        test $(baton snapshot list | grep -c mirror-) = 1");
}

#[test]
fn a_patch_needs_room_only_once() {
    let studio = Studio::up(5);
    studio.sh("mkdir vault; mount -t tmpfs -o size=150m vault vault; trap 'umount vault' EXIT
        head -c 70M /dev/urandom > tree/cache; nightly
        head -c 50M /dev/urandom >> tree/cache; nightly; cmp tree/cache vault/tree/cache");
}

#[test]
fn a_pass_whose_directories_do_not_fit_leaves_the_copy_as_it_was() {
    let studio = Studio::up(5);
    studio.sh("mkdir vault; mount -t tmpfs -o nr_inodes=400 vault vault; trap 'umount vault' EXIT
        nightly; mkdir -p tree/old/year tree/shot{1..400}; mv tree/wip tree/old/year
        refused 'as it was' nightly; test -e vault/tree/wip/shot/texture
        rmdir tree/shot*; nightly; diff -r --no-dereference -x pipe tree/ vault/tree");
}

#[test]
fn what_is_removed_is_kept_for_as_long_as_a_file_cannot_be_copied() {
    let studio = Studio::up(5);
    studio.sh("mkdir vault; mount -t tmpfs -o size=24m vault vault; trap 'umount vault' EXIT
        mkdir tree/{one,two}{,.new}; echo good | tee tree/{one,two}/scene; nightly
        head -c 30M /dev/urandom | tee tree/{one,two}.new/scene > /dev/null; refused 'disk is full' nightly
        rm -r tree/{one,two}; mv tree/one{.new,}; refused 'disk is full' nightly
        mv tree/two{.new,}; refused 'disk is full' nightly
        grep -q good vault/kept/*/one/scene; grep -q good vault/kept/*/two/scene");
}

#[test]
fn no_pass_runs_while_a_restore_is_unfinished() {
    let studio = Studio::up(5);
    // A mount hides a part of the copy from the restore, and this shell passes on only the first 500 kB.
    studio.sh(r#"head -c 1M /dev/urandom | tee good > tree/plate; nightly
        printf '#!/bin/sh\nshift; stdbuf -o0 head -c 500000 | sh -c "$*"\n' > cut
        mount -t tmpfs odd vault/tree/lib; trap 'umount vault/tree/lib || true' EXIT
        for is_resumed in false true; do
            find tree/ -mindepth 1 -delete
            if $is_resumed; then
                cp good tree/new; refused 'has gone' baton mirror $TREE $MIRROR --ssh 'sh cut'; rm tree/new
            fi
            refused 'in the mirror' restore_all; rm tree/plate
            refused 'restore into it is unfinished' nightly; cmp good vault/tree/plate
        done
        umount vault/tree/lib; restore_all; nightly; cmp good vault/tree/plate
        touch tree/.baton-mirror-unfinished; chown 1234 tree/.baton-mirror-unfinished; nightly"#);
}

#[test]
fn a_copy_that_has_been_deleted_is_sent_again_though_nothing_has_changed() {
    let studio = Studio::up(5);
    studio.sh("nightly; rm -r vault/tree; nightly");
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_path_of_too_many_levels_is_mirrored() {
    let studio = Studio::up(5);
    studio.sh(
        r#"deep=$(printf 'd/%.0s' $(seq 1100)); mkdir -p tree/$deep; echo deep > tree/${deep}frame
        nightly; test $(cat vault/tree/${deep}frame) = deep"#,
    );
}

#[test]
fn a_restore_opens_no_private_directory_and_shuts_no_group_out() {
    let studio = Studio::up(5);
    // The feed shows what became of each name, however briefly.
    studio.sh(r#"mkdir -m 700 tree/private; echo secret > tree/private/image; truncate -s 1G tree/private/image
        mkdir -m 3770 tree/frames; setfacl -m u:77:rwx tree/frames; getfacl -c tree/frames > rights
        nightly; mkdir tree/back; baton mirror tree/back $MIRROR --restore-all
        baton audit /back/private | cut -f4 > events; test $(head -1 events) = rename
        test $(baton audit /back/private | grep -c 'permissions.*private/$') = 0
        test $(stat -c %a tree/back/private) = 700; getfacl -c tree/back/frames | diff rights -"#);
}

#[test]
fn a_path_that_is_too_long_is_mirrored_and_restored() {
    let studio = Studio::up(5);
    studio.sh(r#"half=$(printf '%0200d/' $(seq 11)); mkdir -p tree/{a,b}/$half; echo deep > tree/b/${half}frame
        nightly; mv tree/b tree/a/$half
        same() { diff <(cd tree; find a -printf '%p %s\n' -name frame -execdir cat {} + | sed '/frame/!s/ .*//') \
            <(cd vault/tree; find a -printf '%p %s\n' -name frame -execdir cat {} + | sed '/frame/!s/ .*//'); }
        for gone in top latest pipe; do
            rm tree/$gone; echo $gone > tree/work; [ $gone != pipe ] || forget
            nightly; cmp tree/work vault/tree/work; test -z "$(find vault/tree -maxdepth 1 -name $gone)"; same
        done
        test $(find vault/tree/a -name frame -execdir cat {} +) = deep
        find tree/ -mindepth 1 -delete; restore_all; same
        find tree/a -mindepth 21 -delete; nightly; same"#);
}

#[test]
fn a_pass_sends_only_what_has_changed_in_its_own_directory() {
    let studio = Studio::up(5);
    studio.sh(r#"mkdir -p tree/show/{a,many,leaves} tree/comes; (cd tree/show/many; seq 300 | xargs touch)
        head -c 70M /dev/urandom > tree/show/a/plate; echo linked > tree/show/a/scene; ln tree/show/a/scene tree/comes/
        pass() { baton mirror /show copy | tee /dev/stderr | grep -qF "$1"; diff -r tree/show copy/tree; }
        pass 'compared: 306; data sent: 70.00 MiB'; stat -c %i copy/tree/{a/plate,many/7} > inodes
        pass 'compared: 0; data sent: 0 B'
        mv tree/show/{a,many/b}; mv tree/show/{many,few}; pass 'data sent: 0 B'
        printf patch | dd of=tree/show/few/b/plate bs=5 seek=9999999 conv=notrunc status=none
        fallocate -p -o 1M -l 2M tree/show/few/b/plate; pass 'compared: 1; data sent: 5 B'
        stat -c %i copy/tree/few/{b/plate,7} | diff inodes -; test $(du -m copy/tree/few/b/plate | cut -f1) -le 69
        mv tree/show/leaves tree/; head -c 1M /dev/urandom > tree/leaves/secret; pass 'data sent: 0 B'
        echo outside > tree/comes/scene; pass 'data sent: 8 B'
        mv tree/comes tree/show/; pass 'data sent: 0 B'; test copy/tree/comes/scene -ef copy/tree/few/b/scene
        forget; pass 'data sent: 0 B'"#);
    let metrics = http_get(&studio.web_address(0), "/metrics/cluster");
    assert_eq!(metrics.matches("baton_mirror_lag_seconds{mirror=").count(), 1, "{metrics}");
}

#[test]
fn a_pass_that_is_cut_short_changes_nothing_and_the_next_goes_on() {
    let studio = Studio::up(5);
    studio.back_up();
    let before = studio.model("vault/tree");
    // This shell passes on only the first 5 MB.
    studio.sh(r#"for n in {1..8}; do head -c 1M /dev/urandom > tree/lib/$n; done; rm tree/top
        printf '#!/bin/sh\nshift; stdbuf -o0 head -c 5000000 | sh -c "$*"\n' > cut
        refused 'has gone' baton mirror $TREE $MIRROR --ssh 'sh cut'"#);
    assert_same(&studio.model("vault/tree"), &before);
    let printed = studio.sh("echo later > tree/later; nightly");
    assert!(printed.contains("data sent: 4.00 MiB"), "{printed}");
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_pass_that_was_cut_short_does_not_repeat_an_accident_that_has_been_mended() {
    let studio = Studio::up(5);
    // This shell passes on only the first 2 MB, which is enough to finish the stopped pass, but not for the show.
    studio.sh(r#"mkdir tree/show; head -c 3M /dev/urandom | tee scene > tree/show/scene; nightly
        cut() { printf '#!/bin/sh\nshift; stdbuf -o0 head -c %s | sh -c "$*"\n' $1 > cut
            refused 'has gone' baton mirror $TREE $MIRROR --ssh 'sh cut'; }
        rm -r tree/show; head -c 1M /dev/urandom > tree/frame; cut 500000
        mkdir tree/show; cp scene tree/show/
        for _ in 1 2; do cut 2000000; cmp scene vault/tree/show/scene; done
        test $(baton snapshot list | grep -c mirror-) = 2
        nightly; test $(baton snapshot list | grep -c mirror-) = 1"#);
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn what_is_removed_is_kept_once_the_last_snapshot_has_been_deleted() {
    let studio = Studio::up(5);
    studio.sh("echo good > tree/scene; nightly; rm tree/scene; forget; nightly
        grep -q good vault/kept/*/scene; test ! -e vault/tree/scene");
}

#[test]
fn a_file_that_is_too_large_holds_up_no_move_out_of_a_directory_that_is_removed() {
    let studio = Studio::up(5);
    studio.sh("mkdir vault; mount -t tmpfs -o size=24m vault vault; trap 'umount vault' EXIT
        mkdir -p tree/draft/shot tree/final; nightly
        mv tree/draft/shot tree/final/; rmdir tree/draft; head -c 30M /dev/urandom > tree/final/shot/cache
        refused 'final/shot/cache: ' nightly; test -d vault/tree/final/shot");
}

#[test]
fn an_imported_file_is_restored_to_a_local_disk() {
    let studio = Studio::up(5);
    studio.sh("mkdir old back; head -c 100k /dev/urandom > old/plate; baton import old tree/show
        baton mirror /show copy > said; test $(grep -c 'did not take' said) = 0
        baton mirror back copy --restore-all; cmp old/plate back/plate");
}

#[test]
fn a_restore_syncs_its_names_before_and_after_it_removes_its_marker() {
    let studio = Studio::up(5);
    let calls = studio.sh("nightly > said; mkdir back
        strace -o calls -e trace=syncfs,unlinkat baton mirror back vault --restore-all
        grep -oE '^syncfs|mirror-unfinished' calls | xargs");
    assert_eq!(calls, "syncfs mirror-unfinished syncfs\n");
}

#[test]
fn passes_go_on_after_one_has_failed_and_keep_to_their_limit() {
    let studio = Studio::up(5);
    // At 1 MiB/s, no machine can send 3 MiB within 2 s.
    studio.sh(r#"head -c 3M /dev/urandom > tree/plate; start=$(date +%s%N)
        baton mirror $TREE $MIRROR --every 1s --limit 1 > said 2>&1 & trap "kill $!" EXIT
        await() { timeout 120 sh -c "until $1; do sleep 0.1; done" || { cat said; false; }; }
        await 'grep -q "has the tree" said'; test $(($(date +%s%N) - start)) -gt 2000000000
        mv rsh away; await 'grep -q "did not start" said'
        echo later > tree/later; mv away rsh; await 'test -e vault/tree/later'"#);
    studio.back_up();
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_destination_that_is_not_this_mirrors_is_left_alone() {
    let studio = Studio::up(5);
    studio.sh(r#"nightly; mkdir theirs; echo mine > theirs/thesis
        refused 'not empty' baton mirror / theirs; test $(ls -A theirs) = thesis
        refused 'mirror of / in this cluster' baton mirror /lib vault
        refused 'inside' baton mirror $TREE $TREE/lib/copy; test ! -e tree/lib/copy
        refused 'inside' baton mirror /lib localhost:$TREE/lib/copy; rm -r tree/lib/copy
        refused 'cannot mirror' baton mirror /lob copy; test ! -e copy
        refused 'serves only' baton mirror / $MIRROR --remote-baton 'f() { baton $1 theirs; }; f'
        mv vault away; mkdir vault; refused 'Is its disk mounted' nightly; test -z "$(ls -A vault)"
        rmdir vault; mv away vault
        echo theirs > vault/tree/lib/texture; rm -r vault/tree/wip; ln -s $PWD/theirs vault/tree/wip
        echo new > tree/wip/thesis; nightly
        grep -q mine theirs/thesis; grep -rq theirs vault/kept"#);
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_receiver_that_is_not_root_keeps_all_private_and_restores_every_owner() {
    let studio = Studio::up(5);
    studio.sh(r#"mkdir vault; chown 4321 vault; cp $(which baton) .; chmod 0 tree/top; chmod 4755 tree/lib/-rf
        setfacl -m u:77:r tree/wip; mknod tree/null c 1 3
        sed -i 's/exec sh/exec setpriv --reuid 4321 --regid 4321 --clear-groups sh/' rsh
        baton mirror $TREE $MIRROR --remote-baton $PWD/baton | grep -q 'did not take the owners'
        test -z "$(find vault/tree ! -type l -perm /6077)"
        mkdir back; baton mirror back $MIRROR --remote-baton $PWD/baton --restore-all
        getfacl -n back/wip | grep -q 77; test -c back/null"#);
    assert_same(&studio.model("back"), &studio.model("tree"));
}

#[test]
fn a_second_cluster_can_hold_the_copy() {
    let (studio, second) = (Studio::up(5), Cluster::up_with(&["--mounts", "1"]));
    let copy = second.mount(0).join("copy");
    for work in ["true", "mv wip/shot shot; rm top; echo more >> lib/texture; chmod 700 lib"] {
        studio.sh(&format!("(cd $TREE; {work}); baton mirror $TREE {}", copy.display()));
        assert_same(&studio.model(copy.join("tree").to_str().unwrap()), &studio.model("tree"));
    }
    second.sh("! baton mirror / mnt/0/copy 2> said; grep -q 'another cluster' said");
}
