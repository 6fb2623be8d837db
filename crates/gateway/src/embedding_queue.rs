//! Texts on their way to the embedding model, which runs outside this crate.
//!
//! An account may have only as many texts in the queue as there are workers. So accounts take turns,
//! and one key's short query never waits behind another's whole library. The rest of an account's
//! texts wait in its requests, which its quotas bound.

use std::fmt;
use std::num::NonZeroUsize;
use std::sync::Arc;

use futures::{Stream, StreamExt, stream};
use model::Embedding;
use protocol::AccountId;
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::EmbeddingModel;
use crate::limits::turns::{Payer, Turns};

/// An embedding model, and the way to its workers.
pub struct EmbeddingQueue {
    /// Whoever starts the workers tells it how that went.
    pub model: EmbeddingModel,
    workers: usize,
    jobs: mpsc::Sender<EmbeddingJob>,
    turns: Turns,
}

/// One text for a worker.
pub struct EmbeddingJob {
    /// What to embed.
    pub text: String,
    /// It is closed if the client has hung up. A worker that fails drops it.
    pub answer: oneshot::Sender<Embedding>,
}

impl fmt::Debug for EmbeddingQueue {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.model.name)
    }
}

impl EmbeddingQueue {
    /// `name` is `OWNER/NAME`, or a folder's name. Also returns the end from which the `workers` take their jobs.
    pub fn new(name: &str, workers: NonZeroUsize) -> (Arc<Self>, mpsc::Receiver<EmbeddingJob>) {
        let (workers, turns) = (workers.get(), Turns::default());
        let (jobs, receiver) = mpsc::channel(workers);
        (Arc::new(Self { model: EmbeddingModel::new(name), workers, jobs, turns }), receiver)
    }

    /// The embedding of each text, in order, or `None` where a worker failed.
    pub(crate) fn embed(
        &self,
        account: AccountId,
        texts: Vec<String>,
    ) -> impl Stream<Item = Option<Embedding>> + Unpin {
        let turns = self.turns.with_count(Payer::Account(account), self.workers);
        let embed = move |text| self.embed_one(turns.clone(), text);
        stream::iter(texts).map(embed).buffered(self.workers)
    }

    async fn embed_one(&self, turns: Arc<Semaphore>, text: String) -> Option<Embedding> {
        let _turn = turns.acquire().await;
        let (answer, embedding) = oneshot::channel();
        self.jobs.send(EmbeddingJob { text, answer }).await.ok()?;
        embedding.await.ok()
    }
}
