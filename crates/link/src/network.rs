//! The network as a trait, so that a simulation can replace it.

use std::io;
use std::net::{IpAddr, Ipv4Addr, ToSocketAddrs};
use std::sync::LazyLock;

use async_trait::async_trait;
use protocol::Address;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::accepted::Accepted;
use crate::names::Names;

/// The usual length of the queue of connections to accept. It is large because every client of a dead
/// gateway dials the others at once.
const BACKLOG: u32 = 4096;

static NAMES: LazyLock<Names> =
    LazyLock::new(|| Names::new(|address| Ok(address.to_socket_addrs()?.collect())));

/// A connection: ordered bytes, both ways.
pub trait Io: AsyncRead + AsyncWrite + Send + Unpin + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin + 'static> Io for T {}

/// Makes connections.
#[async_trait]
pub trait Network: Send + Sync {
    /// Starts to take connections at `address`.
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>>;

    /// Like `listen`, but at most `_backlog` connections wait to be accepted, if this network has
    /// such a queue.
    async fn listen_with_backlog(
        &self,
        address: &Address,
        _backlog: u32,
    ) -> io::Result<Box<dyn Listener>> {
        self.listen(address).await
    }

    /// Waits until connecting to `_address` needs no lookup of its name.
    async fn resolve(&self, _address: &Address) -> io::Result<()> {
        Ok(())
    }

    /// Connects to whoever listens at `address`.
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>>;
}

/// Takes connections.
#[async_trait]
pub trait Listener: Send + Sync {
    /// The next connection. Cancelling this loses none.
    async fn accept(&mut self) -> io::Result<Box<dyn Io>>;

    /// Like `accept`, but also returns the other end's address. On a simulated network that is
    /// always loopback.
    async fn accept_from(&mut self) -> io::Result<(Box<dyn Io>, IpAddr)> {
        Ok((self.accept().await?, Ipv4Addr::LOCALHOST.into()))
    }

    /// Where it listens, with the port that was chosen if it was given port 0.
    fn address(&self) -> io::Result<Address>;
}

/// The real network.
#[derive(Clone, Copy, Debug)]
pub struct Tcp;

#[async_trait]
impl Network for Tcp {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.listen_with_backlog(address, BACKLOG).await
    }

    async fn listen_with_backlog(
        &self,
        address: &Address,
        backlog: u32,
    ) -> io::Result<Box<dyn Listener>> {
        let found = tokio::net::lookup_host(address).await?.next();
        let address = found.ok_or(io::ErrorKind::AddrNotAvailable)?;
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        // A restarted node must get its port back while its old connections linger.
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        Ok(Box::new(socket.listen(backlog)?))
    }

    async fn resolve(&self, address: &Address) -> io::Result<()> {
        NAMES.resolve(address).await.map(drop)
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let connection = TcpStream::connect(&*NAMES.resolve(address).await?).await?;
        connection.set_nodelay(true)?;
        Ok(Box::new(connection))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
        Ok(self.accept_from().await?.0)
    }

    async fn accept_from(&mut self) -> io::Result<(Box<dyn Io>, IpAddr)> {
        let (connection, from) = TcpListener::accept(self).await?;
        connection.set_nodelay(true)?;
        Ok((Box::new(Accepted::new(connection)), from.ip().to_canonical()))
    }

    fn address(&self) -> io::Result<Address> {
        Ok(self.local_addr()?.to_string())
    }
}
