//! Texts on their way to the embedding model or the reranker, which run outside this crate.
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

use crate::embedding_model::EmbeddingModel;
use crate::limits::turns::{Payer, Turns};

/// An embedding model or a reranker, and the way to its workers.
pub struct EmbeddingQueue<Text = String> {
    /// Whoever starts the workers tells it how that went.
    pub model: EmbeddingModel,
    workers: usize,
    jobs: mpsc::Sender<EmbeddingJob<Text>>,
    turns: Turns,
}

/// A reranker reads a query and a document together.
pub type RerankQueue = EmbeddingQueue<(String, String)>;

/// One text for a worker.
pub struct EmbeddingJob<Text = String> {
    /// What to embed.
    pub text: Text,
    /// It is closed if the client has hung up. A worker that fails drops it.
    pub answer: oneshot::Sender<Embedding>,
}

impl<Text> fmt::Debug for EmbeddingQueue<Text> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.model.name)
    }
}

impl<Text> EmbeddingQueue<Text> {
    /// `name` is `OWNER/NAME`, or a folder's name. Also returns the end from which the `workers` take their jobs.
    pub fn new(
        name: &str,
        workers: NonZeroUsize,
    ) -> (Arc<Self>, mpsc::Receiver<EmbeddingJob<Text>>) {
        let (workers, turns) = (workers.get(), Turns::default());
        let (jobs, receiver) = mpsc::channel(workers);
        (Arc::new(Self { model: EmbeddingModel::new(name), workers, jobs, turns }), receiver)
    }

    /// The embedding of each text, in order, or `None` where a worker failed.
    pub(crate) fn embed(
        &self,
        account: AccountId,
        texts: impl IntoIterator<Item = Text>,
    ) -> impl Stream<Item = Option<Embedding>> + Unpin {
        let turns = self.turns.with_count(Payer::Account(account), self.workers);
        let embed = move |text| self.embed_one(turns.clone(), text);
        stream::iter(texts).map(embed).buffered(self.workers)
    }

    async fn embed_one(&self, turns: Arc<Semaphore>, text: Text) -> Option<Embedding> {
        let _turn = turns.acquire().await;
        let (answer, embedding) = oneshot::channel();
        self.jobs.send(EmbeddingJob { text, answer }).await.ok()?;
        embedding.await.ok()
    }
}
