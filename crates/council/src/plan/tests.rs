//! The planner and the log together, with shards and stores that do as the map says.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet},
};

use baton_consensus::Machine;
use baton_wire::{
    Level, TrioId,
    admin::Denied,
    council::{Announce, ReportComplete},
    map::{ClusterMap, Loss, Parking, Standing},
};

use super::*;
use crate::{
    margin::{Margin, with_those_in_maintenance},
    messages::{Register, Report, Stamp},
    park,
    state::{Completion, GroupId, Seated, holders},
};

const TERABYTE: u64 = 1 << 40;

thread_local! {
    /// By the searches for handovers.
    pub(super) static NODES_SEARCHED: Cell<usize> = const { Cell::new(0) };
}

#[derive(Default)]
struct Model {
    council: Council,
    roster: Roster,
    planner: Planner,
    /// The running nodes, and their capacities.
    up: BTreeMap<NodeId, u64>,
    sizes: BTreeMap<TrioId, u64>,
    stores_stall: bool,
    is_restless: bool,
    steps: Vec<Step>,
}

fn rack(node: u32, racks: u32) -> String {
    node.checked_rem(racks).map_or(String::new(), |rack| format!("rack{rack}"))
}

impl Model {
    fn found(nodes: u32, racks: u32) -> Self {
        let founder =
            |node| Founder { node: NodeId(node), endpoint: String::new(), rack: rack(node, racks) };
        let up = (0..nodes).map(|node| (NodeId(node), TERABYTE)).collect();
        let mut model = Self { up, ..Self::default() };
        model.log(founding(&(0..nodes).map(founder).collect::<Vec<_>>())).unwrap();
        model.run(1);
        model
    }

    fn log(&self, command: Command) -> Result<(), Denied> {
        self.council.apply(&Table::in_memory(), 0, command)
    }

    fn map(&self) -> ClusterMap {
        self.council.state().map().clone()
    }

    fn register(&mut self, node: u32, rack: String, capacity: u64) {
        let node = NodeId(node);
        let recorded = self.council.state().disks.get(&node).map(|stamp| stamp.disk);
        let lost = self.council.state().disks.get(&node).copied();
        lost.into_iter().for_each(|lost| self.log(Command::Disclaim(node, lost)).unwrap());
        let stamp = Stamp { disk: recorded.unwrap_or(0) + 1, count: 0 };
        let register = Register {
            recorded,
            stamp,
            endpoint: String::new(),
            rack,
            capacity,
            level: Level::NEWEST,
        };
        self.log(Command::Register(node, register.into())).unwrap();
        self.up.insert(node, capacity);
    }

    /// Puts a different amount, about a gigabyte, in every trio.
    fn write_data(&mut self) {
        for &trio in self.map().trios.keys() {
            *self.sizes.entry(trio).or_default() += (900 + u64::from(trio.0) * 37 % 200) << 20;
        }
    }

