//! Small allocations come from mimalloc, large buffers from a [pool](buffers), and the others from the C library.
//!
//! A request makes dozens of small ones, many of which another thread frees, and the C library takes
//! a lock for that. With large buffers mimalloc is no faster, and keeps far more memory.

mod buffers;

use std::{
    alloc::{GlobalAlloc, Layout, System},
    ptr,
};

use mimalloc::MiMalloc;

pub use self::buffers::BUFFERS;
use self::buffers::Class;

const SMALL_MAX: usize = 1024;

#[global_allocator]
static ALLOCATOR: BySize = BySize;

struct BySize;

enum Source {
    Small,
    Pool(Class),
    Library,
}

#[inline]
fn source(layout: Layout) -> Source {
    match layout.size() {
        ..=SMALL_MAX => Source::Small,
        _ => Class::of(layout).map_or(Source::Library, Source::Pool),
    }
}

// SAFETY: a block is always freed or resized with its present layout, so by the source that made it.
unsafe impl GlobalAlloc for BySize {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match source(layout) {
            Source::Small => unsafe { MiMalloc.alloc(layout) },
            Source::Pool(class) => BUFFERS.take(class, 0),
            Source::Library => unsafe { System.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match source(layout) {
            Source::Small => unsafe { MiMalloc.alloc_zeroed(layout) },
            Source::Pool(class) => BUFFERS.take(class, layout.size()),
            Source::Library => unsafe { System.alloc_zeroed(layout) },
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        match source(layout) {
            Source::Small => unsafe { MiMalloc.dealloc(block, layout) },
            Source::Pool(class) => unsafe { BUFFERS.give(class, block) },
            Source::Library => unsafe { System.dealloc(block, layout) },
        }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new size.
        let resized = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        match (source(layout), source(resized)) {
            (Source::Small, Source::Small) => unsafe { MiMalloc.realloc(block, layout, size) },
            (Source::Library, Source::Library) => unsafe { System.realloc(block, layout, size) },
            (Source::Pool(old), Source::Pool(new)) if old == new => block,
            // SAFETY: both blocks hold the bytes copied.
            _ => unsafe {
                let moved = self.alloc(resized);
                if !moved.is_null() {
                    ptr::copy_nonoverlapping(block, moved, layout.size().min(size));
                    self.dealloc(block, layout);
                }
                moved
            },
        }
    }
}
