//! Where connections wait until they have shown who they are.
//!
//! A full lobby never shuts its door, or whoever filled it would keep everyone else out. It turns
//! out the longest waiter of the address that has most. So a flood from one address costs the
//! others nothing. Even those behind the flooder's own router lose only if it can refill the
//! lobby faster than they can speak.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio_util::sync::CancellationToken;

/// Connections that have yet to show who they are. Clones are the same lobby.
#[derive(Clone, Default)]
pub struct Lobby(Arc<Mutex<Waiters>>);

#[derive(Default)]
struct Waiters {
    /// Each origin's, in order of arrival.
    parties: BTreeMap<IpAddr, BTreeMap<u64, CancellationToken>>,
    by_size: BTreeSet<(usize, IpAddr)>,
    count: usize,
    arrivals: u64,
}

/// One connection's place in a lobby. Dropping it leaves.
pub struct Place {
    lobby: Lobby,
    origin: IpAddr,
    ticket: u64,
    turned_out: CancellationToken,
}

impl Lobby {
    /// A place for a connection from `address`.
    pub fn enter(&self, address: IpAddr) -> Place {
        let (origin, turned_out) = (origin(address), CancellationToken::new());
        let mut waiters = self.waiters();
        waiters.arrivals += 1;
        let ticket = waiters.arrivals;
        waiters.change(origin, |party| party.insert(ticket, turned_out.clone()));
        Place { lobby: self.clone(), origin, ticket, turned_out }
    }

    /// Turns waiters out until no more than `most` are left.
    pub fn trim(&self, most: usize) {
        let mut waiters = self.waiters();
        while waiters.count > most
            && let Some(&(_, origin)) = waiters.by_size.last()
            && let Some((_, longest)) = waiters.change(origin, BTreeMap::pop_first)
        {
            longest.cancel();
        }
    }

    fn waiters(&self) -> MutexGuard<'_, Waiters> {
        self.0.lock().expect("no holder panics")
    }
}

impl Waiters {
    fn change<T>(
        &mut self,
        origin: IpAddr,
        change: impl FnOnce(&mut BTreeMap<u64, CancellationToken>) -> T,
    ) -> T {
        let mut party = self.parties.remove(&origin).unwrap_or_default();
        self.by_size.remove(&(party.len(), origin));
        self.count -= party.len();
        let outcome = change(&mut party);
        self.count += party.len();
        if !party.is_empty() {
            self.by_size.insert((party.len(), origin));
            self.parties.insert(origin, party);
        }
        outcome
    }
}

impl Place {
    /// What `work` comes to, or `None` if the connection is turned out first.
    pub async fn during<T>(self, work: impl Future<Output = T>) -> Option<T> {
        self.turned_out.run_until_cancelled(work).await
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.lobby.waiters().change(self.origin, |party| party.remove(&self.ticket));
    }
}

/// What stands for one household or building. Whoever has one IPv6 address has the 2^64 around it.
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
    fn a_flood_turns_out_only_its_own_longest_waiters() {
        let lobby = Lobby::default();
        let addresses = ["10.0.0.1", "2001:db8::1", "2001:db8::2", "10.0.0.2", "2001:db8::3"];
        let places = addresses.map(|address| lobby.enter(address.parse().unwrap()));
        drop(lobby.enter("10.0.0.1".parse().unwrap()));
        lobby.trim(3);
        let turned_out = places.each_ref().map(|place| place.turned_out.is_cancelled());
        assert_eq!(turned_out, [false, true, true, false, false]);
        drop(places);
        let waiters = lobby.waiters();
        assert_eq!((waiters.count, waiters.parties.len(), waiters.by_size.len()), (0, 0, 0));
    }
}
