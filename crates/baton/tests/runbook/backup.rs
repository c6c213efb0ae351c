//! The nightly backup, and the way back from it.

use crate::{common::runbook::recipe, model::assert_same, studio::Studio};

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
        assert_same(&studio.model("vault"), &studio.model("tree"));
    }

    studio.sh("stat -c '%i %z' vault/top > seen; mkdir tree/new-show");
    studio.back_up();
    studio.sh("stat -c '%i %z' vault/top | diff seen -");

    let tree = studio.model("tree");
    studio.sh("find tree/ -mindepth 1 -delete; chmod 700 tree");
    studio.sh(&recipe("Restoring the backup", ""));
    assert_same(&studio.model("tree"), &tree);
}

#[test]
fn the_run_after_a_failure_parts_a_link_that_has_become_a_copy() {
    let studio = Studio::up(5);
    studio.back_up();
    studio.sh(r#"rm last; cd $TREE
        for name in top "${AWKWARD[@]/#/lib/}"; do cp -p "$name" new; chmod 600 new; mv new "$name"; done"#);
    studio.back_up();
    assert_same(&studio.model("vault"), &studio.model("tree"));
}

#[test]
fn the_backup_reads_no_vast_hole_and_clears_the_mount_of_a_killed_run() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    studio.sh(r#"export TREE THEN BACKUP LAST
        mark() { for name in "${AWKWARD[@]}"; do
            echo $1 | dd of="tree/$name.img" bs=1 seek=1T status=none; touch -d @1.5 "tree/$name.img"
        done; }
        has() { for name in "${AWKWARD[@]}"; do test $(tail -c 4 $2/"$name.img") = $1; done; }
        mark one; ln tree/-rf.img tree/wip/image; setfacl -m u:1234:r tree/wip/image
        timeout 60 bash nightly; has one vault
        mark two; baton snapshot mount $(cat last) then
        timeout 60 bash nightly; has two vault
        mark six; rm last
        timeout 60 bash nightly; has six vault; has two 'before-backup-*'
        test vault/-rf.img -ef vault/wip/image; getfacl -n vault/wip/image | grep -q 1234
        find tree/ -mindepth 1 -delete
        timeout 60 bash restore; has six tree
        test tree/-rf.img -ef tree/wip/image; getfacl -n tree/wip/image | grep -q 1234
        rm tree/*.img tree/wip/image; bash nightly"#);
    assert_same(&studio.model("vault"), &studio.model("tree"));
}

#[test]
fn the_backup_reads_no_hole_of_a_file_that_has_since_become_small() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    studio.sh(r#"export THEN BACKUP LAST
        echo head > tree/image; truncate -s 8T tree/image; bash nightly
        echo small > tree/image; timeout 60 bash nightly"#);
    assert_same(&studio.model("vault"), &studio.model("tree"));
}

#[test]
fn a_file_that_is_too_long_for_the_vault_is_archived_and_restored_and_holds_up_no_other() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    // This limit, of 4 GiB, stands for that of the vault's file system.
    studio.sh(r#"export TREE THEN BACKUP LAST
        sed -i '2i trap "" XFSZ; ulimit -f 8388608' rsh
        mkdir tree/vast; touch tree/vast/deleted; bash nightly; rm -r tree/vast
        echo end | dd of=tree/vast bs=1 seek=1T status=none
        for gone in top latest pipe; do
            rm tree/$gone; echo $gone | dd of=tree/cache bs=1 seek=200M status=none
            [ $gone != pipe ] || rm last
            refused 'The mirror lacks' bash nightly
            test ! -e vault/vast; cmp tree/cache vault/cache; test -z "$(find vault -maxdepth 1 -name $gone)"; test -s last
        done
        find tree/ -mindepth 1 -delete; bash restore
        test $(tail -c 4 tree/vast) = end; cmp tree/cache vault/cache
        rm tree/vast; bash nightly
        find tree/ -mindepth 1 -delete; bash restore; test ! -e tree/vast"#);
}

#[test]
fn a_file_that_rsync_cannot_copy_is_reported_and_holds_up_no_other() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    // This vault refuses one file, as one on ext4 refuses a large extended attribute.
    studio.sh(r#"export THEN BACKUP LAST
        bash nightly; mkdir vault/odd; mount -rt tmpfs odd vault/odd; trap 'umount vault/odd' EXIT
        mkdir tree/odd; echo new > tree/odd/frame
        for night in one two; do
            echo $night | dd of=tree/cache bs=1 seek=200M status=none
            refused 'odd' bash nightly; cmp tree/cache vault/cache
        done
        test $(tail -c 4 before-backup-*/cache) = one"#);
}

#[test]
fn a_path_of_too_many_levels_is_archived_and_reported() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    studio.sh(r#"export THEN BACKUP LAST
        deep=$(printf 'd/%.0s' $(seq 1100)); mkdir -p tree/$deep; echo deep > tree/${deep}frame
        refused 'The mirror lacks' bash nightly; test -s last
        test $(tar -xOf vault.deep.tar) = deep"#);
}

#[test]
fn a_restore_opens_no_private_directory_and_shuts_no_group_out() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    studio.sh(r#"export TREE THEN BACKUP LAST
        mkdir -m 700 tree/private; echo secret > tree/private/image; truncate -s 1G tree/private/image
        mkdir -m 3770 tree/frames; setfacl -m u:77:rwx tree/frames; getfacl -c tree/frames > rights
        bash nightly; find tree/ -mindepth 1 -delete
        tar() { command tar "$@" && { [[ $* != *-xC* ]] || stat -c %a tree/private >> modes; }; }; export -f tar
        bash restore
        test "$(sort -u modes)" = 700; getfacl -c tree/frames | diff rights -"#);
}

/// Makes a path of over 4,096 bytes, after one good night.
const GO_DEEP: &str = r#"export THEN BACKUP LAST
    half=$(printf '%0200d/' $(seq 11)); mkdir -p tree/{a,b}/$half; echo deep > tree/b/${half}frame
    bash nightly; mv tree/b tree/a/$half"#;

#[test]
fn a_path_that_is_too_long_is_archived_and_reported_and_holds_up_no_other() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    studio.sh(&format!(
        r#"{GO_DEEP}
        for gone in top latest pipe; do
            rm tree/$gone; echo $gone > tree/work; [ $gone != pipe ] || rm last
            refused 'The mirror lacks' bash nightly
            cmp tree/work vault/work; test -z "$(find vault -maxdepth 1 -name $gone)"; test -s last
            test $(tar -xOf vault.deep.tar) = deep; rm vault.deep.tar
        done
        find tree/a -mindepth 21 -delete; bash nightly
        diff <(cd tree; find a) <(cd vault; find a)"#
    ));
}

/// An open bug: rsync names each file by its whole path.
#[test]
fn a_path_that_is_too_long_is_mirrored() {
    let studio = Studio::up(5);
    write_scripts(&studio);
    studio.sh(&format!("{GO_DEEP}; bash nightly; find vault/a -name frame | grep -q ."));
}

fn write_scripts(studio: &Studio) {
    let script = recipe("Backing up", "NEW=backup-$(date +%s%N)");
    std::fs::write(studio.dir().join("nightly"), script).unwrap();
    std::fs::write(studio.dir().join("restore"), recipe("Restoring the backup", "")).unwrap();
}
