//! Bringing the gateway's copy of the keys and the page up to date, before it answers from that copy.
//!
//! Anchors announce each change, but a gateway cannot tell by itself that it has missed none: it may
//! have been paused, or its anchors may be behind. So it asks an anchor, which asks the leader. One
//! question serves all the requests that arrived before it was sent. Questions for requests that no
//! quota covers are also spaced out, so a flood of bad keys costs the ledger no more than a trickle.

use std::sync::Arc;
use std::time::Duration;

use protocol::changes::ChangeCount;
use protocol::serving::{FromGateway, Refusal};
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use super::Upstream;

/// The least time from one question to the next, unless a metered request is waiting.
const SPACING: Duration = Duration::from_millis(20);

/// Requests are numbered from 1 as they begin to wait.
#[derive(Default)]
pub(super) struct CatchUps {
    wanted: watch::Sender<Wanted>,
    /// The latest request that had arrived before the last answered question, and that answer.
    answered: watch::Sender<(u64, ChangeCount)>,
}

/// The numbers of the latest request, and of the latest that is charged to a quota.
#[derive(Default)]
struct Wanted {
    any: u64,
    metered: u64,
}

impl Upstream {
    /// Returns once the keyring and the page hold every change that was committed before the call.
    pub(crate) async fn catch_up(&self) -> Result<ChangeCount, Refusal> {
        self.await_question(true).await
    }

    /// The same, for a request that is charged to no quota.
    pub(crate) async fn catch_up_unmetered(&self) -> Result<ChangeCount, Refusal> {
        self.await_question(false).await
    }

    async fn await_question(&self, is_metered: bool) -> Result<ChangeCount, Refusal> {
        let (mut answered, mut own) = (self.catch_ups.answered.subscribe(), 0);
        self.catch_ups.wanted.send_modify(|wanted| {
            own = wanted.any + 1;
            *wanted = Wanted { any: own, metered: if is_metered { own } else { wanted.metered } };
        });
        match self.before_giving_up(answered.wait_for(|&(covered, _)| covered >= own)).await {
            Some(Ok(answer)) => Ok(answer.1),
            _ => Err(Refusal::Unavailable),
        }
    }
}

/// Asks the anchors whenever a request is waiting. Never returns.
pub(super) async fn serve(upstream: Arc<Upstream>) {
    let CatchUps { wanted, answered } = &upstream.catch_ups;
    let (mut wanted, mut covered) = (wanted.subscribe(), 0);
    loop {
        let latest = wanted.wait_for(|it| it.any > covered).await.expect("it has a sender").any;
        let next_question = Instant::now() + SPACING;
        let question = |request_id| FromGateway::CatchUp { request_id };
        if let Ok(count) = upstream.ask(question).await {
            covered = latest;
            answered.send_replace((covered, count));
        }
        drop(timeout_at(next_question, wanted.wait_for(|it| it.metered > latest)).await);
    }
}
