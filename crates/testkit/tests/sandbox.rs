//! The sandbox, with shell scripts for tests.

use std::{fs, path::Path, process::Command};

use tempfile::TempDir;

/// Leaves a process in a session of its own, as a daemon does, and a log.
const DAEMON: &str = r#"
    setsid sleep 1000 &
    echo $! >"$BATON_TEST_RUN/daemon"
    echo words >"$TMPDIR/log"
    echo "$TMPDIR" >"$BATON_TEST_RUN/scratch""#;

struct Run {
    dir: TempDir,
    passed: bool,
    output: String,
}

impl Run {
    fn of(script: &str, settings: &[(&str, &str)]) -> Self {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("cores")).unwrap();
        fs::write(dir.path().join("results"), "").unwrap();
        let mut sandbox = Command::new(env!("CARGO_BIN_EXE_sandbox"));
        sandbox.args(["sh", "-c", &format!("{DAEMON}\n{script}")]);
        sandbox.env("BATON_TEST_RUN", dir.path()).env("NEXTEST_TEST_GROUP", "timed");
        sandbox.env("NEXTEST_BINARY_ID", "package::suite").env("NEXTEST_TEST_NAME", "the_test");
        let output = sandbox.envs(settings.iter().copied()).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        let run = Self { dir, passed: output.status.success(), output: text };
        assert!(!Path::new("/proc").join(run.word("daemon")).exists(), "{}", run.output);
        run
    }

    fn word(&self, file: &str) -> String {
        let text = fs::read_to_string(self.dir.path().join(file)).expect(&self.output);
        text.split_whitespace().next().expect(&self.output).into()
    }

    /// Whether it passed, its outcome, and whether its log is still there.
    fn verdict(&self) -> (bool, String, bool) {
        (self.passed, self.word("results"), Path::new(&self.word("scratch")).join("log").exists())
    }
}

const OPEN_BUG: (&str, &str) = ("BATON_OPEN_BUGS", "A1 other the_test\nA2 suite the_test");

#[test]
fn a_test_that_passes_leaves_no_process_and_no_file() {
    assert_eq!(Run::of("true", &[]).verdict(), (true, "passed".into(), false));
}

#[test]
fn a_test_that_fails_leaves_its_logs_and_no_process() {
    assert_eq!(Run::of("exit 101", &[]).verdict(), (false, "failed".into(), true));
}

#[test]
fn a_test_that_hangs_is_ended_and_named_even_if_it_shows_an_open_bug() {
    let run = Run::of("kill -STOP $$", &[OPEN_BUG, ("BATON_TEST_LIMIT_SECONDS", "5")]);
    assert_eq!(run.verdict(), (false, "hung".into(), true));
    assert!(run.output.contains("the_test HUNG"), "{}", run.output);
}

#[test]
fn an_open_bug_excuses_only_a_failed_assertion_of_the_listed_test() {
    let outcome = |script, bugs| {
        let run = Run::of(script, &[bugs]);
        (run.passed, run.word("results"))
    };
    assert_eq!(outcome("exit 101", OPEN_BUG), (true, "failed-as-expected".into()));
    assert_eq!(outcome("true", OPEN_BUG), (true, "passed-unexpectedly".into()));
    assert_eq!(outcome("kill -KILL $$", OPEN_BUG), (false, "failed".into()));
    let others = (OPEN_BUG.0, "A1 other the_test\nA2 suite the_test_too");
    assert_eq!(outcome("exit 101", others), (false, "failed".into()));
}
