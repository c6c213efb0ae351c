//! Making a file and opening it, perhaps under numbers that were known beforehand.

use baton_wire::{
    Ino,
    fs::{Attr, Name, NewInode},
    shard::Change,
    token::Forfeits,
};

use crate::{Access, Client, Handle, Result, dating::Dater, names::made, watch::Unknown};

/// The most unused inode numbers that are kept for one shard.
const RESERVED_MAX: usize = 64;

/// The inode number and the handle that a file will have. Creating it uses this up, even if that
/// fails, so that no number is ever given to two files.
pub struct Reservation {
    ino: Ino,
    handle: Handle,
}

impl Reservation {
    pub fn ino(&self) -> Ino {
        self.ino
    }

    pub fn handle(&self) -> Handle {
        self.handle
    }
}

impl Client {
    /// It fails if the name is taken.
    pub async fn create(
        &self,
        dir: Ino,
        name: &Name,
        inode: NewInode,
        access: Access,
    ) -> Result<(Attr, Handle)> {
        let handle = self.0.files.borrow_mut().new_handle();
        Ok((self.create_as((None, handle), dir, name, inode, access).await?, handle))
    }

    /// Each file that is created for writing brings a number for another on the same shard.
    pub fn reserve_file(&self, dir: Ino) -> Option<Reservation> {
        let channel = self.channel(self.usable_session()?, dir.shard());
        let ino = channel.reserved.borrow_mut().pop_back()?;
        Some(Reservation { ino, handle: self.0.files.borrow_mut().new_handle() })
    }

    /// Unlike other changes to a directory's names, these may overlap each other and its listing.
    pub async fn create_reserved(
        &self,
        Reservation { ino, handle }: Reservation,
        dir: Ino,
        name: &Name,
        inode: NewInode,
        access: Access,
    ) -> Result<Attr> {
        self.create_as((Some(ino), handle), dir, name, inode, access).await
    }

    async fn create_as(
        &self,
        (reserved, handle): (Option<Ino>, Handle),
        dir: Ino,
        name: &Name,
        inode: NewInode,
        access: Access,
    ) -> Result<Attr> {
        let session = self.session().await?;
        let write = access.write && !access.sync;
        let user = inode.caller.uid;
        let change = Change::Create { dir, name: name.clone(), inode, write, reserved };
        let answer = self.change_name(session, dir, name, change).await?;
        let (attr, token) = made(&answer)?;
        let file = self.file(attr.ino);
        file.user.set(Some(user));
        self.note_forfeits(&file, Forfeits::default());
        self.note_heeded(attr.ino);
        if let Some(token) = token {
            file.start_buffering(session, token, &attr, Dater::new(&self.0.host, &answer, &attr));
            self.hear_allowance(&file, &answer);
            if let Some(buffer) = &mut *file.buffer.borrow_mut() {
                (buffer.is_from_birth, buffer.is_unopposed) = (true, true);
            }
            let channel = self.channel(session, dir.shard());
            let mut numbers = channel.reserved.borrow_mut();
            if numbers.len() == RESERVED_MAX {
                numbers.pop_front();
            }
            numbers.push_back(Ino::reserved_at(dir.shard(), token.number));
        }
        self.0.files.borrow_mut().insert(handle, file, access);
        // A recall or a refresh may have overtaken the answer, and found the file closed.
        if self.cached_attr(attr.ino).is_none() {
            self.watch(attr.ino.shard(), vec![attr.ino], Unknown::NotYet);
        }
        Ok(attr)
    }
}
