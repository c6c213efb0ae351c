//! Reading the kernel's own record of a thread, with eBPF.
//!
//! `/proc` shows the credentials that a thread was started with, and not those under which the worker of an
//! `io_uring` makes a call. It also costs a walk and three system calls, and its `stat` waits for an `execve`.
//! Here each question is one system call, which takes no lock. A trial node has no right to it.

use std::{io, sync::LazyLock};

use crate::bpf::{Assembler, Btf, Field, Helper, Program, Register::*, Test::*};

const WORD: usize = 8;
const POINTER: Field = Field { offset: 0, size: WORD };
const NUMBER: Field = Field { offset: 0, size: 4 };
/// No id, set of flags or count has this value.
const NO_THREAD: i32 = -1;
/// A namespace keeps its thread ids in a radix tree. A node has this many slots, and a pointer to one has this tag.
const SLOTS: i32 = 64;
const NODE_TAG: i32 = 2;
/// That is enough for the 22 bits of an id.
const DEPTH_MAX: usize = 4;
/// It has all of [`Capability`](crate::caller::Capability), and cannot give [`NO_THREAD`].
const FIRST_CAPABILITIES: i32 = 0xffff;

static PROGRAM: LazyLock<Option<Program>> = LazyLock::new(|| {
    let warn = |error: &io::Error| {
        if error.kind() != io::ErrorKind::PermissionDenied {
            tracing::warn!(%error, "cannot see the credentials of calls through io_uring");
        }
    };
    load().inspect_err(warn).ok()
});

#[derive(Clone, Copy)]
enum Question {
    Flags,
    /// Four bytes of it, by their index.
    Name,
    User,
    PrimaryGroup,
    /// None unless they are of our user namespace, or of the one that `/proc` shows for the thread.
    Capabilities,
    /// 1 if the credentials are of our user namespace.
    Namespace,
    GroupCount,
    /// By its index. They are sorted.
    Group,
}

/// Spares the first question the wait for the kernel's types.
pub fn prepare() {
    let _or_that_question_loads_it = std::thread::Builder::new().spawn(|| PROGRAM.is_some());
}

pub(crate) fn flags(thread: u32) -> Option<u32> {
    ask(thread, Question::Flags, 0)
}

/// Whether its name, with the zero that ends it, begins with these bytes.
pub(crate) fn name_begins_with(thread: u32, start: &[u8]) -> Option<bool> {
    for (index, part) in (0..).zip(start.chunks(NUMBER.size)) {
        if !ask(thread, Question::Name, index)?.to_ne_bytes().starts_with(part) {
            return Some(false);
        }
    }
    Some(true)
}

/// The credentials under which a thread is making its call. It must be waiting for our reply.
pub(crate) struct Acting(pub u32);

impl Acting {
    /// Its user and primary group, for file systems.
    pub fn ids(&self) -> Option<(u32, u32)> {
        ask(self.0, Question::User, 0).zip(ask(self.0, Question::PrimaryGroup, 0))
    }

    pub fn capabilities(&self) -> Option<u64> {
        ask(self.0, Question::Capabilities, 0).map(u64::from)
    }

    /// Its capabilities then count over every user, whatever namespace the thread has since entered.
    pub fn is_of_our_namespace(&self) -> bool {
        ask(self.0, Question::Namespace, 0) == Some(1)
    }

    pub fn has_group(&self, gid: u32) -> Option<bool> {
        let mut left = 0..ask(self.0, Question::GroupCount, 0)?;
        while !left.is_empty() {
            let middle = left.start.midpoint(left.end);
            match ask(self.0, Question::Group, middle)? {
                found if found == gid => return Some(true),
                found if found < gid => left.start = middle + 1,
                _ => left.end = middle,
            }
        }
        Some(false)
    }
}

fn ask(thread: u32, question: Question, index: u32) -> Option<u32> {
    let arguments = [thread.into(), question as u64, index.into()];
    PROGRAM.as_ref()?.run(&arguments).ok().filter(|answer| *answer as i32 != NO_THREAD)
}

