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

const OPEN_BUG: (&str, &str) =
    ("BATON_OPEN_BUGS", "A1 other the_test = no such\nA2 suite the_test = left: 1 right | is old");

#[test]
fn a_test_that_passes_leaves_no_process_and_no_file() {
    assert_eq!(Run::of("true", &[]).verdict(), (true, "passed".into(), false));
}

#[test]
fn a_test_that_fails_leaves_its_logs_and_no_process() {
    let run = Run::of("sleep 0.2; exit 101", &[]);
    assert_eq!(run.verdict(), (false, "failed".into(), true));
    let pressure =
        fs::read_to_string(Path::new(&run.word("scratch")).join("pressure.txt")).unwrap();
    assert!(pressure.contains("\ncore "), "{pressure}");
}

#[test]
fn a_test_that_hangs_is_ended_and_named_even_if_it_shows_an_open_bug() {
    let run = Run::of("kill -STOP $$", &[OPEN_BUG, ("BATON_TEST_LIMIT_SECONDS", "5")]);
    assert_eq!(run.verdict(), (false, "hung".into(), true));
    assert!(run.output.contains("the_test HUNG"), "{}", run.output);
}

/// A script that fails as the test harness does, after a panic with each of these messages.
fn panics(place: &str, messages: &[&str]) -> String {
    let panic = |message| format!("thread 'the_test' (7) panicked at {place}:5:\n{message}\n");
    format!("echo \"{}\" >&2; exit 101", String::from_iter(messages.iter().map(panic)))
}

fn outcome(script: &str, bugs: (&str, &str)) -> (bool, String) {
    let run = Run::of(script, &[bugs]);
    (run.passed, run.word("results"))
}

#[test]
fn an_open_bug_excuses_only_a_failed_assertion_of_the_listed_test() {
    let shows_it = panics("gone.rs:1", &["the size is old"]);
    assert_eq!(outcome(&shows_it, OPEN_BUG), (true, "failed-as-expected".into()));
    assert_eq!(outcome("true", OPEN_BUG), (true, "passed-unexpectedly".into()));
    assert_eq!(outcome("kill -KILL $$", OPEN_BUG), (false, "failed".into()));
    let others = (OPEN_BUG.0, "A1 other the_test = is old\nA2 suite the_test_too = is old");
    assert_eq!(outcome(&shows_it, others), (false, "failed".into()));
}

#[test]
fn an_open_bug_excuses_only_a_first_panic_that_has_one_of_its_phrases() {
    let is_excused = |script: &str| outcome(script, OPEN_BUG).0;
    assert!(is_excused(&panics("gone.rs:1", &["  left: 1\n right: 2", "a thread panicked"])));
    assert!(is_excused(&panics(concat!(file!(), ":", line!()), &[""])), "this code is old");
    assert!(!is_excused(&panics("gone.rs:1", &["no such file", "the size is old"])));
    assert!(!is_excused("echo the size is old >&2; exit 101"));
    let run = Run::of(&panics("gone.rs:1", &["cannot mount"]), &[OPEN_BUG]);
    assert_eq!(run.verdict(), (false, "failed-otherwise".into(), true));
    assert!(run.output.contains("cannot mount"), "{}", run.output);
}

#[test]
fn every_expected_failure_names_its_message() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/open-bugs");
    let output = Command::new(script).arg("0.0").output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