    fn run(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.report();
            self.steer_groups();
            self.copy_trios();
            let steps = self.planner.plan(&self.council.state(), &self.roster, !self.is_restless);
            self.steps.extend(steps.clone());
            self.log(Command::Plan(steps)).unwrap();
        }
    }

    /// Runs until there is nothing left to do, and checks that it stays so.
    fn settle(&mut self) {
        self.run(100);
        let steps = self.steps.len();
        self.run(130);
        assert_eq!(self.steps[steps..], []);
    }

    fn report(&mut self) {
        let map = self.map();
        self.roster.tick(&map, Duration::from_secs(1));
        let mut held = BTreeMap::<_, Vec<_>>::new();
        for (trio, &bytes) in &self.sizes {
            holders(&map.trios[trio])
                .for_each(|it| held.entry(it).or_default().push((*trio, bytes)));
        }
        for (&node, &capacity) in &self.up {
            let trios = Some(held.remove(&node).unwrap_or_default());
            self.roster
                .hear(node, Report { have: map.version, capacity, trios, ..Report::default() });
        }
        self.log(Command::Conditions(self.roster.corrections(&map))).unwrap();
    }

    fn steer_groups(&self) {
        let map = self.map();
        let shards = map.shards.iter().map(|(&id, info)| (GroupId::Shard(id), &info.seats));
        for (group, seats) in shards.chain([(GroupId::Council, &map.council)]) {
            if seats.members != seats.wanted {
                let seated = Seated {
                    index: map.version,
                    generation: seats.generation,
                    voters: seats.wanted.clone(),
                    learners: vec![],
                };
                self.log(Command::Seated(group, seated)).unwrap();
            }
        }
        for (&shard, info) in &map.shards {
            let voters = || info.seats.wanted.iter().map(|replica| replica.node);
            let mut choices = info.preferred.into_iter().chain(info.leader).chain(voters());
            let leader =
                choices.find(|it| self.up.contains_key(it) && voters().any(|voter| voter == *it));
            if let Some(node) = leader.filter(|_| leader != info.leader) {
                self.log(Command::Announce(
                    node,
                    Announce { shard, term: info.term + 1, index: 0 }.into(),
                ))
                .unwrap();
            }
        }
    }

    fn copy_trios(&self) {
        for (&trio, info) in &self.map().trios {
            let can_copy = !self.stores_stall && holders(info).any(|it| self.up.contains_key(&it));
            for member in info.members.iter().filter(|it| !it.complete && can_copy) {
                if self.up.contains_key(&member.node) {
                    self.log(Command::Complete(
                        member.node,
                        ReportComplete { trio, epoch: info.epoch }.into(),
                    ))
                    .unwrap();
                }
            }
        }
    }

    fn trio_sets(&self) -> Vec<BTreeSet<NodeId>> {
        self.map().trios.values().map(|it| it.members.iter().map(|it| it.node).collect()).collect()
    }

    fn group_sets(&self) -> Vec<BTreeSet<NodeId>> {
        let state = self.council.state();
        state.groups().map(|(_, it)| it.members.iter().map(|it| it.node).collect()).collect()
    }

    /// The least and the most, over the running nodes.
    fn range(&self, of: impl Fn(NodeId) -> usize) -> (usize, usize) {
        let values: Vec<_> = self.up.keys().map(|&node| of(node)).collect();
        (*values.iter().min().unwrap(), *values.iter().max().unwrap())
    }

    #[track_caller]
    fn assert_groups_even(&self) {
        let (map, shards) = (self.map(), &self.group_sets()[1..]);
        let replicas = self.range(|node| shards.iter().filter(|it| it.contains(&node)).count());
        let leads =
            self.range(|node| map.shards.values().filter(|it| it.leader == Some(node)).count());
        assert!(replicas.1 - replicas.0 <= 1 && leads.1 - leads.0 <= 1, "{replicas:?} {leads:?}");
    }

    /// How far the fullest or emptiest disk is from the mean, as a share of it.
    fn skew(&self) -> f64 {
        let stored =
            |node| self.roster.trios(node).unwrap().iter().map(|it| it.1 as f64).sum::<f64>();
        let mean = self.up.keys().map(|&it| stored(it)).sum::<f64>()
            / self.up.values().sum::<u64>() as f64;
        let skews = self
            .up
            .iter()
            .map(|(&node, &capacity)| (stored(node) / capacity as f64 / mean - 1.0).abs());
        skews.fold(0.0, f64::max)
    }

    #[track_caller]
    fn assert_survives_any_rack(&self) {
        self.assert_voters_in_a_rack_at_most(2);
    }

    #[track_caller]
    fn assert_voters_in_a_rack_at_most(&self, limit: usize) {
        let map = self.map();
        let most_in_a_rack = |set: &BTreeSet<NodeId>| {
            let with =
                |a: &NodeId| set.iter().filter(|b| map.nodes[a].rack == map.nodes[b].rack).count();
            set.iter().map(with).max().unwrap()
        };
        assert!(self.group_sets().iter().all(|set| set.len() == 5 && most_in_a_rack(set) <= limit));
        assert!(self.trio_sets().iter().all(|set| set.len() == 3 && most_in_a_rack(set) == 1));
    }

    fn holds_anything(&self, node: u32) -> bool {
        self.group_sets().iter().chain(&self.trio_sets()).any(|set| set.contains(&NodeId(node)))
    }
}

#[test]
fn a_new_cluster_is_even_and_is_left_alone() {
    for (nodes, racks) in [(5, 0), (6, 0), (7, 1), (8, 0), (10, 5), (13, 0), (40, 5), (100, 10)] {
        let mut model = Model::found(nodes, racks);
        model.run(5);
        assert_eq!(model.steps, [], "{nodes} nodes");
        assert_eq!(model.map().shards.len(), nodes as usize);
        model.assert_groups_even();
        let sets = model.trio_sets();
        let (least, most) = model.range(|node| sets.iter().filter(|it| it.contains(&node)).count());
        assert!(most - least <= 1 && most <= 36, "{nodes} nodes: {least} to {most}");
        if racks > 2 {
            model.assert_survives_any_rack();
        }
    }
}

