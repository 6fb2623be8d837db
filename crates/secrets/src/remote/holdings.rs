//! How a command reads a ledger that is to be given up, and repeats its revocations and erasures in another.

use std::mem::take;

use link::{Link, Links};
use protocol::history::History;
use protocol::holdings::{Holdings, Withdrawals};
use protocol::keys::{Grant, Grants, KeyRefusal};
use protocol::server_requests::{Reply, Request};
use protocol::serving::{FromGateway, ToGateway};
use protocol::{Address, CellId, StreamId};

use super::{Connection, NoAnswer, ask_each};

/// Few enough that a slow disk commits them before the request times out.
const RECORDS_PER_REQUEST: usize = 1000;

/// Returns the cells that may lack a revocation which a directory has committed.
async fn commit(connection: &mut Connection, request: Request) -> Result<Vec<CellId>, NoAnswer> {
    let changed = |reply| if let Reply::Changed(it) = reply { Some(it) } else { None };
    match connection.ask(&request, changed).await? {
        Ok(()) => Ok(Vec::new()),
        Err(KeyRefusal::Unconfirmed(cells)) => Ok(cells),
        Err(it) => Err(NoAnswer { address: connection.address.clone(), reason: it.to_string() }),
    }
}

/// All that the log of the anchor at `address` holds.
pub async fn read_holdings(links: &Links, address: &Address) -> Result<Holdings, NoAnswer> {
    let mut connection = Connection::open(links, address).await?;
    let holdings = |reply| if let Reply::Holdings(it) = reply { Some(it) } else { None };
    let mut all = Holdings { next: Some(StreamId(0)), ..Holdings::default() };
    while let Some(first) = all.next {
        let mut part = connection.ask(&Request::ReadHoldings(first), holdings).await?;
        part.replies.append(&mut all.replies);
        part.private_chats.append(&mut all.private_chats);
        all = part;
    }
    Ok(all)
}

/// The revocations that `anchors` lack, and that running gateways have told them of. Each gateway tells every
/// anchor, so one that is silent is passed over.
pub async fn read_gateways(links: &Links, anchors: &[Address]) -> Grants {
    let revoked = |reply| if let Reply::Revocations(it) = reply { Some(it) } else { None };
    let answers = ask_each(links, anchors, Request::ReadGateways, revoked).await;
    Vec::from_iter(answers.into_iter().flat_map(Vec::from)).into()
}

/// Passes each list of revocations that the gateway on `link` reports to `note`, until the link ends. A gateway that
/// is sent a history and no keys, and no status, reports all that it knows.
pub async fn hear_gateway(link: Link, mut note: impl FnMut(Vec<Grant>)) {
    let (mut news, mut requests) = link.split();
    for message in [ToGateway::History(History::default()), ToGateway::Grants(Vec::new())] {
        _ = news.send(&message).await;
    }
    while let Ok(request) = requests.recv().await {
        if let FromGateway::Revocations(revoked) = request {
            note(Vec::from_iter(revoked.iter().map(Grant::revoked)));
        }
    }
}

/// Returns once the ledger of the anchor at `address` has committed all of `withdrawals`. If it is a
/// directory's, the result lists the cells that have yet to confirm the revocations.
pub async fn repeat(
    links: &Links,
    address: &Address,
    withdrawals: &Withdrawals,
) -> Result<Vec<CellId>, NoAnswer> {
    if *withdrawals == Withdrawals::default() {
        return Ok(Vec::new());
    }
    let mut connection = Connection::open(links, address).await?;
    let mut keys = withdrawals.clone();
    let (chats, erased) = (take(&mut keys.private_chats), take(&mut keys.erased));
    let behind = commit(&mut connection, Request::Repeat(keys.into())).await?;
    for chats in Vec::from_iter(chats).chunks(RECORDS_PER_REQUEST) {
        let private_chats = chats.iter().copied().collect();
        let part = Withdrawals { private_chats, ..Withdrawals::default() };
        commit(&mut connection, Request::Repeat(part.into())).await?;
    }
    for erased in Vec::from_iter(erased).chunks(RECORDS_PER_REQUEST) {
        let part =
            Withdrawals { erased: erased.iter().copied().collect(), ..Withdrawals::default() };
        commit(&mut connection, Request::Repeat(part.into())).await?;
    }
    Ok(behind)
}

/// Has that ledger commit `withdrawals`, and then the operator's acceptance of what it has lost.
///
/// Cells that lack a revocation are returned and not awaited, since a directory that is rolled back can forget
/// a lost cell only after the acceptance.
pub async fn repeat_and_accept_loss(
    links: &Links,
    address: &Address,
    withdrawals: &Withdrawals,
) -> Result<Vec<CellId>, NoAnswer> {
    let behind = repeat(links, address, withdrawals).await?;
    accept_loss(links, address).await.map(|()| behind)
}

/// Has that ledger record that the operator accepts the loss of whatever it lacks.
pub async fn accept_loss(links: &Links, address: &Address) -> Result<(), NoAnswer> {
    let mut connection = Connection::open(links, address).await?;
    commit(&mut connection, Request::AcceptLoss).await.map(drop)
}
