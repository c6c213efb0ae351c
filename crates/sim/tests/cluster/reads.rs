//! Reads of a file that changes under them.

use baton_sim::name;
use baton_wire::shard::Ask;
use baton_world::Verdict;
use futures::future::join;

use crate::script::*;

const SIZE: usize = 100_000;
const STEP: u32 = 200;

/// The file has too many extents for one answer, and changes between any two. It is truncated after
/// one answer, then after two, and so on.
#[test]
fn a_read_that_meets_a_truncation_has_no_zeros() {
    play_once(0, async |s| {
        for answers in 1..=8 {
            let (ino, writer) = s.b.create(ROOT, &name(&format!("f{answers}")), 0).await.unwrap();
            s.b.write(ino, writer, 0, vec![1; SIZE].into()).await.unwrap();
            s.b.sync(writer).await.unwrap();
            for offset in (0..SIZE as u64).step_by(40) {
                s.b.write(ino, writer, offset, text("patch")).await.unwrap();
            }
            s.b.sync(writer).await.unwrap();
            let reader = s.a.open(ino, true).await.unwrap();
            s.intercept(Verdict::Delay(STEP * MILLI), |packet| {
                packet.to.node == A && packet.reply::<Ask>().is_some()
            });
            let change = async {
                let until = s.world.now() + (answers * STEP - STEP / 2) * MILLI;
                while s.world.now() < until {
                    s.b.write(ino, writer, 0, text("count")).await.unwrap();
                    s.b.sync(writer).await.unwrap();
                    s.world.sleep(20 * MILLI).await;
                }
                s.b.truncate(ino, 0).await.unwrap();
            };
            let (read, ()) = join(s.a.read(reader, 0, SIZE as u32), change).await;
            assert!(!read.unwrap().contains(&0), "truncated after {answers} answers");
            s.release();
        }
    });
}
