//! How far the prefill of a reply's prompt has come, for a client that shows it.

use protocol::serving::Prefill;
use tokio::sync::watch;

use super::transcript::Transcript;

/// One client's reading of those figures.
pub(crate) struct PrefillReader {
    transcript: watch::Receiver<Transcript>,
    last: Option<Prefill>,
}

impl PrefillReader {
    pub(super) fn new(transcript: watch::Receiver<Transcript>) -> Self {
        Self { transcript, last: None }
    }

    /// Waits for a new figure. There is none once the reply has begun. Cancelling this loses nothing.
    pub(crate) async fn next(&mut self) -> Option<Prefill> {
        let has_begun = |it: &Transcript| !it.pieces().is_empty();
        let transcript = self.transcript.wait_for(|it| has_begun(it) || it.prefill != self.last);
        let latest = transcript.await.ok().filter(|it| !has_begun(it))?.prefill;
        self.last = latest;
        latest
    }
}
