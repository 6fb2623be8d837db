//! A running stream's record, and the rules for appending tokens to it.

use std::collections::BTreeMap;
use std::time::Duration;

use imbl::Vector;
use model::{Fingerprint, Finish, Logprobs, SpeltTokens, Token};
use protocol::integrity::{Checked, checksum};
use protocol::serving::{Opened, Origin, Summary};
use protocol::usage::{Subject, Tally};
use protocol::versioned::Since;
use protocol::{AnchorId, Append, Epoch, Position, Privacy, StreamPrivacy};
use serde::{Deserialize, Serialize};

use super::crashes::Crashes;
use super::ended::Plain;
use super::level::Level;
use crate::StreamRequest;
use crate::decision::{Destination, Placement};
use crate::state::checksums::{Checksummed, Checksums};
use crate::state::clocks::Clocks;
use crate::text::{Excerpt, Text};

/// A stream that some anchor is to run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Running {
    pub request: Checked<StreamRequest>,
    /// The vocabulary that its tokens belong to.
    pub vocabulary: Fingerprint,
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
    /// It begins with the prompt, if that is echoed.
    pub reply: Vec<Token>,
    /// One entry for each token of the reply, or none if the request did not ask for them. They can
    /// be large, so snapshots share them.
    pub logprobs: Vector<Logprobs>,
    /// One entry for each token of the reply, or none if the request did not ask for them.
    pub origins: Vec<Origin>,
    pub checksums: Checksums,
    /// Set while the stream waits for its first token under the present owner.
    pub wait: Option<Wait>,
    /// When it last had a token, by the expiry clock. Its admission and the loss of an owner count too, since
    /// its wait for service begins then.
    pub last_token: Duration,
    /// When its first tokens were committed, by the same clock, and how many it then had.
    pub first_tokens: Option<(Duration, u64)>,
    pub crashes: Crashes,
    /// The level that the anchors' settings gave every stream when this one was admitted.
    service_privacy: Since<21, Privacy>,
    /// As of its latest append, if that gave a time.
    summary: Since<22, Option<Summary>>,
    pub level: Since<22, Level>,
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

impl Running {
    pub(in crate::state) fn new(
        request: StreamRequest,
        service_privacy: Privacy,
        vocabulary: Fingerprint,
        to: Destination,
        revision: u64,
        clocks: &Clocks,
    ) -> Self {
        let opened = describe(&request, service_privacy, to.placement.owner, &[]);
        let checksums = Checksums::new(request.body, &opened);
        Self {
            request: Checked::new(request),
            vocabulary,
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
            wait: Some(Wait { since: clocks.now(), prefill_tokens: to.prefill_tokens, revision }),
            last_token: clocks.expiry(),
            first_tokens: None,
            crashes: Crashes::default(),
            service_privacy: Since(service_privacy),
            summary: Since(None),
            level: Since::default(),
        }
    }

    pub(in crate::state) fn opened(&self) -> Opened {
        describe(&self.request, *self.service_privacy, self.placement.owner, &self.reply)
    }

    /// Which peers may see it. That holds on any owner, even once the anchors' settings are looser.
    pub(crate) fn privacy(&self) -> Privacy {
        match *self.level {
            Level::Settled(privacy) => privacy.applied(),
            Level::AsAdmitted | Level::Pending { .. } => {
                self.request.privacy.max(*self.service_privacy)
            }
        }
    }

    /// The level that its chat has, or is likely to have. This is only for estimates of its load.
    pub(crate) fn expected_privacy(&self) -> Privacy {
        match *self.level {
            Level::AsAdmitted => self.request.privacy,
            Level::Pending { expected } => expected,
            Level::Settled(privacy) => privacy.of_chat(),
        }
    }