#[test]
fn no_rack_has_two_voters_of_a_group_where_there_are_five_racks_or_more() {
    for (nodes, racks) in [(7, 5), (23, 6), (40, 5), (100, 10)] {
        Model::found(nodes, racks).assert_voters_in_a_rack_at_most(1);
    }
}

#[test]
fn voters_move_into_racks_of_their_own_only_once_that_swamps_no_small_rack() {
    let mut model = Model::found(32, 4);
    model.register(32, "new".into(), TERABYTE);
    model.settle();
    model.assert_groups_even();
    (33..40).for_each(|node| model.register(node, "new".into(), TERABYTE));
    model.settle();
    model.assert_groups_even();
    model.assert_voters_in_a_rack_at_most(1);
}

/// The copies were placed while each spelling counted as a rack.
#[test]
fn copies_move_apart_if_the_stored_labels_are_spellings_of_one_rack() {
    let mut model = Model::found(7, 0);
    model.write_data();
    let racks = ["row-a", "row-a\r", "Row-A ", "row-b", "row-c", "row-d", "row-e"];
    for (node, rack) in (0..).map(NodeId).zip(racks) {
        let stamp = model.council.state().disks[&node];
        let (recorded, stamp) = (Some(stamp.disk), Stamp { count: stamp.count + 1, ..stamp });
        let (endpoint, rack) = (String::new(), rack.into());
        let (capacity, level) = (TERABYTE, baton_wire::Level::NEWEST);
        let register = Register { recorded, stamp, endpoint, rack, capacity, level };
        model.log(Command::Register(node, register.into())).unwrap();
    }
    // The bytes are evened out afterwards, since the crowded rack has given some up.
    model.run(300);
    model.settle();
    let in_row_a = |set: &BTreeSet<NodeId>| set.range(..NodeId(3)).count();
    assert!(model.group_sets().iter().all(|set| in_row_a(set) <= 2));
    assert!(model.trio_sets().iter().all(|set| in_row_a(set) <= 1));
}

#[test]
fn any_three_of_five_nodes_are_a_trio() {
    assert_eq!(Model::found(5, 0).trio_sets().into_iter().collect::<BTreeSet<_>>().len(), 10);
}

#[test]
fn a_node_that_is_back_within_a_minute_costs_no_copying() {
    let mut model = Model::found(8, 0);
    model.write_data();
    model.up.remove(&NodeId(3));
    model.run(58);
    model.up.insert(NodeId(3), TERABYTE);
    model.run(10);
    assert!(model.steps.iter().all(|step| matches!(step, Step::Prefer(..))), "{:?}", model.steps);
    model.assert_groups_even();
}

#[test]
fn a_dead_node_is_rebuilt_by_the_whole_cluster() {
    let mut model = Model::found(40, 5);
    model.up.remove(&NodeId(0));
    model.run(62);
    assert!(!model.holds_anything(0));
    let target = |step: &Step| if let Step::MoveCopy { to, .. } = step { Some(*to) } else { None };
    assert!(model.steps.iter().filter_map(target).collect::<BTreeSet<_>>().len() >= 20);
    model.settle();
    model.assert_groups_even();
    model.assert_survives_any_rack();
}

#[test]
fn the_targets_of_a_rebuild_get_equal_shares_of_its_bytes() {
    for (nodes, dead) in [8, 12].into_iter().flat_map(|it| (0..it).map(move |dead| (it, dead))) {
        let mut model = Model::found(nodes, 0);
        let size = |trio: &TrioId| (500 + u64::from(trio.0).pow(2) * 37 % 1000) << 20;
        model.sizes = model.map().trios.keys().map(|trio| (*trio, size(trio))).collect();
        model.run(1);
        model.up.remove(&NodeId(dead));
        model.stores_stall = true;
        model.run(62);
        let mut shares = BTreeMap::<NodeId, u64>::new();
        for step in &model.steps {
            if let Step::MoveCopy { trio, to, .. } = step {
                *shares.entry(*to).or_default() += model.sizes[trio];
            }
        }
        let mean = shares.values().sum::<u64>() as f64 / f64::from(nodes - 1);
        let excess = *shares.values().max().unwrap() as f64 / mean;
        assert!(excess < 1.25, "node {dead} of {nodes}: {excess}");
    }
}

