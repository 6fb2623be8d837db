//! The histories that this gateway knows to have been open to peers, whichever gateway served them.
//!
//! They are only hints. They stay in memory, and a chat whose history is missing runs as private.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use protocol::serving::{HistoryDigest, HistoryNews};
use protocol::{Privacy, StreamId};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::history::History;

/// The older of two generations is dropped this often, so a digest lasts at most an hour.
const GENERATION: Duration = Duration::from_secs(30 * 60);
/// It is also dropped when the newer has this many entries. Both together then take about 35 MB.
const MOST_IN_A_GENERATION: usize = 1 << 19;
/// A client's next turn can overtake the news of its last reply, if another gateway served that.
const LONGEST_WAIT_FOR_NEWS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct KnownHistories {
    /// The newer comes first.
    generations: Mutex<[Generation; 2]>,
    has_grown: Notify,
}

#[derive(Default)]
struct Generation {
    levels: BTreeMap<HistoryDigest, Privacy>,
    by_completion: BTreeSet<(u64, HistoryDigest)>,
    /// News of a reply can arrive after the news of its erasure.
    erased: BTreeSet<u64>,
}

impl KnownHistories {
    /// The least level at which a request with this `history` may run.
    pub(crate) async fn privacy_of(&self, history: History) -> Privacy {
        let (whole, question) = match history {
            History::None => return Privacy::Open,
            History::Unknown => return Privacy::Private,
            History::EndsWithReply { whole, question } => (whole, question),
        };
        let once_known = async {
            loop {
                let growth = self.has_grown.notified();
                match self.get(whole) {
                    Some(privacy) => return privacy,
                    None if self.get(question).is_some() => growth.await,
                    None => return Privacy::Private,
                }
            }
        };
        timeout(LONGEST_WAIT_FOR_NEWS, once_known).await.unwrap_or(Privacy::Private)
    }

    fn get(&self, digest: HistoryDigest) -> Option<Privacy> {
        self.lock().iter().filter_map(|it| it.levels.get(&digest)).copied().max()
    }

    pub(crate) fn hear(&self, news: &HistoryNews) {
        let mut generations = self.lock();
        match *news {
            HistoryNews::Served { stream, privacy, ref digests } => {
                let completion = completion_of(stream);
                if generations.iter().all(|it| !it.erased.contains(&completion)) {
                    digests.iter().for_each(|&it| generations[0].add(completion, it, privacy));
                    self.has_grown.notify_waiters();
                }
            }
            HistoryNews::Erased(stream) => {
                generations.iter_mut().for_each(|it| it.remove(completion_of(stream)));
                generations[0].erased.insert(completion_of(stream));
            }
        }
        if generations[0].by_completion.len() + generations[0].erased.len() >= MOST_IN_A_GENERATION
        {
            age(generations);
        }
    }

    /// Never returns.
    pub(crate) async fn keep_forgetting(&self) {
        loop {
            sleep(GENERATION).await;
            age(self.lock());
        }
    }

    fn lock(&self) -> MutexGuard<'_, [Generation; 2]> {
        self.generations.lock().expect("no holder panics")
    }
}

impl Generation {
    fn add(&mut self, completion: u64, digest: HistoryDigest, privacy: Privacy) {
        let level = self.levels.entry(digest).or_insert(privacy);
        *level = privacy.max(*level);
        self.by_completion.insert((completion, digest));
    }

    fn remove(&mut self, completion: u64) {
        let all = (completion, HistoryDigest(0))..=(completion, HistoryDigest(u64::MAX));
        for (_, digest) in self.by_completion.extract_if(all, |_| true) {
            self.levels.remove(&digest);
        }
    }
}

/// Drops the older generation, once the lock has been released.
fn age(mut generations: MutexGuard<'_, [Generation; 2]>) {
    generations.swap(0, 1);
    let _oldest = std::mem::take(&mut generations[0]);
    drop(generations);
}

/// A short name for a stream's completion. If two shared one, erasing either would only lose the other's hints.
fn completion_of(stream: StreamId) -> u64 {
    let StreamId(id) = stream.completion();
    (id >> 64) as u64 ^ id as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    const WHOLE: HistoryDigest = HistoryDigest(1);
    const QUESTION: HistoryDigest = HistoryDigest(2);
    const HISTORY: History = History::EndsWithReply { whole: WHOLE, question: QUESTION };

    fn served(stream: u128, digests: impl IntoIterator<Item = HistoryDigest>) -> HistoryNews {
        let (stream, digests) = (StreamId(stream << 32), Vec::from_iter(digests));
        HistoryNews::Served { stream, privacy: Privacy::Open, digests }
    }

    #[tokio::test(start_paused = true)]
    async fn a_turn_waits_for_news_only_if_its_last_question_is_known() {
        let (known, began) = (KnownHistories::default(), tokio::time::Instant::now());
        assert_eq!(known.privacy_of(HISTORY).await, Privacy::Private);
        assert_eq!(began.elapsed(), Duration::ZERO);

        known.hear(&served(1, [QUESTION]));
        assert_eq!(known.privacy_of(HISTORY).await, Privacy::Private);
        let late_news = async {
            sleep(LONGEST_WAIT_FOR_NEWS / 2).await;
            known.hear(&served(1, [WHOLE]));
        };
        assert_eq!(tokio::join!(known.privacy_of(HISTORY), late_news).0, Privacy::Open);
    }

    #[test]
    fn an_erased_reply_leaves_no_digest_even_if_news_of_it_comes_later() {
        let known = KnownHistories::default();
        known.hear(&served(1, [QUESTION]));
        known.hear(&served(2, [HistoryDigest(3)]));
        age(known.lock());
        known.hear(&HistoryNews::Erased(StreamId(1 << 32)));
        known.hear(&served(1, [WHOLE]));
        let left = [WHOLE, QUESTION, HistoryDigest(3)].map(|it| known.get(it));
        assert_eq!(left, [None, None, Some(Privacy::Open)]);
    }

    #[tokio::test(start_paused = true)]
    async fn digests_are_dropped_within_an_hour_or_when_too_many_have_followed() {
        let known = KnownHistories::default();
        known.hear(&served(1, [WHOLE]));
        timeout(2 * GENERATION + Duration::from_secs(1), known.keep_forgetting()).await.ok();
        assert_eq!(known.get(WHOLE), None);

        known.hear(&served(1, [WHOLE]));
        for is_kept in [true, false] {
            known.hear(&served(2, (10..).take(MOST_IN_A_GENERATION).map(HistoryDigest)));
            assert_eq!(known.get(WHOLE).is_some(), is_kept);
        }
    }
}
