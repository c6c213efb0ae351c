//! Showing that a thread does not have a tail in hand.
//!
//! `filemap_read` and `filemap_splice_read` keep the pages that they have taken in a batch on the kernel's
//! stack. A thread that is off its CPU has its registers there too. So unless that stack has a page's address,
//! the thread cannot copy from the page. An eBPF program compares, and tells nothing else of the stack.
//! Unlike `/proc/PID/stack` it takes no lock.

use std::{fs::File, io, os::fd::AsRawFd};

use super::{Tail, WORD};
use crate::bpf::{Assembler, Btf, Field, Helper, Program, Register::*, Test::*};

/// How many bytes of a stack one run compares.
const STRETCH: usize = 256;
/// No kernel's stack is larger. Most are followed by a guard page, which ends the search sooner.
const STACK_MAX: usize = 64 << 10;

/// The low bits of a run's answer. The others count how often the thread has left a CPU.
const VERDICT_BITS: u32 = 2;
const UNSURE: u32 = 0;
const ABSENT: u32 = 1;
const PAST_THE_END: u32 = 2;

pub struct StackSearch(Program);

impl StackSearch {
    /// The program is run with a descriptor of the thread's directory in `/proc`, an offset and a page.
    pub(super) fn load(btf: &Btf) -> io::Result<Self> {
        const COPY: i16 = -((STRETCH + WORD) as i16);
        let word_at = |offset| Field { offset, size: WORD };
        let within = |path, from| Ok::<_, io::Error>(btf.offset(path)? - btf.offset(from)?);
        let mut code = Assembler::default();
        let [unsure, compared] = code.labels();
        let (arguments, task, answer, value) = (R6, R7, R8, R9);

        let table = ["task_struct.files", "files_struct.fdt", "fdtable.fd"].map(|it| btf.field(it));
        let table: Vec<_> = table.into_iter().collect::<io::Result<_>>()?;
        code.set(arguments, R1).call(Helper::CurrentTask).fetch(task, R0, &table);
        code.load(R0, (arguments, 0), WORD).shift_left(R0, WORD.ilog2()).add(task, R0);
        let pid = word_at(within("proc_inode.pid", "proc_inode.vfs_inode")?);
        let link = [word_at(0), btf.field("file.f_inode")?, pid, word_at(btf.offset("pid.tasks")?)];
        code.fetch(task, task, &link).jump_if(task, Is, 0, unsure);
        code.add(task, -btf.offset("task_struct.pid_links")?);

        code.fetch(R3, task, &[btf.field("task_struct.stack")?]);
        code.load(R0, (arguments, WORD as i16), WORD).add(R3, R0);
        code.point(R1, COPY).set(R2, STRETCH as i32).call(Helper::ProbeReadKernel);
        code.set(answer, PAST_THE_END as i32).jump_if(R0, IsNot, 0, compared);
        code.set(answer, ABSENT as i32).load(value, (arguments, 2 * WORD as i16), WORD);
        for at in (0..STRETCH as i16).step_by(WORD) {
            code.load(R0, (Stack, COPY + at), WORD).jump_if(R0, Is, value, unsure);
        }

        code.here(compared).fetch(R0, task, &[btf.field("task_struct.on_cpu")?]);
        code.jump_if(R0, IsNot, 0, unsure);
        for switches in ["task_struct.nvcsw", "task_struct.nivcsw"] {
            code.fetch(R0, task, &[btf.field(switches)?]).shift_left(R0, VERDICT_BITS);
            code.add(answer, R0);
        }
        code.exit(answer).here(unsure).exit(UNSURE as i32);
        Program::tracing(code).map(Self)
    }

    /// An address can linger on a stack, and a running thread's shows nothing. So only a yes is sure.
    pub fn lacks(&self, thread: u32, tails: &[Tail]) -> bool {
        File::open(format!("/proc/{thread}/task/{thread}"))
            .is_ok_and(|thread| tails.iter().all(|tail| self.lacks_page(&thread, tail.page)))
    }

    fn lacks_page(&self, thread: &File, page: u64) -> bool {
        let run = |offset: usize| {
            let answer = self.0.run(&[thread.as_raw_fd() as u64, offset as u64, page]);
            answer.map_or((UNSURE, 0), |it| (it % (1 << VERDICT_BITS), it >> VERDICT_BITS))
        };
        // A run counts after it has compared. So equal counts show that the thread has not run since this one.
        let (ABSENT, switches) = run(0) else { return false };
        let mut answers = (0..STACK_MAX).step_by(STRETCH).map(run);
        answers.find(|it| *it != (ABSENT, switches)).is_none_or(|it| it == (PAST_THE_END, switches))
    }
}
