//! How a node of the directory serves a gateway. It is sent no streams, and has no tokens to deliver.

use directory::Directory;
use ledger::Ledger;
use link::Link;
use protocol::AnchorId;
use protocol::report::{Report, Supplement};
use protocol::serving::{FromGateway, Refusal, Status, ToGateway};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::gateways::announcements::Announcements;
use crate::gateways::pause::Pause;
use crate::gateways::{MAX_UNANSWERED, SEND_TIMEOUT, next_result};

/// Serves one gateway until its link ends.
pub(crate) async fn serve(anchor: AnchorId, ledger: Ledger, directory: Directory, link: Link) {
    tokio::select! {
        biased;
        () = ledger.until_gateway_is_outdated(link.version()) => {}
        () = exchange(anchor, &ledger, directory, link) => {}
    }
}

async fn exchange(anchor: AnchorId, ledger: &Ledger, directory: Directory, link: Link) {
    let (mut sender, mut requests) = link.split();
    let mut announcements =
        Announcements::new(ledger.clone(), Status { anchor, ..Status::default() });
    let (mut answers, pause) = (JoinSet::new(), Pause::of(ledger));
    loop {
        let mut messages = Vec::new();
        tokio::select! {
            biased;
            () = pause.changed() => return,
            news = announcements.next() => messages.push(news),
            Some(answer) = next_result::<Option<ToGateway>>(&mut answers) => {
                // An answer never overtakes a change that was applied before it was made.
                messages.extend(std::iter::from_fn(|| announcements.next_change()));
                if let Some(ToGateway::Report { report, .. }) = &answer {
                    messages.push(ToGateway::Supplement(Supplement::of(report)));
                }
                messages.extend(answer);
            }
            request = requests.recv(), if answers.len() < MAX_UNANSWERED => match request {
                Ok(FromGateway::Revocations(revoked)) => announcements.note_revocations(revoked),
                Ok(request) if !pause.admits(&request) => {}
                Ok(request) => {
                    answers.spawn(answer(anchor, ledger.clone(), directory.clone(), request));
                }
                Err(_) => return,
            }
        }
        for message in messages {
            if !matches!(timeout(SEND_TIMEOUT, sender.send(&message)).await, Ok(Ok(()))) {
                return;
            }
        }
    }
}

async fn answer(
    anchor: AnchorId,
    ledger: Ledger,
    directory: Directory,
    request: FromGateway,
) -> Option<ToGateway> {
    // Until it has read every cell, a recovered directory may lack a key, its revocation or an embedding model's name.
    let is_partial = || !ledger.is_directory_whole();
    let confirmed = async |outcome| match outcome {
        Ok(Ok(())) => Ok(directory.confirm_page().await),
        outcome => outcome,
    };
    Some(match request {
        FromGateway::CatchUp { request_id } if is_partial() => {
            ToGateway::CaughtUp { request_id, outcome: Err(Refusal::Unavailable) }
        }
        FromGateway::RecordEmbeddingModel { request_id, .. } if is_partial() => {
            ToGateway::EmbeddingModel { request_id, outcome: Err(Refusal::Unavailable) }
        }
        FromGateway::ChangeKeys { request_id, .. } if is_partial() => {
            ToGateway::KeysChanged { request_id, outcome: Err(Refusal::Unavailable) }
        }
        FromGateway::ChangePage { request_id, .. }
        | FromGateway::ChangeDocument { request_id, .. }
            if is_partial() =>
        {
            ToGateway::PageChanged { request_id, outcome: Err(Refusal::Unavailable) }
        }
        FromGateway::Route { request_id, request } => {
            ToGateway::Routed { request_id, outcome: directory.route(request).await }
        }
        FromGateway::CatchUp { request_id } => {
            ToGateway::CaughtUp { request_id, outcome: ledger.catch_up().await }
        }
        FromGateway::RecordEmbeddingModel { request_id, name, digest } => {
            let outcome = ledger.record_embedding_model(name, digest).await.map(Some);
            ToGateway::EmbeddingModel { request_id, outcome }
        }
        FromGateway::GetReport { request_id, .. } => {
            let serving = *ledger.serving().borrow();
            let unread_cells = ledger.directory().unread;
            let report = Report {
                anchor,
                serving,
                ledger: ledger.report(),
                unread_cells,
                lost_keys: ledger.lost_keys(),
                ..Report::default()
            };
            ToGateway::Report { request_id, report: report.into() }
        }
        FromGateway::ChangeKeys { request_id, change } => {
            let outcome = match ledger.change_keys(change.clone()).await {
                Ok(outcome) => Ok(directory.confirm(&change.action, outcome).await),
                Err(refusal) => Err(refusal),
            };
            ToGateway::KeysChanged { request_id, outcome }
        }
        FromGateway::ChangePage { request_id, change } => {
            let outcome = confirmed(ledger.change_page(change).await).await;
            ToGateway::PageChanged { request_id, outcome }
        }
        FromGateway::ChangeDocument { request_id, change } => {
            let outcome = confirmed(ledger.change_document(change).await).await;
            ToGateway::PageChanged { request_id, outcome }
        }
        FromGateway::ReadDocument { request_id, digest, part } => ToGateway::DocumentPart {
            request_id,
            outcome: ledger.document_part(digest, part).await,
        },
        FromGateway::Open { request_id, .. }
        | FromGateway::OpenKeyed { request_id, .. }
        | FromGateway::Act { request_id, .. }
        | FromGateway::Search { request_id, .. }
        | FromGateway::Tokenize { request_id, .. } => {
            ToGateway::Answer { request_id, outcome: Err(Refusal::Unavailable) }
        }
        _ => return None,
    })
}
