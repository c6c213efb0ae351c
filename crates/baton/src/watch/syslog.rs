//! Sends lines to the local syslog daemon. `syslog(3)` would drop them silently while that is down.

use std::{
    os::unix::net::UnixDatagram,
    path::{Path, PathBuf},
    thread::sleep,
    time::Duration,
};

use anyhow::{Context, Result};

pub const SOCKET: &str = "/dev/log";
const PRIORITY: i32 = libc::LOG_AUTHPRIV | libc::LOG_INFO;
/// Well within what a datagram may have.
const LINE_MAX: usize = 64 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Syslog {
    socket: UnixDatagram,
    path: PathBuf,
}

impl Syslog {
    pub fn connect(path: &Path) -> Result<Self> {
        let syslog = Self { socket: UnixDatagram::unbound()?, path: path.into() };
        UnixDatagram::unbound()?.connect(path).with_context(|| syslog.complaint())?;
        Ok(syslog)
    }

    /// One that `waits` outlasts a restart of the daemon.
    pub fn send(&self, line: &str, waits: bool) -> Result<()> {
        // Daemons escape tabs, and no name has one left in it.
        let line = line[..line.floor_char_boundary(LINE_MAX)].replace('\t', " ");
        let message = format!("<{PRIORITY}>baton-audit[{}]: {line}", std::process::id());
        let mut has_complained = false;
        while let Err(error) = self.socket.send_to(message.as_bytes(), &self.path) {
            if !waits {
                return Err(error).context(self.complaint());
            }
            if !std::mem::replace(&mut has_complained, true) {
                eprintln!("baton: {}: {error}. Trying again.", self.complaint());
            }
            sleep(RETRY_AFTER);
        }
        Ok(())
    }

    fn complaint(&self) -> String {
        format!("cannot reach syslog at {}", self.path.display())
    }
}
