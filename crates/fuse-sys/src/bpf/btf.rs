//! Where the running kernel keeps the fields of its structures, from its BPF Type Format data.

use std::{fs, io, ops::Range};

const MAGIC: u16 = 0xeb9f;
const POINTER: u32 = 2;
const STRUCT: u32 = 4;
const UNION: u32 = 5;
const ENUM: u32 = 6;
const TYPEDEF: u32 = 8;
/// That, `volatile`, `const`, `restrict`, and a tag.
const ALIASES: [u32; 5] = [TYPEDEF, 9, 10, 11, 18];
/// The words of a type's head, and of each member of a structure.
const HEAD: usize = 3;
const MEMBER: usize = 3;
/// How deep aliases and nameless members may nest.
const DEPTH_MAX: usize = 32;

/// A field that fits a register.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Field {
    pub offset: i32,
    pub size: usize,
}

/// A module's types and names are numbered on from the kernel's.
#[derive(Default)]
pub struct Btf {
    words: Vec<u32>,
    names: Vec<u8>,
    /// Where each type is in the words, from type 1 on.
    types: Vec<Range<usize>>,
}

#[derive(Clone, Copy)]
struct Type<'a>(&'a [u32]);

impl<'a> Type<'a> {
    fn kind(self) -> u32 {
        self.0[1] >> 24 & 0x7f
    }

    /// Each one's name, type, and offset in bits. The upper byte of that is a bit field's width.
    fn members(self) -> &'a [[u32; MEMBER]] {
        if matches!(self.kind(), STRUCT | UNION) { self.0[HEAD..].as_chunks().0 } else { &[] }
    }
}

impl Btf {
    /// The kernel's types, and those of a module unless that is built in.
    pub fn of_kernel_with(module: &str) -> io::Result<Self> {
        let read = |name: &str| {
            let path = format!("/sys/kernel/btf/{name}");
            fs::read(&path).map_err(|it| io::Error::new(it.kind(), format!("{path}: {it}")))
        };
        let mut btf = Self::default();
        let garbled = || io::Error::other("the kernel's BTF has a form that is not known");
        btf.extend(&read("vmlinux")?).ok_or_else(garbled)?;
        match read(module) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            bytes => btf.extend(&bytes?).ok_or_else(garbled)?,
        }
        Ok(btf)
    }

    /// `path` is as in `fuse_req.in.h.unique`: a structure, and members that lie within it.
    pub fn field(&self, path: &str) -> io::Result<Field> {
        let field = self.find(path).and_then(|(bits, kind)| {
            let size = if kind.kind() == POINTER { size_of::<usize>() } else { kind.0[2] as usize };
            (bits % 8 == 0 && matches!(size, 1 | 2 | 4 | 8))
                .then_some(Field { offset: (bits / 8) as i32, size })
        });
        field.ok_or_else(|| missing(path))
    }

    /// For a member of any size.
    pub fn offset(&self, path: &str) -> io::Result<i32> {
        self.find(path).map(|(bits, _)| (bits / 8) as i32).ok_or_else(|| missing(path))
    }

    /// The byte that has a field of one bit, and the mask for that.
    pub fn flag(&self, path: &str) -> io::Result<(Field, i32)> {
        let (bits, _) = self.find(path).ok_or_else(|| missing(path))?;
        let mask =
            if cfg!(target_endian = "little") { 1 << (bits % 8) } else { 0x80 >> (bits % 8) };
        Ok((Field { offset: (bits / 8) as i32, size: 1 }, mask))
    }

    /// `of` is empty for an enumeration with no name.
    pub fn constant(&self, of: &str, name: &str) -> io::Result<u32> {
        let mut values = self.named(ENUM, of).flat_map(|it| it.0[HEAD..].as_chunks().0);
        let found = values.find(|[at, _]| self.is_named(*at, name));
        found.map(|[_, value]| *value).ok_or_else(|| missing(name))
    }

    fn extend(&mut self, bytes: &[u8]) -> Option<()> {
        let word = |at: usize| Some(u32::from_ne_bytes(*bytes.get(4 * at..)?.first_chunk()?));
        let section = |at| {
            let start = word(1)? as usize + word(at)? as usize;
            bytes.get(start..start + word(at + 1)? as usize)
        };
        bytes.starts_with(&MAGIC.to_ne_bytes()).then_some(())?;
        let mut start = self.words.len();
        self.words.extend(section(2)?.as_chunks().0.iter().map(|it| u32::from_ne_bytes(*it)));
        self.names.extend(section(4)?);
        while start < self.words.len() {
            let head = Type(self.words.get(start..start + HEAD)?);
            let count = head.0[1] as usize & 0xff_ffff;
            let tail = match head.kind() {
                2 | 7..=12 | 16 | 18 => 0,
                1 | 14 | 17 => 1,
                3 => 3,
                6 | 13 => 2 * count,
                4 | 5 | 15 | 19 => 3 * count,
                // Its length is not known. What is needed may well have come before it.
                _ => return Some(()),
            };
            let end = Some(start + HEAD + tail).filter(|end| *end <= self.words.len())?;
            self.types.push(start..end);
            start = end;
        }
        Some(())
    }

    /// The offset in bits, and the type.
    fn find(&self, path: &str) -> Option<(u32, Type<'_>)> {
        let (structure, members) = path.split_once('.')?;
        self.named(STRUCT, structure).find_map(|outer| {
            members.split('.').try_fold((0, outer), |(before, outer), name| {
                self.member(outer, name, 0).map(|(bits, inner)| (before + bits, inner))
            })
        })
    }

    fn member(&self, outer: Type, name: &str, depth: usize) -> Option<(u32, Type<'_>)> {
        outer.members().iter().find_map(|&[at, id, bits]| {
            let (within, inner) = match at {
                0 if depth < DEPTH_MAX => self.member(self.resolve(id)?, name, depth + 1)?,
                _ if self.is_named(at, name) => (0, self.resolve(id)?),
                _ => return None,
            };
            Some(((bits & 0xff_ffff) + within, inner))
        })
    }

    fn resolve(&self, id: u32) -> Option<Type<'_>> {
        let get = |id: u32| Some(self.at(self.types.get(id.checked_sub(1)? as usize)?));
        let chain = std::iter::successors(get(id), |alias| get(alias.0[2]));
        chain.take(DEPTH_MAX).find(|it| !ALIASES.contains(&it.kind()))
    }

    fn named(&self, kind: u32, name: &str) -> impl Iterator<Item = Type<'_>> {
        let all = self.types.iter().map(|place| self.at(place));
        all.filter(move |it| it.kind() == kind && self.is_named(it.0[0], name))
    }

    fn at(&self, place: &Range<usize>) -> Type<'_> {
        Type(&self.words[place.clone()])
    }

    fn is_named(&self, at: u32, name: &str) -> bool {
        let rest = self.names.get(at as usize..).and_then(|it| it.strip_prefix(name.as_bytes()));
        rest.is_some_and(|rest| rest.first() == Some(&0))
    }
}

