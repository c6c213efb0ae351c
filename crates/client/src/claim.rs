//! Being the only mount with pages of a file that programs may store into.
//!
//! The leader has them *yielded* before another mount reads such pages or changes the file. So what
//! differs in a page is laid over the very bytes that the page was read with.
//!
//! A yield never waits long for a read, which may itself be waiting for another mount. The times here
//! only share the pages out: a read whose claim has ended starts again.

use std::{rc::Rc, time::Duration};

use baton_host::Time;
use baton_wire::{
    Ino,
    shard::Query,
    token::{Progress, YieldPages},
};

use crate::{Client, Result, files::File, recall::ANSWER_WITHIN, watch::Unknown};

/// How long reads may put off a yield. One that is cut short gets twice as long the next time.
const READ_PATIENCE: Duration = Duration::from_millis(20);
const DOUBLINGS_MAX: usize = 7;
/// A program gets this long to use a page that it has waited for, or to ask for the next.
const TENURE: Duration = Duration::from_millis(1);
/// A yield commits this many write-backs one by one. For more it is worth getting the write token.
const FEW_WRITE_BACKS: u64 = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct Claims {
    /// That of the latest claim that was asked for.
    number: u64,
    is_asking: bool,
    is_granted: bool,
    is_yielding: bool,
    reads: usize,
    /// The most times that one of those has started again.
    restarts: usize,
    last_read: Time,
    write_backs: usize,
    /// How many have ended since the latest yield began.
    written_back: u64,
}

impl File {
    /// Whether a yield has met so many dirty pages that there are likely to be more.
    pub(crate) fn is_yielding_many(&self) -> bool {
        self.is_yielding() && self.claims.get().written_back >= FEW_WRITE_BACKS
    }

    pub(crate) fn is_yielding(&self) -> bool {
        self.claims.get().is_yielding
    }

    fn with_claims(&self, change: impl FnOnce(&mut Claims)) {
        let mut claims = self.claims.get();
        change(&mut claims);
        self.claims.set(claims);
        self.changed.notify();
    }

    async fn until_claims(&self, holds: impl Fn(Claims) -> bool) {
        self.changed.until(|| holds(self.claims.get())).await
    }
}

/// Leave to read pages.
pub struct Claim {
    client: Client,
    file: Rc<File>,
    number: u64,
}

impl Claim {
    /// If not, the bytes that were read must not be given to the kernel.
    pub fn lasts(&self) -> bool {
        let claims = self.file.claims.get();
        claims.is_granted && claims.number == self.number
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let now = self.client.0.host.now();
        self.file.with_claims(|it| (it.reads, it.last_read) = (it.reads - 1, now));
    }
}

/// No yield ends while this lives.
pub(crate) struct WriteBack<'a>(&'a File);

impl<'a> WriteBack<'a> {
    pub(crate) fn begin(file: &'a File) -> Self {
        file.with_claims(|it| it.write_backs += 1);
        Self(file)
    }
}

impl Drop for WriteBack<'_> {
    fn drop(&mut self) {
        self.0.with_claims(|it| {
            it.write_backs -= 1;
            it.written_back += 1;
        });
    }
}

impl Client {
    /// Call it before reading pages that programs may store into.
    pub async fn claim_pages(&self, ino: Ino, restarts: usize) -> Result<Claim> {
        let file = self.file(ino);
        loop {
            file.until_claims(|it| it.is_granted || !it.is_asking && !it.is_yielding).await;
            if file.claims.get().is_granted {
                break;
            }
            // The leader may remember a claim from when the file was last open.
            let number = self.0.host.now().0.max(file.claims.get().number + 1);
            file.with_claims(|it| (it.number, it.is_asking) = (number, true));
            let asked = self.ask(ino.shard(), Query::Claim { ino, number }).await;
            // A yield that began meanwhile would answer for this claim too.
            let counts = |it: &Claims| asked.is_ok() && it.number == number && !it.is_yielding;
            file.with_claims(|it| (it.is_asking, it.is_granted) = (false, counts(it)));
            asked?;
            file.note_mapped_here();
        }
        file.with_claims(|it| {
            it.restarts = if it.reads == 0 { restarts } else { it.restarts.max(restarts) };
            it.reads += 1;
        });
        Ok(Claim { client: self.clone(), number: file.claims.get().number, file })
    }

