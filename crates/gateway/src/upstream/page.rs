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
}

impl KnownPage {
    pub(super) fn new(page: Page) -> Self {
        let system_prompt = Checked::new(page.system_prompt.clone());
        Self { settings: Checked::new(page), system_prompt }
    }

    /// The operator's system prompt. Stops this node if it has gone bad.
    pub(crate) fn system_prompt(&self) -> &str {
        self.system_prompt.verified()
    }
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;
    use std::sync::Arc;

    use protocol::integrity::is_damage;

    use super::*;
    use crate::upstream::fixtures::upstream;

    #[tokio::test]
    async fn requests_share_one_copy_of_the_page() {
        let shared = &upstream().shared;
        assert!(Arc::ptr_eq(&shared.page(), &shared.page()));
    }

    #[test]
    fn a_chat_verifies_the_system_prompt_and_not_the_logo() {
        let mut page = KnownPage::new(Page { system_prompt: "Be kind.".into(), ..Page::default() });
        page.settings.damage().logo = "altered".into();
        assert_eq!(page.system_prompt(), "Be kind.");
        page.system_prompt.damage().push('!');
        assert!(catch_unwind(|| page.system_prompt()).is_err_and(|payload| is_damage(&*payload)));
    }
}
