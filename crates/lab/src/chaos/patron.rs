//! One client with one request, which it pursues according to its habit.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use tokio::time::{Instant, sleep};

use super::history::{Attempt, Chat, Ending, Habit, now};
use super::wire::{Gateways, Manner};

/// How long any client goes without a token before it gives up for good.
const PATIENCE: Duration = Duration::from_secs(90);

/// How long a client that can resume waits before it tries another connection.
const RESTLESSNESS: Duration = Duration::from_secs(3);

/// Short, so that a resume reaches a recovering ledger before a lost token is generated again.
const RETRY: Duration = Duration::from_millis(50);

pub(super) struct Patron<'a> {
    pub(super) gateways: &'a Gateways,
    pub(super) chat: Chat,
    pub(super) rng: StdRng,
}

impl Patron<'_> {
    pub(super) async fn pursue(mut self) -> Chat {
        let manner = self.manner();
        let briefly = Manner { leave_after: Some(self.rng.random_range(1..12)), ..manner.clone() };
        match self.chat.habit {
            Habit::Stock => drop(self.attempt(Manner { patience: PATIENCE, ..manner }).await),
            Habit::Abandoner => drop(self.attempt(briefly).await),
            Habit::Eraser => {
                let reached = self.attempt(briefly).await.reached();
                self.erase(reached).await;
            }
            Habit::Hopper => self.read_to_the_end(0).await,
            Habit::Resumer => {
                self.read_to_the_end(0).await;
                if self.chat.finished().is_some() {
                    self.read_to_the_end(0).await;
                }
            }
            Habit::Racer => self.race(manner).await,
            Habit::Slow => {
                let stall = Some(Duration::from_millis(self.rng.random_range(1_000..6_000)));
                self.attempt(Manner { stall, ..manner }).await;
                self.carry_on().await;
            }
            Habit::Impostor | Habit::Overreacher => {
                if !self.attempt(briefly).await.events.is_empty() {
                    self.cheat().await;
                }
                self.carry_on().await;
            }
        }
        self.chat
    }

    /// Comes back, however long it has been, and reads for at most `events`.
    pub(super) async fn look_again(mut self, after: u64, events: usize) -> Chat {
        let manner = Manner { after: Some(after), leave_after: Some(events), ..self.manner() };
        self.attempt(manner).await;
        self.chat
    }

    async fn race(&mut self, manner: Manner) {
        let gateway = (manner.gateway + 1) % self.gateways.urls.len();
        let rival = Manner { gateway, ..manner.clone() };
        let (one, other) = tokio::join!(
            self.gateways.attempt(&self.chat, &manner),
            self.gateways.attempt(&self.chat, &rival)
        );
        self.chat.attempts.extend([one, other]);
        self.carry_on().await;
    }

    /// Asks again at once, in the next failover, and after it; from the start, and from `reached`.
    async fn erase(&mut self, reached: u64) {
        let began = Instant::now();
        while self.chat.erased.is_none() && began.elapsed() < PATIENCE {
            let manner = self.manner();
            match self.gateways.erase(&self.chat, &manner).await {
                true => self.chat.erased = Some(now()),
                false => sleep(RETRY).await,
            }
        }
        for seconds in [0, 1, 3, 6] {
            sleep(Duration::from_secs(seconds)).await;
            let after = Some(reached).filter(|&reached| reached > 0 && self.rng.random());
            let manner = Manner { after, leave_after: Some(1), ..self.manner() };
            self.attempt(manner).await;
        }
    }

    async fn cheat(&mut self) {
        let mut manner = Manner { leave_after: Some(1), ..self.manner() };
        let length = self.chat.body["max_tokens"].as_u64().unwrap_or_default();
        if self.chat.habit == Habit::Impostor {
            let mut body = self.chat.body.clone();
            match self.rng.random_range(0..3) {
                0 => body["seed"] = 7.into(),
                1 => body["max_tokens"] = (length + 1).into(),
                _ => body["messages"][0]["content"] = "Answer in verse.".into(),
            }
            manner.other_body = Some(body);
        } else {
            manner.after = Some(if self.rng.random() { length + 1 } else { length - 1 });
        }
        self.attempt(manner).await;
    }

    /// Reads whatever the attempts so far have left unread.
    async fn carry_on(&mut self) {
        let turned_away = self.chat.attempts.iter().all(|attempt| attempt.status() == Some(429));
        let honest = || self.chat.attempts.iter().filter(|attempt| attempt.after.is_none());
        if !turned_away && honest().all(|attempt| attempt.ending != Ending::Done) {
            self.read_to_the_end(honest().map(Attempt::reached).max().unwrap_or(0)).await;
        }
    }

    async fn read_to_the_end(&mut self, mut reached: u64) {
        let mut progressed = Instant::now();
        while progressed.elapsed() < PATIENCE {
            let mut manner = Manner { after: (reached > 0).then_some(reached), ..self.manner() };
            if self.chat.habit == Habit::Hopper {
                manner.leave_after = Some(self.rng.random_range(1..60));
                manner.leave_inside_text = self.rng.random();
            }
            let attempt = self.attempt(manner).await;
            let refused = matches!(attempt.status(), Some(400..500));
            if refused || matches!(attempt.ending, Ending::Done | Ending::Malformed(_)) {
                return;
            }
            if attempt.reached() > reached {
                (reached, progressed) = (attempt.reached(), Instant::now());
            } else {
                sleep(RETRY).await;
            }
        }
    }

    fn manner(&mut self) -> Manner {
        let gateway = self.rng.random_range(0..self.gateways.urls.len());
        let patience = if self.chat.body["stream"] == true { RESTLESSNESS } else { PATIENCE };
        Manner { gateway, patience, ..Manner::default() }
    }

    async fn attempt(&mut self, manner: Manner) -> &Attempt {
        let attempt = self.gateways.attempt(&self.chat, &manner).await;
        self.chat.attempts.push_mut(attempt)
    }
}
