//! What the operator makes of the chat page: its name, logo, greeting, languages and system prompt.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{Chat, Message, Role};

use crate::ApiError;

/// Texts by language tag. The empty tag is for every other language.
pub type Translated = BTreeMap<String, String>;

/// The operator's settings for the chat page. Every gateway should have the same.
#[derive(Clone, Debug)]
pub struct Assistant {
    /// The page's title.
    pub name: Translated,
    /// What an empty chat shows.
    pub greeting: Translated,
    /// Shown beside the name.
    pub logo: Option<Logo>,
    /// Opens every patron's chat.
    pub system_prompt: Option<String>,
    /// The page erases a chat that has been left alone for this long.
    pub erase_after: Duration,
    /// The page's texts in further languages, or changes to the built-in ones.
    pub languages: BTreeMap<String, BTreeMap<String, String>>,
}

/// An image.
#[derive(Clone, Debug)]
pub struct Logo {
    /// Its media type.
    pub content_type: &'static str,
    /// Its file.
    pub bytes: Vec<u8>,
}

impl Default for Assistant {
    fn default() -> Self {
        let (name, greeting, logo, system_prompt, languages) = Default::default();
        Self {
            name,
            greeting,
            logo,
            system_prompt,
            erase_after: Duration::from_secs(300),
            languages,
        }
    }
}

impl Assistant {
    /// Puts the operator's system prompt, if there is one, before `chat`, which may then have no
    /// other.
    pub(crate) fn introduce(&self, chat: &mut Chat) -> Result<(), ApiError> {
        let Some(prompt) = &self.system_prompt else { return Ok(()) };
        // A chat template writes the tools' descriptions into the system message.
        let has_system_text = chat.messages.iter().any(|message| message.role == Role::System)
            || !chat.tools.offered.is_empty();
        if has_system_text || chat.raw {
            let message =
                "the operator sets the system prompt; send no system message, and no tools";
            return Err(ApiError::invalid("messages", message));
        }
        chat.messages.insert(0, Message::new(Role::System, prompt.clone()));
        Ok(())
    }
}
