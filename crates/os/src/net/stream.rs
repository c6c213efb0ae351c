//! Framing, encrypting and copying for one connection. Any thread may do it, and it never waits.

use std::{
    cell::RefCell,
    io::{self, BufRead, IoSlice, Write},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use baton_host::{BACKLOG_AFTER, Packet, Time};
use tokio::{
    io::{AsyncRead, ReadBuf},
    net::{TcpStream, tcp::OwnedReadHalf},
};

use super::{
    couriers::Outlet,
    frame::{Decoder, Outbox},
    link::SendQueue,
};
use crate::clock;

/// The most bytes that one connection moves each way before other work has a turn.
pub(super) const TURN_BYTES: usize = 256 * 1024;
const SLICES_MAX: usize = 64;

thread_local! {
    /// All connections read into this, so an idle one needs no buffer of its own.
    static SCRATCH: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(TURN_BYTES));
}

pub(super) struct Stream {
    inlet: OwnedReadHalf,
    pub outlet: Arc<Outlet>,
    tls: rustls::Connection,
    decoder: Decoder,
    queue: Arc<SendQueue>,
    /// Taken from the queue, so that senders never wait for encryption.
    outbox: Outbox,
    /// Since when there has been more to send than the socket takes.
    sending_since: Option<Time>,
    /// Since when every read has ended in the middle of a packet.
    receiving_since: Option<Time>,
    /// Nothing more will be queued, and the peer is to be told so.
    pub is_closing: bool,
    sent_close: bool,
    got_close: bool,
    pub progress: Progress,
}

/// What has happened on a connection that its role has yet to hear of.
#[derive(Default)]
pub(super) struct Progress {
    pub packets: Vec<Packet>,
    pub sent: usize,
    pub received: usize,
    /// When bytes that had long been queuing last moved.
    pub backlog_moved: Option<Time>,
    pub got_close: bool,
}

impl Progress {
    /// Whether the role should be woken for it.
    pub(super) fn is_urgent(&self) -> bool {
        !self.packets.is_empty() || self.backlog_moved.is_some() || self.got_close
    }

    pub(super) fn add(&mut self, later: Self) {
        self.packets.extend(later.packets);
        self.sent += later.sent;
        self.received += later.received;
        self.backlog_moved = later.backlog_moved.or(self.backlog_moved);
        self.got_close |= later.got_close;
    }

    /// Some bytes have moved in a direction that has been busy since then.
    fn note_movement(&mut self, busy_since: Option<Time>) {
        if busy_since.is_some_and(|since| clock::now() - since >= BACKLOG_AFTER) {
            self.backlog_moved = Some(clock::now());
        }
    }
}

impl Stream {
    pub(super) fn new(
        socket: TcpStream,
        mut tls: rustls::Connection,
        queue: Arc<SendQueue>,
    ) -> Self {
        // It is given a turn's worth at a time, and only when it has sent the last.
        tls.set_buffer_limit(None);
        let (inlet, outlet) = socket.into_split();
        Self {
            inlet,
            outlet: Outlet::new(outlet),
            tls,
            decoder: Decoder::default(),
            queue,
            outbox: Outbox::default(),
            sending_since: None,
            receiving_since: None,
            is_closing: false,
            sent_close: false,
            got_close: false,
            progress: Progress::default(),
        }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.got_close && self.sent_close && !self.tls.wants_write()
    }

    /// How many bytes wait to be encrypted.
    pub(super) fn queued(&self) -> usize {
        self.queue.len()
    }

    pub(super) fn incoming_len(&self) -> usize {
        self.decoder.bulk_len()
    }

    /// Whether the socket has taken all that has been encrypted.
    pub(super) fn is_flushed(&self) -> bool {
        !self.tls.wants_write()
    }

    pub(super) fn is_readable(&self, context: &mut Context<'_>) -> bool {
        self.outlet.socket().poll_read_ready(context).is_ready()
    }

    pub(super) fn is_writable(&self, context: &mut Context<'_>) -> bool {
        self.outlet.socket().poll_write_ready(context).is_ready()
    }

    /// Ready once it has used up its turn.
    pub(super) fn poll_receive(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut moved = 0;
        while moved < TURN_BYTES {
            if self.got_close {
                return Poll::Pending;
            }
            moved += ready!(SCRATCH.with_borrow_mut(|scratch| self.poll_read(context, scratch)))?;
            self.progress.note_movement(self.receiving_since);
            let is_midway = self.decoder.is_midway();
            self.receiving_since =
                is_midway.then(|| self.receiving_since.unwrap_or_else(clock::now));
        }
        Poll::Ready(Ok(()))
    }

    fn poll_read(
        &mut self,
        context: &mut Context<'_>,
        scratch: &mut Vec<u8>,
    ) -> Poll<io::Result<usize>> {
        let mut buffer = ReadBuf::uninit(scratch.spare_capacity_mut());
        ready!(Pin::new(&mut self.inlet).poll_read(context, &mut buffer))?;
        let mut bytes = buffer.filled();
        if bytes.is_empty() {
            return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
        }
        self.progress.received += bytes.len();
        while !bytes.is_empty() && !self.got_close {
            self.tls.read_tls(&mut bytes)?;
            self.decrypt()?;
        }
        Poll::Ready(Ok(buffer.filled().len()))
    }

    /// Decrypts what has been read, and adds each packet that is whole to the progress.
    pub(super) fn decrypt(&mut self) -> io::Result<()> {
        let state = self.tls.process_new_packets();
        let state = state.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        let mut left = state.plaintext_bytes_to_read();
        let mut reader = self.tls.reader();
        while left > 0 {
            let mut plain = reader.fill_buf()?;
            let len = plain.len();
            while let Some(packet) = self.decoder.next(&mut plain)? {
                self.progress.packets.push(packet);
            }
            reader.consume(len);
            left -= len;
        }
        if state.peer_has_closed() {
            self.got_close = true;
            self.progress.got_close = true;
        }
        Ok(())
    }

    /// Encrypts all that is queued, for somebody else to write.
    pub(super) fn make_parcel(&mut self) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        while self.encrypt()? > 0 {}
        while self.tls.wants_write() {
            self.progress.sent += self.tls.write_tls(&mut bytes)?;
        }
        Ok(bytes)
    }

    /// Ready once it has used up its turn.
    pub(super) fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.outlet.poll_clear(context))?;
        let mut moved = 0;
        loop {
            while self.tls.wants_write() {
                ready!(self.outlet.socket().poll_write_ready(context))?;
                match self.tls.write_tls(&mut NonBlocking(self.outlet.socket())) {
                    Ok(count) => {
                        self.progress.sent += count;
                        self.progress.note_movement(self.sending_since);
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

    /// Moves up to a turn's worth of bytes from the queue into TLS records.
    fn encrypt(&mut self) -> io::Result<usize> {
        if self.outbox.len() == 0 && !self.queue.take_all(&mut self.outbox) {
            if self.is_closing && !std::mem::replace(&mut self.sent_close, true) {
                self.tls.send_close_notify();
            }
            return Ok(0);
        }
        let mut slices = [IoSlice::new(&[]); SLICES_MAX];
        let used = self.outbox.peek(&mut slices, TURN_BYTES);
        let count = self.tls.writer().write_vectored(&slices[..used])?;
        self.outbox.advance(count);
        self.queue.release(count);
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
