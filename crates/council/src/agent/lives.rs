//! The agent's part in [refounding the council](crate::recover).

use std::{io, rc::Rc, time::Duration};

use baton_host::Disk;
use baton_wire::{Call, Life, ReplicaId, Role, recovery::Remains, timing::HOLD};
use futures::future::join_all;

use super::{Agent, Forever, Trust, disk::peers, seat::GROUP, seeds};
use crate::{
    Error,
    founding::{DIR, read_sealed, replace_sealed},
    messages::CheckIn,
    recover::messages::{AdoptCharter, Deposition, Inquest},
    state::{Charter, Council, Estate, Horizon},
};

const CHARTER: &str = "council/charter";
/// Longer than an election, and well within the time for which a recovery first waits for the council.
pub const UNHEARD_MAX: Duration = Duration::from_secs(4);

pub fn read_charter(disk: &dyn Disk) -> io::Result<Option<Charter>> {
    read_sealed(disk, CHARTER)
}

impl Agent {
    pub(super) fn serve_recovery(self: &Rc<Self>) {
        let agent = self.clone();
        self.rpc.serve(move |_, inquest: Inquest| agent.clone().depose(inquest));
        let agent = self.clone();
        self.rpc.serve(move |_, AdoptCharter(charter)| agent.clone().adopt(charter));
        self.rpc.restrict(Inquest::METHOD, &[Role::Admin]);
        self.rpc.restrict(AdoptCharter::METHOD, &[Role::Admin]);
    }

    /// No council of an earlier life than this may be served or believed.
    pub(super) fn life(&self) -> Life {
        self.identity.borrow().life.max(self.history.borrow().map().life)
    }

    /// Whether there is a map, and the seats in it have not been outlived.
    pub(super) fn knows_seats(&self) -> bool {
        self.version() > 0 && self.history.borrow().map().life == self.life()
    }

    /// The council replica on this disk, and the state that its whole log leads to.
    pub(super) fn stored_seat(&self) -> Option<(Remains, Estate)> {
        let (groups, council) = (self.groups.get()?, Council::default());
        let (_, remains) = groups.remains().pop()?;
        groups.foresee(GROUP, &council);
        Some((remains, council.state().estate()))
    }

    /// While no council answers, tells the seats where this node listens. Those that are left may have
    /// missed its joining, and a report does not say.
    pub(super) async fn make_itself_known(&self) -> Forever {
        loop {
            self.host().sleep(UNHEARD_MAX).await;
            if self.heard.get().is_none_or(|(_, sent)| self.host().now() - sent > UNHEARD_MAX) {
                let check_in =
                    CheckIn { life: self.life(), endpoint: self.config.endpoint.clone() };
                let seats = seeds(&self.config, &self.identity.borrow().peers);
                join_all(seats.iter().map(|seat| self.rpc.call(seat.0, &check_in, HOLD))).await;
            }
        }
    }

    /// The charter that makes this replica a founder, if there is one.
    pub(super) fn charter_of(&self, replica: ReplicaId) -> Option<Rc<Charter>> {
        self.charter.borrow().clone().filter(|charter| charter.founders().contains(&replica))
    }

    /// A charter whose council has spoken is in its log. Kept, it might one day pass for the latest map.
    pub(super) async fn drop_spent_charter(&self) -> io::Result<()> {
        let life = self.history.borrow().map().life;
        let _turn = self.refounding.enter(1).await;
        if self.charter.borrow_mut().take_if(|charter| charter.life <= life).is_none() {
            return Ok(());
        }
        let disk = self.host().disk();
        self.host().blocking(move || disk.remove(CHARTER).and_then(|()| disk.sync_dir(DIR))).await
    }

    async fn depose(self: Rc<Self>, Inquest { promise, have }: Inquest) -> Option<Box<Deposition>> {
        let _turn = self.refounding.enter(1).await;
        if let Some(life) = promise {
            if life <= self.life() {
                return None;
            }
            tracing::warn!(%life, "an operator is refounding the council");
            self.amend(|identity| identity.life = life)
                .await
                .map_err(|error| self.fail(error))
                .ok()?;
        }
        let stored = self.stored_map().await;
        stored.iter().for_each(|map| self.host().level().learn(map.level));
        let seat = self.stored_seat();
        let (identity, history) = (self.identity.borrow(), self.history.borrow());
        let (map, is_trusted) = (history.map(), self.trust.get() != Trust::Distrusted);
        Some(Box::new(Deposition {
            life: self.life(),
            horizon: identity.horizon.join(Horizon::of(map)),
            stamp: is_trusted.then_some(identity.stamp),
            is_checked: map.version > 0,
            peers: self
                .seekers
                .borrow()
                .clone()
                .into_iter()
                .chain(identity.peers.clone())
                .collect(),
            map: [map].into_iter().chain(&stored).find(|it| it.version > have).cloned(),
            seat: seat.filter(|it| is_trusted && identity.seat == Some(it.0.replica)),
            charter: self.charter.borrow().as_deref().cloned(),
        }))
    }

    async fn adopt(self: Rc<Self>, charter: Charter) -> bool {
        let _turn = self.refounding.enter(1).await;
        charter.life == self.life()
            && (self.knows_seats()
                || self.store(charter).await.map_err(|error| self.fail(error)).is_ok())
    }

    /// The charter goes first, since the new identity has the old seat's log erased.
    async fn store(&self, charter: Charter) -> Result<(), Error> {
        let map = charter.outcome().map;
        // The node may have been off while the level was raised.
        self.host().level().learn(map.level);
        let (disk, bytes) = (self.host().disk(), self.host().level().get().encode(&charter));
        self.host().blocking(move || replace_sealed(&*disk, CHARTER, bytes)).await?;
        let seat = charter.founders().into_iter().find(|seat| seat.node == self.host().node());
        self.charter.replace(Some(Rc::new(charter)));
        self.link.learn(&map);
        self.amend(|identity| {
            // The other founders may have been quicker, and their map has then seated this node already.
            if !self.knows_seats() && identity.seat != seat {
                (identity.seat, identity.seat_has_log) = (seat, false);
            }
            identity.peers = peers(&map);
        })
        .await?;
        if seat.is_some() && self.trust.get() == Trust::Unknown {
            self.set_trust(Trust::Trusted);
        }
        Ok(())
    }
}
