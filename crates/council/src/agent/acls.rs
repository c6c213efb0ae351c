//! Passes on what `baton init --acls` has left on the disk.

use std::io::{self, ErrorKind};

use baton_host::Disk;
use baton_wire::{acl::DeclareAcls, encode};

use super::{Agent, Forever};
use crate::founding::{DIR, read_sealed, replace_sealed};

const PATH: &str = "council/declare-acls";

/// Has this founder tell its first council that the tree is to have access control lists.
pub fn declare_acls(disk: &dyn Disk) -> io::Result<()> {
    replace_sealed(disk, PATH, encode(&true))
}

impl Agent {
    pub(super) async fn pass_on_declaration(&self) -> Forever {
        let disk = self.host().disk();
        if self.host().blocking(move || read_sealed::<bool>(&*disk, PATH)).await?.is_some() {
            // If a mount has died already, `baton status` says so.
            self.link.call(&DeclareAcls::default()).await;
            let disk = self.host().disk();
            match self.host().blocking(move || disk.remove(PATH).and(disk.sync_dir(DIR))).await {
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
                _ => {}
            }
        }
        std::future::pending().await
    }
}
