//! The desk of a lasting invitation, which admits any number of transient mounts.
//!
//! The council gives out their numbers, so this keeps nothing. It can be started again at any time, and run on
//! several machines at once. An applicant that asks twice gets two numbers, and the spare one is forgotten.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
    rc::Rc,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use baton_host::{Either, Host, race};
use baton_os::{Authority, Credentials, Identity, Rights};
use baton_rpc::Rpc;
use baton_wire::{
    NodeId, Role,
    limits::Limits,
    transient::{Admit, LEVEL, NotAdmitted},
};
use futures::{
    StreamExt,
    channel::{mpsc, oneshot},
};

use super::{
    desk::{self, Seeds, seeds_in},
    protocol::{Admission, Apply, Installed, Token, Verdict},
    register,
};
use crate::{
    admin::{Admin, Target},
    config::Endpoint,
};

/// Within the time for which an applicant waits for a reply.
const COUNCIL_PATIENCE: Duration = Duration::from_secs(2);
const READ_TOKEN_EVERY: Duration = Duration::from_millis(500);
/// Nodes are drained and seats move while an invitation lasts.
const READ_MAP_EVERY: Duration = Duration::from_secs(10);
/// Within the council's ration for one caller.
const ERRANDS_AT_ONCE: usize = 16;

type Errand = (Endpoint, oneshot::Sender<Result<(NodeId, Seeds), NotAdmitted>>);

struct Lobby {
    authority: Authority,
    token: Token,
    token_file: PathBuf,
    errands: mpsc::UnboundedSender<Errand>,
}

/// Returns once the file no longer has the token.
pub fn serve(cluster: Target, token_file: &Path, port: Option<u16>, limits: Limits) -> Result<()> {
    let config = cluster.config()?;
    let map = cluster.run(async |admin| admin.map().await)?;
    ensure!(map.level >= LEVEL, NotAdmitted::OldLevel);
    let authority = register::load_authority(&config.credentials, &config.load_credentials()?)?;
    let token = Token::read_or_create(token_file)?;
    let port = port.unwrap_or(config.endpoint.port().saturating_sub(1));
    let (machine, listener, endpoint) = desk::listen(&config.endpoint, port, &token)?;

    let (errands, received) = mpsc::unbounded();
    // This thread speaks only with those who have the token.
    let seeds = seeds_in(&map);
    thread::spawn(move || {
        cluster.run(async |admin| run_errands(&admin, limits, seeds, received).await)
    });
    let lobby = Rc::new(Lobby { authority, token, token_file: token_file.into(), errands });

    let file = token_file.display();
    eprintln!("Until {file} is deleted here, any machine that has a copy of it can run:\n");
    println!("    baton join {endpoint} --token-file {file}\n");
    machine.run(Role::Council, async |host| {
        let rpc = Rpc::new(host.clone());
        lobby.answer(&rpc);
        let revoked = async {
            while !lobby.is_revoked() {
                host.sleep(READ_TOKEN_EVERY).await;
            }
            eprintln!("The invitation has been revoked. The machines that have joined stay.");
        };
        match race(revoked, listener.serve()).await {
            Either::Left(()) => Ok(()),
            Either::Right(Err(error)) => Err(error.into()),
        }
    })?
}

impl Lobby {
    fn is_revoked(&self) -> bool {
        !Token::read(&self.token_file).is_ok_and(|token| token == self.token)
    }

    fn answer(self: &Rc<Self>, rpc: &Rpc) {
        let (lobby, host) = (self.clone(), rpc.host().clone());
        rpc.serve(move |_, Apply { endpoint, .. }| {
            let (lobby, host) = (lobby.clone(), host.clone());
            async move {
                let verdict = lobby.admit(&host, endpoint).await;
                verdict.unwrap_or_else(|error| Verdict::Refused(format!("{error:#}")))
            }
        });
        rpc.serve(|_, _: Installed| std::future::ready(()));
    }

    async fn admit(&self, host: &Host, endpoint: Endpoint) -> Result<Verdict> {
        let (done, outcome) = oneshot::channel();
        // If the thread has ended, that shows as a dropped `done`.
        let _ = self.errands.unbounded_send((endpoint.clone(), done));
        let Ok(outcome) = host.timeout(COUNCIL_PATIENCE, outcome).await else {
            return Ok(Verdict::Waiting { missing: 0 });
        };
        let (node, seeds) = outcome.context("it cannot reach the cluster")??;
        ensure!(!self.is_revoked(), "the invitation has been revoked");
        let Credentials { authority, certificate, key } =
            self.authority.issue(Identity { node, rights: Rights::Workstation })?;
        eprintln!("{endpoint} is node {node}");
        Ok(Verdict::Admitted(Admission { authority, certificate, key, seeds, founders: vec![] }))
    }
}

async fn run_errands(
    admin: &Admin,
    limits: Limits,
    seeds: Seeds,
    errands: mpsc::UnboundedReceiver<Errand>,
) -> Result<()> {
    let (host, seeds) = (admin.rpc.host(), RefCell::new(seeds));
    let follow_map = async {
        loop {
            if let Ok(map) = admin.map().await {
                seeds.replace(seeds_in(&map));
            }
            host.sleep(READ_MAP_EVERY).await;
        }
    };
    // An errand ends when its applicant is told to ask again, so they cannot pile up.
    let run = async |(endpoint, mut done): Errand| {
        let admit = Admit { endpoint: endpoint.to_string(), limits, nonce: host.random() };
        if let Either::Right(answer) = race(done.cancellation(), admin.council.call(&admit)).await {
            let _ = done.send(answer.map(|node| (node, seeds.borrow().clone())));
        }
    };
    race(follow_map, errands.for_each_concurrent(ERRANDS_AT_ONCE, &run)).await;
    Ok(())
}
