//! Notices when commit after commit waits for one slow voter. No I/O.
//!
//! Half of an even number of voters are one short of a quorum. If they store each entry long before the
//! next voter does, then commits would be prompt without the vote of one that is down.

use std::time::Duration;

use tokio::time::Instant;

/// A request needs several commits in a row, and its gateway gives up if each takes much longer than this.
const SLOW_AFTER: Duration = Duration::from_millis(800);
/// Slow commits count together only if they end within this time of one another. A disk that hangs
/// therefore does not count, since no change of the voters could be committed beside it.
const LONGEST_GAP: Duration = Duration::from_secs(5);
const SLOW_COMMITS: u32 = 5;
/// Two are enough if commits have waited for this long with no break. The change of the voters takes up to two
/// more, and service must be back within 10 s.
const CRAWL_FOR: Duration = Duration::from_millis(2_500);
/// Under load the next commit begins to wait sooner than this after the last has ended.
const SHORTEST_BREAK: Duration = Duration::from_millis(400);

#[derive(Default)]
pub(super) struct SlowQuorum {
    committed: u64,
    /// Since when exactly half of the voters have held an entry that is not committed.
    one_short_since: Option<Instant>,
    /// How many commits have lately been slow, and when the last of them ended.
    slow: Option<(u32, Instant)>,
    /// When the first began of the slow commits that have followed one another with no break.
    crawling_since: Option<Instant>,
}

impl SlowQuorum {
    /// A vote waits for the same disks as a commit, so a slow campaign counts as the first slow commit.
    pub(super) fn after_campaign(began: Instant, now: Instant) -> Self {
        let slow = (now > began + SLOW_AFTER).then_some((1, now));
        Self { slow, crawling_since: Some(began), ..Self::default() }
    }

    /// Takes the number of entries that are `committed`, and that each voter has `stored`. Returns whether the
    /// quorum is slow.
    pub(super) fn observe(&mut self, committed: u64, stored: &[u64], now: Instant) -> bool {
        self.slow.take_if(|(_, last)| now > *last + LONGEST_GAP);
        let is_slow = |since: &Instant| now > *since + SLOW_AFTER;
        if std::mem::replace(&mut self.committed, committed) < committed
            && let Some(since) = self.one_short_since.take().filter(is_slow)
        {
            self.slow = Some((self.slow.map_or(1, |(count, _)| count + 1), now));
            self.crawling_since.get_or_insert(since);
        }
        let is_one_short = 2 * stored.iter().filter(|it| **it > committed).count() == stored.len();
        self.one_short_since = is_one_short.then(|| self.one_short_since.unwrap_or(now));
        let resumed = self.one_short_since.unwrap_or(now);
        self.crawling_since.take_if(|_| self.slow.is_none_or(|it| resumed > it.1 + SHORTEST_BREAK));
        let Some((count, _)) = &mut self.slow else { return false };
        if self.one_short_since.as_ref().is_some_and(is_slow)
            && self.crawling_since.is_some_and(|since| now > since + CRAWL_FOR)
        {
            *count = SLOW_COMMITS;
        }
        *count >= SLOW_COMMITS
    }
}
