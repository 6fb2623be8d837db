//! A network in memory, on which a host can be killed or paused.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Mutex;

use async_trait::async_trait;
use link::{Io, Listener, Network};
use protocol::Address;
use tokio::io::{copy_bidirectional, duplex};
use tokio::sync::{mpsc, watch};

const BUFFER_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Health {
    Up,
    /// Its connections close.
    Killed,
    /// Its connections stay open and carry nothing.
    Paused,
}

#[derive(Default)]
pub(crate) struct Memory(Mutex<BTreeMap<Address, Host>>, Mutex<Option<IpAddr>>);

#[derive(Clone)]
struct Host {
    backlog: mpsc::Sender<Arrival>,
    health: watch::Sender<Health>,
}

struct MemoryListener(Address, mpsc::Receiver<Arrival>);

/// A connection, and where it comes from.
type Arrival = (Box<dyn Io>, IpAddr);

impl Memory {
    /// Connections come from loopback until this is called.
    pub(crate) fn dial_from(&self, address: &str) {
        *self.1.lock().unwrap() = Some(address.parse().unwrap());
    }

    /// Has `address` accept a connection that the test itself plays.
    pub(crate) fn offer(&self, address: &str, io: impl Io, from: &str) {
        let backlog = self.0.lock().unwrap()[address].backlog.clone();
        assert!(backlog.try_send((Box::new(io), from.parse().unwrap())).is_ok());
    }

    pub(crate) fn set(&self, address: &Address, health: Health) {
        self.0.lock().unwrap()[address].health.send_replace(health);
    }
}

#[async_trait]
impl Network for Memory {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (backlog, arrivals) = mpsc::channel(1024);
        let host = Host { backlog, health: watch::Sender::new(Health::Up) };
        self.0.lock().unwrap().insert(address.clone(), host);
        Ok(Box::new(MemoryListener(address.clone(), arrivals)))
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let host = self.0.lock().unwrap().get(address).cloned();
        let host = host.ok_or(io::ErrorKind::ConnectionRefused)?;
        let ((near, mut left), (mut right, far)) = (duplex(BUFFER_BYTES), duplex(BUFFER_BYTES));
        let from = self.1.lock().unwrap().unwrap_or(Ipv4Addr::LOCALHOST.into());
        host.backlog
            .try_send((Box::new(far), from))
            .map_err(|_| io::ErrorKind::ConnectionRefused)?;
        let mut health = host.health.subscribe();
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = health.wait_for(|health| *health != Health::Up) => {}
                _ = copy_bidirectional(&mut left, &mut right) => return,
            }
            health.wait_for(|health| *health != Health::Paused).await.ok();
        });
        Ok(Box::new(near))
    }
}

#[async_trait]
impl Listener for MemoryListener {
    async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
        Ok(self.accept_from().await?.0)
    }

    async fn accept_from(&mut self) -> io::Result<(Box<dyn Io>, IpAddr)> {
        Ok(self.1.recv().await.ok_or(io::ErrorKind::NotConnected)?)
    }

    fn address(&self) -> io::Result<Address> {
        Ok(self.0.clone())
    }
}
