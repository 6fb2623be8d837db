//! A request's history, and the digests by which a later turn's history is recognised.
//!
//! The history is every message but the leading system messages and the new question. A new question is one message
//! of the user's, or one round of tools' results. Anything more could be text from a private turn.

use std::collections::VecDeque;

use model::{Message, ReplyParts, Role, ToolCall};
use protocol::serving::HistoryDigest;
use protocol::{digest, encoded_len};
use serde::Serialize;
use serde_json::Value;

/// A client that hangs up may have missed this many of the last tokens, and still have its history recognised.
const MOST_TOKENS_MISSED: usize = 32;
/// One history has at most this many digests: with and without the earlier reasoning, and the latest.
pub(crate) const MOST_FORMS: usize = 4;
/// Each choice keeps a copy of the message that it continues. If that is longer than this, it leaves no digest.
const MOST_BYTES_CONTINUED: usize = 32 << 10;

/// What comes before a request's new question.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum History {
    /// Nothing.
    None,
    /// Messages that end with a reply, which some gateway may have served.
    EndsWithReply {
        /// The digest of them all.
        whole: HistoryDigest,
        /// The digest of those before that reply, which is known from when the reply begins.
        question: HistoryDigest,
    },
    /// Messages that no served turn could have left, such as two questions in a row.
    Unknown,
}

/// A digest of the messages so far.
#[derive(Clone, Copy, PartialEq, Serialize)]
struct Chain([u8; 16]);

impl Chain {
    fn then(self, message: impl Serialize) -> Self {
        Self(digest("draftmesh history", &(self, message)))
    }

    fn digest(self) -> HistoryDigest {
        HistoryDigest(u128::from_le_bytes(self.0) as u64)
    }
}

/// What the assistant said in one turn, without what clients change as they send it back: white space, the
/// division into messages, the ids of calls, and the order of their arguments.
#[derive(Clone, Default, Serialize)]
struct Said {
    reasoning: String,
    content: String,
    calls: Vec<(String, String)>,
}

/// How much there is of each part of a [`Said`].
#[derive(Clone, Copy, Default, PartialEq)]
struct Extent {
    reasoning: usize,
    content: usize,
    calls: usize,
}

impl Said {
    fn of(messages: &[Message]) -> Self {
        let mut said = Self::default();
        for Message { reasoning, content, tool_calls, .. } in messages {
            said.add(reasoning.as_deref().unwrap_or_default(), content, tool_calls);
        }
        said
    }

    fn add(&mut self, reasoning: &str, content: &str, calls: &[ToolCall]) {
        self.reasoning.extend(reasoning.split_whitespace());
        self.content.extend(content.split_whitespace());
        self.calls.extend(calls.iter().map(|it| (it.name.clone(), sorted(&it.arguments))));
    }

    fn extent(&self) -> Extent {
        let Self { reasoning, content, calls } = self;
        Extent { reasoning: reasoning.len(), content: content.len(), calls: calls.len() }
    }

    /// Adds its first part to a chain, with the reasoning and without it.
    fn after(&self, chain: Chain, Extent { reasoning, content, calls }: Extent) -> [Chain; 2] {
        let (content, calls) = (&self.content[..content], &self.calls[..calls]);
        let with = |reasoning: &str| chain.then((Role::Assistant, reasoning, content, calls));
        let without = with("");
        [if reasoning == 0 { without } else { with(&self.reasoning[..reasoning]) }, without]
    }
}

fn sorted(arguments: &str) -> String {
    let Ok(mut value) = serde_json::from_str::<Value>(arguments) else { return arguments.into() };
    value.sort_all_objects();
    value.to_string()
}

/// The messages of one request, as the beginning of the next turn's history.
#[derive(Clone)]
pub(crate) struct Asked {
    pub(crate) history: History,
    /// The messages before the reply: as they were sent, and without their reasoning, which many clients drop.
    chains: [Chain; 2],
    /// What the assistant has said in the last messages, which the reply joins. `None` if that is too long.
    continued: Option<Said>,
}

