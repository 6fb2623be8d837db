//! Many clients of many habits, and the questions asked once they have gone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use stand_in::Weights;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use super::history::{Chat, FIRST_PROBE, Habit, Load, Millis, Record, Recorder, Terms, now};
use super::patron::Patron;
pub use super::wire::Gateways;
use crate::workload::{CALLERS, Workload, arrivals};

/// Three anchors at the reference cost finish a little over 40 replies a second.
const OVERLOAD_PER_SECOND: f64 = 130.0;

/// Not the first caller, whose key has no quota of its own.
const GREEDY_CALLER: usize = CALLERS - 1;

/// How many in a hundred clients have each habit.
const HABITS: [(Habit, u32); 8] = [
    (Habit::Stock, 40),
    (Habit::Resumer, 24),
    (Habit::Hopper, 14),
    (Habit::Racer, 7),
    (Habit::Impostor, 4),
    (Habit::Overreacher, 4),
    (Habit::Slow, 4),
    (Habit::Abandoner, 3),
];

/// Longer than any anchor can generate within a grace period.
const ENDLESS_TOKENS: u64 = 5_000;

/// Far beyond the numbers of the other probes.
const FIRST_ERASER: u64 = 2 * FIRST_PROBE;

/// The clients of one run.
pub struct Crowd {
    gateways: Gateways,
    terms: Terms,
    recorder: Arc<Recorder>,
    weights: Arc<Weights>,
    workload: Workload,
    /// Keeps this run's keys apart from those of an earlier one with the same seed.
    began: Millis,
    next_number: AtomicU64,
}

impl Crowd {
    /// Clients that will write what they see to `recorder`.
    pub fn new(gateways: Gateways, terms: Terms, recorder: Arc<Recorder>) -> Arc<Self> {
        let weights = Weights::built_in();
        let workload = Workload::new(weights.clone(), terms.seed).with_private_share(0.05);
        let (began, next_number) = (now(), AtomicU64::new(0));
        Arc::new(Self { gateways, terms, recorder, weights, workload, began, next_number })
    }

    /// Sends requests until `stop`, and returns when the last of them has ended.
    pub async fn press(self: &Arc<Self>, stop: &CancellationToken) -> Result<()> {
        let mut clients = JoinSet::new();
        let regulars = match self.terms.load {
            Load::Quiet => 12,
            Load::Peak => 400,
            Load::Overload => 0,
        };
        // Those are the figures for three anchors. More get as many each, in as short a time.
        let anchors = self.terms.anchors.max(3);
        for place in 0..regulars * anchors / 3 {
            let delay = Duration::from_millis(30) * place / anchors;
            clients.spawn(self.clone().keep_asking(delay, stop.clone()));
        }
        clients.spawn(self.clone().keep_probing(Habit::Stock, stop.clone()));
        clients.spawn(self.clone().keep_probing(Habit::Eraser, stop.clone()));
        if self.terms.load == Load::Overload {
            let start = Instant::now();
            for due in arrivals(self.terms.seed, OVERLOAD_PER_SECOND) {
                if stop.run_until_cancelled(sleep_until(start + due)).await.is_none() {
                    break;
                }
                let crowd = self.clone();
                clients.spawn(async move { crowd.ask().await.map(drop) });
            }
        }
        clients.join_all().await.into_iter().collect()
    }

