//! Hands a target to libFuzzer, from inside a test.

use std::{
    cell::Cell,
    env,
    ffi::{CString, c_char, c_int},
    fs,
    panic::{AssertUnwindSafe, catch_unwind},
    path::PathBuf,
};

type Target<'a> = &'a mut dyn FnMut(&[u8]);

// libFuzzer's callback carries no context, and is called on the thread that started it.
thread_local!(static TARGET: Cell<*mut ()> = const { Cell::new(std::ptr::null_mut()) });

// The library will not link without one of these, though only its own `main` would call it.
libfuzzer_sys::fuzz_target!(|_input: &[u8]| {});

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(
        count: *mut c_int,
        arguments: *mut *mut *mut c_char,
        callback: unsafe extern "C" fn(*const u8, usize) -> c_int,
    ) -> c_int;
}

/// Ends the process. `BATON_FUZZ_CORPUS` is a directory, and `BATON_FUZZ_FLAGS` are libFuzzer's.
pub fn run(examples: &[Vec<u8>], mut target: Target<'_>) {
    let corpus = PathBuf::from(env::var("BATON_FUZZ_CORPUS").expect("scripts/fuzz sets it"));
    for (number, example) in examples.iter().enumerate() {
        fs::write(corpus.join(format!("example-{number}")), example).expect("a writable corpus");
    }
    let flags = env::var("BATON_FUZZ_FLAGS").unwrap_or_default();
    let words = ["fuzz", corpus.to_str().expect("it was a string")].into_iter();
    let words = words.chain(flags.split_whitespace());
    let mut arguments: Vec<_> =
        words.map(|word| CString::new(word).expect("it had no NUL").into_raw()).collect();
    TARGET.set((&raw mut target).cast());
    // SAFETY: the arguments are C strings, and they and the target outlive the call.
    let status = unsafe {
        LLVMFuzzerRunDriver(&mut (arguments.len() as c_int), &mut arguments.as_mut_ptr(), try_one)
    };
    std::process::exit(status);
}

unsafe extern "C" fn try_one(bytes: *const u8, len: usize) -> c_int {
    // SAFETY: libFuzzer passes a whole buffer, and `run` has set the pointer and is still running.
    let (input, target) = unsafe {
        (std::slice::from_raw_parts(bytes, len), &mut *TARGET.get().cast::<Target<'_>>())
    };
    if catch_unwind(AssertUnwindSafe(|| target(input))).is_err() {
        // libFuzzer catches this, and saves the input.
        std::process::abort();
    }
    0
}
