//! The settings that decide a reply, besides the model and the request. A cluster records them in its
//! ledger, so that no reply depends on which machine was asked.

use std::collections::BTreeMap;

use crate::{PromptVersion, Reasoning, ReplyFormat};

/// The longest reply to a chat that sets no limit of its own, unless another limit is recorded.
pub const DEFAULT_MAX_TOKENS: u32 = 1024;
/// The same for a reply that may begin with reasoning. See journal/thinking-limit.md.
pub const THINKING_MAX_TOKENS: u32 = 8192;

const PROMPT_VERSION: &str = "prompt-version";
const MAX_TOKENS: &str = "default-max-tokens";
const THINKING_TOKENS: &str = "thinking-max-tokens";

/// Settings as the ledger keeps them: each has the name of the flag that gives it to `draftmesh generate`,
/// and its value as text. The ledger never interprets them, so a release can add one with no new ledger
/// version. A setting that is absent means what release 0.3.0 did.
pub type SettingValues = BTreeMap<String, String>;

/// The settings that apply as a chat becomes a [`Request`](crate::Request). The ledger stores each
/// request, so these may change while replies are running. The default is what this release prefers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestSettings {
    /// How the prompt is made.
    pub prompt_version: PromptVersion,
    /// The longest reply to a chat that sets no limit of its own.
    pub default_max_tokens: u32,
    /// The same if the reply may begin with reasoning.
    pub thinking_max_tokens: u32,
}

impl Default for RequestSettings {
    fn default() -> Self {
        Self {
            prompt_version: PromptVersion::default(),
            default_max_tokens: DEFAULT_MAX_TOKENS,
            thinking_max_tokens: THINKING_MAX_TOKENS,
        }
    }
}

impl RequestSettings {
    /// Reads a cluster's record. Returns `None` if only a later release could follow it.
    pub fn read(values: &SettingValues) -> Option<Self> {
        let mut settings = Self {
            prompt_version: PromptVersion::V1,
            default_max_tokens: DEFAULT_MAX_TOKENS,
            thinking_max_tokens: DEFAULT_MAX_TOKENS,
        };
        for (name, value) in values {
            match name.as_str() {
                PROMPT_VERSION => settings.prompt_version = value.parse().ok()?,
                MAX_TOKENS => settings.default_max_tokens = value.parse().ok()?,
                THINKING_TOKENS => settings.thinking_max_tokens = value.parse().ok()?,
                _ => return None,
            }
        }
        Some(settings)
    }

    /// What [`Self::read`] reads.
    pub fn values(self) -> SettingValues {
        SettingValues::from([
            (PROMPT_VERSION.into(), self.prompt_version.to_string()),
            (MAX_TOKENS.into(), self.default_max_tokens.to_string()),
            (THINKING_TOKENS.into(), self.thinking_max_tokens.to_string()),
        ])
    }

    /// The longest reply in this `format`, for a chat that sets no limit of its own.
    pub fn default_limit(self, format: &ReplyFormat) -> u32 {
        let may_think = format.reasoning != Reasoning::None;
        if may_think { self.thinking_max_tokens } else { self.default_max_tokens }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn absent_settings_mean_those_of_release_0_3_0() {
        let earlier = RequestSettings {
            prompt_version: PromptVersion::V1,
            default_max_tokens: 1024,
            thinking_max_tokens: 1024,
        };
        assert_eq!(RequestSettings::read(&SettingValues::new()), Some(earlier));
    }

    #[test]
    fn a_record_is_read_whole_or_not_at_all() {
        let settings = RequestSettings { default_max_tokens: 7, ..RequestSettings::default() };
        assert_eq!(RequestSettings::read(&settings.values()), Some(settings));
        for (name, value) in [(PROMPT_VERSION, "99"), (PROMPT_VERSION, "0"), ("unknown", "1")] {
            assert_eq!(RequestSettings::read(&[(name.into(), value.into())].into()), None);
        }
    }
}
