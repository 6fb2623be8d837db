//! One reply in the making.

use std::sync::Arc;
use std::time::{Duration, Instant};

use model::{Ending, Finish, Logprobs, Request, Token, Tokenizer};
use protocol::drafting::TicketKey;
use protocol::serving::DraftCounts;
use protocol::{AccountId, AnchorId, CacheScope, Epoch, Position, Privacy, StreamId};

use crate::kv_cache::{Admission, KvCache, TableId};
use crate::peers::{Drafters, Prefixes};
use crate::scheduler::{Slack, Turn};
use crate::stream_sampler::StreamSampler;

/// A stream for this anchor to run.
#[derive(Clone, Debug)]
pub struct Assignment {
    /// Which.
    pub stream: StreamId,
    /// Goes on everything verified for it.
    pub epoch: Epoch,
    /// Whose share of the anchor it uses.
    pub account: AccountId,
    /// Whose KV blocks it may share.
    pub cache_scope: CacheScope,
    /// Which peers may see it.
    pub privacy: Privacy,
    /// Signs the tickets with which its drafters follow it.
    pub ticket_key: TicketKey,
    /// What fixes its text.
    pub request: Arc<Request>,
    /// The tokens that earlier owners committed.
    pub reply: Vec<Token>,
    /// How long its client has waited since.
    pub pause: Duration,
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
    pub(crate) epoch: Epoch,
    /// The anchor that would take it over.
    pub(crate) standby: Option<AnchorId>,
    pub(crate) account: AccountId,
    pub(crate) cache_scope: CacheScope,
    pub(crate) privacy: Privacy,
    pub(crate) ticket_key: TicketKey,
    pub(crate) request: Arc<Request>,
    /// The prompt, then the reply so far.
    pub(crate) text: Vec<Token>,
    ending: Ending,
    pub(crate) sampler: StreamSampler,
    /// When it began to wait for its next token, here or elsewhere.
    pub(crate) arrived: Instant,
    /// `None` while it waits for room in the cache.
    pub(crate) table: Option<TableId>,
    /// Its next block is being computed for another stream, or imported, so no pass may take it yet.
    pub(crate) blocked: bool,
    /// How much of the text the model has cached. Never all: the last token starts the next pass.
    pub(crate) cached: usize,
    /// Set once its prefill may begin.
    pub(crate) turn: Option<Turn>,
    /// Its prefill waits, because its caller has had more than its share.
    pub(crate) deferred: bool,
    /// Of its text as it arrived.
    pub(crate) prefixes: Prefixes,
    pub(crate) drafters: Drafters,
    pub(crate) slack: Slack,
    counts: DraftCounts,
}

impl Stream {
    pub(crate) fn new(assignment: Assignment, tokenizer: Arc<dyn Tokenizer>, now: Instant) -> Self {
        let Assignment {
            stream, epoch, account, cache_scope, privacy, request, reply, pause, ..
        } = assignment;
        let sampler = StreamSampler::new(&request, &*tokenizer, &reply);
        let mut ending = Ending::new(&request, tokenizer);
        for &token in &reply {
            assert!(ending.push(token).is_none(), "stream {stream} was handed over after its end");
        }
        let text = [request.prompt.as_slice(), &reply].concat();
        Self {
            id: stream,
            epoch,
            standby: None,
            account,
            cache_scope,
            privacy,
            ticket_key: assignment.ticket_key,
            prefixes: Prefixes::of(&text[..text.len() - 1], cache_scope),
            text,
            request,
            ending,
            sampler,
            arrived: now.checked_sub(pause).unwrap_or(now),
            table: None,
            blocked: false,
            cached: 0,
            turn: None,
            deferred: false,
            drafters: Drafters::default(),
            slack: Slack::default(),
            counts: DraftCounts::default(),
        }
    }

    /// It is running or about to, and some peers may see it.
    pub(crate) fn wants_peers(&self) -> bool {
        self.privacy != Privacy::Private && self.table.is_some() && !self.deferred
    }

    /// Skips whatever the cache has come to hold of its text. Says whether its prefill can go on.
    pub(crate) fn resume(&mut self, cache: &mut KvCache) -> bool {
        let cached = self.table.and_then(|table| cache.resume(table));
        (self.cached, self.blocked) = (cached.unwrap_or(self.cached), cached.is_none());
        !self.blocked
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

    /// What the model must prefill before it can give the next token.
    pub(crate) fn unread(&self) -> &[Token] {
        &self.text[self.cached..]
    }

    /// It has had its first token here, so every pass gives it at least one more.
    pub(crate) fn is_decoding(&self) -> bool {
        self.counts.passes > 0
    }

    pub(crate) fn is_prefilling(&self) -> bool {
        self.turn.is_some() && !self.is_decoding()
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
