//! `mapped`: a texture library maps a large file and touches scattered, unaligned pieces of it.

use std::fs::File;

use super::{Worker, Workload};
use crate::Args;
use crate::farm::Farm;
use crate::flaw::{Checked, During, require};
use crate::mapping::Mapping;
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
        let mapping = Mapping::shared(&file, TEXTURE_SIZE).during("mmap", &path)?;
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
