//! Changes to a file's bytes, and the write token that lets one session buffer them.

use std::collections::BTreeMap;

use baton_wire::{
    Errno, Ino, Level, SessionId,
    fs::{CHUNK_MAX, Data, Extent, FILE_SIZE_MAX, Kind, Piece, Timestamp},
    shard::Detail,
    times::{NANOS_PER_SECOND, Written},
    token::{Token, WriteToken},
};

use super::{
    draft::{Draft, Halt},
    extents::Splice,
    inode::Writer,
};

/// Once this many appended bytes are inline, an appender is asked to move them into a chunk.
const TAIL_MAX: u64 = 256 * 1024;

pub fn acquire(draft: &mut Draft, session: SessionId, ino: Ino) -> Result<Detail, Halt> {
    writable_size(draft, session, ino)?;
    let number = draft.index;
    let former = draft.amend(ino)?.writer.replace(Writer { session, number });
    draft.displace(ino, former.map(|it| it.session));
    // Nothing changes yet, but nobody else may go on caching what is about to.
    draft.footprint.change(Token::Inode(ino));
    Ok(Detail::Acquired(Some(WriteToken { ino, number })))
}

pub fn release(draft: &mut Draft, session: SessionId, token: WriteToken, has_lost: bool) {
    if holds(draft, session, token) {
        end_token(draft, token, has_lost);
    }
}

pub fn seize(draft: &mut Draft, token: WriteToken) {
    end_token(draft, token, true);
}

fn end_token(draft: &mut Draft, WriteToken { ino, number }: WriteToken, is_forfeit: bool) {
    if let Ok(inode) = draft.amend(ino)
        && let Some(writer) = inode.writer.take_if(|writer| writer.number == number)
    {
        draft.outcome.freed.push(ino);
        if is_forfeit {
            draft.forfeit(ino, writer.session);
        }
    }
}

pub fn write(
    draft: &mut Draft,
    session: SessionId,
    ino: Ino,
    extents: &[Extent],
    mtime: Timestamp,
    token: Option<u64>,
    then_release: bool,
) -> Result<Detail, Halt> {
    let token = token.map(|number| WriteToken { ino, number });
    draft.load(ino)?;
    if token.is_some_and(|token| !holds(draft, session, token)) && !cfg!(sabotage = "fence") {
        return Err(Errno::IO.into());
    }
    let size = writable_size(draft, session, ino)?;
    if mtime.nanos >= NANOS_PER_SECOND || !agree_on_chunks(extents) {
        return Err(Errno::INVAL.into());
    }
    match extents.iter().try_for_each(|extent| check_extent(draft, session, ino, extent)) {
        // A chunk was condemned, but the bytes are still in the sender's buffer.
        Err(Errno::IO) if token.is_some() => return Err(Errno::AGAIN.into()),
        checked => checked?,
    }
    let extents = extents.iter().filter(|extent| extent.data.size() > 0);
    if let Some(end) = extents.clone().map(Extent::end).max() {
        rewrite(draft, ino, mtime, size.max(end), extents.cloned().map(Piece::Data).collect())?;
    }
    if let Some(token) = token.filter(|_| then_release) {
        release(draft, session, token, false);
    }
    Ok(Detail::Done)
}

/// Writes under a token, and leaves the times as the writer's mount has shown them.
pub fn flush(
    draft: &mut Draft,
    session: SessionId,
    WriteToken { ino, number }: WriteToken,
    extents: &[Extent],
    (count, written): (u64, Written),
    then_release: bool,
) -> Result<(), Halt> {
    let before = draft.load(ino)?.attr;
    write(draft, session, ino, extents, written.mtime, Some(number), then_release)?;
    if count == 0 {
        return Err(Errno::INVAL.into());
    }
    let attr = &mut draft.modify(ino)?.attr;
    (attr.mtime, attr.ctime) = (written.mtime, written.ctime_after(&before, count));
    (attr.version, attr.content_version) = (before.version + count, before.content_version + count);
    Ok(())
}

pub fn append(
    draft: &mut Draft,
    session: SessionId,
    ino: Ino,
    data: &Data,
) -> Result<Detail, Halt> {
    let offset = writable_size(draft, session, ino)?;
    let extent = Extent { offset, data: data.clone() };
    check_extent(draft, session, ino, &extent)?;
    let end = extent.end();
    if end == offset {
        return Ok(Detail::Appended { offset, compact: None });
    }
    let inode = draft.modify_content(ino, draft.now)?;
    inode.attr.size = end;
    let is_inline = matches!(data, Data::Inline(_));
    // The tail of a clone that a repair has named starts beyond its end.
    let compact =
        (is_inline && end.wrapping_sub(inode.tail) >= TAIL_MAX).then_some((inode.tail, end));
    if compact.is_some() || !is_inline {
        inode.tail = end;
    }
    draft.splice(Splice { ino, size: offset, pieces: vec![Piece::Data(extent)] });
    Ok(Detail::Appended { offset, compact })
}

