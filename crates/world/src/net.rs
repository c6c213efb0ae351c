//! The network: its weather, its cut links, and a filter for scripted tests.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    rc::Rc,
    time::Duration,
};

use baton_host::{BACKLOG_AFTER, Map, NetEvent, Packet};
use baton_wire::{Address, Call, Cast, Level, NodeId};

use crate::{
    Rng, World,
    executor::{Action, Event},
    rng::nanos,
};

/// Between two roles of one node, whatever the weather.
const LOCAL_DELAY: Range<u64> = 5_000..40_000;
/// The most packets that wait for cut links to heal.
const LINGERING_MAX: usize = 4096;
/// `baton-rpc` starts a head with a kind (1 byte), a method (2) and a call number (8).
const RPC_PREFIX: usize = 11;

/// How the network treats packets between nodes. The default is a healthy local network that
/// keeps each link in order.
#[derive(Clone, Debug)]
pub struct Weather {
    /// One way. A packet also takes a nanosecond for each byte.
    pub delay: Range<Duration>,
    pub loss: f64,
    /// The chance that a loss shows as a broken connection.
    pub reset: f64,
    /// The chance of a second copy, which straggles.
    pub duplication: f64,
    /// The chance that a packet straggles, so that later ones pass it.
    pub reordering: f64,
    /// The longest that a straggler is held up.
    pub straggle: Duration,
    /// The chance that a packet sent over a cut link arrives once it heals, as with TCP.
    pub linger: f64,
}

impl Default for Weather {
    fn default() -> Self {
        Self {
            delay: Duration::from_micros(50)..Duration::from_micros(250),
            loss: 0.0,
            reset: 0.0,
            duplication: 0.0,
            reordering: 0.0,
            straggle: Duration::from_millis(50),
            linger: 0.0,
        }
    }
}

/// A packet on its way.
#[derive(Clone, Debug)]
pub struct Envelope {
    pub from: Address,
    pub to: Address,
    pub packet: Packet,
}

impl Envelope {
    /// The method of a request, a reply or a cast.
    pub fn method(&self) -> u16 {
        self.packet.head.get(1..3).map_or(0, |bytes| u16::from_le_bytes([bytes[0], bytes[1]]))
    }

    pub fn is_reply(&self) -> bool {
        self.packet.head.first().is_some_and(|kind| *kind != 0)
    }

    pub fn request<C: Call>(&self) -> Option<C> {
        Level::decode(self.body(C::METHOD, false)?).ok()
    }

    pub fn reply<C: Call>(&self) -> Option<C::Reply> {
        Level::decode(self.body(C::METHOD, true)?).ok()
    }

    pub fn cast<C: Cast>(&self) -> Option<C> {
        Level::decode(self.body(C::METHOD, false)?).ok()
    }

    fn body(&self, method: u16, reply: bool) -> Option<&[u8]> {
        let matches = self.method() == method && self.is_reply() == reply;
        self.packet.head.get(RPC_PREFIX..).filter(|_| matches)
    }
}

/// What a filter does with a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Pass,
    Drop,
    /// Keep it until [`World::release_held`].
    Hold,
    Delay(Duration),
}

type Filter = Rc<dyn Fn(&Envelope) -> Verdict>;

pub(crate) struct Net {
    rng: Rng,
    weather: Weather,
    cuts: BTreeSet<(NodeId, NodeId)>,
    /// When the last orderly packet on each connection arrives.
    connections: Map<(Address, Address), u64>,
    /// The nanoseconds that a byte takes on each connection of these nodes.
    slow_nodes: Map<NodeId, u64>,
    /// When each of their connections was last idle.
    busy_since: BTreeMap<(Address, Address), u64>,
    filter: Option<Filter>,
    held: Vec<Envelope>,
    lingering: Vec<Envelope>,
}

impl Net {
    pub fn new(rng: Rng) -> Self {
        let (weather, cuts, connections, slow_nodes, busy_since, filter, held, lingering) =
            Default::default();
        Self { rng, weather, cuts, connections, slow_nodes, busy_since, filter, held, lingering }
    }

