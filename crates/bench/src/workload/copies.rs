//! `tar`, `cp`, `rsync` and `pip`: the real programs bring a tree of small files from a local disk.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;

use tempfile::TempDir;

use super::tree::Tree;
use super::{Worker, Workload};
use crate::Args;
use crate::farm::{Farm, lock};
use crate::flaw::{Checked, During, Flaw};

/// Shell commands, which run in the local directory that holds `tree`.
pub struct Program {
    pack: &'static str,
    /// It makes `$0/tree`.
    copy: &'static str,
    keeps_attributes: bool,
}

pub const TAR: Program = Program {
    pack: "tar cf tree.tar tree",
    copy: r#"tar xf tree.tar -C "$0""#,
    keeps_attributes: true,
};
pub const CP: Program = Program { pack: "", copy: r#"cp -a tree "$0""#, keeps_attributes: true };
pub const RSYNC: Program =
    Program { pack: "", copy: r#"rsync -a tree "$0""#, keeps_attributes: true };
pub const PIP: Program = Program {
    pack: r"info=tree-1.dist-info; mkdir $info; touch $info/RECORD
        printf 'Metadata-Version: 2.1\nName: tree\nVersion: 1\n' >$info/METADATA
        printf 'Wheel-Version: 1.0\nRoot-Is-Purelib: true\n' >$info/WHEEL
        python3 -m zipfile -c tree-1-py3-none-any.whl tree $info",
    // With --target, pip would install elsewhere and then copy.
    copy: r#"python3 -m pip --isolated install -q --no-index --no-cache-dir --prefix "$0" ./*.whl
        cd "$0"; ln -s "$(find . -name tree -prune)" tree"#,
    keeps_attributes: false,
};

pub struct Copies {
    program: Program,
    tree: Tree,
    source: TempDir,
    made: Mutex<Vec<(usize, u64)>>,
}

fn run(script: &str, dir: &Path, argument: &Path) -> Checked {
    let output = Command::new("sh").args(["-ec", script]).arg(argument).current_dir(dir).output();
    let output = output.map_err(|error| Flaw::failed("starting a shell", error))?;
    match output.status.success() {
        true => Ok(()),
        false => {
            Err(Flaw::failed("a program failed", String::from_utf8_lossy(&output.stderr).trim()))
        }
    }
}

impl Copies {
    pub fn prepare(args: &Args, farm: &Farm, program: Program) -> Checked<Self> {
        let source = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
        let source = source.map_err(|error| Flaw::failed("a local directory", error))?;
        let (tree, dir) = (Tree::new(args), source.path());
        tree.unpack(farm, &dir.join("tree"))?;
        run(program.pack, dir, dir)?;
        if let Some(user) = args.user {
            run(&format!("chown -R {user}:{user} ."), dir, dir)?;
        }
        Ok(Self { program, tree, source, made: Mutex::default() })
    }
}

impl Workload for Copies {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let target = farm.path(worker.mount, worker.serial().to_string());
        let target = std::path::absolute(&target).during("getcwd", &target)?;
        fs::create_dir(&target).during("mkdir", &target)?;
        run(self.program.copy, self.source.path(), &target)?;
        lock(&self.made).push((worker.id, worker.serial()));
        Ok(())
    }

    fn audit(&self, farm: &Farm) {
        let made = lock(&self.made).clone();
        farm.check_elsewhere(made.into_iter(), |mount, _, serial| {
            let root = farm.path(mount, format!("{serial}/tree"));
            if self.program.keeps_attributes {
                self.tree.find(&root)?;
            }
            self.tree.read_back(farm, &root)
        });
    }
}
