//! Serving the two hidden files of each barrier, as its [holder](super::holder) and the flusher use them.

use std::{rc::Rc, time::Duration};

use baton_fuse_coherence::DOOR;
use baton_fuse_proto::{
    abi, convert,
    request::{Node, Op, Request},
};
use baton_fuse_sys::device::Device;
use baton_host::Time;
use baton_wire::Errno;
use zerocopy::IntoBytes;

use super::{
    Barriers,
    arming::{self, Arming},
    holder::Leash,
};

/// The names behind the door that stand for those of the open barrier.
pub(super) const TRIPWIRE: &str = "tripwire";
pub(super) const VERDICT: &str = "verdict";
/// Each barrier has the next of this many numbers, and two ids for it just below the door's.
pub(super) const NUMBERS: u64 = 1 << 31;
const FIRST_ID: u64 = DOOR.0 - 2 * NUMBERS;
const ATTR_TTL: Duration = Duration::from_secs(3600);

pub(super) struct Barrier {
    number: u64,
    pub begun: Time,
    pub leash: Option<Leash>,
    arming: Arming,
    /// The holder has dirtied both files.
    pub is_up: bool,
    pub is_in_the_way: bool,
    /// Its holder has been killed, and is waiting for the verdict's write-back.
    pub is_abandoned: bool,
    /// It has a predecessor's trip.
    pub must_fail: bool,
    /// The requests on which the flusher waits.
    pub trips: Vec<Reply>,
    /// The write-back by which `syncfs` can be failed.
    pub verdict: Option<Reply>,
}

/// A request that is kept, and the answer by which it would succeed.
pub(super) struct Reply(u64, Vec<u8>);

impl Reply {
    pub fn send(self, device: &Device) {
        device.reply(self.0, &self.1);
    }
}

impl Barrier {
    pub fn new(number: u64, begun: Time) -> Self {
        let (leash, arming, is_up, is_in_the_way, is_abandoned, must_fail, trips, verdict) =
            Default::default();
        Self {
            number,
            begun,
            leash,
            arming,
            is_up,
            is_in_the_way,
            is_abandoned,
            must_fail,
            trips,
            verdict,
        }
    }

    pub fn is_tripped(&self) -> bool {
        !self.trips.is_empty() || self.is_abandoned
    }

    fn serve_tripwire(&mut self, device: &Device, op: &Op, reply: Reply) {
        match op {
            Op::SetAttr(_) => self.trips.push(reply),
            _ => self.arming.serve(device, op, reply),
        }
    }

    fn serve_verdict(&mut self, device: &Device, op: &Op, reply: Reply) {
        self.is_up |= matches!(op, Op::Statfs);
        match op {
            Op::Write(..) => (self.verdict, self.is_abandoned) = (Some(reply), self.is_up),
            _ => reply.send(device),
        }
    }

    pub fn lift(mut self, device: &Device, outcome: Result<(), Errno>) {
        match (self.verdict, outcome) {
            (Some(Reply(unique, _)), Err(cause)) => device.fail(unique, cause),
            (verdict, _) => verdict.into_iter().for_each(|it| it.send(device)),
        }
        self.arming.end(device);
        self.trips.into_iter().for_each(|it| it.send(device));
    }
}

impl Barriers {
    pub fn is_for_us(request: &Request, op: &Op) -> bool {
        match op {
            Op::Lookup(name) => {
                request.ino == DOOR && [TRIPWIRE, VERDICT].iter().any(|it| name.0 == it.as_bytes())
            }
            _ => (FIRST_ID..DOOR.0).contains(&request.node.0),
        }
    }

    /// Any answer to such a request, even an error, lets a `syncfs` succeed.
    pub fn is_trip(request: &Request, op: &Op) -> bool {
        matches!(op, Op::SetAttr(_)) && Self::is_for_us(request, op)
    }

