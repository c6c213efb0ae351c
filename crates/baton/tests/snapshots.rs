//! Snapshots on real mounts, as an operator and an artist use them.

mod common;

use std::{ops::Deref, process::Command, time::Duration};

use common::{Cluster, REFUSED, runbook::recipe, small::Small, within};

/// Every kind of file, in `mnt/0/show`.
const FILL: &str = "
    mkdir -p mnt/0/show/{shots/{a,b},many,empty} && cd mnt/0/show
    head -c 9500000 /dev/urandom > shots/a/plate.exr
    printf patch | dd of=shots/a/plate.exr bs=1 seek=4194302 conv=notrunc status=none
    echo scene > shots/b/scene && ln shots/b/scene twin && ln -s shots/b latest && mkfifo pipe
    truncate -s 20M sparse && echo end >> sparse && touch nothing $'odd \\xff name'
    setfattr -n user.take -v 7 shots/b/scene && chown 1234:5678 shots/b/scene && chmod 640 twin
    (cd many && seq 600 | xargs touch)
    cd ../../..";

/// Shell functions: all that can be seen of a tree, and an artist.
const HELPERS: &str = r#"
    describe() (
        cd "$1"
        find . -printf '%p %y %m %U %G %n %s %T@ %l\n' | sort
        find . -type f -exec sha256sum {} + | sort
        getfattr -d shots/b/scene
    )
    artist() { setpriv --reuid 1234 --regid 1234 --clear-groups "$@"; }"#;

/// Unmounts the snapshots in the cluster's directory when it is dropped.
struct Studio<'a>(&'a Cluster);

impl Studio<'_> {
    #[track_caller]
    fn sh(&self, script: &str) -> String {
        self.0.sh(&format!("{REFUSED}{HELPERS}\n{script}"))
    }

    /// Has node 0 show what the script leaves in the root as `past/s`.
    fn show_on_a_small_node(&self, fill: &str) {
        self.sh(r#"sed -i "s,^# snapshots = .*,snapshots = \"$PWD/past\",
            s/^# cached_files.*/cached_files = 200/" conf/0/node.toml"#);
        self.0.dev("reload", &["0"]);
        self.sh(&format!("(cd mnt/1; {fill}); baton snapshot create s"));
    }

    fn pinned_bytes(&self) -> u64 {
        common::load::status(self.0)["snapshots"]["pinned_bytes"].as_u64().unwrap()
    }
}

impl Drop for Studio<'_> {
    fn drop(&mut self) {
        for place in ["then", "past"] {
            let _ = Command::new("umount").args(["-clq", place]).current_dir(self.0.dir()).output();
        }
    }
}

