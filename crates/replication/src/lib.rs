//! A state machine kept alike on every anchor, by openraft over redb.
//!
//! A [`Replica`] applies the same commands as all the others, in the same order, to a [`Machine`]
//! that lives in memory. It knows nothing of what the commands mean.
//!
//! Its parts, from the bottom up:
//!
//! - `storage` holds the log and the snapshots. Raft never waits for a disk; its messages do.
//! - `network` carries Raft's messages, proposals and images to other replicas.
//! - `node` is what the rest share.
//! - `rejoin` is what Raft lacks: the rule by which a replica that cannot trust its disk takes part
//!   again, and by which a cluster is founded only once.
//! - `members` says who should vote, and `steward` has the leader bring that about.
//! - `requests` takes a request to Raft, here or on the leader, and `answering` takes the others'.
//! - `service` says whether this replica may serve.
//! - `life` runs them all.

mod answering;
mod applier;
mod error;
mod floor;
mod life;
mod machine;
mod members;
mod meters;
mod network;
mod node;
mod raft;
mod rejoin;
mod replica;
mod requests;
mod service;
mod settings;
mod standing;
mod steward;
mod storage;
mod uptime;

pub use error::{Error, Unavailable};
pub use machine::{Machine, Portable};
pub use members::Listing;
pub use replica::Replica;
pub use settings::Settings;
pub use standing::Standing;
pub use storage::disk::{Disk, Folder, Pace};
#[cfg(feature = "simulation")]
pub use storage::memory_disk::{DiskCopy, MemoryDisk};
pub use uptime::within_uptime;

fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().expect("a panic elsewhere has broken this replica")
}
