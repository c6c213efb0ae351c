//! Mutations from a fixed seed, for builds without coverage.

use std::panic::{AssertUnwindSafe, catch_unwind};

use fastrand::Rng;

const EDGES: [u64; 6] = [0xffff, 1 << 22, (1 << 32) - 1, (1 << 63) - 1, 1 << 63, u64::MAX];
const EDITS_MAX: usize = 4;

pub fn run(examples: &[Vec<u8>], rounds: usize, target: &mut dyn FnMut(&[u8])) {
    let mut rng = Rng::with_seed(0);
    let mutants = (0..rounds).map(|round| {
        let mut input = examples[round % examples.len()].clone();
        (0..rng.usize(1..=EDITS_MAX)).for_each(|_| edit(&mut input, &mut rng));
        input
    });
    for input in examples.iter().cloned().chain(mutants) {
        if catch_unwind(AssertUnwindSafe(|| target(&input))).is_err() {
            let path = std::env::temp_dir().join(format!("baton-fuzz-{:08x}", fastrand::u32(..)));
            std::fs::write(&path, &input).expect("the temporary directory is writable");
            panic!("to try that input again, set BATON_FUZZ_INPUT={}", path.display());
        }
    }
}

/// Small numbers are favoured because they are valid tags and lengths.
fn edit(input: &mut Vec<u8>, rng: &mut Rng) {
    let start = rng.usize(..=input.len());
    let (removed, inserted) = match rng.u8(..10) {
        0..4 => (1, vec![rng.u8(..4)]),
        4 | 5 => (1, vec![rng.u8(..)]),
        6 => (1, baton_wire::encode(&EDGES[rng.usize(..EDGES.len())])),
        7 => (0, vec![rng.u8(..20)]),
        8 => (rng.usize(..16), Vec::new()),
        _ => (0, input[start..input.len().min(start + rng.usize(..64))].to_vec()),
    };
    input.splice(start..input.len().min(start + removed), inserted);
}
