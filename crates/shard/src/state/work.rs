//! Counts the state machine's work for tests, which cannot go by time. Other builds count nothing.

#[cfg(test)]
thread_local! {
    static DONE: std::cell::Cell<usize> = const { std::cell::Cell::new(0) };
}

/// A record has been decoded, or two locks compared.
#[inline]
pub fn count() {
    #[cfg(test)]
    DONE.set(DONE.get() + 1);
}

/// On this thread.
#[cfg(test)]
pub fn done() -> usize {
    DONE.get()
}
