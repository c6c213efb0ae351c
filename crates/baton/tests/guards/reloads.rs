//! A user lies in wait for what a node might let go of during a reload.

use crate::{common::Cluster, run};

/// `slow-baton` waits for `go` in the gap between two daemons, so that the user has all the time.
const GAP: &str = r#"
    trap 'touch go; kill $(jobs -p) 2>/dev/null || true' EXIT
    cat >script <<END
#!/bin/bash
[[ \$* = *could-succeed* ]] || { touch $PWD/gap; until [ -e $PWD/go ]; do sleep 0.01; done; }
exec $(which baton) "\$@"
END
    install script slow-baton
    begin_reload() {
        baton reload -c conf/4/node.toml --binary slow-baton >reload.out 2>&1 7>&- & reload=$!
        await test -e gap
    }
    # Unlike `as_user`, this leaves the job's pid to the program.
    lurk() {
        python3 -uc "import fcntl, os, socket, time, encodings.idna
os.setgroups([]); os.setgid($user); os.setuid($user)
try:
    $1
except OSError as error:
    print(error)
print('tried')
${2:-time.sleep(600)}" >lurker 2>&1 7>&- &
        await grep -q tried lurker
    }
    # This shell must not have the file, or each of its children would wait to close it.
    mkfifo lines; cat lines >mnt/4/frame & writer=$!
    exec 7>lines
    finish() { echo last >&7; exec 7>&-; wait $writer; grep last mnt/0/frame; }
    # If the gap was long, a stand-in has answered the first reload.
    goes_on() { touch go; wait $reload || true; finish; await baton reload -c conf/4/node.toml; }
"#;

fn reload(before: &str, script: &str) {
    run(&Cluster::up(), &format!("{before}\n{GAP}{script}"));
}

#[test]
fn a_user_cannot_take_the_data_directory_s_lock() {
    reload(
        "baton dev kill . 4; chmod 755 data/4; baton dev restart . 4",
        r#"begin_reload
        lurk 'fcntl.flock(os.open("data/4", 0), fcntl.LOCK_EX | fcntl.LOCK_NB); fcntl.flock(os.open("data/4/.lock", 0), fcntl.LOCK_EX)'
        goes_on"#,
    );
}

#[test]
fn a_user_cannot_take_the_port() {
    reload(
        "",
        r#"address=$(sed -nE 's/^listen = "(.*):(.*)"/"\1", \2/p' conf/4/node.toml)
        begin_reload
        lurk "it = socket.create_server(($address))"
        goes_on; grep 'in use' lurker"#,
    );
}

#[test]
fn a_user_who_has_the_control_socket_is_not_believed() {
    reload(
        "",
        r#"sockets=$(readlink /proc/$(cat pid/node-4.pid)/fd/* | sed -n 's/^socket:\[\(.*\)\]/\1/p' || true)
        name=$(grep -wF "$sockets" /proc/net/unix | grep -o 'baton/.*/node$' | sort -u)
        finish; baton dev kill . 4
        lurk "it = socket.socket(socket.AF_UNIX); it.bind('\\0$name'); it.listen()" "while True:
    peer = it.accept()[0]
    if b'Report' in peer.recv(999): peer.send(b'{\"Ok\": \"All is well.\"}\\n')
    peer.close()"
        fails "user $user" baton reload -c conf/4/node.toml
        baton dev restart . 4; baton reload -c conf/4/node.toml | grep 'now runs'"#,
    );
}

#[test]
fn a_successor_that_hangs_does_not_keep_the_port_from_the_stand_in() {
    reload(
        "",
        "begin_reload; await grep -q 'standing in' log/4.log; finish; touch go; await baton reload -c conf/4/node.toml",
    );
}

#[test]
fn a_user_who_has_the_nodes_sockets_and_never_answers_holds_nothing_up() {
    reload(
        "",
        r#"sockets=$(readlink /proc/$(cat pid/node-4.pid)/fd/* | sed -n 's/^socket:\[\(.*\)\]/\1/p' || true)
        name=$(grep -wF "$sockets" /proc/net/unix | grep -o 'baton/.*/node$' | sort -u)
        names="'\\0$name', '\\0${name%node}mount/$(stat -c %Ld mnt/4)'"
        finish; baton dev kill . 4
        lurk "kept = []
    for name in $names:
        it, filler = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX)
        while True:
            try: it.bind(name); break
            except OSError: time.sleep(0.1)
        it.listen(0); filler.connect(name); kept += [it, filler]"
        baton dev restart . 4; grep last mnt/4/frame
        exec 8<mnt/4/frame
        timeout 60 baton reload -c conf/4/node.toml 8<&-; grep last <&8"#,
    );
}

/// Open: nothing holds a port above 1023, such as `baton dev` uses, while no daemon runs.
#[test]
fn a_user_cannot_take_the_port_of_a_node_that_has_crashed() {
    reload(
        "",
        r#"address=$(sed -nE 's/^listen = "(.*):(.*)"/"\1", \2/p' conf/4/node.toml)
        finish; baton dev kill . 4
        lurk "it = socket.create_server(($address))"
        baton dev restart . 4"#,
    );
}

#[test]
fn finishing_an_upgrade_that_has_not_begun_changes_nothing() {
    run(
        &Cluster::up(),
        r#"baton upgrade finish -c . >said; grep 'no upgrade to finish' said
        baton status -c . --json >status || [ $? = 3 ]
        grep '"stage": "none"' status"#,
    );
}
