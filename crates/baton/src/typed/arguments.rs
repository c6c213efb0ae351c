//! The checks that every command's arguments get, so that no command can leave one out.

use std::{env, path::PathBuf};

use clap::{
    ArgMatches, Command,
    error::{ContextKind, ContextValue, ErrorKind},
};

use super::{check_path, trim};

/// Each command and argument for which it is no slip that this machine lacks the path. It may be in the tree or a
/// snapshot, be a copy of a name that is just as odd, or have been removed. Those commands check for themselves.
const MAY_BE_MISSING: [(&str, &str); 11] = [
    ("audit", "path"),
    ("cp", "destination"),
    ("du", "path"),
    ("import", "destination"),
    ("mirror", "path"),
    ("remove", "path"),
    ("restore", "path"),
    ("restore", "to"),
    ("rm", "paths"),
    ("set", "path"),
    ("watch", "path"),
];

/// Ends the process if they are wrong, or ask for help.
pub fn parse_arguments(mut command: Command) -> ArgMatches {
    let parsed = command.try_get_matches_from_mut(env::args_os()).and_then(|matches| {
        match check_paths("", &matches) {
            Ok(()) => Ok(matches),
            Err(why) => Err(clap::Error::raw(ErrorKind::ValueValidation, why + "\n")),
        }
    });
    parsed.unwrap_or_else(|error| {
        let _ = error.print();
        // Its message has the argument as it is, and so looks as if nothing were wrong with it.
        for kind in
            [ContextKind::InvalidValue, ContextKind::InvalidArg, ContextKind::InvalidSubcommand]
        {
            if let Some(ContextValue::String(it)) = error.get(kind)
                && trim(it) != it
            {
                eprintln!(
                    "{it:?} has a stray space, or a character that does not show, as from CRLF."
                );
            }
        }
        std::process::exit(error.exit_code())
    })
}

fn check_paths(command: &str, matches: &ArgMatches) -> Result<(), String> {
    for id in matches.ids().filter(|id| !MAY_BE_MISSING.contains(&(command, id.as_str()))) {
        let mut paths =
            matches.try_get_many::<PathBuf>(id.as_str()).into_iter().flatten().flatten();
        paths.try_for_each(|path| check_path(path, path))?;
    }
    matches.subcommand().map_or(Ok(()), |(command, matches)| check_paths(command, matches))
}
