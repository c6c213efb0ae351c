//! Exhaustive small models of the protocols that are hardest to get right by thinking.
//!
//! The simulator samples runs of the real code; these visit every state of an abstraction of it.
//! Each model names the rules that it rests on, and its tests drop them one at a time to show that
//! each is needed and that the model can fail. Before you take a shortcut in the real protocol,
//! take it here: `cargo test -p baton-models -- --nocapture` prints a way to go wrong.

pub mod fences;
pub mod handover;
pub mod lifetimes;
pub mod pages;
pub mod probation;
pub mod rename;
pub mod snapshot;
pub mod tokens;

use std::{fmt::Debug, hash::Hash};

use stateright::{Checker, Expectation, Model};

const THREADS: usize = 4;

/// Makes a step possible only under this condition.
fn when(condition: bool) -> Option<()> {
    condition.then_some(())
}

/// Visits every state. Panics if a promise is broken, or if something that should be possible
/// never happens, which would make the promises empty.
pub fn verify<M>(model: M)
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let checker = model.checker().threads(THREADS).spawn_bfs().join();
    checker.assert_properties();
    println!("{} states", checker.unique_state_count());
}

/// Finds a short run that breaks a promise, prints it, and gives that promise's name.
pub fn refute<M>(model: M) -> Option<&'static str>
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Debug + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq + Send + Sync,
{
    let properties = model.properties();
    let checker = model.checker().finish_when(stateright::HasDiscoveries::AnyFailures);
    let checker = checker.spawn_bfs().join();
    let mut promises = properties.iter().filter(|it| it.expectation == Expectation::Always);
    promises.find_map(|promise| {
        let run = checker.discovery(promise.name)?.into_actions();
        println!("\"{}\" is broken by {run:?}", promise.name);
        Some(promise.name)
    })
}
