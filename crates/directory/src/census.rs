//! Collects every anchor's figures on its peers, and tells each anchor those of all the others.
//!
//! Nothing here is committed. A new leader has a whole census within a second, and while there is no
//! leader, anchors move no peers between cells.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use protocol::cells::Layout;
use protocol::cells::enrolment::{CellReply, CellRequest};
use protocol::cells::peers::{Census, PeerFigures};
use protocol::{Address, AnchorId, CellId, ClusterId};
use tokio::time::{Instant, sleep};

use crate::cell_links::{CellLinks, Failure};
use crate::peer_access::AccessRelay;

const ASK_EVERY: Duration = Duration::from_millis(500);
/// An anchor that has given no figures for this long is left out, so no peers are sent to it.
const FORGET_AFTER: Duration = Duration::from_secs(2);
/// The time constant of a cell's mean load. It spans a few replies, so that chance moves no peers.
const LOAD_MEMORY: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Tally {
    heard: BTreeMap<(CellId, AnchorId), (Instant, PeerFigures)>,
    census: Census,
}

struct CensusTaker<'a> {
    cells: &'a CellLinks,
    tally: Mutex<Tally>,
    /// It shares the links, since it too must reach every cell often.
    access: AccessRelay,
}

pub(crate) async fn run(cells: &CellLinks) -> Infallible {
    let taker = CensusTaker { cells, tally: Mutex::default(), access: AccessRelay::default() };
    let summing = async {
        loop {
            // This is more often than anchors are asked, so that it adds little to the figures' age.
            sleep(ASK_EVERY / 2).await;
            taker.tally().sum_up(ASK_EVERY / 2);
        }
    };
    tokio::select! { biased; never = summing => never, never = taker.ask_all() => never }
}

impl Tally {
    fn sum_up(&mut self, elapsed: Duration) {
        self.heard.retain(|_, (at, _)| at.elapsed() < FORGET_AFTER);
        let earlier = std::mem::take(&mut self.census);
        for (&(cell, anchor), &(_, figures)) in &self.heard {
            let cell = self.census.entry(cell).or_default();
            cell.streams += figures.streams as f32;
            cell.anchors.insert(anchor, figures);
        }
        for (id, cell) in &mut self.census {
            let mean = earlier.get(id).map_or(cell.streams, |it| it.streams);
            cell.streams = mean + (cell.streams - mean) * elapsed.div_duration_f32(LOAD_MEMORY);
        }
    }
}

impl CensusTaker<'_> {
    async fn ask_all(&self) -> Infallible {
        let listed = || anchors_in(self.cells.ledger.directory().layout);
        let mut changes = self.cells.ledger.layout();
        loop {
            let anchors = listed();
            self.access.forget_all();
            let asking = async {
                join_all(anchors.iter().map(|anchor| self.keep_asking(anchor))).await;
                pending().await
            };
            let outdated = async {
                while listed() == anchors {
                    changes.changed().await.expect("the ledger has the sender");
                }
            };
            tokio::select! { biased; () = outdated => {}, never = asking => return never }
        }
    }

    async fn keep_asking(&self, anchor: &(CellId, ClusterId, Address)) {
        loop {
            let Err(failure) = self.ask_until_failure(anchor).await;
            tracing::debug!("cannot count an anchor's peers: {failure}");
            self.access.forget(&(anchor.1, anchor.2.clone()));
            sleep(2 * ASK_EVERY).await;
        }
    }

    async fn ask_until_failure(
        &self,
        (cell, cluster, address): &(CellId, ClusterId, Address),
    ) -> Result<Infallible, Failure> {
        let (mut link, _) = self.cells.dial(std::slice::from_ref(address), Some(*cluster)).await?;
        loop {
            let census = self.tally().census.clone();
            link.send(CellRequest::Peers(census)).await?;
            let CellReply::Peers(reply) = link.recv().await? else {
                return Err(Failure::WrongReply);
            };
            let entry = |(anchor, figures)| ((*cell, anchor), (Instant::now(), figures));
            self.tally().heard.extend(reply.map(entry));
            self.access
                .exchange(&self.cells.ledger, (*cluster, address.clone()), &mut link)
                .await?;
            sleep(ASK_EVERY).await;
        }
    }

    fn tally(&self) -> MutexGuard<'_, Tally> {
        self.tally.lock().expect("no holder panics")
    }
}

fn anchors_in(layout: Layout) -> Vec<(CellId, ClusterId, Address)> {
    let cells = layout.cells.into_iter().map(|(id, cell)| (id, cell.description));
    cells.flat_map(|(id, it)| it.anchors.into_iter().map(move |at| (id, it.cluster, at))).collect()
}
