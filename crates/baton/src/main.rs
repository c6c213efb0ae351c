//! `baton`: the daemon, and every command for running a cluster.

mod acls;
mod admin;
mod allocator;
mod bench;
mod carry_on;
mod config;
mod dev;
mod doctor;
mod du;
mod durable;
mod enquiry;
mod enrol;
mod explain;
mod fsck;
mod help;
mod leaders;
mod logging;
mod manual;
mod members;
mod mirror;
mod node;
mod paths;
mod places;
mod quota;
mod recover;
mod restore;
mod snapshot;
mod status;
mod top;
mod tree;
mod typed;
mod upgrade;
mod users;
mod viewer;
mod waits;
mod watch;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

/// BatonFS: one file tree over the local disks of many machines
#[derive(Parser)]
#[command(version, after_help = EXAMPLES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

const EXAMPLES: &str = "\
Examples:
  baton dev up /tmp/farm               five nodes on this machine, mounted at /tmp/farm/mnt/*
  baton bench render /tmp/farm/mnt/*   a render job across them, with every answer checked

Run `baton help COMMAND` for more.";

const TOO_FEW_NODES: &str = "a cluster needs at least five storage nodes: with fewer, it cannot \
    keep everything on three disks and also carry on when any two nodes fail";

#[derive(Subcommand)]
enum Command {
    /// Try this machine's kernel, disk, port, clock and limits, and say what a node would lack
    Doctor(doctor::Args),
    /// Found a cluster on this machine, and print the command that the others run to join it
    Init(enrol::InitArgs),
    /// Let more machines join, and print the command that they run
    Invite(enrol::InviteArgs),
    /// Join this machine to a cluster, with the words that `init` or `invite` printed
    Join(enrol::JoinArgs),
    /// Run this machine's node, until SIGTERM
    Node(node::Args),
    /// Restart this machine's node in place, for a new release or new settings
    Reload(node::control::Args),
    /// Finish a rolling upgrade, once every machine runs the new release
    #[command(subcommand)]
    Upgrade(upgrade::Verb),
    /// Say whether the data is safe, what is wrong and what to do
    Status(status::Args),
    /// Show the busiest files, directories, shards and nodes, live
    Top(top::Args),
    /// Say why a file is slow or stuck: its copies, tokens, locks and waiters
    Explain(explain::Args),
    /// Show the changes below a path as they are made, on any node
    Watch(watch::WatchArgs),
    /// Say who made, changed, moved or removed something, also after it is gone
    Audit(watch::AuditArgs),
    #[command(flatten)]
    Members(members::Verb),
    /// After a blackout, stop waiting for machines that will not return
    CarryOn(carry_on::Args),
    /// After three or more disks are destroyed, refound what has lost its majority
    Recover(recover::Args),
    /// After a recovery, let the workstations in again
    Readmit(recover::ReadmitArgs),
    /// Take, list, mount, compare and delete snapshots of the whole tree
    #[command(subcommand)]
    Snapshot(snapshot::Verb),
    /// Bring a file or a directory back from a snapshot
    Restore(restore::Args),
    /// Keep a copy of a directory on another disk or machine, or restore from it
    Mirror(mirror::Args),
    /// Show what takes the space, by directory and by owner
    Du(du::Args),
    /// Limit the bytes and files below a directory
    #[command(subcommand)]
    Quota(quota::Verb),
    /// Allow access control lists, or find out whether the tree still has any
    #[command(subcommand)]
    Acls(acls::Verb),
    /// Copy an existing tree onto a mount, in parallel, verified and resumable
    Import(tree::import::Args),
    /// Copy files and trees like `cp -r`, many files at a time
    Cp(tree::cp::Args),
    /// Remove files and trees like `rm -r`, many directories at a time
    Rm(tree::rm::Args),
    /// Fill this node's cache with a tree, ahead of a job
    Warm(tree::warm::Args),
    /// Run a whole cluster on this machine, and break it on purpose
    #[command(subcommand)]
    Dev(dev::Verb),
    /// Check that every name, link count, chunk and replica is as it should be
    Fsck(fsck::Args),
    /// Time a workload on any mounts, and check every answer
    Bench(Box<bench::Args>),
    /// Break a local cluster under load, and check what programs saw against each promise
    Check(baton_check::Args),
    /// Write the man pages and shell completions
    #[command(hide = true)]
    Manual(manual::Args),
    /// Run at boot and by `mount.baton`, so that no program can write beneath the mount point
    #[command(hide = true)]
    Seal(node::seal::Args),
    /// Started by `baton mirror`, to write the copy
    #[command(hide = true, name = baton_mirror::RECEIVE_COMMAND)]
    MirrorReceive(mirror::ReceiveArgs),
    /// Started by a node, to watch over its mount
    #[command(hide = true)]
    Supervise,
    /// Started by a node, to drop its mount's pages if it dies together with its supervisor
    #[command(hide = true, name = baton_fuse::SENTRY_COMMAND)]
    StandSentry,
    /// Started by a node, to make `syncfs` wait for its buffers
    #[command(hide = true, name = baton_fuse::HOLDER_COMMAND)]
    HoldBarriers,
    /// Started by a node, so that the machine is not suspended while its kernel caches attributes
    #[command(hide = true, name = baton_fuse::BRAKE_COMMAND)]
    DelaySuspends,
    /// Started by an NFS gateway, to keep its mount between two daemons
    #[command(hide = true, name = baton_fuse::KEEPER_COMMAND)]
    KeepExport { mountpoint: std::path::PathBuf },
}

fn main() -> ExitCode {
    logging::end_quietly_when_unread();
    let matches = typed::parse_arguments(help::grouped(Cli::command()));
    let Cli { command } = Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    if !matches!(command, Command::Node(_)) {
        node::signals::unblock();
    }
    let result = match command {
        Command::Doctor(args) => doctor::run(&args),
        Command::Init(args) => enrol::init(&args),
        Command::Invite(args) => enrol::invite(&args),
        Command::Join(args) => enrol::join(&args),
        Command::Node(args) => node::run(&args),
        Command::Reload(args) => node::control::run(&args),
        Command::Upgrade(verb) => upgrade::run(&verb),
        Command::Status(args) => status::run(&args),
        Command::Top(args) => top::run(&args),
        Command::Explain(args) => explain::run(&args),
        Command::Watch(args) => watch::watch(&args),
        Command::Audit(args) => watch::audit(&args),
        Command::Members(verb) => members::run(verb),
        Command::CarryOn(args) => carry_on::run(&args),
        Command::Recover(args) => recover::run(&args),
        Command::Readmit(args) => recover::readmit(&args),
        Command::Snapshot(verb) => snapshot::run(&verb),
        Command::Restore(args) => restore::run(&args),
        Command::Mirror(args) => mirror::run(&args),
        Command::MirrorReceive(args) => mirror::receive(&args),
        Command::Du(args) => du::run(&args),
        Command::Quota(verb) => quota::run(&verb),
        Command::Acls(verb) => acls::run(&verb),
        Command::Import(args) => tree::import::run(&args),
        Command::Cp(args) => tree::cp::run(&args),
        Command::Rm(args) => tree::rm::run(&args),
        Command::Warm(args) => tree::warm::run(&args),
        Command::Manual(args) => manual::write(Cli::command(), &args),
        Command::Dev(verb) => dev::run(verb),
        Command::Fsck(args) => fsck::run(&args),
        Command::Bench(args) => bench::run(*args),
        Command::Check(args) => baton_check::run(args),
        Command::Seal(args) => node::seal::run(&args),
        Command::Supervise => node::supervise(),
        Command::StandSentry => node::stand_sentry(),
        Command::HoldBarriers => node::hold_barriers(),
        Command::KeepExport { mountpoint } => node::keep_export(&mountpoint),
        Command::DelaySuspends => node::delay_suspends(),
    };
    result.unwrap_or_else(|error| {
        eprintln!("baton: {error:#}");
        ExitCode::FAILURE
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_command_has_an_example_in_its_help() {
        for command in Cli::command().get_subcommands().filter(|it| !it.is_hide_set()) {
            let help = command.get_after_help().map(ToString::to_string).unwrap_or_default();
            assert!(help.contains("Example"), "{}", command.get_name());
        }
    }
}
