//! Makes docs/reference.md from the commands' help, the template of `node.toml` and the metrics.

use std::{env, fs, net::SocketAddr};

use clap::{Arg, Command, CommandFactory};

use crate::{config::Config, help::TASKS, node::web::metrics};

const INTRODUCTION: &str = "\
# Reference

<!-- Do not edit this page. scripts/renew-golden makes it from the code. -->

This page lists every [command](#commands), [setting](#settings) and [metric](#metrics).
[Deployment](deployment.md#settings) says how to write sizes, addresses, times and paths.
";

/// Most commands have it, so it is explained once.
const COMMON_OPTION: &str = "cluster";

fn commands() -> String {
    let mut root = crate::Cli::command().disable_help_subcommand(true);
    root.build();
    let mut page = String::from(
        "\n## Commands\n\n`baton help COMMAND` also shows examples.\n\n| Task | Commands |\n|---|---|\n",
    );
    for (task, names) in TASKS {
        let links = Vec::from_iter(names.iter().map(|it| format!("[`{it}`](#baton-{it})")));
        page += &format!("| {task} | {} |\n", links.join(", "));
    }
    let find = |name| root.find_subcommand(name).expect(name);
    let common = find("status").get_arguments().find(|it| it.get_id() == COMMON_OPTION);
    let common = row(common.expect("status reaches a cluster"));
    page += &format!("\nA command marked `[-c PATH]` takes this option:\n{TABLE}{common}");
    for name in TASKS.iter().flat_map(|it| it.1) {
        page += &section(find(name), &format!("baton {name}"), &common);
    }
    page
}

const TABLE: &str = "\n| Argument | Meaning |\n|---|---|\n";

fn section(command: &Command, name: &str, common: &str) -> String {
    let shown = command.get_arguments().filter(|it| !it.is_hide_set() && it.get_id() != "help");
    let (marks, rows): (Vec<_>, Vec<_>) = shown.map(row).partition(|it| it == common);
    let about = command.get_long_about().or(command.get_about()).map(ToString::to_string);
    let mut page = format!("\n### {name}\n\n{}", sentence(&about.unwrap_or_default()));
    page += if marks.is_empty() { "\n" } else { " `[-c PATH]`\n" };
    if !rows.is_empty() {
        page += &format!("{TABLE}{}", rows.concat());
    }
    for verb in command.get_subcommands().filter(|it| !it.is_hide_set()) {
        page += &section(verb, &format!("{name} {}", verb.get_name()), common);
    }
    page
}

/// It has only what the source says, and so not the values that clap's help takes from the environment.
fn row(arg: &Arg) -> String {
    let short = arg.get_short().filter(|_| arg.get_long().is_some());
    let short = short.map(|it| format!("-{it}, ")).unwrap_or_default();
    let help = arg.get_long_help().or(arg.get_help()).map(ToString::to_string);
    let mut meaning = Vec::from_iter(help.as_deref().map(sentence));
    if arg.get_action().takes_values() {
        for value in arg.get_possible_values().iter().filter(|it| !it.is_hide_set()) {
            let help = value.get_help().map(|it| format!(": {}", sentence(&it.to_string())));
            meaning.push(format!("<br>`{}`{}", value.get_name(), help.unwrap_or_default()));
        }
        let defaults = arg.get_default_values().iter();
        meaning.extend(defaults.map(|it| format!("Default: `{}`.", it.to_string_lossy())));
    }
    meaning.extend(arg.get_env().map(|it| format!("Or set `{}`.", it.to_string_lossy())));
    let cells = [format!("`{short}{arg}`"), meaning.join(" ")];
    format!("| {} |\n", cells.map(|it| it.replace('|', "\\|")).join(" | "))
}

/// On one line, and with the full stop that clap takes away.
fn sentence(text: &str) -> String {
    let text = Vec::from_iter(text.split_whitespace()).join(" ");
    format!("{}.", text.trim_end_matches('.'))
}

fn settings() -> String {
    let at = |address: &str| address.parse::<SocketAddr>().unwrap();
    let seeds = [(0, at("10.0.0.1:447").into())].into();
    let data_dir = crate::config::DEFAULT_DATA_DIR.into();
    let file = Config::new(at("10.0.0.7:447").into(), at("0.0.0.0:447"), data_dir, seeds).to_text();
    for table in ["", "[memory]\n"] {
        // serde answers an unknown key with all that it knows.
        let refusal = toml::from_str::<Config>(&format!("{table}unknown = 0")).unwrap_err();
        let (_, known) = refusal.message().split_once("expected one of").unwrap();
        for key in known.split('`').skip(1).step_by(2) {
            let forms = [format!("\n{key} ="), format!("\n# {key} ="), format!("\n[{key}]")];
            assert!(forms.iter().any(|it| file.contains(it)), "explain `{key}` in node.toml");
        }
    }
    format!(
        "\n## Settings\n\n`baton init` and `baton join` write this file, `{}`, with the machine's own \
         values.\n\n```toml\n{file}```\n",
        crate::config::DEFAULT_PATH
    )
}

fn metrics() -> String {
    let mut page = String::from(
        "\n## Metrics\n\nA node serves these at its `http` address, in Prometheus's text format.\n",
    );
    for (path, text) in metrics::examples() {
        page +=
            &format!("\n### {path}\n\n| Metric | Type | Labels | Meaning |\n|---|---|---|---|\n");
        // Each family has a line of help, one with its type, and then its samples.
        for family in text.split("# HELP ").skip(1) {
            let [help, kind, sample, ..] = Vec::from_iter(family.lines())[..] else {
                panic!("{family} has no sample");
            };
            let (name, help) = help.split_once(' ').unwrap();
            let kind = kind.rsplit(' ').next().unwrap();
            let labels = sample.split(['{', ',']).skip(1).filter_map(|it| it.split('=').next());
            let labels =
                Vec::from_iter(labels.filter(|it| *it != "le").map(|it| format!("`{it}`")));
            page += &format!("| `{name}` | {kind} | {} | {help} |\n", labels.join(", "));
        }
    }
    page
}

#[test]
fn golden_reference_is_as_the_code_says() {
    let made = [INTRODUCTION.into(), commands(), settings(), metrics()].concat();
    if env::var_os("BATON_RENEW_GOLDEN").is_some() {
        let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/reference.md");
        return fs::write(path, made).unwrap();
    }
    let kept = include_str!("../../../../docs/reference.md");
    let first = made.lines().zip(kept.lines()).find(|(made, kept)| made != kept);
    assert!(made == kept, "docs/reference.md is stale; run scripts/renew-golden: {first:?}");
}
