//! Makes sure that the directory hears of each turn that runs as private only because its chat's level is unknown.
//!
//! A chat's record lasts for a day after the last turn that the directory has heard of. So a turn that it missed,
//! or for which it may have lost the record, could otherwise be followed by one that peers read.
//! From ledger version 22 the turn's cell keeps a note of it too, which outlasts this gateway.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use protocol::serving::Refusal;
use tokio::time::sleep;

use super::Service;
use super::turn::Turn;

const TELL_EVERY: Duration = Duration::from_millis(500);

impl Service {
    /// Tells the directory of the turns that it has missed, whenever it serves. Never returns.
    pub(super) async fn keep_telling_missed_turns(self: Arc<Self>) {
        loop {
            sleep(TELL_EVERY).await;
            while self.cells().is_some_and(|it| it.directory.anchors_serving() > 0)
                && let turns = self.missed_turns.take_some()
                && !turns.is_empty()
            {
                let told =
                    join_all(turns.into_iter().map(|turn| self.tell_missed_turn(turn))).await;
                if told.contains(&false) {
                    break;
                }
            }
        }
    }

    /// Returns whether the directory answered. If not, the turn waits again.
    async fn tell_missed_turn(&self, turn: Turn) -> bool {
        let answer = match self.route_briefly(turn.question(turn.of_chat)).await {
            Ok(Some(routing)) if routing.chat_privacy.is_none() => {
                self.ask_despite_loss(turn).await
            }
            answer => answer,
        };
        let is_missed = matches!(answer, Ok(None) | Err(Refusal::Unavailable));
        if is_missed {
            self.missed_turns.add(turn);
        }
        !is_missed
    }
}
