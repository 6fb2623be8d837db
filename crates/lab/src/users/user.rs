//! One user with one request, and the attempts that its behaviour leads to.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use super::Users;
use crate::check::longest_unstreamed_reply;
use crate::client::Options;
use crate::history::{Attempt, Behaviour, Chat, Ending, Load};

/// How long any user goes without a token before it gives up for good.
const GIVE_UP: Duration = Duration::from_secs(90);

/// A user's waits and counts. They are smaller in the simulation, whose replies and runs are short.
pub(super) struct Timing {
    /// The pause before a failed attempt is repeated. It is short so that, if the ledger has lost a
    /// token, the resume arrives before the token is generated again and hides the loss.
    pub(super) retry: Duration,
    /// How long a user that can resume waits in silence before it tries another connection.
    reconnect: Duration,
    most_events_between_reconnects: usize,
    /// The pauses after which an erased stream is asked for again.
    after_erasure_ms: &'static [u64],
}

impl Users {
    pub(super) fn timing(&self) -> Timing {
        let (retry, reconnect, most_events_between_reconnects, after_erasure_ms) =
            match self.setup.load {
                Load::Tiny => (20, 1_500, 12, &[0, 200][..]),
                _ => (50, 3_000, 60, &[0, 1_000, 3_000, 6_000][..]),
            };
        let [retry, reconnect] = [retry, reconnect].map(Duration::from_millis);
        Timing { retry, reconnect, most_events_between_reconnects, after_erasure_ms }
    }

    async fn attempt(&self, chat: &Chat, options: &Options) -> Attempt {
        self.client.attempt(chat, options, |seen| (self.observer)(chat, seen)).await
    }
}

pub(super) struct User<'a> {
    pub(super) users: &'a Users,
    pub(super) chat: Chat,
    pub(super) rng: StdRng,
}

