//! Finds out from a test's standard error why it has failed.

use std::{fs, path::Path};

const WORKSPACE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// In the message of a failed script, this follows the script itself.
const END_OF_SCRIPT: &str = "ended with ";

pub struct Panic {
    /// `FILE:LINE`.
    place: String,
    /// That line. Many assertions have no words of their own.
    code: String,
    message: Vec<String>,
}

impl Panic {
    /// Only the first counts, since it often sets off others in the test's threads.
    pub fn first_in(stderr: &str) -> Option<Self> {
        let is_heading = |line: &str| line.contains("thread '") && line.contains(" panicked at ");
        let is_last = |line: &str| line.starts_with("note: run with") || line == "stack backtrace:";
        let mut lines = stderr.lines().skip_while(|line| !is_heading(line));
        let mut place = lines.next()?.split_once(" panicked at ")?.1.split(':');
        let (file, number) = (place.next()?, place.next()?);
        let message = lines.take_while(|line| !is_heading(line) && !is_last(line));
        Some(Self {
            place: format!("{}:{number}", file.rsplit('/').next()?),
            code: code_at(file, number).unwrap_or_default(),
            message: message.map(str::to_owned).collect(),
        })
    }

    pub fn mentions(&self, phrase: &str) -> bool {
        one_line(&format!("{} {}", self.code, self.message.join(" "))).contains(&one_line(phrase))
    }

    /// One line, without what can be read in the sources.
    pub fn summary(&self) -> String {
        let from = self.message.iter().position(|line| line.starts_with(END_OF_SCRIPT));
        one_line(&format!("{}: {}", self.place, self.message[from.unwrap_or(0)..].join(" ")))
    }
}

fn code_at(file: &str, number: &str) -> Option<String> {
    let source = fs::read_to_string(Path::new(WORKSPACE).join(file)).ok()?;
    source.lines().nth(number.parse::<usize>().ok()?.checked_sub(1)?).map(str::to_owned)
}

pub fn one_line(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_summary_has_the_first_panic_and_a_scripts_output_but_not_its_text() {
        let stderr = "noise\n\nthread 'job' (7) panicked at crates/no/such.rs:12:5:\ncp a b\n  cmp a b\n\
            ended with exit status: 1\na b differ\nnote: run with `RUST_BACKTRACE=1`\n\
            thread 'test' (6) panicked at other.rs:1:1:\nthe script failed\n";
        let panic = Panic::first_in(stderr).unwrap();
        assert_eq!(panic.summary(), "such.rs:12: ended with exit status: 1 a b differ");
        assert!(panic.mentions("cmp a b  ended with") && !panic.mentions("the script failed"));
    }
}
