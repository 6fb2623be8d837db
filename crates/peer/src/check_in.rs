//! Tells an anchor why this peer is not joining, so that the operator can tell it from one that is missing.

use std::convert::Infallible;
use std::time::Duration;

use protocol::Address;
use protocol::terminals::{CHECK_IN_PATH, CheckIn, Notice};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::connection::{JOIN_TIMEOUT, ask, open_socket};
use crate::{Dialer, Disconnect};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const REPEAT_EVERY: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// Every start begins with loading, which is worth a connection only if it takes this long.
const BRIEF_LOADING: Duration = Duration::from_secs(2);
/// How long the last check-in may hold up the program's exit.
const PARTING_TIMEOUT: Duration = Duration::from_secs(1);

/// Checks in whenever `reason` gives a new one, and then about once a minute for as long as that holds.
pub(crate) async fn keep_informed(
    dialer: &Dialer,
    reason: impl Fn() -> Option<Notice>,
) -> Infallible {
    let (mut latest, mut due) = (None, Instant::now());
    loop {
        if std::mem::replace(&mut latest, reason()) != latest {
            let is_loading = latest == Some(Notice::Loading);
            due = Instant::now() + if is_loading { BRIEF_LOADING } else { Duration::ZERO };
        }
        if let Some(notice) = latest.filter(|_| Instant::now() >= due) {
            let is_sent = check_in(dialer, notice, JOIN_TIMEOUT).await;
            let pause = if is_sent { REPEAT_EVERY } else { RETRY_AFTER };
            due = Instant::now() + pause.mul_f64(rand::random_range(0.75..1.0));
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub(crate) async fn say_stopped(dialer: &Dialer) {
    check_in(dialer, Notice::Stopped, PARTING_TIMEOUT).await;
}

/// Returns whether an anchor took the notice. It goes to the anchor that last heard from this peer, so
/// that one clock puts the peer's news in order.
async fn check_in(dialer: &Dialer, notice: Notice, time_limit: Duration) -> bool {
    let last = dialer.last_anchor.borrow().clone();
    let any = || dialer.all_anchors().into_iter().choose(&mut rand::rng());
    let Some(anchor) = last.clone().or_else(any) else { return false };
    let is_sent = matches!(timeout(time_limit, send(dialer, &anchor, notice)).await, Ok(Ok(())));
    // The peer may have joined another anchor meanwhile.
    if *dialer.last_anchor.borrow() == last {
        dialer.last_anchor.send_replace(is_sent.then_some(anchor));
    }
    is_sent
}

async fn send(dialer: &Dialer, anchor: &Address, notice: Notice) -> Result<(), Disconnect> {
    let (join_token, name) = (dialer.hello.join_token.clone(), dialer.hello.name.clone());
    let mut socket = open_socket(&*dialer.network, anchor, CHECK_IN_PATH).await?;
    // The anchor lists the others, and hangs up.
    ask(&mut socket, protocol::encode(&CheckIn { join_token, name, notice }), &dialer.book)
        .await
        .map(drop)
}
