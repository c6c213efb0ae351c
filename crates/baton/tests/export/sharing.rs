//! What a gateway's mount must do as any other does, beside the farm.

use std::{
    io::Write,
    os::unix::fs::PermissionsExt,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use super::*;

#[test]
fn the_farms_paths_follow_a_gateways_moves_and_removals() {
    cluster_exporting(&["/"]).sh(r#"top=$PWD
           mkdir -p mnt/0/wip/frames mnt/0/gone
           exec 7>mnt/0/draft
           mv mnt/5/draft mnt/5/scene
           [[ $(readlink /proc/$$/fd/7) == */scene ]]
           cd mnt/0/wip/frames
           mv $top/mnt/5/wip $top/mnt/5/final
           [[ $(readlink /proc/$$/cwd) == */final/frames ]]
           cd $top/mnt/0/gone
           rmdir $top/mnt/5/gone
           [[ $(readlink /proc/$$/cwd) == */gone\ \(deleted\) ]]"#);
}

#[test]
fn a_program_that_runs_on_the_farm_cannot_be_overwritten() {
    let cluster = cluster_exporting(&["/"]);
    cluster.sh("cp /bin/sleep mnt/0/sleep");
    let mut job = Command::new(cluster.mount(FARM).join("sleep")).arg("600").spawn().unwrap();
    let path = cluster.mount(GATEWAY).join("sleep");
    let opened = File::options().write(true).open(&path).map(drop);
    let name = CString::new(path.as_os_str().as_bytes()).unwrap();
    // SAFETY: it only reads the name.
    let cut = unsafe { libc::truncate(name.as_ptr(), 0) };
    let cause = io::Error::last_os_error();
    job.kill().and_then(|()| job.wait()).unwrap();
    assert!(opened.is_err_and(|it| has(it, libc::ETXTBSY)));
    assert!(cut == -1 && has(cause, libc::ETXTBSY));
    cluster.sh("cp /bin/true mnt/5/sleep");
}

/// Gateways and other mounts share this check. A lease holds the start back between the kernel's check and its open.
#[test]
fn a_program_that_lost_its_x_bits_as_it_started_cannot_be_overwritten() {
    Cluster::up_with(&["--mounts", "2"]).sh(r#"cp /bin/sleep mnt/0/sleep; : >>mnt/0/sleep
/usr/bin/python3 - <<'END'
import errno, fcntl, os, signal, subprocess, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
leased = os.open("mnt/1/sleep", os.O_RDONLY)
fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_WRLCK)
job = subprocess.Popen(["sh", "-c", "exec mnt/1/sleep 600"])
try:
    signal.sigwait([signal.SIGIO])
    os.chmod("mnt/0/sleep", 0o644)
    fcntl.fcntl(leased, fcntl.F_SETLEASE, fcntl.F_UNLCK)
    while not os.readlink(f"/proc/{job.pid}/exe").endswith("/sleep"):
        time.sleep(0.01)
    os.chmod("mnt/0/sleep", 0o755)
    os.open("mnt/0/sleep", os.O_WRONLY)
    raise SystemExit("a running program was opened for writing")
except OSError as error:
    assert error.errno == errno.ETXTBSY, error
finally:
    job.kill()
END"#);
}

#[test]
fn a_descriptor_shows_the_newest_access_control_list() {
    let cluster = cluster_exporting(&["/"]);
    cluster.sh("touch mnt/0/plate; setfacl -m u:6001:r,u:6002:r mnt/0/plate");
    let file = File::open(cluster.mount(GATEWAY).join("plate")).unwrap();
    let len = || rustix::fs::fgetxattr(&file, "system.posix_acl_access", &mut [0; 256]).unwrap();
    let before = len();
    cluster.sh("setfacl -x u:6002 mnt/0/plate");
    assert_eq!(len(), before - 8, "the list is old");
}

#[test]
fn a_new_mode_holds_while_others_open_the_file() {
    let cluster = cluster_exporting(&["/"]);
    cluster.sh("install -o 6001 -g 6001 /dev/null mnt/0/plate");
    let [there, here] = [FARM, GATEWAY].map(|node| cluster.mount(node).join("plate"));
    let can_open = || {
        // SAFETY: it changes only the calling thread's user, and touches no memory.
        unsafe { libc::setfsuid(6002) };
        let opened = File::open(&here);
        // SAFETY: as above.
        unsafe { libc::setfsuid(0) };
        opened.is_ok()
    };
    let is_wrong = |mode: &u32| {
        fs::set_permissions(&there, fs::Permissions::from_mode(*mode)).unwrap();
        can_open() != (*mode == 0o644)
    };
    let is_over = AtomicBool::new(false);
    let wrong = std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                while !is_over.load(Relaxed) {
                    can_open();
                }
            });
        }
        let wrong = scope.spawn(|| [0o640, 0o644].repeat(200).into_iter().filter(is_wrong).count());
        let wrong = wrong.join();
        is_over.store(true, Relaxed);
        wrong.unwrap()
    });
    assert_eq!(wrong, 0, "opens went by the old mode");
}

#[test]
fn set_id_bits_are_cleared_as_on_a_local_disk() {
    cluster_exporting(&["/"]).sh(&format!(
        r#"{REFUSED}
           as() {{ setpriv --reuid $1 --regid $1 --groups $2 "${{@:3}}"; }}
           make() {{ install -o 6001 -g 5000 -m $1 /dev/null mnt/0/f; }}
           has() {{ [ $(stat --format %a mnt/0/f) = $1 ]; }}
           bare_chown=(/usr/bin/python3 -c 'import os; os.chown("mnt/5/f", -1, -1)')
           make 2767; as 6002 5000 sh -c 'echo x >>mnt/5/f'; has 2767
           as 6002 5002 sh -c 'echo x >>mnt/5/f'; has 767
           make 2767; as 6002 5002 fallocate -l 9 mnt/5/f; has 767
           make 6777; refused 'not permitted' as 6002 5002 "${{bare_chown[@]}}"; has 6777
           as 6001 5000 "${{bare_chown[@]}}"; has 777"#
    ));
}

#[test]
fn a_long_append_is_whole() {
    const LEN: usize = 3 << 20;
    let cluster = cluster_exporting(&["/"]);
    let open =
        |node| File::options().append(true).create(true).open(cluster.mount(node).join("log"));
    let (mut farm, mut here) = (open(FARM).unwrap(), open(GATEWAY).unwrap());
    std::thread::scope(|scope| {
        let writer =
            scope.spawn(move || (0..10).for_each(|_| here.write_all(&vec![b'x'; LEN]).unwrap()));
        while !writer.is_finished() {
            farm.write_all(b"\n").and_then(|()| farm.sync_data()).unwrap();
        }
    });
    let log = fs::read(cluster.mount(FARM).join("log")).unwrap();
    assert!(log.split(|it| *it == b'\n').all(|it| it.len() % LEN == 0), "a record is torn");
}

#[test]
fn a_copy_from_an_open_file_has_what_the_farm_has_added() {
    let cluster = cluster_exporting(&["/"]);
    let [from, to] = ["log", "copy"].map(|it| open_to_write(&cluster.mount(GATEWAY).join(it)));
    cluster.sh("printf new >>mnt/0/log");
    let len = rustix::fs::copy_file_range(&from, None, &to, None, 99).unwrap();
    assert_eq!(len, 3, "the copy ends early");
}
