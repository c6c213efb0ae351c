//! Runs a test on mangled input.
//!
//! A fuzz target is an ordinary test whose name starts with `fuzz_`, beside the decoder that it
//! tries. It makes its examples with the real encoder, so no stored corpus can go out of date.
//! In `cargo test` it gets the same few blind mutations every time. `scripts/fuzz` builds it with
//! `--cfg fuzzing`, and then libFuzzer chooses the inputs by the coverage that they reach.

mod blind;
#[cfg(fuzzing)]
mod guided;

use baton_wire::{Level, decode, encode};
use serde::{Serialize, de::DeserializeOwned};

/// Stands between the parts of an input. Unlike a length, it survives an insertion before it.
const MARK: [u8; 4] = [0xfe, 0xed, 0xfa, 0xce];

/// Tries the target on the examples, and on mutations of them: `rounds` of them, unless libFuzzer
/// is in charge. If `BATON_FUZZ_INPUT` names a file, only that is tried.
pub fn fuzz(examples: &[Vec<u8>], rounds: usize, mut target: impl FnMut(&[u8])) {
    if let Some(path) = std::env::var_os("BATON_FUZZ_INPUT") {
        return target(&std::fs::read(path).expect("BATON_FUZZ_INPUT names a file"));
    }
    #[cfg(fuzzing)]
    guided::run(examples, &mut target);
    blind::run(examples, rounds, &mut target);
}

/// Makes one input of several parts.
pub fn join(parts: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    parts.into_iter().collect::<Vec<_>>().join(&MARK[..])
}

/// Undoes [`join`].
pub fn parts(input: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Some(input);
    std::iter::from_fn(move || {
        let bytes = rest.take()?;
        let Some(end) = bytes.windows(MARK.len()).position(|window| window == MARK) else {
            return Some(bytes);
        };
        rest = Some(&bytes[end + MARK.len()..]);
        Some(&bytes[..end])
    })
}

/// Decodes a value, and checks that writing it down again changes nothing.
pub fn value<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value = decode(bytes).ok()?;
    let written = encode(&value);
    assert_eq!(encode(&decode::<T>(&written).expect("what we write, we can read")), written);
    Some(value)
}

/// The same at the level that the bytes name, which is mostly the one that had no mark.
pub fn marked_value<T: Serialize + DeserializeOwned>(bytes: &[u8]) {
    if let (Ok((level, _)), Ok(value)) = (Level::split(bytes), Level::decode::<T>(bytes)) {
        let written = level.encode(&value);
        let again = Level::decode::<T>(&written).expect("what we write, we can read");
        assert_eq!(level.encode(&again), written);
    }
}

/// Tries [`value`] and [`marked_value`] with each of these types.
#[macro_export]
macro_rules! values {
    ($bytes:expr => $($type:ty),+ $(,)?) => {$(
        $crate::value::<$type>($bytes);
        $crate::marked_value::<$type>($bytes);
    )+};
}

/// Tries [`value`] with each of these calls, and with its reply.
#[macro_export]
macro_rules! calls {
    ($bytes:expr => $($call:ty),+ $(,)?) => {
        $($crate::values!($bytes => $call, <$call as baton_wire::Call>::Reply);)+
    };
}

/// An example that decodes as almost any type: zero is a valid number, length and tag.
pub fn zeros() -> Vec<u8> {
    vec![0; 64]
}
