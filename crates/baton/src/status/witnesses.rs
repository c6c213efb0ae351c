//! The mounts whose kernels will not show them the bytes that direct I/O loses.

use std::{collections::BTreeMap, time::Duration};

use baton_wire::{activity::GetActivity, admin::NodeStatus};
use futures::future::join_all;

use super::name_nodes;
use crate::admin::Admin;

/// A mount that does not answer serves no direct I/O either.
const PATIENCE: Duration = Duration::from_millis(500);

/// A line for each cause.
pub async fn advice(admin: &Admin, mounted: impl Iterator<Item = &NodeStatus>) -> Vec<String> {
    let answers = join_all(mounted.map(async |row| {
        let activity = admin.rpc.call(row.node, &GetActivity, PATIENCE).await.ok()??;
        Some((activity.why_no_witness?, row))
    }));
    let mut by_cause = BTreeMap::<String, Vec<&NodeStatus>>::new();
    for (cause, row) in answers.await.into_iter().flatten() {
        by_cause.entry(cause).or_default().push(row);
    }
    let line = |(cause, nodes): (String, Vec<_>)| {
        format!(
            "{}: no eBPF tracepoints ({cause}). So bytes that direct I/O puts into a shared mapping \
             can vanish with no error. It takes Linux 6.12 with BTF, and root's right to use `bpf`.",
            name_nodes(&nodes)
        )
    };
    by_cause.into_iter().map(line).collect()
}
