//! One stream's record in the ledger, and the rules for appending tokens to it.

use std::collections::BTreeMap;
use std::time::Duration;

use imbl::Vector;
use model::{Finish, Logprobs, Token};
use protocol::integrity::Checked;
use protocol::serving::{End, Opened, Origin};
use protocol::{AnchorId, Append, Epoch, Position};
use serde::{Deserialize, Serialize};

use super::checksums::{Checksums, Text};
use super::crashes::Crashes;
use crate::StreamRequest;
use crate::decision::Destination;
use crate::request::{BodyDigest, STREAM_BYTES, reply_bytes};

/// Which anchor runs a stream, and which would take it over.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The anchor that runs it.
    pub owner: AnchorId,
    /// The anchor that its KV cache is mirrored to.
    pub standby: Option<AnchorId>,
}

/// A stream that some anchor is to run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Running {
    pub request: Checked<StreamRequest>,
    pub placement: Placement,
    /// As in its latest [`Destination`].
    pub cached_at: Option<AnchorId>,
    /// The standby has caught up with its KV cache.
    pub mirrored: bool,
    /// The anchors that have been its owner or its standby, each with the number of tokens for
    /// which it then had KV blocks. They keep those blocks in host memory, even through a crash.
    pub earlier_copies: BTreeMap<AnchorId, u64>,
    /// Its owner's session has ended, and it needs a new owner.
    pub orphaned: bool,
    pub epoch: Epoch,
    pub reply: Vec<Token>,
    /// One entry for each token of the reply, or none if the request did not ask for them. They can
    /// be large, so snapshots share them.
    pub logprobs: Vector<Logprobs>,
    /// One entry for each token of the reply, or none if the request did not ask for them.
    pub origins: Vec<Origin>,
    pub checksums: Checksums,
    /// Set while the stream waits for its first token under the present owner.
    pub wait: Option<Wait>,
    /// When a client was last known to be reading the stream or asking for it.
    pub followed: Duration,
    pub crashes: Crashes,
    /// The checksum of all but its text, as its last change left it. See
    /// [`field_checksums`](super::field_checksums).
    #[serde(skip)]
    pub(super) fields_checksum: u64,
}

/// A stream's wait for its first token, or for the first after a migration.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Wait {
    /// When the wait began. If the stream migrates again before a token comes, this stays the same.
    pub since: Duration,
    /// As in the [`Destination`].
    pub prefill_tokens: u64,
    /// The owner's revision when it was given the stream.
    pub revision: u64,
}

/// A stream that has ended, with only what a resume needs. Its prompt is not kept, unless it was
/// abandoned.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ended {
    pub body: BodyDigest,
    pub opened: Opened,
    pub reply: Box<[Token]>,
    pub logprobs: Vector<Logprobs>,
    pub origins: Box<[Origin]>,
    pub end: End,
    pub checksums: Checksums,
    pub abandoned: Option<Box<Abandoned>>,
}

/// What else is needed to [revive](super::revival) an abandoned stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Abandoned {
    pub request: Checked<StreamRequest>,
    pub epoch: Epoch,
}

/// Why an append was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rejection {
    /// It is not from the present owner and epoch, as is usual around a failover.
    Stale,
    /// It comes from the owner and cannot be right.
    Alarm(Alarm),
}

/// An append that cannot be right, and that only a fault in the owning anchor can cause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Alarm {
    /// Tokens are missing before the append.
    Gap,
    /// Another token is committed at one of its positions.
    DifferentToken,
    /// It runs past `max_tokens`, or ends the reply where it cannot end.
    WrongEnd,
}

impl Ended {
    /// The memory that it takes. That is never more than its request's `most_bytes`. An abandoned
    /// stream is charged all of that, so that there is always storage to revive it.
    pub(super) fn bytes(&self) -> u64 {
        if let Some(abandoned) = &self.abandoned {
            return abandoned.request.most_bytes;
        }
        let Opened { label, format, model, .. } = &self.opened;
        STREAM_BYTES
            + (label.len()
                + model.len()
                + protocol::encoded_len(format)
                + size_of_val(&*self.origins)) as u64
            + reply_bytes(self.reply.len(), self.logprobs.iter().map(|it| it.top.len()).max())
    }
}

impl Running {
    pub(super) fn new(
        request: Checked<StreamRequest>,
        to: Destination,
        revision: u64,
        now: Duration,
    ) -> Self {
        let checksums = Checksums::new(request.body, &describe(&request, to.placement.owner, &[]));
        Self {
            request,
            checksums,
            placement: to.placement,
            cached_at: to.cached_at,
            mirrored: false,
            earlier_copies: BTreeMap::new(),
            orphaned: false,
            epoch: Epoch::default(),
            reply: Vec::new(),
            logprobs: Vector::new(),
            origins: Vec::new(),
            wait: Some(Wait { since: now, prefill_tokens: to.prefill_tokens, revision }),
            followed: now,
            crashes: Crashes::default(),
            fields_checksum: 0,
        }
    }

    pub(super) fn opened(&self) -> Opened {
        describe(&self.request, self.placement.owner, &self.reply)
    }

