//! The tools that a chat offers.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

/// A function that the model may call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tool {
    /// The function's name. It holds no character that JSON would escape.
    pub name: String,
    /// What it is for.
    pub description: String,
    /// The JSON schema of its arguments.
    pub parameters: String,
}

/// The tools of a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tools {
    /// Shown to the model.
    pub offered: Vec<Tool>,
    /// Whether one must be called.
    pub choice: ToolChoice,
    /// Whether a reply may hold several calls.
    pub parallel: bool,
    /// The names of the tools whose schemas must be enforced in full, or else refused. This changes no
    /// reply that is served, so it is no part of a chat's own encoding, by whose digest a stored reply is
    /// found again. It reaches an anchor through [`with_strict_tools`](crate::with_strict_tools).
    #[serde(skip)]
    pub strict: Vec<String>,
}

/// Whether a reply must call a tool.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToolChoice {
    /// The model decides.
    #[default]
    Auto,
    /// The model must call at least one tool.
    Required,
    /// It must call this one, once.
    Named(String),
}

impl Tools {
    /// Whether every keyword of this tool's schema must be enforced.
    pub fn is_strict(&self, tool: &Tool) -> bool {
        self.strict.contains(&tool.name)
    }
}

impl Tool {
    /// The tool as JSON, in the form that OpenAI's API and chat templates use.
    pub fn to_json(&self) -> Value {
        let parameters: Value = serde_json::from_str(&self.parameters).unwrap_or_default();
        let mut function = json!({"name": self.name});
        if !self.description.is_empty() {
            function["description"] = self.description.as_str().into();
        }
        function["parameters"] = parameters;
        json!({"type": "function", "function": function})
    }
}
