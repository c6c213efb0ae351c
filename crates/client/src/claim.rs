//! Being the only mount with pages of a file that programs may store into.
//!
//! The leader has each *yielded* before another mount reads such pages or changes its bytes. So what
//! differs in a page is laid over the very bytes that the page was read with.
//!
//! A yield never waits long for a read, which may itself be waiting for another mount. The times here
//! only share the pages out: a read whose claim has ended starts again. It does wait for a [`Cut`], and the
//! grant lasts meanwhile, so the reads for which that waits need no other mount.

use std::{ops::Range, rc::Rc, time::Duration};

use baton_host::Time;
use baton_wire::{
    Errno, Ino, SessionId,
    shard::Query,
    token::{Progress, YieldPages},
};
use futures::{StreamExt, channel::oneshot, stream};

use crate::{Client, Result, files::File, handover::frozen, recall::ANSWER_WITHIN};

/// How long reads may put off a yield. One that is cut short gets twice as long the next time.
const READ_PATIENCE: Duration = Duration::from_millis(20);
const DOUBLINGS_MAX: usize = 7;
/// A program gets this long to use a page that it has waited for, or to ask for the next.
const TENURE: Duration = Duration::from_millis(1);
/// A yield commits this many write-backs one by one. For more it is worth getting the write token.
const FEW_WRITE_BACKS: u64 = 8;
const DISOWNS_MAX: usize = 64;
/// A stop goes on once no shard has answered for this long.
const DISOWN_PATIENCE: Duration = Duration::from_secs(3);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// A claim that has been granted.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub(crate) session: SessionId,
    pub(crate) number: u64,
}

impl From<Grant> for frozen::Grant {
    fn from(live: Grant) -> Self {
        Self { session: live.session, number: live.number }
    }
}

