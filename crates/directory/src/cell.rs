//! An anchor's side of its link with the directory.

use ledger::Ledger;
use link::{Link, Sender};
use protocol::AnchorId;
use protocol::cells::enrolment::{CellReply, CellRequest, Records, ToCell};
use protocol::cells::peers::{Census, PeerFigures};
use protocol::serving::Refusal;
use protocol::usage::{Day, Request};

/// Why the directory gets no answer.
#[derive(Debug, thiserror::Error)]
enum Error {
    #[error("this anchor belongs to another cluster")]
    OtherCluster,
    #[error(
        "the cell belongs to another directory; if that one is lost, run `draftmesh cells add` with this address"
    )]
    OtherDirectory,
    #[error("this anchor cannot reach a quorum")]
    NoQuorum,
    #[error(transparent)]
    Link(#[from] link::Error),
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        if refusal == Refusal::Fenced { Self::OtherDirectory } else { Self::NoQuorum }
    }
}

/// Takes the directory's census of peers, and returns the anchor's own figures.
pub type CensusExchange = Box<dyn Fn(Census) -> Option<(AnchorId, PeerFigures)> + Send + Sync>;

/// Answers each request, until the link ends.
pub async fn serve(ledger: Ledger, exchange: CensusExchange, link: Link) {
    let (mut replies, mut requests) = link.split::<_, ToCell>();
    while let Ok(message) = requests.recv().await {
        let reply = answer(&ledger, &exchange, message, &mut replies).await;
        let reply = reply.unwrap_or_else(|error| CellReply::Failed(error.to_string()));
        if replies.send(&reply).await.is_err() {
            return;
        }
    }
}

/// Returns the last reply, having sent any that come before it.
async fn answer(
    ledger: &Ledger,
    exchange: &CensusExchange,
    ToCell { cluster, generation, request }: ToCell,
    replies: &mut Sender<CellReply>,
) -> Result<CellReply, Error> {
    let own = ledger.id().filter(|_| ledger.has_joined()).ok_or(Error::NoQuorum)?;
    if cluster.is_some_and(|cluster| cluster != own.cluster) {
        return Err(Error::OtherCluster);
    }
    Ok(match request {
        CellRequest::Status => CellReply::Status(ledger.cell_status().await?),
        CellRequest::Commit(update) => {
            ledger.update_cell(generation, *update).await?;
            CellReply::Status(ledger.cell_status().await?)
        }
        CellRequest::Peers(census) => CellReply::Peers(exchange(census)),
        CellRequest::PeerAccess { heard, choices, is_complete } => {
            ledger.merge_access(heard, choices).await?;
            ledger.catch_up().await?;
            if is_complete {
                ledger.note_access_is_current();
            }
            CellReply::PeerAccess(ledger.cluster_peer_access(), ledger.cell_choices())
        }
        CellRequest::Leases(request) => {
            CellReply::Leases(ledger.report_leases(generation, request).await?)
        }
        CellRequest::Inventory => {
            let inventory = ledger.inventory(generation).await?;
            for records in inventory.records() {
                replies.send(&CellReply::Records(records)).await?;
            }
            CellReply::Settings(inventory.former_layout(), ledger.export().into())
        }
        CellRequest::Usage(from) => {
            let today = ledger.today();
            CellReply::Usage(ledger.usage(Request::Read { from, to: Day::LAST }).await?, today)
        }
        CellRequest::Terminals(last) => {
            let rows = ledger.inventory(generation).await?.terminals_after(last);
            CellReply::Records(Records::Terminals(rows))
        }
        CellRequest::Outline => CellReply::Outline(ledger.export().outline()),
        CellRequest::EmbeddingModels(digests) => {
            ledger.record_embedding_models(digests).await?;
            CellReply::EmbeddingModels(ledger.embedding_models())
        }
        CellRequest::Model => CellReply::Model(ledger.model_report()),
        CellRequest::LastWrite => CellReply::LastWrite(ledger.directorys_last_write(generation)?),
        CellRequest::Claims(first) => {
            CellReply::Claims(ledger.inventory(generation).await?.claim_copies(first))
        }
        CellRequest::Ancestors => {
            CellReply::Ancestors(ledger.inventory(generation).await?.ancestors())
        }
        CellRequest::MissedTurns => CellReply::MissedTurns(ledger.missed_turns(generation).await?),
        CellRequest::Sweep { floor, streams } => {
            CellReply::Unknown(ledger.sweep(generation, floor, streams).await?)
        }
    })
}
