//! The cluster's level, and the rows that a replica reads back.

use baton_wire::{
    Life, OtherFormat, ProjectId,
    council::Joined,
    map::{NodeInfo, Quota, SessionInfo, Snapshot},
};

use super::*;
use crate::messages::Unwelcome;

const NEXT: Level = Level(Level::NEWEST.0 + 1);
const STORE: NodeId = NodeId(0);
const WORKSTATION: NodeId = NodeId(1);

fn registration(count: u64, level: Level) -> Registration {
    let (stamp, endpoint, rack) = (Stamp { disk: 1, count }, String::new(), String::new());
    Registration { recorded: None, stamp, endpoint, rack, capacity: 0, level }
}

fn arrival(after: u32, level: Level) -> Arrival {
    Arrival { after, nonce: after.into(), endpoint: String::new(), level }
}

#[test]
fn the_level_rises_only_once_every_node_speaks_it_and_then_shuts_older_releases_out() {
    let (council, table) = (Council::default(), Table::in_memory());
    council.apply(&table, 0, Command::RaiseLevel(Level::NEWEST)).unwrap();
    let raise_after = |command| {
        council.apply(&table, 0, command).unwrap();
        council.apply(&table, 0, Command::RaiseLevel(NEXT)).unwrap();
        council.state().map().level
    };
    assert_eq!(raise_after(Command::Join(WORKSTATION, arrival(0, Level::NEWEST))), Level::NEWEST);
    assert_eq!(raise_after(Command::Register(STORE, registration(1, NEXT))), Level::NEWEST);
    // One goes back as the other goes on.
    let back = Command::Register(STORE, registration(2, Level::NEWEST));
    assert_eq!(raise_after(back), Level::NEWEST);
    assert_eq!(raise_after(Command::Join(WORKSTATION, arrival(1, NEXT))), Level::NEWEST);
    assert_eq!(raise_after(Command::Register(STORE, registration(3, NEXT))), NEXT);

    let (state, format) = (State::load(&table).unwrap(), OtherFormat(NEXT.0.into()));
    let answer = state.answer_register(STORE, &registration(4, Level::NEWEST));
    assert_eq!(answer, Some(Err(Unwelcome::Outdated(format))));
    let answer = state.answer_join(WORKSTATION, &arrival(2, Level::NEWEST));
    assert!(matches!(answer, Some(Joined::Outdated(named)) if named == format));
}

#[test]
fn the_map_reads_back_from_its_rows_after_changes_that_remove_things() {
    let (mut state, table) = (State::default(), Table::in_memory());
    let (name, taken) = ("nightly".to_owned(), Default::default());
    let snapshot = Snapshot { name, taken, is_scheduled: true, is_suspect: false, steady: None };
    let quota = Quota { bytes: Some(1), files: None, is_exceeded: false, top: Default::default() };
    for change in [
        MapChange::Node(WORKSTATION, NodeInfo::default()),
        MapChange::Session(WORKSTATION, SessionInfo { expiry: 1, ..SessionInfo::default() }),
        MapChange::Forget(WORKSTATION),
        MapChange::Snapshot(2, Some(snapshot.clone())),
        MapChange::Snapshot(1 << 40, Some(snapshot)),
        MapChange::Snapshot(1 << 40, None),
        MapChange::Quota(ProjectId(1), Some(quota)),
        MapChange::Quota(ProjectId(1), None),
        MapChange::Life(Life(1)),
        MapChange::Window(Some(Default::default())),
    ] {
        let mut writer = Writer::new(&mut state, &table);
        writer.change(change);
        writer.finish();
        assert_eq!(State::load(&table).unwrap().map(), state.map());
    }
    assert_eq!((state.map().expiry, state.map().snapshots.len()), (1 << 40, 1));
}

#[test]
fn a_day_of_transient_mounts_leaves_no_row_and_uses_no_placement_version() {
    const AT_ONCE: u32 = 3;
    let (council, table) = (Council::default(), Table::in_memory());
    let apply = |command| council.apply(&table, 0, command).unwrap();
    let number = |second| NodeId(baton_wire::transient::NUMBERS.start.0 + second);
    let size = || {
        let (state, rows) = (council.state(), table.range(b"", &[u8::MAX], usize::MAX).len());
        assert_eq!(State::load(&table).unwrap().map(), state.map());
        (rows, state.nonces.len(), state.revoked_at.len(), state.map().placement_version())
    };
    apply(Command::RaiseLevel(Level::NEWEST));
    let mut early = None;
    for second in 0..86_400 {
        let admit = Command::Admit {
            endpoint: String::new(),
            limits: Limits::default(),
            nonce: u64::MAX - u64::from(second),
        };
        [admit.clone(), admit].into_iter().for_each(apply);
        apply(Command::Join(number(second), arrival(0, Level::NEWEST)));
        // The first stays throughout.
        if second > AT_ONCE {
            let session = SessionId { node: number(second - AT_ONCE), incarnation: 1 };
            let settle = Command::SettleExpiry((second - AT_ONCE).into());
            for command in [Command::Revoke(session), Command::Expire(vec![session]), settle] {
                assert!(!council.state().map().has_forgotten(session.node));
                apply(command);
                apply(Command::Forget(vec![session.node]));
            }
        }
        early = early.or_else(|| (second == 10).then(size));
    }
    assert_eq!(Some(size()), early);

    apply(Command::Invite(number(1), String::new()));
    apply(Command::Join(number(1), arrival(0, Level::NEWEST)));
    let state = council.state();
    assert!(matches!(
        state.answer_join(number(1), &arrival(0, Level::NEWEST)),
        Some(Joined::Removed)
    ));
    assert!(state.is_live(SessionId { node: number(0), incarnation: 1 }));
}