    pub(in crate::state) fn text(&self) -> Text<'_> {
        Text { reply: &self.reply, logprobs: &self.logprobs, origins: &self.origins }
    }

    /// Its reply so far, without any echoed prompt.
    pub(crate) fn drawn(&self) -> &[Token] {
        self.request.generation.drawn(&self.reply)
    }

    /// The length of its prompt and its reply so far.
    pub(crate) fn text_tokens(&self) -> u64 {
        self.request.prompt_tokens() + self.drawn().len() as u64
    }

    /// How much of its prompt it has yet to echo.
    pub(crate) fn unechoed_tokens(&self) -> u64 {
        self.request.generation.echoed().len().saturating_sub(self.reply.len()) as u64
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

    pub(in crate::state) fn orphan(&mut self, clocks: &Clocks) {
        self.remember_copies();
        if !std::mem::replace(&mut self.orphaned, true) {
            self.last_token = clocks.expiry();
        }
        self.wait.get_or_insert(Wait { since: clocks.now(), ..Wait::default() });
    }

    pub(in crate::state) fn set_standby(&mut self, standby: Option<AnchorId>) {
        self.remember_copies();
        self.mirrored &= self.placement.standby == standby;
        self.placement.standby = standby;
    }

    pub(in crate::state) fn migrate(&mut self, to: Destination, revision: u64, now: Duration) {
        self.remember_copies();
        (self.placement, self.mirrored, self.orphaned) = (to.placement, false, false);
        self.cached_at = to.cached_at;
        self.begin_epoch(to.prefill_tokens, revision, now);
    }

    /// Starts the next epoch, so that appends which the previous owner has already sent are
    /// refused.
    pub(in crate::state) fn begin_epoch(
        &mut self,
        prefill_tokens: u64,
        revision: u64,
        now: Duration,
    ) {
        self.epoch = Epoch(self.epoch.0 + 1);
        let since = self.wait.map_or(now, |wait| wait.since);
        self.wait = Some(Wait { since, prefill_tokens, revision });
    }

    /// Adds an append from `anchor` to the reply, either whole or not at all.
    pub(in crate::state) fn append(
        &mut self,
        anchor: AnchorId,
        append: &Append,
        time: Option<u64>,
        clocks: &Clocks,
    ) -> Result<(), Rejection> {
        // The epoch alone is not enough. A stream's id can be used again once the ledger has
        // forgotten it, and an anchor that was cut off all that time still has the old tokens.
        if append.epoch != self.epoch || anchor != self.placement.owner {
            return Err(Rejection::Stale);
        }
        let fresh = self.fresh_tokens(append).map_err(Rejection::Alarm)?;
        let repeated = append.tokens.len() - fresh.len();
        *self.summary = time.map(|time| self.summary_after(append, time));
        let drafted_by = append.drafted_by.iter().skip(repeated);
        self.extend(Excerpt {
            tokens: fresh.to_vec(),
            logprobs: append.logprobs.iter().skip(repeated).cloned().collect(),
            origins: drafted_by.map(|&drafted_by| Origin { anchor, drafted_by }).collect(),
        });
        self.wait.take_if(|_| !self.orphaned);
        if !fresh.is_empty() {
            self.crashes.note_token(clocks.now());
            self.last_token = clocks.expiry();
            let drawn = self.drawn().len() as u64;
            self.first_tokens =
                self.first_tokens.or((drawn > 0).then_some((self.last_token, drawn)));
        }
        Ok(())
    }

    /// Call it before `append` is added. A later owner finds the whole prompt in the blocks that were copied
    /// to it, so only the count that comes with the first token says what the cache saved.
    fn summary_after(&self, append: &Append, time: u64) -> Summary {
        let cached_tokens = match *self.summary {
            _ if self.reply.is_empty() => append.cached_tokens,
            earlier => earlier.map_or(0, |it| it.cached_tokens),
        };
        let (max_tokens, completed) =
            (self.request.generation.max_tokens, time.max(self.request.created));
        Summary { cached_tokens, max_tokens, completed }
    }

    pub(in crate::state) fn summary(&self) -> Option<Summary> {
        *self.summary
    }

    /// The request can be large, so it is verified only if it has any such tokens.
    pub(in crate::state) fn spelt_tokens(&self) -> SpeltTokens {
        match self.request.generation.spelt_tokens() {
            none if none == SpeltTokens::default() => none,
            _ => self.request.verified().generation.spelt_tokens(),
        }
    }

    pub(in crate::state) fn extend(&mut self, fresh: Excerpt) {
        let lengths = self.text().lengths();
        self.reply.extend(fresh.tokens);
        self.logprobs.extend(fresh.logprobs);
        self.origins.extend(fresh.origins);
        let text = Text { reply: &self.reply, logprobs: &self.logprobs, origins: &self.origins };
        self.checksums.extend(text, lengths);
    }

    /// Whether its whole reply is as it was committed.
    pub(crate) fn is_intact(&self) -> bool {
        self.checksums.covers(self.text(), 0..self.reply.len())
    }

    fn fresh_tokens<'a>(&self, append: &'a Append) -> Result<&'a [Token], Alarm> {
        let filled = self.reply.get(append.from.index()..).ok_or(Alarm::Gap)?;
        let (repeated, fresh) = append.tokens.split_at(filled.len().min(append.tokens.len()));
        if !filled.starts_with(repeated) {
            return Err(Alarm::DifferentToken);
        }
        let length = self.reply.len() + fresh.len();
        let longest = self.request.generation.longest_record();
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

    /// What its end adds to the daily totals. The choices of a completion share one prompt, so only the
    /// last of them to end counts that and the chat.
    pub(in crate::state) fn usage(&self, is_last_choice: bool) -> (&str, Subject, Tally) {
        let (chats, reply_tokens) = (u64::from(is_last_choice), self.drawn().len() as u64);
        let (began, untimed) = self.first_tokens.unwrap_or((self.last_token, reply_tokens));
        let tally = Tally {
            chats,
            prompt_tokens: chats * self.request.prompt_tokens(),
            reply_tokens,
            timed_tokens: reply_tokens.saturating_sub(untimed),
            timed_ms: self.last_token.saturating_sub(began).as_millis() as u64,
            ..Tally::default()
        };
        (self.request.model_name.as_deref().unwrap_or_default(), self.request.account.into(), tally)
    }

    /// What is kept of it once it has ended.
    pub(in crate::state) fn into_reply(self) -> (Opened, Plain) {
        let (opened, body, checksums) = (self.opened(), self.request.body, self.checksums.shrunk());
        // Copy the reply to an allocation of the exact size. Shrinking the vector in place would
        // fragment the heap.
        let reply = self.reply.as_slice().into();
        let (logprobs, origins) = (self.logprobs, self.origins.into());
        (opened, Plain { body, reply, logprobs, origins, checksums })
    }
}

