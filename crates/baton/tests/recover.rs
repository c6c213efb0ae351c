//! The runbook's way back from destroyed disks, run as it is written.

mod common;

use std::{collections::BTreeSet, fs, path::Path};

use common::{
    Cluster,
    runbook::{recipe, recipes},
};

const NODES: usize = 12;
const SHOTS: u8 = 24;

/// A cluster that holds a copy of `backup` in its directory.
fn studio() -> Cluster {
    let cluster = Cluster::up_with(&["--nodes", &NODES.to_string()]);
    for shot in 0..SHOTS {
        let dir = cluster.dir().join(format!("backup/show/{shot}"));
        fs::create_dir_all(dir.join("out")).unwrap();
        fs::write(dir.join("notes"), [shot; 100]).unwrap();
        fs::write(dir.join("out/log"), [shot; 100]).unwrap();
        fs::write(dir.join("out/frame"), vec![shot; 100_000]).unwrap();
    }
    cluster.sh("baton import backup/show mnt/0/show; baton mirror / vault");
    cluster
}

fn numbers(text: &str) -> Vec<usize> {
    text.split(|it: char| !it.is_ascii_digit()).filter_map(|it| it.parse().ok()).collect()
}

/// Destroys the nodes' disks, follows the runbook, and expects the show to be whole again. Gives what
/// the steps printed, and the paths that they restored.
fn destroy_and_recover(cluster: &Cluster, lost: &[usize]) -> (String, Vec<String>) {
    let names = Vec::from_iter(lost.iter().map(usize::to_string)).join(" ");
    let refusal = cluster.sh(&format!("! baton recover --lost {names} --yes 2>&1"));
    assert!(refusal.contains("still answer"), "{refusal}");
    // Replicas that were a moment behind have caught up once they have been compared.
    cluster.sh(&format!("baton fsck --quick; baton dev kill . {names}; baton dev wipe . {names}"));

    let mut mounts = (0..NODES).filter(|node| !lost.contains(node)).map(|it| cluster.mount(it));
    let (tree, other) = (mounts.next().unwrap(), mounts.next().unwrap());
    let restoring = recipes("Restoring what was lost", "");
    let printed = cluster.sh(&format!(
        "exec 2>&1; set +e; LOST='{names}' TREE={} MIRROR=vault\n{}
        baton fsck --removed > restore.txt; baton fsck --lost >> restore.txt
        ({})\n{}
        # The mirror's snapshot has any ruined chunk too, and the runbook says to delete such snapshots.
        baton snapshot list | grep -o '^mirror-[^ ]*' | xargs -r baton snapshot delete
        baton fsck --wait 3600",
        tree.display(),
        recipe("Three or more disks are destroyed", ""),
        restoring[0],
        restoring[1]
    ));
    let (preview, rest) = printed.split_once("nothing has been changed").expect(&printed);
    assert!(preview.contains("What may be lost") && rest.contains("serves again"), "{printed}");
    assert!(preview.contains("if they are only cut off"), "{preview}");
    cluster.sh(&format!("diff -r backup/show {}/show", other.display()));
    assert!(!cluster.sh("baton status || true").contains("fsck --repair"));
    let again = cluster.sh(&format!("baton recover --lost {names} --yes"));
    assert!(again.contains("Nothing needs recovering"), "{again}");
    (printed, cluster.sh("cat restore.txt").lines().map(Into::into).collect())
}

#[test]
fn the_runbooks_steps_recover_from_three_destroyed_council_disks() {
    let cluster = studio();
    // A new cluster may not count as safe yet.
    let list = r#"{ baton status --all || [ $? = 3 ]; } | awk '$NF == "seat" {print $1}'"#;
    let seats = numbers(&cluster.sh(list));
    let (printed, restored) = destroy_and_recover(&cluster, &seats[..3]);
    assert!(printed.contains("The council is refounded"), "{printed}");
    assert!(printed.contains("The cluster goes on with nodes"), "{printed}");
    // Only a file whose chunk had all three copies there may have needed the backup.
    let affected = cluster.sh("cat affected.txt");
    assert_eq!(restored.len(), affected.matches("DATA LOST").count(), "{affected}");
    assert!(restored.is_empty() || printed.contains("trios have no copy left"), "{affected}");
    assert!(!affected.contains("lost+found"), "{affected}");
}

#[test]
fn the_runbooks_steps_restore_a_shard_whose_five_disks_are_destroyed() {
    let cluster = studio();
    let voters = |path: &str| {
        let line =
            format!(r"baton explain mnt/0/{path} | sed -n 's/^shard.*on nodes \(.*\);.*/\1/p'");
        BTreeSet::from_iter(numbers(&cluster.sh(&line)))
    };
    let above = [voters(""), voters("show")];
    let mut shots = (0..SHOTS).map(|shot| format!("./show/{shot}"));
    let is_apart = |shot: &String| {
        let nodes = voters(shot);
        !above.contains(&nodes) && nodes != voters(&format!("{shot}/out"))
    };
    let shot = shots.find(is_apart).unwrap();
    let (lost, out) = (voters(&shot), cluster.sh(&format!("stat -c %i mnt/0/{shot}/out")));

    let (printed, restored) = destroy_and_recover(&cluster, &Vec::from_iter(lost.clone()));
    assert!(
        printed.contains("have no replica left") && restored.contains(&shot),
        "{printed}{restored:?}"
    );
    let affected = cluster.sh("cat affected.txt");
    assert!(affected.contains(shot.trim_start_matches('.')), "{affected}");
    let mount = cluster.mount((0..NODES).find(|node| !lost.contains(node)).unwrap());
    let log = |dir: &Path| fs::read(dir.join("log")).unwrap();
    let original = cluster.dir().join(format!("backup/{shot}/out"));
    assert_eq!(log(&mount.join("lost+found").join(out.trim())), log(&original));
}

#[test]
fn the_runbooks_steps_let_a_workstation_in_again_with_no_remount() {
    let cluster = Cluster::up_with(&["--nodes", "8", "--mounts", "9"]);
    let list = r#"{ baton status --all || [ $? = 3 ]; } | awk '$NF == "seat" {print $1}'"#;
    let seats = numbers(&cluster.sh(list));
    let lost = format!("{} {} {}", seats[0], seats[1], seats[2]);
    let printed = cluster.sh(&format!(
        "exec 2>&1; baton fsck --quick; baton dev kill . {lost}; baton dev wipe . {lost}
        baton recover --lost {lost} --yes | tail -1 | grep '`baton readmit` lets them in'
        (baton status || true) | grep 'shut out'
        if mkdir mnt/8/early; then exit 1; fi
        if baton status -c conf/8 2>diagnosis; then exit 1; fi
        grep 'this machine is shut out' diagnosis; grep '`baton readmit`' diagnosis
        if grep -e 'NOT answer' -e --lost diagnosis; then exit 1; fi
        baton explain --recent -c conf/8 | grep 'user 0, '
        set +e; LOST='{lost}'\n{}
        mkdir mnt/8/late && (baton status -c conf/8 || true) | grep '^Nodes '",
        recipe("Three or more disks are destroyed", "")
    ));
    assert!(
        printed.contains("Workstations 8 have been let in.\nThey have all mounted"),
        "{printed}"
    );
}
