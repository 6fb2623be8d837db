//! What a model's tokens mean, and what writes grammars in them. The two traits are together, since each
//! names the other.

use crate::{Chat, Grammar, ReplyFormat, Token, Tools, TrialError, Unservable};

/// What a model's tokens mean. This is all that a sampler, and so a peer, needs of a tokenizer.
pub trait Vocabulary: Send + Sync {
    /// The bytes of one token, which may end inside a UTF-8 character. Control tokens have none,
    /// apart from the [`REPLY_MARKERS`](crate::REPLY_MARKERS).
    fn bytes(&self, token: Token) -> &[u8];

    /// The token with which the model ends a reply.
    fn end_of_reply(&self) -> Token;

    /// Every token is below this.
    fn vocabulary_size(&self) -> u32;

    /// What writes and follows grammars for this vocabulary.
    fn grammars(&self) -> &dyn Grammars;
}

/// Writes, tries and follows the grammars of one vocabulary, which is the one that its methods are given.
pub trait Grammars: Send + Sync {
    /// Refuses schemas that are too long, or are not JSON objects. This must come before anything else
    /// parses them, since parsed JSON can take over a hundred times the memory of its text.
    fn check_readable(&self, json_schema: Option<&str>, tools: &Tools) -> Result<(), Unservable>;

    /// Writes and tries the grammar of a reply to `chat`. See [`Request::try_grammar`](crate::Request::try_grammar).
    fn for_reply(
        &self,
        chat: &Chat,
        format: &ReplyFormat,
        account: u64,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Result<String, TrialError>;

    /// The same grammar, if it has already passed a trial in this cache `scope`. This does not block.
    fn known(
        &self,
        chat: &Chat,
        format: &ReplyFormat,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Option<String>;

    /// The grammar of a reply that has no tools, and whose answer follows this rule, if it passes a trial.
    fn for_answer(
        &self,
        rule: &str,
        format: &ReplyFormat,
        vocabulary: &dyn Vocabulary,
    ) -> Option<String>;

    /// A grammar at the start of a reply. It is not compiled until a mask is first needed.
    fn follow(&self, source: &str, vocabulary: &dyn Vocabulary) -> Box<dyn Grammar>;
}
