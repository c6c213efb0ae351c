//! `baton recover`: says what the loss of some machines costs, and with `--yes` goes on without them.
//! `baton readmit` then lets the workstations in again.

use std::{fmt::Display, process::ExitCode, time::Duration};

use anyhow::{Result, ensure};
use baton_council::recover::{CouncilDamage, Damage, Recovery};
use baton_wire::{NodeId, admin::GetStatus, timing::LEASE};

use crate::admin::{Admin, Target};

/// How long it waits for the refounded shards, whose tables must first be copied to three disks.
const SERVICE_PATIENCE: Duration = Duration::from_secs(300);
/// A mount that has been refused asks again after a lease.
const REMOUNT_PATIENCE: Duration = LEASE.saturating_add(Duration::from_secs(5));
const POLL: Duration = Duration::from_millis(200);

/// What `status` says of a group that has no majority.
pub const ADVICE: &str = "If three of a group's five disks are gone for good, no write-off helps: \
                          stop those nodes, even if they have new disks, and run `baton recover --lost NODE...`.";

#[derive(clap::Args)]
#[command(after_help = "\
A shard, or the council, stops for good when three of its five disks are destroyed. This founds it anew
on what is left, which may lack its last changes. The lost nodes are removed and can never return, so
use it only when their disks cannot be brought back. It is safe to run again.

Examples:
  baton recover --lost 3 4 7          say what would be lost
  baton recover --lost 3 4 7 --yes
  baton readmit
  baton fsck --repair")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The nodes whose disks are gone. They must be stopped
    #[arg(long, required = true, value_name = "NODE", num_args = 1.., value_delimiter = ',')]
    lost: Vec<u32>,
    /// Really do it. Without this, only say what may be lost
    #[arg(long)]
    yes: bool,
}

#[derive(clap::Args)]
#[command(after_help = "\
A recovery that refounds the council shuts every workstation out, because the lost nodes may have been
the only ones to know that it was drained. Name those that you had drained, and remove each afterwards
with `baton drain NODE`. The others mount again by themselves. It is safe to run again.

Examples:
  baton readmit
  baton readmit --except 41 57")]
pub struct ReadmitArgs {
    #[command(flatten)]
    target: Target,
    /// The workstations that stay shut out
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',')]
    except: Vec<u32>,
}

pub fn readmit(args: &ReadmitArgs) -> Result<ExitCode> {
    let except = Vec::from_iter(args.except.iter().copied().map(NodeId));
    args.target.run(async |admin| {
        let admitted = recovery(&admin, &[]).readmit(&except).await?;
        if admitted.is_empty() {
            println!("No workstation is waiting to be let in.");
            return Ok(());
        }
        println!("Workstations {} have been let in.", list(&admitted));
        report_mounts(&admin, admitted).await
    })?;
    Ok(ExitCode::SUCCESS)
}

async fn report_mounts(admin: &Admin, mut absent: Vec<NodeId>) -> Result<()> {
    let host = admin.rpc.host();
    let deadline = host.now() + REMOUNT_PATIENCE;
    while !absent.is_empty() && host.now() < deadline {
        host.sleep(POLL).await;
        let rows = admin.ask(&GetStatus).await?.nodes;
        absent.retain(|node| !rows.iter().any(|row| row.node == *node && row.session.is_some()));
    }
    match absent.is_empty() {
        true => println!("They have all mounted again."),
        false => println!("Workstations {} have yet to mount, and may be off.", list(&absent)),
    }
    Ok(())
}

fn recovery<'a>(admin: &'a Admin, lost: &'a [NodeId]) -> Recovery<'a> {
    Recovery { rpc: &admin.rpc, council: &admin.council, seeds: &admin.seeds, lost }
}

pub fn run(args: &Args) -> Result<ExitCode> {
    let mut lost = Vec::from_iter(args.lost.iter().copied().map(NodeId));
    lost.sort();
    lost.dedup();
    args.target.run(async |admin| recover(&admin, &lost, args.yes).await)?;
    Ok(ExitCode::SUCCESS)
}

