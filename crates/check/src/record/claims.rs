//! Programs that claim frames with lock files: several threads of every node, in one directory, at once.
//!
//! Each name is noted as the one file of an arena of its own, which keeps each search small.

use std::io;

use rustix::fs::{AtFlags, OFlags};

use super::names::{inode_of, note};
use super::site::{Site, Step};
use super::{Program, program};
use crate::clock::{SECOND, Time};
use crate::op::{Answer, Arena, Dir, NameOp, Op, Place};

const THREADS: usize = 3;
const ROUND: Time = 4 * SECOND;
const CLAIMS_PER_ROUND: u32 = 20;
/// For each node. About one claim in three then finds its name taken.
const NAMES: u32 = 40;
/// Above the lanes of the ordinary arenas.
const FIRST_LANE: u32 = 1000;
const PLACE: Place = Place(Dir::Fixed(0), Place::FILES[0]);

pub fn programs() -> Vec<Program> {
    (0..THREADS).map(|_| program(claim_some)).collect()
}

pub fn prepare(site: &mut Site) -> Step {
    site.prepare(&["claims".into()], &[])
}

fn claim_some(site: &mut Site) -> Step {
    site.sleep_until(site.now().next_multiple_of(ROUND));
    let period = site.now() / ROUND;
    site.prepare(&[format!("claims/{period}")], &[])?;
    for _ in 0..CLAIMS_PER_ROUND {
        if site.stopping() || site.now() / ROUND != period {
            break;
        }
        // Neighbouring threads often want the same name at the same moment.
        let names = if site.rng.u8(..4) == 0 { 2 } else { NAMES * site.nodes };
        let arena = Arena { hot: true, lane: FIRST_LANE + site.rng.u32(..names), period };
        call(site, arena, NameOp::Create(PLACE))?;
        match site.rng.u8(..8) {
            0 => call(site, arena, NameOp::Remove(PLACE))?,
            1 | 2 => call(site, arena, NameOp::Lookup(PLACE))?,
            _ => {}
        }
    }
    Ok(())
}

fn call(site: &Site, arena: Arena, op: NameOp) -> Step {
    let path = format!("claims/{}/{}", arena.period, arena.lane);
    note(site, arena, op, || -> io::Result<_> {
        Ok(match op {
            NameOp::Create(_) => {
                let made = site.open_file(&path, OFlags::CREATE | OFlags::EXCL | OFlags::WRONLY)?;
                inode_of(&made).map_or(Answer::Done, Answer::Inode)
            }
            NameOp::Remove(_) => {
                rustix::fs::unlinkat(&site.root, &path, AtFlags::empty())?;
                Answer::Done
            }
            _ => Answer::Inode(rustix::fs::statat(&site.root, &path, AtFlags::empty())?.st_ino),
        })
    })
}

/// The nodes share the rounds between them.
pub fn audit(site: &mut Site) -> Step {
    let rounds = site.act(Op::Prepare, || site.list("claims"))?;
    let periods = rounds.iter().flat_map(|name| name.parse::<u64>());
    for period in periods.filter(|period| period % u64::from(site.nodes) == u64::from(site.node)) {
        for lane in FIRST_LANE..FIRST_LANE + NAMES * site.nodes {
            call(site, Arena { hot: true, lane, period }, NameOp::Lookup(PLACE))?;
        }
    }
    Ok(())
}
