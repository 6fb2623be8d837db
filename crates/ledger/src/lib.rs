//! The replicated record of streams.
//!
//! Every anchor holds a replica. The crate has three layers:
//!
//! - `state` is the deterministic state machine. Applying a `command` only checks it and records
//!   it, and makes no choices.
//! - `placement` holds every policy: admission, owners, standbys, migration, eviction and expiry.
//!   It runs on the leader, whose `controller` logs each `decision`. Releases with different
//!   policies can therefore share a ledger. Neither layer does I/O or reads a clock.
//! - The other modules are what one anchor uses: a [`Ledger`] to write through,
//!   [`OwnershipChanges`] that say which streams to run, and a [`Follower`] for each gateway, which
//!   is the only source of [`Committed`] tokens.

mod command;
mod committed_tokens;
mod controller;
mod decision;
mod first_tokens;
mod handle;
mod heartbeat;
#[cfg(feature = "simulation")]
mod inspection;
mod local;
mod lost_chats;
mod metrics;
mod outbox;
mod ownership_changes;
mod peer_access;
mod placement;
mod recorded_settings;
mod request;
mod settings;
mod state;
#[cfg(test)]
mod tests;
mod text;
mod timelines;
mod token_table;
mod unreplicated;

pub use command::{
    DirectoryCommand, Erasure, LeaseChange, ModelRefusal, TerminalClaim, TerminalCounts,
    erasing_command, founding_command,
};
pub use committed_tokens::{Committed, Follower, Updates};
pub use decision::Placement;
pub use handle::{DirectoryView, Inventory, Ledger};
#[cfg(feature = "simulation")]
pub use inspection::Inspection;
pub use ownership_changes::{OwnershipChange, OwnershipChanges};
pub use placement::expiry::{TOMBSTONE_LIFE, may_forget_erasure_within};
pub use placement::policy::Policy;
pub use protocol::versioned::OLDEST_SERVED_VERSION;
pub use request::{Lookup, StreamRequest, fallback_seed};
pub use settings::{Role, Settings};
pub use state::ModelRecord;
pub use state::{
    Lease, LeaseTable, Member, NO_LEASE, TerminalList, began_in_one_ledger, inherited,
};
pub use token_table::TokenTable;
pub use unreplicated::Unreplicated;

/// The newest version of the commands, of the state, and of what each command does to the state. The
/// ledger moves to it once every anchor can run it. `scripts/record-ledger` raises it.
pub const VERSION: u32 = 23;

/// The oldest version whose stored ledgers this release can open. It raises such a ledger before it serves.
pub const OLDEST_VERSION: u32 = 20;