#[test]
fn a_last_copy_is_repaired_at_once_and_five_nodes_keep_their_seats() {
    let mut model = Model::found(5, 0);
    let dead = BTreeSet::from([NodeId(0), NodeId(1)]);
    model.up.retain(|node, _| !dead.contains(node));
    model.run(6);
    assert!(model.trio_sets().iter().all(|set| !set.is_superset(&dead)));
    model.settle();
    assert!(model.trio_sets().iter().all(|set| set.is_disjoint(&dead)));
    assert!(model.group_sets().iter().all(|set| set.is_superset(&dead)));
}

#[test]
fn a_lost_rack_is_rebuilt_and_filled_again_when_it_returns() {
    let mut model = Model::found(20, 5);
    model.write_data();
    model.up.retain(|node, _| node.0 % 5 != 0);
    model.settle();
    assert!((0..20).step_by(5).all(|node| !model.holds_anything(node)));
    model.assert_survives_any_rack();
    model.up.extend((0..20).step_by(5).map(|node| (NodeId(node), TERABYTE)));
    model.settle();
    model.assert_groups_even();
    model.assert_survives_any_rack();
    assert!(model.skew() < 0.1, "{}", model.skew());
}

#[test]
fn no_move_lowers_the_number_of_copies_even_if_its_target_dies() {
    let mut model = Model::found(8, 0);
    model.stores_stall = true;
    for node in 0..3 {
        model.up.remove(&NodeId(node));
        model.run(70);
        for trio in model.map().trios.values() {
            assert_eq!(holders(trio).count(), 3);
            assert_eq!(trio.closed, !trio.leaving.is_empty());
        }
    }
    model.stores_stall = false;
    model.up.insert(NodeId(0), TERABYTE);
    model.settle();
    assert!(model.map().trios.values().all(|trio| !trio.closed && holders(trio).count() == 3));
}

#[test]
fn a_report_of_completion_from_a_lost_disk_is_void() {
    let mut model = Model::found(5, 0);
    model.register(0, String::new(), TERABYTE);
    let (trio, info) = model.map().trios.into_iter().find(|it| it.1.epoch > 1).unwrap();
    model.register(0, String::new(), TERABYTE);
    model
        .log(Command::Complete(NodeId(0), ReportComplete { trio, epoch: info.epoch }.into()))
        .unwrap();
    assert_eq!(holders(&model.map().trios[&trio]).count(), 2);
}

#[test]
fn five_nodes_grow_to_forty_and_even_out() {
    for pause in [0, 20] {
        let mut model = Model::found(5, 5);
        model.write_data();
        for node in 5..40 {
            model.register(node, rack(node, 5), TERABYTE);
            model.run(pause);
        }
        model.run(5);
        model.write_data();
        model.run(150);
        model.settle();
        assert_eq!(model.map().shards.len(), 40);
        model.assert_groups_even();
        model.assert_survives_any_rack();
        assert!(model.skew() < 0.1, "{}", model.skew());
    }
}

/// The disks are so empty that only growth is a reason to move data.
#[test]
fn growth_is_evened_out_whenever_the_councils_leader_changes() {
    for (restless_rounds, calm_rounds) in [(0, 0), (3, 0), (3, 1), (3, 3), (0, 5)] {
        let mut model = Model::found(5, 5);
        let size = |trio: &TrioId| (6000 + u64::from(trio.0).pow(2) * 37 % 4000) << 10;
        model.sizes = model.map().trios.keys().map(|trio| (*trio, size(trio))).collect();
        (5..40).for_each(|node| model.register(node, rack(node, 5), TERABYTE));
        for (is_restless, rounds) in [(true, restless_rounds), (false, calm_rounds)] {
            model.is_restless = is_restless;
            model.run(rounds);
        }
        model.planner = Planner::default();
        model.settle();
        assert!(model.skew() < 0.1, "{restless_rounds}, {calm_rounds}: {}", model.skew());
        assert!(!model.council.state().has_grown);
    }
}

