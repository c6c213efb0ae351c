//! Threads that write to sockets for a role that has a crowd to answer.
//!
//! A write costs more than most requests do, since the kernel carries the packet all the way to the
//! device. Handing one over costs a wake-up, which is no cheaper, so it pays only for many at once.

use std::{
    cell::RefCell,
    io,
    rc::Rc,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Waker, ready},
};

use tokio::net::{TcpStream, tcp::OwnedWriteHalf};

use super::meter::Meter;
use crate::{clock, pool::Pool};

const THREADS: usize = 3;
/// A role is busy while it makes this many small writes in each of a [`Meter`]'s periods.
const BUSY_WRITES: u32 = 40;
/// A courier is woken when this many parcels have gathered, or the role has no more for now...
const ROUND_MAX: usize = 8;
/// ...unless there are fewer than this, which the role writes itself.
const ROUND_MIN: usize = 3;
/// More than this is not handed over, since that takes a copy.
pub(super) const PARCEL_MAX: usize = 16 * 1024;

pub(super) struct Couriers {
    pool: Arc<Pool>,
    writes: Meter,
    round: Rc<RefCell<Round>>,
}

/// Outlets with a parcel, each with its pump.
type Round = Vec<(Arc<Outlet>, Waker)>;

/// The sending half of a socket, with the bytes that must go before any others.
pub(super) struct Outlet {
    socket: OwnedWriteHalf,
    /// Whoever writes these bytes holds the lock meanwhile, so they go once and in order.
    parcel: Mutex<Vec<u8>>,
}

impl Couriers {
    pub(super) fn new(name: String) -> Self {
        Self {
            pool: Pool::new(name, THREADS),
            writes: Meter::new(BUSY_WRITES),
            round: Rc::default(),
        }
    }

    /// Counts a small write, and says whether to hand it over.
    pub(super) fn want_next(&self) -> bool {
        let now = clock::now();
        self.writes.count(1, now);
        self.writes.is_high(now)
    }

    /// The outlet must be clear. If the socket does not take it all, `pump` is woken to see to it.
    pub(super) fn carry(&self, outlet: &Arc<Outlet>, bytes: Vec<u8>, pump: Waker) {
        *outlet.parcel() = bytes;
        let mut round = self.round.borrow_mut();
        round.push((outlet.clone(), pump));
        if round.len() == ROUND_MAX {
            send_off(&self.pool, std::mem::take(&mut round));
        } else if round.len() == 1 {
            // This runs after the pumps that are waiting now.
            let (pool, round) = (self.pool.clone(), self.round.clone());
            tokio::task::spawn_local(async move { send_off(&pool, round.take()) });
        }
    }
}

fn send_off(pool: &Arc<Pool>, round: Round) {
    if round.len() < ROUND_MIN { deliver(round) } else { pool.run(Box::new(|| deliver(round))) }
}

fn deliver(round: Round) {
    let stuck = round.into_iter().filter(|(outlet, _)| outlet.try_clear().is_err());
    stuck.for_each(|(_, pump)| pump.wake());
}

impl Outlet {
    pub(super) fn new(socket: OwnedWriteHalf) -> Arc<Self> {
        Arc::new(Self { socket, parcel: Mutex::default() })
    }

    /// For writing once the outlet is clear.
    pub(super) fn socket(&self) -> &TcpStream {
        self.socket.as_ref()
    }

    /// Ready when no parcel is left. It does not wait for a courier that has yet to start.
    pub(super) fn poll_clear(&self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            match self.try_clear() {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    ready!(self.socket().poll_write_ready(context))?;
                }
                result => return Poll::Ready(result),
            }
        }
    }

    fn try_clear(&self) -> io::Result<()> {
        let mut parcel = self.parcel();
        while !parcel.is_empty() {
            let count = self.socket.try_write(&parcel)?;
            *parcel = parcel.split_off(count);
        }
        Ok(())
    }

    fn parcel(&self) -> MutexGuard<'_, Vec<u8>> {
        self.parcel.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
