//! The further users of a cluster that has cells. Each tests a promise that takes several cells to break.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::{join_all, join3};
use rand::seq::IteratorRandom;
use serde_json::json;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{User, Users};
use crate::client::CELL_KEY_PREFIX;
use crate::history::{Behaviour, Chat, Load, Record};
use crate::workload::CALLERS;

/// The caller whose key has a limit of streams at once. Only the simulation has such a key.
pub(crate) const LIMITED_CALLER: usize = CALLERS;
const LIMITED_USERS: usize = 4;
const PAGES: usize = 2;
const REPLY_TOKENS: u64 = 20;
/// Some of this many private chats began before the latest fault, and so continue in another cell.
const MOST_LATER_TURNS: usize = 32;

impl Users {
    pub(super) async fn ask_across_cells(self: Arc<Self>, stop: CancellationToken) {
        let limited = if self.setup.load == Load::Tiny { LIMITED_USERS } else { 0 };
        let pages = join_all([(); PAGES].map(|()| self.keep_asking_as_a_page(&stop)));
        let limited = join_all((0..limited).map(|_| self.keep_testing_the_limit(&stop)));
        join3(pages, limited, self.keep_continuing_private_chats(&stop)).await;
    }

    /// One request as the chat page makes it, with a key that names `cell` if there is one. Returns the
    /// cell that accepted it, or else any that the gateway suggested.
    pub async fn ask_as_a_page(&self, cell: Option<u32>) -> Result<u32, Option<u32>> {
        let mut user = self.open_user(Behaviour::Page);
        if let Some((cell, key)) = cell.zip(user.chat.key.as_mut()) {
            *key = format!("{CELL_KEY_PREFIX}{cell}-{key}");
        }
        (user.chat.named_cell, user.chat.body["model"]) = (cell, "default".into());
        let chat = user.run().await;
        let outcome =
            chat.cell().ok_or(chat.attempts.iter().find_map(|it| it.head?.suggested_cell));
        self.recorder.record(Record::Chat(chat));
        outcome
    }

    /// After each reply under an ordinary key, the next key names that reply's cell.
    async fn keep_asking_as_a_page(&self, stop: &CancellationToken) {
        let mut cell = None;
        while self.pause(stop).await {
            cell = match self.ask_as_a_page(cell).await {
                Ok(accepted) => cell.is_none().then_some(accepted),
                Err(suggested) => suggested,
            };
        }
    }

    async fn keep_testing_the_limit(&self, stop: &CancellationToken) {
        while self.pause(stop).await {
            let mut user = self.open_user(Behaviour::Reconnecting);
            user.chat.caller = LIMITED_CALLER;
            self.recorder.record(Record::Chat(user.run().await));
        }
    }

    pub(super) fn prepare_later_turn(&self, chat: &Chat) {
        let (Some(cell), Some(messages)) = (chat.cell(), chat.body["messages"].as_array()) else {
            return;
        };
        if chat.body["private"] == true {
            let next = [("assistant", "Yes."), ("user", "Why?")];
            let next = next.map(|(role, content)| json!({"role": role, "content": content}));
            let body = json!({"messages": Vec::from_iter(messages.iter().chain(&next))});
            let turn =
                Chat { caller: chat.caller, private_in: Some(cell), body, ..Chat::default() };
            let mut turns = self.later_turns.lock().expect("no holder panics");
            turns.push_front(turn);
            turns.truncate(MOST_LATER_TURNS);
        }
    }

    async fn keep_continuing_private_chats(&self, stop: &CancellationToken) {
        while self.pause(stop).await {
            let mut user = self.open_user(Behaviour::Stock);
            let turns = || self.later_turns.lock().expect("no holder panics");
            let Some(mut turn) = turns().iter().choose(&mut user.rng).cloned() else { continue };
            user.chat.body["messages"] = turn.body["messages"].take();
            (user.chat.caller, user.chat.private_in) = (turn.caller, turn.private_in);
            self.recorder.record(Record::Chat(user.run().await));
        }
    }

    /// A user with a short request that does not ask for privacy.
    fn open_user(&self, behaviour: Behaviour) -> User<'_> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let mut user = self.plain_user(number, behaviour, REPLY_TOKENS);
        user.chat.body.as_object_mut().expect("a body is an object").remove("private");
        user
    }

    /// Waits between two requests, and says whether to send the next.
    async fn pause(&self, stop: &CancellationToken) -> bool {
        sleep(10 * self.timing().retry).await;
        !stop.is_cancelled()
    }
}
