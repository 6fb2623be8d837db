//! The network of a turmoil simulation.

use std::io;
use std::net::Ipv4Addr;

use async_trait::async_trait;
use protocol::Address;
use turmoil::net::{TcpListener, TcpStream};

use crate::{Io, Listener, Network};

/// The network of the turmoil simulation that the caller runs in.
#[derive(Clone, Copy, Debug)]
pub struct Simulated;

#[async_trait]
impl Network for Simulated {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        // A simulated host has one interface, and cannot bind to it by name.
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
        let port = port.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(Box::new(TcpListener::bind((Ipv4Addr::UNSPECIFIED, port)).await?))
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        Ok(Box::new(TcpStream::connect(address.as_str()).await?))
    }
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
        Ok(Box::new(TcpListener::accept(self).await?.0))
    }

    fn address(&self) -> io::Result<Address> {
        Ok(self.local_addr()?.to_string())
    }
}
