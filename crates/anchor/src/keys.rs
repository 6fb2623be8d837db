//! Copies the ledger's keys to this anchor's secrets folder, and serves `draftmesh secrets`.

use std::error::Error;
use std::time::Duration;

use directory::Directory;
use ledger::Ledger;
use link::Link;
use protocol::cells::operating::CellsError;
use protocol::cluster::MembershipId;
use protocol::export::Export;
use protocol::keys::KeyAction;
use protocol::server_requests::{OLD_COPY, Reply, Request};
use secrets::Folder;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

/// How often the ledger's id is looked at, and a failed write is tried again.
const CHECK_EVERY: Duration = Duration::from_millis(200);

/// Writes the keys and the page to `folder` whenever they change. Never returns.
pub(crate) async fn export(folder: Folder, ledger: Ledger) {
    ledger.note_exported(0);
    // An anchor does not join a ledger that lacks what the folder has, so no such export is overwritten.
    ledger.joined().await;
    let (mut grants, mut page, mut is_failing) = (ledger.grants(), ledger.page(), false);
    loop {
        let (export, folder) = (ledger.export(), folder.clone());
        let (id, revision) = (export.ledger, export.revision());
        let Ok(written) = spawn_blocking(move || folder.set_export(export)).await else { return };
        match &written {
            Ok(()) => ledger.note_exported(revision),
            Err(_) if is_failing => {}
            Err(error) => tracing::warn!(%error, "cannot copy the keys to the secrets folder"),
        }
        is_failing = written.is_err();
        let due = async {
            sleep(CHECK_EVERY).await;
            while !is_failing && ledger.id() == id {
                sleep(CHECK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            _ = grants.changed() => {}
            _ = page.changed() => {}
            () = due => {}
        }
    }
}

/// Answers each request, until the link ends.
pub(crate) async fn serve(
    folder: Option<Folder>,
    ledger: Ledger,
    directory: Option<Directory>,
    link: Link,
) {
    let (mut replies, mut requests) = link.split::<Reply, Request>();
    while let Ok(request) = requests.recv().await {
        let reply = answer(request, folder.clone(), &ledger, directory.as_ref()).await;
        let reply = reply.unwrap_or_else(|error| Reply::Failed(error.to_string()));
        let sent = replies.send(&reply).await;
        link::without_stalling(true, || drop(reply));
        if sent.is_err() {
            return;
        }
    }
}

async fn answer(
    request: Request,
    folder: Option<Folder>,
    ledger: &Ledger,
    directory: Option<&Directory>,
) -> Result<Reply, Box<dyn Error + Send + Sync>> {
    let unavailable = || match &*ledger.awaited().borrow() {
        Some(awaited) => awaited.to_string(),
        None => "it cannot reach a quorum".into(),
    };
    let folder = || folder.clone().ok_or("it has no secrets folder");
    let read = async |read: fn(&Folder) -> _| {
        let folder = folder()?;
        let export: Result<_, secrets::Error> = spawn_blocking(move || read(&folder)).await?;
        Ok(Reply::Folder(export?))
    };
    match request {
        Request::ReadFolder => read(Folder::export_with_all_revocations).await,
        Request::CloseFolder => read(Folder::close).await,
        Request::ReadHoldings(first) => Ok(Reply::Holdings(ledger.holdings(first).await?)),
        Request::ReadCertificates => {
            let folder = folder()?;
            Ok(Reply::Certificates(spawn_blocking(move || folder.gateway_certificates()).await?))
        }
        Request::ReadAccessChoice => Ok(Reply::AccessChoice(ledger.access_choice())),
        Request::InheritAccessChoice(more) => {
            let (folder, choice) = (folder()?, ledger.access_choice().and(more));
            spawn_blocking(move || folder.set_founding_access(choice)).await??;
            ledger.inherit_choice(choice);
            Ok(Reply::AccessChoice(choice))
        }
        Request::ReadMembers => {
            let folder = folder()?;
            Ok(Reply::Members(spawn_blocking(move || folder.anchors()).await?))
        }
        Request::ReadEmbeddingModels => Ok(Reply::EmbeddingModels(ledger.embedding_models())),
        Request::ReadModelSettings => Ok(Reply::ModelSettings(ledger.model_settings())),
        Request::ReadGateways => Ok(Reply::Revocations(ledger.reported_revocations())),
        _ if !ledger.has_joined() => Err(unavailable().into()),
        Request::ReadLedger { .. } | Request::ReadLedgerId { .. } if *ledger.paused().borrow() => {
            Err(unavailable().into())
        }
        Request::ReadLedger { .. } | Request::ReadLedgerId { .. } | Request::Change(_)
            if directory.is_some() && !ledger.is_directory_whole() =>
        {
            Err(CellsError::Importing.into())
        }
        Request::ReadLedger { ref known } | Request::ReadLedgerId { ref known } => {
            let changes = ledger.catch_up().await.map_err(|_| unavailable())?;
            let own = ledger.membership().ok_or_else(unavailable)?;
            let is_current = |known: &MembershipId| {
                own.replaces(known.ledger) || own.ledger == known.ledger && !own.precedes(known)
            };
            if !known.as_ref().is_none_or(is_current) {
                return Err(OLD_COPY.into());
            }
            let export = match request {
                Request::ReadLedger { .. } => ledger.export(),
                _ => Export { ledger: ledger.id(), ..Export::default() },
            };
            Ok(Reply::Ledger(export, changes))
        }
        Request::Usage(request) => {
            Ok(Reply::Usage(ledger.usage(request).await.map_err(|_| unavailable())?))
        }
        Request::Repeat(withdrawals) => {
            let revoked = withdrawals.revoked.iter().next().map(|it| it.name.clone());
            ledger.repeat(*withdrawals).await.map_err(|_| unavailable())?;
            Ok(Reply::Changed(match directory.zip(revoked) {
                // Confirming one revocation sends them all to every cell.
                Some((directory, name)) => {
                    directory.confirm(&KeyAction::Revoke(name), Ok(())).await
                }
                None => Ok(()),
            }))
        }
        Request::AcceptLoss => {
            // This comes first, since gateways use the directory again as soon as the loss is accepted.
            if directory.is_some() {
                ledger.begin_directory_again().await?;
            }
            ledger.accept_loss().await.map_err(|_| unavailable())?;
            Ok(Reply::Changed(Ok(())))
        }
        Request::Change(change) => {
            let outcome = ledger.change_keys_as_server(change.clone()).await;
            // A paused ledger may have been read for the last time, and be about to be deleted.
            let outcome = outcome.ok().filter(|_| !*ledger.paused().borrow());
            let outcome = outcome.ok_or_else(unavailable)?;
            Ok(Reply::Changed(match directory {
                Some(directory) => directory.confirm(&change.action, outcome).await,
                None => outcome,
            }))
        }
    }
}
