//! What requests and samplers need of constrained decoding. The crate `grammar` implements it, and only
//! the crates that make a [`Vocabulary`] depend on that one.

use std::sync::Arc;
use std::task::{Context, Poll};

use serde::{Deserialize, Serialize};

use crate::{Chat, ReplyFormat, Request, Token, Tools, Unservable, Vocabulary};

/// Writes, tries and follows the grammars of one vocabulary, which is the one that its methods are given.
pub trait Grammars: Send + Sync {
    /// Refuses schemas that are too long, or are not JSON objects. This must come before anything else
    /// parses them, since parsed JSON can take over a hundred times the memory of its text.
    fn check_readable(&self, json_schema: Option<&str>, tools: &Tools) -> Result<(), Unservable>;

    /// The reply's grammar, if it needs one. Writing it takes time in proportion to the schemas' size.
    fn for_reply(
        &self,
        json_schema: Option<&str>,
        tools: &Tools,
        format: &ReplyFormat,
    ) -> Result<Option<String>, Unservable>;

    /// The grammar of a reply that has no tools, and whose answer follows this rule.
    fn for_answer(&self, rule: &str, format: &ReplyFormat) -> String;

    /// Whether this grammar has passed a trial in this cache `scope`.
    fn has_passed(&self, source: &str, scope: u128, vocabulary: &dyn Vocabulary) -> bool;

    /// See [`Request::try_grammar`].
    fn try_grammar(
        &self,
        request: &mut Request,
        chat: &Chat,
        account: u64,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Result<(), TrialError>;

    /// A grammar at the start of a reply. It is not compiled until a mask is first needed.
    fn follow(&self, source: &str, vocabulary: &dyn Vocabulary) -> Box<dyn Grammar>;
}

/// A reply's place in its grammar. A *path* is a list of draft tokens that might follow the reply.
pub trait Grammar: Send + Sync {
    /// See [`Sampler::never_wait`](crate::Sampler::never_wait).
    fn never_wait(&mut self, account: u64, scope: u128);

    /// Lets the grammar fail if it proves costly or finds no worker. This is for a peer, which then
    /// drafts without it.
    fn make_optional(&self);

    /// Asks ahead for the masks after these paths. They are computed together, and in the
    /// background if this grammar has been told never to wait.
    fn prefetch(&self, paths: Vec<Vec<Token>>);

    /// The tokens that must follow the reply and then `path`, as far as they are known.
    fn forced(&self, path: &[Token]) -> Vec<Token>;

    /// Whether the grammar has proved too costly, and will give no more masks.
    fn has_failed(&self) -> bool;

    /// Ready once the mask for the reply's next token has arrived, or never will.
    fn poll_mask(&self, context: &Context) -> Poll<()>;

    /// What may follow the reply and then `path`. `None` if that is not known yet, or never will be.
    fn next(&self, path: &[Token]) -> Option<Arc<NextTokens>>;

    /// Adds tokens to the reply.
    fn consume(&mut self, tokens: &[Token]);
}

/// What may follow a text.
#[derive(Serialize, Deserialize)]
pub struct NextTokens {
    /// A bit for each token, of which at least one is set.
    pub mask: Vec<u32>,
    /// The tokens that must follow, because the grammar allows no others.
    pub forced: Vec<Token>,
}

impl NextTokens {
    fn allows(&self, token: Token) -> bool {
        self.mask.get(token.0 as usize / 32).is_some_and(|word| word >> (token.0 % 32) & 1 == 1)
    }

    /// The tokens that may come next, in order.
    pub fn allowed(&self) -> impl Iterator<Item = Token> {
        let words = (0..).zip(&self.mask).filter(|&(_, &word)| word != 0);
        let candidates = words.flat_map(|(word, _)| word * 32..(word + 1) * 32).map(Token);
        candidates.filter(|&token| self.allows(token))
    }
}

/// Why a grammar has not passed its trial.
#[derive(Debug)]
pub enum TrialError {
    /// It is unsupported or too costly.
    Refused(Unservable),
    /// It needs more time or memory than ordinary grammars, and other costly ones left it too little.
    Busy(Unservable),
    /// There was no worker process to try it. This says nothing about the grammar.
    Unavailable(Unservable),
}

impl From<TrialError> for Unservable {
    fn from(error: TrialError) -> Self {
        let (TrialError::Refused(it) | TrialError::Busy(it) | TrialError::Unavailable(it)) = error;
        it
    }
}

impl Request {
    /// False if the request has no grammar, or one that has passed a trial in this cache `scope`.
    pub fn needs_trial(&self, scope: u128, vocabulary: &dyn Vocabulary) -> bool {
        let source = self.processors.grammar.as_ref();
        source.is_some_and(|source| !vocabulary.grammars().has_passed(source, scope, vocabulary))
    }

    /// Tries the grammar, if there is one, of a request that was made from `chat`. This blocks, and
    /// each trial that runs at the same time takes a process, whose memory is charged to `account`.
    ///
    /// A tool that is not strict loses any keyword that proves to be unsupported, or to take too much
    /// memory. It loses none for taking too long, since the reply would then depend on the machine's speed.
    pub fn try_grammar(
        &mut self,
        chat: &Chat,
        account: u64,
        scope: u128,
        vocabulary: &dyn Vocabulary,
    ) -> Result<(), TrialError> {
        if self.processors.grammar.is_none() {
            return Ok(());
        }
        vocabulary.grammars().try_grammar(self, chat, account, scope, vocabulary)
    }
}
