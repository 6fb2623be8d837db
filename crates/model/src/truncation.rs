//! Dropping the oldest messages of a chat that has outgrown the context. See journal/long-chats.md.
//!
//! Dropping a message changes the start of the prompt, so all the rest must be prefilled again. A chat
//! therefore loses up to half of its history at once, and then nothing until it is full again. No server
//! remembers where it was cut. The places are counted from the chat's start, so later turns find the same ones.
//!
//! Those places are spaced by an estimate of each message's size, but only rendered prompts decide between them.

use std::collections::BTreeMap;

use crate::{
    Chat, LastTurn, Message, PromptForm, PromptVersion, ReplyFormat, Role, Token, Tokenizer,
    Unservable,
};

/// A little more than the tokens that most templates put around a message, or around a call.
const MARKUP_TOKENS: usize = 8;
/// Stands for a question that was dropped without its reply, since many templates need one to come first.
const DROPPED_QUESTION: &str = "...";

/// A chat's prompt, without the messages for which there was no room.
pub(crate) struct FittedPrompt {
    pub(crate) tokens: Vec<Token>,
    pub(crate) format: ReplyFormat,
    pub(crate) dropped_messages: u32,
}

impl Chat {
    /// Whether messages are dropped if the chat is too long. That waits until every server can do it.
    pub(crate) fn is_truncated_to_fit(&self) -> bool {
        self.truncates
            && self.form == PromptForm::Templated
            && self.settings.prompt_version >= PromptVersion::V2
    }

    /// The tokens that the model would be given for this chat, even if they are too many.
    pub fn tokens_to_read(
        &self,
        tokenizer: &dyn Tokenizer,
        context_tokens: usize,
    ) -> Result<Vec<Token>, Unservable> {
        Ok(self.fitted_prompt(tokenizer, context_tokens)?.tokens)
    }

    /// The prompt that leaves the reply its limit, or else a quarter of the room that the system prompt
    /// and the tools leave. If none does, this is the shortest prompt that the chat can have.
    pub(crate) fn fitted_prompt(
        &self,
        tokenizer: &dyn Tokenizer,
        context_tokens: usize,
    ) -> Result<FittedPrompt, Unservable> {
        let (tokens, format) = self.prompt(tokenizer)?;
        let limit = self.max_tokens.unwrap_or(self.settings.default_limit(&format)) as usize;
        let mut prompt = FittedPrompt { tokens, format, dropped_messages: 0 };
        if !self.is_truncated_to_fit() || prompt.tokens.len() + limit <= context_tokens {
            return Ok(prompt);
        }
        let fixed_tokens = self.system_prompt_tokens(tokenizer)?;
        let room = context_tokens.saturating_sub(fixed_tokens);
        let budget = room - limit.min(room / 4);
        let longest = fixed_tokens + budget;
        if prompt.tokens.len() <= longest {
            return Ok(prompt);
        }
        let history = History::new(&self.messages, tokenizer);
        let render = |cut| {
            let (messages, dropped_messages) = history.after(cut);
            let (tokens, format) = Self { messages, ..self.clone() }.prompt(tokenizer)?;
            Ok(FittedPrompt { tokens, format, dropped_messages })
        };
        if self.settings.prompt_version >= PromptVersion::V3 {
            return history.search(prompt, budget, longest, render);
        }
        // The history's sizes are estimates, so a cut may prove too short once it is rendered.
        for cut in history.cuts_to_try(budget) {
            prompt = render(cut)?;
            if prompt.tokens.len() <= longest {
                break;
            }
        }
        Ok(prompt)
    }

    /// The length of the prompt if it had only the system prompt, the tools and the shortest of questions.
    pub(crate) fn system_prompt_tokens(
        &self,
        tokenizer: &dyn Tokenizer,
    ) -> Result<usize, Unservable> {
        let messages = [system_prompt(&self.messages), &[Message::new(Role::User, "?")]].concat();
        let shortest = Self { messages, last_turn: LastTurn::Closed, ..self.clone() };
        Ok(shortest.prompt(tokenizer)?.0.len())
    }
}

/// The system messages with which a chat begins. They are never dropped.
fn system_prompt(messages: &[Message]) -> &[Message] {
    &messages[..messages.iter().take_while(|it| it.role == Role::System).count()]
}

/// The messages after the system prompt. A *cut* is the index of the first of them that is kept.
struct History<'a> {
    system_prompt: &'a [Message],
    messages: &'a [Message],
    /// For each message, and for the end, about how many tokens come before it.
    tokens_before: Vec<usize>,
    /// The places where it may be cut, in order.
    cuts: Vec<usize>,
}

impl<'a> History<'a> {
    fn new(all: &'a [Message], tokenizer: &dyn Tokenizer) -> Self {
        let system_prompt = system_prompt(all);
        let messages = &all[system_prompt.len()..];
        let tokens = |text: &str| MARKUP_TOKENS + tokenizer.encode_text(text).len();
        let mut tokens_before = vec![0];
        for (index, message) in messages.iter().enumerate() {
            let calls =
                message.tool_calls.iter().map(|it| tokens(&it.name) + tokens(&it.arguments));
            tokens_before
                .push(tokens_before[index] + tokens(&message.content) + calls.sum::<usize>());
        }
        Self { system_prompt, messages, tokens_before, cuts: cuts(messages) }
    }

