//! The node's one port.
//!
//! Handshakes happen here, on a thread that plays no role. So a stranger, however fast or slow,
//! cannot take a role's time, and a role only ever sees peers that have proved who they are.

use std::{
    collections::VecDeque,
    convert::Infallible,
    io,
    net::{self, SocketAddr},
    sync::{
        Arc, Mutex, PoisonError,
        atomic::{AtomicU32, Ordering},
    },
    time::{Duration, Instant},
};

use baton_wire::{Address, Life, NodeId, Role};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpStream},
    task::AbortHandle,
};
use tokio_rustls::TlsAcceptor;

use super::{
    Exchange,
    exchange::{Arrival, ROLES},
    socket::{self, within},
    tls,
};
use crate::Identity;

const BACKLOG: i32 = 4096;
const HANDSHAKE_TIME: Duration = Duration::from_secs(5);
/// One more pushes out the oldest, so idle strangers cannot keep a node out.
const HANDSHAKES_MAX: usize = 512;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(50);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// Several commands may run at once with one certificate. So that each gets its own replies, each
/// of their connections is given a node number from here up.
const FIRST_COMMAND: u32 = 1 << 31;

pub struct Listener {
    socket: net::TcpListener,
    door: Arc<Door>,
}

struct Door {
    exchange: Arc<Exchange>,
    commands: AtomicU32,
    complained: Mutex<Option<Instant>>,
}

impl Listener {
    pub(crate) fn on(exchange: Arc<Exchange>, socket: net::TcpListener) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        rustix::net::listen(&socket, BACKLOG)?;
        let (commands, complained) = Default::default();
        Ok(Self { socket, door: Arc::new(Door { exchange, commands, complained }) })
    }

    /// The port stays taken for as long as this is open.
    pub fn socket(&self) -> io::Result<net::TcpListener> {
        self.socket.try_clone()
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Hands each connection to the role that it is for. Needs a tokio runtime.
    pub async fn serve(self) -> io::Result<Infallible> {
        let listener = TcpListener::from_std(self.socket)?;
        let mut handshakes = VecDeque::<AbortHandle>::new();
        loop {
            match listener.accept().await {
                Ok((socket, from)) => {
                    handshakes.retain(|handshake| !handshake.is_finished());
                    if handshakes.len() == HANDSHAKES_MAX {
                        handshakes.pop_front().inspect(AbortHandle::abort);
                    }
                    let handshake = tokio::spawn(self.door.clone().receive(socket, from));
                    handshakes.push_back(handshake.abort_handle());
                }
                Err(error) => {
                    self.door.complain(format_args!("cannot accept a connection: {error}"));
                    tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                }
            }
        }
    }
}

impl Door {
    async fn receive(self: Arc<Self>, socket: TcpStream, from: SocketAddr) {
        match within(HANDSHAKE_TIME, self.admit(socket)).await {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                let why = tls::explain(&error).unwrap_or_else(|| error.to_string());
                self.complain(format_args!("refused a connection from {from}: {why}"));
            }
            Err(error) => tracing::debug!(%from, %error, "a handshake was abandoned"),
            Ok(()) => {}
        }
    }

    async fn admit(&self, socket: TcpStream) -> io::Result<()> {
        let refuse = |why: &str| io::Error::new(io::ErrorKind::InvalidData, why);
        socket::tune(&socket)?;
        let mut stream = TlsAcceptor::from(self.exchange.tls.server.clone()).accept(socket).await?;
        let greeting = [stream.read_u8().await?, stream.read_u8().await?];
        let life = Life(stream.read_u32().await?);
        let (socket, tls) = stream.into_inner();
        if tls.alpn_protocol() != Some(&tls::protocol()) {
            return Err(refuse("it named no wire version"));
        }
        if life != self.exchange.life {
            let ours = self.exchange.life;
            return Err(refuse(&format!("it is of the cluster's life {life}, and we of {ours}")));
        }
        let [Some(&role), Some(&to)] = greeting.map(|role| ROLES.get(usize::from(role))) else {
            return Err(refuse("it named an unknown role"));
        };
        let Identity { node: holder, .. } = (tls.peer_certificates())
            .and_then(|chain| Identity::of(chain.first()?))
            .filter(|identity| identity.rights.allow(role))
            .ok_or_else(|| refuse(&format!("its certificate does not allow the role {role:?}")))?;
        if self.exchange.is_banished(holder) && !Exchange::takes_the_banished(role, to) {
            return Err(refuse(&format!("node {holder} has been removed from the cluster")));
        }
        let node = if role == Role::Admin { self.number_a_command() } else { holder };
        let (peer, socket, tls) =
            (Address { node, role }, socket.into_std()?, Box::new(tls.into()));
        // If the role is not running, dropping the connection tells the peer so.
        let _ = self.exchange.post(to, Arrival::Connection { peer, holder, socket, tls });
        Ok(())
    }

    fn number_a_command(&self) -> NodeId {
        NodeId(FIRST_COMMAND | self.commands.fetch_add(1, Ordering::Relaxed))
    }

    /// A stranger must not be able to fill the log either.
    fn complain(&self, message: std::fmt::Arguments<'_>) {
        let mut last = self.complained.lock().unwrap_or_else(PoisonError::into_inner);
        if last.is_none_or(|last| last.elapsed() >= COMPLAIN_EVERY) {
            *last = Some(Instant::now());
            tracing::warn!("{message}");
        }
    }
}
