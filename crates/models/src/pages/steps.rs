//! What each step waits for, and what it does.

use super::{
    Knock, LAST_PAGE, Mount, Page, Pages, Request, Rule::*, SIZES, Side, State, Step, Truncation,
    Yield,
};
use crate::when;

impl Page {
    pub(super) fn has_bytes(self) -> bool {
        !matches!(self, Self::Absent | Self::Reading { .. })
    }
}

impl Mount {
    pub(super) fn is_idle(&self, size: u8) -> bool {
        !(self.is_reading() || self.is_saving() || self.must_refresh || self.size > size)
            && (self.yielding, self.knock, self.truncation) == (None, None, None)
    }

    pub(super) fn is_reading(&self) -> bool {
        self.pages.iter().any(|page| matches!(page, Page::Reading { .. }))
    }

    pub(super) fn is_frozen(&self) -> bool {
        self.truncation.is_some_and(|it| it != Truncation::Waking)
    }

    fn is_saving(&self) -> bool {
        self.pages.contains(&Page::Dirty) || self.is_writing_back()
    }

    fn is_writing_back(&self) -> bool {
        self.pages.iter().any(|page| matches!(page, Page::Committing | Page::Publishing))
    }

    fn keeps_claim_for_knock(&self) -> bool {
        self.is_granted && self.knock.is_some_and(|it| it.is_claimed)
    }

    fn may_clear_stores(&self) -> bool {
        self.can_store && self.knock.is_some_and(|it| !it.has_cleared)
    }

    fn purge_around_reads(&mut self) -> Option<()> {
        when(!self.is_saving())?;
        self.pages.iter_mut().filter(|page| page.has_bytes()).for_each(|page| *page = Page::Absent);
        Some(())
    }

    fn purge(&mut self) -> Option<()> {
        when(!self.is_reading())?;
        self.purge_around_reads()
    }

    fn purge_unowned(&mut self) -> Option<()> {
        if self.can_store { Some(()) } else { self.purge_around_reads() }
    }

    /// The other mount has changed the file. Other pages may be old until they are purged.
    fn outdate(&mut self) {
        for page in &mut self.pages {
            if let Page::Clean { is_old } = page {
                *is_old |= self.can_store;
            }
        }
    }
}

impl State {
    fn has_token(&self, side: Side) -> bool {
        self.writer == Some(side) || self.mounts[side].keeps_token
    }
}

fn spend(calls: &mut u8) -> Option<()> {
    calls.checked_sub(1).map(|left| *calls = left)
}

impl Pages {
    /// `None` if the step is not due, or has to wait.
    pub(super) fn step(&self, state: &mut State, side: Side, step: Step) -> Option<()> {
        let mount = &mut state.mounts[side];
        match step {
            Step::Fault(page) => {
                when(!mount.is_closed && mount.pages[page] == Page::Absent)?;
                mount.pages[page] = Page::Reading { needs_claim: mount.can_store };
            }
            Step::Store(page) => {
                when(mount.can_store && matches!(mount.pages[page], Page::Clean { .. }))?;
                mount.pages[page] = Page::Dirty;
            }
            Step::Truncate | Step::Lengthen => {
                when(mount.truncation.is_none() && !mount.is_writing_back())?;
                spend(&mut state.left.truncations)?;
                mount.truncation = Some(match (step, self.bars_growth(mount)) {
                    (Step::Lengthen, true) => Truncation::AwaitingKnock,
                    (Step::Truncate, false) => Truncation::Committing,
                    (Step::Truncate, true) if state.size > SIZES[0] => Truncation::Committing,
                    _ => return None,
                });
            }
            Step::Commit { size, is_by_name } => self.commit(state, side, size, is_by_name)?,
            Step::SyncElsewhere => {
                use Truncation::{AwaitingKnock, Committing};
                when(!matches!(mount.truncation?, AwaitingKnock | Committing))?;
                mount.must_refresh = true;
            }
            Step::Open => {
                when(mount.knock.is_none() || !self.obeys(OpenAwaitsKnock))?;
                when(!mount.can_store).and(spend(&mut state.left.opens))?;
                let is_unheld = mount.is_closed && mount.truncation == Some(Truncation::Waking);
                when(!is_unheld || !self.obeys(OpenAwaitsTruncator))?;
                (mount.is_closed, mount.can_store) = (false, true);
                mount.pages = mount.pages.map(|page| match page {
                    Page::Reading { .. } => Page::Reading { needs_claim: true },
                    _ => Page::Absent,
                });
            }
            Step::Release => {
                when(mount.can_store && !mount.is_saving()).and(spend(&mut state.left.opens))?;
                (mount.can_store, mount.is_granted, mount.keeps_token) = (false, false, false);
                for page in &mut mount.pages {
                    if let Page::Reading { needs_claim } = page {
                        *needs_claim &= !self.obeys(ReleaseEndsWait);
                    }
                }
            }
            Step::Fill(page) => self.fill(state, side, page)?,
            Step::WriteBack(page) => self.write_back(state, side, page)?,
            Step::Refresh => self.refresh(mount, state.size)?,
            Step::Knock => self.knock(mount, state.size)?,
            Step::Truncation => self.truncation(state, side)?,
            Step::Yield => self.yield_pages(mount)?,
            Step::Recall => {
                when(mount.keeps_token && mount.yielding.replace(Yield::EndingGrant).is_none())?;
                let other = &state.mounts[1 - side];
                let wants = |request| self.wants(other, request, state.size);
                when(other.is_reading() || wants(Request::Claim) || wants(Request::WriteToken))?;
            }
            Step::TakeTurn(request) => self.take_turn(state, side, request)?,
            Step::EndTurn => self.end_turn(state, side)?,
        }
        Some(())
    }

