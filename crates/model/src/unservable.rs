//! The error for a chat that cannot be answered.

/// Why a chat cannot be answered as it stands.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {message}")]
pub struct Unservable {
    /// The field of the request that is at fault.
    pub field: &'static str,
    /// What is wrong with it, and what would do instead.
    pub message: String,
    /// The fault is that the model's context is too short.
    pub exceeds_context: bool,
    /// The fault is this machine's, so the same chat may be served elsewhere or later.
    pub is_temporary: bool,
    /// The only fault is that the chat had to be [quick](crate::PromptOptions::must_be_quick), and is not.
    pub is_slow: bool,
}

impl Unservable {
    /// A fault of the request itself, which any anchor would find.
    pub fn new(field: &'static str, message: impl Into<String>) -> Self {
        let message = message.into();
        Self { field, message, exceeds_context: false, is_temporary: false, is_slow: false }
    }
}
