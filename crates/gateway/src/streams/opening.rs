//! Getting a stream into the ledger while anchors fail.
//!
//! Every attempt names the same stream, so any number of them make one.

use std::time::Duration;

use protocol::serving::{Opened, Opening, Refusal};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout, timeout_at};

use super::{PATIENCE, Streams};

/// An anchor that takes this long may be paused, so another is asked as well.
const ASK_ANOTHER_AFTER: Duration = Duration::from_millis(250);
/// The pause after an anchor finds no quorum, or when there is none to ask.
const RETRY_AFTER: Duration = Duration::from_millis(25);
/// When it is the ledger that is slow, more attempts only slow it further.
const MAX_UNANSWERED: usize = 3;

/// Asks the anchors in turn, from the `first`, until one gives a definite answer or patience ends.
pub(super) async fn open(
    streams: &Streams,
    opening: &Opening,
    first: usize,
) -> Result<Opened, Refusal> {
    timeout(PATIENCE, persist(streams, opening, first)).await.unwrap_or(Err(Refusal::Unavailable))
}

async fn persist(streams: &Streams, opening: &Opening, mut next: usize) -> Result<Opened, Refusal> {
    let (answer, mut answers) = mpsc::channel(MAX_UNANSWERED);
    let mut unanswered = Vec::new();
    loop {
        let mut next_attempt = Instant::now() + RETRY_AFTER;
        if unanswered.len() < MAX_UNANSWERED
            && let Some(line) = streams.switchboard().ask(opening, next, &unanswered, &answer)
        {
            unanswered.push(line);
            next = line.0 + 1;
            next_attempt = Instant::now() + ASK_ANOTHER_AFTER;
        }
        while let Ok(Some((line, outcome))) = timeout_at(next_attempt, answers.recv()).await {
            if outcome != Err(Refusal::Unavailable) {
                return outcome;
            }
            unanswered.retain(|&asked| asked != line);
            next_attempt = next_attempt.min(Instant::now() + RETRY_AFTER);
        }
    }
}
