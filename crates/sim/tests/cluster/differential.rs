//! One client's answers against small in-memory models, under generated operations.

use baton_sim::{Cluster, Job, Mount, Plan, Trouble, Tuning, name, run};
use baton_wire::{Ino, NodeId};
use baton_world::Rng;
use bytes::Bytes;

#[test]
fn no_change_is_applied_that_a_chmod_has_forbidden() {
    for (seed, trouble) in (0..24).zip([Trouble::Calm, Trouble::Chaos].into_iter().cycle()) {
        let plan = Plan {
            jobs: vec![(Job::Rights, 5)],
            trouble,
            tuning: Tuning::Shipped,
            ..Plan::new(seed)
        };
        assert_eq!(run(&plan).violations, [], "seed {seed}");
    }
}

/// With one program the history has one order, so the search just steps `model::names` through it.
#[test]
fn the_namespace_agrees_with_its_model() {
    for seed in 0..6 {
        let idle = std::time::Duration::from_millis(5);
        let plan = Plan {
            jobs: vec![(Job::Names, 1)],
            trouble: Trouble::Calm,
            idle,
            watchers: 0,
            ..Plan::new(seed)
        };
        let report = run(&plan);
        assert_eq!(report.violations, [], "seed {seed}");
        assert!(report.calls > 500);
    }
}

#[test]
fn a_file_agrees_with_a_vector_of_bytes() {
    // Within the shard, in small chunks, and across the boundaries of whole ones.
    let sizes = [(3_000, 500), (60_000, 500), (300_000, 300), (3_000_000, 40)];
    for (seed, (scale, steps)) in (0..).zip(sizes) {
        let cluster = Cluster::new(seed, 5);
        let mounts = [0, 1].map(|node| cluster.mount(NodeId(node)));
        cluster.world.block_on(exercise(&mounts, Rng::new(seed), scale, steps));
        cluster.world.shutdown();
    }
}

async fn exercise([mount, other]: &[Mount; 2], mut rng: Rng, scale: u64, steps: usize) {
    let (ino, mut handle) = mount.create(Ino::ROOT, &name("file"), 0).await.unwrap();
    let mut model = Vec::<u8>::new();
    for step in 0..steps {
        let (from, len) = (rng.below(2 * scale), 1 + (rng.below(scale) >> rng.pick(&[0, 0, 3, 7])));
        let range = from as usize..(from + len) as usize;
        let present = range.start.min(model.len())..range.end.min(model.len());
        let salt = rng.draw();
        let data = || Bytes::from_iter((0..len).map(|at| (at.wrapping_mul(salt) >> 56) as u8));
        match rng.below(20) {
            0..6 => {
                mount.write(ino, handle, from, data()).await.unwrap();
                model.resize(model.len().max(range.end), 0);
                model[range].copy_from_slice(&data());
            }
            6..9 => {
                assert_eq!(mount.append(ino, handle, data()).await, Ok(model.len() as u64));
                model.extend(data());
            }
            9 => {
                mount.truncate(ino, from).await.unwrap();
                model.resize(range.start, 0);
            }
            10 => {
                mount.punch(ino, handle, from, from + len).await.unwrap();
                model[present].fill(0);
            }
            11 => mount.sync(handle).await.unwrap(),
            12 => {
                mount.close(handle).await.unwrap();
                handle = mount.open(ino, true).await.unwrap();
            }
            13 => assert!(other.get(ino).await.unwrap() == model, "step {step}"),
            14 => assert_eq!(mount.stat(ino).await.unwrap().size, model.len() as u64),
            _ => assert!(
                mount.read(handle, from, len as u32).await.unwrap() == model[present],
                "step {step}"
            ),
        }
    }
}
