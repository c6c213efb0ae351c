//! Watching a socket's send buffer drain.
//!
//! The kernel takes a megabyte at once, which a slow link needs many seconds for. The daemon writes nothing
//! meanwhile, so only the kernel can say that the bytes are moving.

use std::{
    os::fd::AsFd,
    pin::Pin,
    task::{Context, Poll},
};

use baton_host::BACKLOG_AFTER;
use tokio::time::{Instant, Sleep, sleep};

use super::socket::Sent;

#[derive(Default)]
pub(super) struct Drain {
    /// Runs only while the buffer may have something in it.
    timer: Option<Pin<Box<Sleep>>>,
    seen: Sent,
}

impl Drain {
    pub(super) fn note_write(&mut self) {
        self.timer.get_or_insert_with(|| Box::pin(sleep(BACKLOG_AFTER)));
    }

    /// Ready when the peer has acknowledged part of what was queued at the last look, but not all.
    pub(super) fn poll_movement(
        &mut self,
        socket: impl AsFd,
        context: &mut Context<'_>,
    ) -> Poll<()> {
        let mut has_moved = false;
        while let Some(timer) = &mut self.timer
            && timer.as_mut().poll(context).is_ready()
        {
            let now = Sent::on(&socket).unwrap_or_default();
            let before = std::mem::replace(&mut self.seen, now);
            has_moved |=
                (1..before.queued).contains(&now.acknowledged.wrapping_sub(before.acknowledged));
            match now.queued {
                0 => self.timer = None,
                _ => timer.as_mut().reset(Instant::now() + BACKLOG_AFTER),
            }
        }
        if has_moved { Poll::Ready(()) } else { Poll::Pending }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::poll_fn,
        io::{Read, Write},
        net::{TcpListener, TcpStream},
    };

    use tokio::time::timeout;

    use super::*;

    #[test]
    fn a_full_buffer_moves_only_while_the_peer_takes_from_it() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        rustix::net::sockopt::set_socket_recv_buffer_size(&listener, 4096).unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut receiver, mut drain) = (listener.accept().unwrap().0, Drain::default());
        rustix::net::sockopt::set_socket_send_buffer_size(&sender, 200_000).unwrap();
        sender.set_nonblocking(true).unwrap();
        while sender.write(&[0; 1 << 16]).is_ok() {}
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(async {
            drain.note_write();
            let mut moves_within = async |looks| {
                let movement = poll_fn(|context| drain.poll_movement(&sender, context));
                timeout(BACKLOG_AFTER * looks, movement).await.is_ok()
            };
            // The peer's own buffer fills first.
            while moves_within(4).await {}
            assert!(!moves_within(4).await);
            receiver.read_exact(&mut [0; 1 << 15]).unwrap();
            assert!(moves_within(100).await);
        });
    }
}
