//! What a later release has written or sent is refused by name, and is never taken for damage.

use std::{cell::Cell, rc::Rc};

use baton_host::Packet;
use baton_wire::{Address, Call, Level, NodeId, Role, store::Ping};
use baton_world::Verdict;

use crate::script::{MINUTE, ROOT, SECOND, Stage, big, play_damaging, play_once};

const NODE: NodeId = NodeId(4);
const LATER: Level = Level(Level::NEWEST.0 + 1);
const SECTOR: usize = 512;
/// A frame of the log begins with the log's id, a checksum of the rest, a length and two numbers.
const HEADER: usize = 32;

/// Edits what each frame of a stopped node's log holds, and keeps the checksums good.
fn edit_frames(stage: &Stage, path: &str, edit: impl Fn(&mut [u8])) {
    let file = stage.world.disk(NODE).open(path, false).unwrap();
    let mut log = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut log, 0).unwrap();
    for start in (0..log.len()).step_by(SECTOR) {
        let len = u32::from_le_bytes(log[start + 12..][..4].try_into().unwrap()) as usize;
        let sum = |frame: &[u8]| crc32c::crc32c(&frame[12..]).to_le_bytes();
        if let Some(frame) = log.get_mut(start..start + HEADER + len)
            && len > 0
            && frame[8..12] == sum(frame)
        {
            edit(&mut frame[HEADER..]);
            let sum = sum(frame);
            frame[8..12].copy_from_slice(&sum);
        }
    }
    file.write_at(&log, 0).and_then(|()| file.sync()).unwrap();
}

/// Changes each mark in these bytes.
fn remark(bytes: &mut [u8], from: Level, to: Level) {
    let (from, to) = (from.encode(&()), to.encode(&()));
    for at in 0..bytes.len() {
        if bytes[at..].starts_with(&from) {
            bytes[at..][..to.len()].copy_from_slice(&to);
        }
    }
}

/// The node stops storing and keeps its files. Once they are as they were, it loses nothing.
fn is_refused_and_kept(words: &str, change: impl Fn(&Stage, Level, Level)) {
    play_damaging(async |stage| {
        stage.a.put(ROOT, &baton_sim::name("f"), 0, big(1)).await.unwrap();
        stage.world.kill(NODE);
        change(stage, Level::NEWEST, LATER);
        stage.start(NODE);
        stage.world.sleep(20 * SECOND).await;
        let stops = stage.stops();
        assert!(stops.iter().any(|(_, cause)| cause.contains(words)), "{stops:?}");
        let is_aside = |path: &str| path.starts_with("damaged") || path.starts_with("set-aside");
        assert!(!stage.world.files(NODE).iter().any(|(path, _)| is_aside(path)));

        stage.world.kill(NODE);
        change(stage, LATER, Level::NEWEST);
        stage.start(NODE);
        stage.heal_and_check(MINUTE).await.unwrap();
        assert_eq!(stage.map().await.nodes[&NODE].first_serial, 0);
    });
}

#[test]
fn a_log_file_of_a_later_format_is_refused_by_name_and_kept() {
    for path in ["shard/log", "council/log/log"] {
        is_refused_and_kept(&format!("is in format {LATER}"), |stage, from, to| {
            edit_frames(stage, path, |frame| remark(&mut frame[..2], from, to));
        });
    }
}

#[test]
fn log_entries_of_a_later_format_are_refused_by_name_and_kept() {
    for path in ["shard/log", "council/log/log"] {
        is_refused_and_kept(&format!("is in format {LATER}"), |stage, from, to| {
            edit_frames(stage, path, |frame| remark(&mut frame[2..], from, to));
        });
    }
}

#[test]
fn a_segment_of_a_later_format_is_refused_by_name_and_kept() {
    const PATH: &str = "store/segments/000000ff.v2";
    is_refused_and_kept("000000ff.v2 is in a format", |stage, _, to| match to {
        LATER => drop(stage.world.disk(NODE).open(PATH, true).unwrap()),
        _ => stage.world.disk(NODE).remove(PATH).unwrap(),
    });
}

#[test]
fn only_a_frame_of_a_level_that_is_spoken_is_answered() {
    play_once(0, async |stage| {
        let (host, replies) = (stage.operator().host(), Rc::new(Cell::new(0)));
        let (count, operator) = (replies.clone(), host.address());
        stage.world.set_filter(move |packet| {
            count.update(|count| count + usize::from(packet.to == operator));
            Verdict::Pass
        });
        for (level, expected) in [(Level::UNMARKED, 0), (LATER, 0), (Level::NEWEST, 1)] {
            let head = [&[0], &Ping::METHOD.to_le_bytes()[..], &[0; 8], &level.encode(&Ping)];
            let packet = Packet { head: head.concat().into(), ..Packet::default() };
            host.send(Address { node: NODE, role: Role::Store }, packet);
            stage.world.sleep(SECOND).await;
            assert_eq!(replies.get(), expected, "level {level}");
        }
    });
}
