//! Scenarios: which faults strike which nodes, and for how long.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::operator;
use crate::episode::{Fault, TOLERATED};

/// A slow disk's last stall outlasts a lease.
pub const LONG_STALL: Duration = Duration::from_secs(13);
/// A death outlasts the promised 30 s, so that only a takeover can end the others' wait in time.
const DEATH: u64 = 33;
/// Longer than a call waits for a node that it cannot reach.
const PAST_PATIENCE: u64 = 20;
/// Longer than the cluster waits before it replaces a node's copies.
const PAST_REPLACEMENT: u64 = 90;
const STALL: u64 = 15;
pub const BLINK: u64 = 5;
pub const BRIEFLY: u64 = 2;
/// The quiet time before, between and after the blows.
pub const CALM: Duration = Duration::from_secs(5);

#[derive(clap::ValueEnum, Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    /// No fault at all.
    Calm,
    KillOne,
    KillTwo,
    IsolateOne,
    /// Two nodes are cut off together, and still reach each other.
    IsolateTwo,
    /// A node hears nothing, and later is not heard.
    OneWay,
    /// One link is cut, then another in one direction. No call may fail.
    CutLink,
    /// Only one node reaches both halves of the cluster. No lease may be lost.
    Split,
    /// Links are cut at random for longer than calls wait. Any may fail, but none may be wrong.
    Tangle,
    /// Programs are killed while they write, hold locks and wait for them. The others may not notice.
    Cancel,
    /// A node's link comes and goes every few seconds. No call may fail.
    Flap,
    /// A daemon stops for longer than its lease while its programs run on.
    Pause,
    /// A node with 20,000 dirty files pauses for 15 s while the others rewrite them.
    StalledHolder,
    /// The same for 5 s, which must cost it no error.
    BlinkingHolder,
    /// Two nodes lose their disks at once.
    Wipe,
    /// The same, and then two others as soon as `fsck` says that the first loss is repaired.
    WipeTwice,
    /// Two nodes come back with older copies of their disks.
    RollBack,
    /// A majority is killed, and later every node.
    Blackout,
    /// One node, two, and then all lose power and unsynced writes. Two of those return empty.
    PowerCut,
    /// A disk stalls again and again. No call may fail.
    SlowDisk,
    /// A disk hangs, and once that has been noticed another node is killed.
    HungDisk,
    /// Another program fills a disk, and later frees it. No call may fail.
    FullDisk,
    /// A daemon crashes again and again, soon after each start.
    CrashLoop,
    /// One disk fails its syncs, and another's log is corrupt. The first is replaced; the second must heal.
    BadDisks,
    /// Parts of two nodes' files go back by `--seconds`. Both must heal.
    LostWrites,
    /// Three nodes in turn are restarted after a failed sync, and then lose their page caches.
    FailedSyncs,
    /// Each daemon in turn is reloaded or restarted, which may cost no error. Some meet another's death.
    Upgrade,
    /// A node is dead for long enough to be replaced, and returns. Then two others are killed.
    LongDeath,
    /// A mount is evicted, two nodes join, a live and a dead node are drained, and two are killed.
    Resize,
    /// An operator carries on, sets aside, drains, adds and reloads, beside failures. Whenever `status`
    /// says that any two nodes may fail, the next blow comes.
    Operate,
    /// Other programs keep every core busy.
    Saturate,
    /// A daemon gets so little of a CPU that it is set aside. No call may fail.
    Starve,
    /// A node is killed and declared dead, and returns while its copies are being replaced.
    KnownDeath,
    /// Faults of every kind and length, one after another.
    Random,
    /// Pairs of faults, the second striking while the cluster deals with the first.
    Overlap,
    /// Every fault that needs no new node, at random, on one cluster. Give it half an hour.
    Soak,
}

#[derive(Clone, Debug)]
pub struct Blow {
    pub fault: Fault,
    pub victims: Vec<u32>,
    pub length: Duration,
    /// The victim holds 20,000 dirty files, and the others rewrite them.
    pub hoard: bool,
    /// Copy the victims' disks while they are down, for a later roll-back.
    pub copy_disks: bool,
    /// These come back from a power cut with empty disks.
    pub wiped: Vec<u32>,
    pub timing: Timing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Timing {
    AfterCalm,
    AfterRepair,
    /// This much later than after the usual calm.
    After(Duration),
    /// As soon as `status` says that any two nodes may fail.
    OnceSafe,
    /// This long after the previous blow has begun.
    Into(Duration),
}

impl Blow {
    pub fn new(fault: Fault, victims: &[u32], seconds: u64) -> Self {
        Self {
            fault,
            victims: victims.into(),
            length: Duration::from_secs(seconds),
            hoard: false,
            copy_disks: false,
            wiped: Vec::new(),
            timing: Timing::AfterCalm,
        }
    }
}

impl Scenario {
    pub fn spares(self) -> u32 {
        match self {
            Self::Resize | Self::LongDeath => 2,
            Self::Operate => 1,
            _ => 0,
        }
    }

