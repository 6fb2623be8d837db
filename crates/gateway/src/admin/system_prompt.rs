//! Checks that the operator's system prompt leaves patrons room to chat.
//!
//! It is checked when it is saved, and again whenever it or the model has changed, since a later model
//! may have a shorter context.

use model::{Chat, Message, Role};
use protocol::AccountId;
use protocol::serving::{Refusal, Tokenized, TokenizerTask};

use crate::state::Gateway;

/// The tokens that a short question and a short reply need.
const LEAST_ROOM: usize = 128;

/// Why `prompt` does not fit the default model, if it does not. Fails if no anchor could count it.
pub(super) async fn misfit(gateway: &Gateway, prompt: &str) -> Result<Option<String>, Refusal> {
    if prompt.is_empty() {
        return Ok(None);
    }
    let chat = Chat::new(vec![Message::new(Role::System, prompt), Message::new(Role::User, "?")]);
    let task = TokenizerTask::Encode(Box::new(chat));
    let Tokenized { tokens, context_tokens, .. } =
        gateway.service.tokenize(AccountId::default(), None, task).await?;
    Ok((tokens.len() + LEAST_ROOM > context_tokens as usize).then(|| {
        format!(
            "The system prompt takes {} of the model's {context_tokens} tokens, which leaves patrons \
             no room to chat. Shorten it.",
            tokens.len()
        )
    }))
}

/// Remembers for which revision of the page, and which model, the monitor has a verdict.
#[derive(Default)]
pub(super) struct Watch {
    checked: Option<(u64, Option<String>)>,
}

impl Watch {
    pub(super) async fn check_if_changed(&mut self, gateway: &Gateway) {
        let page = gateway.service.known_page();
        let current = Some((page.settings.revision, gateway.service.known_model()));
        if self.checked != current
            && let Ok(misfit) = misfit(gateway, page.system_prompt()).await
        {
            gateway.monitor().prompt_misfit = misfit;
            self.checked = current;
        }
    }
}
