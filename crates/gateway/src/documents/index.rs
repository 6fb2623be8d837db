//! Keeps this gateway's index of the documents in step with the list that the anchors announce.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, stream};
use protocol::AccountId;
use protocol::documents::Documents;
use retrieval::{Document, Index, Passage};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use crate::embedding_queue::EmbeddingQueue;
use crate::http::error::ApiError;
use crate::service::Service;

/// How often the list is looked at while no question needs the index.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long a question waits for the index. The chat page then asks again.
const WAIT: Duration = Duration::from_secs(4);
/// How many documents are fetched and split at once.
const AT_ONCE: usize = 2;
/// A document that serving anchors have failed to give for this long is left out until they do, so that it
/// does not keep the others from being used.
const PATIENCE: Duration = Duration::from_secs(3);
/// A passage that fails to be embedded this often, while the model works, is found only by its words.
const EMBEDDING_TRIES: usize = 2;

/// The latest index, which one task builds for all requests.
pub(crate) struct DocumentIndex {
    pub(super) service: Arc<Service>,
    pub(super) embeddings: Option<Arc<EmbeddingQueue>>,
    built: watch::Sender<Built>,
    /// How many builds have begun.
    begun: AtomicU64,
    wanted: Notify,
}

#[derive(Clone, Default)]
struct Built {
    /// Which build this was, from 1.
    number: u64,
    list: Documents,
    index: Arc<Index>,
    /// The documents that the index has, by name.
    read: Arc<BTreeMap<String, Arc<Document>>>,
}

/// What is wrong with a document.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    /// Release 0.4.0 read its file, and may have misread it.
    Outdated,
    /// This gateway cannot get its text, and answers without it.
    Unread,
}

/// How far the reading of a listed document has come.
enum Reading {
    Done(Arc<Document>),
    FailingSince(Instant),
}

impl DocumentIndex {
    pub(crate) fn new(service: Arc<Service>, embeddings: Option<Arc<EmbeddingQueue>>) -> Self {
        let (built, begun, wanted) = Default::default();
        Self { service, embeddings, built, begun, wanted }
    }

    /// An index of `list`, or of a list that has replaced it since the call.
    pub(super) async fn index_of(&self, list: &Documents) -> Result<Arc<Index>, ApiError> {
        Ok(self.built_of(list).await?.index)
    }

    /// The faults of the documents in `list`, by name.
    pub(crate) async fn faults_of(
        &self,
        list: &Documents,
    ) -> Result<BTreeMap<String, Fault>, ApiError> {
        let Built { list, read, .. } = self.built_of(list).await?;
        let fault = |name: &String| match read.get(name) {
            Some(document) => document.is_outdated().then_some(Fault::Outdated),
            None => Some(Fault::Unread),
        };
        Ok(list.iter().filter_map(|(name, _)| Some((name.clone(), fault(name)?))).collect())
    }

    async fn built_of(&self, list: &Documents) -> Result<Built, ApiError> {
        let (begun, mut built) = (self.begun.load(Ordering::SeqCst), self.built.subscribe());
        if built.borrow().list != *list {
            self.wanted.notify_one();
        }
        let current = built.wait_for(|it| it.list == *list || it.number > begun);
        let current = timeout(WAIT, current).await.ok().and_then(Result::ok);
        let late =
            || ApiError::unreachable("this gateway is still reading the library's documents");
        current.map(|it| it.clone()).ok_or_else(late)
    }

    /// Whether questions are searched for by their embeddings too.
    pub(crate) fn has_vectors_of(&self, list: &Documents) -> bool {
        let built = self.built.borrow();
        built.list == *list && built.index.has_vectors()
    }
}

/// Never returns.
pub(crate) async fn keep_current(index: Arc<DocumentIndex>) {
    join(follow_list(&index), embed_passages(&index)).await;
}

