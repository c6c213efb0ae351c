//! Carries one open connection's packets in both directions.
//!
//! An idle connection closes without losing a packet: each end stops using it, sends what it has,
//! says so with TLS's `close_notify`, and reads on until the other has said the same. Any other
//! ending is an error, which is how the death of a process becomes known at once.

use std::{
    io::{self, BufRead, IoSlice, Write},
    pin::{Pin, pin},
    rc::Rc,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use baton_host::Time;
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::{TcpStream, tcp::OwnedReadHalf},
    time::{Instant, Sleep, sleep},
};

use super::{
    Switch,
    couriers::{Outlet, PARCEL_MAX},
    frame::Decoder,
    link::Link,
};
use crate::clock;

/// The most bytes that one connection moves each way before the role's other work has a turn.
pub(super) const TURN_BYTES: usize = 256 * 1024;
const SLICES_MAX: usize = 64;

/// A connection is closed after one whole period without traffic. The dialler's period is the
/// shorter, so normally it goes first.
const IDLE_DIALLED: Duration = Duration::from_millis(if cfg!(test) { 150 } else { 120_000 });
const IDLE_ACCEPTED: Duration = Duration::from_secs(300);

pub(super) struct Pump<'a> {
    switch: &'a Switch,
    link: &'a Rc<Link>,
    inlet: OwnedReadHalf,
    outlet: Arc<Outlet>,
    tls: rustls::Connection,
    decoder: Decoder,
    /// Since when there has been more to send than the socket takes.
    sending_since: Option<Time>,
    /// Since when every read has ended in the middle of a packet.
    receiving_since: Option<Time>,
    was_used: bool,
    sent_close: bool,
    got_close: bool,
}

enum Pause {
    Turn,
    Closed,
}

impl<'a> Pump<'a> {
    pub(super) fn new(
        switch: &'a Switch,
        link: &'a Rc<Link>,
        socket: TcpStream,
        mut tls: rustls::Connection,
    ) -> Self {
        // It is given a turn's worth at a time, and only when it has sent the last.
        tls.set_buffer_limit(None);
        let (decoder, sending_since, receiving_since, was_used, sent_close, got_close) =
            Default::default();
        let (inlet, outlet) = socket.into_split();
        let outlet = Outlet::new(outlet);
        Self {
            switch,
            link,
            inlet,
            outlet,
            tls,
            decoder,
            sending_since,
            receiving_since,
            was_used,
            sent_close,
            got_close,
        }
    }

    pub(super) async fn run(mut self) -> io::Result<()> {
        // The handshake may have read past its own end.
        self.deliver()?;
        let mut idle = pin!(sleep(self.idle_period()));
        loop {
            match std::future::poll_fn(|context| self.poll(context, idle.as_mut())).await? {
                Pause::Turn => tokio::task::yield_now().await,
                Pause::Closed => return Ok(()),
            }
        }
    }

    fn poll(
        &mut self,
        context: &mut Context<'_>,
        idle: Pin<&mut Sleep>,
    ) -> Poll<io::Result<Pause>> {
        self.watch_idleness(context, idle)?;
        let read_a_turn = self.poll_receive(context)?.is_ready();
        let is_clear = self.outlet.poll_clear(context)?.is_ready();
        let handed_over = is_clear && self.hand_over(context)?;
        let sent_a_turn = is_clear && !handed_over && self.poll_send(context)?.is_ready();
        if self.got_close && self.sent_close && !self.tls.wants_write() {
            Poll::Ready(Ok(Pause::Closed))
        } else if read_a_turn || sent_a_turn {
            Poll::Ready(Ok(Pause::Turn))
        } else {
            self.link.pump.set(Some(context.waker().clone()));
            Poll::Pending
        }
    }

    fn idle_period(&self) -> Duration {
        if self.link.dialled.is_some() { IDLE_DIALLED } else { IDLE_ACCEPTED }
    }

    fn watch_idleness(
        &mut self,
        context: &mut Context<'_>,
        mut idle: Pin<&mut Sleep>,
    ) -> io::Result<()> {
        while idle.as_mut().poll(context).is_ready() {
            match std::mem::take(&mut self.was_used) {
                true => {}
                false if self.link.retired.get() => return Err(io::ErrorKind::TimedOut.into()),
                false => self.switch.retire(self.link),
            }
            idle.as_mut().reset(Instant::now() + self.idle_period());
        }
        Ok(())
    }

