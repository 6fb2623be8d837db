//! The list of terminals: what a peer says of itself, what the ledger keeps, and how a gateway reads it.
//!
//! The ledger has one row for each terminal, so that one which is missing stays listed. What a terminal is
//! doing now is only in its anchor's memory. So no disk ever shows that a patron was using it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::keys::KeyLimits;
use crate::report::PeerStats;
use crate::usage::{BatchId, Tally};
use crate::{CallerId, CellId, JoinTokenId, digest};

/// The path of the WebSocket on which a peer sends a [`CheckIn`].
pub const CHECK_IN_PATH: &str = "/check-in";
/// How the `User-Agent` of the peer that ships begins. Its version follows.
pub const AGENT_PREFIX: &str = "draftmesh-peer/";
/// The most rows in one message. Tokens share the link, and must not wait behind a long list.
pub const PAGE_ROWS: usize = 1024;
/// The most names that are remembered for any join token.
const MAX_NAMES: u32 = 50_000;
const DAY_MS: u64 = 24 * 3_600_000;

/// How many names are remembered for a join token. It is enough to replace all of a branch's machines.
pub fn max_names(limits: KeyLimits) -> u32 {
    limits.terminals.map_or(MAX_NAMES, |count| (2 * count.get().min(MAX_NAMES) + 10).min(MAX_NAMES))
}

/// What a terminal calls itself if it is given no name, such as `desk-12 (3f9a01c7)`. Clones of one image may share
/// a host name, and differ only in the UUID that their firmware has. The result has at most 64 characters.
pub fn default_name(host_name: &str, firmware_uuid: u128) -> String {
    let mark = u32::from_le_bytes(digest("draftmesh terminal's firmware", &firmware_uuid));
    format!("{host_name:.53} ({mark:08x})")
}

/// The host name in a [`default_name`].
pub fn host_name_in(name: &str) -> Option<&str> {
    let (host_name, mark) = name.strip_suffix(')')?.rsplit_once(" (")?;
    (mark.len() == 8 && mark.bytes().all(|it| it.is_ascii_hexdigit())).then_some(host_name)
}

/// Says why a peer is not joining. The anchor sends no answer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckIn {
    /// As in a `Hello`.
    pub join_token: String,
    /// As in a `Hello`.
    pub name: String,
    /// Why.
    pub notice: Notice,
}

/// A peer's own reason for not joining.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    /// The program is exiting.
    Stopped,
    /// There has been input lately.
    InUse,
    /// Its `--pause-file` exists.
    PauseFile,
    /// It is outside its `--hours`, or on its battery.
    OutsideHours,
    /// It cannot tell whether the machine is in use.
    CannotWatch,
    /// It is fetching its first draft model.
    Downloading,
    /// It is getting its first draft model ready.
    Loading,
    /// No draft model fits in its memory.
    NoMemory,
    /// No draft model can be stored on its disk.
    NoDisk,
    /// Its draft model could not be loaded.
    BadModel,
}

/// Why a terminal is not in an anchor's pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Absence {
    /// No reason is known, or none may be kept.
    #[default]
    Unknown,
    /// The peer gave this reason.
    Said(Notice),
    /// It has only just connected, or has been sent to another anchor.
    Connecting,
    /// It was refused for its vocabulary.
    WrongModel,
    /// It was refused for its version of the protocol.
    WrongVersion,
    /// It was refused because its join token had no place left.
    OverLimit,
    /// It was refused because the anchor had no room.
    AnchorFull,
    /// Its connection was closed from the other end.
    HungUp,
    /// It stopped answering pings.
    LostConnection,
    /// It sent something that is not in the protocol.
    Malformed,
}

/// All that is remembered of a terminal. Its name and version are untrusted text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terminal {
    /// What it calls itself.
    pub name: String,
    /// The release that it says it runs.
    pub version: String,
    /// The draft model that it used most, when it last had one. Empty if that is not known.
    pub drafter: String,
    /// How many of its draft tokens were accepted.
    pub tokens: u64,
    /// The tokens that it supplied to cells which have since left. They are kept apart, so that a row
    /// which is handed over twice counts them once.
    pub inherited_tokens: BTreeMap<CellId, u64>,
    /// When it was last heard from, in milliseconds since 1970, by its anchor's clock.
    pub last_seen_ms: u64,
    /// Why it is absent, if it is.
    pub absence: Absence,
}

