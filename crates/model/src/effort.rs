//! How hard a thinking model is asked to think.

use serde::Deserialize;
use serde_json::Value;

use crate::{Chat, PromptVersion};

/// OpenAI's words for it, from the least to the most.
pub const EFFORTS: [&str; 7] = ["none", "minimal", "low", "medium", "high", "xhigh", "max"];

/// The variables of a chat template that say the same.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Variables {
    reasoning_effort: Value,
    enable_thinking: Value,
}

impl Chat {
    /// The one effort that the chat asks for. The variables that it gives the template override its own field.
    pub(crate) fn effort(&self) -> Option<&str> {
        let own = self.reasoning_effort.as_deref();
        let arguments = self.template_arguments.as_deref();
        let Some(json) = arguments.filter(|_| self.settings.prompt_version >= PromptVersion::V3)
        else {
            return own;
        };
        let Variables { reasoning_effort, enable_thinking } =
            serde_json::from_str(json).unwrap_or_default();
        match enable_thinking.as_bool() {
            // A word that only the template knows reaches it as a variable.
            _ if !reasoning_effort.is_null() => {
                EFFORTS.into_iter().find(|it| reasoning_effort == *it)
            }
            Some(true) => own.filter(|effort| *effort != "none"),
            Some(false) => own.and(Some("none")),
            None => own,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_templates_variables_override_the_requests_effort() {
        for (own, variables, expected) in [
            (Some("none"), r#"{"enable_thinking": true}"#, None),
            (Some("low"), r#"{"enable_thinking": true}"#, Some("low")),
            (Some("high"), r#"{"enable_thinking": false}"#, Some("none")),
            (Some("none"), r#"{"reasoning_effort": "high"}"#, Some("high")),
            (Some("none"), r#"{"reasoning_effort": 3}"#, None),
            (Some("none"), r#"{"other": true}"#, Some("none")),
            (None, r#"{"enable_thinking": false}"#, None),
        ] {
            let (reasoning_effort, template_arguments) =
                (own.map(String::from), Some(variables.into()));
            let mut chat = Chat { reasoning_effort, template_arguments, ..Chat::new(Vec::new()) };
            assert_eq!(chat.effort(), expected, "{variables}");
            chat.settings.prompt_version = PromptVersion::V2;
            assert_eq!(chat.effort(), own);
        }
    }
}