    fn bars_growth(&self, mount: &Mount) -> bool {
        mount.may_clear_stores() && self.obeys(LengtheningAwaitsKnock)
    }

    fn fill(&self, state: &mut State, side: Side, page: usize) -> Option<()> {
        when(!state.has_token(1 - side))?;
        if state.mounts[side].keeps_token && self.obeys(FillPurgesOther) {
            state.mounts[1 - side].purge_unowned()?;
        }
        let mount = &mut state.mounts[side];
        let Page::Reading { needs_claim } = mount.pages[page] else { return None };
        when(mount.is_granted || !needs_claim)?;
        when(page != LAST_PAGE || mount.size <= state.size)?;
        if page == LAST_PAGE && mount.can_store && mount.size < state.size {
            let is_clearing =
                mount.may_clear_stores() || mount.truncation == Some(Truncation::Waking);
            if is_clearing || !self.obeys(SizeRisesFirst) {
                state.has_cropped = true;
            } else {
                mount.size = state.size;
            }
        }
        mount.pages[page] = Page::Clean { is_old: false };
        Some(())
    }

    fn write_back(&self, state: &mut State, side: Side, page: usize) -> Option<()> {
        let may_commit =
            (self.goes_through(state, side) || state.turn.is_none()) && !state.has_token(1 - side);
        let Ok([mount, other]) = state.mounts.get_disjoint_mut([side, 1 - side]) else {
            return None;
        };
        mount.pages[page] = match mount.pages[page] {
            Page::Dirty if !mount.is_frozen() => Page::Committing,
            Page::Committing if may_commit => {
                other.outdate();
                other.must_refresh |= !self.obeys(WriteBackAwaitsPagesOnly);
                Page::Publishing
            }
            Page::Publishing => {
                when(self.obeys(WriteBackAwaitsPagesOnly) || !other.must_refresh)?;
                other.purge_unowned()?;
                Page::Clean { is_old: false }
            }
            _ => return None,
        };
        Some(())
    }

    fn refresh(&self, mount: &mut Mount, size: u8) -> Option<()> {
        when(std::mem::take(&mut mount.must_refresh))?;
        when(self.obeys(RefreshGoesRoundReads) || !mount.is_reading())?;
        mount.purge_unowned()?;
        when(mount.size >= size || mount.knock.is_none())?;
        mount.size = mount.size.max(size);
        Some(())
    }

    fn knock(&self, mount: &mut Mount, size: u8) -> Option<()> {
        let is_frozen = mount.is_frozen();
        if let Some(knock @ Knock { has_cleared: false, .. }) = &mut mount.knock {
            knock.has_cleared = true;
            return when(match mount.pages[LAST_PAGE] {
                Page::Absent | Page::Clean { .. } => true,
                // Its write-back may have begun, and be held back.
                Page::Dirty => !is_frozen,
                Page::Reading { .. } | Page::Committing | Page::Publishing => false,
            });
        }
        if mount.knock.take().is_some() {
            return mount.purge();
        }
        let is_claimed = mount.can_store && self.obeys(KnockUnderClaim);
        when(mount.size > size && mount.truncation.is_none() && (mount.is_granted || !is_claimed))?;
        (mount.size, mount.knock) = (size, Some(Knock { is_claimed, has_cleared: false }));
        Some(())
    }

    fn commit(&self, state: &mut State, side: Side, size: u8, is_by_name: bool) -> Option<()> {
        let Ok([mount, other]) = state.mounts.get_disjoint_mut([side, 1 - side]) else {
            return None;
        };
        when(mount.truncation == Some(Truncation::Committing))?;
        when(state.writer == Some(side) && size != state.size)?;
        when(size < state.size || !self.bars_growth(mount))?;
        (state.size, other.must_refresh) = (size, true);
        other.outdate();
        if mount.is_closed || is_by_name && self.obeys(SettlingFreesToken) {
            state.writer = None;
        }
        mount.truncation =
            Some(if is_by_name { Truncation::Settling } else { Truncation::PurgingLastPage });
        Some(())
    }

