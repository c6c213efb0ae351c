//! Opens a connection to a role of another node.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    time::Duration,
};

use baton_wire::Address;
use rustls::pki_types::ServerName;
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::oneshot,
};
use tokio_rustls::TlsConnector;

use super::{
    Exchange,
    socket::{self, within},
};
use crate::{certificates::name_for, pool::Pool};

/// Short, so that a healed partition is noticed by the next attempt rather than waited out.
const CONNECT_TIME: Duration = Duration::from_millis(900);
const RESOLVE_TIME: Duration = Duration::from_secs(5);
const HANDSHAKE_TIME: Duration = Duration::from_secs(3);

pub(super) async fn connect(
    exchange: &Exchange,
    resolvers: &Arc<Pool>,
    to: Address,
) -> io::Result<TcpStream> {
    let endpoint = exchange.endpoint(to.node).ok_or(io::ErrorKind::AddrNotAvailable)?;
    let mut result = Err(io::ErrorKind::AddrNotAvailable.into());
    for address in within(RESOLVE_TIME, resolve(resolvers, endpoint)).await? {
        result = within(CONNECT_TIME, connect_to(exchange, address)).await;
        if result.is_ok() {
            break;
        }
    }
    result
}

/// The runtime's own way to do this panics if it cannot start a thread.
async fn resolve(resolvers: &Arc<Pool>, endpoint: String) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = endpoint.parse() {
        return Ok(vec![address]);
    }
    let (sender, resolved) = oneshot::channel();
    resolvers.run(Box::new(move || {
        if !sender.is_closed() {
            drop(sender.send(endpoint.to_socket_addrs().map(Vec::from_iter)));
        }
    }));
    resolved.await.map_err(io::Error::other)?
}

async fn connect_to(exchange: &Exchange, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket::tune(&socket)?;
    if let Some(source) = exchange.source.filter(|source| source.is_ipv4() == address.is_ipv4()) {
        socket.bind((source, 0).into())?;
    }
    socket.connect(address).await
}

/// The greeting names both roles and the cluster's life. It is left in the TLS buffer, to go out with the first packets.
pub(super) async fn handshake(
    exchange: &Exchange,
    socket: TcpStream,
    from: Address,
    to: Address,
) -> io::Result<(TcpStream, rustls::Connection)> {
    let name = ServerName::try_from(name_for(to.node, to.role)).map_err(io::Error::other)?;
    let connector = TlsConnector::from(exchange.tls.client.clone());
    let (socket, mut tls) =
        within(HANDSHAKE_TIME, connector.connect(name, socket)).await?.into_inner();
    io::Write::write_all(&mut tls.writer(), &[from.role as u8, to.role as u8])?;
    io::Write::write_all(&mut tls.writer(), &exchange.life.0.to_be_bytes())?;
    Ok((socket, tls.into()))
}
