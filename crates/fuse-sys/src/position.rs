//! Putting a descriptor's position right after an append, before the program can look at it.
//!
//! The kernel has fixed that position before we hear of the call, and no reply changes it. So we stop the caller on
//! its way out of the kernel, as a debugger would, seek through a copy of its descriptor, and let it go.

use std::{
    sync::{Arc, Mutex, MutexGuard, PoisonError, mpsc},
    thread,
    time::Duration,
};

use rustix::fs::{SeekFrom, seek};

use crate::{
    processes::{Descriptor, forget_descriptors},
    stack,
};

const PAUSE_MIN: Duration = Duration::from_micros(50);
const PAUSE_MAX: Duration = Duration::from_millis(10);

/// What is to be done for one call.
#[derive(Clone, Default)]
pub struct Correction(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    /// Where the kernel will leave the position, and where the record ends.
    ends: Option<(u64, u64)>,
    is_caught: bool,
    is_over: bool,
}

impl Correction {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_ends(&self, supposed: u64, real: u64) {
        self.state().ends = Some((supposed, real));
    }

    /// If so, a request from that thread is of another call.
    pub fn is_over(&self) -> bool {
        self.state().is_over
    }

    /// Whether the caller will stop. If not it is left alone, since once it is answered it may be in any other call.
    pub fn settle(&self) -> bool {
        let mut state = self.state();
        state.is_over |= !state.is_caught;
        state.is_caught
    }

    /// For a thread that is waiting for our reply. It returns once that has been let go.
    pub fn make(self, caller: u32, descriptor: Descriptor, caught: impl FnOnce()) {
        // A thread with no descriptors can wake no task, so the news goes through this one.
        let (correction, (sender, is_caught)) = (self.clone(), mpsc::channel());
        // Only the thread that has attached can act on the caller. Its end lets that go, even in a crash.
        let tracer = thread::Builder::new().name("fuse-position".into()).spawn(move || {
            // SAFETY: the thread has used no descriptor.
            let copy =
                unsafe { forget_descriptors() }.then(|| descriptor.duplicate().ok()?)??;
            trace(libc::PTRACE_SEIZE, caller)?;
            let mut state = correction.state();
            (!state.is_over).then(|| trace(libc::PTRACE_INTERRUPT, caller))??;
            state.is_caught = true;
            drop(state);
            let _is_awaited = sender.send(());
            // A thread that has been interrupted stops before it takes any signal, so none is lost here.
            await_stop(caller)?;
            let ends = {
                let mut state = correction.state();
                state.is_over = true;
                state.ends
            };
            // Otherwise the call has failed, or another that shares the descriptor has come since.
            if let Some((supposed, real)) = ends
                && seek(&copy, SeekFrom::Current(0)) == Ok(supposed)
            {
                let _always_works = seek(&copy, SeekFrom::Start(real));
            }
            // The program's own `close` must be the last.
            drop(copy);
            // That fails for a frozen caller, which the end of this thread lets go.
            trace(libc::PTRACE_DETACH, caller)
        });
        match is_caught.recv() {
            Ok(()) => caught(),
            Err(_) => drop(caught),
        }
        let _nothing_is_left_to_do = tracer.map(thread::JoinHandle::join);
        self.state().is_over = true;
    }
}

fn trace(request: impl Into<i64>, thread: u32) -> Option<()> {
    // SAFETY: none of our requests touches memory.
    let outcome =
        unsafe { libc::syscall(libc::SYS_ptrace, request.into(), thread, 0_usize, 0_usize) };
    (outcome == 0).then_some(())
}

/// Waits until the one thread that this one traces has left its call, and cannot go on. `None` if it has ended instead.
///
/// The freezer of cgroup v1 takes a thread before it can stop, and for any length of time. That serves as well.
///
/// The wait names no id: another thread's `execve` takes the main thread's, and that id would then never be reported.
fn await_stop(caller: u32) -> Option<()> {
    let (mut status, mut pause) = (0, PAUSE_MIN);
    loop {
        // SAFETY: it only writes the status.
        match unsafe {
            libc::waitpid(-1, &mut status, libc::__WALL | libc::__WNOTHREAD | libc::WNOHANG)
        } {
            ..0 => return None,
            0 if pause == PAUSE_MAX && stack::is_frozen_between_calls(caller) => return Some(()),
            0 => thread::sleep(pause),
            1.. => return libc::WIFSTOPPED(status).then_some(()),
        }
        pause = (pause * 2).min(PAUSE_MAX);
    }
}

#[cfg(test)]
mod tests {
    use std::{
        io::{Read, Write},
        process::{Command, Stdio},
    };

    use super::*;

    const PROGRAM: &str = "
import os, threading, time
def replace():
    os.write(1, b'.'), os.read(0, 1), time.sleep(0.3), os.execvp('true', ['true'])
threading.Thread(target=replace).start()
time.sleep(100)";

    #[test]
    fn the_wait_for_a_main_thread_ends_when_another_calls_execve() {
        let mut python = Command::new("python3");
        python.args(["-c", PROGRAM]).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut program = python.spawn().unwrap();
        program.stdout.take().unwrap().read_exact(&mut [0]).unwrap();
        let (id, mut stdin, (sender, ended)) =
            (program.id(), program.stdin.take().unwrap(), mpsc::channel());
        thread::spawn(move || {
            trace(libc::PTRACE_SEIZE, id).unwrap();
            stdin.write_all(b".").unwrap();
            sender.send(await_stop(id))
        });
        assert_eq!(ended.recv_timeout(Duration::from_secs(60)), Ok(None));
        assert!(program.wait().unwrap().success());
    }
}