impl Checksummed for Running {
    /// Of the request, this takes only what is read after an owner has verified all of it.
    fn checksum(&self) -> u64 {
        let Self {
            request,
            vocabulary,
            placement,
            cached_at,
            mirrored,
            earlier_copies,
            orphaned,
            epoch,
            reply,
            wait,
            last_token,
            first_tokens,
            crashes,
            service_privacy,
            summary,
            level,
            logprobs: _,
            origins: _,
            checksums: _,
        } = self;
        let asked = (request.account, request.seal, request.generation.max_tokens, vocabulary);
        let place = (placement, cached_at, mirrored, earlier_copies, orphaned, epoch);
        checksum(&(
            asked,
            place,
            reply.len(),
            wait,
            last_token,
            first_tokens,
            crashes,
            service_privacy,
            summary,
            level,
        ))
    }
}

fn describe(
    request: &StreamRequest,
    service_privacy: Privacy,
    owner: AnchorId,
    reply: &[Token],
) -> Opened {
    let generation = &request.generation;
    Opened {
        owner,
        model: request.model_name.clone().unwrap_or_default(),
        seed: generation.seed,
        prompt_tokens: Position::after(&generation.prompt).0,
        created: request.created,
        committed: Position::after(reply),
        ended: false,
        privacy: StreamPrivacy::new(request.privacy, service_privacy),
        format: generation.format.clone(),
        label: request.label.clone(),
        sealed: request.seal.is_some(),
        key: request.seal,
    }
}