#[test]
fn disks_of_different_sizes_fill_evenly() {
    let mut model = Model::found(12, 0);
    model.write_data();
    model.up.iter_mut().for_each(|(node, capacity)| *capacity *= 1 + u64::from(node.0 % 3));
    model.run(125);
    model.settle();
    assert!(model.skew() < 0.1, "{}", model.skew());
    model.write_data();
    model.run(1);
    assert!(model.skew() < 0.1, "{}", model.skew());
}

#[test]
fn a_drained_node_can_be_removed_and_one_in_maintenance_keeps_its_data() {
    let mut model = Model::found(7, 0);
    model.write_data();
    model.log(Command::SetStanding(NodeId(0), Standing::Draining)).unwrap();
    model.log(Command::SetStanding(NodeId(1), Standing::Maintenance)).unwrap();
    model.run(2);
    assert!(model.map().shards.values().all(|shard| shard.leader > Some(NodeId(1))));
    model.up.remove(&NodeId(1));
    let held =
        |model: &Model| model.trio_sets().iter().filter(|it| it.contains(&NodeId(1))).count();
    let before = held(&model);
    model.run(200);
    assert_eq!(held(&model), before);
    assert_eq!(model.log(Command::SetStanding(NodeId(0), Standing::Removed)), Ok(()));
}

impl Model {
    fn pick_to_park(&self, count: usize) -> BTreeSet<NodeId> {
        park::pick(&self.map(), &Vec::from_iter(self.up.keys().copied()), count)
    }

    /// Parks the nodes, and stops them once they are ready.
    fn park(&mut self, nodes: &BTreeSet<NodeId>, survives: u8) {
        let command = Command::Park(nodes.iter().copied().collect(), Parking { survives });
        self.log(command).unwrap();
        let is_ready = (0..60).any(|_| {
            self.run(1);
            park::work_left(&self.map(), nodes) == 0
        });
        assert!(is_ready);
        self.up.retain(|node, _| !nodes.contains(node));
    }

    fn trios_by_copies_without(&self, nodes: &BTreeSet<NodeId>) -> [usize; 4] {
        Margin::by_map(&self.map(), &with_those_in_maintenance(&self.map(), nodes)).trios_by_copies
    }

    fn copies_moved(&self) -> usize {
        self.steps.iter().filter(|step| matches!(step, Step::MoveCopy { .. })).count()
    }
}

#[test]
fn nodes_are_picked_for_parking_that_share_no_trio_where_there_are_such() {
    for (nodes, racks, count) in [(16, 4, 4), (40, 5, 8), (400, 10, 40), (400, 0, 20)] {
        let model = Model::found(nodes, racks);
        let picked = model.pick_to_park(count);
        assert_eq!(picked.len(), count);
        assert_eq!(model.trios_by_copies_without(&picked)[..2], [0, 0], "{nodes} in {racks}");
    }
}

#[test]
fn parked_nodes_give_up_their_seats_and_only_the_copies_that_were_asked_for() {
    for (count, survives) in [(4, 0), (4, 1), (4, 2), (11, 0), (11, 1)] {
        let mut model = Model::found(16, 0);
        model.write_data();
        let nodes = model.pick_to_park(count);
        let foreseen = park::forecast(&model.map(), &nodes, Parking { survives }).copies_to_move;
        assert_eq!(foreseen == 0, (count, survives) == (4, 0));
        model.park(&nodes, survives);
        let is_theirs =
            |step: &&Step| matches!(step, Step::MoveCopy { from, .. } if nodes.contains(from));
        assert_eq!(model.steps.iter().filter(is_theirs).count(), foreseen, "{count}, {survives}");
        model.run(300);
        model.settle();
        assert!(foreseen > 0 || model.copies_moved() == 0);
        assert!(model.group_sets().iter().all(|set| set.len() == 5 && set.is_disjoint(&nodes)));
        let short = &model.trios_by_copies_without(&nodes)[..=survives.into()];
        assert!(short.iter().all(|trios| *trios == 0), "{count}, {survives}: {short:?}");

        for node in nodes {
            model.up.insert(node, TERABYTE);
            model.log(Command::SetStanding(node, Standing::Active)).unwrap();
        }
        model.run(300);
        model.settle();
        assert!(model.map().nodes.values().all(|info| info.parked.is_none()));
        assert!(foreseen > 0 || model.copies_moved() == 0);
        model.assert_groups_even();
    }
}

