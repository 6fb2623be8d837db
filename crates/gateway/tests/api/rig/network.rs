//! A network in memory, on which a host can be killed or paused.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr};
use std::sync::Mutex;
use std::time::Duration;

use async_trait::async_trait;
use link::{Io, Listener, Network};
use protocol::Address;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, DuplexStream, copy, duplex, split};
use tokio::sync::{mpsc, watch};
use tokio::time::sleep;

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
    delay: watch::Sender<Duration>,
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

    /// Whatever the host sends from now on arrives this much later.
    pub(crate) fn set_delay(&self, address: &Address, delay: Duration) {
        self.0.lock().unwrap()[address].delay.send_replace(delay);
    }

    pub(crate) fn set(&self, address: &Address, health: Health) {
        self.0.lock().unwrap()[address].health.send_replace(health);
    }
}

#[async_trait]
impl Network for Memory {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        let (backlog, arrivals) = mpsc::channel(1024);
        let host =
            Host { backlog, health: watch::Sender::new(Health::Up), delay: Default::default() };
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
                _ = carry(&mut left, &mut right, &host.delay) => return,
            }
            health.wait_for(|health| *health != Health::Paused).await.ok();
        });
        Ok(Box::new(near))
    }
}

async fn carry(
    dialler: &mut DuplexStream,
    host: &mut DuplexStream,
    delay: &watch::Sender<Duration>,
) -> io::Result<()> {
    let ((mut from_dialler, mut to_dialler), (from_host, mut to_host)) =
        (split(dialler), split(host));
    let inward = async {
        copy(&mut from_dialler, &mut to_host).await?;
        to_host.shutdown().await
    };
    let outward = async {
        let mut from_host = BufReader::new(from_host);
        while let bytes @ [_, ..] = from_host.fill_buf().await? {
            let (length, delay) = (bytes.len(), *delay.borrow());
            if !delay.is_zero() {
                sleep(delay).await;
            }
            to_dialler.write_all(bytes).await?;
            from_host.consume(length);
        }
        to_dialler.shutdown().await
    };
    tokio::try_join!(inward, outward).map(drop)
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
