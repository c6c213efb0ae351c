//! The way back from ruined chunks and destroyed disks.

use std::{collections::BTreeSet, fs, os::unix::fs::FileExt, path::Path};

use crate::{
    common::runbook::{recipe, recipes},
    model::{self, Model, assert_same},
    studio::Studio,
};

const RESTORING: &str = "Restoring what was lost";
/// A ruined file that the backup lacks.
const UNSAVED: &str = "today/frame";

impl Studio {
    /// Damages every copy of the first chunk of each of these files that has one.
    fn ruin(&self, dir: &str) {
        let files = self.dir().join(dir).read_dir().unwrap();
        let mut contents = Vec::from_iter(files.map(|it| fs::read(it.unwrap().path()).unwrap()));
        contents.retain(|it| it.len() > 64 << 10);
        for path in self.sh("find $PWD/data -path '*/store/segments/*'").lines() {
            let (segment, file) =
                (fs::read(path).unwrap(), fs::File::options().write(true).open(path).unwrap());
            for start in contents.iter().map(|it| &it[..32]) {
                if let Some(at) = segment.windows(start.len()).position(|it| it == start) {
                    file.write_all_at(&[0; 32], at as u64).unwrap();
                }
            }
        }
        self.sh("refused 'DATA LOST' baton fsck");
    }

    fn voters(&self, path: &str) -> String {
        self.sh(&format!(
            r"baton explain tree/{path} | sed -n 's/^shard.*on nodes \(.*\);.*/\1/p' | grep -oE '[0-9]+' | sort | xargs"
        ))
    }

    fn destroy_and_recover(&self, nodes: &str) {
        let values = format!("LOST='{}'", nodes.trim());
        // Replicas that were a moment behind have caught up once they have been compared.
        self.sh(&format!(
            "{values}; baton fsck --quick || [ $? = 1 ]
            baton dev kill . $LOST; baton dev wipe . $LOST"
        ));
        let steps = recipe("Three or more disks are destroyed", &values);
        self.sh(&format!("set +e; {steps}\n[ $? = 1 ]"));
    }