    /// About how many tokens the messages from `start` to `end` have.
    fn estimate(&self, start: usize, end: usize) -> usize {
        self.tokens_before[end] - self.tokens_before[start]
    }

    /// Cuts that are each as far from the one before as they can be within half of the `budget`, by the estimate.
    fn steps(&self, budget: usize) -> Vec<usize> {
        let (mut steps, mut previous) = (Vec::new(), 0);
        for pair in self.cuts.windows(2) {
            if self.estimate(previous, pair[1]) > budget / 2 {
                previous = pair[0];
                steps.push(previous);
            }
        }
        steps
    }

    /// Under version 2 of prompts, the few steps that seem to leave no more than `budget` tokens, and the last cut.
    fn cuts_to_try(&self, budget: usize) -> Vec<usize> {
        let mut cuts = self.steps(budget);
        cuts.retain(|&cut| self.estimate(cut, self.messages.len()) <= budget);
        cuts.extend(self.cuts.last());
        cuts
    }

    /// The prompt of the first step that has at most `longest` tokens, or else that of the last cut. A step that
    /// proves to drop more than half of the `budget` is divided. `whole` is the prompt with no cut.
    ///
    /// This is a binary search between a cut that leaves too much, and one that is taken to fit.
    fn search(
        &self,
        whole: FittedPrompt,
        budget: usize,
        longest: usize,
        render: impl Fn(usize) -> Result<FittedPrompt, Unservable>,
    ) -> Result<FittedPrompt, Unservable> {
        let Some(&last) = self.cuts.last() else { return Ok(whole) };
        let (mut early, mut early_tokens) = (0, whole.tokens.len());
        let (mut late, mut late_prompt) = (last, None);
        let steps = self.steps(budget);
        for tries in 0.. {
            let cut = match between(&steps, early, late) {
                [] => {
                    let prompt = late_prompt.take().map_or_else(|| render(late), Ok)?;
                    let tokens = late_prompt.insert(prompt).tokens.len();
                    let is_too_far = tokens <= longest && early_tokens - tokens > budget / 2;
                    let Some(cut) = self.dividing(early, late).filter(|_| is_too_far) else {
                        break;
                    };
                    cut
                }
                // The estimate is usually right, and the first two tries then settle it.
                steps if tries < 2 => {
                    let seems_to_fit =
                        |&&cut: &&usize| self.estimate(cut, self.messages.len()) <= budget;
                    *steps.iter().find(seems_to_fit).unwrap_or(&steps[steps.len() - 1])
                }
                steps => steps[steps.len() / 2],
            };
            match render(cut)? {
                prompt if prompt.tokens.len() <= longest => {
                    (late, late_prompt) = (cut, Some(prompt))
                }
                prompt => (early, early_tokens) = (cut, prompt.tokens.len()),
            }
        }
        Ok(late_prompt.expect("the search ends only once that cut has been rendered"))
    }

    /// The cut between two others whose number is divisible by the highest power of two. Unlike the middle one, it is
    /// still the same when the chat has grown.
    fn dividing(&self, early: usize, late: usize) -> Option<usize> {
        let numbered = (1_usize..).zip(&self.cuts).filter(|&(_, &cut)| early < cut && cut < late);
        numbered.max_by_key(|(number, _)| number.trailing_zeros()).map(|(_, &cut)| cut)
    }

    /// The chat that is left by `cut`, and how many messages it has lost. The latest question is always
    /// kept, since an agent may fill the context with calls that it makes to answer just that one.
    fn after(&self, cut: usize) -> (Vec<Message>, u32) {
        let (dropped, kept) = self.messages.split_at(cut);
        let is_question = |it: &&Message| it.role == Role::User;
        let first_speaker = kept.iter().find(|it| it.role != Role::System);
        let (question, lost) = match dropped.iter().rfind(is_question) {
            Some(latest) if !kept.iter().any(|it| is_question(&it)) => {
                (Some(latest.clone()), cut - 1)
            }
            Some(_) if first_speaker.filter(is_question).is_none() => {
                (Some(Message::new(Role::User, DROPPED_QUESTION)), cut)
            }
            _ => (None, cut),
        };
        ([self.system_prompt, question.as_slice(), kept].concat(), lost as u32)
    }
}

/// The `cuts` that come after `early` and before `late`.
fn between(cuts: &[usize], early: usize, late: usize) -> &[usize] {
    &cuts[cuts.partition_point(|&cut| cut <= early)..cuts.partition_point(|&cut| cut < late)]
}

/// The cuts that part no call from its result, and no system message from what it introduces.
fn cuts(messages: &[Message]) -> Vec<usize> {
    let mut callers = BTreeMap::new();
    let mut cuts = Vec::new();
    for (index, message) in messages.iter().enumerate() {
        callers.extend(message.tool_calls.iter().map(|call| (&call.id, index)));
        if message.role == Role::Tool {
            let caller = message.tool_call_id.as_ref().and_then(|id| callers.get(id));
            cuts.truncate(cuts.partition_point(|cut| cut <= caller.unwrap_or(&index)));
        } else if messages[..index].last().is_some_and(|it| it.role != Role::System) {
            cuts.push(index);
        }
    }
    cuts
}
