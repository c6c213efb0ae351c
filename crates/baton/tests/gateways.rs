//! The recipes of docs/gateways.md.

mod common;
#[path = "gateways/samba_calls.rs"]
mod samba_calls;
#[path = "gateways/samba_locks.rs"]
mod samba_locks;

use std::{fs, net::TcpListener};

use common::Cluster;

const MANUAL: &str = include_str!("../../../docs/gateways.md");

#[test]
fn a_container_that_binds_the_parent_directory_outlives_a_stop_and_a_crash() {
    Cluster::up().sh(r#"
        mount --make-rshared /; mkdir above direct; mkfifo ready
        unshare --mount --propagation slave bash -c \
            'mount --rbind mnt above && mount --bind mnt/0 direct; echo >ready; exec sleep 600' &
        container=$!; trap 'kill $container' EXIT; read <ready
        inside() { nsenter --target $container --mount bash -c "cd $PWD; $1" 2>&1 || true; }
        end() {
            pid=$(cat pid/node-0.pid); kill -$1 $pid
            while grep -qs 'State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.01; done
        }

        baton dev reload . 0; echo reloaded >mnt/1/scene
        [ "$(inside 'cat above/0/scene')" = reloaded ]; [ "$(inside 'cat direct/scene')" = reloaded ]
        for signal in TERM KILL; do
            end $signal
            [[ $(inside 'touch above/0/frame') = *'cannot touch'* ]]
            baton dev restart . 0; echo $signal >mnt/1/scene
            [ "$(inside 'cat above/0/scene')" = $signal ]
            [[ $(inside 'cat direct/scene') = *'not connected' ]]
        done
    "#);
}

#[test]
fn a_read_only_container_never_gets_a_writable_tree() {
    assert!(MANUAL.contains("`-v /studio/farm:/studio/farm:ro`, with no propagation"));
    Cluster::up().sh(r#"
        mount --make-rshared /; mkdir farm; mkfifo ready
        unshare --mount --propagation slave bash -c \
            'mount --rbind -o ro mnt/0 farm && mount --make-rprivate farm; echo $? >ready; exec sleep 600' &
        container=$!; trap 'kill $container' EXIT; [ $(<ready) = 0 ]
        touch_inside() { nsenter --target $container --mount touch $PWD/farm/frame 2>&1 || true; }
        baton dev reload . 0; [[ $(touch_inside) = *Read-only* ]]
        for signal in KILL TERM; do
            pid=$(cat pid/node-0.pid); kill -$signal $pid
            while grep -qs 'State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.01; done
            baton dev restart . 0; [[ $(touch_inside) = *'cannot touch'* ]]
        done
        [ ! -e mnt/0/frame ]
    "#);
}

#[test]
fn the_tree_is_an_overlays_lower_layer_and_is_refused_as_its_upper_one() {
    Cluster::up().sh(r#"
        mkdir local merged; mount -t tmpfs local local; trap 'umount local' EXIT
        mkdir {local,mnt/1}/{lower,upper,work}; echo tool >mnt/1/lower/tool
        overlay() { mount -t overlay -o lowerdir=$1/lower,upperdir=$2/upper,workdir=$2/work o merged; }
        overlay mnt/0 local; echo patched >>merged/tool; merged=$(xargs <merged/tool); umount merged
        [ "$merged" = 'tool patched' ]; [ $(cat mnt/2/lower/tool) = tool ]
        if overlay local mnt/0; then umount merged; false; fi
    "#);
}

/// Gives the commands that start a gateway on this node, and its address. Their function `smb` runs `smbclient`'s commands.
fn samba_on(cluster: &Cluster, node: usize) -> (String, String) {
    let dir = cluster.dir().display();
    // No other cluster has this address, so nobody takes the port meanwhile.
    let web_address = cluster.web_address(node);
    let (host, _) = web_address.split_once(':').unwrap();
    let port = TcpListener::bind((host, 0)).unwrap().local_addr().unwrap().port();
    let recipe: Vec<_> = MANUAL.lines().filter_map(|line| line.strip_prefix("    ")).collect();
    let recipe = recipe.join("\n").replace("/mnt/farm", &format!("{dir}/mnt/{node}"));
    let own = format!("{dir}/smb{node}");
    let places = ["lock", "state", "cache", "pid"].map(|it| format!("{it} directory = {own}"));
    let settings = format!(
        "[global]\ninterfaces = {host}/8\nbind interfaces only = yes\nsmb ports = {port}
        multicast dns register = no\nload printers = no\ndisable spoolss = yes
        private dir = {own}\nncalrpc dir = {own}/rpc\n{}\n{recipe}\n",
        places.join("\n")
    );
    fs::write(format!("{own}.conf"), settings).unwrap();

    let start = format!(
        r#"
        chmod 755 .; mkdir {own}; install -d -o tests mnt/1/shot
        printf 'secret\nsecret\n' | smbpasswd -c {own}.conf -s -a tests
        {smbd} --configfile {own}.conf --foreground --log-basename log --debug-stdout &>log/smbd{node} &
        servers+=($!); trap 'kill ${{servers[@]}}; wait ${{servers[@]}} || true' EXIT
        smb() {{ smbclient //{host}/farm -s {own}.conf -p {port} -U tests%secret -c "$1" 2>&1; }}
        until smb ls; do kill -0 $!; sleep 0.1; done
        "#,
        smbd = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/samba/usr/sbin/smbd"),
    );
    (start, format!("{host}:{port}"))
}

/// Runs a script beside a gateway on node 0.
fn with_samba(script: &str) {
    let cluster = Cluster::up();
    cluster.sh(&(samba_on(&cluster, 0).0 + script));
}

#[test]
fn the_samba_recipe_shares_data_owners_and_locks_with_other_nodes() {
    with_samba(
        r#"
        head -c 3M /dev/urandom >plate; smb 'put plate shot/new; rename shot/new shot/plate'
        cmp plate mnt/2/shot/plate; [ $(stat -c %U mnt/2/shot/plate) = tests ]
        echo graded >>mnt/3/shot/plate; smb 'get SHOT/Plate back'; cmp back mnt/3/shot/plate
        [[ $(smb 'put plate roots') = *ACCESS_DENIED* ]]

        coproc python3 -uc 'import fcntl
plate = open("mnt/4/shot/plate", "r+"); fcntl.lockf(plate, fcntl.LOCK_EX); print(); input()'
        holder=$!; read <&${COPROC[0]}
        [[ $(smb 'get shot/plate refused') = *LOCK_CONFLICT* ]]
        [[ $(smb 'put plate shot/plate') = *NT_STATUS_* ]]; cmp back mnt/3/shot/plate
        echo >&${COPROC[1]}; wait $holder
        smb 'get shot/plate back'; cmp back mnt/3/shot/plate
        smb 'put plate shot/plate'; cmp plate mnt/3/shot/plate
        "#,
    );
}

/// A real server seldom loses this race, so a program of its name makes its calls.
#[test]
fn samba_does_not_read_half_of_an_update_that_was_locked_after_its_test() {
    Cluster::up().sh(r#"
        echo -n aa >mnt/1/scene; sleep 6; cat mnt/0/scene
        python3 -c 'import errno, fcntl, os, struct
with open("/proc/self/comm", "w") as name: name.write("smbd")
whole = lambda kind: struct.pack("hhqqq", kind, 0, 0, 0, 0)
served, updated = os.open("mnt/0/scene", os.O_RDONLY), os.open("mnt/2/scene", os.O_WRONLY)
assert fcntl.fcntl(served, fcntl.F_OFD_GETLK, whole(fcntl.F_RDLCK)) == whole(fcntl.F_UNLCK)
fcntl.lockf(updated, fcntl.LOCK_EX); os.pwrite(updated, b"b", 0)
try: assert False, os.pread(served, 2, 0)
except OSError as error: assert error.errno == errno.ETXTBSY, error
os.pwrite(updated, b"b", 1); fcntl.lockf(updated, fcntl.LOCK_UN)
assert os.pread(served, 2, 0) == b"bb"

own = os.open("mnt/0/scene", os.O_RDWR); fcntl.fcntl(own, fcntl.F_OFD_SETLK, whole(fcntl.F_WRLCK))
os.ftruncate(own, 1); assert os.pread(own, 2, 0) == b"b"'
    "#);
}

#[test]
fn a_program_whose_name_only_begins_like_sambas_is_not_bound_by_locks() {
    Cluster::up().sh(r#"
        python3 -c 'import errno, fcntl, os
held = os.open("mnt/2/scene", os.O_RDWR | os.O_CREAT); os.write(held, b"aa"); fcntl.lockf(held, fcntl.LOCK_EX)
def truncate_as(program):
    with open("/proc/self/comm", "w") as name: name.write(program)
    try: os.ftruncate(os.open("mnt/0/scene", os.O_WRONLY), 1)
    except OSError as error: return error.errno
assert truncate_as("smbd[10.0.0.7]") == errno.ETXTBSY
assert truncate_as("smbdump") is None'
    "#);
}

/// The kernel splits such a read into many requests.
#[test]
fn samba_does_not_get_half_of_a_locked_update_in_one_large_read() {
    Cluster::up().sh(r#"
        head -c 8M /dev/urandom >scene; printf a | dd of=scene conv=notrunc; printf a >>scene; cp scene mnt/1
        python3 -c 'import errno, fcntl, os, struct, time
first = open("scene", "rb").read()
if (updater := os.fork()) == 0:
    scene = os.open("mnt/2/scene", os.O_WRONLY)
    for round in range(200):
        fcntl.lockf(scene, fcntl.LOCK_EX)
        for at in 0, len(first) - 1: os.pwrite(scene, bytes([round]), at)
        fcntl.lockf(scene, fcntl.LOCK_UN); time.sleep(round % 10 / 200)
    os._exit(0)
with open("/proc/self/comm", "w") as name: name.write("smbd")
scene = os.open("mnt/0/scene", os.O_RDONLY)
fcntl.fcntl(scene, fcntl.F_OFD_GETLK, struct.pack("hhqqq", fcntl.F_RDLCK, 0, 0, 0, 0))
def fetch():
    got = os.pread(scene, 9 << 20, 0); assert got[0] == got[-1], "torn"; assert got[1:-1] == first[1:-1]
while not (ended := os.waitpid(updater, os.WNOHANG))[0]:
    try: fetch()
    except OSError as error: assert error.errno == errno.ETXTBSY, error
assert ended[1] == 0; fetch()'
    "#);
}

#[test]
fn samba_does_not_read_a_locked_range_though_its_node_was_reloaded_after_its_test() {
    Cluster::up().sh(r#"
        echo -n aa >mnt/1/scene
        python3 -c 'import errno, fcntl, os, struct
with open("/proc/self/comm", "w") as name: name.write("smbd")
served, updated = os.open("mnt/0/scene", os.O_RDONLY), os.open("mnt/2/scene", os.O_WRONLY)
fcntl.fcntl(served, fcntl.F_OFD_GETLK, struct.pack("hhqqq", fcntl.F_RDLCK, 0, 0, 0, 0))
assert os.system("baton dev reload . 0") == 0
fcntl.lockf(updated, fcntl.LOCK_EX); os.pwrite(updated, b"b", 0)
try: assert False, os.pread(served, 2, 0)
except OSError as error: assert error.errno == errno.ETXTBSY, error'
    "#);
}

#[test]
fn a_files_only_locker_is_not_refused_for_what_samba_does() {
    Cluster::up().sh(r#"
        python3 -c 'import contextlib, fcntl, os, time
saver = os.fork(); scene = os.open(f"mnt/{int(saver > 0)}/scene", os.O_RDWR | os.O_CREAT)
if saver == 0:
    with open("/proc/self/comm", "w") as name: name.write("smbd")
    for _ in range(200):
        os.pwrite(scene, b"scene", 0); os.fsync(scene)
        with contextlib.suppress(OSError): os.ftruncate(scene, 0)
    os._exit(0)
while not os.waitpid(saver, os.WNOHANG)[0]:
    fcntl.lockf(scene, fcntl.LOCK_EX | fcntl.LOCK_NB); fcntl.lockf(scene, fcntl.LOCK_UN); time.sleep(.005)'
    "#);
}

#[test]
fn samba_finds_no_lock_where_nobody_has_taken_one() {
    Cluster::up().sh(r#"
        python3 -c 'import fcntl, os, struct
with open("/proc/self/comm", "w") as name: name.write("smbd")
whole = lambda kind: struct.pack("hhqqq", kind, 0, 0, 0, 0)
saver = os.fork(); scene = os.open("mnt/0/scene", os.O_RDWR | os.O_CREAT)
def test(kind): assert fcntl.fcntl(scene, fcntl.F_OFD_GETLK, whole(kind)) == whole(fcntl.F_UNLCK)
if saver == 0:
    for _ in range(200): os.ftruncate(scene, 0); test(fcntl.F_WRLCK); os.pwrite(scene, b"scene", 0); os.fsync(scene)
    os._exit(0)
while not (ended := os.waitpid(saver, os.WNOHANG))[0]: test(fcntl.F_RDLCK); os.pread(scene, 5, 0)
assert ended[1] == 0'
    "#);
}

/// An open bug: Linux keeps a dead mount that has mounts on it, and puts the next one beneath.
#[test]
fn a_container_with_a_volume_inside_the_tree_outlives_a_stop() {
    Cluster::up().sh(r#"
        mount --make-rshared /; mkdir above mnt/0/scratch; mkfifo ready
        unshare --mount --propagation slave bash -c \
            'mount --rbind mnt above && mount -t tmpfs scratch above/0/scratch; echo $? >ready; exec sleep 600' &
        container=$!; trap 'kill $container' EXIT; [ $(<ready) = 0 ]
        pid=$(cat pid/node-0.pid); kill $pid
        while grep -qs 'State:.[^Z]' /proc/$pid/task/*/status; do sleep 0.01; done
        baton dev restart . 0; echo saved >mnt/0/scene
        nsenter --target $container --mount grep saved $PWD/above/0/scene
        nsenter --target $container --mount touch $PWD/above/0/scratch/private
        [ ! -e mnt/0/scratch/private ]"#);
}
