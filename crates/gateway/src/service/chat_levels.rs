//! Finding out from the directory how private a turn's chat is.
//!
//! Most turns start while the directory is being asked, with their level [pending](Routing::pending). Whatever goes
//! wrong, the outcome is a routing with no level, and a cell runs such a stream as private.

use std::convert::Infallible;
use std::time::Duration;

use protocol::cells::Routing;
use protocol::holdings::LOST_CHATS;
use protocol::serving::Refusal;
use protocol::{ChatTurn, Privacy};
use tokio::sync::watch;

use super::Service;
use super::locating::Route;
use super::turn::{ExtraPrivacy, Turn};
use crate::upstream::BRIEF_TIMEOUT;

/// A directory that answers no one for this long is not slow but down, and its loss must not delay a first token
/// by a second.
const LONGEST_SILENCE: Duration = Duration::from_millis(700);

impl Service {
    /// The routing with which a turn that needs no claim is sent to a cell. [`Self::keep_current`] must follow.
    pub(super) async fn first_routing(
        &self,
        turn: Turn,
    ) -> Result<watch::Sender<Routing>, Refusal> {
        let cells = self.cells_now();
        let may_start_now = turn.extra_privacy == ExtraPrivacy::None
            && self.directory().is_some_and(|it| it.anchors_serving() > 0);
        Ok(watch::Sender::new(match may_start_now {
            true => Routing::pending(cells.layout.directory.generation),
            false => self.ask_for_level(turn, BRIEF_TIMEOUT).await?,
        }))
    }

    /// Replaces a pending `routing` by the directory's answer. It asks again whenever the layout has another
    /// generation of the directory than the one that answered, since no cell would take that answer.
    pub(super) async fn keep_current(
        &self,
        routing: &watch::Sender<Routing>,
        turn: Turn,
    ) -> Infallible {
        let mut layouts = self.shared.layout.subscribe();
        if routing.borrow().is_pending() {
            let directory = self.cells_now().directory.clone();
            routing.send_replace(tokio::select! {
                biased;
                answer = self.ask_for_level(turn, Routing::LEVEL_TIMEOUT) => answer.unwrap_or_default(),
                () = directory.until_silent_for(LONGEST_SILENCE) => Routing::default(),
            });
        }
        loop {
            let given_by = routing.borrow().generation;
            if given_by.is_some_and(|it| it != self.cells_now().layout.directory.generation)
                && let Ok(renewed) = self.ask_for_level(turn, BRIEF_TIMEOUT).await
            {
                routing.send_replace(renewed);
            }
            layouts.changed().await.expect("the service holds the sender");
        }
    }

    /// Reads the chat's privacy, and records the turn's. Only a level that has yet to be recorded is waited for
    /// beyond the `timeout`. The outcome is never pending.
    async fn ask_for_level(&self, turn: Turn, timeout: Duration) -> Result<Routing, Refusal> {
        let is_whole = self.merge_third_id(turn, timeout).await;
        let question = turn.question(turn.of_chat);
        let routing = match turn.extra_privacy {
            ExtraPrivacy::ToBeRecorded => match self.route(question).await? {
                Route::Directed(routing) => routing,
                Route::Traced(_) => Routing::default(),
            },
            _ => self.route_within(timeout, question).await?.unwrap_or_default(),
        };
        let routing = self.with_level(routing, turn, is_whole).await?;
        Ok(if routing.chat_privacy.is_some() { routing } else { Routing::default() })
    }

    /// A question names only two of a chat's ids. This one has the directory copy the level of a third to the
    /// chat's own. Returns false if it has not, so that its next answer may be too low.
    pub(super) async fn merge_third_id(&self, turn: Turn, timeout: Duration) -> bool {
        let Some(with_third_id) = turn.with_third_id else { return true };
        matches!(self.route_within(timeout, turn.question(with_third_id)).await, Ok(Some(_)))
    }

    /// Completes a `routing` that has no level for the chat. If it still has none, the stream runs as private.
    /// `is_whole` is what [`Self::merge_third_id`] returned.
    pub(super) async fn with_level(
        &self,
        routing: Routing,
        turn: Turn,
        is_whole: bool,
    ) -> Result<Routing, Refusal> {
        let answer = match routing {
            Routing { generation: Some(_), chat_privacy: None, .. } if is_whole => {
                self.ask_despite_loss(turn).await?.filter(|it| it.generation == routing.generation)
            }
            _ => is_whole.then_some(routing),
        };
        let chat_privacy = answer.and_then(|it| it.chat_privacy);
        if chat_privacy.is_none() {
            self.missed_turns.add(turn);
        }
        Ok(Routing { chat_privacy, ..routing })
    }

    /// A directory that may have lost the chat's record gives no level. Only some losses concern a chat that has
    /// had no reply yet, so it is asked again about such a chat. Any other is recorded as private.
    pub(super) async fn ask_despite_loss(&self, turn: Turn) -> Result<Option<Routing>, Refusal> {
        if turn.is_first {
            let question = turn.question(ChatTurn { former_chat: LOST_CHATS, ..turn.of_chat });
            let answer = self.route_briefly(question).await?;
            if answer.is_none_or(|it| it.chat_privacy.is_some()) {
                return Ok(answer);
            }
        }
        let question = turn.question(ChatTurn { privacy: Privacy::Private, ..turn.of_chat });
        Ok(match self.route(question).await? {
            Route::Directed(routing) => Some(routing),
            Route::Traced(_) => None,
        })
    }
}
