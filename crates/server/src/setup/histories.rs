//! How far each ledger had got when a backup was made. The next backup can then tell a ledger that has removed
//! something since from one that never had it.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use futures::future::{join_all, select_ok};
use link::{Links, Purpose};
use protocol::history::History;
use protocol::serving::{FromGateway, ToGateway};
use protocol::{Address, ClusterId};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::maintenance::LONGEST_SILENCE;

/// The history of each cluster that has answered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Histories(pub BTreeMap<ClusterId, History>);

impl Histories {
    /// Asks the members of each of `clusters`.
    pub(super) async fn read(links: &Links, clusters: &[&[Address]]) -> Self {
        let read = async |members: &&[Address]| {
            let readings = select_ok(members.iter().map(|it| Box::pin(read_from(links, it))));
            Some(timeout(LONGEST_SILENCE, readings).await.ok()?.ok()?.0)
        };
        let readings = clusters.iter().filter(|members| !members.is_empty()).map(read);
        Self(join_all(readings).await.into_iter().flatten().collect())
    }

    /// Whether the `cluster` has gone on from where it was in `earlier`. `None` unless both have its history.
    pub(super) fn continue_that_of(&self, earlier: &Self, cluster: ClusterId) -> Option<bool> {
        Some(self.0.get(&cluster)?.may_continue(earlier.0.get(&cluster)?))
    }
}

async fn read_from(links: &Links, member: &Address) -> Result<(ClusterId, History)> {
    let (mut requests, mut news) = links.dial(member, Purpose::Gateway).await?.split();
    requests.send(&FromGateway::CatchUp { request_id: 0 }).await?;
    let (mut ledger, mut history) = (None, History::default());
    loop {
        match news.recv().await? {
            ToGateway::Status(status) => ledger = status.ledger,
            ToGateway::History(latest) => history = latest,
            ToGateway::Writes(writes) => history.writes = writes,
            ToGateway::CaughtUp { outcome, .. } => {
                outcome?;
                return Ok((ledger.context("it has no ledger")?.cluster, history));
            }
            _ => {}
        }
    }
}
