//! Which sessions' changes have touched each token.
//!
//! Every request looks a few tokens up here, and in a busy directory there are thousands. So they are found by hash.

use baton_host::Map;
use baton_wire::{Ino, NodeId, SessionId, token::Token};
use smallvec::SmallVec;

/// A session, and the number of one of its changes.
pub type Mark = (SessionId, u64);

/// Each list is sorted, and none is empty.
type ByToken = Map<Token, SmallVec<[Mark; 1]>>;

#[derive(Default)]
pub struct Marks {
    /// By their directory.
    names: Map<Ino, ByToken>,
    others: ByToken,
}

impl Marks {
    pub fn insert(&mut self, token: &Token, mark: Mark) {
        let tokens = match token {
            Token::Name(dir, _) => self.names.entry(*dir).or_default(),
            _ => &mut self.others,
        };
        let marks = tokens.entry(token.clone()).or_default();
        if let Err(at) = marks.binary_search(&mark) {
            marks.insert(at, mark);
        }
    }

    /// Removes the marks of those of a session's changes that have these numbers. Gives whether there were any.
    pub fn remove(&mut self, token: &Token, session: SessionId, [first, last]: [u64; 2]) -> bool {
        let tokens = match token {
            Token::Name(dir, _) => self.names.get_mut(dir),
            _ => Some(&mut self.others),
        };
        let Some(tokens) = tokens else { return false };
        let Some(marks) = tokens.get_mut(token) else { return false };
        let from = marks.partition_point(|it| *it < (session, first));
        let to = marks.partition_point(|it| *it <= (session, last));
        marks.drain(from..to);
        if marks.is_empty() {
            tokens.remove(token);
            if tokens.is_empty() && matches!(token, Token::Name(..)) {
                self.names.remove(&token.ino());
            }
        }
        from < to
    }

    pub fn retain_sessions(&mut self, is_kept: impl Fn(&SessionId) -> bool) {
        for tokens in self.names.values_mut().chain([&mut self.others]) {
            tokens.retain(|_, marks| {
                marks.retain(|(session, _)| is_kept(session));
                !marks.is_empty()
            });
        }
        self.names.retain(|_, tokens| !tokens.is_empty());
    }

    pub fn on(&self, token: &Token) -> &[Mark] {
        let tokens = match token {
            Token::Name(dir, _) => self.names.get(dir),
            _ => Some(&self.others),
        };
        tokens.and_then(|it| it.get(token)).map_or(&[], SmallVec::as_slice)
    }

    pub fn by_others(&self, token: &Token, session: SessionId) -> impl Iterator<Item = Mark> {
        self.on(token).iter().copied().filter(move |(other, _)| *other != session)
    }

    pub fn by_node(&self, token: &Token, node: NodeId) -> impl Iterator<Item = Mark> {
        let marks = self.on(token);
        let first = marks.partition_point(|(session, _)| session.node < node);
        marks[first..].iter().copied().take_while(move |(session, _)| session.node == node)
    }

    pub fn on_names_in(&self, dir: Ino) -> impl Iterator<Item = (&Token, Mark)> {
        let names = self.names.get(&dir).into_iter().flatten();
        names.flat_map(|(name, marks)| marks.iter().map(move |mark| (name, *mark)))
    }
}
