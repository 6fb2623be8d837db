//! When the ledger gives up on a stream that no anchor can run, and when it forgets what has ended.

use std::time::Duration;

use super::crashing_streams::needs_trial;
use crate::Settings;
use crate::decision::{Decision, Expired, Records};
use crate::state::State;

/// How long the ledger remembers that a stream was erased, and so refuses a repeat of its request.
/// With the default retention, the ledger stops growing after three quarters of an hour.
pub const TOMBSTONE_LIFE: Duration = Duration::from_secs(30 * 60);

/// Whether a ledger that serves can forget an erasure while its log grows by this many `entries`.
pub fn may_forget_erasure_within(entries: u64) -> bool {
    entries >= TOMBSTONE_LIFE.as_secs() / super::round_timer::LONGEST_ROUND.as_secs()
}
/// How long a refusal is kept for the anchor that submitted the request. It must be longer than
/// that anchor waits for an answer.
const REFUSAL_LIFE: Duration = Duration::from_secs(5);
/// A stream may wait this long for a token, however short the retention is. A long prompt can take minutes
/// on a CPU.
pub(crate) const SHORTEST_TIME_OUT: Duration = Duration::from_secs(15 * 60);

/// Ends the streams that have had no token for a whole retention of service, so that none holds its room or
/// holds up a change of model for ever. The wait begins again after each outage, and each lost owner.
///
/// A stream whose owners keep crashing has had no service. Its [trials](super::crashing_streams) decide its
/// end, unless no anchor is large enough to try it.
pub(super) fn time_outs(state: &State, now: Duration, settings: &Settings) -> Vec<Decision> {
    let latest = now.checked_sub(settings.retention.max(SHORTEST_TIME_OUT));
    let Some(latest) = latest.filter(|&it| state.anchors().serving_since() <= it) else {
        return Vec::new();
    };
    let overdue =
        state.streams().running().iter().filter(|(_, stream)| stream.last_token <= latest);
    let overdue = overdue.filter(|(_, stream)| !needs_trial(stream) || state.is_stranded(stream));
    overdue.map(|(&stream, it)| Decision::TimeOut { stream, last_token: it.last_token }).collect()
}

/// Forgets the records that are too old at `now`, which is a time by the expiry clock. The age of a private
/// chat's record counts only up to `turns_heard_until`, since the chat may have had a turn after that.
pub(super) fn expiries(
    state: &State,
    now: Duration,
    turns_heard_until: Duration,
    settings: &Settings,
) -> Vec<Decision> {
    let mut decisions = Vec::new();
    // Admission limits streams, tombstones and the records of private chats, none of which may be
    // dropped early. Refusals may take a quarter of `storage_bytes`. Beyond that, the account that
    // is charged most loses its oldest.
    let quarter = settings.storage_bytes / 4;
    for (records, now, life, most_bytes) in [
        (Records::EndedStreams, now, settings.retention, u64::MAX),
        (Records::Tombstones, now, TOMBSTONE_LIFE, u64::MAX),
        (Records::Refusals, now, REFUSAL_LIFE, quarter),
        (Records::PrivateChats, now.min(turns_heard_until), settings.privacy_memory, u64::MAX),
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
