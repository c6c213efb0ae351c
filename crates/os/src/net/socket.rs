//! The TCP settings of every connection.

use std::{io, os::fd::AsFd, time::Duration};

use rustix::net::sockopt;

/// A connection whose bytes go unacknowledged for this long is dropped, and the next packet dials
/// afresh. Left alone, TCP would double its wait after each try, and stay silent for as long again
/// after a partition had healed.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(2);

pub(super) fn tune(socket: impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(&socket, true)?;
    sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_MAX.as_millis() as u32)?;
    Ok(())
}

/// Runs one step of opening a connection, for a bounded time.
pub(super) async fn within<T>(
    limit: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(limit, step).await?
}
