//! Builds a state from what the ledger of an earlier release held.
//!
//! Add the target model and the anchors first, and the running streams before the ended ones.
#![allow(dead_code, reason = "only an upgrade builds a state in this way")]

use std::time::Duration;

use protocol::serving::{End, Opened};
use protocol::{AccountId, AnchorId, ChatId, Privacy, StreamId};

use super::State;
use super::anchors::Roster;
use super::checksums::Checksums;
use super::settings::Target;
use super::streams::{Plain, Running};
use crate::StreamRequest;
use crate::decision::{Destination, Placement};
use crate::request::BodyDigest;
use crate::text::{Excerpt, Text};

/// Whose record it is, and how long ago it was written.
#[derive(Clone, Copy)]
pub(crate) struct Charged {
    pub account: AccountId,
    pub age: Duration,
}

impl State {
    /// An empty state that can take records of up to this age.
    pub(crate) fn aged(age: Duration) -> Self {
        let mut state = Self::default();
        state.0.edit().clocks.advance(age, Duration::ZERO);
        state
    }

    pub(crate) fn inherit_target(&mut self, target: Target) {
        *self.0.edit().settings.target_mut() = target;
    }

    pub(crate) fn inherit_roster(&mut self, roster: Roster) {
        *self.0.edit().anchors.roster_mut() = roster;
    }

    /// Lists an anchor that has yet to join.
    pub(crate) fn inherit_anchor(&mut self, anchor: AnchorId, is_draining: bool) {
        self.0.edit().anchors.list(anchor).member.draining = is_draining;
    }

    /// Adds one choice of a completion, as an orphan of `owner`.
    pub(crate) fn inherit_running(
        &mut self,
        request: StreamRequest,
        owner: AnchorId,
        text: Excerpt,
    ) {
        let parts = &mut *self.0.edit();
        parts.anchors.list(owner);
        let revision = parts.anchors.assign(owner, request.stream);
        let placement = Placement { owner, standby: None };
        let to = Destination { placement, prefill_tokens: 0, cached_at: None, trial: None };
        let vocabulary = parts.settings.target().served_vocabulary();
        let mut stream = Running::new(request, vocabulary, to, revision, &parts.clocks);
        stream.extend(text);
        stream.orphan(parts.clocks.now());
        parts.streams.start(stream);
    }

    /// Adds an ended stream. It does not age while another choice of its completion is running.
    pub(crate) fn inherit_ended(
        &mut self,
        (id, charged): (StreamId, Charged),
        (body, opened, end): (BodyDigest, Opened, End),
        text: Excerpt,
    ) {
        let is_running = id.choices().any(|choice| self.streams.running().contains_key(&choice));
        let written = if is_running { Duration::MAX } else { self.written(charged) };
        let (reply, logprobs, origins) = (text.tokens, text.logprobs.into(), text.origins);
        let mut checksums = Checksums::new(body, &opened);
        checksums.extend(Text { reply: &reply, logprobs: &logprobs, origins: &origins }, [0; 3]);
        let plain =
            Plain { body, reply: reply.into(), logprobs, origins: origins.into(), checksums };
        let vocabulary = self.settings.target().served_vocabulary();
        let streams = &mut self.0.edit().streams;
        streams.add_ended((id, charged.account, written), (opened, end, vocabulary), plain);
    }

    /// Adds a tombstone, in place of any ended choices of its completion.
    pub(crate) fn inherit_tombstone(&mut self, id: StreamId, charged: Charged) {
        let written = self.written(charged);
        self.0.edit().streams.erase(id, charged.account, written);
    }

    pub(crate) fn inherit_private_chat(
        &mut self,
        chat: ChatId,
        privacy: Privacy,
        charged: Charged,
    ) {
        let written = self.written(charged);
        self.0.edit().settings.remember_privacy(chat, privacy, charged.account, written);
    }

    fn written(&self, Charged { age, .. }: Charged) -> Duration {
        self.clocks.expiry().saturating_sub(age)
    }
}
