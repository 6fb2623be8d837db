//! When the ledger gives up on a stream that no one reads, and when it forgets what has ended.

use std::time::Duration;

use crate::Settings;
use crate::decision::{Decision, Expired, Records};
use crate::state::{Running, State};

/// How long the ledger remembers that a stream was erased, and so refuses a repeat of its request.
/// With the default retention, the ledger stops growing after three quarters of an hour.
pub(crate) const TOMBSTONE_LIFE: Duration = Duration::from_secs(30 * 60);
/// How long after a private chat's last turn the ledger still makes its further turns private.
const PRIVACY_MEMORY: Duration = Duration::from_secs(24 * 60 * 60);
/// How long a refusal is kept for the anchor that submitted the request. It must be longer than
/// that anchor waits for an answer.
const REFUSAL_LIFE: Duration = Duration::from_secs(5);

pub(super) fn abandonments(state: &State, now: Duration, settings: &Settings) -> Vec<Decision> {
    let overdue_before = state.grace_backstop().overdue_before(settings.grace);
    // No client can read a stream during an outage, so the grace period starts again when the
    // outage ends.
    let is_overdue = |since: Duration| {
        let since = since.max(state.last_outage());
        now - since > settings.grace || since < overdue_before
    };
    let is_abandoned = |stream: &Running| !stream.request.background && is_overdue(stream.followed);
    let abandoned = state.running().iter().filter(|(_, stream)| is_abandoned(stream));
    let unwanted = state.unwanted().filter(|&(_, last_wanted)| is_overdue(last_wanted));
    let exits = state.exits_in_grace().chain(state.exits_before_delivery());
    let exits = exits.filter(|&(_, seen)| is_overdue(seen));
    abandoned
        .map(|(&stream, it)| Decision::Abandon { stream, followed: it.followed })
        .chain(unwanted.map(|(stream, last_wanted)| Decision::Erase { stream, last_wanted }))
        .chain(exits.map(|(gateway, _)| Decision::EndGrace { gateway }))
        .collect()
}

/// Forgets the records that are too old at `now`, which is a time by the retention clock.
pub(super) fn expiries(state: &State, now: Duration, settings: &Settings) -> Vec<Decision> {
    let mut decisions = Vec::new();
    // Admission limits streams, tombstones and the records of private chats, none of which may be
    // dropped early. Refusals may take a quarter of `storage_bytes`. Beyond that, the account that
    // is charged most loses its oldest.
    let quarter = settings.storage_bytes / 4;
    for (records, life, most_bytes) in [
        (Records::EndedStreams, settings.retention, u64::MAX),
        (Records::Tombstones, TOMBSTONE_LIFE, u64::MAX),
        (Records::Refusals, REFUSAL_LIFE, quarter),
        (Records::PrivateChats, PRIVACY_MEMORY, u64::MAX),
    ] {
        let (oldest, charges) = state.records(records);
        let old = now.checked_sub(life).filter(|&time| oldest.is_some_and(|it| it <= time));
        let excess =
            charges.total().checked_sub(most_bytes).filter(|&bytes| bytes > 0).and_then(|bytes| {
                let account = charges.largest(|_| true)?;
                Some(Expired::OldestOf { account, bytes, written_by: Duration::MAX })
            });
        let expired = old.map(Expired::WrittenBy).into_iter().chain(excess);
        decisions.extend(expired.map(|expired| Decision::Expire { records, expired }));
    }
    decisions
}