    /// Twice, since it says that it can be. Gives the paths that it missed, for which alone it may fail.
    fn restore(&self) -> String {
        fs::write(self.dir().join("restore"), recipe(RESTORING, "")).unwrap();
        self.sh("export TREE MIRROR
            for _ in 1 2; do
                if timeout 300 bash restore > missed.txt; then [ ! -s missed.txt ]; else [ $? = 1 -a -s missed.txt ]; fi
            done
            cat missed.txt")
    }

    /// Makes a shot, and gives the nodes whose loss it does not survive. The root and its `out` do.
    fn doomed_shot(&self) -> (String, String) {
        let shot = (0..200).map(|number| format!("#{number}")).find(|shot| {
            self.sh(&format!("mkdir -p tree/{shot}/out"));
            let voters = [shot, &format!("{shot}/out"), ""].map(|it| self.voters(it));
            !voters[1..].contains(&voters[0])
        });
        shot.map(|it| (format!("tree/{it}"), self.voters(&it))).unwrap()
    }

    fn clear_up(&self) {
        self.sh(&format!("set +o pipefail; {}", recipes(RESTORING, "")[1]));
        assert_eq!(self.sh("baton fsck --removed; baton fsck --lost || [ $? = 1 ]"), "");
    }

    /// The tree, without what is damaged or has been put aside.
    fn in_place(&self) -> Model {
        model::read(&self.dir().join("tree"), |name| {
            name.starts_with("lost+found")
                || name == UNSAVED
                || name.to_string_lossy().starts_with("damaged.")
        })
    }
}

#[test]
fn a_ruined_file_is_restored_on_both_sides_of_a_quotas_edge() {
    let studio = Studio::up(5);
    studio.sh("mkdir start tree/{a,b}; head -c 70000 /dev/urandom > start/image
        cp start/image tree/a; ln tree/a/image tree/b
        for dir in a b; do baton quota set /$dir --bytes 1G; done");
    studio.back_up();
    studio.ruin("start");
    assert_eq!(studio.restore(), "");
    studio.sh("for dir in a b; do cmp start/image tree/$dir/image; done");
}

#[test]
fn restoring_a_ruined_file_reads_none_of_its_holes() {
    let studio = Studio::up(5);
    studio.sh("mkdir start; head -c 70000 /dev/urandom > start/image
        cp start/image tree/; truncate -s 8T tree/image");
    studio.back_up();
    studio.ruin("start");
    fs::write(studio.dir().join("restore"), recipe(RESTORING, "")).unwrap();
    studio.sh("export TREE MIRROR; timeout 60 bash restore; cmp -n 70000 start/image tree/image");
}

#[test]
fn users_files_are_not_taken_for_the_restores_own() {
    let studio = Studio::up(5);
    let paths = "damaged.car/model damaged.20270110/model damaged.txt lib/.baton-mirror-notes";
    studio.sh(&format!(
        "mkdir start tree/damaged.{{car,20270110}}
        for path in {paths}; do head -c 70000 /dev/urandom | tee start/${{path//[\\/.]}} > tree/$path; done"
    ));
    studio.back_up();
    studio.ruin("start");
    assert_eq!(studio.restore(), "");
    studio.sh(&format!("for path in {paths}; do cmp {{vault/,}}tree/$path; done"));
}

#[test]
fn restoring_ruined_files_brings_back_all_their_names_and_touches_nothing_else() {
    let studio = Studio::up(5);
    studio.sh("baton snapshot create monday; baton restore /lib --from monday --to /clones");
    studio.back_up();
    studio.sh(r#"cd $TREE; mkdir today; head -c 70000 /dev/urandom > today/frame
        for name in "${AWKWARD[@]/#/./}"; do echo new > "$name/scene"; rm "$name.txt"; chmod 700 "$name"; done
        mv wip/shot wip/final; chmod 750 ."#);
    let mut saved = studio.model("tree");
    ["tree/today", "vault/tree/lib"].into_iter().for_each(|dir| studio.ruin(dir));
    saved.remove(Path::new(UNSAVED));

    assert_eq!(studio.restore(), format!("./{UNSAVED}\n"));
    assert_same(&studio.in_place(), &saved);
    studio.sh(&format!(
        r#"[ -e tree/{UNSAVED} ]
        [ $(find tree/damaged.* -type f -printf . | wc -c) = $((3 * ${{#AWKWARD[@]}})) ]"#
    ));

    studio.clear_up();
    studio.sh("find tree/damaged.* -type d -delete");
    assert_same(&studio.model("tree"), &saved);
    studio.back_up();
    assert_same(&studio.model("vault/tree"), &saved);
}

#[test]
fn ruined_files_with_the_longest_names_are_restored_within_a_tight_quota() {
    let studio = Studio::up(5);
    studio.sh("mkdir tree/show
        for n in {1..9}; do head -c 70000 /dev/urandom > tree/show/$(printf %0255d $n); done
        baton quota set /show --bytes 850000");
    studio.back_up();
    studio.ruin("vault/tree/show");
    studio.restore();
    studio.clear_up();
    assert_same(&studio.in_place(), &studio.model("vault/tree"));
}

#[test]
fn the_backup_keeps_a_ruined_file_that_is_moved_and_then_deleted() {
    let studio = Studio::up(5);
    studio.sh("mkdir tree/draft; head -c 70000 /dev/urandom | tee frame > tree/draft/frame");
    studio.back_up();
    studio.ruin("vault/tree/draft");
    studio.sh("mv tree/{draft,final}; nightly; cmp frame vault/tree/final/frame
        rm -r tree/final; echo undone > tree/top
        timeout 60 sh -c 'until baton status > /dev/null; [ $? = 4 ]; do sleep 0.2; done'");
    studio.back_up();
    studio.sh("cmp frame vault/kept/*/final/frame; grep -q texture vault/kept/*/top");
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn the_backup_keeps_a_ruined_file_whose_path_another_has_taken() {
    let studio = Studio::up(5);
    studio.sh("mkdir tree/{a,b}; head -c 70000 /dev/urandom | tee frame > tree/a/f; echo other > tree/b/f");
    studio.back_up();
    studio.ruin("vault/tree/a");
    studio.sh("mv tree/{a,c}; mv tree/{b,a}; mv tree/{c,b}");
    assert_eq!(studio.restore(), "");
    studio.sh("cmp frame tree/b/f; grep -q other tree/a/f");
    studio.clear_up();
    studio.sh("nightly; cmp frame vault/tree/b/f; grep -q other vault/tree/a/f");
}

#[test]
fn the_backup_keeps_a_ruined_file_that_is_swapped_and_then_deleted() {
    let studio = Studio::up(5);
    studio.sh("mkdir tree/{a,b}; head -c 70000 /dev/urandom | tee frame > tree/a/f; echo other > tree/b/f");
    studio.back_up();
    studio.ruin("vault/tree/a");
    studio.sh("mv tree/{a,c}; mv tree/{b,a}; mv tree/{c,b}; nightly; cmp frame vault/tree/b/f
        rm -r tree/b; timeout 60 sh -c 'until baton status > /dev/null; [ $? = 4 ]; do sleep 0.2; done'
        nightly; cmp frame vault/kept/*/b/f; grep -q other vault/tree/a/f");
}

#[test]
fn a_version_that_is_ruined_before_it_is_copied_replaces_no_good_one() {
    let studio = Studio::up(5);
    studio.sh("echo good | tee tree/rewritten > tree/replaced; nightly; mkdir start
        for name in rewritten new; do head -c 70000 /dev/urandom | tee start/$name > tree/$name; done
        mv tree/new tree/replaced; echo sound > tree/other");
    studio.ruin("start");
    studio.sh("for _ in 1 2; do
            refused 'tree/replaced: the tree has no good copy' nightly
            grep -q good vault/tree/rewritten; grep -q good vault/tree/replaced; grep -q sound vault/tree/other
        done");
    assert_eq!(studio.restore(), "");
    studio.sh("grep -q good tree/rewritten; grep -q good tree/replaced");
    studio.clear_up();
    studio.back_up();
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_backup_that_loses_its_snapshot_deletes_nothing() {
    let studio = Studio::up(5);
    studio.sh("mkdir tree/out; echo first > tree/out/1");
    studio.back_up();
    // This shell holds the pass up after its first megabyte, until its snapshot has been deleted.
    studio.sh(r#"rm tree/out/1; head -c 3M /dev/urandom > tree/out/2; declare -f forget > held
        printf 'shift; { stdbuf -o0 head -c 1000000; forget >&2; cat; } | sh -c "$*"\n' >> held
        refused 'snapshot' baton mirror $TREE $MIRROR --ssh 'bash held'; grep first vault/tree/out/1"#);
    studio.back_up();
    assert_same(&studio.model("vault/tree"), &studio.model("tree"));
}

#[test]
fn a_lost_root_is_restored_and_the_backup_is_left_alone_until_then() {
    let studio = Studio::up(8);
    studio.back_up();
    let saved = studio.model("tree");
    studio.destroy_and_recover(&studio.voters(""));
    studio.sh("grep -q '^[.]: DIRECTORY LOST' affected.txt");

    studio.sh("refused lost+found/to-restore nightly");
    assert_same(&studio.model("vault/tree"), &saved);

    studio.restore();
    assert_same(&studio.in_place(), &saved);
    studio.clear_up();
}

#[test]
fn lost_directories_are_restored_and_what_survived_below_them_is_kept() {
    let studio = Studio::up(8);
    let (shot, lost) = studio.doomed_shot();
    studio.sh(&format!("echo notes | tee {shot}/notes > {shot}/out/todo; head -c 70000 /dev/urandom > {shot}/out/frame"));
    studio.back_up();
    let out = studio
        .sh(&format!("mv {shot}/out/{{todo,done}}; chmod 700 {shot}/out; stat -c %i {shot}/out"));
    let saved = studio.model("tree");
    studio.ruin(&format!("{shot}/out"));
    studio.destroy_and_recover(&lost);
    let again = studio.sh("baton fsck --repair || [ $? = 1 ]");
    assert!(again.contains(&format!("{}: NAME LOST", shot.replace("tree", "."))), "{again}");

    studio.restore();
    studio.sh(&format!("rm -r {shot}/out; mv tree/lost+found/{} {shot}/out", out.trim()));
    studio.restore();
    studio.clear_up();
    assert_eq!(studio.sh(&format!("stat -c %a {shot}/out")), "700\n");
    // Some hard links may have had one name in a lost directory.
    let contents = |it: Model| BTreeSet::from_iter(it.into_iter().map(|it| (it.0, it.1.contents)));
    assert_eq!(contents(studio.in_place()), contents(saved));
}

#[test]
fn a_lost_directory_that_was_renamed_since_the_backup_is_reported_and_stays_in_the_vault() {
    let studio = Studio::up(8);
    let (shot, lost) = studio.doomed_shot();
    studio.sh(&format!("echo notes > {shot}/notes"));
    studio.back_up();
    studio.sh(&format!("mv {shot} tree/final"));
    studio.destroy_and_recover(&lost);
    assert_eq!(studio.restore().lines().filter(|it| *it == "./final").count(), 1);
    studio.clear_up();
    studio.back_up();
    studio.sh("grep -q notes vault/kept/*/*/notes");
}
