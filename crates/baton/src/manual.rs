//! The man pages and shell completions, made from the command's own help for the packages.

#[cfg(test)]
mod reference;

use std::{fs, path::PathBuf, process::ExitCode};

use anyhow::Result;
use clap_complete::Shell;

#[derive(clap::Args)]
pub struct Args {
    /// Gets `man/` and `completions/`
    dir: PathBuf,
}

pub fn write(mut command: clap::Command, args: &Args) -> Result<ExitCode> {
    let (man, completions) = (args.dir.join("man"), args.dir.join("completions"));
    fs::create_dir_all(&man)?;
    fs::create_dir_all(&completions)?;
    clap_mangen::generate_to(command.clone(), man)?;
    for shell in [Shell::Bash, Shell::Fish, Shell::Zsh] {
        clap_complete::generate_to(shell, &mut command, "baton", &completions)?;
    }
    Ok(ExitCode::SUCCESS)
}
