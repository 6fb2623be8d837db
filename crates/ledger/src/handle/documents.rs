//! The chat page's documents.

use bytes::Bytes;
use protocol::documents::{DocumentChange, PART_BYTES, TextDigest};
use protocol::page::PageRefusal;
use protocol::serving::Refusal;

use super::Ledger;
use crate::command::Command;

impl Ledger {
    /// Adds or removes a document, if the operator's key is in force when the change is applied.
    pub async fn change_document(
        &self,
        change: DocumentChange,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        self.commit_page(Command::ChangeDocument(change)).await
    }

    /// A part of a document's text. It is not verified here, since its reader checks the whole by its digest.
    pub async fn document_part(&self, digest: TextDigest, part: usize) -> Result<Bytes, Refusal> {
        let find = || {
            let page = self.local.page.borrow().clone();
            let (_, document) = page.documents.iter().find(|(_, it)| it.digest == digest)?;
            let mut parts = document.text.as_deref()?.as_bytes().chunks(PART_BYTES);
            parts.nth(part).map(Bytes::copy_from_slice)
        };
        match find() {
            Some(part) => Ok(part),
            None => self.catch_up().await.and_then(|_| find().ok_or(Refusal::Erased)),
        }
    }
}
