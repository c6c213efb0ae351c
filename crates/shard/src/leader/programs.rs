//! `ETXTBSY` across mounts: no file is run on one while it is open for writing on another.
//!
//! A mount counts its own use first, and then has the leader ask the others that may have the file open. So
//! of two that race, at least one finds the other. Nothing is logged, and a silent mount is revoked as for a change.

use std::{cell::RefCell, rc::Rc};

use baton_host::{Map, Set};
use baton_wire::{
    Errno, Ino, SessionId,
    shard::{Detail, Refusal},
    token::{InUse, Use},
};
use futures::future::join_all;

use super::{Leader, waits::Flights};

const CLEARANCES_MAX: usize = 16 * 1024;

#[derive(Default)]
pub struct Programs {
    /// A whole farm runs one program, and must not be asked again for each start.
    clearances: RefCell<Map<Ino, Clearance>>,
    /// By file and the clearance's serial.
    shared_rounds: Flights<(Ino, u64), bool>,
    rounds: Flights<(Ino, Use, SessionId), bool>,
}

/// It ends when a mount asks to write the file, or with the version: a writer asks only if the file is executable.
/// And it ends when a mount names the file as open, since one that was out of touch has not been asked.
#[derive(Clone, Copy)]
struct Clearance {
    version: u64,
    serial: u64,
    has_no_writer: bool,
}

impl Programs {
    pub(super) fn end_clearance(&self, ino: Ino) {
        self.clearances.borrow_mut().remove(&ino);
    }
}

impl Leader {
    pub(super) async fn admit_use(
        self: &Rc<Self>,
        session: SessionId,
        ino: Ino,
        what: Use,
    ) -> Result<Result<Detail, Errno>, Refusal> {
        self.ready().await?;
        match what {
            Use::Run if self.is_cleared(ino).await? => return Ok(Ok(Detail::Done)),
            // That round may have found a writer that had gone before this call began.
            Use::Run | Use::Buffer => {}
            Use::Write => self.programs.end_clearance(ino),
        }
        let round = self.clone().is_in_use(ino, what.other(), Some(session));
        let is_busy = self.programs.rounds.join_or_start(self, (ino, what, session), round).await?;
        Ok(if is_busy { Err(Errno::TXTBSY) } else { Ok(Detail::Done) })
    }

    async fn is_cleared(self: &Rc<Self>, ino: Ino) -> Result<bool, Refusal> {
        let Clearance { serial, has_no_writer, .. } = self.clearance(ino);
        if has_no_writer {
            return Ok(true);
        }
        let round = self.clone().is_in_use(ino, Use::Write, None);
        let is_clear =
            !self.programs.shared_rounds.join_or_start(self, (ino, serial), round).await?;
        // A writer that has asked meanwhile finds this caller's mount.
        if let Some(clearance) = self.programs.clearances.borrow_mut().get_mut(&ino) {
            clearance.has_no_writer |= is_clear && clearance.serial == serial;
        }
        Ok(is_clear)
    }

    fn clearance(&self, ino: Ino) -> Clearance {
        let version = self.records().inode(ino).map_or(0, |inode| inode.attr.version);
        let mut all = self.programs.clearances.borrow_mut();
        if all.len() >= CLEARANCES_MAX {
            all.clear();
        }
        if all.get(&ino).is_none_or(|it| it.version != version) {
            let serial = self.tokens.borrow_mut().next_serial();
            all.insert(ino, Clearance { version, serial, has_no_writer: false });
        }
        all[&ino]
    }

    async fn is_in_use(
        self: Rc<Self>,
        ino: Ino,
        what: Use,
        except: Option<SessionId>,
    ) -> Result<bool, Refusal> {
        let mut users = Set::from_iter(self.silent_openers(ino));
        users.extend(self.watchers_of(ino, what == Use::Buffer));
        let ask = async |session| {
            let serial = self.tokens.borrow_mut().next_serial();
            self.ask_to_refresh((ino, session), &InUse { session, ino, what }, serial).await
        };
        let answers = join_all(users.into_iter().filter(|it| Some(*it) != except).map(ask)).await;
        Ok(answers.iter().any(|open| !open.is_empty()))
    }
}
