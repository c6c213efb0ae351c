//! Keeping other nodes from changing a file for a moment, by sitting on its write token.

use std::rc::Rc;

use baton_wire::{
    Ino,
    shard::{Change, Detail},
    token::WriteToken,
};

use crate::{Client, Result, files::File, request::unexpected};

/// While it lives the write token does not go back, unless it is [stuck](crate::stuck). So its owner must not
/// wait for another node's mount.
pub struct Hold {
    client: Client,
    file: Rc<File>,
    token: WriteToken,
}

impl Hold {
    /// False once the token is known to have been lost.
    pub fn lasts(&self) -> bool {
        self.file.buffer.borrow().as_ref().is_some_and(|it| it.token == self.token && !it.returning)
    }

    /// Makes a write under this hold, ahead of whoever is waiting for the token. One at a time.
    pub async fn lend_to<T>(&self, write: impl Future<Output = T>) -> T {
        struct Loan<'a>(&'a File);
        impl Drop for Loan<'_> {
            fn drop(&mut self) {
                self.0.is_hold_lent.set(false);
            }
        }
        self.file.is_hold_lent.set(true);
        let _loan = Loan(&self.file);
        write.await
    }
}

impl File {
    fn is_held(&self) -> bool {
        self.buffer.borrow().as_ref().is_some_and(|it| it.holds > 0 && !it.returning)
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.file.holds.update(|holds| holds - 1);
        let is_wanted_back = self.file.buffer.borrow_mut().as_mut().is_some_and(|buffer| {
            buffer.holds -= usize::from(buffer.token == self.token);
            buffer.is_wanted_back
        });
        if is_wanted_back || self.file.writers.get() == 0 {
            self.client.give_back(&self.file);
        }
    }
}

impl Client {
    /// Whether this mount has the file's write token, and nobody has asked for it.
    pub fn has_write_token_unasked(&self, ino: Ino) -> bool {
        self.file_if_open(ino)
            .is_some_and(|file| file.buffer.borrow().as_ref().is_some_and(|it| !it.is_wanted_back))
    }

    /// Takes the file's write token, however many rivals there are.
    pub async fn hold(&self, ino: Ino) -> Result<Hold> {
        let file = self.file(ino);
        let _turn = self.take_turn(&file).await?;
        self.hold_in_turn(&file).await
    }

    /// Takes it only if there are none. Either answer shows whether another mount may append.
    pub async fn try_for_write_token(&self, ino: Ino) -> Result<()> {
        let file = self.file(ino);
        let _turn = self.take_turn(&file).await?;
        if file.buffer.borrow().is_none() {
            self.acquire(self.session().await?, &file).await?;
        }
        Ok(())
    }

    pub(crate) async fn hold_in_turn(&self, file: &Rc<File>) -> Result<Hold> {
        // Whoever is waiting for the token goes first, unless a call or a yield keeps it that needs our turn.
        let is_staying = || {
            file.is_kept_for_call()
                || file.is_kept_for_pages()
                || file.is_hold_lent.get() && file.is_held()
                || file.buffer.borrow().as_ref().is_none_or(|it| !it.is_wanted_back)
        };
        self.wait_for_buffer(file, is_staying).await?;
        self.take_hold(file).await
    }

    /// The same for a write-back. It joins any hold that there is, whose owner may be waiting for
    /// its pages, as a truncation does.
    pub(crate) async fn hold_for_pages(&self, file: &Rc<File>) -> Result<Hold> {
        if file.is_held() { self.take_hold(file).await } else { self.hold_in_turn(file).await }
    }

    async fn take_hold(&self, file: &Rc<File>) -> Result<Hold> {
        if file.buffer.borrow().is_none() {
            let session = self.session().await?;
            let answer = self.change(session, file.ino, Change::Demand { ino: file.ino }).await?;
            let Ok(Detail::Acquired(Some(token))) = answer.outcome else {
                return Err(unexpected(&answer));
            };
            self.accept_token(file, (session, token), &answer)?;
        }
        let mut slot = file.buffer.borrow_mut();
        let buffer = slot.as_mut().expect("nothing was awaited since it was seen or made");
        buffer.holds += 1;
        file.holds.update(|holds| holds + 1);
        Ok(Hold { client: self.clone(), file: file.clone(), token: buffer.token })
    }
}
