//! `sandbox PROGRAM ARGS...` runs one test for cargo-nextest, as its target runner.
//!
//! The test gets cores by its group, a mount namespace, a temporary directory and a time limit.
//! However it ends, none of its processes or mounts is left. `scripts/test` makes the directory that
//! `BATON_TEST_RUN` names, which the sandboxes of one run share:
//!
//! ```text
//! cores/    a file to lock for each core
//! results   a line for each test: outcome, seconds, CPU seconds, program, name, and why if it failed
//! NUMBER/   a test's temporary directory, which stays if the test fails
//! ```

mod cores;
mod mounts;
mod open_bugs;
mod panics;
mod pressure;
mod processes;

use std::{
    env,
    ffi::OsString,
    fs::{self, File, Permissions},
    io::Write,
    os::unix::{fs::PermissionsExt, process::CommandExt},
    path::{Path, PathBuf},
    process::{self, Command, ExitCode},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};

use crate::{
    cores::Cores,
    open_bugs::OpenBug,
    panics::{Panic, one_line},
    pressure::Pressure,
    processes::{End, Family},
};

/// How the test harness exits after a test has failed.
const ASSERTION_FAILED: i32 = 101;
/// How long killed processes may take to go.
const KILL_LIMIT: Duration = Duration::from_secs(60);

/// The cores and the time limit of each test group in `.config/nextest.toml`.
fn allowance(group: &str) -> Result<(usize, Duration)> {
    let (cores, minutes) = match group {
        "computing" => (1, 15),
        "timed" => (2, 15),
        "spinning" => (4, 15),
        "trial" => (8, 15),
        "fsx" => (8, 45),
        _ => bail!("the test group {group:?} has no allowance"),
    };
    let seconds = match env::var("BATON_TEST_LIMIT_SECONDS") {
        Ok(text) => text.parse().context("BATON_TEST_LIMIT_SECONDS")?,
        Err(_) => minutes * 60,
    };
    Ok((cores, Duration::from_secs(seconds)))
}

fn main() -> Result<ExitCode> {
    let words: Vec<OsString> = env::args_os().skip(1).collect();
    let (program, args) = words.split_first().context("usage: sandbox PROGRAM ARGS...")?;
    if program == "--seed" {
        println!("{}", baton_testkit::root_seed());
        return Ok(ExitCode::SUCCESS);
    }
    let mut test = Command::new(program);
    test.args(args);
    if args.iter().any(|arg| arg == "--list") {
        return Err(test.exec().into());
    }
    run(test)
}

fn setting(name: &str) -> Result<String> {
    env::var(name).with_context(|| format!("{name} is not set; use scripts/test"))
}

