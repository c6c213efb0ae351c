//! `baton warm`: reads a tree, so that this node has it cached before a job starts.

use std::{
    fs::{self, File},
    io::{self, BufReader},
    path::{Path, PathBuf},
    process::ExitCode,
    thread,
};

use anyhow::{Context, Result};
use baton_fuse::{WARMING, WARMING_LASTS};

use super::{BLOCK, Pass, Progress};

#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton warm /mnt/farm/shows/kestrel/textures")]
pub struct Args {
    /// A file or directory on a mount
    path: PathBuf,
    /// How many files to read at once
    #[arg(long, short, default_value_t = 16)]
    jobs: usize,
}

pub fn run(Args { path, jobs }: &Args) -> Result<ExitCode> {
    let root = path.canonicalize().with_context(|| format!("cannot find {}", path.display()))?;
    announce(&root);
    let place = root.clone();
    thread::spawn(move || {
        loop {
            thread::sleep(WARMING_LASTS / 4);
            announce(&place);
        }
    });
    let progress = Progress::Bytes(std::slice::from_ref(&root));
    Ok(Pass::run(progress, *jobs, |pass| pass.note(&root, warm(pass, &root)))?.summarize("Read"))
}

/// Otherwise the disk cache skips what it cannot keep up with. The answer is always an error.
fn announce(path: &Path) {
    let _ = rustix::fs::getxattr(path, WARMING, &mut [0_u8; 0][..]);
}

fn warm(pass: &Pass, path: &Path) -> io::Result<()> {
    let metadata = fs::symlink_metadata(path)?;
    if metadata.is_dir() {
        pass.each_entry(path, |entry| warm(pass, &entry.path()))?;
    } else if metadata.is_file() {
        let file = File::open(path)?;
        // Prefetch may have given the kernel pages that never went to the disk cache.
        let _only_advice = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        let file = pass.bar.wrap_read(file);
        io::copy(&mut BufReader::with_capacity(BLOCK, file), &mut io::sink())?;
        pass.count_file();
    }
    Ok(())
}
