//! What many visitors of the web page may cost the cluster, and each other.

use std::{
    io::Read,
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

use crate::common::{Cluster, http_get};

#[test]
fn idle_connections_do_not_keep_a_health_check_waiting() {
    let cluster = Cluster::up();
    let address = cluster.web_address(0);
    let mut idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(&address).unwrap()));
    let began = Instant::now();
    assert!(http_get(&address, "/health").starts_with("HTTP/1.1"));
    assert!(began.elapsed() < Duration::from_secs(20), "{:?}", began.elapsed());
    assert_eq!(idle[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn a_flood_of_requests_has_the_cluster_asked_only_a_few_times_a_second() {
    let cluster = Cluster::up();
    let address = &cluster.web_address(0);
    thread::scope(|scope| {
        for path in ["/overview.json", "/metrics/cluster"].repeat(8) {
            scope.spawn(move || {
                // Each answer is newer than its request, so these take nine rounds.
                let began = Instant::now();
                (0..9).for_each(|_| assert!(http_get(address, path).starts_with("HTTP/1.1")));
                assert!(began.elapsed() >= Duration::from_secs(2), "{:?}", began.elapsed());
            });
        }
    });
}