    pub fn needs_disks(self) -> bool {
        matches!(
            self,
            Self::PowerCut
                | Self::SlowDisk
                | Self::HungDisk
                | Self::FullDisk
                | Self::BadDisks
                | Self::FailedSyncs
                | Self::Soak
        )
    }

    /// `targets` is every node, the most wanted victim first. Only a blackout strikes the last.
    pub fn plan(self, targets: &[u32], seconds: u64, rng: &mut fastrand::Rng) -> Vec<Blow> {
        let (one, two) = (&targets[..1], &targets[..TOLERATED]);
        let first_spare = targets.len() as u32;
        match self {
            Self::Calm => Vec::new(),
            Self::KillOne => vec![Blow::new(Fault::Kill, one, DEATH)],
            Self::KillTwo => vec![Blow::new(Fault::Kill, two, DEATH)],
            Self::IsolateOne => vec![Blow::new(Fault::Isolate, one, DEATH)],
            Self::IsolateTwo => vec![Blow::new(Fault::Isolate, two, DEATH)],
            Self::OneWay => {
                vec![Blow::new(Fault::Deafen, one, STALL), Blow::new(Fault::Mute, &two[1..], STALL)]
            }
            Self::CutLink => vec![
                Blow::new(Fault::Sever, two, PAST_PATIENCE),
                Blow::new(Fault::SeverOneWay, &[targets[2], targets[0]], PAST_PATIENCE),
            ],
            Self::Split => {
                vec![Blow::new(Fault::Split, &targets[..targets.len() - 1], PAST_PATIENCE)]
            }
            Self::Tangle => (0..seconds.div_ceil(PAST_PATIENCE + CALM.as_secs()))
                .map(|_| Blow::new(Fault::Tangle, targets, rng.u64(STALL..=PAST_PATIENCE + BLINK)))
                .collect(),
            Self::Cancel => (0..seconds.div_ceil(CALM.as_secs()))
                .map(|_| Blow::new(Fault::Cancel, two, 0))
                .collect(),
            Self::Flap => vec![Blow::new(Fault::Flap, one, DEATH)],
            Self::Pause => vec![Blow::new(Fault::Pause, one, DEATH)],
            Self::StalledHolder => {
                vec![Blow { hoard: true, ..Blow::new(Fault::Pause, one, STALL) }]
            }
            Self::BlinkingHolder => {
                vec![Blow { hoard: true, ..Blow::new(Fault::Blink, one, BLINK) }]
            }
            Self::Wipe => vec![Blow::new(Fault::Wipe, two, BRIEFLY)],
            Self::WipeTwice => {
                let second = Blow::new(Fault::Wipe, &targets[TOLERATED..2 * TOLERATED], BRIEFLY);
                vec![
                    Blow::new(Fault::Wipe, two, BRIEFLY),
                    Blow { timing: Timing::AfterRepair, ..second },
                ]
            }
            Self::Overlap => overlap(targets, Duration::from_secs(seconds), rng),
            Self::RollBack => roll_back(two),
            Self::Blackout => vec![
                Blow::new(Fault::Kill, &targets[..targets.len() - TOLERATED], STALL),
                Blow::new(Fault::Kill, targets, BRIEFLY),
            ],
            Self::PowerCut => vec![
                Blow::new(Fault::PowerCut, one, BRIEFLY),
                Blow::new(Fault::PowerCut, &targets[1..=TOLERATED], BRIEFLY),
                Blow::new(Fault::PowerCut, targets, BRIEFLY),
                Blow { wiped: two.into(), ..Blow::new(Fault::PowerCut, targets, BRIEFLY) },
            ],
            Self::SlowDisk => vec![Blow::new(Fault::SlowDisk, one, STALL + LONG_STALL.as_secs())],
            Self::HungDisk => vec![
                Blow::new(Fault::HangDisk, one, DEATH),
                Blow {
                    timing: Timing::Into(LONG_STALL),
                    ..Blow::new(Fault::Kill, &two[1..], STALL)
                },
            ],
            Self::FullDisk => vec![Blow::new(Fault::FillDisk, one, PAST_PATIENCE)],
            Self::CrashLoop => {
                vec![Blow::new(Fault::Crash, one, 0); seconds.div_ceil(CALM.as_secs()) as usize]
            }
            Self::BadDisks => vec![
                Blow::new(Fault::BreakDisk, one, STALL),
                Blow::new(Fault::Corrupt, &two[1..], 0),
                Blow::new(Fault::Wipe, one, BRIEFLY),
            ],
            Self::LostWrites => vec![
                Blow { copy_disks: true, ..Blow::new(Fault::Kill, two, 0) },
                Blow {
                    timing: Timing::After(Duration::from_secs(seconds)),
                    ..Blow::new(Fault::LoseWrites, two, 0)
                },
            ],
            Self::FailedSyncs => targets[..=TOLERATED]
                .iter()
                .map(|&it| Blow::new(Fault::FailSync, &[it], 0))
                .collect(),
            Self::Upgrade => upgrade(targets, Duration::from_secs(seconds), rng),
            Self::LongDeath => vec![
                Blow::new(Fault::Kill, one, PAST_REPLACEMENT),
                Blow::new(Fault::Kill, &targets[1..=TOLERATED], STALL),
            ],
            Self::Resize => vec![
                Blow::new(Fault::Evict, one, BRIEFLY),
                Blow::new(Fault::Grow, &[], 0),
                Blow::new(Fault::Drain, &[first_spare], 0),
                Blow::new(Fault::DrainDead, &[first_spare + 1], 0),
                Blow::new(Fault::Kill, two, BRIEFLY),
            ],
            Self::Operate => operator::plan(targets, rng),
            Self::Saturate => vec![Blow::new(Fault::Saturate, &[], seconds)],
            Self::Starve => vec![Blow::new(Fault::Starve, one, PAST_PATIENCE)],
            Self::KnownDeath => vec![Blow::new(Fault::KnownDeath, one, STALL)],
            Self::Random => random(targets, Duration::from_secs(seconds), rng),
            Self::Soak => soak(targets, Duration::from_secs(seconds), rng),
        }
    }
}

/// The second blow often comes during the elections, or just as the first victim's lease runs out.
fn overlap(targets: &[u32], length: Duration, rng: &mut fastrand::Rng) -> Vec<Blow> {
    let (mut plan, mut pool) = (Vec::new(), targets[..targets.len() - 1].to_vec());
    for _ in 0..length.div_duration_f64(Duration::from_secs(STALL) + CALM).ceil() as u64 {
        let mut strike = |victim: u32, seconds| {
            let fault = [Fault::Kill, Fault::Isolate, Fault::Pause][rng.usize(..3)];
            Blow::new(fault, &[victim], rng.u64(seconds))
        };
        let (first, second) = (strike(pool[0], 11..=STALL), strike(pool[1], 1..=STALL));
        let delay = Duration::from_millis(if rng.bool() {
            rng.u64(..3_000)
        } else {
            rng.u64(8_000..11_000)
        });
        plan.extend([first, Blow { timing: Timing::Into(delay), ..second }]);
        rng.shuffle(&mut pool);
    }
    plan
}

/// Only the first two targets ever die, so that the rest must keep their leases from start to end.
fn upgrade(targets: &[u32], length: Duration, rng: &mut fastrand::Rng) -> Vec<Blow> {
    let mut plan = Vec::new();
    let turns = (length.div_duration_f64(CALM) as usize).max(targets.len());
    for (turn, &node) in targets.iter().cycle().take(turns).enumerate() {
        let renewal =
            Blow::new(if rng.bool() { Fault::Reload } else { Fault::Restart }, &[node], 0);
        if turn % targets.len() == TOLERATED {
            let death = [Fault::Kill, Fault::Crash, Fault::Isolate, Fault::Stop][rng.usize(..4)];
            let delay = Duration::from_millis(rng.u64(..3_000));
            plan.push(Blow::new(
                death,
                &[targets[rng.usize(..TOLERATED)]],
                rng.u64(BRIEFLY..=STALL),
            ));
            plan.push(Blow { timing: Timing::Into(delay), ..renewal });
        } else {
            plan.push(renewal);
        }
    }
    plan
}

fn roll_back(victims: &[u32]) -> Vec<Blow> {
    vec![
        Blow { copy_disks: true, ..Blow::new(Fault::Kill, victims, 0) },
        Blow::new(Fault::RollBack, victims, BRIEFLY),
    ]
}

/// Lengths fall on both sides of the cache window and of the lease. Disks are lost only in the last
/// blow, since a further fault before the rebuild would be more than the cluster promises to survive.
fn random(targets: &[u32], length: Duration, rng: &mut fastrand::Rng) -> Vec<Blow> {
    let some_victims = |rng: &mut fastrand::Rng| {
        let mut pool = targets[..targets.len() - 1].to_vec();
        rng.shuffle(&mut pool);
        pool[..rng.usize(1..=TOLERATED)].to_vec()
    };
    let mut plan: Vec<Blow> = Vec::new();
    while plan.iter().map(|blow| blow.length + CALM).sum::<Duration>() < length {
        let (victims, seconds) = (some_victims(rng), rng.u64(0..=STALL));
        plan.push(match rng.u8(..13) {
            0..3 => Blow::new(Fault::Kill, &victims, seconds),
            3..7 => Blow::new(Fault::Isolate, &victims, seconds + 1),
            7..10 => Blow::new(Fault::Pause, &victims, rng.u64(BLINK + 1..=STALL)),
            10..12 => Blow::new(Fault::Blink, &victims[..1], rng.u64(1..=BLINK)),
            _ => Blow::new(Fault::Kill, targets, BRIEFLY),
        });
    }
    match rng.u8(..3) {
        0 => plan.push(Blow::new(Fault::Wipe, &some_victims(rng), BRIEFLY)),
        1 => plan.extend(roll_back(&some_victims(rng))),
        _ => {}
    }
    plan
}

/// Deals from a shuffled deck, so that a run of ten minutes meets every kind of fault.
fn soak(targets: &[u32], length: Duration, rng: &mut fastrand::Rng) -> Vec<Blow> {
    let (mut plan, mut deck) = (Vec::<Blow>::new(), Vec::new());
    let loses_disk =
        |blow: &Blow| matches!(blow.fault, Fault::Wipe | Fault::RollBack) || !blow.wiped.is_empty();
    let span = |blow: &Blow| match blow.timing {
        Timing::Into(_) => Duration::ZERO,
        _ => blow.length + CALM,
    };
    while plan.iter().map(span).sum::<Duration>() < length {
        if deck.is_empty() {
            deck = every_kind(targets, rng);
            rng.shuffle(&mut deck);
        }
        let mut blows = deck.pop().unwrap_or_default();
        // Any fault before a lost disk is rebuilt could be a third.
        if plan.last().is_some_and(loses_disk) {
            blows[0].timing = Timing::AfterRepair;
        }
        plan.extend(blows);
    }
    plan
}

/// Each item is one blow, or a few that belong together.
fn every_kind(targets: &[u32], rng: &mut fastrand::Rng) -> Vec<Vec<Blow>> {
    use Fault::*;
    let all_but_one = targets.len() - 1;
    let mut blow = |fault, victims: RangeInclusive<usize>, seconds: RangeInclusive<u64>| {
        let mut pool = targets[..all_but_one].to_vec();
        rng.shuffle(&mut pool);
        Blow::new(fault, &pool[..rng.usize(victims)], rng.u64(seconds))
    };
    let (one, some, two) = (|| 1..=1, || 1..=TOLERATED, || TOLERATED..=TOLERATED);
    let (any_time, stall) = (|| 1..=PAST_PATIENCE, LONG_STALL.as_secs());
    let wiped = blow(Wipe, two(), 0..=0).victims;
    let rolled_back = blow(RollBack, some(), 0..=0).victims;
    let alone = [
        blow(Kill, some(), 0..=STALL),
        blow(PowerCut, one(), 0..=STALL),
        blow(PowerCut, two(), 0..=STALL),
        Blow::new(PowerCut, targets, BRIEFLY),
        Blow { wiped, ..Blow::new(PowerCut, targets, BRIEFLY) },
        blow(Crash, one(), 0..=STALL),
        blow(Stop, some(), 0..=BLINK),
        blow(Isolate, one(), any_time()),
        blow(Isolate, two(), any_time()),
        blow(Deafen, one(), any_time()),
        blow(Mute, one(), any_time()),
        blow(Sever, two(), any_time()),
        blow(SeverOneWay, two(), any_time()),
        blow(Split, all_but_one..=all_but_one, any_time()),
        Blow::new(Tangle, targets, PAST_PATIENCE),
        blow(Flap, one(), BLINK..=STALL),
        blow(Pause, some(), BLINK + 1..=STALL),
        blow(Blink, one(), 1..=BLINK),
        blow(Cancel, some(), 0..=0),
        blow(Reload, one(), 0..=0),
        blow(Restart, one(), 0..=0),
        blow(Evict, one(), BRIEFLY..=BRIEFLY),
        blow(SlowDisk, one(), stall..=stall + BLINK),
        blow(Wipe, some(), BRIEFLY..=BRIEFLY),
    ];
    let mut pool = targets[..all_but_one].to_vec();
    rng.shuffle(&mut pool);
    pool.push(targets[all_but_one]);
    let together = [overlap(&pool, CALM, rng), roll_back(&rolled_back)];
    alone.into_iter().map(|blow| vec![blow]).chain(together).collect()
}