    /// Ready once it has used up its turn.
    fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut moved = 0;
        while moved < TURN_BYTES {
            if self.got_close {
                return Poll::Pending;
            }
            let mut scratch = self.switch.scratch();
            let mut buffer = ReadBuf::uninit(scratch.spare_capacity_mut());
            ready!(Pin::new(&mut self.inlet).poll_read(context, &mut buffer))?;
            let mut bytes = buffer.filled();
            if bytes.is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            moved += bytes.len();
            self.was_used = true;
            self.switch.traffic().count_received(bytes.len());
            while !bytes.is_empty() && !self.got_close {
                self.tls.read_tls(&mut bytes)?;
                self.deliver()?;
            }
            self.switch.note_movement(self.link.peer, self.receiving_since);
            let is_midway = self.decoder.is_midway();
            self.receiving_since =
                is_midway.then(|| self.receiving_since.unwrap_or_else(clock::now));
        }
        Poll::Ready(Ok(()))
    }

    /// Decrypts what has been read, and hands over each packet that is whole.
    fn deliver(&mut self) -> io::Result<()> {
        let state = self.tls.process_new_packets();
        let state = state.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let mut left = state.plaintext_bytes_to_read();
        let mut reader = self.tls.reader();
        while left > 0 {
            let mut plain = reader.fill_buf()?;
            let len = plain.len();
            while let Some(packet) = self.decoder.next(&mut plain)? {
                self.switch.received(self.link, packet);
            }
            reader.consume(len);
            left -= len;
        }
        if state.peer_has_closed() {
            self.got_close = true;
            self.switch.retire(self.link);
        }
        Ok(())
    }

    /// Has a courier send all that is in the outbox, if that is little and the role is busy.
    fn hand_over(&mut self, context: &Context<'_>) -> io::Result<bool> {
        let len = self.link.outbox.borrow().len();
        let is_simple = !self.tls.wants_write() && !self.link.retired.get();
        if !(is_simple && (1..=PARCEL_MAX).contains(&len) && self.switch.couriers.want_next()) {
            return Ok(false);
        }
        let mut bytes = Vec::new();
        while self.encrypt()? > 0 {}
        while self.tls.wants_write() {
            self.tls.write_tls(&mut bytes)?;
        }
        self.switch.traffic().count_sent(bytes.len());
        self.switch.couriers.carry(&self.outlet, bytes, context.waker().clone());
        Ok(true)
    }

    /// Ready once it has used up its turn. The outlet must be clear.
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut moved = 0;
        loop {
            while self.tls.wants_write() {
                ready!(self.outlet.socket().poll_write_ready(context))?;
                match self.tls.write_tls(&mut NonBlocking(self.outlet.socket())) {
                    Ok(count) => {
                        self.switch.traffic().count_sent(count);
                        self.switch.note_movement(self.link.peer, self.sending_since);
                    }
                    Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                        self.sending_since.get_or_insert_with(clock::now);
                    }
                    Err(error) => return Poll::Ready(Err(error)),
                }
            }
            if moved >= TURN_BYTES {
                return Poll::Ready(Ok(()));
            }
            moved += self.encrypt()?;
            if !self.tls.wants_write() {
                self.sending_since = None;
                return Poll::Pending;
            }
        }
    }

    /// Moves up to a turn's worth of bytes from the outbox into TLS records.
    fn encrypt(&mut self) -> io::Result<usize> {
        let mut outbox = self.link.outbox.borrow_mut();
        if outbox.len() == 0 {
            if self.link.retired.get() && !std::mem::replace(&mut self.sent_close, true) {
                self.tls.send_close_notify();
            }
            return Ok(0);
        }
        let mut slices = [IoSlice::new(&[]); SLICES_MAX];
        let used = outbox.peek(&mut slices, TURN_BYTES);
        let count = self.tls.writer().write_vectored(&slices[..used])?;
        outbox.advance(count);
        self.was_used = true;
        Ok(count)
    }
}

struct NonBlocking<'a>(&'a TcpStream);

impl Write for NonBlocking<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.try_write(bytes)
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        match slices {
            [only] => self.0.try_write(only),
            _ => self.0.try_write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use baton_host::{NetEvent, Packet};
    use baton_wire::{Address, NodeId, Role};
    use bytes::Bytes;
    use tokio::sync::mpsc;

    use super::*;
    use crate::{Authority, Identity, Machine, Rights};

    /// The peers are sent to just before, while and after their connections are closed.
    #[test]
    fn closing_an_idle_connection_loses_no_packet() {
        const PEERS: u32 = 12;
        const ROUNDS: u32 = 6;
        let authority = Authority::generate().unwrap();
        let machine = |node| {
            let identity = Identity { node: NodeId(node), rights: Rights::Storage };
            Machine::without_disk(&authority.issue(identity).unwrap()).unwrap()
        };
        let start_echo = |node| {
            let echo = machine(node);
            let listener = echo.listen("127.0.0.1:0".parse().unwrap()).unwrap();
            let endpoint = listener.address().unwrap().to_string();
            let role = echo.spawn(Role::Store, async |host| {
                let replier = host.clone();
                host.on_net_event(Box::new(move |event| {
                    if let NetEvent::Packet { from, packet } = event {
                        replier.send(from, packet);
                    }
                }));
                drop(listener.serve().await);
            });
            (NodeId(node), endpoint, role.unwrap())
        };
        let echoes: Vec<_> = (0..PEERS).map(start_echo).collect();
        let caller = machine(PEERS);
        let result = caller.run(Role::Mount, async |host| {
            let (events, mut inbox) = mpsc::unbounded_channel();
            host.on_net_event(Box::new(move |event| drop(events.send(event))));
            for (node, endpoint, _) in &echoes {
                host.introduce(*node, endpoint);
                let (sender, to) = (host.clone(), Address { node: *node, role: Role::Store });
                host.spawn(async move {
                    for _ in 0..ROUNDS {
                        sender.send(
                            to,
                            Packet { head: Bytes::from_static(b"?"), ..Packet::default() },
                        );
                        sleep(
                            IDLE_DIALLED * 2
                                + Duration::from_millis(u64::from(to.node.0).pow(2) * 2),
                        )
                        .await;
                    }
                });
            }
            for _ in 0..PEERS * ROUNDS {
                let event = host.timeout(Duration::from_secs(30), inbox.recv()).await;
                assert!(matches!(event, Ok(Some(NetEvent::Packet { .. }))), "{event:?}");
            }
        });
        result.unwrap();
        // With TLS's overhead a packet takes 31 bytes here, and a greeting or a farewell 24.
        let formalities =
            (caller.traffic(Role::Mount).bytes_sent() as u32 - PEERS * ROUNDS * 31) / 24;
        assert!(formalities > 4 * PEERS, "connections were hardly closed: {formalities}");
    }
}
