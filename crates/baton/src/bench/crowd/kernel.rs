//! As much of a kernel as a shared file's leader can notice.

use std::cell::Cell;

use baton_client::Kernel;
use baton_wire::{Ino, ShardId, fs::Attr, token::Token};
use futures::future::{LocalBoxFuture, ready};

#[derive(Default)]
pub struct Walker {
    /// From its lookup until it is open, a kernel holds a file as it would for `O_PATH`.
    pub opening: Cell<Option<Ino>>,
}

impl Kernel for Walker {
    fn forget(&self, _: Vec<Token>) -> LocalBoxFuture<'static, ()> {
        Box::pin(ready(()))
    }

    fn forget_all(&self, _: Option<ShardId>) -> LocalBoxFuture<'static, ()> {
        Box::pin(ready(()))
    }

    fn raise_size(&self, _: Attr) -> LocalBoxFuture<'static, bool> {
        Box::pin(ready(true))
    }

    fn held_by_path(&self, mut inos: Vec<Ino>) -> LocalBoxFuture<'static, Vec<Ino>> {
        inos.retain(|ino| self.opening.get() == Some(*ino));
        Box::pin(ready(inos))
    }
}
