//! How a ledger begins, and what a replica does when it meets another ledger of its cluster.
//!
//! Every ledger begins in the same way. One replica, the *source*, founds a new id from its own log,
//! which may be empty, may be the most advanced that has survived, or may be of an earlier disk format:
//!
//! 1. The source asks each *survivor* for a durable *pledge* to vote in no other ledger.
//! 2. With all the pledges, it writes the new id and the first members after its log, in one commit.
//! 3. The others set their logs aside and copy the new ledger, or only its end if it begins with their
//!    own logs. They delete the old files once the new ledger has committed.
//!
//! A founding that stops before the second step has changed no log, and its pledges lapse when the
//! source says so. `plan` works out a founding, `orders` carries it out, and `meeting` says which ledger
//! a replica follows. If neither of two ledgers gives way, `precedence` says which may go on.

pub(crate) mod foundings;
pub(crate) mod meeting;
pub(crate) mod orders;
pub(crate) mod pause;
pub(crate) mod plan;
pub(crate) mod precedence;
pub(crate) mod rivals;
#[cfg(test)]
mod tests;
