//! Commits the daily totals and the other records that `draftmesh restore` has left in the secrets folder.

use std::time::Duration;

use ledger::Ledger;
use protocol::terminals::PAGE_ROWS;
use protocol::usage::{Request, in_parts};
use secrets::Folder;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(200);

pub(crate) async fn commit(folder: Folder, ledger: Ledger) {
    let reader = folder.clone();
    let read = move || -> Result<_, secrets::Error> {
        Ok((
            reader.restored_usage()?,
            reader.restored_terminals()?,
            reader.restored_embedding_models()?,
        ))
    };
    let (sheets, terminals, embedding_models) = match spawn_blocking(read).await {
        Ok(Ok(records)) => records,
        Ok(Err(error)) => {
            return tracing::warn!(%error, "cannot restore the backup's records");
        }
        Err(_) => return,
    };
    ledger.joined().await;
    for part in in_parts(sheets) {
        while ledger.usage(Request::Keep(part.clone())).await.is_err() {
            sleep(BETWEEN_ATTEMPTS).await;
        }
    }
    for part in terminals.chunks(PAGE_ROWS) {
        while ledger.restore_terminals(part.into()).await.is_err() {
            sleep(BETWEEN_ATTEMPTS).await;
        }
    }
    for (name, digest) in embedding_models {
        while ledger.record_embedding_model(name.clone(), digest).await.is_err() {
            sleep(BETWEEN_ATTEMPTS).await;
        }
    }
    spawn_blocking(move || folder.forget_restored_usage()).await.ok();
}
