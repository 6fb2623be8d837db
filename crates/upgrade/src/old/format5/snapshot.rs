//! Format 5's stored types where they differ from format 9's, and how each becomes the other.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

use crate::old::expiring::{self, Charges, Entry};
use crate::old::keys::{self, Kind, Limits, Status};
use crate::old::records::{
    self, Copies, Description, DraftCounts, Finish, Generation, Page, Privacy, ReplyFormat, Text,
    Wait,
};
use crate::old::settings::ModelChange;
use crate::old::state::{Anchor, Incidents, State, Terminals};
use crate::old::{AccountId, AnchorId, ChatId, Epoch, Fingerprint, Skip, StreamId};

#[derive(Deserialize)]
pub(crate) struct Snapshot {
    now: Duration,
    leader: Option<(u64, AnchorId)>,
    anchors: BTreeMap<AnchorId, Anchor>,
    _incidents: Skip<Incidents>,
    pending: Vec<Request>,
    _refusals: Skip<Expiring<StreamId, Refusal>>,
    running: Vec<(StreamId, Running)>,
    _running_charges: Skip<Charges>,
    ended: Expiring<StreamId, Ended>,
    tombstones: Expiring<StreamId, ()>,
    private_chats: Expiring<ChatId, Privacy>,
    grants: Vec<Grant>,
    _terminals: Skip<Terminals>,
    /// `None` if the anchors were given their model as a plain file.
    model: Option<Fingerprint>,
    model_change: Option<ModelChange>,
    page: Page,
}

type Indexes<K> = (Vec<(Duration, K)>, Vec<(AccountId, Duration, K)>, Charges);

#[derive(Deserialize)]
struct Expiring<K, V> {
    /// Each key with its value, its account, its charge, and when it was written.
    entries: Vec<(K, V, AccountId, u64, Duration)>,
    _indexes: Skip<Indexes<K>>,
}

#[derive(Deserialize)]
pub(crate) struct Request {
    stream: StreamId,
    account: AccountId,
    _at_once: Skip<Option<u32>>,
    body: [u8; 16],
    chat: ChatId,
    cache_scope: (u128, u32),
    privacy: Privacy,
    resuming: bool,
    _background: Skip<bool>,
    label: Vec<u8>,
    generation: Generation,
    created: u64,
    ticket_key: [u8; 32],
    model: Option<Fingerprint>,
    most_bytes: u64,
}

#[derive(Deserialize)]
struct Running {
    request: Request,
    owner: AnchorId,
    _copies: Skip<Copies>,
    orphaned: bool,
    epoch: Epoch,
    text: Text,
    _wait: Skip<Wait>,
    followed: Duration,
    _crashes: Skip<(u32, Duration, Duration)>,
}

#[derive(Deserialize)]
struct Ended {
    body: [u8; 16],
    owner: AnchorId,
    seed: i64,
    prompt_tokens: u32,
    created: u64,
    _progress: Skip<(u32, bool)>,
    format: ReplyFormat,
    label: Vec<u8>,
    text: Text,
    end: End,
}

#[derive(Deserialize)]
pub(crate) enum End {
    Finished(Finish, DraftCounts),
    Cancelled,
    /// Its anchor was lost, and no other had a KV cache that was large enough.
    NoRoom,
    Deadly,
}

#[derive(Deserialize)]
pub(crate) enum Refusal {
    Invalid(Skip<[String; 2]>),
    TooLong(Skip<[String; 2]>),
    Conflict,
    Erased,
    Full(Skip<Duration>),
    OverQuota(Skip<u32>),
    Unavailable,
}

#[derive(Deserialize)]
pub(crate) struct Grant(Status, String, Kind, Limits, String);

impl From<Snapshot> for State {
    fn from(old: Snapshot) -> Self {
        let mut state = Self::default();
        (state.is_format_5, state.now, state.retention_now) = (true, old.now, old.now);
        (state.leader, state.anchors, state.page) = (old.leader, old.anchors, old.page);
        (state.target.model, state.target.change) = (old.model, old.model_change);
        state.pending = old.pending.into_iter().map(Into::into).collect();
        state.running = old.running.into_iter().map(|(id, it)| (id, it.into())).collect();
        state.ended = old.ended.convert();
        state.tombstones = old.tombstones.convert();
        state.private_chats = old.private_chats.convert();
        state.grants.merge(old.grants.into_iter().map(Into::into));
        state
    }
}

impl<K: Ord + Copy + Default, V> Expiring<K, V> {
    fn convert<New: From<V>>(self) -> expiring::Expiring<K, New> {
        let mut map = expiring::Expiring::default();
        for (key, value, account, bytes, written) in self.entries {
            map.insert(
                key,
                Entry { value: value.into(), account, bytes, written, is_spared: false },
            );
        }
        map
    }
}

impl From<Request> for records::Request {
    fn from(old: Request) -> Self {
        Self {
            stream: old.stream,
            account: old.account,
            gateway: 0,
            reader: None,
            _at_once: Skip::default(),
            // Only the label told how many there were.
            choices: 1,
            body: old.body,
            chat: old.chat,
            cache_scope: old.cache_scope,
            privacy: old.privacy,
            resuming: old.resuming,
            _background: Skip::default(),
            label: old.label,
            generation: old.generation,
            created: old.created,
            submission: 0,
            ticket_key: old.ticket_key,
            model: old.model,
            model_name: None,
            most_bytes: old.most_bytes,
        }
    }
}

impl From<Running> for records::Running {
    fn from(old: Running) -> Self {
        let mut running = Self::new(old.request.into(), old.owner, old.followed);
        (running.orphaned, running.epoch, running.text) = (old.orphaned, old.epoch, old.text);
        running
    }
}

impl From<Ended> for records::Ended {
    fn from(old: Ended) -> Self {
        let Ended { owner, seed, prompt_tokens, created, format, label, .. } = old;
        // The format stored neither the model's name nor, outside a response's label, the privacy.
        let (model, privacy, _progress) = Default::default();
        let description = Description {
            owner,
            model,
            seed,
            prompt_tokens,
            created,
            _progress,
            privacy,
            format,
            label,
        };
        Self::new(old.body, description, old.text, old.end.into())
    }
}

impl From<End> for records::End {
    fn from(end: End) -> Self {
        match end {
            End::Finished(finish, counts) => Self::Finished(finish, counts),
            End::Cancelled | End::NoRoom => Self::Cancelled,
            End::Deadly => Self::Deadly,
        }
    }
}

impl From<Grant> for keys::Grant {
    fn from(Grant(status, name, kind, limits, digest): Grant) -> Self {
        Self { status, name, kind, limits, digest, provenance: keys::Provenance::default() }
    }
}
