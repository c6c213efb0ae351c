//! `mapped`: a texture library maps a large file and touches scattered, unaligned pieces of it.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr, slice};

use super::{Worker, Workload};
use crate::Args;
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};
use crate::zipf::Zipf;

const TEXTURES: usize = 16;
const TEXTURE_SIZE: usize = 64 << 20;
const PIECES: usize = 64;
const LARGEST_PIECE: usize = 24 << 10;

pub struct Mapped {
    popularity: Zipf,
}

impl Mapped {
    pub fn prepare(args: &Args, farm: &Farm) -> Checked<Self> {
        let textures = args.scaled(TEXTURES);
        farm.spread("writing textures", textures, |mount, index| {
            let bytes = farm.content("mapped", index as u64).bytes(0, TEXTURE_SIZE);
            farm.write_new(&farm.path(mount, format!("{index}.tx")), &bytes)
        })?;
        Ok(Self { popularity: Zipf::new(textures) })
    }
}

impl Workload for Mapped {
    fn task(&self, farm: &Farm, worker: &mut Worker) -> Checked {
        let index = self.popularity.draw(&mut worker.rng);
        let path = farm.path(worker.mount, format!("{index}.tx"));
        let file = File::open(&path).during("open", &path)?;
        require(
            file.metadata().during("stat", &path)?.len() == TEXTURE_SIZE as u64,
            "wrong size",
            &path,
        )?;
        let mapping = Mapping::new(&file).during("mmap", &path)?;
        (0..PIECES).try_for_each(|_| {
            let len = worker.rng.usize(1..=LARGEST_PIECE);
            let offset = worker.rng.usize(..TEXTURE_SIZE - len);
            farm.content("mapped", index as u64).check(
                &path,
                offset,
                &mapping.bytes()[offset..offset + len],
            )
        })
    }
}

/// A whole texture, mapped for reading.
struct Mapping(*mut libc::c_void);

impl Mapping {
    fn new(file: &File) -> io::Result<Self> {
        // SAFETY: the kernel picks the address, so no memory of ours is replaced.
        let start = unsafe {
            libc::mmap(
                ptr::null_mut(),
                TEXTURE_SIZE,
                libc::PROT_READ,
                libc::MAP_SHARED,
                file.as_raw_fd(),
                0,
            )
        };
        if start == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(Self(start)) }
    }

    fn bytes(&self) -> &[u8] {
        // SAFETY: the mapping lives as long as `self`, and nothing writes a texture after the set-up.
        unsafe { slice::from_raw_parts(self.0.cast(), TEXTURE_SIZE) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: this is the range that `new` mapped, and no slice of it outlives `self`.
        unsafe { libc::munmap(self.0, TEXTURE_SIZE) };
    }
}
