//! When the ledger gives up on a stream that no one reads, and when it forgets what has ended.

use std::time::Duration;

use crate::Settings;
use crate::decision::{Decision, Records};
use crate::state::State;

/// How long a repeat of an erased stream is told that it was erased. With the default retention,
/// the ledger stops growing after three quarters of an hour.
pub(crate) const TOMBSTONE_LIFE: Duration = Duration::from_secs(30 * 60);
/// How long after its last turn a private chat is known for one.
const PRIVACY_MEMORY: Duration = Duration::from_secs(24 * 60 * 60);
/// Longer than an anchor waits for the answer to a submission.
const REFUSAL_LIFE: Duration = Duration::from_secs(5);
/// More than thirty anchors finish in a quarter of an hour. Past this the oldest go early.
const MOST_RECORDS: usize = 500_000;
/// Past this too. It is 29 KB for each reply that three anchors finish in a quarter of an hour.
pub(crate) const MOST_ENDED_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 1 << 30 };

pub(super) fn due(state: &State, now: Duration, settings: &Settings) -> Vec<Decision> {
    let unfollowed = state
        .running()
        .iter()
        .filter(|(_, stream)| !stream.request.background && now - stream.followed > settings.grace);
    let abandon =
        unfollowed.map(|(&stream, it)| Decision::Abandon { stream, followed: it.followed });
    let lives = [
        (Records::EndedStreams, settings.retention),
        (Records::Tombstones, TOMBSTONE_LIFE),
        (Records::Refusals, REFUSAL_LIFE),
        (Records::PrivateChats, PRIVACY_MEMORY),
    ];
    let expire = lives.into_iter().filter_map(|(records, life)| {
        let (count, written) = state.ages(records);
        let is_heavy =
            matches!(records, Records::EndedStreams) && state.ended_bytes() > MOST_ENDED_BYTES;
        let most = if is_heavy { count * 99 / 100 } else { MOST_RECORDS };
        let old = written.enumerate().take_while(|&(at, it)| it + life <= now || count - at > most);
        old.last().map(|(_, up_to)| Decision::Expire { records, up_to })
    });
    abandon.chain(expire).collect()
}
