//! One reply in the making.

use std::sync::Arc;
use std::time::Instant;

use model::{Ending, Finish, Logprobs, Request, Token, Tokenizer};
use protocol::serving::DraftCounts;
use protocol::{CacheScope, ChatId, Epoch, Pause, Position, Privacy, StreamId};

use crate::draft_tree::DraftTree;
use crate::kv_cache::{Admission, TableId};
use crate::peers::DraftJob;
use crate::scheduler::slack::Slack;
use crate::stream_sampler::StreamSampler;

/// A stream for this anchor to run.
#[derive(Clone, Debug)]
pub struct Assignment {
    /// Which.
    pub stream: StreamId,
    /// Goes on everything verified for it.
    pub epoch: Epoch,
    /// The conversation that it is a turn of.
    pub chat: ChatId,
    /// Whose KV blocks it may share.
    pub cache_scope: CacheScope,
    /// Which peers may see it.
    pub privacy: Privacy,
    /// What fixes its text.
    pub request: Arc<Request>,
    /// The tokens that earlier owners committed.
    pub reply: Vec<Token>,
    /// How its client has waited since.
    pub pause: Pause,
}

/// Tokens that a pass has decided. No client may see them until the ledger has.
#[derive(Clone, Debug, PartialEq)]
pub struct Verified {
    /// Whose they are.
    pub stream: StreamId,
    /// As in the [`Assignment`].
    pub epoch: Epoch,
    /// Where the first belongs in the reply.
    pub from: Position,
    /// Never empty.
    pub tokens: Vec<Token>,
    /// One for each token, if the request asked for them.
    pub logprobs: Vec<Logprobs>,
    /// Set if they complete the reply.
    pub finish: Option<(Finish, DraftCounts)>,
}

pub(crate) struct Stream {
    pub(crate) id: StreamId,
    epoch: Epoch,
    pub(crate) chat: ChatId,
    cache_scope: CacheScope,
    pub(crate) privacy: Privacy,
    pub(crate) request: Arc<Request>,
    /// The prompt, then the reply so far.
    pub(crate) text: Vec<Token>,
    ending: Ending,
    pub(crate) sampler: StreamSampler,
    /// When it began to wait for its next token, here or elsewhere.
    pub(crate) arrived: Instant,
    /// See [`Pause::in_outage`].
    pub(crate) in_outage: bool,
    /// `None` while it waits for room in the cache.
    pub(crate) table: Option<TableId>,
    /// Its next block is being computed for another stream, or imported, so no pass may take it yet.
    pub(crate) blocked: bool,
    /// How much of the text the model has read. Never all: the last token starts the next pass.
    pub(crate) cached: usize,
    pub(crate) drafts: DraftTree,
    /// The peers that draft for it.
    pub(crate) crew: Vec<DraftJob>,
    pub(crate) pace: Slack,
    counts: DraftCounts,
}

impl Stream {
    pub(crate) fn new(assignment: Assignment, tokenizer: Arc<dyn Tokenizer>, now: Instant) -> Self {
        let Assignment { stream, epoch, chat, cache_scope, privacy, request, reply, pause } =
            assignment;
        let sampler = StreamSampler::new(&request, &*tokenizer, &reply);
        let mut ending = Ending::new(&request, tokenizer);
        for &token in &reply {
            assert!(ending.push(token).is_none(), "stream {stream} was handed over after its end");
        }
        Self {
            id: stream,
            epoch,
            chat,
            cache_scope,
            privacy,
            text: [request.prompt.as_slice(), &reply].concat(),
            request,
            ending,
            sampler,
            arrived: now.checked_sub(pause.length).unwrap_or(now),
            in_outage: pause.in_outage,
            table: None,
            blocked: false,
            cached: 0,
            drafts: DraftTree::default(),
            crew: Vec::new(),
            pace: Slack::default(),
            counts: DraftCounts::default(),
        }
    }

    /// No peer may see it.
    pub(crate) fn is_private(&self) -> bool {
        self.privacy == Privacy::Private
    }

    /// The most cache that it can come to need.
    pub(crate) fn reservation(&self) -> usize {
        self.request.prompt.len() + self.request.max_tokens as usize
    }

    /// What the KV cache needs to know to admit it.
    pub(crate) fn admission(&self) -> Admission<'_> {
        let (scope, reservation) = (self.cache_scope, self.reservation());
        Admission { stream: self.id, scope, text: &self.text, reservation }
    }

    /// How deep its drafts may go and stay within its reservation.
    pub(crate) fn room_for_drafts(&self) -> usize {
        self.reservation() - self.text.len() - 1
    }

    /// What the model must read before it can give the next token.
    pub(crate) fn unread(&self) -> &[Token] {
        &self.text[self.cached..]
    }

    /// It has had its first token here, so every pass gives it at least one more.
    pub(crate) fn is_decoding(&self) -> bool {
        self.counts.passes > 0
    }

    /// It began elsewhere, and its client has heard nothing since.
    pub(crate) fn is_recovering(&self) -> bool {
        !self.is_decoding() && self.text.len() > self.request.prompt.len()
    }

    /// Adds a pass's tokens to the text, as far as the reply goes.
    pub(crate) fn extend(&mut self, mut tokens: Vec<Token>, drafted: usize) -> Verified {
        let from = Position::after(&self.text[self.request.prompt.len()..]);
        let end =
            tokens.iter().enumerate().find_map(|(at, &token)| Some((at, self.ending.push(token)?)));
        if let Some((last, _)) = end {
            tokens.truncate(last + 1);
        }
        self.text.extend(&tokens);
        self.cached = self.text.len() - 1;
        self.counts.count_pass(drafted, &tokens);
        let finish =
            end.map(|(last, finish)| (self.sampler.finish(tokens[last], finish), self.counts));
        let logprobs = self.sampler.take_logprobs(tokens.len());
        Verified { stream: self.id, epoch: self.epoch, from, tokens, logprobs, finish }
    }
}
