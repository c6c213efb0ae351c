//! Runs a command, such as that of `--fault`, at a chosen moment.
//!
//! The shell is started before any file on a mount is open, and waits for a line. A child started
//! later would inherit the workers' descriptors and flush each one as it closed them.

use std::io::Write;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};

pub struct Trigger(Child);

impl Trigger {
    /// A command whose output is wanted.
    pub fn arm(command: &str) -> anyhow::Result<Self> {
        Self::start(r#"read -r _ && eval "$0""#, command)
    }

    /// A command whose output is only shown.
    pub fn arm_aloud(command: &str) -> anyhow::Result<Self> {
        Self::start(r#"exec >&2; read -r _ && eval "$0""#, command)
    }

    fn start(script: &str, command: &str) -> anyhow::Result<Self> {
        let mut shell = Command::new("sh");
        shell.args(["-c", script, command]).stdin(Stdio::piped()).stdout(Stdio::piped());
        Ok(Self(shell.spawn().context("starting a shell")?))
    }

    pub fn fire(&mut self) -> anyhow::Result<()> {
        match self.0.stdin.take() {
            Some(mut stdin) => stdin.write_all(b"\n").context("starting a command"),
            None => Ok(()),
        }
    }

    pub fn run(mut self) -> anyhow::Result<String> {
        self.fire()?;
        self.finish()
    }

    pub fn finish(self) -> anyhow::Result<String> {
        ensure!(self.0.stdin.is_none(), "the run ended before its time came");
        let output = self.0.wait_with_output()?;
        ensure!(output.status.success(), "it failed ({})", output.status);
        Ok(String::from_utf8_lossy(&output.stdout).into())
    }
}
