//! Being the only mount with pages of a file that programs may store into.
//!
//! The leader has each *yielded* before another mount reads such pages or changes its bytes. So what
//! differs in a page is laid over the very bytes that the page was read with.
//!
//! A yield never waits long for a read, which may itself be waiting for another mount. The times here
//! only share the pages out: a read whose claim has ended starts again.

use std::{ops::Range, rc::Rc, time::Duration};

use baton_host::Time;
use baton_wire::{
    Ino, SessionId,
    shard::Query,
    token::{Progress, YieldPages},
};

use crate::{Client, Result, files::File, recall::ANSWER_WITHIN};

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
    /// The session that it was granted to, until the next yield.
    granted: Option<SessionId>,
    is_yielding: bool,
    /// The first and last of the bytes that the yield has yet to begin on.
    wanted: Option<(u64, u64)>,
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
        claims.granted.is_some_and(|it| self.client.session_is(it)) && claims.number == self.number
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
        let is_granted = |it: Claims| it.granted.is_some_and(|session| self.session_is(session));
        loop {
            file.until_claims(|it| is_granted(it) || !it.is_asking && !it.is_yielding).await;
            if is_granted(file.claims.get()) {
                break;
            }
            // The leader may remember a claim from when the file was last open.
            let number = self.0.host.now().0.max(file.claims.get().number + 1);
            file.with_claims(|it| (it.number, it.is_asking) = (number, true));
            let asked = async {
                let session = self.session().await?;
                self.ask(ino.shard(), Query::Claim { ino, number }).await.map(|_| session)
            };
            let asked = asked.await;
            // A yield that began meanwhile would answer for this claim too.
            let counts = |it: &Claims| it.number == number && !it.is_yielding;
            file.with_claims(|it| {
                (it.is_asking, it.granted) = (false, asked.ok().filter(|_| counts(it)))
            });
            asked?;
        }
        file.with_claims(|it| {
            it.restarts = if it.reads == 0 { restarts } else { it.restarts.max(restarts) };
            it.reads += 1;
        });
        Ok(Claim { client: self.clone(), number: file.claims.get().number, file })
    }

    /// No handle is left that can store. Until the leader knows, our death would hold up the file's writers.
    pub fn disown(&self, ino: Ino) {
        let Some(file) = self.file_if_open(ino).filter(|it| it.claims.get().number > 0) else {
            return;
        };
        let number = file.claims.get().number;
        file.with_claims(|it| (it.granted, it.number) = (None, number + 1));
        self.spawn(|client| async move {
            // The record keeps the numbers rising until then.
            let _ = client.ask(file.ino.shard(), Query::Disown { ino, number }).await;
        });
    }

    pub(crate) async fn on_yield(self, request: YieldPages) -> Progress {
        let YieldPages { session, ino, claim, bytes } = request;
        if !self.session_is(session) {
            return Progress::NotMine;
        }
        let done = || Progress::Done { expiry: self.0.session.borrow().expiry };
        let Some(file) = self.file_if_open(ino) else { return done() };
        let yielded = async {
            // The grant may still be on its way to us.
            file.until_claims(|it| !(it.is_asking && it.number == claim)).await;
            self.start_yield(&file, bytes);
            file.until_claims(|it| !it.is_yielding).await;
        };
        match self.0.host.timeout(ANSWER_WITHIN, yielded).await {
            Ok(()) => done(),
            Err(_) => Progress::Working(file.claims.get().written_back),
        }
    }

    fn start_yield(&self, file: &Rc<File>, Range { start, end }: Range<u64>) {
        let widen = |(from, to): (u64, u64)| (from.min(start), to.max(end));
        file.with_claims(|it| it.wanted = Some(it.wanted.map_or((start, end), widen)));
        if !file.is_yielding() {
            file.with_claims(|it| (it.is_yielding, it.written_back) = (true, 0));
            self.spawn(|client| client.yield_pages(file.clone()));
        }
    }

    async fn yield_pages(self, file: Rc<File>) {
        self.stop_reads(&file).await;
        while let Some((from, to)) = file.claims.get().wanted {
            file.with_claims(|it| it.wanted = None);
            self.0.kernel.yield_pages(file.ino, from..to).await;
            self.finish_write_backs(&file).await;
        }
        file.with_claims(|it| it.is_yielding = false);
    }

    async fn finish_write_backs(&self, file: &Rc<File>) {
        file.until_claims(|it| it.write_backs == 0).await;
        // Otherwise the rival would wait for the write token, and meanwhile lose the pages to us again.
        self.give_back(file);
        file.changed.until(|| file.buffer.borrow().as_ref().is_none_or(|it| !it.returning)).await;
    }

    async fn stop_reads(&self, file: &File) {
        // Reads whose grant has ended will start again anyway.
        if file.claims.get().granted.is_none() {
            return;
        }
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
        file.with_claims(|it| it.granted = None);
        host.sleep_until(used_at()).await;
    }
}
