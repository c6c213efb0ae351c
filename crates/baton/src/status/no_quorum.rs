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
    let lines = join_all(nodes.iter().map(async |(node, endpoint)| {
        let state = if ask(*node).await.is_ok() { "answers" } else { "does NOT answer" };
        format!("  - {kind} {node}, at {endpoint}, {state}.\n")
    }));
    let (lines, survey) = join(lines, carry_on::survey(admin)).await;
    let advice = match &survey.awaited[..] {
        [] => {
            "Bring those machines or the network back, with their disks as they are. The cluster \
               resumes by itself when three seats are in touch."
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
