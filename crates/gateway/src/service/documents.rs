//! Reads and changes the chat page's documents.

use bytes::Bytes;
use protocol::CallerId;
use protocol::documents::{Document, DocumentChange, PART_BYTES};
use protocol::page::PageRefusal;
use protocol::serving::{FromGateway, Refusal};

use super::Service;
use crate::upstream::Upstream;

impl Service {
    /// Has the ledger add or replace a document, or with `None`, remove one.
    pub(crate) async fn change_document(
        &self,
        operator: CallerId,
        name: &str,
        document: Option<Document>,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        let request = |request_id, id| FromGateway::ChangeDocument {
            request_id,
            change: DocumentChange { id, name: name.into(), document: document.clone() },
        };
        self.change(operator, request).await
    }

    /// The text of a document that was announced. Any cell may have it, and the directory has it first.
    pub(crate) async fn read_document(&self, listed: &Document) -> Result<String, Refusal> {
        let directory = self.cells().map(|cells| cells.directory.clone());
        for cluster in directory.into_iter().chain(self.clusters()) {
            if cluster.anchors_serving() > 0
                && let Some(text) = read_from(&cluster, listed).await
            {
                return Ok(text);
            }
        }
        Err(Refusal::Unavailable)
    }
}

async fn read_from(
    cluster: &Upstream,
    &Document { digest, bytes, .. }: &Document,
) -> Option<String> {
    let mut text = Vec::new();
    for part in 0..bytes.div_ceil(PART_BYTES) {
        let request = |request_id| FromGateway::ReadDocument { request_id, digest, part };
        text.extend_from_slice(&cluster.ask::<Bytes>(request).await.ok()?);
    }
    String::from_utf8(text).ok().filter(|text| Document::new(text).digest == digest)
}
