//! What the roles of one node share, and how each gets its thread.

use std::{
    io,
    net::{IpAddr, SocketAddr, TcpListener},
    rc::Rc,
    sync::Arc,
    thread,
};

use baton_host::{Disk, Either, Host, race};
use baton_wire::Role;
use tokio::{runtime, sync::oneshot, task::LocalSet};

use crate::{
    CertificateError, Credentials, Identity,
    disk::{NoDisk, Patience, Shortages},
    net::{Exchange, Listener, Switch, Traffic},
    platform::OsPlatform,
};

/// Clones are the same machine.
#[derive(Clone)]
pub struct Machine {
    exchange: Arc<Exchange>,
    disk: Arc<dyn Disk>,
    shortages: Shortages,
}

impl Machine {
    /// Connections to other nodes come from `source`, if one is given.
    pub fn new(
        credentials: &Credentials,
        source: Option<IpAddr>,
        disk: Arc<dyn Disk>,
    ) -> Result<Self, CertificateError> {
        Ok(Self {
            exchange: Arc::new(Exchange::new(credentials, source)?),
            disk,
            shortages: Shortages::default(),
        })
    }

    /// For a command, which only calls other nodes.
    pub fn without_disk(credentials: &Credentials) -> Result<Self, CertificateError> {
        Self::new(credentials, None, Arc::new(NoDisk))
    }

    /// See [`Disk::missing_ballast`].
    pub fn missing_ballast(&self) -> u64 {
        self.disk.missing_ballast()
    }

    pub fn identity(&self) -> Identity {
        self.exchange.identity
    }

    /// What the node has sent to other nodes and received from them.
    pub fn traffic(&self, role: Role) -> &Traffic {
        self.exchange.traffic(role)
    }

    /// Takes the node's one port. Connections wait until the listener is served.
    pub fn listen(&self, address: SocketAddr) -> io::Result<Listener> {
        self.listen_on(TcpListener::bind(address)?)
    }

    /// The same with a port that is taken already.
    pub fn listen_on(&self, socket: TcpListener) -> io::Result<Listener> {
        Listener::on(self.exchange.clone(), socket)
    }

    /// Plays a role on the calling thread. When `main` ends, so do its tasks and connections.
    pub fn run<T>(&self, role: Role, main: impl AsyncFnOnce(Host) -> T) -> io::Result<T> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (tasks, patience) = (LocalSet::new(), Patience::new(role, self.shortages.clone()));
        let result = tasks.block_on(&runtime, async {
            let switch = Switch::start(self.exchange.clone(), role);
            main(Host::new(Rc::new(OsPlatform::new(switch, patience.wrap(self.disk.clone())))))
                .await
        });
        patience.end();
        {
            // Destructors in the role's tasks may set timers or spawn, which need these in scope.
            let (_runtime, _tasks) = (runtime.enter(), tasks.enter());
            drop(tasks);
        }
        runtime.shutdown_background();
        Ok(result)
    }

    /// Plays a role on a new thread.
    pub fn spawn<T: Send + 'static>(
        &self,
        role: Role,
        main: impl AsyncFnOnce(Host) -> T + Send + 'static,
    ) -> io::Result<RoleThread<T>> {
        let (stop, stopped) = oneshot::channel::<()>();
        let (end, ended) = oneshot::channel();
        let machine = self.clone();
        thread::Builder::new().name(thread_name(role)).spawn(move || {
            match machine.run(role, async |host| race(main(host), stopped).await) {
                Ok(Either::Left(value)) => drop(end.send(Ok(value))),
                Ok(Either::Right(_)) => {}
                Err(error) => drop(end.send(Err(error))),
            }
        })?;
        Ok(RoleThread { _stop: stop, ended })
    }
}

pub(crate) fn thread_name(role: Role) -> String {
    format!("{role:?}").to_lowercase()
}

/// A running role, which is stopped when this is dropped.
pub struct RoleThread<T> {
    _stop: oneshot::Sender<()>,
    ended: oneshot::Receiver<io::Result<T>>,
}

impl<T> RoleThread<T> {
    /// Waits for the role to end by itself.
    pub async fn join(self) -> io::Result<T> {
        self.ended.await.map_err(|_| io::Error::other("its thread panicked"))?
    }
}