impl From<frozen::Grant> for Grant {
    fn from(frozen: frozen::Grant) -> Self {
        Self { session: frozen.session, number: frozen.number }
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Claims {
    /// That of the latest claim that was asked for.
    number: u64,
    /// That of the claim whose answer is awaited.
    asking: Option<u64>,
    /// The log may name this mount as the owner, and it has yet to disown the file.
    may_own: bool,
    /// The session that the latest claim was granted to, until the next yield.
    granted: Option<SessionId>,
    /// The same until the file is disowned.
    last_grant: Option<Grant>,
    cuts: usize,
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

    pub(crate) fn written_back(&self) -> u64 {
        self.claims.get().written_back
    }

    pub(crate) fn note_written_back(&self) {
        self.with_claims(|it| it.written_back += 1);
    }

    pub(crate) fn is_yielding(&self) -> bool {
        self.claims.get().is_yielding
    }

    /// What a write-back names, so that it is refused if another node has had the file since.
    pub(crate) fn last_grant(&self) -> Option<Grant> {
        self.claims.get().last_grant
    }

    /// The node's last process had this claim. A read must make another, since a yield may have begun.
    pub(crate) fn inherit_grant(&self, grant: Grant) {
        self.with_claims(|it| {
            (it.number, it.may_own, it.last_grant) = (grant.number, true, Some(grant))
        });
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
        claims.granted.is_some_and(|it| self.client.session_is(it))
            && claims.number == self.number
            && !self.file.has_lost_exclusion()
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let now = self.client.0.host.now();
        self.file.with_claims(|it| (it.reads, it.last_read) = (it.reads - 1, now));
    }
}

/// Leave to give the kernel another size. It clears the page from there on whenever it next gets that page's
/// lock, so no other mount may lengthen the file before. No yield begins while this lives.
pub struct Cut(Rc<File>);

impl Drop for Cut {
    fn drop(&mut self) {
        self.0.with_claims(|it| it.cuts -= 1);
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
        self.0.with_claims(|it| it.write_backs -= 1);
        self.0.note_written_back();
    }
}

impl Client {
    /// Call it before reading pages that programs may store into. `None` if the file is disowned meanwhile.
    pub async fn claim_pages(&self, ino: Ino, restarts: usize) -> Result<Option<Claim>> {
        let file = self.file(ino);
        if !self.await_grant(&file).await? {
            return Ok(None);
        }
        file.with_claims(|it| {
            it.restarts = if it.reads == 0 { restarts } else { it.restarts.max(restarts) };
            it.reads += 1;
        });
        let claim = Claim { client: self.clone(), number: file.claims.get().number, file };
        if claim.file.is_kept_for_pages() {
            self.purge_others(ino).await?;
        }
        Ok(Some(claim))
    }

    /// The same before the kernel is given another size for a file that has such pages.
    pub async fn claim_for_cut(&self, ino: Ino) -> Result<Option<Cut>> {
        let file = self.file(ino);
        Ok(self.await_grant(&file).await?.then(|| {
            file.with_claims(|it| it.cuts += 1);
            Cut(file)
        }))
    }

    /// Whether a [`Cut`] keeps the claim, so that no read here waits for another mount.
    pub fn is_cutting(&self, ino: Ino) -> bool {
        let claims = self.file_if_open(ino).map(|file| file.claims.get());
        claims.is_some_and(|it| it.cuts > 0 && it.granted.is_some_and(|it| self.session_is(it)))
    }

    /// False if the file is disowned first. The caller then needs no claim, and must not wait for one.
    async fn await_grant(&self, file: &Rc<File>) -> Result<bool> {
        // A yield may be waiting for a cut under the grant of a session that has ended.
        file.with_claims(|it| {
            it.granted.take_if(|session| !self.session_is(*session) || file.has_lost_exclusion());
            it.may_own = true;
        });
        let (mut failure, is_idle) = (None, |it: Claims| it.asking.is_none() && !it.is_yielding);
        loop {
            file.until_claims(|it| it.granted.is_some() || !it.may_own || is_idle(it)).await;
            let claims = file.claims.get();
            if claims.granted.is_some() || !claims.may_own {
                return Ok(claims.may_own);
            }
            if let Some(Ok(Some(error))) = failure.as_mut().map(oneshot::Receiver::try_recv) {
                return Err(error);
            }
            // The leader may remember a claim from when the file was last open.
            let number = self.0.host.now().0.max(claims.number + 1);
            file.with_claims(|it| (it.number, it.asking) = (number, Some(number)));
            let (fails, has_failed) = oneshot::channel();
            failure = Some(has_failed);
            self.spawn(|client| client.ask_for_claim(file.clone(), number, fails));
        }
    }

    /// It goes on whether or not anyone still waits for it, so that a grant is never overlooked.
    async fn ask_for_claim(self, file: Rc<File>, number: u64, fails: oneshot::Sender<Errno>) {
        let asked = async {
            let (session, ino) = (self.session().await?, file.ino);
            let hold = self.hold_for_claim(&file).await?;
            self.ask(ino.shard(), Query::Claim { ino, number }).await.map(|_| (session, hold))
        };
        let asked = asked.await.map_err(|error| fails.send(error)).ok();
        file.with_claims(|it| it.asking = None);
        // A yield that began meanwhile would answer for this claim too.
        if let Some((session, hold)) = asked
            && file.claims.get().number == number
            && !file.is_yielding()
            && (hold.is_some() || !self.0.kernel.hides_stores(file.ino))
        {
            file.with_claims(|it| {
                (it.granted, it.last_grant) = (Some(session), Some(Grant { session, number }));
                it.last_read = self.0.host.now();
            });
            file.exclusion.replace(hold);
            self.yield_if_token_is_wanted(&file);
        }
    }

    /// Whether this mount, or the process that it took over from, has claimed the file.
    pub fn has_claimed(&self, ino: Ino) -> bool {
        self.file_if_open(ino).is_some_and(|file| file.claims.get().last_grant.is_some())
    }

    /// No handle is left that can store. Until the leader knows, our death would hold up the file's writers.
    pub fn disown(&self, ino: Ino) {
        let Some(file) = self.file_if_open(ino) else { return };
        let Claims { number, may_own, .. } = file.claims.get();
        file.with_claims(|it| {
            (it.granted, it.last_grant, it.may_own) = (None, None, false);
            it.number += u64::from(may_own);
        });
        file.exclusion.take();
        if may_own {
            self.spawn(|client| async move {
                file.until_claims(|it| it.asking != Some(number)).await;
                // The record keeps the numbers rising until then.
                client.tell_disowned(file.ino, number).await;
            });
        }
    }

    /// For a mount that has ended with all its stores saved. Its pages would otherwise count as forfeited.
    pub async fn disown_all(&self) {
        let claim =
            |file: &Rc<File>| Some((file.ino, file.claims.get().number)).filter(|it| it.1 > 0);
        let claims = Vec::from_iter(self.0.files.borrow().all().iter().filter_map(claim));
        let tell = |(ino, number)| self.tell_disowned(ino, number);
        let mut told = stream::iter(claims).map(tell).buffer_unordered(DISOWNS_MAX);
        while let Ok(Some(())) = self.0.host.timeout(DISOWN_PATIENCE, told.next()).await {}
    }

    async fn tell_disowned(&self, ino: Ino, number: u64) {
        let Some(session) = self.session_id() else { return };
        if let Some(file) = self.file_if_open(ino) {
            file.changed.until(|| file.owes_nothing_for_pages()).await;
        }
        while self.session_is(session)
            && self.ask(ino.shard(), Query::Disown { ino, number }).await.is_err()
        {
            self.0.host.sleep(RETRY_PAUSE).await;
        }
    }

    /// Waits until a change to the file's content would wait for no silent writer, and no silent owner.
    pub async fn await_rivals(&self, ino: Ino) -> Result<()> {
        self.await_writer(ino).await?;
        if !self.excludes_writers(ino) {
            self.ask(ino.shard(), Query::AwaitOwner { ino }).await?;
        }
        Ok(())
    }

    pub(crate) async fn on_yield(self, request: YieldPages) -> Progress {
        let YieldPages { session, ino, claim, bytes } = request;
        if !self.session_is(session) {
            return Progress::NotMine;
        }
        let done = || Progress::Done { expiry: self.0.session.borrow().expiry };
        let file = self.file_if_open(ino);
        if file.as_ref().is_none_or(|file| !file.claims.get().may_own) {
            // A restart may have come between the last release and the word of it.
            self.spawn(|client| async move { client.tell_disowned(ino, claim).await });
        }
        let Some(file) = file.filter(|_| !bytes.is_empty()) else { return done() };
        let yielded = async {
            // The grant may still be on its way to us.
            file.until_claims(|it| it.asking != Some(claim)).await;
            self.start_yield(&file, bytes);
            file.until_claims(|it| !it.is_yielding).await;
        };
        match self.0.host.timeout(ANSWER_WITHIN, yielded).await {
            Ok(()) => done(),
            Err(_) => Progress::Working(file.written_back()),
        }
    }

    pub(crate) fn start_yield(&self, file: &Rc<File>, bytes: Range<u64>) {
        // Every yield gives the write token back.
        let Range { start, end } =
            if file.exclusion.borrow().is_some() { 0..u64::MAX } else { bytes };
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
        file.until_claims(|it| it.write_backs == 0 && file.owes_nothing_for_pages()).await;
        file.exclusion.take();
        // Otherwise the rival would wait for the write token, and meanwhile lose the pages to us again.
        self.give_back(file);
        let is_back = || file.buffer.borrow().as_ref().is_none_or(|it| !it.returning);
        file.changed.until(|| is_back() && file.unlogged_losses.get() == 0).await;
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
        file.until_claims(|it| it.cuts == 0 || it.granted.is_none()).await;
        file.with_claims(|it| it.granted = None);
        host.sleep_until(used_at()).await;
    }
}