    fn is_cut(&self, from: Address, to: Address) -> bool {
        self.cuts.contains(&(from.node, to.node))
    }

    fn delay(&mut self, from: Address, to: Address) -> u64 {
        if from.node == to.node {
            return self.rng.within(LOCAL_DELAY);
        }
        nanos(self.rng.duration(self.weather.delay.clone()))
    }

    /// Most stragglers are a little late, and a few very.
    fn straggle(&mut self) -> u64 {
        self.rng.below(nanos(self.weather.straggle)) >> self.rng.below(8)
    }

    fn orderly_arrival(&mut self, now: u64, Envelope { from, to, packet }: &Envelope) -> u64 {
        let earliest = now + self.delay(*from, *to);
        let last = self.connections.entry((*from, *to)).or_default();
        let slowness = self.slow_nodes.get(&from.node).or(self.slow_nodes.get(&to.node));
        let slowness = slowness.filter(|_| from.node != to.node).copied();
        if slowness.is_some() && *last <= now {
            self.busy_since.insert((*from, *to), now);
        }
        let len = (packet.head.len() + packet.bulk.len()) as u64;
        *last = earliest.max(*last) + len * slowness.unwrap_or(1);
        *last
    }

    /// The peers with which this role has had a backlog, and when that last moved.
    pub fn backlogs(&self, role: Address, now: u64) -> Vec<(Address, u64)> {
        let backlog = |(&(from, to), since): (&(Address, Address), &u64)| {
            let peer = [(from, to), (to, from)].into_iter().find(|it| it.0 == role)?.1;
            let moved = now.min(self.connections[&(from, to)]);
            (moved >= since + nanos(BACKLOG_AFTER)).then_some((peer, moved))
        };
        self.busy_since.iter().filter_map(backlog).collect()
    }

    fn linger(&mut self, envelope: Envelope) {
        if self.lingering.len() < LINGERING_MAX && self.rng.chance(self.weather.linger) {
            self.lingering.push(envelope);
        }
    }
}

impl World {
    pub fn set_weather(&self, weather: Weather) {
        self.0.net.borrow_mut().weather = weather;
    }

    /// Limits each of the node's connections to this many bytes a second, each way.
    pub fn throttle(&self, node: NodeId, rate: u64) {
        self.0.net.borrow_mut().slow_nodes.insert(node, 1_000_000_000 / rate);
    }

    /// Cuts every link between `side` and `other`, both ways. Cuts add up until [`Self::heal`].
    pub fn partition(&self, side: &[NodeId], other: &[NodeId]) {
        self.partition_one_way(side, other);
        self.partition_one_way(other, side);
    }

    /// Loses what `from` sends to `to`.
    pub fn partition_one_way(&self, from: &[NodeId], to: &[NodeId]) {
        let links = from.iter().flat_map(|a| to.iter().map(move |b| (*a, *b)));
        self.0.net.borrow_mut().cuts.extend(links.filter(|(a, b)| a != b));
    }

    /// Cuts these nodes, as a group, off from all the others that exist.
    pub fn isolate(&self, group: &[NodeId]) {
        let mut others = self.nodes();
        others.retain(|node| !group.contains(node));
        self.partition(group, &others);
    }

    /// Mends every link.
    pub fn heal(&self) {
        self.mend(|_| true);
    }

    /// Mends the links between `side` and `other`, both ways.
    pub fn heal_between(&self, side: &[NodeId], other: &[NodeId]) {
        let joins = |a, b| side.contains(a) && other.contains(b);
        let cuts = self.0.net.borrow().cuts.clone();
        let mended: Vec<_> = cuts.iter().filter(|(a, b)| joins(a, b) || joins(b, a)).collect();
        self.mend(|link| mended.contains(&link));
    }

    /// Shows each packet to the filter as it is sent. It replaces any earlier filter.
    pub fn set_filter(&self, filter: impl Fn(&Envelope) -> Verdict + 'static) {
        let previous = self.0.net.borrow_mut().filter.replace(Rc::new(filter));
        drop(previous);
    }

