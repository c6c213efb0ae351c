//! A local directory is a correct file system, so every workload must be clean on it, and must not
//! be once something tampers with its files.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};
use std::{fs, iter, process, thread};

use baton_bench::{Args, Report, measure};
use clap::Parser;
use rustix::net::{self, AddressFamily, SocketType};

#[derive(Parser)]
struct Command {
    #[command(flatten)]
    args: Args,
}

fn bench(dir: &Path, workload: &str, options: &[&str]) -> Report {
    let dir = dir.to_str().unwrap();
    let common = [
        "bench",
        workload,
        dir,
        dir,
        "--threads=2",
        "--scale=0.01",
        "--warmup=0",
        "--seconds=1",
        "--rate=20",
    ];
    measure(&Command::parse_from(common.iter().chain(options)).args).unwrap()
}

#[test]
fn every_workload_is_clean_and_leaves_nothing_behind() {
    let workloads = "shot python mapped image tail publish listing tree textures tiles read write \
                     preads faults append locks commit bare tar cp passes pipeline query stripes";
    for workload in workloads.split_whitespace() {
        let dir = tempfile::tempdir().unwrap();
        let report = bench(dir.path(), workload, &[]);
        assert_eq!((report.wrong, report.errors), (0, 0), "{report}");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }
}

#[test]
fn tampering_is_a_wrong_answer() {
    for (tampering, expected) in
        [("echo junk >>manifest", "corrupt record"), ("touch frames/ghost", "phantom file")]
    {
        let dir = tempfile::tempdir().unwrap();
        let fault = format!("cd {}/bench-* && {tampering}", dir.path().display());
        let report = bench(dir.path(), "render", &["--fault", &fault, "--fault-at=0"]);
        assert!(report.wrong > 0 && report.to_string().contains(expected), "{report}");
    }
}

#[test]
fn a_spoiled_file_is_a_wrong_answer_in_each_workload_that_reads_it() {
    for (workload, files) in [("textures", "*.tx"), ("preads", "table"), ("faults", "table")] {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path().to_str().unwrap();
        // With no warm-up, the probe has ended before the first task.
        let spoil = format!("--probe=shred -n0 -z {dir}/bench-*/{files}");
        let words = ["bench", workload, dir, "--scale=0.01", "--warmup=0", "--seconds=2", &spoil];
        let report = measure(&Command::parse_from(words).args).unwrap();
        assert!(report.to_string().contains("corrupt data"), "{report}");
    }
}

#[test]
fn a_pass_takes_each_block_once_and_then_ends_the_run() {
    for (workload, blocks) in [("tiles", 128), ("read", 8), ("write", 8)] {
        let dir = tempfile::tempdir().unwrap();
        let dir = dir.path().to_str().unwrap();
        let words = ["bench", workload, dir, "--scale=0.001953125", "--seconds=3600"];
        let report = measure(&Command::parse_from(words).args).unwrap();
        assert_eq!((report.wrong, report.errors), (0, 0), "{report}");
        assert_eq!(serde_json::to_value(&report).unwrap()["tasks"], blocks);
    }
}

/// A port that is free and will stay so. It lies below those that the kernel gives to outgoing
/// connections, any of which could take it before the chair listens.
fn meeting_port() -> u16 {
    static TRIED: AtomicU32 = AtomicU32::new(0);
    let next =
        || 20_000 + ((process::id() + TRIED.fetch_add(1, Ordering::Relaxed)) % 10_000) as u16;
    iter::repeat_with(next).find(|&port| is_free(port)).unwrap()
}

/// The probe must not listen. A child of another test has a copy of it until that child runs its
/// program, and a copy that listened would keep the port from the chair.
fn is_free(port: u16) -> bool {
    let probe = net::socket(AddressFamily::INET, SocketType::STREAM, None).unwrap();
    net::sockopt::set_socket_reuseaddr(&probe, true).unwrap();
    net::bind(&probe, &SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, port)).is_ok()
}

/// Runs three machines' processes as threads, and gives the report of machine 0.
fn bench_together(dir: &Path, workload: &str, options: &[&str]) -> Report {
    let port = meeting_port();
    let machine = |machine: usize| {
        let place = [format!("--meet=127.0.0.1:{port}"), format!("--machine={machine}")];
        let crew = [&place[0], &place[1], "--machines=3"];
        bench(dir, workload, &[&crew[..], if machine == 2 { options } else { &[] }].concat())
    };
    thread::scope(|scope| {
        scope.spawn(|| machine(1));
        scope.spawn(|| machine(2));
        machine(0)
    })
}

#[test]
fn workloads_that_span_machines_are_clean_too() {
    for workload in ["render", "cold", "skewed", "fresh", "storm", "scene", "hotdir"] {
        let dir = tempfile::tempdir().unwrap();
        let report = bench_together(dir.path(), workload, &[]);
        assert_eq!((report.wrong, report.errors), (0, 0), "{report}");
        assert!(report.to_string().contains("on 6 mounts"), "{report}");
        assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
    }
}

#[test]
fn the_report_has_what_other_machines_saw() {
    let dir = tempfile::tempdir().unwrap();
    let fault = format!("touch $(echo {}/bench-*)/frames/ghost", dir.path().display());
    let options = ["--fault", &fault, "--fault-at=0", "--probe=echo a load_now 7"];
    let report = bench_together(dir.path(), "render", &options).to_string();
    assert!(report.contains("phantom file") && report.contains("7.0 on 1 nodes"), "{report}");
}

#[test]
fn roots_tasks_run_as_a_user_who_owns_nothing_unless_that_user_is_shut_out() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    let dir = tempfile::tempdir().unwrap();
    let nobody = (dir.path().metadata().unwrap().uid() == 0).then_some(65534);
    for (mode, options, user) in
        [(0o755, &[][..], nobody), (0o755, &["--user=0"], None), (0o700, &[], None)]
    {
        fs::set_permissions(dir.path(), fs::Permissions::from_mode(mode)).unwrap();
        let report = bench(dir.path(), "render", options);
        assert_eq!((report.user, report.errors), (user, 0), "{report}");
    }
}

#[test]
fn the_cpu_of_named_processes_is_reported_for_the_warm_up_and_the_measured_time() {
    let [dir, pids] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    fs::write(pids.path().join("own.pid"), format!("{}\n", std::process::id())).unwrap();
    let pid_dir = format!("--pid-dir={}", pids.path().display());
    let report = bench(dir.path(), "shot", &[&pid_dir, "--warmup=2", "--seconds=2"]);
    assert!(
        report.cpu_ms_per_task > Some(0.0) && report.warmup_cpu_ms_per_task > Some(0.0),
        "{report}"
    );
}
