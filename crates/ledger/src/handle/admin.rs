//! What the ledger does for an operator.

use protocol::AnchorId;
use protocol::operating::{Enrolled, Objection, Order};
use replication::Unavailable;
use tokio::time::timeout;

use super::{Ledger, OPEN_TIMEOUT};
use crate::command::{AnchorChange, Command, Outcome};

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
            // Read first, so that an anchor is off the roll only once the state has forgotten it too.
            let roll = self.roll();
            match order {
                Order::List => {}
                Order::Drain(anchor) => self.change_anchor(anchor, AnchorChange::Drain).await?,
                Order::Resume(anchor) => self.change_anchor(anchor, AnchorChange::Resume).await?,
                Order::Remove(anchor) => return self.remove(anchor, &roll).await.map(|()| roll),
            }
            Ok(self.roll())
        };
        timeout(OPEN_TIMEOUT, obeying).await.unwrap_or(Err(Objection::Unavailable))
    }

    /// Its streams go first, then its vote and its replica, and last its entry in the state.
    async fn remove(&self, anchor: AnchorId, roll: &[Enrolled]) -> Result<(), Objection> {
        let joined = self.roster().iter().any(|member| member.id == anchor);
        match roll.iter().find(|line| line.id == anchor) {
            None => self.change_anchor(anchor, AnchorChange::Forget).await,
            Some(_) if roll.len() <= 2 => Err(Objection::TooFew),
            Some(line) if joined && (!line.draining || line.streams > 0) => {
                self.change_anchor(anchor, AnchorChange::Drain).await
            }
            Some(_) => match self.replica.dismiss(anchor).await.map_err(unavailable)? {
                true => Ok(()),
                false => Err(Objection::TooFew),
            },
        }
    }

    async fn change_anchor(&self, anchor: AnchorId, change: AnchorChange) -> Result<(), Objection> {
        match self
            .replica
            .propose(Command::ChangeAnchor(anchor, change))
            .await
            .map_err(unavailable)?
        {
            Outcome::AnchorChanged(outcome) => outcome,
            _ => unreachable!("each command has its own kind of outcome"),
        }
    }
}

fn unavailable(_: Unavailable) -> Objection {
    Objection::Unavailable
}
