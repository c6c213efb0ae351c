//! Looking at many processes, when the look at any one may never end.
//!
//! `/proc` waits for a process that is in an `execve`, and may wait for a dead server that one has a file on.

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    thread,
    time::Duration,
};

/// How long a look may take before the others go on without it.
const HEAD_START: Duration = Duration::from_millis(200);

/// Each process, and what its look has found. That of a slow one comes in later, or never.
pub type Survey<T> = Arc<[(u32, OnceLock<T>)]>;

/// Returns once every look has ended or has had its head start.
pub fn survey<T: Send + Sync + 'static>(
    processes: Vec<u32>,
    look: impl Fn(u32) -> T + Send + Sync + 'static,
) -> io::Result<Survey<T>> {
    let found: Survey<T> = processes.into_iter().map(|it| (it, OnceLock::new())).collect();
    let (begun, look, (ending, endings)) =
        (Arc::new(AtomicUsize::new(0)), Arc::new(look), mpsc::channel());
    let mut ended = 0;
    while begun.load(SeqCst) < found.len() {
        let (all, begun, look, ending) =
            (found.clone(), begun.clone(), look.clone(), ending.clone());
        thread::Builder::new().name("fuse-survey".into()).spawn(move || {
            while let Some((process, finding)) = all.get(begun.fetch_add(1, SeqCst)) {
                finding.get_or_init(|| look(*process));
                let _may_be_late = ending.send(());
            }
        })?;
        while ended < found.len() && endings.recv_timeout(HEAD_START).is_ok() {
            ended += 1;
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_look_that_hangs_holds_up_no_other_and_counts_when_it_ends() {
        static FREED: OnceLock<()> = OnceLock::new();
        let look = |process| {
            if process % 4 == 1 {
                FREED.wait();
            }
            process * 2
        };
        let found = survey((0..10).collect(), look).unwrap();
        assert_eq!((found[1].1.get(), *found[8].1.wait()), (None, 16));
        FREED.set(()).unwrap();
        assert!(found.iter().all(|(process, finding)| *finding.wait() == process * 2));
    }
}