fn load() -> io::Result<Program> {
    use Question::*;
    let btf = Btf::of_kernel_with("fuse")?;
    let (field, offset) = (|path| btf.field(path), |path| btf.offset(path));
    let (mut code, acting) = (Assembler::default(), field("task_struct.cred")?);
    let users = field("cred.user_ns")?;
    let (arguments, thread, namespace) = (R6, R7, R8);
    let argument = |number: i16| (arguments, number * WORD as i16);
    find_thread(code.set(arguments, R1), &btf)?;

    let questions = [Flags, Name, User, PrimaryGroup, Capabilities, Namespace, GroupCount, Group];
    for question in questions {
        let [next, is_known] = code.labels();
        code.load(R0, argument(1), WORD).jump_if(R0, IsNot, question as i32, next);
        let element = |code: &mut Assembler, array: i32| {
            code.load(R0, argument(2), WORD).shift_left(R0, NUMBER.size.ilog2());
            code.add(thread, R0).add(thread, array).fetch(R0, thread, &[NUMBER]);
        };
        let jump_if_ours = |code: &mut Assembler| {
            code.fetch(namespace, thread, &[acting, users]).call(Helper::CurrentTask);
            code.fetch(R0, R0, &[acting, users]).jump_if(R0, Is, namespace, is_known);
        };
        match question {
            Flags => _ = code.fetch(R0, thread, &[field("task_struct.flags")?]),
            Name => element(&mut code, offset("task_struct.comm")?),
            User => _ = code.fetch(R0, thread, &[acting, field("cred.fsuid")?]),
            PrimaryGroup => _ = code.fetch(R0, thread, &[acting, field("cred.fsgid")?]),
            Capabilities => {
                jump_if_ours(&mut code);
                code.fetch(R0, thread, &[field("task_struct.real_cred")?, users]);
                code.jump_if(R0, Is, namespace, is_known).exit(0).here(is_known);
                code.fetch(R0, thread, &[acting, field("cred.cap_effective")?]);
                code.and(R0, FIRST_CAPABILITIES);
            }
            Namespace => {
                jump_if_ours(&mut code);
                code.exit(0).here(is_known).set(R0, 1);
            }
            GroupCount => {
                let path = [acting, field("cred.group_info")?, field("group_info.ngroups")?];
                code.fetch(R0, thread, &path);
            }
            Group => {
                code.fetch(thread, thread, &[acting, field("cred.group_info")?]);
                element(&mut code, offset("group_info.gid")?);
            }
        }
        code.exit(R0).here(next);
    }
    code.exit(NO_THREAD);
    Program::tracing(code)
}

/// Puts into `R7` the thread whose id in our own namespace is the first of the arguments at `R6`, or exits.
fn find_thread(code: &mut Assembler, btf: &Btf) -> io::Result<()> {
    let (field, offset) = (|path| btf.field(path), |path| btf.offset(path));
    let ([is_leaf, absent, found], wanted) = (code.labels(), (R6, 0));
    let (entry, ours, slot) = (R7, R8, R9);
    // An id's record has its number and its namespace for each level of namespaces.
    code.call(Helper::CurrentTask).fetch(entry, R0, &[field("task_struct.thread_pid")?]);
    code.fetch(ours, entry, &[field("pid.level")?]).shift_left(ours, (2 * WORD).ilog2());
    code.add(ours, offset("pid.numbers")?).add(entry, ours);
    code.fetch(entry, entry, &[field("upid.ns")?, field("pid_namespace.idr.idr_rt.xa_head")?]);
    for _ in 0..DEPTH_MAX {
        code.set(R0, entry).and(R0, NODE_TAG).jump_if(R0, Is, 0, is_leaf).add(entry, -NODE_TAG);
        code.fetch(R0, entry, &[field("xa_node.shift")?]).load(slot, wanted, WORD);
        code.shift_right_by(slot, R0).and(slot, SLOTS - 1).shift_left(slot, WORD.ilog2());
        code.add(entry, slot).add(entry, offset("xa_node.slots")?).fetch(entry, entry, &[POINTER]);
    }
    // An id that is too large for the tree has led to another's record.
    code.here(is_leaf).jump_if(entry, Is, 0, absent).add(ours, entry);
    code.fetch(R0, ours, &[field("upid.nr")?]).load(R1, wanted, WORD);
    code.jump_if(R0, IsNot, R1, absent);
    code.add(entry, offset("pid.tasks")?).fetch(entry, entry, &[POINTER]);
    code.jump_if(entry, IsNot, 0, found).here(absent).exit(NO_THREAD);
    code.here(found).add(entry, -offset("task_struct.pid_links")?);
    Ok(())
}
