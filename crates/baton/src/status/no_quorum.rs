//! What `baton status` can find out when the council does not answer: each node's agent still has
//! the last map that it was given.

use std::time::Duration;

use baton_wire::{council::WatchMap, map::ClusterMap};
use futures::future::{join, join_all};

use crate::{admin::Admin, carry_on};

const PATIENCE: Duration = Duration::from_secs(2);

/// Says which of the council's seats are out of reach, and what to do.
pub async fn diagnose(admin: &Admin) -> String {
    let ask = async |node| admin.rpc.call(node, &WatchMap { have: 0 }, PATIENCE).await;
    let mut map = ClusterMap::default();
    let answers = join_all(admin.seeds.iter().map(|(node, _)| ask(*node))).await;
    answers.into_iter().flatten().flatten().for_each(|watched| map.update(watched.update));
    admin.council.learn(&map);

    let seats = map.council.members.iter();
    let seats = seats.filter_map(|it| Some((it.node, map.nodes.get(&it.node)?.endpoint.clone())));
    let (kind, nodes) = match map.version {
        0 => ("Seed", admin.seeds.clone()),
        _ => ("Council seat", seats.collect()),
    };
    let replies = join_all(nodes.iter().map(|(node, _)| ask(*node)));
    let (replies, survey) = join(replies, carry_on::survey(admin)).await;
    let lines = Vec::from_iter(nodes.iter().zip(replies).map(|((node, endpoint), reply)| {
        let state = match reply {
            Ok(_) if survey.blank.contains(node) => "answers, but was started on an EMPTY disk",
            Ok(_) => "answers",
            // Without its agent, a node still takes part in the survey.
            Err(_) if survey.answering.contains(node) => {
                "answers, but cannot use its disk: its log says why"
            }
            Err(_) => "does NOT answer",
        };
        format!("  - {kind} {node}, at {endpoint}, {state}.\n")
    }));
    let advice = match &survey.awaited[..] {
        [] => {
            "Bring back the machines that do not answer, or the network, with their disks as they \
             are. See that the others were started with their own disks mounted. The cluster \
             resumes by itself when three seats with sound disks are in touch."
                .into()
        }
        awaited => carry_on::advice(awaited),
    };
    format!(
        "The cluster's state is NOT KNOWN: the council did not answer.\n{}{advice}\n{}",
        lines.concat(),
        crate::recover::ADVICE
    )
}