    /// The file's leader does not know of our claim, so no grant counts, not even one that is on its way.
    /// A new leader that we hear of late may have granted another mount's. Our pages then went as our
    /// window ended, and we read no more without asking.
    pub(crate) fn doubt_claim(&self, file: &Rc<File>, why: Unknown) {
        let must_yield = why == Unknown::NoLonger && self.has_claim(file);
        file.with_claims(|it| (it.is_granted, it.number) = (false, it.number + 1));
        if must_yield {
            self.start_yield(file);
        }
    }

    /// The kernel may also have pages from the node's last process.
    pub(crate) fn has_claim(&self, file: &File) -> bool {
        let claims = file.claims.get();
        claims.is_granted || claims.is_yielding || self.0.kernel.has_storable_pages(file.ino)
    }

    pub(crate) async fn on_yield(self, YieldPages { session, ino, claim }: YieldPages) -> Progress {
        if !self.session_is(session) {
            return Progress::NotMine;
        }
        let done = || Progress::Done { expiry: self.0.session.borrow().expiry };
        let Some(file) = self.file_if_open(ino) else { return done() };
        let yielded = async {
            // The grant may still be on its way to us.
            file.until_claims(|it| !(it.is_asking && it.number == claim)).await;
            self.start_yield(&file);
            file.until_claims(|it| !it.is_yielding).await;
        };
        match self.0.host.timeout(ANSWER_WITHIN, yielded).await {
            Ok(()) => done(),
            Err(_) => Progress::Working(file.claims.get().written_back),
        }
    }

    fn start_yield(&self, file: &Rc<File>) {
        if !file.is_yielding() {
            file.with_claims(|it| (it.is_yielding, it.written_back) = (true, 0));
            self.spawn(|client| client.yield_pages(file.clone()));
        }
    }

    async fn yield_pages(self, file: Rc<File>) {
        let mut is_last_try = false;
        loop {
            let before = self.stop_reads(&file).await;
            if self.0.kernel.yield_pages(file.ino).await {
                break;
            }
            if is_last_try {
                tracing::warn!(ino = %file.ino, "another node goes ahead of stores that a truncation holds back");
                self.0.kernel.drop_pages(file.ino);
                break;
            }
            // The truncation may be waiting for a read. The claim is ours until we have answered.
            file.with_claims(|it| it.is_granted = before.is_granted && it.number == before.number);
            is_last_try = !self.0.kernel.outwait_truncation(file.ino).await;
        }
        file.until_claims(|it| it.write_backs == 0).await;
        // Otherwise the rival would wait for the write token, and meanwhile lose the pages to us again.
        self.give_back(&file);
        file.changed.until(|| file.buffer.borrow().as_ref().is_none_or(|it| !it.returning)).await;
        file.with_claims(|it| it.is_yielding = false);
    }

    /// Gives the claim as it was until then.
    async fn stop_reads(&self, file: &File) -> Claims {
        let host = &self.0.host;
        let used_at = || file.claims.get().last_read + TENURE;
        let is_quiet = async {
            while file.claims.get().reads > 0 || host.now() < used_at() {
                file.until_claims(|it| it.reads == 0).await;
                host.sleep_until(used_at()).await;
            }
        };
        let patience = READ_PATIENCE * (1 << file.claims.get().restarts.min(DOUBLINGS_MAX));
        let _ = host.timeout(patience, is_quiet).await;
        let before = file.claims.get();
        file.with_claims(|it| it.is_granted = false);
        host.sleep_until(used_at()).await;
        before
    }
}
