//! The list of commands in `baton --help`, by task. clap has no headings for subcommands.

use std::fmt::Write;

use clap::Command;

pub const TASKS: [(&str, &[&str]); 8] = [
    (
        "Set up and run a cluster",
        &["doctor", "init", "invite", "join", "node", "reload", "upgrade"],
    ),
    ("See what is happening", &["status", "top", "explain", "watch", "audit", "fsck"]),
    ("Work with files", &["import", "cp", "rm", "warm", "acls"]),
    ("Manage space", &["du", "quota"]),
    ("Get old files back", &["snapshot", "restore", "mirror"]),
    ("Look after nodes", &["maintenance", "park", "drain", "evict", "rebuild-cap"]),
    ("Go on after a disaster", &["carry-on", "write-off", "recover", "readmit"]),
    ("Try and test", &["dev", "bench", "check"]),
];

/// Only the layout changes, so the man pages and completions still find every command.
pub fn grouped(command: Command) -> Command {
    let (header, literal) = (command.get_styles().get_header(), command.get_styles().get_literal());
    let width = TASKS.iter().flat_map(|it| it.1).map(|name| name.len()).max().unwrap_or(0);
    let mut template = String::from("{about-with-newline}\n{usage-heading} {usage}\n\n");
    for (task, names) in TASKS {
        let _ = writeln!(template, "{header}{task}:{header:#}");
        for name in names {
            let about = command.find_subcommand(name).and_then(Command::get_about);
            let about = about.map(ToString::to_string).unwrap_or_default();
            let _ = writeln!(template, "  {literal}{name:width$}{literal:#}  {about}");
        }
        template.push('\n');
    }
    let _ = write!(template, "{header}Options:{header:#}\n{{options}}{{after-help}}");
    command.help_template(template)
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    use super::*;

    #[test]
    fn the_help_lists_each_command_once_under_its_task() {
        let mut command = grouped(crate::Cli::command());
        let shown = command.get_subcommands().filter(|it| !it.is_hide_set());
        let mut shown = Vec::from_iter(shown.map(|it| it.get_name().to_owned()));
        let mut listed = TASKS.map(|it| it.1).concat();
        shown.sort();
        listed.sort_unstable();
        assert_eq!(listed, shown);
        let help = command.render_help().to_string();
        assert!(help.contains("Manage space:\n  du           Show what takes the space"), "{help}");
    }
}