#[test]
fn a_last_copy_is_repaired_at_once_however_many_are_parked() {
    let mut model = Model::found(16, 0);
    model.park(&model.pick_to_park(7), 1);
    let dead = model.up.pop_first().unwrap().0;
    model.run(8);
    assert_eq!(model.trios_by_copies_without(&BTreeSet::from([dead]))[..2], [0, 0]);
}

#[test]
fn a_parked_node_that_is_declared_dead_is_not_rebuilt() {
    let mut model = Model::found(8, 0);
    let nodes = model.pick_to_park(1);
    model.park(&nodes, 0);
    model.run(100);
    model.roster.presume_dead(*nodes.first().unwrap());
    assert_eq!(model.planner.plan(&model.council.state(), &model.roster, true), []);
}

#[test]
fn a_rebuild_goes_on_without_a_node_that_is_off_for_maintenance() {
    let mut model = Model::found(9, 0);
    model.stores_stall = true;
    model.up.remove(&NodeId(8));
    model.run(70);
    let incoming = |model: &Model| {
        let members = model.map().trios.into_values().flat_map(|trio| trio.members);
        members.filter(|it| !it.complete).map(|it| it.node).next()
    };
    let target = incoming(&model).unwrap();
    model.log(Command::SetStanding(target, Standing::Maintenance)).unwrap();
    model.up.remove(&target);
    model.stores_stall = false;
    model.run(70);
    assert_eq!(incoming(&model), None);
    assert_eq!(Margin::by_map(&model.map(), &BTreeSet::new()).without_loss(), Some(2));
}

#[test]
fn a_write_off_of_an_earlier_level_is_looked_into_once() {
    let mut model = Model::found(5, 0);
    let trio = TrioId(7);
    let entry = Level(9).encode(&Command::MarkWrittenOff(vec![trio]));
    let _ = Table::in_memory().apply(&model.council, 0, &entry);
    assert_eq!(model.map().trios[&trio].loss, Loss::Unsuspected);
    assert!(model.council.state().suspects_loss(trio));
    model.run(2);
    let info = model.map().trios[&trio].clone();
    assert_eq!(info.loss, Loss::Suspected);
    for (epoch, is_suspected) in [(info.epoch - 1, true), (info.epoch, false)] {
        model.log(Command::RuleOutLoss(info.members[0].node, Completion { trio, epoch })).unwrap();
        model.run(2);
        assert_eq!(model.council.state().suspects_loss(trio), is_suspected);
    }
}

#[test]
fn all_are_parked_or_none() {
    let model = Model::found(7, 0);
    let park = |nodes: &[u32]| {
        model.log(Command::Park(
            nodes.iter().copied().map(NodeId).collect(),
            Parking { survives: 0 },
        ))
    };
    assert_eq!(park(&[0, 1, 2]), Err(Denied::TooFewNodes));
    assert_eq!(park(&[0, 9]), Err(Denied::Unknown));
    assert_eq!(park::parked(&model.map()).len(), 0);
    assert_eq!((park(&[0]), park(&[1]), park(&[2])), (Ok(()), Ok(()), Err(Denied::TooFewNodes)));
    // Those that are parked count towards the number, and stay.
    assert_eq!(model.pick_to_park(2), BTreeSet::from([NodeId(0), NodeId(1)]));
}

#[test]
fn the_state_is_restored_from_its_table() {
    let (table, council, copy) = (Table::in_memory(), Council::default(), Council::default());
    let founder =
        |node| Founder { node: NodeId(node), endpoint: String::new(), rack: String::new() };
    council.apply(&table, 0, founding(&(0..6).map(founder).collect::<Vec<_>>())).unwrap();
    council.apply(&table, 0, Command::RebuildCap(Some(7))).unwrap();
    copy.restored(&table);
    let (state, copy) = (council.state(), copy.state());
    assert_eq!(state.map(), copy.map());
    assert_eq!(
        (&state.disks, &state.seated, state.last_serial),
        (&copy.disks, &copy.seated, copy.last_serial)
    );
}

