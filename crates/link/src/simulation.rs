//! The network of a turmoil simulation.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::Ipv4Addr;
use std::num::NonZeroU32;

use async_trait::async_trait;
use protocol::{Address, GatewayId};
use turmoil::net::{TcpListener, TcpStream};

use crate::{Io, Listener, Lock, Locks, Network};

thread_local! {
    /// Whether each lock that has been taken is still held. A simulation runs on one thread, and all its
    /// hosts share their locks.
    static LOCKED: RefCell<BTreeMap<GatewayId, bool>> = RefCell::default();
    /// The gateways that last noted that they were linked.
    static LINKED: RefCell<BTreeSet<GatewayId>> = RefCell::default();
    /// The count that each gateway last noted.
    static TICKS: RefCell<BTreeMap<GatewayId, u64>> = RefCell::default();
}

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

    fn locks(&self) -> Option<&dyn Locks> {
        Some(self)
    }
}

impl Locks for Simulated {
    fn machine(&self) -> NonZeroU32 {
        NonZeroU32::MIN
    }

    fn take(&self, gateway: GatewayId) -> Option<Box<dyn Lock>> {
        let was_held = LOCKED.with_borrow_mut(|it| it.insert(gateway, true)) == Some(true);
        (!was_held).then(|| Box::new(SimulatedLock(gateway)) as _)
    }

    fn is_free(&self, gateway: GatewayId) -> bool {
        LOCKED.with_borrow(|it| it.get(&gateway) == Some(&false))
    }

    fn was_linked(&self, gateway: GatewayId) -> bool {
        LINKED.with_borrow(|it| it.contains(&gateway))
    }

    fn ticks(&self, gateway: GatewayId) -> Option<u64> {
        TICKS.with_borrow(|it| it.get(&gateway).copied())
    }
}

struct SimulatedLock(GatewayId);

impl Lock for SimulatedLock {
    fn note_linked(&self, is_linked: bool) {
        LINKED.with_borrow_mut(|it| if is_linked { it.insert(self.0) } else { it.remove(&self.0) });
    }

    fn note_ticks(&self, ticks: u64) {
        TICKS.with_borrow_mut(|it| it.insert(self.0, ticks));
    }
}

impl Drop for SimulatedLock {
    fn drop(&mut self) {
        LOCKED.with_borrow_mut(|it| it.insert(self.0, false));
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
