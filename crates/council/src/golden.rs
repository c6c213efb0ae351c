//! The layout of what the council and an agent store, and of what agents say.

use baton_golden::{calls, check_messages, check_stored, types};

use crate::{
    Founder,
    agent::{identity::Identity, stored_map::StoredMap},
    messages::{CheckIn, Disclaim, Forward, ForwardAll, Register, Report, Round, Vouch},
    recover::messages::{AdoptCharter, GetLife, GiveUp, Inquest, Outlived, RefoundShards},
    state::{Charter, Command, Row},
};

#[test]
fn golden_council_entries_rows_and_files() {
    check_stored(types![Command, Row, Identity, Vec<Founder>, Charter, StoredMap]);
}

#[test]
fn golden_messages_of_agents() {
    let calls = calls![
        CheckIn,
        Disclaim,
        Register,
        Report,
        Vouch,
        Forward,
        ForwardAll,
        GiveUp,
        RefoundShards,
        Inquest,
        GetLife,
        AdoptCharter,
        Round
    ];
    check_messages(calls.into_iter().chain(types![Outlived]));
}
