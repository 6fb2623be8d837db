//! The vocabulary, tokenizer and chat template that a GGUF file describes.
//!
//! A peer needs only the [`Vocabulary`], and a [`Translation`] if its target has another. An anchor also has a [`ChatTokenizer`].

mod alphabet;
mod chat_tokenizer;
#[cfg(test)]
mod damage_tests;
mod merges;
mod translation;
mod vocabulary;

pub use chat_tokenizer::{ChatTokenizer, read_template};
pub use translation::Translation;
pub use vocabulary::Vocabulary;

/// Why a model's tokenizer cannot be used. The messages name the flags of the command line.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file does not describe a tokenizer that is supported.
    #[error(transparent)]
    File(#[from] gguf::Error),
    /// It has no chat template, and none was given.
    #[error("it has no chat template; give one with --chat-template")]
    NoTemplate,
    /// Its chat template fails.
    #[error("the chat template cannot be used ({0}); give another with --chat-template")]
    Template(#[from] chat_template::Error),
}
