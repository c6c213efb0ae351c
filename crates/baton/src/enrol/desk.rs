//! The side of `init` and `invite` that waits for machines, and admits them.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use baton_host::{Either, Host, Signal, race};
use baton_os::{Credentials, Identity, Listener, Machine, Rights};
use baton_rpc::Rpc;
use baton_wire::{
    NodeId, Role,
    map::{ClusterMap, Standing},
};

use super::{
    clerk::Clerk,
    install::listen_address,
    protocol::{Admission, Apply, Installed, Token, Verdict},
    register::Register,
};
use crate::config::Endpoint;

/// Enough that some will still be there years later.
const SEEDS_MAX: usize = 10;
/// The time for the last applicant's reply to leave.
const LINGER: Duration = Duration::from_millis(500);
/// Well within the time for which an applicant waits for a reply.
const COUNCIL_PATIENCE: Duration = Duration::from_secs(1);

pub type Seeds = BTreeMap<u32, Endpoint>;

pub enum Purpose {
    Found,
    Grow { rights: Rights, map: Box<ClusterMap>, clerk: Clerk },
}

#[derive(Clone)]
pub struct Desk(Rc<Shared>);

struct Shared {
    purpose: Purpose,
    places: usize,
    register: RefCell<Register>,
    applicants: RefCell<Vec<Applicant>>,
    changed: Signal,
}

struct Applicant {
    node: NodeId,
    application: Apply,
    confirmed: bool,
}

impl Desk {
    pub fn new(register: Register, purpose: Purpose, places: usize) -> Self {
        let (applicants, changed) = Default::default();
        Self(Rc::new(Shared { purpose, places, register: register.into(), applicants, changed }))
    }

    /// Listens on the port after the node's, until every place is taken or the token expires.
    pub fn serve(&self, node: &Endpoint, token: &Token, lifetime: Duration) -> Result<()> {
        let port = node.port().checked_add(1).context("the node's port must be below 65535")?;
        let (machine, listener, endpoint) = listen(node, port, token)?;
        let minutes = lifetime.as_secs() / 60;
        eprintln!("Run this on {} more machines within {minutes} minutes:\n", self.unconfirmed());
        println!("    baton join {endpoint}\n\nand give it this token:\n\n    {token}\n");

        machine.run(Role::Council, async |host| {
            self.answer(&Rpc::new(host.clone()));
            let finished = async {
                self.0.changed.until(|| self.unconfirmed() == 0).await;
                host.sleep(LINGER).await;
            };
            match host.timeout(lifetime, race(finished, listener.serve())).await {
                Ok(Either::Left(())) => Ok(()),
                Ok(Either::Right(Err(error))) => Err(error.into()),
                Err(_) => bail!("the token expired with {} machines to go", self.unconfirmed()),
            }
        })?
    }

    fn answer(&self, rpc: &Rpc) {
        let (desk, host) = (self.clone(), rpc.host().clone());
        rpc.serve(move |_, application: Apply| {
            let (desk, host) = (desk.clone(), host.clone());
            async move {
                let verdict = desk.apply(&host, &application).await;
                verdict.unwrap_or_else(|error| Verdict::Refused(format!("{error:#}")))
            }
        });
        let desk = self.clone();
        rpc.serve(move |_, Installed { endpoint }| {
            desk.confirm(&endpoint);
            std::future::ready(())
        });
    }

    async fn apply(&self, host: &Host, application: &Apply) -> Result<Verdict> {
        let (node, endpoint) = (self.note(application)?, &application.endpoint);
        let missing = self.0.places - self.0.applicants.borrow().len();
        match &self.0.purpose {
            Purpose::Found if missing > 0 => return Ok(Verdict::Waiting { missing }),
            Purpose::Found => {}
            // No certificate leaves before the council knows its number.
            Purpose::Grow { clerk, .. } => {
                match host.timeout(COUNCIL_PATIENCE, clerk.list(node, endpoint)).await {
                    Ok(outcome) => outcome?,
                    Err(_) => return Ok(Verdict::Waiting { missing: 0 }),
                }
                // The place may have been taken meanwhile.
                self.note(application)?;
            }
        }
        Ok(Verdict::Admitted(self.admission(endpoint)?))
    }

    /// Gives the applicant's number.
    pub fn note(&self, application: &Apply) -> Result<NodeId> {
        let (mut applicants, endpoint) = (self.0.applicants.borrow_mut(), &application.endpoint);
        if let Some(known) = applicants.iter().find(|it| it.application.endpoint == *endpoint) {
            ensure!(!known.confirmed, "{endpoint} has already joined");
            return Ok(known.node);
        }
        ensure!(applicants.len() < self.0.places, "the token is used up");
        let node = self.0.register.borrow_mut().draw_number()?;
        applicants.push(Applicant { node, application: application.clone(), confirmed: false });
        eprintln!("{endpoint} is node {node} ({} of {})", applicants.len(), self.0.places);
        Ok(node)
    }

    pub fn admission(&self, endpoint: &Endpoint) -> Result<Admission> {
        let applicants = self.0.applicants.borrow();
        let applicant = applicants.iter().find(|it| it.application.endpoint == *endpoint);
        let node = applicant.context("it has not applied")?.node;
        let (rights, seeds, founders) = match &self.0.purpose {
            Purpose::Grow { rights, map, .. } => (*rights, seeds_in(map), vec![]),
            Purpose::Found => {
                let founders = applicants.iter().map(|it| (it.node, it.application.clone()));
                let seeds = founders.clone().map(|(node, founder)| (node.0, founder.endpoint));
                (Rights::Storage, seeds.take(SEEDS_MAX).collect(), founders.collect())
            }
        };
        let Credentials { authority, certificate, key } =
            self.0.register.borrow_mut().issue(Identity { node, rights })?;
        Ok(Admission { authority, certificate, key, seeds, founders })
    }

    pub fn confirm(&self, endpoint: &Endpoint) {
        for applicant in self.0.applicants.borrow_mut().iter_mut() {
            applicant.confirmed |= applicant.application.endpoint == *endpoint;
        }
        self.0.changed.notify();
    }

    fn unconfirmed(&self) -> usize {
        self.0.places - self.0.applicants.borrow().iter().filter(|it| it.confirmed).count()
    }
}

/// Listens on a port of the node's machine, for those who have the token.
pub fn listen(node: &Endpoint, port: u16, token: &Token) -> Result<(Machine, Listener, Endpoint)> {
    let endpoint = Endpoint::try_from(format!("{}:{port}", node.host()));
    let endpoint = endpoint.map_err(anyhow::Error::msg)?;
    baton_os::raise_file_limit();
    let machine = token.machine()?;
    let listener = machine
        .listen(listen_address(&endpoint))
        .with_context(|| format!("cannot listen at {endpoint}"))?;
    Ok((machine, listener, endpoint))
}

pub fn seeds_in(map: &ClusterMap) -> Seeds {
    let nodes = map.nodes.iter().filter(|(_, info)| info.stores && !info.silent);
    let staying = nodes.filter(|(_, info)| info.standing == Standing::Active);
    let seeds =
        staying.filter_map(|(node, it)| Some((node.0, it.endpoint.clone().try_into().ok()?)));
    seeds.take(SEEDS_MAX).collect()
}
