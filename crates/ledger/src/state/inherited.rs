//! Builds a state from what the ledger of an earlier release held.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use model::{Fingerprint, Logprobs, Request, Token};
use protocol::drafting::TicketKey;
use protocol::export::Export;
use protocol::serving::{End, Opened, Origin};
use protocol::{AccountId, AnchorId, CacheScope, ChatId, Privacy, StreamId};

pub use super::anchors::Roster;
use super::checksums::Checksums;
use super::settings::Target;
use super::streams::{Plain, Running};
use super::{Parts, State};
use crate::StreamRequest;
use crate::decision::{Destination, Placement};
use crate::request::{BodyDigest, most_bytes};
use crate::text::{Excerpt, Text};

/// All that a new ledger takes over from an old one.
#[derive(Default)]
pub struct Contents {
    /// The keys and the page.
    pub export: Export,
    /// The fingerprints of the target model and of its vocabulary, if any anchor had joined.
    pub model: Option<(Fingerprint, Fingerprint)>,
    /// The names by which clients ask for that model.
    pub model_names: BTreeSet<String>,
    /// Each anchor that had joined, and whether the operator had drained it.
    pub anchors: BTreeMap<AnchorId, bool>,
    /// The anchors that had been invited or removed.
    pub roster: Roster,
    /// Every choice of every completion that was running or stored.
    pub replies: Vec<Record<StreamId, Reply>>,
    /// The completions that had been erased or had expired.
    pub tombstones: Vec<Record<StreamId, ()>>,
    /// The strictest privacy level that each chat had had.
    pub private_chats: Vec<Record<ChatId, Privacy>>,
}

/// Something that expires, and is charged to an account until it does.
pub struct Record<K, V> {
    /// What it is found by.
    pub key: K,
    /// What is kept.
    pub value: V,
    /// Who is charged.
    pub account: AccountId,
    /// How long the old ledger had kept it.
    pub age: Duration,
}

/// One stream. It is never sealed, since no key for it is known.
pub struct Reply {
    /// The digest of its request's body.
    pub body: [u8; 16],
    /// What its client is told of it.
    pub opened: Opened,
    /// Its tokens so far.
    pub tokens: Vec<Token>,
    /// One for each token, if the request asked for them.
    pub logprobs: Vec<Logprobs>,
    /// One for each token, if the request asked for them.
    pub origins: Vec<Origin>,
    /// Whether it has ended.
    pub progress: Progress,
}

/// How far a [`Reply`] had come.
pub enum Progress {
    /// It had ended.
    Ended(End),
    /// It is to run on.
    Running {
        /// What fixes its tokens.
        generation: Arc<Request>,
        /// The chat that it belongs to.
        chat: ChatId,
        /// Whose KV blocks it may share.
        cache_scope: CacheScope,
        /// Signs the tickets of its peers.
        ticket_key: TicketKey,
        /// How many choices its completion has.
        choices: u8,
    },
}

impl Contents {
    /// The encoded state of a ledger that holds these, and in which no anchor has joined yet.
    pub fn into_snapshot(self) -> Vec<u8> {
        let mut state = State::default();
        state.0.edit().inherit(self);
        protocol::encode(&state)
    }
}

impl Parts {
    fn inherit(&mut self, contents: Contents) {
        let Contents { replies, tombstones, private_chats, .. } = contents;
        let ages = replies.iter().map(|it| it.age).chain(tombstones.iter().map(|it| it.age));
        let now = ages.chain(private_chats.iter().map(|it| it.age)).max().unwrap_or_default();
        self.clocks.advance(now, Duration::ZERO);

        self.settings.import(contents.export);
        let ((model, vocabulary), names) = (contents.model.unzip(), contents.model_names);
        *self.settings.target_mut() = Target { model, vocabulary, names, ..Target::default() };
        *self.anchors.roster_mut() = contents.roster;
        for (anchor, is_draining) in contents.anchors {
            self.anchors.list(anchor).member.draining = is_draining;
        }
        for Record { key, value, account, age } in private_chats {
            let version = self.version();
            self.settings.private_chats_mut().remember((key, value, account), now - age, version);
        }
        for Record { key, account, age, .. } in tombstones {
            self.streams.erase(key, account, now - age, self.version());
        }
        let running = replies.iter().filter(|it| !matches!(it.value.progress, Progress::Ended(_)));
        let running = BTreeSet::from_iter(running.map(|it| it.key.completion()));
        for Record { key, value, account, age } in replies {
            // A resume needs every choice, so none of them ages until all have ended.
            let written =
                if running.contains(&key.completion()) { Duration::MAX } else { now - age };
            self.inherit_reply((key, account, written), value);
        }
    }

    fn inherit_reply(&mut self, record: (StreamId, AccountId, Duration), reply: Reply) {
        let Reply { body, opened, tokens, logprobs, origins, progress } = reply;
        let (body, vocabulary) = (BodyDigest(body), self.settings.target().served_vocabulary());
        match progress {
            Progress::Ended(end) => {
                let (logprobs, mut checksums) = (logprobs.into(), Checksums::new(body, &opened));
                checksums.extend(
                    Text { reply: &tokens, logprobs: &logprobs, origins: &origins },
                    [0; 3],
                );
                let plain = Plain {
                    body,
                    reply: tokens.into(),
                    logprobs,
                    origins: origins.into(),
                    checksums,
                };
                self.streams.add_ended(record, (opened, end, vocabulary), plain);
            }
            Progress::Running { generation, chat, cache_scope, ticket_key, choices } => {
                let ((stream, account, _), owner) = (record, opened.owner);
                let request = StreamRequest {
                    stream,
                    account,
                    at_once: None,
                    choices,
                    body,
                    chat,
                    former_chat: chat,
                    cache_scope,
                    privacy: opened.privacy.of_chat(),
                    resuming: false,
                    seal: None,
                    routing: None,
                    twin: None,
                    third_chat: None,
                    is_later_turn: false,
                    has_unknown_history: false,
                    most_bytes: most_bytes(&opened.label, &generation) + opened.model.len() as u64,
                    label: opened.label,
                    generation,
                    created: opened.created,
                    submission: 0,
                    ticket_key,
                    model: self.settings.target().model,
                    model_name: Some(opened.model),
                };
                self.anchors.list(owner);
                let revision = self.anchors.assign(owner, stream);
                let placement = Placement { owner, standby: None };
                let to = Destination { placement, prefill_tokens: 0, cached_at: None, trial: None };
                let mut running =
                    Running::new(request, Privacy::Open, vocabulary, to, revision, &self.clocks);
                running.extend(Excerpt { tokens, logprobs, origins });
                running.orphan(&self.clocks);
                self.streams.start(running);
            }
        }
    }
}
