//! Tells a gateway which files an embedding model's name means.

use protocol::export::EmbeddingDigests;
use protocol::serving::Refusal;

use super::Ledger;
use crate::command::Command;

impl Ledger {
    /// Every name that this replica has a digest for, or will take one for from a backup.
    pub fn embedding_models(&self) -> EmbeddingDigests {
        let recorded = self.local.state().embedding_models().all().clone();
        self.settings.restored_embedding_models.clone().into_iter().chain(recorded).collect()
    }

    /// Records each of `digests` whose name has none, and returns once this replica has all that was committed.
    pub async fn record_embedding_models(&self, digests: EmbeddingDigests) -> Result<(), Refusal> {
        for (name, digest) in digests {
            self.record_embedding_model(name, digest).await?;
        }
        self.catch_up().await.map(drop)
    }

    /// Records `digest` unless `name` has one, and returns the one that it has.
    pub async fn record_embedding_model(
        &self,
        name: String,
        digest: [u8; 32],
    ) -> Result<[u8; 32], Refusal> {
        if !self.has_joined() {
            return Err(Refusal::Unavailable);
        }
        // A record never changes, so even a replica that is behind may answer with one.
        let recorded = || self.local.state().embedding_models().digest(&name);
        if recorded().is_none() {
            self.catch_up().await?;
            let digest = *self.settings.restored_embedding_models.get(&name).unwrap_or(&digest);
            self.try_commit(Command::RecordEmbeddingModel(name.clone(), digest)).await;
        }
        recorded().ok_or(Refusal::Unavailable)
    }
}
