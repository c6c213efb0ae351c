//! The files through which programs suspend the machine.
//!
//! Opening one may wait at a [gate](super::gate), so all of this is for helper threads.

use std::{
    fs::{self, File},
    io,
    os::fd::AsFd,
    path::Path,
};

use super::{
    gate::Gate,
    processes::{self, FileId, unless_gone},
};

const DIRECTORY: &str = "/sys/power";
const STATE: &str = "state";
/// Unless this is off, the kernel suspends by itself.
const AUTOSLEEP: &str = "autosleep";

#[derive(Clone)]
pub struct Switches(Vec<FileId>);

impl Switches {
    /// Has every `open` of one wait at the gate. There are none if the kernel cannot suspend.
    pub fn watch(gate: &Gate) -> io::Result<Self> {
        let mut files = Vec::new();
        // Without this, their absence says nothing.
        fs::metadata("/sys/kernel")?;
        if read(STATE)?.is_some_and(|states| !states.trim().is_empty()) {
            // Each network namespace has a sysfs of its own, and process 2 is the kernel's.
            let [ours, hosts] = ["self", "2"].map(|it| fs::read_link(format!("/proc/{it}/ns/net")));
            if ours? != hosts? {
                return Err(io::Error::other("the node is outside the host's network namespace"));
            }
            let dir = File::open(DIRECTORY)?;
            for name in [STATE, AUTOSLEEP] {
                if let Some(file) = unless_gone(processes::identify(&dir, name))? {
                    gate.watch_opens(dir.as_fd(), name)?;
                    files.extend(file);
                }
            }
        }
        Ok(Self(files))
    }

    /// Whether no suspend can come before the next `open` of one.
    pub fn are_unused(&self) -> io::Result<bool> {
        if self.0.is_empty() {
            return Ok(true);
        }
        Ok(!processes::is_any_open(&self.0)
            && read(AUTOSLEEP)?.is_none_or(|state| state.trim() == "off"))
    }
}

fn read(name: &str) -> io::Result<Option<String>> {
    unless_gone(fs::read_to_string(Path::new(DIRECTORY).join(name)))
}
