//! How a replica notices that a part of its state has gone bad in its memory.
//!
//! The replicas compare their states only every few seconds, so each also checks what it is about to use.
//!
//! | part of the state | checked by | when it has gone bad |
//! |---|---|---|
//! | what changes in place: the clocks, the anchors, a stream's placement | [`Guarded`] | the node stops |
//! | an entry of a large map, or its absence | [`CheckedMap`] | the node stops |
//! | what never changes: a request, the page, a token table | [`protocol::integrity::Checked`] | the node stops |
//! | what clients are told of a stream | [`Checksums`] | it is withheld until the replica is repaired |

mod guarded;
mod map;
mod reply;

pub(crate) use self::guarded::{Checksummed, Edit, Guarded};
pub(super) use self::map::CheckedMap;
pub(super) use self::reply::Checksums;
