//! The traffic of a fault test: many users, each with one of several behaviours.

mod across_cells;
mod user;

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use cost::Cost;
use futures::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use stand_in::Weights;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::sync::CancellationToken;

#[cfg(feature = "simulation")]
pub(crate) use self::across_cells::LIMITED_CALLER;
use self::user::User;
use crate::check::time_to_run_unread;
use crate::client::Client;
use crate::history::Behaviour::{self, *};
use crate::history::{Attempt, Chat, FIRST_PROBE, Load, Millis, Record, Recorder, Setup};
use crate::workload::{CALLERS, Dataset, Requests, Workload, arrivals, constraints};

/// Three anchors at the reference cost finish a little over 40 replies a second.
const OVERLOAD_PER_SECOND: f64 = 130.0;

/// At the reference cost, each anchor gets one more user this often until all have started.
const STAGGER: Duration = Duration::from_millis(30);

/// The share of requests that may have a schema, tools, penalties or log probabilities.
const CONSTRAINED_SHARE: f64 = 0.3;

/// The caller that floods the cluster under overload. It is not the first caller, whose key has no
/// quota.
const GREEDY_CALLER: usize = CALLERS - 1;

/// How many in a hundred users have each behaviour.
const SHARES: [(Behaviour, u32); 8] = [
    (Stock, 40),
    (Resuming, 24),
    (Reconnecting, 14),
    (Racing, 7),
    (ReusingKey, 4),
    (SkippingAhead, 4),
    (Slow, 4),
    (Abandoning, 3),
];

/// The behaviours of the simulation's seven users. They are fixed, because so few random draws
/// would often leave a behaviour out.
const TINY: [Behaviour; 7] = [Stock, Stock, Stock, Resuming, Reconnecting, Racing, Erasing];

/// The length of a reply that takes several seconds, and ends well within chaos's retention time.
const ABANDONED_TOKENS: u64 = 300;

/// The number of the first probe that erases its stream. The other probes never count this high.
const FIRST_ERASER: u64 = 2 * FIRST_PROBE;

/// Told of each token as it arrives.
pub type Observer = Box<dyn Fn(&Chat, &Attempt) + Send + Sync>;

/// The users of one run.
pub struct Users {
    /// Does nothing, unless it is changed.
    pub observer: Observer,
    client: Client,
    setup: Setup,
    recorder: Arc<dyn Recorder>,
    workload: Workload,
    /// When the run began. It is part of each Idempotency-Key, so that a second run with the same
    /// seed does not resume the first one's streams.
    began: Millis,
    next_number: AtomicU64,
    /// The next turns of some private chats.
    later_turns: Mutex<VecDeque<Chat>>,
}

impl Users {
    /// Begins a history, to which each chat is added as it ends.
    pub fn new(client: Client, setup: Setup, recorder: Arc<dyn Recorder>) -> Self {
        recorder.record(Record::Setup(setup));
        let (dataset, private_share) = match setup.load {
            Load::Tiny => (Some(Dataset::Tiny), 0.125),
            _ => (None, 0.05),
        };
        let requests = Requests { dataset, private_share, ..Requests::default() };
        let workload = Workload::new(Weights::built_in(), setup.seed).with(requests);
        let (began, next_number) = ((client.clock)(), AtomicU64::new(0));
        Self {
            observer: Box::new(|_, _| ()),
            client,
            setup,
            recorder,
            workload,
            began,
            next_number,
            later_turns: Mutex::default(),
        }
    }

    /// The same users, for a cluster elsewhere that has this many API `keys` and this `cost`.
    pub fn of_cluster(self, keys: usize, cost: &Cost) -> Self {
        Self { workload: self.workload.among(keys).paced_for(cost), ..self }
    }