impl User<'_> {
    pub(super) async fn run(mut self) -> Chat {
        let options = self.options();
        let briefly =
            Options { leave_after: Some(self.rng.random_range(1..12)), ..options.clone() };
        match self.chat.behaviour {
            Behaviour::Stock => {
                self.attempt(Options { timeout: self.give_up_after(), ..options }).await;
            }
            Behaviour::Abandoning => _ = self.attempt(briefly).await,
            Behaviour::Erasing => self.erase(briefly).await,
            Behaviour::Reconnecting => self.read_to_the_end(0).await,
            Behaviour::Resuming => {
                self.read_to_the_end(0).await;
                if self.chat.finished().is_some() {
                    self.read_to_the_end(0).await;
                }
            }
            Behaviour::Page => {
                if self.attempt(briefly).await.head.is_none_or(|it| it.suggested_cell.is_none()) {
                    self.read_the_rest().await;
                }
            }
            Behaviour::Racing => self.race(options).await,
            Behaviour::Slow => {
                let stall = Some(Duration::from_millis(self.rng.random_range(1_000..6_000)));
                self.attempt(Options { stall, ..options }).await;
                self.read_the_rest().await;
            }
            Behaviour::ReusingKey | Behaviour::SkippingAhead => {
                if !self.attempt(briefly).await.events.is_empty() {
                    self.cheat().await;
                }
                self.read_the_rest().await;
            }
        }
        self.chat
    }

    /// Comes back, however long it has been, and reads for at most `events`.
    pub(super) async fn look_again(mut self, after: u64, events: usize) -> Chat {
        let options = Options { after: Some(after), leave_after: Some(events), ..self.options() };
        self.attempt(options).await;
        self.chat
    }

    async fn race(&mut self, options: Options) {
        let Self { users, chat, .. } = self;
        let gateway = (options.gateway + 1) % users.client.gateways();
        let rival = Options { gateway, ..options.clone() };
        let both = futures::join!(users.attempt(chat, &options), users.attempt(chat, &rival));
        chat.attempts.extend([both.0, both.1]);
        self.read_the_rest().await;
    }

    /// Erases the stream after hanging up, or at any moment while reading it. Then asks for it
    /// again: at once, in the next failover, and after that.
    async fn erase(&mut self, briefly: Options) {
        let (users, chat) = (self.users, self.chat.clone());
        let first = if self.rng.random() {
            let first = users.attempt(&chat, &briefly).await;
            self.delete_after(Duration::ZERO).await;
            first
        } else {
            let reading = Options { leave_after: None, ..briefly };
            let delay = Duration::from_millis(self.rng.random_range(0..1_500));
            futures::join!(users.attempt(&chat, &reading), self.delete_after(delay)).0
        };
        let (reached, began) = (self.chat.attempts.push_mut(first).reached(), Instant::now());
        let mut pauses = users.timing().after_erasure_ms.iter().copied().map(Duration::from_millis);
        let mut unanswered = None;
        while let Some(pause) = pauses.next().or(unanswered).filter(|_| began.elapsed() < GIVE_UP) {
            sleep(pause).await;
            let after = Some(reached).filter(|&reached| reached > 0 && self.rng.random());
            let options = Options { after, leave_after: Some(1), ..self.options() };
            let status = self.attempt(options).await.status();
            unanswered = matches!(status, None | Some(503)).then(|| users.timing().retry);
        }
    }

    async fn delete_after(&mut self, mut pause: Duration) {
        let began = Instant::now();
        while self.chat.erased().is_none() && began.elapsed() < GIVE_UP {
            sleep(std::mem::replace(&mut pause, self.users.timing().retry)).await;
            let options = Options { delete: true, ..self.options() };
            let erasure = self.users.attempt(&self.chat, &options).await;
            self.chat.erasures.push(erasure);
        }
    }

    async fn cheat(&mut self) {
        let mut options = Options { leave_after: Some(1), ..self.options() };
        let length = self.chat.body["max_tokens"].as_u64().unwrap_or_default();
        if self.chat.behaviour == Behaviour::ReusingKey {
            let mut body = self.chat.body.clone();
            match self.rng.random_range(0..3) {
                0 => body["seed"] = 7.into(),
                1 => body["max_tokens"] = (length + 1).into(),
                _ => body["messages"][0]["content"] = "Answer in verse.".into(),
            }
            options.other_body = Some(body);
        } else {
            options.after = Some(if self.rng.random() { length + 1 } else { length - 1 });
        }
        self.attempt(options).await;
    }

    /// Reads whatever the attempts so far have left unread.
    async fn read_the_rest(&mut self) {
        let turned_away = self.chat.attempts.iter().all(|attempt| attempt.status() == Some(429));
        let honest = || self.chat.attempts.iter().filter(|attempt| attempt.after.is_none());
        if !turned_away && honest().all(|attempt| attempt.ending != Ending::Done) {
            self.read_to_the_end(honest().map(Attempt::reached).max().unwrap_or(0)).await;
        }
    }

    async fn read_to_the_end(&mut self, mut reached: u64) {
        let (timing, mut progressed) = (self.users.timing(), Instant::now());
        while progressed.elapsed() < GIVE_UP {
            let mut options = Options { after: (reached > 0).then_some(reached), ..self.options() };
            if self.chat.behaviour == Behaviour::Reconnecting {
                let most = timing.most_events_between_reconnects;
                options.leave_after = Some(self.rng.random_range(1..most));
                options.leave_inside_text = self.rng.random();
            }
            let attempt = self.attempt(options).await;
            let refused = matches!(attempt.status(), Some(400..500));
            if refused || matches!(attempt.ending, Ending::Done | Ending::Malformed(_)) {
                return;
            }
            if attempt.reached() > reached {
                (reached, progressed) = (attempt.reached(), Instant::now());
            } else {
                sleep(timing.retry).await;
            }
        }
    }

    fn options(&mut self) -> Options {
        let gateway = self.rng.random_range(0..self.users.client.gateways());
        let streamed = self.chat.body["stream"] == true;
        let timeout = if streamed { self.users.timing().reconnect } else { self.give_up_after() };
        Options { gateway, timeout, ..Options::default() }
    }

    /// How long this user waits with no token. A reply that is not streamed arrives all at once, so
    /// a real model's may need longer than [`GIVE_UP`].
    fn give_up_after(&self) -> Duration {
        let body = &self.chat.body;
        let tpot_ms = self.users.setup.tpot_ms.filter(|_| body["stream"] != true);
        let Some(tpot_ms) = tpot_ms else { return GIVE_UP };
        let tokens = body["max_tokens"].as_u64().unwrap_or_default();
        Duration::from_millis(longest_unstreamed_reply(tokens, tpot_ms.get().into()))
    }

    async fn attempt(&mut self, options: Options) -> &Attempt {
        let attempt = self.users.attempt(&self.chat, &options).await;
        self.chat.attempts.push_mut(attempt)
    }
}
