//! Reads the [feed of changes](baton_wire::feed) from all shards, in order, through changes of leader.
//!
//! A reader has one request out to each shard and holds one answer from each, so a slow consumer costs nobody
//! anything. Each shard's order is kept, and between shards events go by their times.

mod cursor;

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap, VecDeque},
    rc::Rc,
    time::Duration,
};

use baton_rpc::{CouncilLink, MapWatch, Rpc};
use baton_wire::{
    Level, ShardId,
    admin::GetMap,
    feed::{ANSWER_WITHIN, Batch, BeyondEnd, Event, Filter, Gap, LEVEL, Position, ReadFeed},
    fs::Timestamp,
    map::{ClusterMap, MapUpdate},
    shard::Refusal,
    timing::PATIENCE,
};
pub use cursor::{Cursor, NoCursor};
use futures::{
    FutureExt, StreamExt,
    future::{LocalBoxFuture, try_join_all},
    stream::FuturesUnordered,
};
use serde::{Deserialize, Serialize};

const TIMEOUT: Duration = ANSWER_WITHIN.saturating_add(Duration::from_millis(500));
const RETRY_AFTER: Duration = Duration::from_millis(50);
/// After this long the other shards go on without one that does not answer.
const SILENT_AFTER: Duration = Duration::from_secs(5);
/// How long after one shard's answer the others have for theirs, to be put in order with it.
const GATHER_FOR: Duration = Duration::from_millis(20);
const FETCH_MAP_EVERY: Duration = Duration::from_secs(1);
const STEPS_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(
        "the cluster is at format level {0}, and records changes only from level {LEVEL}; \
         an operator gets it there with `baton upgrade finish`"
    )]
    NotRecorded(Level),
    #[error("the cursor is another cluster's")]
    ForeignCursor,
    #[error("shard {0} does not answer, or cannot reach another; see `baton status`")]
    Silent(ShardId),
}

/// One step of the cursor.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Step {
    pub shard: ShardId,
    pub through: Position,
    pub news: Option<News>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    Event(Event),
    Gap(Gap),
    /// The shard does not answer. Its events will come when it does.
    Silence,
}

pub struct Reader {
    map: MapWatch,
    filter: Rc<Filter>,
    start: Cursor,
    follows: bool,
    lanes: BTreeMap<ShardId, Lane>,
    /// The time of the first step of each lane that has any.
    heads: BinaryHeap<Reverse<(Option<Timestamp>, ShardId)>>,
    /// How many lanes are being asked for events that may be older than any at hand.
    awaited: usize,
    jobs: FuturesUnordered<LocalBoxFuture<'static, Done>>,
    is_fetching_map: bool,
}

/// One shard's part.
#[derive(Default)]
struct Lane {
    steps: VecDeque<Step>,
    through: Position,
    has_caught_up: bool,
    is_awaited: bool,
    silences: u32,
}

enum Done {
    Asked(ShardId, Option<Result<Batch, BeyondEnd>>),
    FetchedMap,
}

impl Reader {
    /// It reads what comes after `start`, or without that from now on. Unless it `follows`, it ends when it has caught up.
    pub async fn new(
        (rpc, council): (Rpc, CouncilLink),
        first: &ClusterMap,
        filter: Filter,
        start: Option<Cursor>,
        follows: bool,
    ) -> Result<Self, Error> {
        if first.level < LEVEL {
            return Err(Error::NotRecorded(first.level));
        }
        let map = MapWatch::new(rpc, council);
        map.update(MapUpdate::whole(first));
        let start = match start {
            Some(start) => start,
            None => present(&map, first).await?,
        };
        let start = start.with_path(&filter.path);
        let (filter, (lanes, heads, awaited, jobs, is_fetching_map)) =
            (Rc::new(filter), Default::default());
        let mut reader =
            Self { map, filter, start, follows, lanes, heads, awaited, jobs, is_fetching_map };
        reader.add_lanes();
        Ok(reader)
    }

    pub fn start(&self) -> &Cursor {
        &self.start
    }

    /// Gives no steps only at the end.
    pub async fn next(&mut self) -> Result<Vec<Step>, Error> {
        loop {
            let steps = self.take_steps();
            if !steps.is_empty() {
                return Ok(steps);
            }
            let Some(done) = self.jobs.next().await else { return Ok(steps) };
            let was_idle = self.awaited == 0;
            self.hear(done)?;
            let host = self.map.rpc().host().clone();
            let until = host.now() + GATHER_FOR;
            while was_idle
                && let Ok(Some(done)) = host.timeout(until - host.now(), self.jobs.next()).await
            {
                self.hear(done)?;
            }
        }
    }

    fn take_steps(&mut self) -> Vec<Step> {
        let mut steps = Vec::new();
        while self.awaited == 0
            && steps.len() < STEPS_MAX
            && let Some(Reverse((_, shard))) = self.heads.pop()
        {
            steps.extend(self.lane(shard).steps.pop_front());
            self.go_on(shard);
        }
        steps
    }

