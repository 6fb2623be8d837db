//! A gateway's embedding model, which runs in processes of its own.
//!
//! They run at idle priority, so that chats come first. A thread of that priority inside the gateway
//! could be starved while it held a lock that chats need, and the weights would count towards the
//! memory at which the gateway refuses requests.

pub(crate) mod worker;

use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use gateway::{EmbeddingJob, EmbeddingQueue};
use tokio::sync::{Mutex, mpsc};
use tokio::task::block_in_place;

use self::worker::Worker;

/// The flags of `draftmesh gateway` that concern embeddings.
#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Flags {
    // Applications can then search documents. It is off because it downloads a model, and because
    // stored vectors are tied to that choice. Turn it on for Open WebUI or the like. See
    // journal/embeddings.md.
    /// Serve /v1/embeddings with this sentence-transformers model: a Hugging Face name, or a folder
    #[arg(long, value_name = "MODEL")]
    embedding_model: Option<PathBuf>,
    /// How many texts to embed at once. Each worker takes an idle core, and a copy of the model
    #[arg(long, default_value = "1", value_name = "N")]
    embedding_workers: NonZeroU8,
}

impl Flags {
    /// Downloads and tries the model, if there is one, and sets its workers to wait for texts.
    pub(crate) async fn start(&self) -> Result<Option<Arc<EmbeddingQueue>>> {
        let Some(given) = &self.embedding_model else { return Ok(None) };
        let (first, dimensions) = try_model(given).await?;
        let (queue, jobs) =
            EmbeddingQueue::new(name(given), dimensions, self.embedding_workers.into());
        let jobs = Arc::new(Mutex::new(jobs));
        for _ in 1..self.embedding_workers.get() {
            tokio::spawn(work(first.another(), jobs.clone()));
        }
        tokio::spawn(work(first, jobs));
        Ok(Some(queue))
    }
}

/// A worker that has loaded the model, and the length of its vectors.
pub(crate) async fn try_model(given: &Path) -> Result<(Worker, usize)> {
    let trying = async {
        let settings = hub::Settings::from_env();
        Worker::start(block_in_place(|| hub::folder(given, embedding::is_needed, &settings))?).await
    };
    trying.await.with_context(|| format!("cannot use --embedding-model {}", given.display()))
}

/// The name of the folder, or of the repository without its owner and revision.
fn name(given: &Path) -> String {
    let path = std::path::absolute(given).unwrap_or_default();
    let last = path.file_name().unwrap_or_default().to_string_lossy();
    last.split('@').next().unwrap_or_default().into()
}

async fn work(mut worker: Worker, jobs: Arc<Mutex<mpsc::Receiver<EmbeddingJob>>>) {
    loop {
        let Some(EmbeddingJob { text, answer }) = jobs.lock().await.recv().await else { return };
        if answer.is_closed() {
            continue;
        }
        // The process may have been killed since its last text. The second attempt has a new one.
        let mut embedding = worker.embed(&text).await;
        if embedding.is_err() {
            embedding = worker.embed(&text).await;
        }
        match embedding {
            Ok(embedding) => _ = answer.send(embedding),
            Err(error) => tracing::error!("cannot embed a text: {error:#}"),
        }
    }
}