fn run(mut test: Command) -> Result<ExitCode> {
    let run = Path::new(&setting("BATON_TEST_RUN")?).canonicalize()?;
    let (program, name) = (setting("NEXTEST_BINARY_ID")?, setting("NEXTEST_TEST_NAME")?);
    let (count, limit) = allowance(&setting("NEXTEST_TEST_GROUP")?)?;
    let cores = Cores::take(&run.join("cores"), count).context("cannot get cores")?;
    mounts::isolate().context("cannot make a mount namespace")?;
    let scratch = make_scratch(&run).context("cannot make a temporary directory")?;

    let seed = baton_testkit::root_seed();
    println!("BATON_SEED={seed}, on cores {:?}", cores.numbers());
    test.env("TMPDIR", &scratch).env(baton_testkit::SANDBOXED, "1");
    test.env("PROPTEST_RNG_SEED", baton_testkit::seed("proptest").to_string());
    let (bug, stderr) = (OpenBug::shown_by(&program, &name), scratch.join("stderr.txt"));
    test.stderr(File::options().append(true).create(true).open(&stderr)?);

    let (began, pressure) = (Instant::now(), Pressure::now(&cores.numbers()));
    let family = Family::start(&mut test).context("cannot start the test")?;
    let end = family.wait(limit);
    let took = began.elapsed();
    let pressure = Pressure::now(&cores.numbers()).since(&pressure, took);
    let mut waits = String::new();
    if end == End::Hung {
        waits = processes::unusual_waits();
        println!("{name} HUNG, and was ended after {limit:?}");
        let _ = fs::write(scratch.join("threads.txt"), processes::describe());
        let baton = env::current_exe().unwrap_or_default().with_file_name("baton");
        for cluster in mounts::clusters_below(&scratch) {
            baton_testkit::save_recent_requests(&baton, &cluster);
        }
    }
    let is_clean = family.kill(KILL_LIMIT, || mounts::release(&scratch));
    if !is_clean {
        waits = processes::unusual_waits();
        println!("{name} left processes that cannot be killed:\n{}", processes::describe());
    }
    mounts::release(&scratch);

    let stderr = fs::read(stderr).unwrap_or_default();
    let stderr = String::from_utf8_lossy(&stderr);
    eprint!("{stderr}");
    let panic = Panic::first_in(&stderr);
    let outcome = match (end, bug) {
        _ if !is_clean => "stuck",
        (End::Exited(0), None) => "passed",
        (End::Exited(0), Some(_)) => "passed-unexpectedly",
        (End::Exited(ASSERTION_FAILED), Some(bug)) if bug.explains(panic.as_ref()) => {
            "failed-as-expected"
        }
        (End::Exited(ASSERTION_FAILED), Some(_)) => {
            println!("{name} has failed otherwise than expected-failures.txt says");
            "failed-otherwise"
        }
        (End::Exited(_) | End::Killed, _) => "failed",
        (End::Hung, _) => "hung",
        (End::Interrupted, _) => "interrupted",
    };
    let is_good = outcome.starts_with("passed") || outcome == "failed-as-expected";
    let mut why = String::new();
    if !is_good {
        let last_words = || one_line(stderr.lines().last().unwrap_or_default());
        why = format!(" {}{waits}", panic.map_or_else(last_words, |it| it.summary()));
        println!("{outcome}:{why}");
    }
    // Deleting must not reach through a mount. Any that is left goes with the namespace.
    if !mounts::are_any_below(&scratch) {
        // A node makes its bare mount point immutable.
        let _ = Command::new("chattr").args(["-R", "-i"]).arg(&scratch).output();
        tidy(&scratch);
        if is_good || end == End::Interrupted {
            let _ = fs::remove_dir_all(&scratch);
        }
    }
    let (seconds, cpu) = (took.as_secs_f64(), processes::cpu_time().as_secs_f64());
    if fs::remove_dir(&scratch).is_err() && scratch.exists() {
        let report = format!("the test took {seconds:.1} s, and {cpu:.1} s of CPU\n{pressure}");
        let _ = fs::write(scratch.join("pressure.txt"), report);
        println!("its logs and histories are in {}", scratch.display());
    }

    let line = format!("{outcome} {seconds:.1} {cpu:.1} {program} {name}{why}\n");
    File::options().append(true).open(run.join("results"))?.write_all(line.as_bytes())?;
    Ok(if is_good { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Its name is short because a socket's path must be. Tests act as other users too.
fn make_scratch(run: &Path) -> Result<PathBuf> {
    let mut names = (process::id() % 10_000..).map(|number| run.join(number.to_string()));
    let scratch = loop {
        let dir = names.next().context("no name is free")?;
        match fs::create_dir(&dir) {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => {}
            made => break made.map(|()| dir)?,
        }
    };
    fs::set_permissions(&scratch, Permissions::from_mode(0o1777))?;
    Ok(scratch)
}

/// Removes the firewall rules of every cluster below `dir`, and its disks, which many failures
/// would fill the machine with.
fn tidy(dir: &Path) {
    if dir.join("cluster.json").exists() {
        if let Ok(sandbox) = env::current_exe() {
            for verb in [&["heal"][..], &["delay", "--round-trip-ms=0"]] {
                let mut baton = Command::new(sandbox.with_file_name("baton"));
                let _ = baton.arg("dev").args(verb).arg(dir).output();
            }
        }
        let _ = fs::remove_dir_all(dir.join("data"));
    }
    for entry in fs::read_dir(dir).into_iter().flatten().flatten() {
        if entry.file_type().is_ok_and(|kind| kind.is_dir()) {
            tidy(&entry.path());
        } else if entry.path().extension().is_some_and(|it| it == "img") {
            let _ = fs::remove_file(entry.path());
        }
    }
}
