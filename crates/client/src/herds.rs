//! Experiment.

use std::{cell::Cell, rc::Rc, sync::LazyLock};

use baton_host::Signal;
use baton_wire::token::Token;

use crate::Client;

fn var(name: &str) -> u64 {
    std::env::var(name).map_or(0, |it| it.parse().unwrap())
}
pub static J: LazyLock<u64> = LazyLock::new(|| var("XJ"));
pub static P: LazyLock<u64> = LazyLock::new(|| var("XP"));
pub static D: LazyLock<u64> = LazyLock::new(|| var("XD"));
pub static T: LazyLock<u64> = LazyLock::new(|| var("XT"));

pub struct First<'a>(&'a Client, Token, Rc<Cell<bool>>);

impl Drop for First<'_> {
    fn drop(&mut self) {
        self.2.set(true);
        self.0.0.herds.borrow_mut().remove(&self.1).inspect(Signal::notify);
    }
}

impl Client {
    /// None if it has waited.
    pub(crate) async fn lead_or_follow(&self, token: Token) -> Option<First<'_>> {
        let ended = self.0.herds.borrow().get(&token).map(Signal::wait);
        match ended {
            Some(ended) => {
                ended.await;
                None
            }
            None => {
                self.0.herds.borrow_mut().insert(token.clone(), Signal::default());
                Some(First(self, token, Rc::default()))
            }
        }
    }
}