/// The chance that three deaths lose data goes with the number of distinct trios, and the speed of
/// a rebuild with the number of distinct partners. A repeat would buy neither.
#[test]
fn in_a_large_cluster_trios_are_distinct_and_partners_seldom_repeat() {
    let sets = Model::found(400, 10).trio_sets();
    assert_eq!((sets.len(), sets.iter().collect::<BTreeSet<_>>().len()), (5333, 5333));
    for node in (0..400).map(NodeId) {
        let partners: BTreeSet<_> = sets.iter().filter(|it| it.contains(&node)).flatten().collect();
        assert!(partners.len() > 73, "{node}: {}", partners.len());
    }
}

#[test]
fn data_that_is_all_in_the_first_trios_is_evened_out_too() {
    for spread in [200, 400, 600, 800] {
        let mut model = Model::found(5, 5);
        let size = |trio: &TrioId| (700 + u64::from(trio.0).pow(2) * 37 % spread) << 20;
        model.sizes = model.map().trios.keys().map(|trio| (*trio, size(trio))).collect();
        (5..40).for_each(|node| model.register(node, rack(node, 5), TERABYTE));
        model.run(150);
        model.settle();
        model.assert_survives_any_rack();
        assert!(model.skew() < 0.1, "{spread}: {}", model.skew());
    }
}

#[test]
fn files_that_come_and_go_on_nearly_empty_disks_move_nothing() {
    let mut model = Model::found(40, 0);
    model.settle();
    let (steps, trios) = (model.steps.len(), Vec::from_iter(model.map().trios.into_keys()));
    for second in 0..200 {
        let size = |trio: TrioId| (u64::from(trio.0).pow(2) + second) % 7 * (1 << 20);
        model.sizes = trios.iter().map(|&trio| (trio, size(trio))).collect();
        model.run(1);
    }
    assert_eq!(model.steps[steps..], []);
}

#[test]
fn two_nodes_that_return_to_nearly_empty_disks_move_only_what_they_are_given() {
    let mut model = Model::found(150, 0);
    let size = |trio: TrioId| (u64::from(trio.0).pow(2) % 7) << 20;
    model.sizes = model.map().trios.into_keys().map(|trio| (trio, size(trio))).collect();
    let away = [NodeId(11), NodeId(45)];
    away.iter().for_each(|node| _ = model.up.remove(node));
    model.run(70);
    let before = model.steps.len();
    model.up.extend(away.map(|node| (node, TERABYTE)));
    model.run(1);
    // Nor does a new leader take those moves for growth.
    model.planner = Planner::default();
    model.settle();
    let targets = model.steps[before..].iter().filter_map(|step| match step {
        Step::MoveCopy { to, .. } => Some(*to),
        _ => None,
    });
    let (returned, others): (Vec<_>, Vec<_>) = targets.partition(|to| away.contains(to));
    assert!(returned.len() >= 40 && others.len() <= 10, "{}, {}", returned.len(), others.len());
}

#[test]
fn dozens_of_nodes_that_are_late_are_marked_silent_only_once_no_others_are_starting() {
    let mut model = Model::found(200, 0);
    let silent = |model: &Model| model.map().nodes.values().filter(|info| info.silent).count();
    model.up.retain(|node, _| node.0 < 160);
    for starter in (0..5).map(NodeId) {
        model.roster.forget(starter);
        model.report();
        assert_eq!(silent(&model), 0);
    }
    model.report();
    assert_eq!(silent(&model), 40);
}

/// At 1,000 nodes the square took longer than an election, so no council's leader lived to log its plan.
#[test]
fn relieving_one_busy_leader_does_not_have_every_node_search_the_cluster() {
    const NODES: usize = 200;
    let mut model = Model::found(NODES as u32, 0);
    let (map, busy) = (model.map(), NodeId(0));
    let others = map.shards.iter().filter(|(_, info)| {
        info.preferred != Some(busy) && info.seats.members.iter().any(|it| it.node == busy)
    });
    let steps = Vec::from_iter(others.take(2).map(|(shard, _)| Step::Prefer(*shard, busy)));
    model.log(Command::Plan(steps)).unwrap();
    let most_led = |model: &Model| {
        let mut leads = BTreeMap::<_, usize>::new();
        model.map().shards.values().for_each(|it| *leads.entry(it.preferred).or_default() += 1);
        leads.into_values().max()
    };
    assert_eq!(most_led(&model), Some(3));
    NODES_SEARCHED.set(0);
    model.run(1);
    assert_eq!(most_led(&model), Some(1));
    assert!(NODES_SEARCHED.get() < 5 * NODES, "it searched {} nodes", NODES_SEARCHED.get());
}
