//! A gateway's embedding model and its reranker, which run in processes of their own.
//!
//! They run at idle priority, so that chats come first. A thread of that priority inside the gateway
//! could be starved while it held a lock that chats need, and the weights would count towards the
//! memory at which the gateway refuses requests.

pub(crate) mod worker;

use std::num::NonZeroU8;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use gateway::{EmbeddingJob, EmbeddingModel, EmbeddingQueue, RerankQueue};
use serde::Serialize;
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::sleep;

use self::worker::Worker;

/// A model that cannot be loaded is tried again at least this often.
const LONGEST_PAUSE: Duration = Duration::from_secs(60);

/// The flags of `draftmesh gateway` that concern those models.
#[derive(clap::Args)]
#[group(skip)]
pub(crate) struct Flags {
    // Applications can then search documents. It is off because it downloads a model, and because
    // stored vectors are tied to that choice. Turn it on for Open WebUI or the like. See
    // journal/embeddings.md.
    /// Serve /v1/embeddings with this sentence-transformers model: a Hugging Face name, or a folder
    #[arg(long, value_name = "MODEL")]
    embedding_model: Option<PathBuf>,
    // Applications can then order their search results better. It is off because it downloads a
    // model. Turn it on for Open WebUI's hybrid search or the like. See journal/reranking.md.
    /// Serve /v1/rerank with this cross-encoder: a Hugging Face name, or a folder
    #[arg(long, value_name = "MODEL")]
    rerank_model: Option<PathBuf>,
    /// How many texts to embed at once, and to rerank. Each worker takes an idle core, and a copy of its model
    #[arg(long, default_value = "1", value_name = "N")]
    embedding_workers: NonZeroU8,
}

/// What a model is used for.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum Purpose {
    Embedding,
    Rerank,
}

impl Purpose {
    fn name(self) -> &'static str {
        match self {
            Self::Embedding => "embedding",
            Self::Rerank => "rerank",
        }
    }

    /// The flag or setting that names the model.
    pub(crate) fn setting(self) -> String {
        format!("{}-model", self.name())
    }

    fn cannot_use(self, given: &Path) -> String {
        format!("cannot use --{} {}", self.setting(), given.display())
    }
}

impl Flags {
    /// Begins to load the embedding model, if there is one. Chats do not wait for that, or for the hub.
    pub(crate) fn start(&self) -> Option<Arc<EmbeddingQueue>> {
        Some(start(Purpose::Embedding, self.embedding_model.clone()?, self.embedding_workers))
    }

    /// The same for the reranker.
    pub(crate) fn start_reranker(&self) -> Option<Arc<RerankQueue>> {
        Some(start(Purpose::Rerank, self.rerank_model.clone()?, self.embedding_workers))
    }
}

fn start<Text: Serialize + Send + Sync + 'static>(
    purpose: Purpose,
    given: PathBuf,
    workers: NonZeroU8,
) -> Arc<EmbeddingQueue<Text>> {
    let (queue, jobs) = EmbeddingQueue::new(&name(&given), workers.into());
    let (loading, jobs) = (queue.clone(), Arc::new(Mutex::new(jobs)));
    tokio::spawn(async move {
        let first = keep_trying(purpose, &given, &loading.model).await;
        for _ in 1..workers.get() {
            tokio::spawn(work(first.another(), jobs.clone()));
        }
        work(first, jobs).await;
    });
    queue
}

async fn keep_trying(purpose: Purpose, given: &Path, model: &EmbeddingModel) -> Worker {
    let mut pause = Duration::from_secs(1);
    loop {
        let tried = try_model(purpose, given).await;
        model.set_loaded(tried.as_ref().ok().map(|worker| worker.summary));
        match tried {
            Ok(worker) => return worker,
            Err(error) => tracing::error!(retry_in = ?pause, "{error:#}"),
        }
        sleep(pause).await;
        pause = (pause * 2).min(LONGEST_PAUSE);
    }
}

/// A worker that has loaded the model.
async fn try_model(purpose: Purpose, given: &Path) -> Result<Worker> {
    // A runtime that shuts down waits for its own threads, and a download may take minutes.
    let ((send, fetched), wanted) = (oneshot::channel(), given.to_owned());
    thread::spawn(move || send.send(fetch(&wanted)));
    let started = async { Worker::start(purpose, fetched.await??).await };
    started.await.with_context(|| purpose.cannot_use(given))
}

/// Tries the model, and returns a name for it that means the same files on any server, at any later time.
pub(crate) async fn pin(purpose: Purpose, given: &Path) -> Result<String> {
    let folder = try_model(purpose, given).await?.folder;
    if folder == given {
        return Ok(std::path::absolute(given)?.display().to_string());
    }
    // The hub's cache names each folder after its commit.
    let (given, commit) = (given.to_string_lossy(), folder.file_name().unwrap_or_default());
    Ok(format!("{}@{}", without_revision(&given), commit.display()))
}

fn fetch(given: &Path) -> Result<PathBuf> {
    Ok(hub::folder(given, embedding::is_needed, &hub::Settings::from_env())?)
}

/// The name of the folder, or `OWNER/NAME` for a repository.
fn name(given: &Path) -> String {
    let path = std::path::absolute(given).unwrap_or_default();
    let of_folder =
        || without_revision(&path.file_name().unwrap_or_default().to_string_lossy()).into();
    hub::repository(given).unwrap_or_else(of_folder)
}

fn without_revision(name: &str) -> &str {
    name.split('@').next().unwrap_or_default()
}

async fn work<Text: Serialize>(
    mut worker: Worker,
    jobs: Arc<Mutex<mpsc::Receiver<EmbeddingJob<Text>>>>,
) {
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
            Err(error) => tracing::error!("cannot embed or rerank a text: {error:#}"),
        }
    }
}
