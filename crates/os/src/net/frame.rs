//! Packets as a stream of bytes: the lengths of head and bulk (4 bytes each), then both.

use std::{collections::VecDeque, io, io::IoSlice, mem};

use baton_host::{PACKET_MAX, Packet};
use bytes::{Buf, Bytes};

const PREFIX: usize = 8;

/// Anything shorter is copied, which is cheaper than keeping track of it.
const COPY_BELOW: usize = 2 * 1024;

/// The most memory that an empty outbox keeps.
const IDLE_CAPACITY: usize = 1024;

/// Frames waiting to be sent: first the pieces, then the tail.
#[derive(Default)]
pub(super) struct Outbox {
    pieces: VecDeque<Bytes>,
    tail: Vec<u8>,
    len: usize,
}

impl Outbox {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// The packet must not exceed [`PACKET_MAX`].
    pub(super) fn push(&mut self, Packet { head, bulk }: Packet) {
        self.len += PREFIX + head.len() + bulk.len();
        self.tail.extend((head.len() as u32).to_le_bytes());
        self.tail.extend((bulk.len() as u32).to_le_bytes());
        for part in [head, bulk] {
            if part.len() < COPY_BELOW {
                self.tail.extend_from_slice(&part);
            } else {
                self.seal_tail();
                self.pieces.push_back(part);
            }
        }
    }

    /// Fills the slices with the next bytes, at most `limit` in all. Returns how many it used.
    pub(super) fn peek<'a>(&'a self, slices: &mut [IoSlice<'a>], mut limit: usize) -> usize {
        let parts = self.pieces.iter().map(|piece| &piece[..]).chain([&self.tail[..]]);
        let mut used = 0;
        for (slice, part) in slices.iter_mut().zip(parts) {
            let part = &part[..part.len().min(limit)];
            if part.is_empty() {
                break;
            }
            *slice = IoSlice::new(part);
            limit -= part.len();
            used += 1;
        }
        used
    }

    pub(super) fn advance(&mut self, mut count: usize) {
        self.len -= count;
        if self.len == 0 {
            self.pieces.clear();
            self.tail.clear();
            self.tail.shrink_to(IDLE_CAPACITY);
            return;
        }
        self.seal_tail();
        while let Some(piece) = self.pieces.pop_front_if(|piece| piece.len() <= count) {
            count -= piece.len();
        }
        self.pieces[0].advance(count);
    }

    fn seal_tail(&mut self) {
        if !self.tail.is_empty() {
            self.pieces.push_back(mem::take(&mut self.tail).into());
        }
    }
}

/// Puts packets together again. Head and bulk each get a buffer of their exact size, so that a
/// cache which keeps one keeps nothing else alive.
#[derive(Default)]
pub(super) struct Decoder {
    prefix: Vec<u8>,
    head: Vec<u8>,
    bulk: Vec<u8>,
}

impl Decoder {
    pub(super) fn is_midway(&self) -> bool {
        !self.prefix.is_empty()
    }

    /// The whole length of the bulk that has begun to come, or 0.
    pub(super) fn bulk_len(&self) -> usize {
        self.bulk.capacity()
    }

    /// Takes bytes from the input, up to the end of a packet.
    pub(super) fn next(&mut self, input: &mut &[u8]) -> io::Result<Option<Packet>> {
        if !fill(&mut self.prefix, PREFIX, input) {
            return Ok(None);
        }
        let mut prefix = &self.prefix[..];
        let (head, bulk) = (prefix.get_u32_le() as usize, prefix.get_u32_le() as usize);
        if head.saturating_add(bulk) > PACKET_MAX {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "it sent too large a packet"));
        }
        if !fill(&mut self.head, head, input) || !fill(&mut self.bulk, bulk, input) {
            return Ok(None);
        }
        self.prefix.clear();
        let (head, bulk) = (mem::take(&mut self.head), mem::take(&mut self.bulk));
        Ok(Some(Packet { head: head.into(), bulk: bulk.into() }))
    }
}

/// Moves input to the buffer until that has `len` bytes, and says whether it has.
fn fill(buffer: &mut Vec<u8>, len: usize, input: &mut &[u8]) -> bool {
    let missing = len - buffer.len();
    buffer.reserve_exact(missing);
    let (taken, rest) = input.split_at(missing.min(input.len()));
    buffer.extend_from_slice(taken);
    *input = rest;
    buffer.len() == len
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;

    fn part() -> impl Strategy<Value = Bytes> {
        let len = prop_oneof![0..3usize, 0..3 * COPY_BELOW];
        (len, any::<u8>()).prop_map(|(len, seed)| (0..len).map(|i| i as u8 ^ seed).collect())
    }

    /// Moves one slice of the outbox to the decoder.
    fn carry(outbox: &mut Outbox, decoder: &mut Decoder, limit: usize) -> Vec<(Bytes, Bytes)> {
        let mut slices = [IoSlice::new(&[]); 3];
        let used = outbox.peek(&mut slices, limit);
        let bytes: Vec<u8> = slices[..used].iter().flat_map(|slice| slice.to_vec()).collect();
        outbox.advance(bytes.len());
        let mut input = &bytes[..];
        let packets = std::iter::from_fn(|| decoder.next(&mut input).unwrap());
        packets.map(|packet| (packet.head, packet.bulk)).collect()
    }

    proptest! {
        #[test]
        fn packets_survive_any_cutting(sent in vec((part(), part()), 0..12), limit in 1..9000usize) {
            let (mut outbox, mut decoder, mut received) = (Outbox::default(), Decoder::default(), vec![]);
            for (head, bulk) in sent.clone() {
                outbox.push(Packet { head, bulk });
                received.extend(carry(&mut outbox, &mut decoder, limit));
            }
            while outbox.len() > 0 {
                received.extend(carry(&mut outbox, &mut decoder, limit));
            }
            prop_assert_eq!(received, sent);
        }
    }

    #[test]
    fn fuzz_frames() {
        let example = b"\x04\0\0\0\x03\0\0\0headbig".to_vec();
        baton_fuzz::fuzz(&[baton_fuzz::join([example.repeat(2), example])], 20_000, |garbage| {
            let mut decoder = Decoder::default();
            for mut input in baton_fuzz::parts(garbage) {
                while let Ok(Some(_)) = decoder.next(&mut input) {}
                assert!(decoder.head.capacity() + decoder.bulk.capacity() <= PACKET_MAX);
            }
        });
    }
}
