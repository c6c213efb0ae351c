//! The search's shortcuts must never change a verdict, so compare it with trying every order.

use baton_check::linearize::{Model, Timed, Verdict, search};

#[derive(Clone, Copy, Debug)]
enum Op {
    Read(u8),
    Write(u8),
    Swap(u8, u8),
}

struct Register;

impl Model for Register {
    type State = u8;
    type Op = Op;

    fn step(&self, &value: &u8, op: &Op) -> Vec<u8> {
        match *op {
            Op::Read(seen) if seen == value => vec![value],
            Op::Swap(old, new) if old == value => vec![new],
            Op::Write(new) => vec![new],
            _ => Vec::new(),
        }
    }

    fn only_observes(&self, op: &Op) -> bool {
        matches!(op, Op::Read(_))
    }
}

/// The same register, which also tells the search that a write overwrites.
struct Overwritten;

impl Model for Overwritten {
    type State = u8;
    type Op = Op;

    fn step(&self, value: &u8, op: &Op) -> Vec<u8> {
        Register.step(value, op)
    }

    fn only_observes(&self, op: &Op) -> bool {
        Register.only_observes(op)
    }

    fn overwrites(&self, op: &Op) -> Option<u8> {
        if let Op::Write(new) = *op { Some(new) } else { None }
    }
}

fn some_order_fits(value: u8, left: &[&Timed<Op>]) -> bool {
    let Some(deadline) = left.iter().filter_map(|op| op.end).min() else { return true };
    (0..left.len()).filter(|&next| left[next].start <= deadline).any(|next| {
        let rest = [&left[..next], &left[next + 1..]].concat();
        Register.step(&value, &left[next].op).into_iter().any(|value| some_order_fits(value, &rest))
    })
}

fn random_op(rng: &mut fastrand::Rng) -> Timed<Op> {
    let (start, a, b) = (rng.u64(..12), rng.u8(..3), rng.u8(..3));
    let op = [Op::Read(a), Op::Write(a), Op::Swap(a, b)][rng.usize(..3)];
    Timed { start, end: (rng.u8(..4) > 0).then(|| start + rng.u64(..6)), op }
}

#[test]
fn agrees_with_trying_every_order() {
    let mut verdicts = [0; 2];
    for seed in 0..30_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let history: Vec<_> = (0..rng.usize(..9)).map(|_| random_op(&mut rng)).collect();
        let fits = some_order_fits(0, &history.iter().collect::<Vec<_>>());
        assert_eq!(
            search(&Register, 0, &history, usize::MAX) == Verdict::Linearizable,
            fits,
            "seed {seed}"
        );
        verdicts[usize::from(fits)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 5_000), "{verdicts:?}");
}

#[test]
fn finds_one_stale_read_at_the_end_of_a_long_history() {
    let value = |round: u64| (round % 200) as u8;
    let round = |n: u64| {
        [Op::Write(value(n)), Op::Read(value(n))].map(|op| Timed {
            start: 10 * n,
            end: Some(10 * n + 25),
            op,
        })
    };
    let mut history: Vec<_> = (0..20_000).flat_map(round).collect();
    assert_eq!(search(&Register, 0, &history, 1_000_000), Verdict::Linearizable);

    history.push(Timed { start: 300_000, end: Some(300_001), op: Op::Read(value(19_990)) });
    assert!(matches!(
        search(&Register, 0, &history, 1_000_000),
        Verdict::Violation { stuck: 40_000, .. }
    ));
    assert_eq!(search(&Register, 0, &history, 1_000), Verdict::Undecided);
}

#[test]
fn the_shortcuts_for_overwrites_change_no_verdict() {
    let mut verdicts = [0; 2];
    for seed in 0..60_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut history: Vec<_> = (0..rng.usize(..9)).map(|_| random_op(&mut rng)).collect();
        // Longer histories, with many lost writes, are too much for trying every order.
        let is_long = seed % 2 == 1;
        if is_long {
            for later in 0..rng.u64(4..16) {
                let Timed { start, end, op } = random_op(&mut rng);
                let is_lost = matches!(op, Op::Write(_)) && rng.bool();
                let end = end.filter(|_| !is_lost).map(|end| end + 3 * later);
                history.push(Timed { start: start + 3 * later, end, op });
            }
        }
        let fits = if is_long {
            search(&Register, 0, &history, usize::MAX) == Verdict::Linearizable
        } else {
            some_order_fits(0, &history.iter().collect::<Vec<_>>())
        };
        let verdict = search(&Overwritten, 0, &history, usize::MAX);
        assert_eq!(verdict == Verdict::Linearizable, fits, "seed {seed}");
        verdicts[usize::from(fits)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 10_000), "{verdicts:?}");
}

/// As after half an hour of faults. Each round also tempts the search to spend a lost write, since
/// the write that ends first took effect last.
#[test]
fn hundreds_of_lost_writes_do_not_swamp_the_search() {
    let lost = |n: u64| Timed { start: 0, end: None, op: Op::Write((n % 64) as u8) };
    let at = |start: u64, end: u64, op| Timed { start, end: Some(end), op };
    let round = |n: u64| {
        let (now, last, first) = (10 * n, (n % 64) as u8, ((n + 7) % 64) as u8);
        [
            at(now, now + 2, Op::Write(last)),
            at(now, now + 3, Op::Write(first)),
            at(now + 5, now + 6, Op::Read(last)),
        ]
    };
    let mut history: Vec<_> = (0..640).map(lost).chain((0..5_000).flat_map(round)).collect();
    // Ten lost writes of each value can explain ten returns to it, and not one more.
    let relapse = |n: u64| {
        let now = 50_000 + 10 * n;
        [at(now, now + 1, Op::Write(1)), at(now + 2, now + 3, Op::Read(0))]
    };
    history.extend((0..10).flat_map(relapse));
    assert_eq!(search(&Overwritten, 0, &history, 100_000), Verdict::Linearizable);

    history.extend(relapse(10));
    let verdict = search(&Overwritten, 0, &history, 100_000);
    assert!(matches!(verdict, Verdict::Violation { stuck, .. } if stuck == history.len() - 1));
}
