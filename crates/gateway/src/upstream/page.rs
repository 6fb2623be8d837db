//! A gateway's copy of the chat page's settings, which all its requests share.

use protocol::integrity::Checked;
use protocol::page::Page;

/// The chat page's settings, as an anchor sent them. They can take over 200 KiB and a caller needs
/// no key to read them, so such a caller's request neither copies nor verifies the whole.
#[derive(Default)]
pub(crate) struct KnownPage {
    pub(crate) settings: Checked<Page>,
    /// A second copy with its own checksum, since this is the part that changes replies.
    system_prompt: Checked<String>,
    /// A digest of the terms of use, unless there are none.
    pub(crate) terms_version: Option<String>,
}

impl KnownPage {
    pub(super) fn new(page: Page) -> Self {
        let system_prompt = Checked::new(page.system_prompt.clone());
        let digest = u64::from_le_bytes(protocol::digest("draftmesh terms", &page.terms));
        let terms_version = (!page.terms.is_empty()).then(|| format!("{digest:016x}"));
        Self { settings: Checked::new(page), system_prompt, terms_version }
    }

    /// The operator's system prompt. Stops this node if it has gone bad.
    pub(crate) fn system_prompt(&self) -> &str {
        self.system_prompt.verified()
    }
}

#[cfg(test)]
mod tests;