async fn follow_list(DocumentIndex { service, built, begun, wanted, .. }: &DocumentIndex) {
    let mut readings = BTreeMap::new();
    loop {
        timeout(CHECK_EVERY, wanted.notified()).await.ok();
        let number = begun.fetch_add(1, Ordering::SeqCst) + 1;
        let list = service.known_page().settings.documents.clone();
        let last = built.borrow().clone();
        let Some(read) = read_all(service, &list, &mut readings).await else {
            if service.known_page().settings.documents != list {
                wanted.notify_one();
            }
            continue;
        };
        if last.list == list && last.read.len() == read.len() {
            built.send_modify(|it| it.number = number);
            continue;
        }
        for (name, _) in list.iter().filter(|(name, _)| !read.contains_key(*name)) {
            tracing::warn!(name, "cannot read a document, so patrons are answered without it");
        }
        let documents = read.values().cloned().collect();
        if let Ok(index) = spawn_blocking(|| Arc::new(Index::new(documents))).await {
            built.send_replace(Built { number, list, index, read: read.into() });
        }
    }
}

/// Fetches and splits the documents that have not been read. `None` while one is still worth waiting for.
async fn read_all(
    service: &Service,
    list: &Documents,
    readings: &mut BTreeMap<String, (protocol::documents::Document, Reading)>,
) -> Option<BTreeMap<String, Arc<Document>>> {
    readings.retain(|name, (listed, _)| list.get(name) == Some(listed));
    let new =
        list.iter().filter(|(name, _)| !matches!(readings.get(*name), Some((_, Reading::Done(_)))));
    let new = Vec::from_iter(new.map(|(name, listed)| (name.clone(), listed.clone())));
    let fetch = |(name, listed): (String, _)| async move {
        let (text, own_name) = (service.read_document(&listed).await, name.clone());
        let split = move || Some(Arc::new(Document::new(&own_name, &text.ok()?)));
        (name, listed, spawn_blocking(split).await.ok().flatten())
    };
    let mut fetched = stream::iter(new).map(fetch).buffer_unordered(AT_ONCE);
    while let Some((name, listed, document)) = fetched.next().await {
        match document {
            Some(document) => _ = readings.insert(name, (listed, Reading::Done(document))),
            // In an outage every read fails, which says nothing of the document.
            None if service.anchors_serving() == 0 => {
                readings.retain(|_, (_, reading)| matches!(reading, Reading::Done(_)));
                return None;
            }
            None => {
                _ = readings.entry(name).or_insert((listed, Reading::FailingSince(Instant::now())))
            }
        }
    }
    let mut read = BTreeMap::new();
    for (name, (_, reading)) in readings {
        match reading {
            Reading::Done(document) => _ = read.insert(name.clone(), document.clone()),
            Reading::FailingSince(first) if first.elapsed() < PATIENCE => return None,
            Reading::FailingSince(_) => {}
        }
    }
    Some(read)
}

/// Embeds one document after another. It takes its turns as one more account, so it holds up no key.
async fn embed_passages(index: &DocumentIndex) {
    let Some(queue) = &index.embeddings else { return };
    let mut built = index.built.subscribe();
    let next = |it: &Built| it.index.documents().iter().find(|it| !it.has_vectors()).cloned();
    while let Ok(Some(document)) = built.wait_for(|it| next(it).is_some()).await.map(|it| next(&it))
    {
        let texts = Vec::from_iter(document.passages().iter().map(|it| it.text.clone()));
        let mut vectors = Vec::with_capacity(texts.len());
        while queue.model.ready().await.is_err() {
            sleep(CHECK_EVERY).await;
        }
        let embeddings = queue.embed(AccountId::default(), texts).collect::<Vec<_>>().await;
        for (embedding, passage) in embeddings.into_iter().zip(document.passages()) {
            vectors.push(match embedding {
                Some(embedding) => embedding.vector,
                None => embed_again(queue, passage).await,
            });
        }
        document.set_vectors(vectors);
    }
}

/// Empty if the passage is at fault, and not the model.
async fn embed_again(queue: &EmbeddingQueue, passage: &Passage) -> Vec<f32> {
    let embed =
        async |text: &str| queue.embed(AccountId::default(), [text.to_owned()]).next().await?;
    for _ in 0..EMBEDDING_TRIES {
        while embed("library").await.is_none() {
            sleep(CHECK_EVERY).await;
        }
        if let Some(embedding) = embed(&passage.text).await {
            return embedding.vector;
        }
    }
    tracing::warn!(
        name = passage.document,
        "cannot embed a passage, so only its words are searched"
    );
    Vec::new()
}
