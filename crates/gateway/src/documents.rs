//! Gives the assistant the passages of the library's documents that fit a patron's question.
//!
//! Each gateway has an index of its own, which it builds from the texts in the ledger. Two gateways may therefore
//! choose different passages, but only the first choice counts, since the stream is recorded with its prompt.

mod index;
mod sources;

use std::time::Duration;

use futures::StreamExt;
use model::{Chat, PromptDate, PromptForm, Role};
use protocol::serving::OpenStream;
use retrieval::{Passage, Query};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

pub use self::index::Fault;
pub(crate) use self::index::{DocumentIndex, keep_current};
pub(crate) use self::sources::{Sources, fits};
use crate::http::error::ApiError;
use crate::upstream::KnownPage;

/// A question is searched for by its words alone if the embedding model is busy for longer than this.
const EMBEDDING_TIMEOUT: Duration = Duration::from_millis(300);

/// Adds passages and today's date to a request that asks the page's assistant a question, unless it has brought
/// some to reuse, or wants no search.
pub(crate) async fn ground(
    documents: &DocumentIndex,
    page: &KnownPage,
    wants_search: bool,
    request: &mut OpenStream,
) -> Result<(), ApiError> {
    if request.resuming || !asks_a_question(&request.chat) {
        request.grounding = None;
    } else if wants_search && request.grounding.is_none() && !page.settings.documents.is_empty() {
        let passages = search(documents, page, request).await?;
        request.grounding = Some(Sources::new(PromptDate::today().0, passages).grounding());
    }
    Ok(())
}

/// Only such a chat is given passages.
pub(crate) fn asks_a_question(chat: &Chat) -> bool {
    chat.form == PromptForm::Templated
        && chat.messages.last().is_some_and(|it| it.role == Role::User)
}

async fn search(
    documents: &DocumentIndex,
    page: &KnownPage,
    request: &OpenStream,
) -> Result<Vec<Passage>, ApiError> {
    let index = documents.index_of(&page.settings.documents).await?;
    let mut questions = request.chat.messages.iter().rev().filter(|it| it.role == Role::User);
    let mut next = || questions.next().map_or("", |it| &it.content);
    let mut query = Query::new(next(), next());
    if let Some(queue) = documents.embeddings.as_ref().filter(|_| index.has_vectors()) {
        let mut embeddings = queue.embed(request.account, vec![query.question.clone()]);
        let embedding = timeout(EMBEDDING_TIMEOUT, embeddings.next()).await;
        query.vector = embedding.ok().flatten().flatten().map(|it| it.vector);
    }
    // A token is about four bytes, so the passages take at most a quarter of the context.
    let room = documents.service.context_tokens(request.model.as_deref()) as usize;
    let choose = move || {
        let mut bytes = 0;
        let best = index.search(&query).into_iter().take(sources::MAX_PASSAGES);
        let fits = |passage: &&Passage| {
            bytes += passage.text.len();
            bytes <= room
        };
        best.take_while(fits).cloned().collect()
    };
    spawn_blocking(choose).await.map_err(|_| ApiError::unreachable("the gateway is stopping"))
}
