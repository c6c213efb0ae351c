//! Times calls between two machines on the loopback interface, with TLS, and jobs on the disk pool.
//!
//!     cargo run --release -p baton-os --example echo

use std::time::{Duration, Instant};

use baton_os::{Authority, Identity, Machine, Rights};
use baton_rpc::Rpc;
use baton_wire::{NodeId, Role, call};
use bytes::Bytes;
use futures::future::join_all;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

const SERVER: NodeId = NodeId(0);
const PATIENT: Duration = Duration::from_secs(10);

/// Answered with no bulk.
#[derive(Serialize, Deserialize)]
struct Take;
call!(1, Store, Take => ());

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let authority = Authority::generate()?;
    let machine =
        |node| Machine::without_disk(&authority.issue(Identity { node, rights: Rights::Storage })?);
    let (server, caller) = (machine(SERVER)?, machine(NodeId(1))?);
    let listener = server.listen("127.0.0.1:0".parse()?)?;
    let endpoint = listener.address()?.to_string();
    let _server = server.spawn(Role::Store, async |host| {
        let rpc = Rpc::new(host);
        rpc.serve(async |_, Take| ());
        drop(listener.serve().await);
    })?;

    println!("{:<28}{:>12}{:>12}", "", "wall µs", "CPU µs");
    caller.run(Role::Mount, async |host| {
        host.introduce(SERVER, &endpoint);
        let rpc = Rpc::new(host.clone());
        let call = async |bulk: &Bytes| {
            rpc.call_with(SERVER, &Take, bulk.clone(), PATIENT).await.expect("the server answers");
        };
        for (bytes, at_once, count) in [
            (100, 1, 10_000),
            (100, 32, 64_000),
            (64 << 10, 1, 4_000),
            (1 << 20, 1, 500),
            (4 << 20, 4, 200),
        ] {
            let bulk = Bytes::from(vec![7; bytes]);
            time(&format!("{bytes} bytes, {at_once} at once"), at_once, count, async || {
                call(&bulk).await
            })
            .await;
        }
        time("an empty disk job", 1, 10_000, async || host.blocking(|| ()).await).await;
    })?;
    Ok(())
}

/// Prints the time for each piece of work, and the CPU that both ends used for it.
async fn time(what: &str, at_once: u32, count: u32, work: impl AsyncFn()) {
    let cpu = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    work().await;
    let (began, cpu_before) = (Instant::now(), cpu());
    join_all((0..at_once).map(async |_| {
        for _ in 0..count / at_once {
            work().await;
        }
    }))
    .await;
    let each = |total: Duration| total.as_secs_f64() * 1e6 / f64::from(count);
    println!("{what:<28}{:>12.1}{:>12.1}", each(began.elapsed()), each(cpu() - cpu_before));
}