    fn truncation(&self, state: &mut State, side: Side) -> Option<()> {
        let has_token = state.writer == Some(side);
        let Ok([mount, other]) = state.mounts.get_disjoint_mut([side, 1 - side]) else {
            return None;
        };
        mount.truncation = match mount.truncation? {
            Truncation::AwaitingKnock if !mount.may_clear_stores() => Some(Truncation::Committing),
            Truncation::AwaitingKnock => {
                when(mount.pages[LAST_PAGE] == Page::Dirty && self.obeys(LengtheningGivesWay))?;
                None
            }
            Truncation::Settling if !other.must_refresh => Some(Truncation::RetakingToken),
            Truncation::Settling => {
                let is_stuck = mount.keeps_token
                    && mount.yielding.is_some()
                    && mount.pages.contains(&Page::Dirty);
                let cannot_rise =
                    other.knock.is_some() && other.is_reading() && other.size < state.size;
                when(is_stuck && cannot_rise && self.obeys(SettlingGivesWay))?;
                None
            }
            Truncation::RetakingToken if has_token || mount.is_closed => {
                Some(Truncation::PurgingLastPage)
            }
            Truncation::PurgingLastPage if !has_token && !mount.is_closed => {
                Some(Truncation::RetakingToken)
            }
            Truncation::PurgingLastPage => {
                let is_busy = mount.pages[LAST_PAGE] == Page::Dirty && mount.is_reading();
                when(self.obeys(TruncationSkipsDirtyPage) || !is_busy)?;
                mount.size = state.size;
                if has_token && !self.obeys(TruncationKeepsToken) {
                    state.writer = None;
                }
                Some(Truncation::Waking)
            }
            Truncation::Waking => {
                mount.purge()?;
                state.writer.take_if(|writer| *writer == side);
                None
            }
            _ => return None,
        };
        Some(())
    }

    fn yield_pages(&self, mount: &mut Mount) -> Option<()> {
        mount.yielding = match mount.yielding? {
            Yield::EndingGrant => {
                when(!mount.keeps_claim_for_knock())?;
                mount.is_granted = false;
                let opens = !self.obeys(YieldOpensNothing);
                mount.can_store.then_some(if opens { Yield::Opening } else { Yield::Purging })
            }
            Yield::Opening => {
                when(mount.can_store || !mount.is_reading())?;
                Some(Yield::Purging)
            }
            Yield::Purging => {
                when(self.obeys(YieldGoesRoundReads) || !mount.is_reading())?;
                mount.purge_around_reads().map(|()| None)?
            }
        };
        mount.keeps_token &= mount.yielding.is_some();
        Some(())
    }

    /// Whether the mount's changes need not wait for the turn.
    fn goes_through(&self, state: &State, side: Side) -> bool {
        let is_yielding = state.mounts[side].yielding.is_some();
        state.has_token(side) || is_yielding && self.obeys(YielderGoesThrough)
    }

    fn wants(&self, mount: &Mount, request: Request, size: u8) -> bool {
        match request {
            Request::Claim => {
                let is_needed = mount.pages.contains(&Page::Reading { needs_claim: true })
                    || mount.can_store && mount.size > size && self.obeys(KnockUnderClaim);
                is_needed && !mount.is_granted
            }
            Request::WriteToken => {
                mount.truncation == Some(Truncation::Committing)
                    || mount.truncation == Some(Truncation::RetakingToken) && !mount.is_closed
            }
        }
    }

    fn take_turn(&self, state: &mut State, side: Side, request: Request) -> Option<()> {
        let (mount, other) = (&state.mounts[side], 1 - side);
        when(self.wants(mount, request, state.size))?;
        when(match request {
            Request::Claim => {
                mount.yielding.is_none()
                    && (!state.has_token(other) || !self.obeys(ClaimLeavesTurn))
            }
            Request::WriteToken => {
                state.writer.is_none()
                    && !state.has_token(other)
                    && (!mount.keeps_token || self.obeys(TruncationSharesToken))
            }
        })?;
        if request == Request::WriteToken && self.goes_through(state, side) {
            state.writer = Some(side);
            return Some(());
        }
        when(state.turn.replace((side, request)).is_none())?;
        if state.owner == Some(other) && self.obeys(OwnerYields) {
            state.mounts[other].yielding = Some(Yield::EndingGrant);
        }
        Some(())
    }

    fn end_turn(&self, state: &mut State, side: Side) -> Option<()> {
        let (_, request) = state.turn.take().filter(|(taker, _)| *taker == side)?;
        when(state.mounts[1 - side].yielding.is_none())?;
        let is_overtaken = state.has_token(1 - side);
        let mount = &mut state.mounts[side];
        match request {
            // The yielder has taken the token meanwhile, so this starts again.
            _ if is_overtaken => {
                when(request == Request::WriteToken || self.obeys(ClaimLeavesTurn))?
            }
            Request::Claim => {
                let is_wanted = mount.can_store || !self.obeys(ReleaseEndsWait);
                (state.owner, mount.is_granted) = (Some(side), is_wanted);
                mount.keeps_token = is_wanted && self.exclusive[side];
            }
            Request::WriteToken => state.writer = Some(side),
        }
        Some(())
    }
}
