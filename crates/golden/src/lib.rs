//! Golden bytes: fails a test when the layout of a message or a stored type changes.
//!
//! A crate lists its types in a test named `golden_*`, and keeps their bytes in `golden/`, in a file
//! for each level. Each line is a sample: a type with the variants that it takes, a hash of its
//! fields, and its bytes. Together the samples take every variant of every enum that the types reach.
//!
//! `scripts/renew-golden` rewrites the files of a level that has not been released. The others never
//! change: today's types must still read and write each of their lines.

mod sampler;

use std::{
    collections::{BTreeSet, VecDeque},
    env, fs,
    path::{Path, PathBuf},
};

use baton_wire::Level;
use sampler::{Sampler, Trace};
use serde::{Serialize, de::DeserializeOwned};

/// The level of the last release. Raise it when making the next.
const RELEASED: Level = Level(9);

pub struct Type {
    name: String,
    sample: fn(Level, &mut Trace) -> Result<Vec<u8>, String>,
}

/// Lists types: stored ones, or casts.
#[macro_export]
macro_rules! types {
    ($($type:ty),* $(,)?) => { [$($crate::Type::of::<$type>(stringify!($type))),*] };
}

/// Lists calls, each with its reply.
#[macro_export]
macro_rules! calls {
    ($($call:ty),* $(,)?) => {[$(
        $crate::Type::of::<$call>(stringify!($call)),
        $crate::Type::of::<<$call as baton_wire::Call>::Reply>(concat!(stringify!($call), ".reply"))
    ),*]};
}

impl Type {
    pub fn of<T: Serialize + DeserializeOwned>(name: &str) -> Self {
        let sample = |level: Level, trace: &mut Trace| {
            let value = level.scope(|| T::deserialize(Sampler { trace, seed: 0 }));
            let bytes = level.encode(&value.map_err(|error| error.to_string())?);
            let again = Level::decode::<T>(&bytes).map_err(|error| error.to_string())?;
            assert_eq!(level.encode(&again), bytes, "what is written reads back");
            Ok(bytes)
        };
        Self { name: name.split_whitespace().collect(), sample }
    }

    /// A line of a file, and what was met in making it.
    fn line(&self, level: Level, path: Vec<String>) -> (String, Trace) {
        let label = [std::slice::from_ref(&self.name), &path].concat().join("/");
        let mut trace = Trace { path, ..Trace::default() };
        let bytes = (self.sample)(level, &mut trace).unwrap_or_else(|why| panic!("{label}: {why}"));
        let hex: String = bytes.iter().map(|byte| format!("{byte:02x}")).collect();
        (format!("{label} {:08x} {hex}", trace.layout as u32).trim_end().into(), trace)
    }
}

/// Makes up a value, which is the same each time.
pub fn sample<T: DeserializeOwned>() -> T {
    let trace = &mut Trace::default();
    Level::NEWEST.scope(|| T::deserialize(Sampler { trace, seed: 0 })).unwrap()
}

/// Checks the types that the calling crate stores. None of them may contain a message.
pub fn check_stored(types: impl IntoIterator<Item = Type>) {
    let structs = check("stored", Level::OLDEST, &Vec::from_iter(types));
    let mut stored_messages = declared_messages(&crate_dir().join("../wire/src"));
    stored_messages.extend(declared_messages(&crate_dir().join("src")));
    stored_messages.retain(|message| structs.contains(message.as_str()));
    assert!(stored_messages.is_empty(), "give {stored_messages:?} a stored type of its own");
}

/// Checks the messages that the calling crate declares. None of them may be left out.
pub fn check_messages(types: impl IntoIterator<Item = Type>) {
    let types = Vec::from_iter(types);
    let mut missing = declared_messages(&crate_dir().join("src"));
    missing.retain(|message| types.iter().all(|it| it.name.rsplit("::").next() != Some(message)));
    assert!(missing.is_empty(), "add {missing:?} to this test, and run scripts/renew-golden");
    check("messages", Level::OLDEST.max(Level::default()), &types);
}

