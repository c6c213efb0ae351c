//! Nodes stay in reach although name servers fail and temporary addresses run out.

use crate::{TOOLS, common::Cluster};

/// The resolver waits 5 s for a dead name server before it asks the next. A library stands in for it.
#[test]
fn a_file_can_be_saved_while_the_first_name_server_is_dead() {
    let complaint = Cluster::up_with(&["--mounts", "1"]).sh(r#"
        cc -shared -fPIC -o resolver.so -DTOP="\"$PWD\"" -x c - <<'END'
            #define _GNU_SOURCE
            #include <dlfcn.h>
            #include <string.h>
            #include <unistd.h>
            int getaddrinfo(const char *host, const char *service, const void *hints, void **found) {
                int (*next)(const char *, const char *, const void *, void **) = dlsym(RTLD_NEXT, "getaddrinfo");
                const char *end = host ? strstr(host, ".farm.test") : 0;
                if (end && !access(TOP "/dead", F_OK)) usleep(5100000);
                return next(end ? strndupa(host, end - host) : host, service, hints, found);
            }
END
        baton dev down . >&2; sed -Ei 's/^(endpoint = "[0-9.]+):/\1.farm.test:/' conf/[0-4]/node.toml
        LD_PRELOAD=$PWD/resolver.so baton dev up . >&2
        timeout 150 python3 -c 'import os
os.mkdir("dead")
try: frame = os.open("mnt/0/frame", os.O_WRONLY | os.O_CREAT); os.write(frame, os.urandom(1 << 20)); os.fsync(frame)
except OSError as error: print(error)
os.rmdir("dead")'"#);
    assert!(complaint.is_empty(), "a slow lookup failed a save: {complaint}");
}

/// Two network namespaces of the test's own stand for the inviter and a desktop.
#[test]
fn join_does_not_take_a_temporary_address() {
    let script = r#"
        trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT
        enter() { nsenter --net=/proc/$1/ns/net "${@:2}"; }
        for side in farm desk; do
            unshare --net sh -c "touch $side; exec sleep 600" & declare $side=$!; await test -e $side
        done
        enter $farm sh -ec "ip link set lo up; ip link add farm up type veth peer name desk netns $desk
            ip address add fd00::1/64 dev farm nodad" || exit 0
        enter $desk sh -ec 'cd /proc/sys/net/ipv6/conf/desk; echo 0 >accept_dad; echo 2 >use_tempaddr
            ip link set desk up; ip address add fd00::2/64 dev desk mngtmpaddr nodad' || exit 0
        is_ready() { [ "$(enter $desk ip -6 address show dev desk temporary -tentative)" ]; }
        await is_ready

        printf %064d 7 >token
        enrol() { enter $1 timeout 60 baton "${@:3}" --token-file token -c $2/node.toml --data-dir $2/data --no-mount &>said$2; }
        enrol $farm 0 init '[fd00::1]:500' & founders=($!)
        await grep -q "$(<token)" said0
        for node in 1 2 3; do enrol $farm $node join '[fd00::1]:501' --address "[fd00::1]:5${node}0" & founders+=($!); done
        enrol $desk 4 join '[fd00::1]:501' || cat said? >&2
        for job in ${founders[@]}; do wait $job; done
        grep ^endpoint 4/node.toml"#;
    let endpoint = Cluster::empty().sh(&format!("{TOOLS}{script}"));
    if endpoint.is_empty() {
        return eprintln!("NOT TESTED: cannot make an IPv6 link");
    }
    assert!(endpoint.contains("[fd00::2]"), "the node's address will run out: {endpoint}");
}
