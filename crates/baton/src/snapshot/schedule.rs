//! `baton snapshot schedule`.

use std::time::Duration;

use anyhow::{Context, Result};
use baton_wire::snapshot::{Schedule, SetSchedule};
use jiff::SignedDuration;

use crate::admin::Target;

#[derive(clap::Args)]
#[command(after_help = "\
What is not given stays as it is. Lowering a count drops the scheduled snapshots beyond it at once.

Examples:
  baton snapshot schedule
  baton snapshot schedule --every 15m --recent 8 --daily 7
  baton snapshot schedule --off")]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The time between snapshots, such as 90s, 5m, 12h or 1d
    #[arg(long, value_name = "TIME", value_parser = baton_durations::time)]
    every: Option<Duration>,
    /// Keep the latest N
    #[arg(long, value_name = "N")]
    recent: Option<u16>,
    /// Also keep the first of each of the latest N hours
    #[arg(long, value_name = "N")]
    hourly: Option<u16>,
    /// Also keep the first of each of the latest N days, in UTC
    #[arg(long, value_name = "N")]
    daily: Option<u16>,
    /// Take no more, and keep those that there are until they are deleted
    #[arg(long, conflicts_with = "on")]
    off: bool,
    /// Undo --off
    #[arg(long)]
    on: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let Schedule { is_on, every, recent, hourly, daily } = args.target.run(async |admin| {
        let old = super::map(&admin).await?.schedule;
        let new = Schedule {
            is_on: args.on || old.is_on && !args.off,
            every: args.every.unwrap_or(old.every),
            recent: args.recent.unwrap_or(old.recent),
            hourly: args.hourly.unwrap_or(old.hourly),
            daily: args.daily.unwrap_or(old.daily),
        };
        if new != old {
            admin.ask(&SetSchedule(new)).await?.context("the schedule stays as it was")?;
        }
        Ok(new)
    })?;
    println!(
        "The schedule is {}: every {:#}, keeping {recent} recent, {hourly} hourly and {daily} daily.",
        if is_on { "on" } else { "off, until --on" },
        SignedDuration::try_from(every)?
    );
    Ok(())
}
