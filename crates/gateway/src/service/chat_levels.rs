//! Finding out from the directory how private a turn's chat is.
//!
//! Most turns start while the directory is being asked, with their level [pending](ChatLevel::Pending). Whatever goes
//! wrong, the level is [unanswered](ChatLevel::Unanswered). A cell runs such a stream as private, and keeps a note of
//! it for the directory.

use std::convert::Infallible;
use std::time::Duration;

use protocol::cells::{ChatLevel, Routing};
use protocol::holdings::LOST_CHATS;
use protocol::serving::Refusal;
use protocol::{ChatTurn, Privacy};
use tokio::sync::watch;

use super::Service;
use super::locating::Route;
use super::turn::{ExtraPrivacy, Turn};

/// A directory that answers no one for this long is not slow but down, and its loss must not delay a first token
/// by a second.
const LONGEST_SILENCE: Duration = Duration::from_millis(700);

impl Service {
    /// The routing with which a turn that needs no claim is sent to a cell. [`Self::keep_current`] must follow.
    pub(super) async fn first_routing(
        &self,
        turn: Turn,
    ) -> Result<watch::Sender<Routing>, Refusal> {
        // An answer that settles a pending level would open a turn whose history is unknown.
        let may_start_now = turn.extra_privacy == ExtraPrivacy::None
            && !turn.has_unknown_history
            && self.directory().is_some_and(|it| it.anchors_serving() > 0);
        let generation = self.cells_now().layout.directory.generation;
        let level = match may_start_now {
            true => ChatLevel::Pending { generation },
            false => self.ask_for_level(turn).await?,
        };
        Ok(watch::Sender::new(level.for_cell()))
    }

    /// Replaces a pending `routing` by the directory's answer. It asks again whenever the layout has another
    /// generation of the directory than the one that answered, since no cell would take that answer.
    pub(super) async fn keep_current(
        &self,
        routing: &watch::Sender<Routing>,
        turn: Turn,
    ) -> Infallible {
        let mut layouts = self.shared.layout.subscribe();
        loop {
            let (sent, generation) =
                (*routing.borrow(), self.cells_now().layout.directory.generation);
            if (sent.is_pending() || sent.generation.is_some_and(|it| it != generation))
                && let Ok(level) = self.ask_for_level(turn).await
            {
                routing.send_replace(level.for_cell());
                if sent.is_pending() {
                    continue;
                }
            }
            layouts.changed().await.expect("the service holds the sender");
        }
    }

    /// Reads the chat's privacy, and records the turn's. The outcome is never pending. Only a turn that asks for
    /// more privacy than its key has can be refused.
    async fn ask_for_level(&self, turn: Turn) -> Result<ChatLevel, Refusal> {
        let asking = async {
            let is_whole = self.merge_third_id(turn).await;
            let level = match turn.extra_privacy {
                ExtraPrivacy::ToBeRecorded => self.record_level(turn, turn.of_chat).await?,
                _ if is_whole => self.read_level(turn, turn.of_chat).await?,
                _ => ChatLevel::Unanswered,
            };
            self.complete_level(level, turn, is_whole).await
        };
        match turn.extra_privacy {
            ExtraPrivacy::ToBeRecorded => asking.await,
            ExtraPrivacy::ForEveryTurn => self.await_level(asking).await,
            ExtraPrivacy::None => self.await_level(asking).await.or(Ok(ChatLevel::Unanswered)),
        }
    }

    /// The outcome of `asking`, unless the directory is too slow or has fallen silent. This alone decides how long
    /// a turn waits for a level that it can do without.
    async fn await_level(
        &self,
        asking: impl Future<Output = Result<ChatLevel, Refusal>>,
    ) -> Result<ChatLevel, Refusal> {
        let directory = self.cells_now().directory.clone();
        tokio::select! {
            biased;
            level = self.shared.delays.timeout(Routing::LEVEL_TIMEOUT, asking) => {
                level.unwrap_or(Ok(ChatLevel::Unanswered))
            }
            () = directory.until_silent_for(LONGEST_SILENCE) => Ok(ChatLevel::Unanswered),
        }
    }

    /// Asks about `turn` under the ids of `named`, and does without an answer if need be.
    async fn read_level(&self, turn: Turn, named: ChatTurn) -> Result<ChatLevel, Refusal> {
        let answer = self.route_within(Routing::LEVEL_TIMEOUT, turn.question(named));
        self.await_level(async { Ok(answer.await?.map_or(ChatLevel::Unanswered, ChatLevel::of)) })
            .await
    }

    /// The same, but it fails unless the directory or some cell has the level on record.
    async fn record_level(&self, turn: Turn, named: ChatTurn) -> Result<ChatLevel, Refusal> {
        Ok(match self.route(turn.question(named)).await? {
            Route::Directed(answer) => ChatLevel::of(answer),
            Route::Traced(_) => ChatLevel::Unanswered,
        })
    }

    /// A question names only two of a chat's ids. This one has the directory copy the level of a third to the
    /// chat's own. Returns false if it has not, so that its next answer may be too low.
    pub(super) async fn merge_third_id(&self, turn: Turn) -> bool {
        let Some(with_third_id) = turn.with_third_id else { return true };
        self.read_level(turn, with_third_id).await.is_ok_and(|it| it != ChatLevel::Unanswered)
    }

    /// Turns the directory's first answer into one that is known or unanswered. `is_whole` is what
    /// [`Self::merge_third_id`] returned.
    pub(super) async fn complete_level(
        &self,
        answer: ChatLevel,
        turn: Turn,
        is_whole: bool,
    ) -> Result<ChatLevel, Refusal> {
        Ok(match answer {
            ChatLevel::Known { .. } if is_whole => answer,
            ChatLevel::Lost { generation: first } if is_whole => {
                match self.ask_despite_loss(turn).await? {
                    level @ ChatLevel::Known { generation, .. } if generation == first => level,
                    _ => ChatLevel::Unanswered,
                }
            }
            _ => ChatLevel::Unanswered,
        })
    }

    /// Only some losses concern a chat that has had no reply yet, so the directory is asked again about such a
    /// chat. Any other is recorded as private.
    async fn ask_despite_loss(&self, turn: Turn) -> Result<ChatLevel, Refusal> {
        if turn.is_first {
            let as_first = ChatTurn { former_chat: LOST_CHATS, ..turn.of_chat };
            match self.read_level(turn, as_first).await? {
                ChatLevel::Lost { .. } => {}
                level => return Ok(level),
            }
        }
        self.record_level(turn, ChatTurn { privacy: Privacy::Private, ..turn.of_chat }).await
    }
}
