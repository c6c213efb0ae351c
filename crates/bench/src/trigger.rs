//! Runs the `--fault` command at a chosen moment.
//!
//! The shell is started before any file on a mount is open, and waits for a line. A child started
//! later would inherit the workers' descriptors and flush each one as it closed them.

use std::io::Write;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, ensure};

pub struct Trigger(Child);

impl Trigger {
    pub fn arm(command: &str) -> anyhow::Result<Self> {
        let shell = Command::new("sh")
            .args(["-c", r#"read -r _ && eval "$0" >&2"#, command])
            .stdin(Stdio::piped())
            .spawn();
        Ok(Self(shell.context("starting the shell for --fault")?))
    }

    pub fn fire(&mut self) -> anyhow::Result<()> {
        match self.0.stdin.take() {
            Some(mut stdin) => stdin.write_all(b"\n").context("starting the --fault command"),
            None => Ok(()),
        }
    }

    pub fn finish(mut self) -> anyhow::Result<()> {
        ensure!(self.0.stdin.is_none(), "the run ended before --fault-at");
        let status = self.0.wait()?;
        ensure!(status.success(), "the --fault command failed ({status})");
        Ok(())
    }
}
