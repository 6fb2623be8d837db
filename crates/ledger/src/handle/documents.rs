//! The chat page's documents.

use bytes::Bytes;
use protocol::documents::{DocumentChange, LEDGER_VERSION, PART_BYTES, TextDigest};
use protocol::page::PageRefusal;
use protocol::serving::Refusal;

use super::Ledger;
use crate::Role;
use crate::command::Command;

impl Ledger {
    /// Adds or removes a document, if the operator's key is in force when the change is applied.
    pub async fn change_document(
        &self,
        change: DocumentChange,
    ) -> Result<Result<(), PageRefusal>, Refusal> {
        if self.version() < LEDGER_VERSION || (change.document.is_some() && !self.can_add_to_page())
        {
            return Ok(Err(PageRefusal::NotUpgraded));
        }
        self.commit_page(Command::ChangeDocument(change)).await
    }

    /// Whether every server would serve the page's documents and terms. A gateway of release 0.3 would
    /// answer patrons without them.
    pub(super) fn can_add_to_page(&self) -> bool {
        self.version() >= LEDGER_VERSION && (self.role() == Role::Directory || self.has_summaries())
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
