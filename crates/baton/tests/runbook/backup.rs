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
