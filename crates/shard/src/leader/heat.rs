//! Tells when a token would cost more than it saves. This affects speed, never answers.
//!
//! There are two kinds of contention. *Rivalry* is several sessions taking turns to change one
//! thing, such as a shared output directory: each would pay for a recall, and for a wait if the
//! last one has died, so tokens stay away for seconds. *Churn* is one session changing something in
//! quick succession while others read it: tokens come back as soon as it pauses.

use std::time::Duration;

use baton_host::{Map, Time};
use baton_wire::{Ino, SessionId, token::Token};

/// Rivalry takes this many changes of hands, each within [`QUIET`] of the last.
const RIVAL_TURNS: u32 = 2;
/// Rivalry ends when the thing has not changed hands for this long.
const QUIET: Duration = Duration::from_secs(4);

/// A session that asks this often between two rivals' changes is no rival but a reader, such as
/// `ls -l`, whose every `stat` passes through the directory. A rename asks about six times.
const RIVAL_ASKS: u32 = 12;

/// Churn takes this many recalls, in a run of changes with no gap longer than [`PAUSE`].
const CHURN_RECALLS: u32 = 2;
const PAUSE: Duration = Duration::from_millis(200);
/// A session that asks this often between two changes gains more than a recall will cost.
const CHURN_ASKS: u32 = 3;

/// After a write token was recalled, the file is written through for this long.
const WANTED: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct HeatMap(Map<Token, Heat>);

#[derive(Default)]
struct Heat {
    changer: Option<SessionId>,
    changed_at: Time,
    turns: u32,
    turned_at: Time,
    recalls: u32,
    was_lent: bool,
    /// When a change last had to recall it since then.
    recalled_at: Option<Time>,
    /// How often each session has been refused since the last change.
    asks: Map<SessionId, u32>,
    wanted_at: Option<Time>,
    read_here_at: Option<Time>,
}

impl Heat {
    fn has_rivals(&self, now: Time) -> bool {
        self.turns >= RIVAL_TURNS && now - self.turned_at < QUIET
    }

    fn churns(&self, now: Time) -> bool {
        self.recalls >= CHURN_RECALLS && now - self.changed_at < PAUSE
    }
}

impl HeatMap {
    /// Notes a change, and whether other sessions had to give the token back for it.
    pub fn changed(&mut self, token: &Token, session: SessionId, recalled: bool, now: Time) {
        // Most names are made and removed without anyone else ever having looked at them.
        if matches!(token, Token::Name(..)) && !recalled && !self.0.contains_key(token) {
            return;
        }
        let heat = self.0.entry(token.clone()).or_default();
        let gap = now - heat.changed_at;
        if heat.changer.replace(session).is_some_and(|last| last != session) && gap < QUIET {
            heat.turns =
                if now - heat.turned_at < QUIET { heat.turns.saturating_add(1) } else { 1 };
            heat.turned_at = now;
        }
        heat.recalls = if gap < PAUSE { heat.recalls } else { 0 }.saturating_add(recalled.into());
        heat.changed_at = now;
        heat.recalled_at = heat.recalled_at.max((recalled && heat.was_lent).then_some(now));
        heat.asks.clear();
    }

    /// Notes that someone had to wait for a file's writer.
    pub fn wanted(&mut self, ino: Ino, now: Time) {
        self.0.entry(Token::Inode(ino)).or_default().wanted_at = Some(now);
    }

    /// Notes that the mount on the leader's own node has listed this, or has earned its token.
    pub fn read_here(&mut self, ino: Ino, now: Time) {
        if let Some(heat) = self.0.get_mut(&Token::Inode(ino)).filter(|it| it.has_rivals(now)) {
            heat.read_here_at = Some(now);
        }
    }

    pub fn is_read_here(&self, ino: Ino, now: Time) -> bool {
        let read_at = self.0.get(&Token::Inode(ino)).and_then(|heat| heat.read_here_at);
        read_at.is_some_and(|read_at| now - read_at < QUIET)
    }

    pub fn has_rivals(&self, ino: Ino, now: Time) -> bool {
        self.0.get(&Token::Inode(ino)).is_some_and(|heat| heat.has_rivals(now))
    }

    pub fn has_changed_within(&self, ino: Ino, time: Duration, now: Time) -> bool {
        self.0.get(&Token::Inode(ino)).is_some_and(|heat| now - heat.changed_at < time)
    }

    pub fn lent(&mut self, ino: Ino) {
        self.0.entry(Token::Inode(ino)).and_modify(|heat| heat.was_lent = true);
    }

    /// Whether a change has had to take a loan back.
    pub fn was_recalled_within(&self, ino: Ino, time: Duration, now: Time) -> bool {
        let recalled_at = self.0.get(&Token::Inode(ino)).and_then(|heat| heat.recalled_at);
        recalled_at.is_some_and(|at| now - at < time)
    }

    pub fn is_contended(&self, token: &Token, now: Time) -> bool {
        self.0.get(token).is_some_and(|heat| heat.has_rivals(now) || heat.churns(now))
    }

    /// Whether the inode is contended, or in the middle of a run of changes.
    pub fn is_changing(&self, ino: Ino, now: Time) -> bool {
        let heat = self.0.get(&Token::Inode(ino));
        heat.is_some_and(|heat| heat.has_rivals(now) || now - heat.changed_at < PAUSE)
    }

    /// Whether to grant a token that the session asks for.
    pub fn favours(&mut self, token: &Token, session: SessionId, now: Time) -> bool {
        let Some(heat) = self.0.get_mut(token) else { return true };
        let needed = match (heat.has_rivals(now), heat.churns(now)) {
            (true, _) => RIVAL_ASKS,
            (false, true) => CHURN_ASKS,
            (false, false) => return true,
        };
        let asks = heat.asks.entry(session).or_default();
        *asks = asks.saturating_add(1);
        *asks >= needed
    }

    pub fn favours_buffering(&self, ino: Ino, now: Time) -> bool {
        self.0.get(&Token::Inode(ino)).is_none_or(|heat| {
            !heat.has_rivals(now) && heat.wanted_at.is_none_or(|wanted| now - wanted >= WANTED)
        })
    }

    /// Forgets what has cooled.
    pub fn sweep(&mut self, now: Time) {
        self.0.retain(|_, heat| {
            now - heat.wanted_at.unwrap_or_default().max(heat.changed_at) < QUIET
        });
        self.0.shrink_to(self.0.len() * 4);
    }
}
