//! Making sure of a `Safe` before somebody acts on it.
//!
//! The council's status is made of reports that are a second or two old. A node may have died
//! since, or found damage. So the stores are asked themselves.

use std::time::Duration;

use baton_rpc::Rpc;
use baton_wire::{
    admin::{NodeStatus, Safety, Status},
    store::Attest,
};
use futures::future::join_all;

const TIMEOUT: Duration = Duration::from_secs(2);

/// Lowers a status of `Safe` unless every store in it vouches for its copies now. Those that do not
/// are shown as being in doubt. The caller must have been introduced to the nodes.
pub async fn confirm_safety(rpc: &Rpc, status: &mut Status) {
    if status.safety != Safety::Safe {
        return;
    }
    let counted = status.nodes.iter_mut().filter(|row| !row.info.silent && !row.holds_nothing());
    let ask = async |row: &mut NodeStatus| {
        let vouches = rpc.call(row.node, &Attest, TIMEOUT).await == Ok(true);
        if !vouches {
            row.trios_in_doubt = row.trios.max(1);
        }
        vouches
    };
    status.safety = match join_all(counted.map(ask)).await.iter().filter(|it| !**it).count() {
        0 => Safety::Safe,
        1 => Safety::Degraded,
        _ => Safety::AtRisk,
    };
}