async fn recover(admin: &Admin, lost: &[NodeId], is_confirmed: bool) -> Result<()> {
    let recovery = recovery(admin, lost);
    let damage = recovery.assess().await?;
    if damage.is_none() {
        println!(
            "Nothing needs recovering: every group has a majority, and every trio a copy, without nodes {}. \
             `baton drain NODE` removes one that `baton status` still lists. After an earlier recovery, run \
             `baton fsck --repair`.",
            list(lost)
        );
        readmission(&damage).inspect(|step| println!("{step}"));
        return Ok(());
    }
    println!("What may be lost:");
    costs(&damage, lost).iter().for_each(|line| println!("  - {line}"));
    ensure!(is_confirmed, "nothing has been changed; to go ahead, add --yes");

    let shards = recovery.carry_out(&damage).await?;
    println!("Nodes {} have been removed.", list(lost));
    if !shards.is_empty() {
        println!("Shards {} have been refounded.", list(&shards));
    }
    let serving = async {
        while !admin.council.call(&GetStatus).await.ready {
            admin.rpc.host().sleep(POLL).await;
        }
    };
    ensure!(
        admin.rpc.host().timeout(SERVICE_PATIENCE, serving).await.is_ok(),
        "some shards have no leader yet; once `baton status` shows none such, run `baton fsck --repair`"
    );
    println!(
        "The cluster serves again. Run `baton fsck --repair` now: it lists the files affected."
    );
    readmission(&damage).inspect(|step| println!("{step}"));
    Ok(())
}

fn costs(damage: &Damage, lost: &[NodeId]) -> Vec<String> {
    let mut lines = vec![format!(
        "Nodes {} are removed for good, with all that is on their disks. Make sure that they are off: \
         if they are only cut off, their own mounts may go on with old data, and what those save is \
         not in the recovered tree.",
        list(lost)
    )];
    lines.extend(match damage.council {
        CouncilDamage::None => None,
        CouncilDamage::Waiting => Some("The council stops waiting for them, as with `baton carry-on`.".into()),
        CouncilDamage::Lost { behind: 0 } => {
            Some("The council is refounded on the latest map that a survivor has. That by itself loses no file.".into())
        }
        CouncilDamage::Lost { .. } => Some(
            "The council is refounded on a map that may lack its last changes. So every shard is \
             refounded too, and some files may give EIO until the stores have handed their chunks over."
                .into(),
        ),
    });
    if matches!(damage.council, CouncilDamage::Lost { .. }) {
        lines.push(format!(
            "The cluster goes on with nodes {}. If any other storage node has its disk, start it and run \
             this again: none of these knows of it, so what only it has would be lost.",
            list(&damage.survivors)
        ));
    }
    lines.extend(readmission(damage));
    let (gone, short): (Vec<_>, Vec<_>) =
        damage.shards.keys().copied().partition(|it| damage.shards[it] == 0);
    if !short.is_empty() {
        lines.push(format!(
            "Shards {} are refounded on their surviving replicas. Saved changes that only the lost nodes \
             had are undone, and cannot all be listed: those of the last moment, or since the survivors \
             were last in touch.",
            list(&short)
        ));
    }
    if !gone.is_empty() {
        lines.push(format!(
            "Shards {} have no replica left, and start empty. Their directories are LOST, with the files in them.",
            list(&gone)
        ));
    }
    if let (lost @ 1.., all) = damage.trios {
        lines.push(format!("{lost} of {all} trios have no copy left. Their chunks are LOST."));
        if !damage.silent.is_empty() {
            lines.push(format!(
                "Nodes {} do not answer, and may have some of those chunks. Start them before you restore \
                 or delete any file.",
                list(&damage.silent)
            ));
        }
    }
    if !damage.shards.is_empty() || matches!(damage.council, CouncilDamage::Lost { .. }) {
        lines
            .push("Every mount loses its locks and unsaved writes. Their programs get EIO.".into());
    }
    lines
}

fn readmission(Damage { held, drained, .. }: &Damage) -> Option<String> {
    let step = match drained.is_empty() {
        true => {
            "`baton readmit` lets them in; add `--except NODE...` for any that you had drained."
                .into()
        }
        false => format!(
            "Another mount says that some were. `baton readmit --except {}` lets the rest in; add any \
             others that you had drained.",
            list(drained)
        ),
    };
    let why = "since only the lost nodes may have known which were drained";
    (!held.is_empty()).then(|| {
        format!(
            "Workstations are shut out after the recovery ({} in all), {why}. {step}",
            held.len()
        )
    })
}

fn list(items: &[impl Display]) -> String {
    items.iter().map(ToString::to_string).collect::<Vec<_>>().join(" ")
}
