//! Child processes that cannot outlive the nemesis or make it wait for ever.

use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};

const POLL: Duration = Duration::from_millis(20);

pub struct Process {
    child: Child,
    /// Holds its standard output. Its errors are beside it.
    output: PathBuf,
}

impl Process {
    pub fn start(command: &mut Command, output: PathBuf) -> anyhow::Result<Self> {
        let (stdout, stderr) =
            (File::create(&output)?, File::create(output.with_extension("err"))?);
        let child = command.stdin(Stdio::null()).stdout(stdout).stderr(stderr).spawn();
        Ok(Self { child: child.with_context(|| format!("starting {command:?}"))?, output })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn was_killed(&mut self) -> anyhow::Result<bool> {
        Ok(self.child.try_wait()?.is_some_and(|status| status.signal() == Some(libc::SIGKILL)))
    }

    pub fn output(&self) -> String {
        fs::read_to_string(&self.output).unwrap_or_default()
    }

    pub fn errors(&self) -> String {
        fs::read_to_string(self.output.with_extension("err")).unwrap_or_default()
    }

    fn complaint(&self, what: impl std::fmt::Display) -> String {
        let name = self.output.file_stem().unwrap_or_default().display();
        format!("{name} {what}\n{}{}", self.output(), self.errors()).trim_end().into()
    }

    /// Waits until the process has created `marker`.
    pub fn await_marker(&mut self, marker: &Path, patience: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + patience;
        while !marker.exists() {
            ensure!(self.child.try_wait()?.is_none(), self.complaint("ended before it got going"));
            ensure!(
                Instant::now() < deadline,
                self.complaint(format!("did not get going in {patience:?}"))
            );
            thread::sleep(POLL);
        }
        Ok(())
    }

    pub fn wait(&mut self, patience: Duration) -> anyhow::Result<ExitStatus> {
        let deadline = Instant::now() + patience;
        loop {
            match self.child.try_wait()? {
                Some(status) => return Ok(status),
                None if Instant::now() < deadline => thread::sleep(POLL),
                None => bail!(self.complaint(format!("did not end in {patience:?}"))),
            }
        }
    }

    pub fn kill(&mut self, patience: Duration) -> anyhow::Result<()> {
        self.child.kill()?;
        self.wait(patience).map(drop)
    }

    /// Waits for it to succeed, and returns its output.
    pub fn finish(mut self, patience: Duration) -> anyhow::Result<String> {
        let status = self.wait(patience)?;
        ensure!(status.success(), self.complaint(format!("failed ({status})")));
        Ok(self.output())
    }
}

impl Drop for Process {
    /// Does not wait: a process inside a call to a stuck mount cannot die until the mount has gone.
    fn drop(&mut self) {
        self.child.kill().ok();
    }
}
