//! Shares a limited number of places among join tokens, so that no branch can keep out another.
//!
//! The sharing is max-min fair. A token may use every place while no other wants one, but it gives up
//! its newest to any token that holds at least two fewer.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use protocol::JoinTokenId;
use tokio::sync::watch;

pub(crate) struct FairPlaces {
    capacity: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    tokens: BTreeMap<JoinTokenId, Claims>,
    in_use: usize,
    arrivals: u64,
}

/// One token's claims, in order of arrival. Each is sent `true` when it gets a place, and is dropped
/// when it loses that.
#[derive(Default)]
struct Claims {
    held: BTreeMap<u64, watch::Sender<bool>>,
    waiting: BTreeMap<u64, watch::Sender<bool>>,
}

/// A place, or a wait for one. Dropping this gives it up.
pub(crate) struct Claim<'a> {
    places: &'a FairPlaces,
    token: JoinTokenId,
    arrival: u64,
    is_granted: watch::Receiver<bool>,
}

impl FairPlaces {
    pub(crate) fn new(capacity: usize) -> Self {
        Self { capacity, table: Mutex::default() }
    }

    pub(crate) fn in_use(&self) -> usize {
        self.table().in_use
    }

    pub(crate) fn is_full(&self) -> bool {
        self.in_use() == self.capacity
    }

    /// Joins the queue for a place.
    pub(crate) fn claim(&self, token: JoinTokenId) -> Claim<'_> {
        let (mut table, (decision, is_granted)) = (self.table(), watch::channel(false));
        table.arrivals += 1;
        let arrival = table.arrivals;
        table.tokens.entry(token).or_default().waiting.insert(arrival, decision);
        table.grant_next(self.capacity);
        Claim { places: self, token, arrival, is_granted }
    }

    /// A place, if the token can have one without waiting.
    pub(crate) fn try_take(&self, token: JoinTokenId) -> Option<Claim<'_>> {
        Some(self.claim(token)).filter(|claim| *claim.is_granted.borrow())
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().expect("no holder panics")
    }
}

impl Table {
    /// Gives a place to the waiting token that holds fewest, if it is owed one. A claim that comes or
    /// goes can call for only one such change.
    fn grant_next(&mut self, capacity: usize) -> Option<()> {
        let rank =
            |(&token, it): (_, &Claims)| Some((it.held.len(), *it.waiting.keys().next()?, token));
        let (held, _, next) = self.tokens.iter().filter_map(rank).min()?;
        if self.in_use == capacity {
            let largest = self.tokens.values_mut().max_by_key(|it| it.held.len());
            largest.filter(|it| it.held.len() >= held + 2)?.held.pop_last();
        } else {
            self.in_use += 1;
        }
        let claims = self.tokens.get_mut(&next).expect("it was just found");
        let (arrival, decision) = claims.waiting.pop_first().expect("it is waiting");
        decision.send_replace(true);
        claims.held.insert(arrival, decision);
        Some(())
    }
}

impl Claim<'_> {
    /// Resolves once it has had a place.
    pub(crate) async fn until_granted(&mut self) {
        drop(self.is_granted.wait_for(|&is_granted| is_granted).await);
    }

    /// Resolves once its place has gone to another token.
    pub(crate) async fn until_lost(&mut self) {
        while self.is_granted.changed().await.is_ok() {}
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let table = &mut *self.places.table();
        let Some(claims) = table.tokens.get_mut(&self.token) else { return };
        claims.waiting.remove(&self.arrival);
        table.in_use -= usize::from(claims.held.remove(&self.arrival).is_some());
        if claims.held.is_empty() && claims.waiting.is_empty() {
            table.tokens.remove(&self.token);
        }
        table.grant_next(self.places.capacity);
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use secrets::{Grant, KeyLimits, Kind};

    use super::*;

    #[test]
    fn no_token_waits_beside_a_free_place_or_a_token_that_holds_two_more() {
        let tokens = ["a", "b", "c", "d"]
            .map(|name| Grant::new(name, Kind::JoinToken, KeyLimits::default(), name).token_id());
        for seed in 0..200 {
            let (mut random, capacity) = (SmallRng::seed_from_u64(seed), seed as usize % 10);
            let (places, mut claims) = (FairPlaces::new(capacity), Vec::new());
            for _ in 0..200 {
                if claims.is_empty() || random.random_bool(0.55) {
                    // The first token asks for far more than the others.
                    claims.push(
                        places.claim(tokens[random.random_range(0..9_usize).saturating_sub(5)]),
                    );
                } else {
                    claims.remove(random.random_range(0..claims.len()));
                }
                claims.retain(|claim: &Claim| claim.is_granted.has_changed().is_ok());
                let count = |token, is_granted| {
                    let own = claims.iter().filter(|it| it.token == token);
                    own.filter(|it| *it.is_granted.borrow() == is_granted).count()
                };
                let held = tokens.map(|token| count(token, true));
                assert_eq!(held.iter().sum::<usize>(), claims.len().min(capacity));
                for token in tokens.into_iter().filter(|&token| count(token, false) > 0) {
                    assert!(held.iter().all(|&other| other < count(token, true) + 2), "{seed}");
                }
            }
        }
    }
}
