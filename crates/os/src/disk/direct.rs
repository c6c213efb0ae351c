//! Direct I/O, which neither uses nor disturbs the page cache, but takes only whole, aligned pages.
//!
//! It fails with `InvalidInput` on a file system that has none.

use std::io::{self, IoSlice};

use bytes::Bytes;
use rustix::{fs::OFlags, io::pwritev};

use super::{Root, read_onto};

const PAGE: usize = 4096;

pub fn read(root: &Root, path: &str, len: usize, offset: u64) -> io::Result<Bytes> {
    let file = root.open(path, OFlags::RDONLY | OFlags::DIRECT)?;
    let skip = (offset % PAGE as u64) as usize;
    let (start, wanted) = (offset - skip as u64, skip + len);
    let whole = wanted.next_multiple_of(PAGE);
    let mut memory = Vec::<u8>::with_capacity(whole + PAGE);
    let (padding, mut done) = (memory.as_ptr().align_offset(PAGE), 0);
    memory.resize(padding, 0);
    while done < wanted {
        let count = read_onto(&file, &mut memory, whole - done, start + done as u64, 0)?;
        done += count;
        if count == 0 || (done < wanted && done % PAGE != 0) {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(Bytes::from(memory).slice(padding + skip..padding + wanted))
}

/// Fills the last page up with zeros. False if not all was written, as on a full disk.
pub fn write(root: &Root, path: &str, bytes: &[u8], offset: u64) -> io::Result<bool> {
    #[repr(align(4096))]
    struct Page([u8; PAGE]);
    let (mut last, (whole, rest)) = (Page([0; PAGE]), bytes.as_chunks::<PAGE>());
    last.0[..rest.len()].copy_from_slice(rest);
    let parts = [whole.as_flattened(), &last.0[..rest.len().next_multiple_of(PAGE)]];
    let file = root.open(path, OFlags::WRONLY | OFlags::DIRECT)?;
    Ok(pwritev(file, &parts.map(IoSlice::new), offset)? == bytes.len().next_multiple_of(PAGE))
}
