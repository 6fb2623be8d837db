//! The error for a prompt that leaves no room for a reply.

use crate::Unservable;

/// How long such a prompt is, and how long the model's context is, in tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overflow {
    /// The length of the context.
    pub context_tokens: usize,
    /// The length of the prompt.
    pub prompt_tokens: usize,
}

impl Overflow {
    /// The error begins with OpenAI's words, since client libraries recognise it by them.
    pub(crate) fn error(self, advice: &str) -> Unservable {
        let Self { context_tokens, prompt_tokens } = self;
        let message = format!(
            "This model's maximum context length is {context_tokens} tokens. However, your messages \
             resulted in {prompt_tokens} tokens. {advice}"
        );
        Unservable { exceeds_context: true, ..Unservable::new("messages", message) }
    }

    /// Finds the two lengths in that error's message, which is all that an anchor of any release sends of it.
    pub fn read(message: &str) -> Option<Self> {
        let mut numbers = message.split([' ', '.']).filter_map(|word| word.parse().ok());
        Some(Self { context_tokens: numbers.next()?, prompt_tokens: numbers.next()? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lengths_are_found_in_the_message_of_this_release_and_of_0_3() {
        let overflow = Overflow { context_tokens: 8192, prompt_tokens: 9000 };
        let earlier = "This model's maximum context length is 8192 tokens, and the messages take 9000. \
                       Shorten them to leave room for a reply.";
        for message in [&overflow.error("Shorten them.").message, earlier] {
            assert_eq!(Overflow::read(message), Some(overflow));
        }
    }
}