impl Asked {
    /// `messages` are as the caller sent them, and `scope` is the id of their cache scope. The last
    /// `last_message_parts` of them came as one message.
    pub(crate) fn of(scope: u128, messages: &[Message], last_message_parts: usize) -> Self {
        let instructions = messages.iter().take_while(|it| it.role == Role::System).count();
        let messages = &messages[instructions..];
        let is_reply = |message: &Message| message.role == Role::Assistant;
        let mut chains = [Chain(scope.to_le_bytes()); 2];
        let (mut history, mut calls, mut question) = (History::None, 0, Vec::new());
        let mut continued = Said::default();
        let mut turns = messages.chunk_by(|a, b| is_reply(a) && is_reply(b)).peekable();
        while let Some(turn) = turns.next() {
            if !is_reply(&turn[0]) {
                let Message { role, content, name, tool_calls, .. } = &turn[0];
                chains = chains.map(|chain| chain.then((role, content, name, tool_calls)));
                question.push(*role);
                continue;
            }
            let said = Said::of(turn);
            let after = |chain| said.after(chain, said.extent());
            let next = [after(chains[0])[0], after(chains[1])[1]];
            history =
                History::EndsWithReply { whole: next[0].digest(), question: chains[0].digest() };
            (calls, question) = (said.calls.len(), Vec::new());
            match turns.peek() {
                Some(_) => chains = next,
                None => continued = said,
            }
        }
        if question.len() == last_message_parts && question.contains(&Role::Tool) {
            // Text that came in one message with the results is no second question.
            question.retain(|&role| role != Role::User);
        }
        if !is_one_question(&question, calls) {
            history = History::Unknown;
        }
        let continued = Some(continued).filter(|it| encoded_len(it) <= MOST_BYTES_CONTINUED);
        Self { history, chains, continued }
    }

    /// The digests that a later turn may have as the `question` of its history.
    pub(crate) fn question_digests(&self) -> Vec<HistoryDigest> {
        distinct(self.chains)
    }

    pub(crate) fn begin_reply(&self) -> Option<ServedText> {
        let said = self.continued.clone()?;
        Some(ServedText { chains: self.chains, said, latest: VecDeque::new() })
    }
}

/// Whether messages with these `roles` are at most one new question, after a reply that made so many `calls`.
pub(crate) fn is_one_question(roles: &[Role], calls: usize) -> bool {
    roles == [Role::User] || roles.len() <= calls && roles.iter().all(|&role| role == Role::Tool)
}

/// A request's messages, and as much of their reply as has been read.
pub(crate) struct ServedText {
    chains: [Chain; 2],
    said: Said,
    /// How long the reply was before each of its latest tokens.
    latest: VecDeque<Extent>,
}

impl ServedText {
    pub(crate) fn add(&mut self, ReplyParts { reasoning, content, calls }: &ReplyParts) {
        if self.latest.len() == MOST_TOKENS_MISSED {
            self.latest.pop_front();
        }
        self.latest.push_back(self.said.extent());
        self.said.add(reasoning, content, calls);
    }

    /// The histories that a client may send back if it has read the whole reply.
    pub(crate) fn whole_digests(&self) -> Vec<HistoryDigest> {
        distinct(self.up_to(self.said.extent()))
    }

    /// The same, for a client that may have stopped reading near the end.
    pub(crate) fn cut_digests(&self) -> Vec<HistoryDigest> {
        let extents = self.latest.iter().copied().chain([self.said.extent()]);
        distinct(extents.flat_map(|extent| self.up_to(extent)))
    }

    fn up_to(&self, extent: Extent) -> impl Iterator<Item = Chain> {
        let forms = if self.chains[0] == self.chains[1] { 1 } else { 2 };
        self.chains.into_iter().take(forms).flat_map(move |chain| self.said.after(chain, extent))
    }
}

fn distinct(chains: impl IntoIterator<Item = Chain>) -> Vec<HistoryDigest> {
    let mut digests = Vec::from_iter(chains.into_iter().map(Chain::digest));
    digests.sort_unstable();
    digests.dedup();
    digests
}

#[cfg(test)]
mod tests;