    pub(super) fn text(&self) -> Text<'_> {
        Text { reply: &self.reply, logprobs: &self.logprobs, origins: &self.origins }
    }

    /// The length of its prompt and its reply so far.
    pub(crate) fn text_tokens(&self) -> u64 {
        self.request.prompt_tokens() + self.reply.len() as u64
    }

    /// How long its client has been waiting for a token.
    pub(crate) fn waited(&self, now: Duration) -> Duration {
        self.wait.map_or(Duration::ZERO, |wait| now - wait.since)
    }

    /// Whether `anchor` is its standby, and may run its text ahead of a failover. That waits until the
    /// present owner has run the text and survived, or one that crashes anchors would crash two at once.
    pub(crate) fn may_prefill_on(&self, anchor: AnchorId) -> bool {
        self.placement.standby == Some(anchor) && self.wait.is_none()
    }

    /// How much of its text `anchor` should be able to import.
    pub(crate) fn copied_tokens(&self, anchor: AnchorId) -> u64 {
        if self.mirrored && self.placement.standby == Some(anchor) {
            return self.text_tokens();
        }
        self.earlier_copies.get(&anchor).copied().unwrap_or(0)
    }

    /// Records which anchors have this stream's KV blocks. Call it before the placement changes.
    fn remember_copies(&mut self) {
        let owner = self.wait.is_none().then_some(self.placement.owner);
        let standby = self.placement.standby.filter(|_| self.mirrored);
        for anchor in owner.into_iter().chain(standby) {
            self.earlier_copies.insert(anchor, self.text_tokens());
        }
    }

    pub(super) fn orphan(&mut self, now: Duration) {
        self.remember_copies();
        self.orphaned = true;
        self.wait.get_or_insert(Wait { since: now, ..Wait::default() });
    }

    pub(super) fn set_standby(&mut self, standby: Option<AnchorId>) {
        self.remember_copies();
        self.mirrored &= self.placement.standby == standby;
        self.placement.standby = standby;
    }

    pub(super) fn migrate(&mut self, to: Destination, revision: u64, now: Duration) {
        self.remember_copies();
        (self.placement, self.mirrored, self.orphaned) = (to.placement, false, false);
        self.cached_at = to.cached_at;
        self.begin_epoch(to.prefill_tokens, revision, now);
    }

    /// Starts the next epoch, so that appends which the previous owner has already sent are
    /// refused.
    pub(super) fn begin_epoch(&mut self, prefill_tokens: u64, revision: u64, now: Duration) {
        self.epoch = Epoch(self.epoch.0 + 1);
        let since = self.wait.map_or(now, |wait| wait.since);
        self.wait = Some(Wait { since, prefill_tokens, revision });
    }

    /// Adds an append from `anchor` to the reply, either whole or not at all.
    pub(super) fn append(
        &mut self,
        anchor: AnchorId,
        append: &Append,
        now: Duration,
    ) -> Result<(), Rejection> {
        // The epoch alone is not enough. A stream's id can be used again once the ledger has
        // forgotten it, and an anchor that was cut off all that time still has the old tokens.
        if append.epoch != self.epoch || anchor != self.placement.owner {
            return Err(Rejection::Stale);
        }
        let fresh = self.fresh_tokens(append).map_err(Rejection::Alarm)?;
        let lengths = self.text().lengths();
        self.reply.extend_from_slice(fresh);
        let repeated = append.tokens.len() - fresh.len();
        self.logprobs.extend(append.logprobs.iter().skip(repeated).cloned());
        let drafted_by = append.drafted_by.iter().skip(repeated);
        self.origins.extend(drafted_by.map(|&drafted_by| Origin { anchor, drafted_by }));
        let text = Text { reply: &self.reply, logprobs: &self.logprobs, origins: &self.origins };
        self.checksums.extend(text, lengths);
        self.wait.take_if(|_| !self.orphaned);
        if !fresh.is_empty() {
            self.crashes.note_token(now);
        }
        Ok(())
    }

    fn fresh_tokens<'a>(&self, append: &'a Append) -> Result<&'a [Token], Alarm> {
        let filled = self.reply.get(append.from.index()..).ok_or(Alarm::Gap)?;
        let (repeated, fresh) = append.tokens.split_at(filled.len().min(append.tokens.len()));
        if !filled.starts_with(repeated) {
            return Err(Alarm::DifferentToken);
        }
        let length = self.reply.len() + fresh.len();
        let longest = self.request.generation.max_tokens as usize;
        let ends_rightly = match append.finish {
            None => length < longest,
            Some((Finish::Length, _)) => length == longest,
            // A reply that stops must say so in the append that has its last token, because clients
            // are promised the two together.
            Some((Finish::Stop | Finish::InvalidLogits, _)) => {
                length <= longest && !fresh.is_empty()
            }
            Some((Finish::GrammarLimit, _)) => length < longest,
        };
        if ends_rightly { Ok(fresh) } else { Err(Alarm::WrongEnd) }
    }

    pub(super) fn into_ended(self, end: End) -> Ended {
        // Copy the reply to an allocation of the exact size. Shrinking the vector in place would
        // fragment the heap.
        let reply = self.reply.as_slice().into();
        let is_abandoned = end == End::Abandoned;
        let opened = Opened { ended: !is_abandoned, abandoned: is_abandoned, ..self.opened() };
        let (logprobs, origins) = (self.logprobs, self.origins.into());
        let (body, epoch, request) = (self.request.body, self.epoch, self.request);
        let abandoned = is_abandoned.then(|| Box::new(Abandoned { request, epoch }));
        let checksums = self.checksums.ended(end, &opened);
        Ended { body, opened, reply, logprobs, origins, end, checksums, abandoned }
    }
}

fn describe(request: &StreamRequest, owner: AnchorId, reply: &[Token]) -> Opened {
    let generation = &request.generation;
    Opened {
        owner,
        model: request.model_name.clone().unwrap_or_default(),
        seed: generation.seed,
        prompt_tokens: Position::after(&generation.prompt).0,
        created: request.created,
        committed: Position::after(reply),
        ended: false,
        abandoned: false,
        held_by_asker: false,
        privacy: request.privacy,
        format: generation.format.clone(),
        label: request.label.clone(),
    }
}