    /// It never waits, and serves a predecessor's barriers too.
    pub fn serve(self: &Rc<Self>, request: &Request, op: Op) {
        let device = &self.caches.device;
        match (&op, self.answer_to(request, &op).map(|body| Reply(request.unique, body))) {
            (Op::Forget(_), _) => {}
            (_, Err(error)) => device.fail(request.unique, error),
            (Op::Lookup(_), Ok(reply)) => reply.send(device),
            (op, Ok(reply)) => self.send_or_keep(request.node, op, reply),
        }
        self.changed.notify();
    }

    fn answer_to(&self, request: &Request, op: &Op) -> Result<Vec<u8>, Errno> {
        Ok(match op {
            Op::Lookup(name) => {
                let number = self.open.borrow().as_ref().ok_or(Errno::ACCES)?.number;
                let id = FIRST_ID + 2 * number + u64::from(name.0 == VERDICT.as_bytes());
                convert::entry_out(id, attr(Node(id)), Duration::ZERO, ATTR_TTL).as_bytes().into()
            }
            Op::GetAttr(_) | Op::SetAttr(_) => {
                convert::attr_out(attr(request.node), ATTR_TTL).as_bytes().into()
            }
            Op::Open(_) => abi::OpenOut::default().as_bytes().into(),
            Op::Read(io) => vec![0; io.size as usize],
            Op::Write(io, _) => abi::SizeOut { size: io.size, padding: 0 }.as_bytes().into(),
            Op::ListXattr { .. } => abi::SizeOut::default().as_bytes().into(),
            Op::Statfs => abi::StatfsOut::default().as_bytes().into(),
            Op::Flush(_) | Op::Release { .. } => Vec::new(),
            Op::GetXattr { .. } => return Err(Errno::NODATA),
            _ => return Err(Errno::ACCES),
        })
    }

    fn send_or_keep(self: &Rc<Self>, node: Node, op: &Op, reply: Reply) {
        let device = &self.caches.device;
        let (number, is_verdict) = ((node.0 - FIRST_ID) / 2, (node.0 - FIRST_ID) % 2 == 1);
        if !self.has_issued(number) {
            return self.serve_for_predecessor(op, reply);
        }
        match op {
            Op::Open(_) => self.open_files.update(|count| count + 1),
            Op::Release { .. } => self.open_files.update(|count| count.saturating_sub(1)),
            // No barrier goes up before the holder's trial, so nothing relies on this one.
            Op::SetAttr(_) if self.does_trip.replace(Some(true)).is_none() => {
                return reply.send(device);
            }
            Op::Statfs if is_verdict && self.does_trip.get().is_none() => {
                tracing::warn!(
                    "this kernel cannot show us a syncfs, so each write is committed at once"
                );
                self.does_trip.set(Some(false));
                return reply.send(device);
            }
            _ => {}
        }
        let (mut open, mut closed) = (self.open.borrow_mut(), self.closed.borrow_mut());
        match open.iter_mut().chain(&mut *closed).find(|it| it.number == number) {
            Some(barrier) if is_verdict => barrier.serve_verdict(device, op, reply),
            Some(barrier) => barrier.serve_tripwire(device, op, reply),
            None => reply.send(device),
        }
    }

    /// Only a crash leaves a barrier behind, and whatever that covered may have been lost.
    fn serve_for_predecessor(self: &Rc<Self>, op: &Op, reply: Reply) {
        match op {
            Op::Write(..) => {
                self.caches.device.fail(reply.0, Errno::IO);
                self.is_crash_told.set(true);
            }
            Op::SetAttr(_) if !self.is_crash_told.get() => {
                self.caches.host.spawn(self.clone().adopt_trip(reply));
            }
            _ => reply.send(&self.caches.device),
        }
    }
}

fn attr(node: Node) -> abi::Attr {
    abi::Attr {
        ino: node.0,
        size: arming::file_len(),
        mode: libc::S_IFREG | 0o600,
        nlink: 1,
        uid: rustix::process::geteuid().as_raw(),
        ..Default::default()
    }
}
