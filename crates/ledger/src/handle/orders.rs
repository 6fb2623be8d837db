//! What the ledger does for an operator.

use protocol::AnchorId;
use protocol::operating::{Enrolled, Objection, Order};
use replication::Unavailable;
use tokio::time::timeout;

use super::{Ledger, OPEN_TIMEOUT};
use crate::command::{Command, Outcome, Reseat};

impl Ledger {
    /// Every anchor of the cluster, by id.
    pub fn roll(&self) -> Vec<Enrolled> {
        let (listings, roster) = (self.replica.listings().borrow().clone(), self.roster());
        let leader = self.replica.standing().borrow().leader;
        let lines = listings.into_iter().map(|(id, listing)| {
            let member = roster.iter().find(|member| member.id == id);
            Enrolled {
                id,
                address: listing.address,
                voter: listing.voter,
                leader: leader == Some(id),
                alive: member.is_some_and(|member| member.alive),
                draining: member.is_some_and(|member| member.draining),
                streams: member.map_or(0, |member| member.streams),
            }
        });
        lines.collect()
    }

    /// Carries out an order, and returns the roll.
    pub async fn obey(&self, order: Order) -> Result<Vec<Enrolled>, Objection> {
        let obeying = async {
            self.replica.catch_up().await.map_err(unavailable)?;
            // Read first, so that an anchor is off the roll only once its seat has gone too.
            let roll = self.roll();
            match order {
                Order::List => {}
                Order::Drain(anchor) => self.reseat(anchor, Reseat::Drain).await?,
                Order::Resume(anchor) => self.reseat(anchor, Reseat::Resume).await?,
                Order::Remove(anchor) => return self.remove(anchor, &roll).await.map(|()| roll),
            }
            Ok(self.roll())
        };
        timeout(OPEN_TIMEOUT, obeying).await.unwrap_or(Err(Objection::Unavailable))
    }

    /// Its streams go first, then its vote and its replica, and last its seat.
    async fn remove(&self, anchor: AnchorId, roll: &[Enrolled]) -> Result<(), Objection> {
        let seated = self.roster().iter().any(|member| member.id == anchor);
        match roll.iter().find(|line| line.id == anchor) {
            None => self.reseat(anchor, Reseat::Forget).await,
            Some(_) if roll.len() <= 2 => Err(Objection::TooFew),
            Some(line) if seated && (!line.draining || line.streams > 0) => {
                self.reseat(anchor, Reseat::Drain).await
            }
            Some(_) => match self.replica.dismiss(anchor).await.map_err(unavailable)? {
                true => Ok(()),
                false => Err(Objection::TooFew),
            },
        }
    }

    async fn reseat(&self, anchor: AnchorId, reseat: Reseat) -> Result<(), Objection> {
        match self.replica.propose(Command::Reseat(anchor, reseat)).await.map_err(unavailable)? {
            Outcome::Reseated(outcome) => outcome,
            _ => unreachable!("each command has its own kind of outcome"),
        }
    }
}

fn unavailable(_: Unavailable) -> Objection {
    Objection::Unavailable
}
