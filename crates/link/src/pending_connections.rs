//! Connections that have not yet authenticated, and a fair bound on their number.
//!
//! A full table still accepts new connections, or an attacker who filled it would keep everyone
//! else out. It makes room by evicting the oldest connection of the address that has most, so a
//! flood from one address costs other addresses nothing. Clients that share the attacker's address
//! are evicted only if it can refill the table faster than they can authenticate.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio_util::sync::CancellationToken;

/// The connections that have yet to authenticate. Clones share one table.
#[derive(Clone, Default)]
pub struct PendingConnections(Arc<Mutex<Table>>);

#[derive(Default)]
struct Table {
    /// Each origin's, in order of arrival.
    by_origin: BTreeMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    by_size: BTreeSet<(usize, IpAddr)>,
    count: usize,
    arrivals: u64,
}

/// One entry of [`PendingConnections`]. Dropping it removes the entry.
pub struct PendingConnection {
    pending: PendingConnections,
    origin: IpAddr,
    number: u64,
    evicted: CancellationToken,
}

impl PendingConnections {
    /// Adds a connection from `address`.
    pub fn enter(&self, address: IpAddr) -> PendingConnection {
        let (origin, evicted) = (origin(address), CancellationToken::new());
        let mut table = self.table();
        table.arrivals += 1;
        let number = table.arrivals;
        table.change(origin, |group| group.insert(number, evicted.clone()));
        PendingConnection { pending: self.clone(), origin, number, evicted }
    }

    /// Evicts connections until no more than `most` are left.
    pub fn trim(&self, most: usize) {
        let mut table = self.table();
        while table.count > most
            && let Some(&(_, origin)) = table.by_size.last()
            && let Some((_, oldest)) = table.change(origin, BTreeMap::pop_first)
        {
            oldest.cancel();
        }
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.0.lock().expect("no holder panics")
    }
}

impl Table {
    fn change<T>(
        &mut self,
        origin: IpAddr,
        change: impl FnOnce(&mut BTreeMap<u64, CancellationToken>) -> T,
    ) -> T {
        let mut group = self.by_origin.remove(&origin).unwrap_or_default();
        self.by_size.remove(&(group.len(), origin));
        self.count -= group.len();
        let outcome = change(&mut group);
        self.count += group.len();
        if !group.is_empty() {
            self.by_size.insert((group.len(), origin));
            self.by_origin.insert(origin, group);
        }
        outcome
    }
}

impl PendingConnection {
    /// Runs `work`. Returns `None` if the connection is evicted before it finishes.
    pub async fn during<T>(self, work: impl Future<Output = T>) -> Option<T> {
        self.evicted.run_until_cancelled(work).await
    }
}

impl Drop for PendingConnection {
    fn drop(&mut self) {
        self.pending.table().change(self.origin, |group| group.remove(&self.number));
    }
}

/// The address under which connections are counted. For IPv6 that is the /64 network, since whoever
/// has one address in it has them all.
pub fn origin(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flood_evicts_only_its_own_oldest_connections() {
        let pending = PendingConnections::default();
        let addresses = ["10.0.0.1", "2001:db8::1", "2001:db8::2", "10.0.0.2", "2001:db8::3"];
        let connections = addresses.map(|address| pending.enter(address.parse().unwrap()));
        drop(pending.enter("10.0.0.1".parse().unwrap()));
        pending.trim(3);
        let evicted = connections.each_ref().map(|connection| connection.evicted.is_cancelled());
        assert_eq!(evicted, [false, true, true, false, false]);
        drop(connections);
        let table = pending.table();
        assert_eq!((table.count, table.by_origin.len(), table.by_size.len()), (0, 0, 0));
    }
}