pub fn punch(
    draft: &mut Draft,
    session: SessionId,
    ino: Ino,
    from: u64,
    to: u64,
) -> Result<Detail, Halt> {
    let size = writable_size(draft, session, ino)?;
    if from > to {
        return Err(Errno::INVAL.into());
    }
    rewrite(draft, ino, draft.now, size, vec![Piece::Hole(from, to)])?;
    Ok(Detail::Done)
}

pub fn grow(draft: &mut Draft, session: SessionId, ino: Ino, size: u64) -> Result<Detail, Halt> {
    if size > writable_size(draft, session, ino)? {
        rewrite(draft, ino, draft.now, size, Vec::new())?;
    }
    Ok(Detail::Done)
}

pub fn truncate(draft: &mut Draft, session: SessionId, ino: Ino, size: u64) -> Result<(), Halt> {
    writable_size(draft, session, ino)?;
    Ok(rewrite(draft, ino, draft.now, size, vec![Piece::Hole(size, u64::MAX)])?)
}

pub fn compact(
    draft: &mut Draft,
    session: SessionId,
    ino: Ino,
    content_version: u64,
    extent: &Extent,
) -> Result<Detail, Halt> {
    check_extent(draft, session, ino, extent)?;
    // It may leave a cut, which would keep a prepared transaction from applying.
    let is_claimed = draft.load(ino)?.claimed && draft.records.table.level() >= Level(8);
    let inode = draft.amend(ino)?;
    let size = inode.attr.size;
    if inode.attr.kind != Kind::File || extent.data.size() == 0 {
        return Err(Errno::INVAL.into());
    }
    if inode.has_cut
        || is_claimed
        || !(inode.rewritten..=inode.attr.content_version).contains(&content_version)
        || extent.end() > size
    {
        return Err(Errno::AGAIN.into());
    }
    draft.splice(Splice { ino, size, pieces: vec![Piece::Data(extent.clone())] });
    Ok(Detail::Done)
}

fn holds(draft: &mut Draft, session: SessionId, WriteToken { ino, number }: WriteToken) -> bool {
    draft.load(ino).is_ok_and(|inode| inode.writer == Some(Writer { session, number }))
}

/// The size of a regular file that no other session is buffering writes to.
fn writable_size(draft: &mut Draft, session: SessionId, ino: Ino) -> Result<u64, Halt> {
    let attr = draft.inode(ino)?.attr;
    match attr.kind {
        Kind::File => draft.exclude_writers(ino, session).map(|()| attr.size),
        Kind::Dir => Err(Errno::ISDIR.into()),
        _ => Err(Errno::INVAL.into()),
    }
}

fn rewrite(
    draft: &mut Draft,
    ino: Ino,
    mtime: Timestamp,
    new_size: u64,
    pieces: Vec<Piece>,
) -> Result<(), Errno> {
    if new_size > FILE_SIZE_MAX {
        return Err(Errno::FBIG);
    }
    let inode = draft.modify_content(ino, mtime)?;
    let size = std::mem::replace(&mut inode.attr.size, new_size);
    inode.rewritten = inode.attr.content_version;
    inode.tail = new_size;
    draft.splice(Splice { ino, size, pieces });
    Ok(())
}

fn agree_on_chunks(extents: &[Extent]) -> bool {
    let mut chunks = BTreeMap::new();
    extents.iter().all(|extent| match extent.data {
        Data::Chunk { chunk, .. } => *chunks.entry(chunk.id).or_insert(chunk) == chunk,
        Data::Inline(_) => true,
    })
}

fn check_extent(draft: &Draft, session: SessionId, ino: Ino, extent: &Extent) -> Result<(), Errno> {
    if extent.end() > FILE_SIZE_MAX {
        return Err(Errno::FBIG);
    }
    if extent.data.size() > CHUNK_MAX as u64 {
        return Err(Errno::INVAL);
    }
    let Data::Chunk { chunk, skip, len } = extent.data else { return Ok(()) };
    if chunk.id.ino != ino || skip.checked_add(len).is_none_or(|end| end > chunk.len) {
        return Err(Errno::INVAL);
    }
    if let Some(named) = draft.records.named(chunk.id) {
        return if named == chunk { Ok(()) } else { Err(Errno::INVAL) };
    }
    // A store may already have been told to delete a chunk that is below the floor (I7). One that is
    // below its trio's may be only on nodes that a repair has since gone on without.
    let floor = draft.records.floors(session).chunk.max(draft.records.trio_floor(chunk.trio));
    let is_new = chunk.id.session == session && chunk.id.seq >= floor;
    match is_new {
        true => Ok(()),
        // The sender still has the bytes.
        false if draft.records.table.level() >= Level(8) => Err(Errno::AGAIN),
        false => Err(Errno::IO),
    }
}
