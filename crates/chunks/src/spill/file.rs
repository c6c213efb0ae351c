//! A file of the disk cache: batches of images, each after a list of what they are. All of this
//! blocks.
//!
//! Nothing here needs to survive a crash intact. Every image is verified when it is read, against
//! the name that the reader wants, so the worst that a torn or rotten file can cause is a miss.

use std::io;

use baton_host::{Disk, File};
use baton_wire::{block::Blocks, decode, encode};
use bytes::Bytes;

pub const DIR: &str = "cache";
const SUFFIX: &str = ".v1";
/// A longer list is taken to be garbage.
const LIST_MAX: u32 = 1 << 20;

/// Some blocks, and where their image starts.
pub type Placed = (Blocks, u64);

pub fn path(number: u64) -> String {
    format!("{DIR}/{number:012x}{SUFFIX}")
}

/// The files that an earlier life left, oldest first.
pub fn numbers(disk: &dyn Disk) -> io::Result<Vec<u64>> {
    disk.create_dir(DIR)?;
    let number = |name: &String| u64::from_str_radix(name.strip_suffix(SUFFIX)?, 16).ok();
    Ok(disk.list(DIR)?.iter().filter_map(number).collect())
}

/// Writes a batch at `offset`, and gives the file's new size too.
///
/// The sync is not for safety. Left to the kernel, the pages would go out by the hundred megabytes,
/// in front of some program's `fsync`.
pub fn append(
    file: &dyn File,
    offset: u64,
    batch: &[(Blocks, Bytes)],
) -> io::Result<(Vec<Placed>, u64)> {
    let list: Vec<_> = batch.iter().map(|(blocks, _)| *blocks).collect();
    let encoded = encode(&list);
    let head = [&(encoded.len() as u32).to_le_bytes(), &encoded[..]].concat();
    file.write_at(&head, offset)?;
    let (placed, end) = lay_out(list, offset + head.len() as u64);
    for ((_, image), (_, offset)) in batch.iter().zip(&placed) {
        file.write_at(image, *offset)?;
    }
    file.sync().map(|()| (placed, end))
}

/// What the file holds, as far as it makes sense.
pub fn contents(file: &dyn File) -> Vec<Placed> {
    let (mut contents, mut offset) = (Vec::new(), 0);
    while let Some((placed, end)) = batch_at(file, offset) {
        contents.extend(placed);
        offset = end;
    }
    contents
}

fn batch_at(file: &dyn File, offset: u64) -> Option<(Vec<Placed>, u64)> {
    let mut prefix = [0; size_of::<u32>()];
    file.read_at(&mut prefix, offset).ok()?;
    let len = Some(u32::from_le_bytes(prefix)).filter(|len| *len <= LIST_MAX)?;
    let (mut encoded, start) = (vec![0; len as usize], offset + prefix.len() as u64);
    file.read_at(&mut encoded, start).ok()?;
    let list: Vec<Blocks> = decode(&encoded).ok()?;
    list.iter().all(Blocks::is_valid).then(|| lay_out(list, start + u64::from(len)))
}

fn lay_out(list: Vec<Blocks>, mut offset: u64) -> (Vec<Placed>, u64) {
    let mut placed = Vec::new();
    for blocks in list {
        placed.push((blocks, offset));
        offset += blocks.span().len() as u64;
    }
    (placed, offset)
}

#[cfg(test)]
mod tests {
    use baton_wire::{NodeId, TrioId, block::make_image, fs::ChunkRef};

    use super::*;

    #[test]
    fn fuzz_cache_files() {
        let new_file = || baton_world::World::new(0).disk(NodeId(0)).open("file", true).unwrap();
        let (file, chunk) =
            (new_file(), ChunkRef { id: Default::default(), trio: TrioId(0), len: 5 });
        let batch = [(Blocks::all(chunk), make_image(chunk, &["hello".into()]))];
        let mut example = vec![0; append(&*file, 0, &batch).unwrap().1 as usize];
        file.read_at(&mut example, 0).unwrap();
        baton_fuzz::fuzz(&[example.repeat(3)], 2_000, |bytes| {
            let file = new_file();
            file.write_at(bytes, 0).unwrap();
            assert!(contents(&*file).iter().all(|(blocks, _)| blocks.is_valid()));
        });
    }
}
