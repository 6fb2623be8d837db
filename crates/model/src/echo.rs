//! A reply that begins by repeating its prompt, so that the prompt's tokens get log probabilities too.
//!
//! The ledger, its readers and a resume see one list of tokens: the prompt's, and then those that were drawn.

use crate::{Chat, Logprobs, PromptVersion, Request, Token, Unservable};

impl Request {
    /// The tokens that its record begins with.
    pub fn echoed(&self) -> &[Token] {
        if self.extras.echo { &self.prompt } else { &[] }
    }

    /// The tokens of its `record` that were drawn.
    pub fn drawn<'a>(&self, record: &'a [Token]) -> &'a [Token] {
        record.get(self.echoed().len()..).unwrap_or_default()
    }

    /// The most tokens that its record can have.
    pub fn longest_record(&self) -> usize {
        self.echoed().len() + self.max_tokens as usize
    }

    /// The part of its prompt that may be read from other streams' KV blocks. Blocks hold no logits, so an
    /// echoed prompt must be computed again.
    pub fn reusable_prompt(&self) -> &[Token] {
        &self.prompt[self.echoed().len()..]
    }
}

impl Chat {
    /// Fails if the prompt is to be echoed, and some server may not know of that.
    pub(crate) fn check_echo(&self, version: PromptVersion) -> Result<(), Unservable> {
        if self.echo && version < PromptVersion::V2 {
            let message = "`echo` cannot be used until every server has been upgraded.";
            return Err(Unservable::new("echo", message));
        }
        Ok(())
    }
}

impl Logprobs {
    /// Stands for those of a prompt's first token, which follows nothing and so has none.
    pub fn of_first_token() -> Self {
        Self { logprob: 0.0, top: Box::default() }
    }
}
