//! A mount: its daemon, its kernel, and the messages on their way to and from it.

use super::{Change, Fault, Rule, State, Term, Tokens, Version, WRITER, Who, leader::Taking, when};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// A renewal reaches the council, in place of any earlier one.
    Renew,
    Renewed,
    /// An answer from some other shard tells of the expiry.
    HearOfExpiry,
    /// The oldest window ends.
    Lapse,
    /// The kernel has dropped everything, as it was told to after a notice.
    Purged,
    /// Sends a query, in place of any earlier one.
    Ask,
    Learn,
    /// The next step of a recall by that leader.
    GiveBack(Term),
    /// The next step of the change.
    Write,
    Crash,
    /// The supervisor has the kernel drop everything.
    Sweep,
    /// Its report reaches the council, in whose eyes the mount has then acted on every notice.
    Report,
}

pub const READING: [Action; 12] = [
    Action::Crash,
    Action::Sweep,
    Action::Report,
    Action::HearOfExpiry,
    Action::Renew,
    Action::Renewed,
    Action::Lapse,
    Action::Purged,
    Action::Ask,
    Action::Learn,
    Action::GiveBack(0),
    Action::GiveBack(1),
];

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Mount {
    /// The value in the kernel, and the window with which its lifetime ends.
    pub kernel: Option<(bool, Version)>,
    pub query: Option<Query>,
    pub knows_expiry: bool,
    /// Notices up to these versions have been acted on in the daemon, and in the kernel too.
    noticed: Version,
    acknowledged: Version,
    is_purging: bool,
    is_dead: bool,
    /// The value in the daemon, under a token.
    token: Option<bool>,
    term: Term,
    window: Option<Version>,
    /// The map on its way back from the council.
    renewal: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Query {
    pub confirm: bool,
    pub knew_expiry: bool,
    pub answer: Option<Answer>,
    is_grant_void: bool,
    /// Someone had seen the new value when the read began.
    needs_new: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Answer {
    pub value: bool,
    pub term: Term,
    pub granted: bool,
}

/// The daemon gives the kernel what it has, unless a change of its own is under way.
pub fn refill_kernel(state: &mut State, who: Who) {
    let mount = &mut state.mounts[who];
    if !(who == WRITER && state.change == Change::Sent) {
        mount.kernel = mount.token.zip(mount.window).or(mount.kernel);
    }
}

impl Tokens {
    pub(super) fn mount_step(&self, state: &mut State, who: Who, action: Action) -> Option<()> {
        let mount = &mut state.mounts[who];
        let knew_expiry = mount.knows_expiry;
        let needs_no_daemon = matches!(action, Action::Lapse | Action::Sweep | Action::Report);
        when(!mount.is_dead || needs_no_daemon)?;
        match action {
            Action::Crash => {
                when(self.suffers(Fault::Crash))?;
                *mount = Mount {
                    kernel: mount.kernel,
                    is_dead: true,
                    knows_expiry: knew_expiry,
                    ..Mount::default()
                };
            }
            Action::Sweep => when(mount.is_dead).map(|()| mount.kernel = None)?,
            Action::Report => {
                when(self.suffers(Fault::Crash))?;
                when(mount.is_dead || !self.obeys(Rule::ReportOnlyTheDead))?;
                when(mount.kernel.is_none() || !self.obeys(Rule::ReportAfterKernel))?;
                state.council.leases[who].acknowledged = Version::MAX;
            }
            Action::Renew => {
                state.council.renew(who, mount.acknowledged);
                mount.renewal = Some(state.council.version);
            }
            Action::Renewed => self.take_renewal(state, who)?,
            Action::HearOfExpiry => {
                mount.knows_expiry |= who != WRITER && state.council.expiry_notice.is_some()
            }
            Action::Lapse => {
                let lapsed = state.council.leases[who].lapse()?;
                mount.window.take_if(|window| *window <= lapsed);
                mount
                    .kernel
                    .take_if(|(_, until)| *until <= lapsed && self.obeys(Rule::KernelWithinWindow));
            }
            Action::Purged => {
                when(mount.is_purging)?;
                (mount.kernel, mount.is_purging, mount.acknowledged) = (None, false, mount.noticed);
            }
            Action::Ask => {
                when(!(who == WRITER && knew_expiry))?;
                let confirm = mount.window.is_none() && self.obeys(Rule::ConfirmOutsideWindow);
                let needs_new = state.new_was_seen;
                mount.query = Some(Query {
                    confirm,
                    knew_expiry,
                    answer: None,
                    is_grant_void: false,
                    needs_new,
                });
            }
            Action::Learn => self.take_answer(state, who)?,
            Action::GiveBack(term) => self.give_back(state, who, term)?,
            Action::Write => when(!knew_expiry).and_then(|()| self.write(state))?,
        }
        Some(())
    }

    fn take_renewal(&self, state: &mut State, who: Who) -> Option<()> {
        let (mount, council) = (&mut state.mounts[who], &state.council);
        let (version, lease) = (mount.renewal.take()?, &council.leases[who]);
        let is_news =
            |notice: Option<Version>| notice.is_some_and(|it| mount.noticed < it && it <= version);
        let is_fenced = who == WRITER && council.shows_expiry(version);
        let has_new_term = is_news(council.term_notice);
        if is_news(lease.revocation_notice) || (who == WRITER && is_news(council.expiry_notice)) {
            self.void_and_purge(mount);
        }
        self.learn_term(mount, has_new_term.into());
        mount.noticed = version;
        mount.knows_expiry |= council.shows_expiry(version);
        if !mount.is_purging || !self.obeys(Rule::AcknowledgeAfterKernel) {
            mount.acknowledged = version;
        }
        let is_in_time = lease.is_open(version) || !self.obeys(Rule::WindowFromSending);
        mount.window = (is_in_time && !is_fenced).then_some(version);
        Some(())
    }

    fn take_answer(&self, state: &mut State, who: Who) -> Option<()> {
        let mount = &mut state.mounts[who];
        self.learn_term(mount, mount.query?.answer?.term);
        let query = mount.query.take()?;
        let answer = query.answer?;
        let is_current = answer.term == mount.term || !self.obeys(Rule::RefuseEarlierTerms);
        let is_vouched_for = query.confirm || mount.window.is_some();
        if is_current && (is_vouched_for || !self.obeys(Rule::ConfirmOutsideWindow)) {
            if answer.granted && !query.is_grant_void {
                mount.token = Some(answer.value);
            }
            mount.kernel = None;
            state.new_was_seen |= answer.value;
            state.stale_was_read |= query.needs_new && !answer.value;
            state.old_was_read_after_expiry |= query.knew_expiry && !answer.value;
        }
        Some(())
    }

    fn give_back(&self, state: &mut State, who: Who, term: Term) -> Option<()> {
        let mount = &mut state.mounts[who];
        let taking = state.leaders[term].holders[who].taking.as_mut()?;
        *taking = match taking {
            Taking::Recalling => {
                self.learn_term(mount, term);
                self.void(mount);
                Taking::Forgetting
            }
            Taking::Forgetting => {
                mount.kernel.take_if(|_| self.obeys(Rule::ReturnAfterKernel));
                Taking::Done { knew_expiry: mount.knows_expiry }
            }
            Taking::Done { .. } | Taking::Revoking => return None,
        };
        Some(())
    }

    fn write(&self, state: &mut State) -> Option<()> {
        let mount = &mut state.mounts[WRITER];
        state.change = match state.change {
            Change::Unsent => Change::Sent,
            Change::Sent => {
                when(state.leaders.iter().any(|leader| leader.may_change() && leader.value))?;
                self.void(mount);
                Change::Answered
            }
            Change::Answered => {
                (mount.kernel, state.new_was_seen) = (None, true);
                Change::Returned
            }
            Change::Returned => return None,
        };
        Some(())
    }

    fn learn_term(&self, mount: &mut Mount, term: Term) {
        if term > mount.term {
            mount.term = term;
            self.void_and_purge(mount);
        }
    }

    fn void_and_purge(&self, mount: &mut Mount) {
        self.void(mount);
        mount.is_purging = true;
    }

    fn void(&self, mount: &mut Mount) {
        mount.token = None;
        if let Some(query) = &mut mount.query {
            query.is_grant_void = self.obeys(Rule::KillGrantsInFlight);
        }
    }
}
