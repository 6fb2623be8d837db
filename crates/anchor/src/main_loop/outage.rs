//! Prefilling the interrupted replies during an outage.
//!
//! An anchor that has lost power has no KV blocks, and prefilling every reply again takes many seconds.
//! It has nothing else to do while it waits for a quorum, so it begins then, from its own disk. It cannot
//! know which streams it will be given, and takes them all. A block is named by its text, so one that turns
//! out not to be needed is never used, and it is erased with its stream once the anchor has joined.

use std::time::{Duration, Instant};

use ledger::Ledger;
use protocol::StandbyStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// An anchor that restarts beside a quorum has rejoined by then, and reads nothing.
const LONGEST_REJOIN: Duration = Duration::from_secs(1);
/// The prefix cache drops blocks that have gone unused for five minutes, so the texts are run again sooner.
const REFRESH_PERIOD: Duration = Duration::from_secs(120);

/// The replies that an anchor prefills until it has joined.
pub(super) struct Interrupted {
    reading: JoinSet<Vec<StandbyStream>>,
    streams: Vec<StandbyStream>,
    refreshed: Instant,
}

impl Interrupted {
    pub(super) fn new(ledger: Ledger, now: Instant) -> Self {
        let mut reading = JoinSet::new();
        reading.spawn(async move {
            sleep(LONGEST_REJOIN).await;
            ledger.interrupted_streams().await
        });
        Self { reading, streams: Vec::new(), refreshed: now }
    }

    /// The streams to prefill. Now and then there are none, so that the engine forgets which it has done.
    pub(super) fn streams(&mut self, now: Instant) -> Vec<StandbyStream> {
        if let Some(Ok(streams)) = self.reading.try_join_next() {
            self.streams = streams;
        }
        if now < self.refreshed + REFRESH_PERIOD {
            return self.streams.clone();
        }
        self.refreshed = now;
        Vec::new()
    }
}