    /// Walks away from an endless reply, and looks whether it still runs after the grace period.
    pub async fn abandon_and_return(&self) -> Result<()> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let chat = self.plain_patron(number, Habit::Abandoner, ENDLESS_TOKENS).pursue().await;
        self.recorder.write(&Record::Chat(chat.clone()))?;
        sleep(Duration::from_millis(self.terms.grace) + Duration::from_secs(5)).await;
        self.look_again(&chat, ENDLESS_TOKENS as usize).await
    }

    /// Resumes some of these chats after their first token.
    pub async fn revisit(&self, chats: &[Chat]) -> Result<()> {
        let resumable = |chat: &&Chat| chat.key.is_some() && chat.events().next().is_some();
        let chats: Vec<&Chat> = chats.iter().filter(resumable).collect();
        let some = chats.iter().step_by(chats.len() / 50 + 1);
        try_join_all(some.map(|chat| self.look_again(chat, 8))).await.map(drop)
    }

    async fn look_again(&self, chat: &Chat, events: usize) -> Result<()> {
        let chat = Chat { attempts: Vec::new(), ..chat.clone() };
        let patron = Patron { gateways: &self.gateways, rng: self.rng(chat.number), chat };
        self.recorder.write(&Record::Chat(patron.look_again(1, events).await))
    }

    async fn keep_asking(self: Arc<Self>, delay: Duration, stop: CancellationToken) -> Result<()> {
        sleep(delay).await;
        while !stop.is_cancelled() {
            if !self.ask().await? {
                sleep(Duration::from_millis(250)).await;
            }
        }
        Ok(())
    }

    /// Sends tiny requests by the clock, since in an outage every other client is stuck mid-reply.
    async fn keep_probing(self: Arc<Self>, habit: Habit, stop: CancellationToken) -> Result<()> {
        let (first, reply_tokens, every) = match habit {
            Habit::Eraser => (FIRST_ERASER, 30, Duration::from_millis(500)),
            _ => (FIRST_PROBE, 2, Duration::from_millis(200)),
        };
        let mut probes = JoinSet::new();
        for number in (first..).take_while(|_| !stop.is_cancelled()) {
            let crowd = self.clone();
            probes.spawn(async move {
                let mut patron = crowd.plain_patron(number, habit, reply_tokens);
                patron.chat.body["messages"][1]["content"] = "Are you open?".into();
                crowd.recorder.write(&Record::Chat(patron.pursue().await))
            });
            sleep(every).await;
        }
        probes.join_all().await.into_iter().collect()
    }

    /// Returns whether the request was accepted.
    async fn ask(&self) -> Result<bool> {
        let chat = self.next_patron().pursue().await;
        let accepted = chat.accepted().next().is_some();
        self.recorder.write(&Record::Chat(chat))?;
        Ok(accepted)
    }

    fn next_patron(&self) -> Patron<'_> {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let mut rng = self.rng(number);
        let ask = self.workload.ask(number);
        let habit = HABITS.choose_weighted(&mut rng, |(_, share)| *share).expect("shares").0;
        let greedy = self.terms.load == Load::Overload && rng.random_bool(0.9);
        let chat = Chat {
            number,
            habit,
            caller: if greedy { GREEDY_CALLER } else { ask.caller },
            key: (habit != Habit::Stock).then(|| self.key(number)),
            body: self.vary(ask.body(), habit, &mut rng),
            attempts: Vec::new(),
            erased: None,
        };
        Patron { gateways: &self.gateways, chat, rng }
    }

    fn plain_patron(&self, number: u64, habit: Habit, reply_tokens: u64) -> Patron<'_> {
        let mut body = self.workload.ask(number).body();
        body["max_tokens"] = reply_tokens.into();
        let key = (habit != Habit::Stock).then(|| self.key(number));
        let chat = Chat { number, habit, caller: 0, key, body, attempts: Vec::new(), erased: None };
        Patron { gateways: &self.gateways, chat, rng: self.rng(number) }
    }

    /// Makes some of the benchmark's requests awkward.
    fn vary(&self, mut body: Value, habit: Habit, rng: &mut StdRng) -> Value {
        if rng.random_bool(0.15) {
            // Scraps of prose begin often in a reply, span tokens, and now and then come whole.
            let scrap = |_| self.weights.prose(rng.random(), 12).chars().skip(3).take(7).collect();
            body["stop"] = (0..4).map(scrap).collect::<Vec<String>>().into();
            body["ignore_eos"] = rng.random::<bool>().into();
        }
        if rng.random_bool(0.1) {
            // Heat brings out rare tokens, among them halves of characters.
            body["temperature"] = 2.0.into();
            body["messages"][0]["content"] = "Répondez — 図書館 📚".into();
        }
        // With no seed to make a reply again, only a stream that was kept can repeat it.
        if matches!(habit, Habit::Resumer | Habit::Racer) && rng.random_bool(0.4) {
            body.as_object_mut().expect("a body is an object").remove("seed");
        } else if matches!(habit, Habit::Stock | Habit::Resumer) && rng.random_bool(0.08) {
            body["stream"] = false.into();
        }
        body
    }

    fn key(&self, number: u64) -> String {
        format!("chaos-{}-{number}", self.began)
    }

    fn rng(&self, number: u64) -> StdRng {
        StdRng::seed_from_u64(self.terms.seed.rotate_left(32) ^ number)
    }
}
