//! Takes a peer whose connection was lost back to the anchor that has its record.

use std::pin::pin;
use std::time::Duration;

use protocol::Address;
use tokio::time::{Instant, timeout};

use crate::Disconnect;

/// How long that anchor has to answer before another is asked too. One that is dead delays the peer by this much.
const HEAD_START: Duration = Duration::from_millis(300);
/// A peer that loses a second connection this soon goes elsewhere, since the path to that anchor may be at fault.
const SECOND_LOSS: Duration = Duration::from_secs(60);

/// What makes a peer's connections one peer's, for as long as its process runs.
pub(crate) struct Session {
    /// Only anchors are told this.
    pub(crate) secret: u128,
    /// The anchor that the next attempts to join prefer.
    pub(crate) home: Option<Address>,
    last_loss: Option<Instant>,
}

impl Session {
    pub(crate) fn new() -> Self {
        Self { secret: rand::random(), home: None, last_loss: None }
    }

    /// The connection to `anchor` is over. The peer returns there unless that anchor has sent it away.
    pub(crate) fn note_end(&mut self, anchor: &Address, cause: &Disconnect) {
        let returns = match cause {
            Disconnect::MachineBusy | Disconnect::Behind => true,
            Disconnect::Io(_) | Disconnect::Socket(_) | Disconnect::Silent => {
                self.last_loss.replace(Instant::now()).is_none_or(|it| it.elapsed() > SECOND_LOSS)
            }
            _ => false,
        };
        self.home = returns.then(|| anchor.clone());
    }
}

/// Races two attempts to connect, of which the first has a head start, as in Happy Eyeballs. An error is the second's.
pub(crate) async fn prefer<T>(
    first: impl Future<Output = Result<T, Disconnect>>,
    second: impl Future<Output = Result<T, Disconnect>>,
) -> Result<T, Disconnect> {
    let mut first = pin!(first);
    match timeout(HEAD_START, &mut first).await {
        Ok(Ok(opened)) => Ok(opened),
        Ok(Err(_)) => second.await,
        Err(_) => tokio::select! {
            biased;
            Ok(opened) = first => Ok(opened),
            outcome = second => outcome,
        },
    }
}