    /// Held packets stay held.
    pub fn clear_filter(&self) {
        let previous = self.0.net.borrow_mut().filter.take();
        drop(previous);
    }

    /// The packets that the filter has held.
    pub fn held(&self) -> Vec<Envelope> {
        self.0.net.borrow().held.clone()
    }

    pub fn release_held(&self) {
        let held = std::mem::take(&mut self.0.net.borrow_mut().held);
        held.into_iter().for_each(|envelope| self.inject(envelope));
    }

    /// Sends a packet past the filter, for instance a copy of an old one.
    pub fn inject(&self, envelope: Envelope) {
        let (executor, net) = (&self.0.executor, &mut *self.0.net.borrow_mut());
        let (now, from, to) = (executor.now(), envelope.from, envelope.to);
        if net.is_cut(from, to) {
            return net.linger(envelope);
        }
        let remote = from.node != to.node;
        if remote && net.rng.chance(net.weather.loss) {
            if net.rng.chance(net.weather.reset) {
                executor.schedule(now + net.delay(to, from), Event::Reset { to: from, peer: to });
            }
            return;
        }
        let mut arrival = net.orderly_arrival(now, &envelope);
        if remote && net.rng.chance(net.weather.duplication) {
            executor.schedule(arrival + net.straggle(), Event::Arrive(envelope.clone()));
        }
        if remote && net.rng.chance(net.weather.reordering) {
            arrival += net.straggle();
        }
        executor.schedule(arrival, Event::Arrive(envelope));
    }

    pub(crate) fn send(&self, envelope: Envelope) {
        self.record(&envelope);
        let filter = self.0.net.borrow().filter.clone();
        match filter.map_or(Verdict::Pass, |filter| filter(&envelope)) {
            Verdict::Pass => self.inject(envelope),
            Verdict::Drop => {}
            Verdict::Hold => self.0.net.borrow_mut().held.push(envelope),
            Verdict::Delay(delay) => {
                let executor = &self.0.executor;
                executor.schedule(executor.now() + nanos(delay), Event::Arrive(envelope));
            }
        }
    }

    pub(crate) fn arrive(&self, envelope: Envelope) {
        let (from, to) = (envelope.from, envelope.to);
        if self.0.net.borrow().is_cut(from, to) {
            return self.0.net.borrow_mut().linger(envelope);
        }
        match self.process(to) {
            Some(process) => {
                let event = NetEvent::Packet { from, packet: envelope.packet };
                self.act(&process, Action::Receive(event));
            }
            None if self.machine(to.node).powered.get() => self.send_reset(from, to),
            None => {}
        }
    }

    pub(crate) fn reset_arrives(&self, to: Address, peer: Address) {
        let is_cut = self.0.net.borrow().is_cut(peer, to);
        if let Some(process) = self.process(to).filter(|_| !is_cut) {
            self.act(&process, Action::Receive(NetEvent::Unreachable(peer)));
        }
    }

    /// Tells everyone who has sent to this node that their connection broke.
    pub(crate) fn break_connections(&self, node: NodeId) {
        let mut broken: Vec<_> = self.0.net.borrow().connections.keys().copied().collect();
        broken.retain(|(from, to)| to.node == node && from.node != node);
        broken.sort();
        broken.into_iter().for_each(|(from, to)| self.send_reset(from, to));
    }

    fn send_reset(&self, to: Address, peer: Address) {
        let due = self.0.executor.now() + self.0.net.borrow_mut().delay(peer, to);
        self.0.executor.schedule(due, Event::Reset { to, peer });
    }

    fn mend(&self, is_mended: impl Fn(&(NodeId, NodeId)) -> bool) {
        let mut net = self.0.net.borrow_mut();
        net.cuts.retain(|link| !is_mended(link));
        let lingering = std::mem::take(&mut net.lingering).into_iter();
        let (stuck, free): (_, Vec<_>) = lingering.partition(|e| net.is_cut(e.from, e.to));
        net.lingering = stuck;
        drop(net);
        free.into_iter().for_each(|envelope| self.inject(envelope));
    }
}
