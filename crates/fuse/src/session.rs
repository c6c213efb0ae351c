//! Serving requests, on the thread that also runs the client.
//!
//! A request that the client's caches can answer is served where it is read, with no hand-off.

mod wind_down;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    rc::Rc,
    task::{Context, Waker},
    time::{Duration, Instant},
};

use baton_fuse_proto::request::{self, Op, Request};
use baton_fuse_sys::connection::Connection;
use baton_wire::Errno;
use bytes::Bytes;

use crate::{barrier::Barriers, follow::Follower, ops::Filesystem};

/// How long requests may keep the thread from its other tasks, such as renewals and recalls.
const TURN: Duration = Duration::from_micros(200);

pub struct Session {
    connection: Connection,
    server: Rc<Server>,
    /// Requests that have been read during a wind-down, and not begun. Each blocks a thread or
    /// takes one of the kernel's background slots, which bounds them.
    parked: Vec<Bytes>,
}

struct Server {
    filesystem: Rc<Filesystem>,
    /// The kernel knows that only as a flag of one mount, which a bind mount can drop.
    is_read_only: bool,
    follower: Rc<Follower>,
    /// How many requests have been begun and not finished.
    unfinished: Cell<usize>,
    /// Those among them that may wait for a lock, by their unique numbers.
    waiting: RefCell<BTreeMap<u64, Bytes>>,
}

impl Session {
    pub fn new(connection: Connection, filesystem: Rc<Filesystem>, is_read_only: bool) -> Self {
        let (follower, unfinished, waiting, parked) = Default::default();
        let server = Rc::new(Server { filesystem, is_read_only, follower, unfinished, waiting });
        Self { connection, server, parked }
    }

    /// Returns once the file system has been unmounted. It may be dropped and called again.
    pub async fn run(&mut self) -> io::Result<()> {
        self.read(false).await
    }

    /// Serves only the thread that takes calls from the gate. Any other answer could bring a page or a size back.
    /// Reads, writes and truncations fail now, as they would at the end of the mount, since a purge waits for them.
    pub async fn serve_only_gate(&mut self) -> io::Result<()> {
        let filesystem = &self.server.filesystem;
        let dispose = |message: &[u8]| match request::decode(message) {
            Some((request, op)) if Barriers::is_trip(&request, &op) => {}
            Some((request, Op::Read(_) | Op::Write(..) | Op::SetAttr(_))) => {
                filesystem.caches().device.fail(request.unique, Errno(libc::ENOTCONN));
            }
            Some((request, op)) => _ = filesystem.answer_taker(&request, &op),
            None => {}
        };
        self.parked.drain(..).for_each(|message| dispose(&message));
        while let Some((message, _)) = self.connection.next().await? {
            dispose(message);
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Serves requests that a predecessor had read.
    pub fn replay(&self, messages: Vec<Bytes>) {
        self.server.replay(messages);
    }

    async fn read(&mut self, is_parking: bool) -> io::Result<()> {
        let mut turn_began = Instant::now();
        while let Some((message, has_waited)) = self.connection.next().await? {
            if has_waited {
                turn_began = Instant::now();
                self.server.follower.waited();
            }
            let cut_short = || io::Error::other("a FUSE request had no header");
            let (request, op) = request::decode(message).ok_or_else(cut_short)?;
            if is_parking && !self.server.cannot_wait(&request, &op) {
                self.parked.push(Bytes::copy_from_slice(message));
            } else {
                self.server.begin(request, op, message);
            }
            if turn_began.elapsed() > TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
        }
        Ok(())
    }
}

impl Server {
    fn replay(self: &Rc<Self>, messages: Vec<Bytes>) {
        for message in messages {
            if let Some((request, op)) = request::decode(&message) {
                self.begin(request, op, &message);
            }
        }
    }

    fn begin(self: &Rc<Self>, request: Request, op: Op, message: &[u8]) {
        if Barriers::is_for_us(&request, &op) {
            return self.filesystem.barriers.serve(&request, op);
        }
        if self.filesystem.answer_taker(&request, &op)
            || self.filesystem.answer_lease_breaker(&request, &op)
            || self.filesystem.answer_flusher(&request, &op)
            || self.is_read_only && self.filesystem.refuse_change(&request, &op)
        {
            return;
        }
        if self.filesystem.caches().door.errand(request.pid).is_none() {
            self.follower.arrived(&request, &op, Instant::now());
        }
        let may_wait = matches!(op, Op::Lock { wait: true, .. });
        let mut serving = Box::pin(self.filesystem.clone().serve(request, op));
        // A task is polled again when it starts, and so learns its real waker.
        if serving.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready() {
            return;
        }
        self.unfinished.update(|unfinished| unfinished + 1);
        if may_wait {
            self.waiting.borrow_mut().insert(request.unique, Bytes::copy_from_slice(message));
        }
        let server = self.clone();
        self.filesystem.host().spawn(async move {
            server.follower.clone().see_through(serving).await;
            server.unfinished.update(|unfinished| unfinished - 1);
            server.waiting.borrow_mut().remove(&request.unique);
        });
    }
}
