//! Tells a failure that shows an open bug from any other failure of the same test.

use std::env;

use crate::panics::Panic;

/// The phrases that a test's line in `expected-failures.txt` has. Its failure must show one of them.
pub struct OpenBug(Vec<String>);

impl OpenBug {
    /// `BATON_OPEN_BUGS` has the lines that count in this run, as `scripts/open-bugs` prints them.
    pub fn shown_by(program: &str, name: &str) -> Option<Self> {
        let (_, suite) = program.split_once("::")?;
        let bugs = env::var("BATON_OPEN_BUGS").ok()?;
        let mut lines = bugs.lines().filter_map(|line| line.split_once(" = "));
        let (_, phrases) = lines.find(|(test, _)| test.split(' ').skip(1).eq([suite, name]))?;
        let phrases = phrases.split(" | ").filter(|it| !it.trim().is_empty());
        Some(Self(phrases.map(str::to_owned).collect()))
    }

    pub fn explains(&self, panic: Option<&Panic>) -> bool {
        panic.is_some_and(|panic| self.0.iter().any(|phrase| panic.mentions(phrase)))
    }
}
