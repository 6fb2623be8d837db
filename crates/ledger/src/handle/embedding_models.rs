//! Tells a gateway which files an embedding model's name means.

use protocol::serving::Refusal;

use super::Ledger;
use crate::command::Command;

impl Ledger {
    /// Records `digest` unless `name` has one, and returns the one that it has. `None` while the
    /// version that is in force keeps no such record.
    pub async fn record_embedding_model(
        &self,
        name: String,
        digest: [u8; 32],
    ) -> Result<Option<[u8; 32]>, Refusal> {
        if !self.has_joined() {
            return Err(Refusal::Unavailable);
        }
        // A record never changes, so even a replica that is behind may answer with one.
        let recorded = || self.local.state().embedding_models().digest(&name);
        if recorded().is_none() {
            self.catch_up().await?;
            if self.local.state().version() < 21 {
                return Ok(None);
            }
            self.try_commit(Command::RecordEmbeddingModel(name.clone(), digest)).await;
        }
        recorded().map(Some).ok_or(Refusal::Unavailable)
    }
}
