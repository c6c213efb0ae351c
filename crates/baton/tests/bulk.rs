//! `baton cp` and `baton rm`, beside the programs that they stand in for.

mod common;

use common::Cluster;

const PRELUDE: &str = r#"
    mkdir -p tree/{a/b,empty,sealed}; cd tree
    for i in $(seq 60); do head -c $((i * i * 9)) /dev/urandom >a/b/$i; done
    head -c 5M /dev/urandom >big; truncate -s 20M sparse; echo odd >$'a/new\nline \xff'
    ln -s ../big a/link; ln -s nowhere dangling; mkfifo pipe; echo kept >sealed/file
    chmod 4750 big; chmod 444 sealed/file; chmod 555 sealed; cd ..
    describe() (
        cd "$1"; export LC_ALL=C
        find . -type d -printf '%p %m %U\n' -o -printf '%p %y %m %U %s %l\n' | sort
        find . -type f -exec md5sum {} + | sort
    )
    refused() {
        if said=$("${@:2}" 2>&1) || [[ $said != *"$1"* ]]; then echo "$*: $said"; exit 1; fi
    }
    chmod 755 .; cp $(which baton) .
    artist() { setpriv --reuid 1234 --regid 1234 --clear-groups "$@"; }
"#;

#[test]
fn a_parallel_copy_is_the_one_that_cp_makes() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        chown -R 1234 tree; chmod 4750 tree/big; install -d -o 1234 mnt/0/{{ours,theirs}}; umask 027
        artist cp -r tree mnt/0/theirs; artist ./baton cp -r tree mnt/0/ours
        diff <(describe mnt/1/theirs) <(describe mnt/1/ours)
        [ $(stat -c %b mnt/1/ours/tree/sparse) = 0 ]

        rm tree/pipe tree/sealed/file; echo short >tree/a/b/60; ln -sfn elsewhere tree/dangling
        artist cp -r tree/. mnt/0/theirs/tree; artist ./baton cp -r tree/. mnt/2/ours/tree
        cp -r tree/a mnt/0/theirs/new/; baton cp -r tree/a mnt/2/ours/new/
        cp tree/a/link tree/sparse mnt/0/theirs; baton cp tree/a/link tree/sparse mnt/2/ours
        diff <(describe mnt/3/theirs) <(describe mnt/3/ours)"#
    ));
}

#[test]
fn a_copy_that_would_harm_its_source_or_another_file_is_refused() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        cp -a tree mnt/0; mkdir mnt/0/trap; ln -s ../tree/sealed/file mnt/0/trap/big
        refused 'inside it' baton cp -r mnt/0/tree mnt/1/tree/a
        refused 'inside it' baton cp -r mnt/0/tree mnt/1
        refused 'same file' baton cp mnt/0/tree/big mnt/1/tree/big
        refused 'exists' baton cp -r mnt/0/tree/a/link mnt/0/tree/big
        refused 'no plain file' baton cp tree/big mnt/0/trap
        refused 'no plain file' baton cp tree/pipe mnt/0/new
        refused 'add -r' baton cp tree mnt/0/new
        refused 'No such file' baton cp tree/big tree/typo mnt/0/tree/empty
        refused 'not a directory' baton cp tree/big tree/sparse mnt/0/new
        refused 'two sources' baton cp tree/big mnt/0/tree/big mnt/0/tree/empty
        refused 'Permission denied' artist ./baton cp tree/sparse mnt/0/tree/big
        diff <(describe tree) <(describe mnt/2/tree); [ ! -e mnt/2/new ]"#
    ));
}

#[test]
fn a_copy_overwrites_none_of_its_sources() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        cd mnt/0; mkdir -p pk/pk out; cp ../../tree/big pk/f; echo inner >pk/pk/f; ln pk/f out/f
        refused 'another of the sources' baton cp -r pk/. .
        refused 'another of the sources' baton cp -r ../1/pk/. .
        mv out/f out/g; echo other >pk/g
        refused 'another of the sources' baton cp -r pk/. out
        for copy in f pk/f out/f; do cmp ../../tree/big $copy; done"#
    ));
}

#[test]
fn of_two_sources_that_are_merged_the_later_wins() {
    Cluster::up().sh("mkdir -p {base,patch}/tex
        for n in 1 2 3 4; do head -c 3M /dev/urandom >base/tex/$n; seq 300000 >patch/tex/$n; done
        for out in mnt/0/{1..5}; do
            mkdir $out; baton cp -r base/. patch/tex $out; diff -r patch $out
        done");
}

#[test]
fn two_files_are_copied_onto_hard_links_only_if_they_are_equal() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        mkdir v4 mnt/0/out; cp tree/big v4/1; head -c 3M /dev/urandom >v4/2
        echo old >mnt/0/out/1; ln mnt/0/out/{{1,2}}
        refused 'hard link' baton cp -r v4/. mnt/0/out
        cmp mnt/1/out/1 v4/1 || cmp mnt/1/out/1 v4/2
        seq 400000 | tee v4/1 >v4/2; baton cp -r v4/. mnt/0/out; diff -r v4 mnt/1/out"#
    ));
}

