//! `baton seal`: keeps programs from writing beneath a mount point before the tree is there.

use std::{fs, io::ErrorKind, path::PathBuf, process::ExitCode};

use anyhow::{Context, Result};

use super::Settings;
use crate::{config::Config, dev::mounts, logging, places};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    settings: Settings,
    /// Also seal the mount point of each entry of type `baton` in this file
    #[arg(long, value_name = "FILE")]
    fstab: Option<PathBuf>,
}

/// Prints the options that the mount will show. A bad mount point leaves no other open.
pub fn run(Args { settings, fstab }: &Args) -> Result<ExitCode> {
    logging::start("warn");
    let own = seal_own(settings);
    let table = match fstab.as_ref().map_or(Ok(Vec::new()), fs::read) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        table => table.context("cannot read fstab")?,
    };
    let listed = table.split(|byte| *byte == b'\n').filter_map(mount_point);
    listed.map(|it| places::make_mount_point(&it)).fold(own, Result::and)?;
    Ok(ExitCode::SUCCESS)
}

fn seal_own(settings: &Settings) -> Result<()> {
    let config = settings.apply_to(&Config::read(&settings.config)?)?;
    if let Some(mount) = &config.mount {
        places::make_mount_point(mount)?;
        println!("{}", config.mount_options);
    }
    Ok(())
}

fn mount_point(entry: &[u8]) -> Option<PathBuf> {
    match Vec::from_iter(entry.split(u8::is_ascii_whitespace).filter(|it| !it.is_empty()))[..] {
        [source, target, b"baton", ..] if !source.starts_with(b"#") => {
            Some(mounts::unescape(target))
        }
        _ => None,
    }
}
