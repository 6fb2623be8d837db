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

use crate::history::{History, MOST_FORMS};

/// The older of two generations is dropped this often, so a digest lasts at most an hour.
const GENERATION: Duration = Duration::from_secs(30 * 60);
/// It is also dropped when the newer has this many entries. Each table then takes about 35 MB.
const MOST_IN_A_GENERATION: usize = 1 << 19;
/// A client's next turn can overtake the news of its last reply, if another gateway served that.
const LONGEST_WAIT_FOR_NEWS: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct KnownHistories {
    whole: Table,
    /// The places at which replies may have been stopped. Each reply has dozens, and few are ever looked for, so
    /// they must not push the others out.
    cut: Table,
    has_grown: Notify,
}

/// The newer generation comes first.
#[derive(Default)]
struct Table(Mutex<[Generation; 2]>);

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

    pub(super) fn get(&self, digest: HistoryDigest) -> Option<Privacy> {
        self.whole.get(digest).max(self.cut.get(digest))
    }

    pub(crate) fn hear(&self, news: &HistoryNews) {
        match news {
            HistoryNews::Served { digests, .. } => {
                let table = if digests.len() > MOST_FORMS { &self.cut } else { &self.whole };
                table.hear(news);
                self.has_grown.notify_waiters();
            }
            HistoryNews::Erased(_) => self.tables().for_each(|it| it.hear(news)),
        }
    }

    /// Never returns.
    pub(crate) async fn keep_forgetting(&self) {
        loop {
            sleep(GENERATION).await;
            self.tables().for_each(|it| age(it.lock()));
        }
    }

    fn tables(&self) -> impl Iterator<Item = &Table> {
        [&self.whole, &self.cut].into_iter()
    }
}

impl Table {
    fn get(&self, digest: HistoryDigest) -> Option<Privacy> {
        self.lock().iter().filter_map(|it| it.levels.get(&digest)).copied().max()
    }

    fn hear(&self, news: &HistoryNews) {
        let mut generations = self.lock();
        match *news {
            HistoryNews::Served { stream, privacy, ref digests } => {
                let completion = completion_of(stream);
                if generations.iter().all(|it| !it.erased.contains(&completion)) {
                    digests.iter().for_each(|&it| generations[0].add(completion, it, privacy));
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

    fn lock(&self) -> MutexGuard<'_, [Generation; 2]> {
        self.0.lock().expect("no holder panics")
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
        age(known.whole.lock());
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
            let digests = (10..).take(MOST_IN_A_GENERATION).map(HistoryDigest);
            digests.for_each(|digest| known.hear(&served(2, [digest])));
            assert_eq!(known.get(WHOLE).is_some(), is_kept);
        }
    }

    #[test]
    fn the_places_at_which_replies_may_have_been_stopped_push_out_only_one_another() {
        let (known, cuts) = (KnownHistories::default(), |from| (from..).map(HistoryDigest));
        known.hear(&served(1, [WHOLE]));
        known.hear(&served(1, cuts(3).take(MOST_FORMS + 1)));
        assert_eq!(known.get(HistoryDigest(3)), Some(Privacy::Open));
        (0..2).for_each(|_| known.hear(&served(2, cuts(10).take(MOST_IN_A_GENERATION))));
        assert_eq!([WHOLE, HistoryDigest(3)].map(|it| known.get(it)), [Some(Privacy::Open), None]);
        known.hear(&HistoryNews::Erased(StreamId(2 << 32)));
        assert_eq!(known.get(HistoryDigest(10)), None);
    }

    #[test]
    #[should_panic(expected = "the reply that was kept has lost its digest")]
    fn erasing_one_of_two_identical_replies_leaves_the_other_known() {
        let known = KnownHistories::default();
        [1, 2].into_iter().for_each(|stream| known.hear(&served(stream, [WHOLE])));
        known.hear(&HistoryNews::Erased(StreamId(1 << 32)));
        assert!(known.get(WHOLE).is_some(), "the reply that was kept has lost its digest");
    }
}