    /// Sends requests until `stop`, and returns when the last of them has ended.
    pub async fn run(self: Arc<Self>, stop: CancellationToken) {
        let mut users = JoinSet::new();
        // Loads are stated for three anchors. A larger cluster gets as many users for each anchor,
        // and starts them closer together.
        let anchors = self.setup.anchors.max(3);
        let behaviours = match self.setup.load {
            Load::Tiny => TINY.map(Some).into(),
            Load::Quiet => vec![None; 12 * anchors as usize / 3],
            Load::Peak => vec![None; 400 * anchors as usize / 3],
            Load::Overload => Vec::new(),
        };
        for (behaviour, place) in behaviours.into_iter().zip(0..) {
            let delay = self.workload.stagger(STAGGER) * place / anchors;
            users.spawn(self.clone().keep_asking(behaviour, delay, stop.clone()));
        }
        users.spawn(self.clone().keep_probing(Stock, stop.clone()));
        if self.setup.load != Load::Tiny {
            users.spawn(self.clone().keep_probing(Erasing, stop.clone()));
        }
        if self.setup.cells > 0 {
            users.spawn(self.clone().ask_across_cells(stop.clone()));
        }
        if self.setup.load == Load::Overload {
            let start = Instant::now();
            for due in arrivals(self.setup.seed, OVERLOAD_PER_SECOND) {
                if stop.run_until_cancelled(sleep_until(start + due)).await.is_none() {
                    break;
                }
                let this = self.clone();
                users.spawn(async move { _ = this.ask(None).await });
            }
        }
        users.join_all().await;
    }

    /// One request, with this behaviour or a random one. Returns whether it was accepted.
    pub async fn ask(&self, behaviour: Option<Behaviour>) -> bool {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let mut rng = self.rng(number);
        let drawn = SHARES.choose_weighted(&mut rng, |(_, share)| *share).expect("shares").0;
        let mut chat = self.chat(number, behaviour.unwrap_or(drawn));
        if self.setup.load == Load::Overload && rng.random_bool(0.9) {
            chat.caller = GREEDY_CALLER;
        }
        vary(&mut chat.body, chat.behaviour, &mut rng);
        // From a generator of its own, so that a seed's other choices do not depend on these.
        let own_rng = &mut self.rng(!number);
        if own_rng.random_bool(CONSTRAINED_SHARE) {
            constraints::mix_in(&mut chat.body, own_rng);
        }
        let chat = User { users: self, chat, rng }.run().await;
        let accepted = chat.accepted().next().is_some();
        self.prepare_later_turn(&chat);
        self.recorder.record(Record::Chat(chat));
        accepted
    }

    /// One request for two tokens, which is not private and so may run on any anchor.
    pub async fn ask_briefly(&self) {
        let mut user = self.plain_user(self.next_number.fetch_add(1, Ordering::Relaxed), Stock, 2);
        user.chat.body["private"] = false.into();
        self.recorder.record(Record::Chat(user.run().await));
    }

    /// One request for a reply that takes several seconds, from a client that never resumes.
    pub async fn ask_at_length(&self) {
        let user = self.plain_user(self.next_number.fetch_add(1, Ordering::Relaxed), Stock, 250);
        self.recorder.record(Record::Chat(user.run().await));
    }

    /// Hangs up on a long reply, and comes back for it when it should have run to its end.
    pub async fn abandon_and_return(&self) {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let chat = self.plain_user(number, Abandoning, ABANDONED_TOKENS).run().await;
        self.recorder.record(Record::Chat(chat.clone()));
        sleep(Duration::from_millis(time_to_run_unread(ABANDONED_TOKENS) + 1_000)).await;
        self.look_again(&chat, ABANDONED_TOKENS as usize).await;
    }

    /// Resumes some of these chats after their first token.
    pub async fn revisit(&self, chats: &[Chat]) {
        let resumable = |chat: &&Chat| chat.key.is_some() && chat.events().next().is_some();
        let chats: Vec<&Chat> = chats.iter().filter(resumable).collect();
        let some = chats.iter().step_by(chats.len() / 50 + 1);
        join_all(some.map(|chat| self.look_again(chat, 8))).await;
    }