#[test]
fn a_parallel_removal_takes_only_what_it_was_given_and_may_remove() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        cp -a tree mnt/0/kept; cp -a tree mnt/0/old; ln -s ../kept mnt/0/old/shortcut
        refused 'add -r' baton rm mnt/0/kept
        refused 'own name' baton rm -r mnt/0/kept/.
        refused 'own name' baton rm -r mnt/0/kept/a/../
        refused 'not a directory' baton rm -r mnt/0/kept/big/
        refused 'not inside' baton rm -r mnt/0
        refused 'not inside' baton rm -r mnt/0/kept tree
        refused 'No such file' baton rm -r mnt/0/kept 'mnt/0/old '
        refused 'Permission denied' artist ./baton rm -rf mnt/0/kept

        mount --bind mnt/0/kept mnt/0/old/empty
        refused 'mounted here' baton rm -r mnt/0/old; umount mnt/0/old/empty
        [ "$(ls -A mnt/1/old)" = empty ]
        ln -s kept mnt/0/latest; baton rm -rf mnt/0/old mnt/0/typo mnt/0/latest/
        [ "$(ls -A mnt/1)" = kept ]; diff <(describe tree) <(describe mnt/2/kept)"#
    ));
}

#[test]
fn an_empty_directory_is_removed_though_it_cannot_be_read() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        mkdir -p mnt/0/home/{{shut,job/shut,full/frames}}; chown -R 1234 mnt/0/home
        chmod 0 mnt/0/home/{{shut,job/shut,full}}
        artist ./baton rm -r mnt/0/home/{{shut,job}}
        refused 'Permission denied' artist ./baton rm -r mnt/0/home/full
        [ "$(ls mnt/1/home)" = full ]"#
    ));
}

#[test]
fn paths_of_over_4096_bytes_are_copied_imported_and_removed() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        half=$(printf '%0200d/' $(seq 11)); mkdir -p mnt/0/{{a,b}}/$half
        echo deep > mnt/0/b/$half/frame; ln mnt/0/b/$half/frame mnt/0/link; mv mnt/0/b mnt/0/a/$half
        baton cp -r mnt/0/a mnt/0/copy; baton import mnt/0/a mnt/0/import
        baton import --check mnt/1/a mnt/1/import
        bottom() ( cd -P $1/$half; cd -P b/$half; cat frame )
        [ $(bottom mnt/1/copy) = deep ]; [ $(bottom mnt/1/import) = deep ]

        mkdir mnt/0/out; mv mnt/0/link mnt/0/out; echo other > link
        refused 'another of the sources' baton cp -r link mnt/0/a mnt/0/out
        [ $(bottom mnt/1/a) = deep ]
        baton rm -r mnt/0/{{a,copy,import,out}}; [ -z "$(ls mnt/1)" ]"#
    ));
}

#[test]
fn vast_holes_are_neither_read_nor_taken_for_equal_to_data() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        put() {{ echo data | dd of=$1 bs=1 seek=$2 conv=notrunc status=none; }}
        mkdir mnt/0/a; put mnt/0/a/image 1000000000001; truncate -s 8T mnt/0/a/image
        timeout 60 baton cp -r mnt/0/a mnt/0/copy; timeout 60 baton import mnt/0/a mnt/0/import
        for file in mnt/1/{{copy,import}}/image; do
            [ $(stat -c %s $file) = $((8 << 40)) ]
            [ $(dd if=$file bs=1 skip=1000000000001 count=4 status=none) = data ]
        done
        put mnt/0/import/image 3T; touch -r mnt/0/{{a,import}}/image
        refused 'other contents' timeout 60 baton import --check mnt/0/a mnt/0/import"#
    ));
}

#[test]
fn a_slip_in_an_argument_makes_nothing_and_an_odd_name_can_still_be_reached() {
    Cluster::up().sh(&format!(
        r#"{PRELUDE}
        mkdir show mnt/0/old; echo frame > show/f
        for slip in $'shows\r' 'shows ' '$SHOW' $'old/\r'; do
            refused 'the path' baton import show "mnt/0/$slip"
            refused 'the path' baton cp -r show "mnt/0/$slip"
        done
        refused 'does not show' baton import $'show\r' mnt/0/shows
        refused 'only a shell' baton import show '~/shows'
        refused 'does not show' baton rm -rf $'mnt/0/old\r'
        refused 'does not show' baton warm $'mnt/0/old\r'
        refused 'does not show' baton explain $'mnt/0/old\r'
        refused 'does not show' baton status -c $'.\r'
        refused 'does not show' baton invite --transient --token-file $'token\r'
        refused 'does not show' baton evict $'4\r'
        refused 'does not show' baton status $'--all\r'
        [ "$(ls -A mnt/1 mnt/1/old | xargs)" = 'mnt/1: old mnt/1/old:' ]

        for odd in $'Icon\r' 'padded '; do
            mkdir "$odd"; echo kept > "$odd/$odd"
            baton import "$odd" "mnt/0/$odd"; baton import "$odd" "mnt/0/$odd/again"
            baton cp "mnt/0/$odd/$odd" "mnt/0/old/$odd"; baton cp show/f "mnt/0/old/$odd"
            baton warm "mnt/0/$odd"; baton explain "mnt/0/$odd/again/$odd"
            baton rm -r "mnt/0/$odd" "mnt/0/old/$odd"; baton rm -rf "mnt/0/$odd"
        done
        [ "$(ls -A mnt/1 mnt/1/old | xargs)" = 'mnt/1: old mnt/1/old:' ]
        for name in $'\xe2\x80\x8c'.txt $'caf\xe9' "'Til Dawn" '“Final” cut' '~$report.docx' '$RECYCLE.BIN' 'a\b'; do
            baton cp show/f "mnt/0/old/$name"; baton import show "mnt/0/$name"
            cmp "mnt/1/old/$name" "mnt/1/$name/f"
        done
        baton snapshot schedule --every $'1 Day\r' | grep 'every 24h'
        baton fsck --quick --wait 1m"#
    ));
}
