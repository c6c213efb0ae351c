//! All that the page shows, as one JSON object. The page turns totals into rates.

use baton_wire::{
    activity::{Activity, BUCKETS, Times},
    admin::{NodeStatus, Status},
};
use futures::future::join_all;
use serde_json::{Value, json};

use super::Site;
use crate::{status, top, viewer::Viewer};

const HOT_FILES: usize = 6;

impl Site {
    pub(super) async fn overview(&self, status: &Status) -> String {
        let map = self.admin.map().await.unwrap_or_default();
        let mounted = status.nodes.iter().filter(|node| node.session.is_some());
        let mounts = join_all(mounted.map(|node| self.describe_mount(node))).await;
        let bounds = (0..BUCKETS).map(|bucket| Times::bound(bucket).as_secs_f64());
        let overview = json!({
            "hot": top::busiest(&self.admin, &map, HOT_FILES, &Viewer::Anyone).await.files,
            "node": self.node(),
            "verdict": status::verdict(status.safety).1,
            "cluster": status::to_json(status),
            "bucket_seconds": bounds.collect::<Vec<_>>(),
            "mounts": mounts.into_iter().flatten().collect::<Vec<_>>(),
        });
        overview.to_string()
    }

    async fn describe_mount(&self, node: &NodeStatus) -> Option<Value> {
        let activity = self.activity(node.node).await?;
        let Activity { bytes_read, bytes_written, failures, times, .. } = &activity;
        let [look, read, _, change, sync] = times.each_ref().map(|times| times.counts);
        Some(json!({
            "node": node.node,
            "requests": activity.requests(),
            "read": bytes_read,
            "written": bytes_written,
            "failures": failures,
            "buckets": { "look": look, "read": read, "change": change, "sync": sync },
        }))
    }
}
