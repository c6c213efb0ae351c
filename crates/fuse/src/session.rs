//! Reading requests, on the thread that also runs the client.
//!
//! A request that the client's caches can answer is served where it is read, with no hand-off.

use std::{
    io,
    rc::Rc,
    sync::Arc,
    task::{Context, Waker},
    time::{Duration, Instant},
};

use rustix::io::Errno as OsError;
use tokio::io::{Interest, unix::AsyncFd};
use zerocopy::IntoBytes;

use crate::{
    follow::Follower,
    kernel::{
        device::Device,
        init::{self, Features},
        request::{self, Op, Request},
    },
    ops::Filesystem,
};

/// The largest write, and room for its headers.
const BUFFER_LEN: usize = init::MAX_WRITE + 4096;
/// How long requests may keep the thread from its other tasks, such as renewals and recalls.
const TURN: Duration = Duration::from_micros(200);

pub struct Session {
    device: AsyncFd<Arc<Device>>,
    buffer: Box<[u8]>,
}

impl Session {
    /// Answers the kernel's first request.
    pub async fn begin(device: Device) -> io::Result<(Self, Features)> {
        // SAFETY: the device owns its descriptor, and never replaces it.
        let device =
            unsafe { AsyncFd::register_with_interest(Arc::new(device), Interest::READABLE)? };
        let mut session = Self { device, buffer: vec![0; BUFFER_LEN].into() };
        let Some((request, Op::Init { offer, more_flags })) = session.next().await? else {
            return Err(io::Error::other("the kernel did not begin with INIT"));
        };
        let (answer, features) = init::negotiate(&offer, more_flags)?;
        session.device.get_ref().reply(request.unique, answer.as_bytes());
        Ok((session, features))
    }

    pub fn device(&self) -> Arc<Device> {
        self.device.get_ref().clone()
    }

    /// Returns once the file system has been unmounted.
    pub async fn run(mut self, filesystem: Rc<Filesystem>) -> io::Result<()> {
        let _upkeep = filesystem.start_upkeep();
        let mut turn_began = Instant::now();
        let follower = Rc::<Follower>::default();
        while let Some((request, op)) = self.next().await? {
            if !filesystem.is_ours(&request) {
                follower.arrived(&request, &op, Instant::now());
            }
            let mut serving = Box::pin(filesystem.clone().serve(request, op));
            // A task is polled again when it starts, and so learns its real waker.
            if serving.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending() {
                filesystem.host().spawn(follower.clone().see_through(serving));
            }
            if turn_began.elapsed() > TURN {
                tokio::task::yield_now().await;
                turn_began = Instant::now();
            }
        }
        Ok(())
    }

    async fn next(&mut self) -> io::Result<Option<(Request, Op)>> {
        loop {
            // An unmount shows as an error rather than as input.
            let mut ready = self.device.ready(Interest::READABLE | Interest::ERROR).await?;
            match rustix::io::read(self.device.get_ref(), &mut self.buffer[..]) {
                Ok(len) => {
                    let decoded = request::decode(&self.buffer[..len]);
                    let cut_short = || io::Error::other("a FUSE request had no header");
                    return decoded.map(Some).ok_or_else(cut_short);
                }
                Err(OsError::AGAIN) => ready.clear_ready(),
                // The caller gave up before we had read its request.
                Err(OsError::NOENT | OsError::INTR) => {}
                Err(OsError::NODEV | OsError::CONNABORTED) => return Ok(None),
                Err(error) => return Err(error.into()),
            }
        }
    }
}
