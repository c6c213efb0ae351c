//! A stream stays with the store that has its chunks in memory, unless another does better.

use std::{cell::RefCell, rc::Rc, time::Duration};

use baton_wire::{NodeId, store::ReadBlocks};
use baton_world::Verdict;
use futures::{StreamExt, stream};

use crate::farm::*;

const KEEPER: NodeId = NodeId(0);
/// How many pieces a stream asks for at once.
const WINDOW: usize = 24;

/// A reader of chunks that all have the same keeper.
struct Reader {
    farm: Farm,
    mount: Mount,
    written: Vec<Written>,
    /// The store that each request went to.
    asked: Rc<RefCell<Vec<NodeId>>>,
}

impl Reader {
    fn new() -> Self {
        let farm = Farm::new(1, 3, &[[0, 1, 2]]);
        let mount = farm.mount(HEAD);
        let mut written = mount.write(3 * (WINDOW + 1), MIB);
        let map = farm.script.map.borrow().clone();
        written.retain(|(chunk, _)| map.trios[&chunk.trio].keeper_of(*chunk) == Some(KEEPER));
        let reader = Self { farm, mount, written, asked: Rc::default() };
        reader.delay_keeper(|_| Duration::ZERO);
        reader
    }

    /// Holds up each request to the keeper for a time that depends on when it is sent.
    fn delay_keeper(&self, delay: impl FnMut(Duration) -> Duration + 'static) {
        let (asked, world, delay) =
            (self.asked.clone(), self.farm.world.clone(), RefCell::new(delay));
        self.farm.world.set_filter(move |it| {
            if it.request::<ReadBlocks>().is_none() {
                return Verdict::Pass;
            }
            asked.borrow_mut().push(it.to.node);
            match it.to.node {
                KEEPER => Verdict::Delay(delay.borrow_mut()(world.now())),
                _ => Verdict::Pass,
            }
        });
    }

    /// The keeper serves one request after another, and takes this long for each.
    fn pace_keeper(&self, each: Duration) {
        let mut free_at = Duration::ZERO;
        self.delay_keeper(move |now| {
            free_at = free_at.max(now) + each;
            free_at - now
        });
    }

    /// Reads that many pieces, `window` at a time, and gives how long each took, slowest first.
    fn read(&self, count: usize, len: usize, window: usize) -> Vec<Duration> {
        let world = &self.farm.world;
        let pieces = self.written.iter().cycle().take(count).map(|(chunk, data)| async move {
            let started = world.now();
            let pieces = self.mount.chunks.get(*chunk, 0, len as u32).await.unwrap();
            assert!(pieces.concat() == data[..len]);
            world.now() - started
        });
        let mut times: Vec<_> = world.block_on(stream::iter(pieces).buffered(window).collect());
        times.sort_by(|a, b| b.cmp(a));
        times
    }

    /// How many requests have gone to the keeper since the last call, and how many elsewhere.
    fn requests(&self) -> (usize, usize) {
        let asked = self.asked.take();
        let to_keeper = asked.iter().filter(|node| **node == KEEPER).count();
        (to_keeper, asked.len() - to_keeper)
    }
}

#[test]
fn a_stream_stays_with_a_keeper_that_is_delivering() {
    let reader = Reader::new();
    reader.pace_keeper(ms(5));
    let times = reader.read(100, MIB, WINDOW);
    assert!(times[0] > ms(100), "no piece queued: {times:?}");
    assert_eq!(reader.requests(), (100, 0));
}

#[test]
fn a_late_tile_is_hedged_soon_and_does_not_drive_a_stream_away() {
    let reader = Reader::new();
    reader.read(WINDOW, MIB, 1);
    reader.delay_keeper(|_| ms(40));
    let times = reader.read(2, 64 * KIB, 1);
    assert!(times[0] < ms(13) && times[1] < ms(3), "{times:?}");
    assert_eq!(reader.requests(), (WINDOW + 1, 2));
    reader.delay_keeper(|_| Duration::ZERO);
    reader.read(WINDOW, MIB, WINDOW);
    assert_eq!(reader.requests(), (WINDOW, 0));
}

#[test]
fn a_paused_or_dead_keeper_delays_a_reader_once() {
    for fault in [baton_world::World::pause, baton_world::World::power_cut] {
        for window in [1, WINDOW] {
            let reader = Reader::new();
            reader.read(WINDOW, MIB, 1);
            fault(&reader.farm.world, KEEPER);
            let times = reader.read(100, MIB, window);
            assert!(times[0] < ms(130) && times[window] < ms(50), "{times:?}");
            assert_eq!(reader.requests().0, WINDOW + window);
        }
    }
}

/// It answers pings, so it is tried again, each time after twice as long.
#[test]
fn a_slow_keeper_is_left_until_it_recovers() {
    let reader = Reader::new();
    reader.delay_keeper(|_| ms(500));
    let times = reader.read(200, MIB, 1);
    assert!(times[0] < ms(60) && times[4] < ms(10), "{times:?}");
    reader.delay_keeper(|_| Duration::ZERO);
    reader.farm.world.run_for(secs(10));
    reader.requests();
    reader.read(WINDOW, MIB, WINDOW);
    assert_eq!(reader.requests(), (WINDOW, 0));
}

#[test]
fn a_keeper_that_only_trickles_does_not_hold_a_stream() {
    let reader = Reader::new();
    reader.pace_keeper(ms(40));
    let started = reader.farm.world.now();
    reader.read(200, MIB, WINDOW);
    let (took, requests) = (reader.farm.world.now() - started, reader.requests());
    assert!(took < secs(2), "{took:?}, {requests:?}: the keeper alone would take 8 s");
}

#[test]
fn a_streams_queue_does_not_put_off_a_tiles_hedge() {
    let reader = Reader::new();
    reader.pace_keeper(ms(5));
    reader.read(100, MIB, WINDOW);
    reader.farm.world.run_for(secs(10));
    reader.farm.world.pause(KEEPER);
    let times = reader.read(1, 64 * KIB, 1);
    assert!(times[0] < ms(13), "{times:?}");
}
