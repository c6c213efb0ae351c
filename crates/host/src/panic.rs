//! Panics that mean bad input to a library, rather than a broken invariant of ours.

use std::{
    cell::Cell,
    panic::{AssertUnwindSafe, catch_unwind},
};

thread_local!(static CONTAINING: Cell<bool> = const { Cell::new(false) });

/// `None` if the work panics. A node ends at any other panic, before anything could catch it.
pub fn contain_panic<T>(work: impl FnOnce() -> T) -> Option<T> {
    let outer = CONTAINING.replace(true);
    let result = catch_unwind(AssertUnwindSafe(work));
    CONTAINING.set(outer);
    result.ok()
}

/// Tells a panic hook that this thread is inside [`contain_panic`].
pub fn is_panic_contained() -> bool {
    CONTAINING.get()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_contained_only_within() {
        assert_eq!(contain_panic(is_panic_contained), Some(true));
        assert_eq!(contain_panic(|| panic!("bad input")), None::<()>);
        assert!(!is_panic_contained());
    }
}
