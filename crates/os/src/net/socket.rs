//! The TCP settings of every connection.

use std::{
    fs, io,
    os::fd::{AsFd, AsRawFd},
    sync::LazyLock,
    time::Duration,
};

use rustix::net::{AddressFamily, SocketType, sockopt};

/// A connection whose bytes go unacknowledged for this long is dropped, and the next packet dials
/// afresh. Left alone, TCP would double its wait after each try, and stay silent for as long again
/// after a partition had healed.
const UNACKNOWLEDGED_MAX: Duration = Duration::from_secs(2);

/// A lost packet is sent again after this many microseconds, in place of 200 ms. It is longer than the usual delay
/// of an acknowledgement.
const RETRANSMIT_MIN: libc::c_int = 50_000;
/// From Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;

pub(super) fn tune(socket: impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(&socket, true)?;
    sockopt::set_tcp_user_timeout(&socket, UNACKNOWLEDGED_MAX.as_millis() as u32)?;
    keep_window_through_pauses(&socket);
    let (fd, value) = (socket.as_fd().as_raw_fd(), &RETRANSMIT_MIN);
    // SAFETY: the value has that length, and is only read.
    let _older_kernels_cannot = unsafe {
        let (value, len) =
            (std::ptr::from_ref(value).cast(), size_of_val(value) as libc::socklen_t);
        libc::setsockopt(fd, libc::IPPROTO_TCP, TCP_RTO_MIN_US, value, len)
    };
    Ok(())
}

/// By default Linux takes a connection back to slow start whenever it has paused for 200 ms, as ours do between
/// tasks. A tile then takes three round trips, and a frame seven. BBR is exempt from that, and asking for it is the
/// only way out that leaves the machine's settings alone (journal/decisions/speed/slow-start-after-a-pause.md).
fn keep_window_through_pauses(socket: impl AsFd) {
    // Asking may make the kernel look for a module, so a refusal is remembered.
    static IS_NEEDED_AND_ALLOWED: LazyLock<bool> = LazyLock::new(|| {
        let setting = fs::read_to_string("/proc/sys/net/ipv4/tcp_slow_start_after_idle");
        let probe = || rustix::net::socket(AddressFamily::INET, SocketType::STREAM, None);
        !setting.is_ok_and(|it| it.trim() == "0") && probe().and_then(use_bbr).is_ok()
    });
    // Any other algorithm is an operator's choice.
    let is_default = sockopt::tcp_congestion(&socket).is_ok_and(|it| it == "cubic" || it == "reno");
    if is_default && *IS_NEEDED_AND_ALLOWED {
        let _it_is_only_slower_without = use_bbr(socket);
    }
}

fn use_bbr(socket: impl AsFd) -> rustix::io::Result<()> {
    sockopt::set_tcp_congestion(socket, "bbr")
}

/// What has become of the bytes that have been written to a socket.
#[derive(Clone, Copy, Default)]
pub(super) struct Sent {
    pub acknowledged: u64,
    /// Unsent or unacknowledged.
    pub queued: u64,
}

impl Sent {
    pub(super) fn on(socket: impl AsFd) -> io::Result<Self> {
        // `struct tcp_info` as far as `tcpi_bytes_acked`, which the C libraries' copies lack.
        let mut info = [0_u64; 16];
        let (fd, mut len) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
        let mut queued: libc::c_int = 0;
        // SAFETY: the kernel writes at most `len` bytes to the first, and one `int` to the second.
        let has_failed = unsafe {
            libc::getsockopt(
                fd,
                libc::IPPROTO_TCP,
                libc::TCP_INFO,
                info.as_mut_ptr().cast(),
                &mut len,
            ) < 0
                || libc::ioctl(fd, libc::TIOCOUTQ, &mut queued) < 0
        };
        match has_failed {
            true => Err(io::Error::last_os_error()),
            false => Ok(Self { acknowledged: info[15], queued: queued as u64 }),
        }
    }
}

/// Runs one step of opening a connection, for a bounded time.
pub(super) async fn within<T>(
    limit: Duration,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::time::timeout(limit, step).await?
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn a_connection_that_would_start_slowly_after_a_pause_gets_bbr_if_there_is_any() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let setting = fs::read_to_string("/proc/sys/net/ipv4/tcp_slow_start_after_idle").unwrap();
        let expected =
            if setting.trim() != "0" && use_bbr(&listener).is_ok() { "bbr" } else { "reno" };
        sockopt::set_tcp_congestion(&socket, "reno").unwrap();
        tune(&socket).unwrap();
        assert_eq!(sockopt::tcp_congestion(&socket).unwrap(), expected);
    }
}