/// Gives the names of the structs that the types contain.
fn check(kind: &str, oldest: Level, types: &[Type]) -> BTreeSet<&'static str> {
    let file = |level: Level| crate_dir().join(format!("golden/{kind}-{level}.txt"));
    let (lines, structs) = survey(Level::NEWEST, types);
    if Level::NEWEST > RELEASED && env::var_os("BATON_RENEW_GOLDEN").is_some() {
        fs::create_dir_all(crate_dir().join("golden")).unwrap();
        fs::write(file(Level::NEWEST), lines.join("\n") + "\n").unwrap();
    }
    for level in (oldest.0..Level::NEWEST.0).map(Level) {
        let text = fs::read_to_string(file(level)).unwrap();
        for frozen in text.lines() {
            let why = "disks and peers have this layout; see docs/formats.md";
            assert_eq!(remake(level, types, frozen), frozen, "{}: {why}", file(level).display());
        }
    }
    let text = fs::read_to_string(file(Level::NEWEST)).unwrap_or_default();
    let (kept, made) = (text.lines().collect(), lines.iter().map(String::as_str).collect());
    let changed = BTreeSet::<&str>::symmetric_difference(&kept, &made);
    let changed: BTreeSet<_> = changed.filter_map(|line| line.split(' ').next()).collect();
    assert!(changed.is_empty(), "if {changed:?} changed on purpose, run scripts/renew-golden");
    structs
}

/// Makes enough samples to take each variant once.
fn survey(level: Level, types: &[Type]) -> (Vec<String>, BTreeSet<&'static str>) {
    let (mut lines, mut structs, mut enums) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
    for root in types {
        let mut paths = VecDeque::from([Vec::new()]);
        while let Some(path) = paths.pop_front() {
            let (line, trace) = root.line(level, path);
            for (place, fork) in trace.forks.iter().enumerate().filter(|it| enums.insert(it.1.id)) {
                let before = trace.forks[..place].iter().map(|fork| fork.taken);
                let path_to = |variant| before.clone().chain([variant]).map(Into::into).collect();
                paths.extend(fork.variants[1..].iter().copied().map(path_to));
            }
            structs.extend(trace.structs);
            lines.push(line);
        }
    }
    (lines, structs)
}

/// What today's types make of the sample that this line names.
fn remake(level: Level, types: &[Type], line: &str) -> String {
    let mut label = line.split(' ').next().unwrap().split('/');
    let name = label.next().unwrap();
    let root = types.iter().find(|it| it.name == name);
    root.unwrap_or_else(|| panic!("{name} is gone")).line(level, label.map(Into::into).collect()).0
}

fn crate_dir() -> PathBuf {
    env::var_os("CARGO_MANIFEST_DIR").expect("cargo runs the tests").into()
}

/// The names in every `call!` and `cast!` under a directory.
pub fn declared_messages(path: &Path) -> Vec<String> {
    if let Ok(entries) = fs::read_dir(path) {
        return entries.flat_map(|entry| declared_messages(&entry.unwrap().path())).collect();
    }
    let source = fs::read_to_string(path).unwrap_or_default();
    let lines = source.lines().filter(|it| it.starts_with("call!(") || it.starts_with("cast!("));
    let declared = lines.filter_map(|line| line.split(" =>").next()?.rsplit(' ').next());
    declared.map(|name| name.trim_end_matches(");").into()).collect()
}

#[cfg(test)]
mod tests {
    use baton_wire::Since;
    use serde::Deserialize;

    use super::*;

    /// Whether the samples of one enum at level 5 still hold for another.
    macro_rules! survives {
        ($before:tt => $after:tt) => {{
            #[derive(Serialize, Deserialize)]
            enum Before $before
            #[derive(Serialize, Deserialize)]
            enum After $after
            let (lines, _) = survey(Level(5), &[Type::of::<Option<Before>>("T")]);
            let after = [Type::of::<Option<After>>("T")];
            lines.iter().all(|line| remake(Level(5), &after, line) == *line)
        }};
    }

    #[test]
    fn frozen_samples_allow_a_last_variant_and_a_later_field() {
        assert!(survives!({ A, B(u8) } => { A, B(u8), C }));
        assert!(survives!({ A { x: u8 } } => { A { #[serde(with = "Since::<6>")] y: u8, x: u8 } }));
    }

    #[test]
    fn frozen_samples_notice_any_other_change_of_layout() {
        assert!(!survives!({ A, B } => { A, C, B }));
        assert!(!survives!({ A, B { x: u8 } } => { A, B { x: u8, y: bool } }));
        assert!(!survives!({ A { x: bool, y: bool } } => { A { y: bool, x: bool } }));
        assert!(!survives!({ A(u64) } => { A(u32) }));
        assert!(!survives!({ A(Vec<Result<u8, u16>>) } => { A(Vec<Result<u8, i32>>) }));
    }
}
