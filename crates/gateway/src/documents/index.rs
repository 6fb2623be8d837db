//! Keeps this gateway's index of the documents in step with the list that the anchors announce.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::future::join;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::AccountId;
use protocol::documents::Documents;
use protocol::serving::Refusal;
use retrieval::{Document, Index};
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::embedding_queue::EmbeddingQueue;
use crate::http::error::ApiError;
use crate::service::Service;

/// How often the list is looked at while no question needs the index.
const CHECK_EVERY: Duration = Duration::from_secs(1);
/// How long a question waits for the index. The chat page then asks again.
const WAIT: Duration = Duration::from_secs(4);
/// How many documents are fetched and split at once.
const AT_ONCE: usize = 2;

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
}

impl DocumentIndex {
    pub(crate) fn new(service: Arc<Service>, embeddings: Option<Arc<EmbeddingQueue>>) -> Self {
        let (built, begun, wanted) = Default::default();
        Self { service, embeddings, built, begun, wanted }
    }

    /// An index of `list`, or of a list that has replaced it since the call.
    pub(super) async fn index_of(&self, list: &Documents) -> Result<Arc<Index>, ApiError> {
        let (begun, mut built) = (self.begun.load(Ordering::SeqCst), self.built.subscribe());
        if built.borrow().list != *list {
            self.wanted.notify_one();
        }
        let current = built.wait_for(|it| it.list == *list || it.number > begun);
        let current = timeout(WAIT, current).await.ok().and_then(Result::ok);
        let late =
            || ApiError::unreachable("this gateway is still reading the library's documents");
        current.map(|it| it.index.clone()).ok_or_else(late)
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
    // Whatever a failed build has fetched is kept for the next.
    let mut read = BTreeMap::new();
    loop {
        timeout(CHECK_EVERY, wanted.notified()).await.ok();
        let number = begun.fetch_add(1, Ordering::SeqCst) + 1;
        let list = service.known_page().settings.documents.clone();
        if built.borrow().list == list {
            built.send_modify(|it| it.number = number);
        } else if let Ok(index) = build(service, &list, &mut read).await {
            built.send_replace(Built { number, list, index });
        } else if service.known_page().settings.documents != list {
            wanted.notify_one();
        }
    }
}

/// Fetches and splits only the documents that have not been `read`.
async fn build(
    service: &Service,
    list: &Documents,
    read: &mut BTreeMap<String, (protocol::documents::Document, Arc<Document>)>,
) -> Result<Arc<Index>, Refusal> {
    read.retain(|name, (listed, _)| list.get(name) == Some(listed));
    let new = list.iter().filter(|(name, _)| !read.contains_key(*name));
    let new = Vec::from_iter(new.map(|(name, listed)| (name.clone(), listed.clone())));
    let fetch = |(name, listed): (String, _)| async move {
        let text = service.read_document(&listed).await?;
        let split = move || (Arc::new(Document::new(&name, &text)), name);
        let (document, name) = spawn_blocking(split).await.or(Err(Refusal::Unavailable))?;
        Ok::<_, Refusal>((name, (listed, document)))
    };
    let mut fetched = stream::iter(new).map(fetch).buffer_unordered(AT_ONCE);
    while let Some((name, document)) = fetched.try_next().await? {
        read.insert(name, document);
    }
    let documents = read.values().map(|(_, document)| document.clone()).collect();
    spawn_blocking(|| Arc::new(Index::new(documents))).await.or(Err(Refusal::Unavailable))
}

/// Embeds one document after another. It takes its turns as one more account, so it holds up no key.
async fn embed_passages(index: &DocumentIndex) {
    let Some(queue) = &index.embeddings else { return };
    let mut built = index.built.subscribe();
    let next = |it: &Built| it.index.documents().iter().find(|it| !it.has_vectors()).cloned();
    while let Ok(Some(document)) = built.wait_for(|it| next(it).is_some()).await.map(|it| next(&it))
    {
        let embed = async {
            queue.model.ready().await.ok()?;
            let texts = Vec::from_iter(document.passages().iter().map(|it| it.text.clone()));
            let vectors = queue.embed(AccountId::default(), texts);
            vectors.map(|it| it.map(|it| it.vector).ok_or(())).try_collect().await.ok()
        };
        match embed.await {
            Some(vectors) => document.set_vectors(vectors),
            None => sleep(CHECK_EVERY).await,
        }
    }
}