impl Terminal {
    /// Whether this is later news than `other`. A time that is far ahead of `now_ms` came from a clock
    /// that was wrong, and must not outrank the truth until that time comes.
    pub fn supersedes(&self, other: &Self, now_ms: u64) -> bool {
        let time =
            |it: &Self| Some(it.last_seen_ms).filter(|&ms| ms <= now_ms.saturating_add(DAY_MS));
        time(self) >= time(other)
    }

    /// Adds what only an `earlier` record of the same terminal has.
    pub fn following(mut self, earlier: &Self) -> Self {
        for (&cell, &tokens) in &earlier.inherited_tokens {
            let kept = self.inherited_tokens.entry(cell).or_default();
            *kept = tokens.max(*kept);
        }
        let drafter = if self.drafter.is_empty() { earlier.drafter.clone() } else { self.drafter };
        Self { drafter, tokens: self.tokens.saturating_add(earlier.tokens), ..self }
    }
}

/// A terminal is known by its join token and its name, so no branch can touch another's rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TerminalId {
    /// Its join token.
    pub token: JoinTokenId,
    /// A digest of its name.
    pub name: [u8; 8],
}

impl TerminalId {
    /// The id of the terminal that has this join token and name.
    pub fn new(token: JoinTokenId, name: &str) -> Self {
        Self { token, name: digest("draftmesh terminal", &name) }
    }
}

/// News of one terminal, for the ledger.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// Which terminal.
    pub id: TerminalId,
    /// A new name is dropped if its join token has this many.
    pub max_names: u32,
    /// Its new row, with only the tokens that this anchor has not reported before.
    pub terminal: Terminal,
}

/// Takes a terminal off the list, unless it has been seen again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retirement {
    /// Which terminal.
    pub id: TerminalId,
    /// When it was last seen, as far as the sender knew.
    pub last_seen_ms: u64,
}

/// One anchor's batch of changes to the ledger's list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListChanges {
    /// The time by that anchor's clock.
    pub now_ms: u64,
    /// The rows to add or bring up to date.
    pub sightings: Vec<Sighting>,
    /// The rows that have expired.
    pub expired: Vec<Retirement>,
}

impl ListChanges {
    /// Whether it would change nothing.
    pub fn is_empty(&self) -> bool {
        self.sightings.is_empty() && self.expired.is_empty()
    }
}

/// What an anchor's peers have done since it last told the ledger.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Supply {
    /// The name of the anchor's model.
    pub model: String,
    /// The chats read and the tokens supplied, by each join token's terminals.
    pub branches: BTreeMap<JoinTokenId, Tally>,
    /// What has changed in the list of terminals.
    pub terminals: ListChanges,
}

/// The counts of tokens in one of an anchor's batches, without the rest of its news.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenBatch {
    /// Which batch.
    pub id: BatchId,
    /// What it adds to each terminal's count.
    pub tokens: Vec<(TerminalId, u64)>,
}

impl TokenBatch {
    /// The changes that add these tokens. They make no new row, so a forgotten terminal stays forgotten,
    /// and their sightings are older than any row's.
    pub fn to_changes(&self) -> ListChanges {
        let sighting = |&(id, tokens): &(_, _)| Sighting {
            id,
            max_names: 0,
            terminal: Terminal { tokens, ..Terminal::default() },
        };
        let sightings = self.tokens.iter().map(sighting).collect();
        ListChanges { now_ms: u64::MAX, sightings, expired: Vec::new() }
    }
}

/// The two places that have rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListSource {
    /// The terminals that the anchor has heard from lately. Only the ledger gives their tokens.
    Memory,
    /// The cluster's list.
    Ledger,
}

/// What a gateway asks of a [`ListSource`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ListRequest {
    /// Send the [`PAGE_ROWS`] rows that follow this one, or the first. A shorter page is the last.
    Read(Option<TerminalId>),
    /// Take these off the list for an operator. The answer has no rows.
    Forget(CallerId, Vec<Retirement>),
}

/// A row, as a gateway gets it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListRow {
    /// Which terminal.
    pub id: TerminalId,
    /// What is known of it.
    pub terminal: Terminal,
    /// Whether it is there now.
    pub presence: Presence,
}

/// Whether a terminal is in touch with an anchor.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Presence {
    /// It is not.
    Gone,
    /// It is running, but is not in the pool. Its [`Absence`] says why. If that is unknown, the anchor has
    /// only just started, and has yet to hear from it.
    Waiting,
    /// This many peers with its name are in the pool. These are the figures of the least trusted.
    Joined(u32, PeerStats),
}
