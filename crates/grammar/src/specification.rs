//! All that a reply's grammar is written from, in the form in which a worker is sent it.

use model::{Chat, PromptVersion, ReplyFormat, Tool, Tools};
use serde::{Deserialize, Serialize};

/// A request's schemas, still as the caller's text, and how the model spells its reply.
#[derive(Clone, Serialize, Deserialize)]
pub struct Specification {
    pub(super) json_schema: Option<String>,
    tools: Tools,
    /// The encoding of [`Tools`] leaves out which of them are strict.
    strict: Vec<String>,
    pub(super) format: ReplyFormat,
    /// Anchors of two releases must write one grammar for a request, so new rules come with a new version.
    pub(super) version: PromptVersion,
}

impl Specification {
    pub(super) fn new(chat: &Chat, format: &ReplyFormat) -> Self {
        let Tools { offered, choice, parallel, strict } = &chat.tools;
        let undescribed = |Tool { name, parameters, .. }: &Tool| Tool {
            name: name.clone(),
            description: String::new(),
            parameters: parameters.clone(),
        };
        let tools = Tools {
            offered: offered.iter().map(undescribed).collect(),
            choice: choice.clone(),
            parallel: *parallel,
            strict: Vec::new(),
        };
        let (json_schema, strict) = (chat.json_schema.clone(), strict.clone());
        Self {
            json_schema,
            tools,
            strict,
            format: format.clone(),
            version: chat.settings.prompt_version,
        }
    }

    pub(super) fn tools(&self) -> Tools {
        Tools { strict: self.strict.clone(), ..self.tools.clone() }
    }
}
