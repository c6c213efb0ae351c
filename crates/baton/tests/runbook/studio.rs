//! A cluster with a tree that is hard to copy, and a vault to back it up to.

use std::ops::Deref;

use crate::{
    common::{Cluster, REFUSED, runbook::recipe},
    model::{self, Model},
};

/// The mirror reaches the vault through a remote shell. This one stays on the machine.
const SHELL: &str = r#"printf '#!/bin/sh\nshift; exec sh -c "$*"\n' > rsh; chmod +x rsh"#;
/// After `forget`, a pass has no earlier snapshot to go by.
const VALUES: &str = r#"export BATON_SSH=$PWD/rsh
    TREE=$(realpath tree) MIRROR=localhost:$PWD/vault
    nightly() { timeout 120 baton mirror $TREE $MIRROR; }
    restore_all() { timeout 120 baton mirror $TREE $MIRROR --restore-all; }
    forget() { baton snapshot delete $(baton snapshot list | grep -o '^mirror-[^ ]*'); }
    AWKWARD=('#12 final' ';notes' -rf ' padded ' $'new\nline' $'cr\r' $'odd \xff' 'back\x41slash' '*[a]?' "it's" 'a: FILE LOST' 100%s)"#;

/// Its one mount is a workstation's, and `tree` leads there.
pub struct Studio(Cluster);

impl Deref for Studio {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.0
    }
}

impl Studio {
    pub fn up(nodes: usize) -> Self {
        let cluster = Cluster::up_with(&["--nodes", &nodes.to_string(), "--mounts", "0"]);
        cluster.dev("add", &["--workstations"]);
        cluster.sh(&format!("ln -s mnt/{nodes} tree; {SHELL}"));
        let studio = Self(cluster);
        studio.sh(r#"cd $TREE; mkdir -p lib wip/shot
            for name in "${AWKWARD[@]}"; do
                mkdir "./$name"; echo old > "./$name/scene"; echo old > "./$name.txt"
                head -c 70000 /dev/urandom > "./$name/$name"; ln "./$name/$name" lib/
            done
            echo texture > lib/texture; ln lib/texture wip/shot/; ln lib/texture top
            ln -s wip/shot latest; mkfifo pipe; chown -R 1234:5678 wip; chmod 2750 wip"#);
        studio
    }

    #[track_caller]
    pub fn sh(&self, script: &str) -> String {
        self.0.sh(&format!("{REFUSED}\n{VALUES}\n{script}"))
    }

    #[track_caller]
    pub fn back_up(&self) -> String {
        self.sh(&recipe("Backing up", ""))
    }

    pub fn model(&self, dir: &str) -> Model {
        model::read(&self.dir().join(dir), |_| false)
    }
}
