//! A local directory is a correct file system, so every workload must be clean on it, and must not
//! be once something tampers with its files.

use std::fs;
use std::path::Path;

use baton_bench::{Args, Report, measure};
use clap::Parser;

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
    for workload in
        ["shot", "render", "python", "mapped", "image", "tail", "publish", "listing", "tree"]
    {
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
