//! What decides a prompt, besides its messages.

use crate::{PromptVersion, Tool};

/// What a chat template is told besides the messages.
#[derive(Clone, Copy, Debug, Default)]
pub struct PromptOptions<'a> {
    /// What the model may call.
    pub tools: &'a [Tool],
    /// The reply will be constrained to be a tool call.
    pub must_call: bool,
    /// An answer that is not a tool call will be constrained to a JSON schema.
    pub json: bool,
    /// How hard a thinking model should think, in OpenAI's words. `none` turns thinking off.
    pub reasoning_effort: Option<&'a str>,
    /// More variables for the template, as a JSON object. They replace any that the effort sets.
    pub arguments: Option<&'a str>,
    /// For a template that tells the model what day it is.
    pub date: PromptDate,
    /// Give up, with [`Unservable::is_slow`](crate::Unservable::is_slow), as soon as the template costs more than an ordinary one.
    pub must_be_quick: bool,
    /// The rules by which the prompt is made.
    pub version: PromptVersion,
    /// The prompt ends inside the last message, which is the assistant's, so that the reply continues it.
    pub continues: bool,
}

impl PromptOptions<'_> {
    /// Whether the chat is one of the fixed ones in a [`model_id`](crate::model_id), and no caller's.
    pub fn is_sample(&self) -> bool {
        self.version == PromptVersion::V0
    }
}

/// The day on which a prompt is rendered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PromptDate(pub jiff::civil::Date);

impl PromptDate {
    /// Today, in this machine's time zone.
    pub fn today() -> Self {
        Self(jiff::ZonedDateTime::now().date())
    }
}

/// A fixed day, for prompts that must always be the same, such as those of a model's id.
impl Default for PromptDate {
    fn default() -> Self {
        Self(jiff::civil::date(2025, 1, 1))
    }
}
