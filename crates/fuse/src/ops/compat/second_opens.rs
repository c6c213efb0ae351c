//! Keeping the second try of an `open` with `O_CREAT` from losing the first one's race.
//!
//! The kernel looks the name up, and then asks to create it. Only a regular file can be the answer to that, and
//! it has no third try. So a second try's file is made in its lookup, which can still answer with whatever is there.

use std::cell::RefCell;

use baton_fuse_proto::request::Request;
use baton_fuse_sys::call::Call;
use baton_host::Map;
use baton_wire::{
    Errno, Ino,
    fs::{Attr, Name, NewInode},
};

use crate::ops::{
    Filesystem, Result,
    create::CREATE_TRIES,
    rights::{Act, Rights},
};

/// By their threads.
#[derive(Default)]
pub(in crate::ops) struct SecondOpens(RefCell<Map<u32, SecondOpen>>);

struct SecondOpen {
    place: (Ino, Name),
    inode: NewInode,
    call: Call,
    made: Option<Attr>,
}

impl SecondOpens {
    pub fn retain(&self, may_be_last_try: impl Fn(u32) -> bool) {
        self.0.borrow_mut().retain(|thread, _| may_be_last_try(*thread));
    }

    pub fn expects(&self, request: &Request, name: &Name) -> bool {
        let is_there = |it: &SecondOpen| (it.place.0, &it.place.1) == (request.ino, name);
        self.0.borrow().get(&request.pid).is_some_and(is_there)
    }

    fn take(&self, request: &Request, name: &Name) -> Option<SecondOpen> {
        self.expects(request, name).then(|| self.0.borrow_mut().remove(&request.pid))?
    }

    /// The file that has been made for this `CREATE`.
    pub fn take_made(&self, request: &Request, name: &Name) -> Option<Attr> {
        self.take(request, name)?.made
    }
}

impl Filesystem {
    /// Wait for this before a `CREATE` is sent back.
    pub(in crate::ops) async fn expect_second_open(
        &self,
        request: &Request,
        name: &Name,
        inode: NewInode,
    ) {
        if let Some(call) = self.open_of(request).await {
            let open = SecondOpen { place: (request.ino, name.clone()), inode, call, made: None };
            self.second_opens.0.borrow_mut().insert(request.pid, open);
        }
    }

    /// The caller's system call, if that is an `open` whose arguments can be seen.
    async fn open_of(&self, request: &Request) -> Option<Call> {
        let call = Call::of(self.host(), request.pid).await?.with_plain_open(request.pid)?;
        call.as_open().map(|_| call)
    }

    /// What to answer a lookup with that may be a second try's, and has found nothing.
    ///
    /// A later call with the very same arguments would make the same file, so it need not be told apart.
    pub(in crate::ops) async fn make_in_lookup(
        &self,
        request: &Request,
        name: &Name,
    ) -> Result<Option<Attr>> {
        if !self.stack_of(request).await.is_some_and(|it| it.looks_up_to_open()) {
            return Ok(None);
        }
        let call = self.open_of(request).await;
        let is_same = |it: &SecondOpen| Some(it.call) == call && it.inode.caller == request.caller;
        let Some(open) = self.second_opens.take(request, name).filter(is_same) else {
            return Ok(None);
        };
        let (dir, acts) = (request.ino, [Act::AddName(request.ino)]);
        let _change = self.caches.begin_change(vec![dir]).await;
        for _ in 0..CREATE_TRIES {
            let make = || self.client.make(dir, name, open.inode.clone());
            match self.as_callers_change(request, self.if_allowed(request, &acts, make)).await {
                Ok(made) => {
                    let open = SecondOpen { made: Some(made), ..open };
                    self.second_opens.0.borrow_mut().insert(request.pid, open);
                    break;
                }
                Err(Errno::EXIST) => match self.client.lookup(dir, name).await? {
                    None => {}
                    found => return Ok(found),
                },
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }
}
