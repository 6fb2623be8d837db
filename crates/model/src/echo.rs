//! A reply that begins by repeating its prompt, so that the prompt's tokens get log probabilities too.
//!
//! The ledger, its readers and a resume see one list of tokens: the prompt's, and then those that were drawn.

use serde::{Deserialize, Serialize};

use crate::{Chat, Logprobs, PromptVersion, Request, Token, Unservable};

/// What a reply's record holds besides its own tokens. Neither changes a token.
///
/// It is encoded as one byte, which without `echo` is the `bool` that earlier releases wrote for `origins`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub struct Extras {
    /// Which anchor verified each token, and who drafted it.
    pub origins: bool,
    /// The prompt's tokens come first.
    pub echo: bool,
}

impl From<u8> for Extras {
    fn from(bits: u8) -> Self {
        Self { origins: bits & 1 != 0, echo: bits & 2 != 0 }
    }
}

impl From<Extras> for u8 {
    fn from(Extras { origins, echo }: Extras) -> Self {
        Self::from(origins) | Self::from(echo) << 1
    }
}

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
