//! Sparing a rename in a busy directory the round trip to look its target up.
//!
//! The kernel is told that the name is absent, with no lifetime. The shard decides what is replaced in any
//! case, so if the name is taken, all goes as if another node had taken it just after the lookup.
//!
//! A rename's source must never get that answer, and a `LOOKUP` does not say which it is for. But the kernel
//! looks the target up last, and does so even if it has the name cached. So a `RENAME` shows which stack
//! belongs to the lookup of a target, and that of a source differs from it in a return address.

use std::cell::RefCell;

use baton_wire::fs::Name;

use super::{Filesystem, create::plainly_allowed, rights::WRITE};
use crate::kernel::{
    call::Call,
    request::{Node, Request},
    stack::Stack,
};

#[derive(Default)]
pub(super) struct Targets {
    /// It is its thread's latest.
    candidate: RefCell<Option<Lookup>>,
    known_stack: RefCell<Option<Stack>>,
}

struct Lookup {
    thread: u32,
    dir: Node,
    name: Name,
    stack: Stack,
}

impl Targets {
    pub fn note_rename(&self, thread: u32, [from, to]: [(Node, &Name); 2]) {
        let last = self.candidate.borrow_mut().take_if(|it| it.thread == thread);
        if let Some(last) = last.filter(|it| (it.dir, &it.name) == to && from != to) {
            self.known_stack.replace(Some(last.stack));
        }
    }
}

impl Filesystem {
    /// Whether the lookup may find nothing without asking. Call it for every lookup.
    pub(super) async fn is_rename_target(&self, request: &Request, name: &Name) -> bool {
        let (thread, targets) = (request.pid, &self.targets);
        targets.candidate.borrow_mut().take_if(|it| it.thread == thread);
        // Only the kernel knows all of a caller's rights over what is replaced, and the order of the errors.
        let may_be = self.caches.features.cheap_look_at_calls
            && self.client.cached_permissions(request.ino).is_some_and(|dir| {
                u32::from(dir.mode) & libc::S_ISVTX == 0
                    && !self.client.knows_name(request.ino, name)
                    && !self.refusals.may_be_last_try(thread)
                    && Call::if_asleep(thread).is_some_and(Call::is_one_way_rename)
                    && plainly_allowed(&dir, request, WRITE)
            });
        if !may_be {
            return false;
        }
        // A lookup that confirms a dentry needs the truth, or the kernel would drop that.
        let Some(stack) = self.stack_of(request).await.filter(Stack::looks_up_anew) else {
            return false;
        };
        let is_target = targets.known_stack.borrow().as_ref() == Some(&stack);
        if !is_target {
            targets.candidate.replace(Some(Lookup {
                thread,
                dir: request.node,
                name: name.clone(),
                stack,
            }));
        }
        is_target
    }
}