#[test]
fn a_mounted_snapshot_has_the_tree_as_it_was_after_rm_and_the_death_of_two_nodes() {
    let cluster = Cluster::up();
    let studio = Studio(&cluster);
    studio.sh(FILL);
    studio.sh("describe mnt/1/show > before
        baton snapshot create monday
        echo changed > mnt/2/show/twin && rm -r mnt/2/show && touch mnt/2/later");
    cluster.dev("kill", &["3"]);
    cluster.dev("kill", &["4"]);
    studio.sh("baton snapshot mount monday then
        [ \"$(ls then)\" = show ]
        describe then/show | diff before -
        cp then/show/sparse copy && cmp copy then/show/sparse && [ $(stat -c %b copy) -lt 100 ]
        flock then/show/twin true
        refused 'Read-only file system' touch then/show/twin
        refused 'Read-only file system' rm then/show/twin
        umount then");
}

#[test]
fn an_artist_copies_a_file_back_from_a_nodes_snapshots_under_its_old_permissions() {
    let cluster = Cluster::up();
    let studio = Studio(&cluster);
    studio.sh(r#"sed -i "s,^# snapshots = .*,snapshots = \"$PWD/past\"," conf/0/node.toml"#);
    cluster.dev("reload", &["0"]);
    studio.sh(r#"[ -z "$(ls past)" ]
        install -d -o 1234 mnt/1/work && artist sh -c 'echo one > mnt/1/work/scene'
        for file in secret shared; do echo $file > mnt/1/$file; chmod 600 mnt/1/$file; done
        setfacl -m u:1234:r mnt/1/shared
        baton snapshot create monday
        artist sh -c 'echo two > mnt/1/work/scene' && chmod 644 mnt/1/secret
        baton snapshot create tuesday
        artist rm mnt/1/work/scene"#);
    let shows =
        |names| within(Duration::from_secs(20), || (studio.sh("ls past") == names).then_some(()));
    shows("monday\ntuesday\n");
    studio.sh(
        r#"artist cp past/monday/work/scene mnt/0/work/ && [ "$(cat mnt/2/work/scene)" = one ]
        refused 'Permission denied' artist cat past/monday/secret
        artist cat past/tuesday/secret past/monday/shared
        [ ! past/monday/work/scene -ef past/tuesday/work/scene ]
        refused 'Read-only file system' rmdir past/monday
        baton snapshot delete monday"#,
    );
    shows("tuesday\n");
    cluster.dev("reload", &["0"]);
    assert_eq!(studio.sh("cat past/tuesday/work/scene"), "two\n");
    cluster.dev("kill", &["0"]);
    cluster.dev("up", &[]);
    shows("tuesday\n");
    cluster.dev("down", &[]);
    assert_eq!(studio.sh("grep -c \"$PWD/past\" /proc/self/mountinfo || true"), "0\n");
}

#[test]
fn cp_and_import_copy_from_a_mounted_snapshot_onto_its_own_originals() {
    let cluster = Cluster::up();
    Studio(&cluster).sh(r#"mkdir mnt/0/shot; echo good | tee mnt/0/shot/{scene,untouched}
        baton snapshot create monday; baton snapshot mount monday then
        for copy in 'cp -r then/shot mnt/0' 'import then/shot mnt/0/shot'; do
            echo spoilt > mnt/1/shot/scene
            baton $copy
            diff -r then/shot mnt/2/shot
        done
        refused 'mount of snapshots' baton restore then/shot --from monday --to mnt/0/old"#);
}

#[test]
fn bad_requests_about_snapshots_are_refused_and_change_nothing() {
    let cluster = Cluster::up();
    Studio(&cluster).sh(r#"baton snapshot create one
        (baton snapshot list --json; baton snapshot schedule) > before
        grep -q 'every 5m, keeping 24 recent, 48 hourly and 30 daily' before
        refused 'of that name already' baton snapshot create one
        refused 'letters, digits' baton snapshot create ../up
        refused 'no snapshot "two"' baton snapshot delete one two
        refused 'no snapshot "two"' baton snapshot mount two then
        refused 'not empty' baton snapshot mount one conf
        refused 'Not a directory' baton snapshot mount one before
        refused 'with its unit' baton snapshot schedule --every 5
        refused 'at least one recent' baton snapshot schedule --recent 0
        (baton snapshot list --json; baton snapshot schedule) | diff before -
        [ ! -e then ]
        sed -i "s,^# snapshots = .*,snapshots = \"$PWD/mnt/0/past\"," conf/0/node.toml
        refused 'side by side' baton reload -c conf/0/node.toml"#);
}

#[test]
fn a_name_that_is_given_again_never_shows_the_deleted_snapshot() {
    let cluster = Cluster::up();
    Studio(&cluster).sh(
        r#"sed -i "s,^# snapshots = .*,snapshots = \"$PWD/past\"," conf/4/node.toml
        baton dev reload . 4
        approve() { echo $1 > mnt/0/scene; baton snapshot create approved; }
        approve first; grep first past/approved/scene
        baton snapshot delete approved; approve second; grep second past/approved/scene
        baton dev isolate . 4; sleep 3
        baton snapshot delete approved; approve third
        refused 'Input/output error' cat past/approved/scene"#,
    );
}

/// Has a program open a file of a snapshot that node 4 shows at `place`, and read it. Once the fault has begun and
/// the snapshot's deletion has returned, the first try of each call must fail or wait. Gives how each ended.
fn read_after_deletion(place: &str, fault: &str) -> String {
    let cluster = Cluster::up();
    Studio(&cluster).sh(&format!(
        r#"sed -i "s,^# snapshots = .*,snapshots = \"$PWD/past\"," conf/4/node.toml
        baton dev reload . 4 >&2; mkdir mnt/0/show; echo secret > mnt/0/show/scene
        baton snapshot create leak >&2
        baton snapshot mount leak then --foreground > mounted & server=$!
        trap 'kill -CONT $server {daemon}; kill $server' EXIT
        until [ -s mounted ]; do kill -0 $server; sleep 0.1; done
        FAULT="{fault}" python3 -c 'import errno, os, subprocess, threading
show = os.open("{place}/show", os.O_RDONLY)
scene = os.open("scene", os.O_RDONLY, dir_fd=show)
calls = lambda: os.pread(scene, 6, 0), lambda: os.open("scene", os.O_RDONLY, dir_fd=show)
assert calls[0]() == calls[0]() == b"secret"
subprocess.run(os.environ["FAULT"] + " >&2 && baton snapshot delete leak >&2", shell=True, check=True)
ends = ["waits", "waits"]
def attempt(at):
    try: calls[at](); ends[at] = "succeeds"
    except OSError as error: ends[at] = errno.errorcode[error.errno]
threads = [threading.Thread(target=attempt, args=[at]) for at in (0, 1)]
for thread in threads: thread.start()
for thread in threads: thread.join({patience})
print(*ends)
os.system(f"kill -CONT {daemon} '$server'")'"#,
        daemon = cluster.pid(4),
        patience = if fault.contains("STOP") { 1 } else { 30 },
        fault = fault.replace("DAEMON", &cluster.pid(4).to_string()),
    ))
}

#[test]
fn a_program_that_is_inside_a_snapshot_reads_no_more_once_it_is_deleted() {
    assert_eq!(read_after_deletion("past/leak", "true"), "ESTALE ESTALE\n");
}

#[test]
fn a_commands_mount_serves_nothing_of_a_deleted_snapshot() {
    assert_eq!(read_after_deletion("then", "true"), "ESTALE ESTALE\n");
}

#[test]
fn a_node_that_is_cut_off_serves_nothing_of_a_snapshot_that_has_been_deleted() {
    assert_eq!(read_after_deletion("past/leak", "baton dev isolate . 4"), "EIO EIO\n");
}

#[test]
fn a_node_that_is_stopped_serves_nothing_of_a_deleted_snapshot() {
    assert_eq!(read_after_deletion("past/leak", "kill -STOP DAEMON"), "waits waits\n");
}

#[test]
fn a_commands_mount_that_is_stopped_serves_nothing_of_a_deleted_snapshot() {
    assert_eq!(read_after_deletion("then", "kill -STOP $server"), "waits waits\n");
}

#[test]
fn a_commands_mount_serves_nothing_while_it_cannot_hear_of_deletions() {
    let cluster = Cluster::up();
    Studio(&cluster).sh(r#"echo secret > mnt/0/scene; baton snapshot create leak
        baton snapshot mount leak then; cat then/scene
        baton dev kill . 0 1 2
        SECONDS=0
        while cat then/scene 2> error; do ((SECONDS < 15)); sleep 0.1; done
        grep 'Input/output error' error"#);
}

#[test]
fn a_bind_mount_of_the_snapshots_and_their_open_files_outlast_reloads() {
    let cluster = Cluster::up();
    Studio(&cluster).sh(
        r#"sed -i "s,^# snapshots = .*,snapshots = \"$PWD/past\"," conf/4/node.toml
        baton dev reload . 4; echo a > mnt/0/a; echo b > mnt/0/b; baton snapshot create good
        mkdir view; mount --bind past view; trap 'umount -il view' EXIT
        exec 3<view/good/a
        baton dev reload . 4 && baton dev reload . 4 &
        while kill -0 $!; do [ $(cat view/good/b) = b ]; done
        wait $!; [ $(cat <&3) = a ]; [ $(cat view/good/b) = b ]"#,
    );
}

#[test]
fn no_call_is_told_during_a_reload_that_a_snapshot_does_not_exist() {
    let cluster = Cluster::up();
    Studio(&cluster).sh(
        r#"sed -i "s,^# snapshots = .*,snapshots = \"$PWD/past\"," conf/4/node.toml
        baton dev reload . 4; touch mnt/0/scene; baton snapshot create good; ls past/good/scene
        python3 -c 'import errno, os, subprocess
reload = subprocess.Popen("baton dev reload . 4".split())
while reload.poll() is None:
    try: os.stat("past/good/scene")
    except OSError as error: assert error.errno != errno.ENOENT
assert reload.returncode == 0'
        ls past/good/scene; [ $(grep -c " $PWD/past " /proc/self/mountinfo) = 1 ]"#,
    );
}

#[test]
fn a_full_cluster_deletes_what_a_named_snapshot_has_and_gets_the_space_with_the_snapshot() {
    let cluster = Small::up(&[128; 5]);
    let studio = Studio(cluster.deref());
    studio.sh("head -c 1M /dev/urandom > frame && mkdir mnt/0/out
        for n in $(seq 400); do cp frame mnt/0/out/$n 2> /dev/null || break; done
        [ $n -lt 400 ]
        baton snapshot create full && rm -r mnt/1/out");
    let patience = Duration::from_secs(60);
    within(patience, || (studio.pinned_bytes() > 100 << 20).then_some(()));
    studio.sh("(baton status || true) | grep 'frees nothing while a snapshot has it'
        baton snapshot mount full then && cmp frame then/out/1 && baton fsck --quick
        baton snapshot delete full");
    within(patience, || (studio.pinned_bytes() == 0).then_some(()));
    studio.sh("refused 'Stale file handle' cat then/out/2");
    within(patience, || studio.sh("cp frame mnt/2/again || echo full").is_empty().then_some(()));
}

#[test]
fn a_restore_brings_back_every_kind_of_file_with_no_new_chunk_and_overwrites_nothing() {
    let cluster = Cluster::up();
    let studio = Studio(&cluster);
    studio.sh(FILL);
    studio.sh(r#"chunks() { baton fsck --quick --json --wait 60 | grep '"chunk_bytes"'; }
        describe mnt/1/show > before && chunks > chunks
        baton snapshot create monday
        refused 'destination exists' baton restore mnt/0/show --from monday
        refused 'destination exists' baton restore mnt/0 --from monday
        refused 'no such file' baton restore mnt/0/shoe --from monday
        refused 'no snapshot "sunday"' baton restore mnt/0/show --from sunday --to mnt/0/other
        refused 'directory does not exist' baton restore show --from monday --to no/where
        [ "$(ls -A mnt/3)" = show ]

        rm -r mnt/2/show && [ ! -e mnt/3/show ]
        baton restore mnt/0/show --from monday
        (cd mnt/1/show && baton restore latest --from monday --to ../link)
        baton restore /show/shots/a/plate.exr --from monday --to /plate | grep 'as <tree>/plate '
        baton snapshot delete monday
        describe mnt/3/show | diff before -
        chunks | diff chunks -
        [ "$(ls -A mnt/3 | xargs)" = 'link plate show' ]
        [ "$(readlink mnt/4/link)" = shots/b ]
        printf new | dd of=mnt/4/plate conv=notrunc status=none
        describe mnt/4/show | diff before -"#);
}

#[test]
fn commands_take_any_path_that_the_tree_or_the_snapshot_has() {
    let cluster = Cluster::up();
    Studio(&cluster).sh(r#"names=($'odd \xff' 'padded ' 'back\slash' $'Icon\r')
        for name in "${names[@]}"; do mkdir "mnt/0/$name"; echo kept > "mnt/0/$name/$name"; done
        baton snapshot create monday
        for name in "${names[@]}"; do
            path=mnt/0/$name/$name; rm "$path"
            baton restore "$path" --from monday; baton restore "$path" --from monday --to "/$name/old"
            cmp "$path" "mnt/1/$name/old"; baton du "/$name"; baton quota set "/$name" --files 9
        done
        refused 'stray space' baton restore 'mnt/0/typo ' --from monday
        refused 'stray space' baton restore "$path" --from monday --to 'mnt/0/new '
        refused 'stray space' baton du 'mnt/0/typo '

        deep=mnt/0/$(seq -s / 70); mkdir -p $deep; cp $(which baton) .
        artist ./baton du $deep; artist ./baton explain $deep
        baton snapshot mount monday then
        refused 'mount of snapshots' baton explain then"#);
}

#[test]
fn the_runbooks_nightly_backup_restores_into_an_empty_cluster() {
    let cluster = Cluster::up();
    let studio = Studio(&cluster);
    let back_up = |night| {
        let mirror = recipe("Backing up", "TREE=mnt/0 MIRROR=copy");
        studio.sh(&format!("{mirror}; baton snapshot create backup-{night}"))
    };
    studio.sh(FILL);
    back_up(1);
    studio.sh(r#"cd mnt/1/show
        touch -r twin ../time; echo SCENE > twin; touch -r ../time twin; rm ../time
        mv shots/a shots/c; rm -r many pipe nothing; ln -s shots/c many; mkdir nothing
        rmdir empty; ln sparse empty; chmod 600 sparse; touch nothing/$'new\nline'
        setfacl -m u:1234:rx shots"#);
    back_up(2);
    assert_eq!(studio.sh("baton snapshot create idle >&2; baton snapshot diff backup-2 idle"), "");
    studio.sh("ln mnt/2/show/twin mnt/2/show/shots/third; rm -r mnt/2/show/shots/c");
    let changed = "show/shots\nshow/shots/b/scene\nshow/shots/c\nshow/shots/c/plate.exr\nshow/shots/third\nshow/twin\n";
    back_up(3);
    assert_eq!(studio.sh("baton snapshot diff idle backup-3"), changed);
    let look = "describe mnt/3/show | cat -v; getfacl mnt/3/show/shots";
    let before = studio.sh(look);
    cluster.dev("down", &[]);

    let (empty, values) =
        (Cluster::up(), format!("MIRROR={}/copy TREE=mnt/0", cluster.dir().display()));
    empty.sh(&recipe("Restoring the backup", &values));
    assert_eq!(Studio(&empty).sh(look), before);
}

/// An open bug: a snapshot's reader has no way round, as the live tree has.
#[test]
fn a_nodes_snapshots_can_be_read_while_its_link_to_a_leader_is_cut() {
    let cluster = Cluster::up_with(&["--nodes", "5", "--mounts", "6"]);
    let studio = Studio(&cluster);
    studio.sh(r#"sed -i "1i snapshots = \"$PWD/past\"" conf/5/node.toml
        baton dev reload . 5
        echo saved > mnt/0/scene; baton snapshot create monday"#);
    within(Duration::from_secs(20), || studio.sh("ls past").find("monday"));
    let report: serde_json::Value =
        serde_json::from_str(&studio.sh("baton explain mnt/0/scene --json")).unwrap();
    cluster.dev("cut", &["--from", &report["leader"].to_string(), "--to", "5"]);
    studio.sh("sleep 3; grep saved mnt/5/scene; grep saved past/monday/scene");
}

#[test]
fn many_open_directories_of_a_snapshot_take_little_of_the_nodes_memory() {
    let cluster = Cluster::up();
    let studio = Studio(&cluster);
    studio.show_on_a_small_node("seq -f %0250g 300 | xargs touch");
    let peak_mib = || common::process_figure(cluster.pid(0), "VmHWM") >> 10;
    let before = peak_mib();
    studio.sh(r#"ulimit -n 4096; python3 -c 'import os
for it in [os.scandir("past/s") for _ in range(3000)]: next(it)'"#);
    assert!(peak_mib() < before + 128, "from {before} to {} MiB", peak_mib());
}

/// Whether the kernel has the file's first page.
fn is_cached(path: &std::path::Path) -> bool {
    use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};
    let (file, mut state) = (std::fs::File::open(path).unwrap(), 0);
    // SAFETY: the mapping is new, has one page, and is never touched.
    unsafe {
        let page =
            mmap(std::ptr::null_mut(), 1, ProtFlags::READ, MapFlags::SHARED, file, 0).unwrap();
        assert_eq!(libc::mincore(page, 1, &mut state), 0);
        munmap(page, 1).unwrap();
    }
    state & 1 == 1
}

#[test]
fn a_mount_of_snapshots_keeps_no_more_files_than_cached_files() {
    if common::is_linux_before([6, 18]) {
        return;
    }
    let cluster = Cluster::up();
    let studio = Studio(&cluster);
    studio.show_on_a_small_node("for it in {1..600}; do echo $it > $it; done");
    studio.sh("cat past/s/*");
    // A file's pages go with its inode.
    let cached =
        || (1..=600).filter(|it| is_cached(&cluster.dir().join(format!("past/s/{it}")))).count();
    let is_pruned = || {
        std::thread::sleep(Duration::from_secs(2));
        (cached() <= 200).then_some(())
    };
    within(Duration::from_secs(30), is_pruned);
    studio.sh("cat past/s/{1..600} | cmp - <(seq 600)");
}