    fn lane(&mut self, shard: ShardId) -> &mut Lane {
        self.lanes.entry(shard).or_default()
    }

    /// Puts the lane's next step in line, or else asks for more.
    fn go_on(&mut self, shard: ShardId) {
        let lane = self.lanes.entry(shard).or_default();
        if let Some(Step { news, .. }) = lane.steps.front() {
            let time = if let Some(News::Event(event)) = news { Some(event.time) } else { None };
            self.heads.push(Reverse((time, shard)));
        } else if self.follows || !lane.has_caught_up {
            lane.is_awaited = !lane.has_caught_up && (lane.silences == 0 || !self.follows);
            self.awaited += usize::from(lane.is_awaited);
            let (after, waits) = (Some(lane.through), lane.has_caught_up);
            let request = ReadFeed { shard, after, filter: (*self.filter).clone(), waits };
            let asking = ask(self.map.clone(), request, SILENT_AFTER);
            self.jobs.push(asking.map(move |reply| Done::Asked(shard, reply)).boxed_local());
        }
    }

    fn hear(&mut self, done: Done) -> Result<(), Error> {
        let Done::Asked(shard, reply) = done else {
            self.is_fetching_map = false;
            self.add_lanes();
            return Ok(());
        };
        let lane = self.lanes.entry(shard).or_default();
        self.awaited -= usize::from(std::mem::take(&mut lane.is_awaited));
        let step = |through, news| Step { shard, through, news };
        let mut doubts_map = true;
        match reply {
            Some(Ok(Batch { gaps, events, through, has_more, last_shard })) => {
                let before = std::mem::replace(&mut lane.through, through);
                lane.steps.extend(gaps.into_iter().map(|gap| step(before, Some(News::Gap(gap)))));
                lane.steps
                    .extend(events.into_iter().map(|(at, it)| step(at, Some(News::Event(it)))));
                lane.steps.extend((through > before).then(|| step(through, None)));
                (lane.has_caught_up, lane.silences) = (!has_more, 0);
                doubts_map = self.follows && !self.lanes.contains_key(&last_shard);
            }
            Some(Err(BeyondEnd)) => return Err(Error::ForeignCursor),
            None if !self.follows && SILENT_AFTER * (lane.silences + 1) >= PATIENCE => {
                return Err(Error::Silent(shard));
            }
            None => {
                if lane.silences == 0 && self.follows {
                    lane.steps.push_back(step(lane.through, Some(News::Silence)));
                }
                lane.silences = lane.silences.saturating_add(1);
            }
        }
        self.go_on(shard);
        if doubts_map && !std::mem::replace(&mut self.is_fetching_map, true) {
            self.jobs.push(fetch_map(self.map.clone()).map(|()| Done::FetchedMap).boxed_local());
        }
        Ok(())
    }

    fn add_lanes(&mut self) {
        let is_new = |shard: &ShardId| !self.lanes.contains_key(shard);
        let new = Vec::from_iter(self.map.get().shards.keys().copied().filter(is_new));
        for shard in new {
            self.lane(shard).through = self.start.of(shard);
            self.go_on(shard);
        }
    }
}

async fn present(map: &MapWatch, first: &ClusterMap) -> Result<Cursor, Error> {
    let end_of = async |&shard| {
        let request = ReadFeed { shard, after: None, filter: Filter::default(), waits: false };
        let batch = ask(map.clone(), request, PATIENCE).await.and_then(Result::ok);
        batch.map(|batch| (shard, batch.through)).ok_or(Error::Silent(shard))
    };
    let mut cursor = Cursor::default();
    for (shard, end) in try_join_all(first.shards.keys().map(end_of)).await? {
        cursor.advance(shard, end);
    }
    Ok(cursor)
}

/// The map may be old, so this goes by what the shard's members say.
async fn ask(
    map: MapWatch,
    request: ReadFeed,
    patience: Duration,
) -> Option<Result<Batch, BeyondEnd>> {
    let (rpc, shard) = (map.rpc(), request.shard);
    let (deadline, mut next) = (rpc.host().now() + patience, map.guess_leader(shard, None));
    while rpc.host().now() < deadline {
        next = match next {
            Some(node) => match rpc.call(node, &request, TIMEOUT).await {
                Ok(Ok(reply)) => return Some(reply),
                Ok(Err(Refusal::NotLeader(Some(hint)))) => Some(hint),
                _ => map.guess_leader(shard, next),
            },
            None => map.guess_leader(shard, None),
        };
        rpc.host().sleep(RETRY_AFTER).await;
    }
    None
}

async fn fetch_map(map: MapWatch) {
    let host = map.rpc().host();
    if let Some(heard) = map.last_heard() {
        host.sleep_until(heard + FETCH_MAP_EVERY).await;
    }
    if let Ok(fetched) = host.timeout(SILENT_AFTER, map.council().call(&GetMap)).await {
        map.update(MapUpdate::whole(&fetched));
        map.heard_at(host.now());
    }
}
