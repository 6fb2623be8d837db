//! A state machine that is replicated on every anchor, using openraft, with its log stored in redb.
//!
//! A [`Replica`] applies the same commands as all the others, in the same order, to a [`Machine`]
//! that lives in memory. It knows nothing of what the commands mean.
//!
//! Its parts, from the bottom up:
//!
//! - `storage` holds the log and the snapshots. Raft itself never waits for the disk. Its outgoing
//!   messages are held back until the disk has what they promise.
//! - `rpc` carries Raft's messages, proposals and snapshots between replicas.
//! - `cluster` is this replica's view of the members and the leader, which most of the rest need.
//! - `commits` records what a replica has applied, so that it follows no leader that lacks any of it.
//! - `membership` says who votes, and when a restarted replica may vote again.
//! - `founding` begins a ledger, and `ancestry` says when a log of one ledger gives way to another.
//! - `elections` replaces a dead leader, and `health` says whether this replica may serve.
//! - `divergence` compares the machines' states at `checkpoints`. Only a state that it has confirmed
//!   becomes a snapshot.
//! - `versions` lets two releases run one ledger while they are swapped.
//! - [`operator`] founds a cluster, forces one to resume, and chooses between two ledgers.
//! - `node` puts them together, and `lifecycle` runs them all.

mod ancestry;
mod applier;
mod checkpoints;
mod cluster;
mod command;
mod commits;
mod compaction;
mod condition;
mod divergence;
mod elections;
mod error;
mod extensions;
mod founding;
mod health;
mod lifecycle;
mod lookahead;
mod machine;
mod membership;
mod metrics;
mod node;
pub mod operator;
mod preview;
mod purging;
mod raft;
mod repeats;
mod replica;
mod rpc;
mod settings;
mod status;
mod storage;
mod uptime;
mod verdict;
mod versions;

pub use error::{Error, Unavailable};
pub use extensions::Extensions;
pub use lookahead::Lookahead;
pub use machine::{Machine, Portable};
pub use membership::departure::confirms_erasure;
pub use membership::policy::{Listing, Member};
pub use membership::spread::sites_defeat_witness;
pub use preview::Preview;
pub use replica::Replica;
pub use rpc::messages::Removal;
pub use settings::Settings;
pub use status::Status;
pub use storage::disk::{Disk, Folder, IoMode};
pub use storage::inheritance::{EntryId, Inheritance, OldFormats};
#[cfg(feature = "simulation")]
pub use storage::inspect_simulated::Replayed;
#[cfg(feature = "simulation")]
pub use storage::memory_disk::{DiskCopy, MemoryDisk};
pub use storage::{has_no_ledger, take_back_if_unfinished};
pub use uptime::within_uptime;
pub use versions::holdouts::check_other_members;

/// The format of the files that a replica writes.
pub const DISK_FORMAT: u32 = storage::FORMAT;

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a panic elsewhere has broken this replica")
}