fn missing(name: &str) -> io::Error {
    io::Error::other(format!("the kernel's BTF has no {name}"))
}

#[cfg(test)]
mod tests {
    use zerocopy::IntoBytes;

    use super::*;

    fn file(types: &[u32], names: &[u8]) -> Vec<u8> {
        let len = types.as_bytes().len() as u32;
        let header = [24, 0, len, len, names.len() as u32];
        [MAGIC.as_bytes(), &[1, 0], header.as_bytes(), types.as_bytes(), names].concat()
    }

    /// `typedef int t; struct a { t x; union { t y; }; };`
    fn kernel() -> Vec<u8> {
        let types: [&[u32]; 4] = [
            &[0, 1 << 24, 4, 32],
            &[1, 8 << 24, 1],
            &[0, UNION << 24 | 1, 4, 7, 2, 0],
            &[3, STRUCT << 24 | 2, 8, 5, 2, 0, 0, 3, 32],
        ];
        file(&types.concat(), b"\0t\0a\0x\0y\0")
    }

    #[test]
    fn a_field_is_found_through_aliases_and_nameless_members_and_from_a_module() {
        let mut btf = Btf::default();
        btf.extend(&kernel()).unwrap();
        // `struct m { int x:1 at bit 9; struct a n at byte 8; }`
        let module = [9, 1 << 31 | STRUCT << 24 | 2, 16, 5, 1, 1 << 24 | 9, 11, 4, 64];
        btf.extend(&file(&module, b"m\0n\0")).unwrap();
        assert_eq!(btf.field("a.y").unwrap(), Field { offset: 4, size: 4 });
        assert_eq!(btf.field("m.n.y").unwrap(), Field { offset: 12, size: 4 });
        assert_eq!(btf.flag("m.x").unwrap().0, Field { offset: 1, size: 1 });
        assert_eq!(btf.field("a.n").unwrap_err().to_string(), "the kernel's BTF has no a.n");
    }

    #[test]
    fn fuzz_btf() {
        baton_fuzz::fuzz(&[kernel()], 20_000, |bytes| {
            let mut btf = Btf::default();
            let _ = btf.extend(bytes);
            let _ = (btf.field("a.y"), btf.constant("a", "x"));
        });
    }
}
