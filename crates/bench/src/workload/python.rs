//! `python`: an interpreter starts and finds its modules through a long search path on the mount.

use std::process::Command;

use super::{Worker, Workload};
use crate::Args;
use crate::farm::Farm;
use crate::flaw::{Checked, Flaw};

const SEARCH_PATH: usize = 30;
const MODULES: usize = 100;
/// Comment lines that give a module a usual size without making the compiler the thing measured.
const PADDING_LINES: usize = 200;

pub struct Python {
    modules: usize,
}

fn package_dir(index: usize) -> String {
    format!("packages/tool{index}/1.0/python")
}

impl Python {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let modules = args.scaled(MODULES);
        (0..SEARCH_PATH).try_for_each(|dir| farm.make_dir(0, package_dir(dir)))?;
        farm.spread("writing modules", modules, |mount, module| {
            let path = farm
                .path(mount, format!("{}/module{module}.py", package_dir(module % SEARCH_PATH)));
            let padding = "# The quick brown fox jumps over the lazy dog.\n".repeat(PADDING_LINES);
            farm.write_new(&path, format!("{padding}VALUE = {module}\n").as_bytes())
        })?;
        let main =
            format!("print(sum(__import__(f'module{{i}}').VALUE for i in range({modules})))\n");
        farm.write_new(&farm.path(0, "main.py"), main.as_bytes())?;
        Ok(Self { modules })
    }
}

impl Workload for Python {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let dirs = (0..SEARCH_PATH).map(|dir| farm.path(worker.mount, package_dir(dir)));
        let search_path =
            std::env::join_paths(dirs).map_err(|error| Flaw::failed("search path", error))?;
        let output = Command::new("python3")
            .args(["-S", "-B"])
            .arg(farm.path(worker.mount, "main.py"))
            .env("PYTHONPATH", search_path)
            .output()
            .map_err(|error| Flaw::failed("starting python3", error))?;
        if !output.status.success() {
            return Err(Flaw::failed(
                "python3 failed",
                String::from_utf8_lossy(&output.stderr).trim(),
            ));
        }
        let (printed, sum) =
            (String::from_utf8_lossy(&output.stdout), (0..self.modules).sum::<usize>());
        if printed.trim() == sum.to_string() {
            Ok(())
        } else {
            Err(Flaw::wrong("wrong sum", printed.trim()))
        }
    }
}
