//! How a model spells tool calls.

use serde::{Deserialize, Serialize};

/// How a model spells calls: `open NAME middle ARGUMENTS (between NAME middle ARGUMENTS)* close`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallFormat {
    /// The text before the first call's name. It must not begin with white space.
    pub open: String,
    /// The text between a name and its arguments. It must begin with a character that cannot be in
    /// a name. If it is empty, the arguments must begin with a brace.
    pub middle: String,
    /// The text between two calls. `None` if the model makes only one call in a reply.
    pub between: Option<String>,
    /// Follows the last call's arguments.
    pub close: String,
    /// Set if the model may give each call an id.
    pub id: Option<CallId>,
    /// How it spells the arguments.
    pub arguments: Arguments,
}

/// How a model spells a call's arguments. The first two have the encoding of an `Option`, which earlier
/// releases have here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Arguments {
    /// As a JSON object.
    Json,
    /// Each between tags.
    Tagged(ParameterTags),
    /// As [Gemma 4](crate::gemma) does.
    Gemma,
}

/// How a model spells a call's id: `open ID close`. The id that the model writes is ignored, since
/// the server gives each call an id of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallId {
    /// Such as `[CALL_ID]`.
    pub open: String,
    /// May be empty.
    pub close: String,
    /// It comes just after the name. Otherwise it comes just after the arguments.
    pub follows_name: bool,
}

/// How a model spells one argument: `open KEY separator VALUE close`. For Qwen3-Coder that is
/// `<parameter=KEY>\nVALUE\n</parameter>\n`. A string has no quotes, and any other value is JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParameterTags {
    /// The text before the key.
    pub open: String,
    /// Comes between the key and the value.
    pub separator: String,
    /// The text that ends the value. It contains a line break.
    pub close: String,
    /// The tools' parameters that are strings. They are listed here because only the schema can
    /// tell the number 12 from the text "12", and the gateway that parses the reply does not have
    /// the schema.
    pub texts: Vec<TextParameter>,
}

/// A parameter whose value is text, even if it looks like JSON.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextParameter {
    /// The function's name.
    pub tool: String,
    /// The parameter's name.
    pub key: String,
    /// The texts `null` and `None` stand for no value.
    pub is_nullable: bool,
}

impl CallId {
    /// The number of letters and digits in an id that a model writes.
    pub const LENGTH: usize = 9;
}

impl CallFormat {
    /// The format for a model whose template has none. It is the Hermes format, which more models
    /// have been trained on than any other.
    pub fn fallback() -> Self {
        let (open, close) = ("<tool_call>\n{\"name\": \"", "}\n</tool_call>");
        let (middle, between) = ("\", \"arguments\": ".into(), Some(format!("{close}\n{open}")));
        Self {
            open: open.into(),
            middle,
            between,
            close: close.into(),
            id: None,
            arguments: Arguments::Json,
        }
    }

    /// The first word or tag of `open`. Once the model has written it, the grammar allows only a
    /// valid call.
    pub fn trigger(&self) -> &str {
        let word = self.open.split_whitespace().next().unwrap_or_default();
        word.split_inclusive(['>', ']']).next().unwrap_or_default()
    }
}
