//! Switches for a trial, in a file that the load generator changes between tasks.
use std::sync::{
    LazyLock,
    atomic::{AtomicU64, Ordering::Relaxed},
};
pub const OFF: u64 = 1;
pub const NEW: u64 = 2;
pub const STAY: u64 = 4;
pub const POLL: u64 = 8;
pub const NO_ASIDE: u64 = 16;
pub const EAGER: u64 = 32;
pub const NO_FLUSH: u64 = 64;
static PAGE: LazyLock<&'static [AtomicU64; 512]> = LazyLock::new(|| {
    static NONE: [AtomicU64; 512] = [const { AtomicU64::new(0) }; 512];
    let Some(path) = std::env::var_os("BATON_KNOBS") else { return &NONE };
    let file = std::fs::File::options().read(true).write(true).open(path).unwrap();
    use rustix::mm::*;
    unsafe {
        &*mmap(
            std::ptr::null_mut(),
            4096,
            ProtFlags::READ | ProtFlags::WRITE,
            MapFlags::SHARED,
            file,
            0,
        )
        .unwrap()
        .cast()
    }
});
pub fn has(bit: u64) -> bool {
    PAGE[0].load(Relaxed) & bit != 0
}
/// 0 requests, 1 of them pinned, 2 after a wait, 3 moves, 4 rescues, 5 crowded, 6 new streaks, 7 looks
pub fn count(what: usize) {
    PAGE[8 + what].fetch_add(1, Relaxed);
}
thread_local! { pub static WAITED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) }; }