    async fn look_again(&self, chat: &Chat, events: usize) {
        let chat = Chat { attempts: Vec::new(), ..chat.clone() };
        let user = User { users: self, rng: self.rng(chat.number), chat };
        self.recorder.record(Record::Chat(user.look_again(1, events).await));
    }

    async fn keep_asking(
        self: Arc<Self>,
        behaviour: Option<Behaviour>,
        delay: Duration,
        stop: CancellationToken,
    ) {
        sleep(delay).await;
        while !stop.is_cancelled() {
            if !self.ask(behaviour).await {
                sleep(5 * self.timing().retry).await;
            }
        }
    }

    /// Sends tiny requests at fixed intervals. During an outage the other users are all waiting in
    /// the middle of a reply, so without these no new request would test it.
    async fn keep_probing(self: Arc<Self>, behaviour: Behaviour, stop: CancellationToken) {
        let (first, reply_tokens, every) = match behaviour {
            Erasing => (FIRST_ERASER, 30, Duration::from_millis(500)),
            _ => (FIRST_PROBE, 2, Duration::from_millis(200)),
        };
        let mut probes = JoinSet::new();
        for number in (first..).take_while(|_| !stop.is_cancelled()) {
            let this = self.clone();
            probes.spawn(async move {
                let mut user = this.plain_user(number, behaviour, reply_tokens);
                user.chat.body["messages"] = json!([{"role": "user", "content": "Are you open?"}]);
                this.recorder.record(Record::Chat(user.run().await));
            });
            sleep(every).await;
        }
        probes.join_all().await;
    }

    fn plain_user(&self, number: u64, behaviour: Behaviour, reply_tokens: u64) -> User<'_> {
        let mut chat = Chat { caller: 0, ..self.chat(number, behaviour) };
        chat.body["max_tokens"] = reply_tokens.into();
        User { users: self, chat, rng: self.rng(number) }
    }

    fn chat(&self, number: u64, behaviour: Behaviour) -> Chat {
        let key = (behaviour != Stock).then(|| self.key(number));
        Chat { behaviour, key, ..self.client.chat(&self.workload.request(number)) }
    }

    fn key(&self, number: u64) -> String {
        format!("chaos-{}-{number}", self.began)
    }

    fn rng(&self, number: u64) -> StdRng {
        StdRng::seed_from_u64(self.setup.seed.rotate_left(32) ^ number)
    }
}

/// Makes some of the benchmark's requests harder to serve correctly, with stop strings, a high
/// temperature or no seed.
fn vary(body: &mut Value, behaviour: Behaviour, rng: &mut StdRng) {
    if rng.random_bool(0.25) {
        // The stop strings are scraps of prose. A reply often matches the start of one, which makes
        // the gateway hold text back, and sometimes matches all of it.
        let weights = Weights::built_in();
        let scrap = |_| weights.prose(rng.random(), 12).chars().skip(3).take(7).collect();
        body["stop"] = (0..4).map(scrap).collect::<Vec<String>>().into();
        body["ignore_eos"] = rng.random::<bool>().into();
    }
    if rng.random_bool(0.2) {
        // A high temperature brings out rare tokens, among them halves of characters.
        body["temperature"] = 2.0.into();
        let first = &mut body["messages"][0]["content"];
        *first = format!("{} Répondez — 図書館 📚", first.as_str().unwrap_or_default()).into();
    } else if rng.random_bool(0.2) {
        body["temperature"] = 0.0.into();
    }
    // A request with no seed gets a random one. If the cluster lost such a stream and began it
    // again, the reply would differ, and the checker would see that.
    if rng.random_bool(0.4) {
        body.as_object_mut().expect("a body is an object").remove("seed");
    }
    if matches!(behaviour, Stock | Resuming) && rng.random_bool(0.06) {
        body["stream"] = false.into();
    }
}
