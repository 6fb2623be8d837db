//! What patrons ask. Every request is a function of the workload's seed and its own number, so two
//! runs can send the same requests whatever order their replies come back in.

mod attack;
pub(crate) mod constraints;
mod dataset;
mod replay;

use std::sync::Arc;
use std::time::Duration;

use cost::Cost;
use model::{Chat, Message, Role, Tokenizer};
use protocol::Privacy;
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::{Exp1, Gamma, Zipf};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use stand_in::Weights;

pub use self::attack::{ATTACKER, CallerAttack};
pub use self::dataset::Dataset;
use self::dataset::SHORTEST_PROMPT;
pub use self::replay::Replay;

/// How many callers there are, each with an API key of its own, unless a workload is [given more](Workload::among).
pub const CALLERS: usize = 20;

/// How many turns a chat has.
pub const TURNS: usize = 4;

const MEDIAN_PROMPT_TOKENS: usize = 200;

const TEMPERATURE: f32 = 0.7;

/// The most that a patron writes in one chat, which leaves the context room for four replies.
const CHAT_PROMPT_TOKENS: usize = 4_400;

const SYSTEM_PROMPTS: [&str; CALLERS] = [
    "You help library patrons.",
    "Answer as a librarian.",
    "Help the reader find a book.",
    "Be brief and kind.",
    "You staff the front desk.",
    "Explain it in plain words.",
    "Help with homework.",
    "Suggest what to read next.",
    "Help with a job search.",
    "You know local history.",
    "Help with forms.",
    "Speak to a young reader.",
    "Help trace a family tree.",
    "Explain the loan rules.",
    "Help with the printers.",
    "You book the meeting rooms.",
    "Help a new cardholder.",
    "Point to good sources.",
    "You run the book club.",
    "Help an English learner.",
];

/// What a workload's requests are like.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::Args)]
#[serde(default)]
pub struct Requests {
    /// The kind of prompts and replies [default: the scenario's, or library]
    #[arg(long)]
    pub dataset: Option<Dataset>,
    /// The share of chats that no peer may see, from 0 to 1
    #[arg(long = "private", value_name = "SHARE", default_value_t = 0.0)]
    pub private_share: f64,
    /// The share of chats, from 0 to 1, that have a JSON schema or else penalties
    #[arg(long = "constrained", value_name = "SHARE", default_value_t = 0.0)]
    pub constrained_share: f64,
    /// Cut every reply to this many tokens
    #[arg(long = "max-reply", value_name = "TOKENS", value_parser = clap::value_parser!(u32).range(2..))]
    pub max_reply_tokens: Option<u32>,
    /// Anchors are not told how long a reply will be. Only a rehearsal can end a reply without that.
    #[arg(skip)]
    #[serde(skip)]
    pub hides_lengths: bool,
    /// The mean think time between the turns of a chat, which is exponentially distributed
    #[arg(long = "think", value_name = "SECONDS", default_value_t = 0)]
    pub think_s: u32,
    /// The anchors' privacy level: open, trusted or private. No simulated peer is trusted
    #[arg(long, value_name = "LEVEL", default_value_t)]
    pub privacy: Privacy,
    /// Add one hostile caller, whose own requests are not measured
    #[arg(long)]
    pub attack: Option<CallerAttack>,
}

/// Whether the opening of a templated prompt has one of the workload's system prompts.
pub(crate) fn has_system_prompt(opening: &str) -> bool {
    SYSTEM_PROMPTS.iter().any(|system| opening.contains(system))
}

/// When requests arrive, at a mean of `per_second`.
///
/// The gaps follow a gamma distribution of shape one half, so their variance is twice that of a
/// Poisson process. One seed gives the same pattern of bursts at every rate.
pub fn arrivals(seed: u64, per_second: f64) -> impl Iterator<Item = Duration> {
    let gaps = Gamma::new(0.5, 2.0).expect("both parameters are positive");
    StdRng::seed_from_u64(seed).sample_iter(gaps).scan(0.0, move |seconds, gap: f64| {
        *seconds += gap / per_second;
        Some(Duration::from_secs_f64(*seconds))
    })
}

/// One of `0..choices`, by Zipf's law.
fn zipf(rng: &mut impl Rng, choices: usize) -> usize {
    rng.sample(Zipf::new(choices as f64, 1.0).expect("there is a choice")) as usize - 1
}

/// One request of the workload.
#[derive(Clone, Debug, PartialEq)]
pub struct SampleRequest {
    /// The number of the chat that it belongs to.
    pub number: u64,
    /// Its place in that chat, from zero.
    pub turn: usize,
    /// Who asks, as a place in the list of API keys.
    pub caller: usize,
    /// No peer may see it.
    pub private: bool,
    /// The length of the whole templated prompt, history included.
    pub prompt_tokens: usize,
    /// What is asked.
    pub chat: Chat,
}

impl SampleRequest {
    /// The streamed Chat Completions request, which `draftmesh generate` reads too.
    pub fn body(&self) -> Value {
        let messages = self.chat.messages.iter().map(|Message { role, content, .. }| {
            let role = match role {
                Role::System => "system",
                Role::User => "user",
                Role::Assistant => "assistant",
                Role::Tool => "tool",
            };
            json!({"role": role, "content": content})
        });
        let mut body = json!({
            "model": "stand-in",
            "messages": messages.collect::<Vec<_>>(),
            "temperature": self.chat.temperature,
            "seed": self.chat.seed,
            "max_tokens": self.chat.max_tokens,
            "ignore_eos": self.chat.ignore_eos,
            "stream": true,
            "return_token_ids": true,
        });
        if self.private {
            body["private"] = true.into();
        }
        constraints::add_to_body(&self.chat, &mut body);
        if !self.chat.stop.is_empty() {
            body["stop"] = json!(self.chat.stop);
        }
        body
    }
}

/// An endless, numbered supply of requests.
#[derive(Clone)]
pub struct Workload {
    weights: Arc<Weights>,
    tokenizer: Arc<dyn Tokenizer>,
    seed: u64,
    requests: Requests,
    callers: usize,
    /// How many times as long as at the reference cost a prompt takes, and at least 1.
    prefill_slowness: f64,
    system_prompts: Arc<[String]>,
    replay: Option<Replay>,
}

impl Workload {
    /// The default requests, in the language of `weights`.
    pub fn new(weights: Arc<Weights>, seed: u64) -> Self {
        let (tokenizer, system_prompts) =
            (weights.tokenizer(), SYSTEM_PROMPTS.map(Into::into).into());
        Self {
            tokenizer,
            weights,
            seed,
            requests: Requests::default(),
            callers: CALLERS,
            prefill_slowness: 1.0,
            system_prompts,
            replay: None,
        }
    }

    /// The same seed and language, with other requests.
    pub fn with(self, requests: Requests) -> Self {
        let extra = requests.dataset.unwrap_or_default().shared_tokens();
        let system_prompt = |(index, opening): (usize, &str)| {
            let mut messages = vec![Message::new(Role::System, opening)];
            if extra > 0 {
                let length = self.tokenizer.encode_chat(&messages).len() + extra;
                messages[0].content.push(' ');
                self.extend_last(&mut messages, length, &mut self.rng(u64::MAX, index));
            }
            messages.remove(0).content
        };
        let system_prompts = SYSTEM_PROMPTS.into_iter().enumerate().map(system_prompt).collect();
        Self { requests, system_prompts, ..self }
    }

    /// Gives the chats to as many callers as there are `keys`, by Zipf's law. With fewer than [`CALLERS`]
    /// keys the callers stay as they are, and share them.
    pub fn among(self, keys: usize) -> Self {
        Self { callers: keys.max(CALLERS), ..self }
    }

    /// The same requests, for anchors of this `cost`. Only [`Self::stagger`] depends on that.
    pub fn paced_for(self, cost: &Cost) -> Self {
        let [own, reference] =
            [cost, &Cost::reference()].map(|it| it.pass(MEDIAN_PROMPT_TOKENS, 0));
        Self { prefill_slowness: own.div_duration_f64(reference).max(1.0), ..self }
    }

    /// How far apart clients start, if that is `usual` at the reference cost. Slower anchors would otherwise
    /// get more first prompts than may wait for prefill, and would rightly refuse some.
    pub fn stagger(&self, usual: Duration) -> Duration {
        usual.mul_f64(self.prefill_slowness)
    }

    /// The same requests, but with the lengths and arrival times of a recorded trace.
    pub fn replaying(self, replay: Replay) -> Self {
        Self { replay: Some(replay), ..self }
    }

    /// When open-loop requests arrive, at a mean of `per_second`.
    pub fn arrivals(&self, per_second: f64) -> Box<dyn Iterator<Item = Duration> + Send> {
        let Some(replay) = self.replay.clone() else {
            return Box::new(arrivals(self.seed, per_second));
        };
        Box::new((0..).scan(Duration::ZERO, move |time, number| {
            *time += Duration::from_secs_f64(replay.row(number).gap / per_second);
            Some(*time)
        }))
    }

    /// What fixes these requests.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// The request that opens chat `number`.
    pub fn request(&self, number: u64) -> SampleRequest {
        let rng = &mut self.rng(number, 0);
        let (system, caller) = (zipf(rng, CALLERS), zipf(rng, self.callers));
        let opening = Message::new(Role::System, self.system_prompts[system].clone());
        let (messages, caller) = match self.dataset() {
            Dataset::Library | Dataset::Mixed | Dataset::AroundWithSystemPrompt { .. } => {
                (vec![opening], caller)
            }
            Dataset::Shared => (vec![opening], system),
            Dataset::Trace | Dataset::Tiny | Dataset::Around { .. } => (Vec::new(), caller),
        };
        let mut request = SampleRequest {
            number,
            turn: 0,
            caller: if self.requests.attack.is_some() { caller % ATTACKER } else { caller },
            private: rng.random::<f64>() < self.requests.private_share,
            prompt_tokens: 0,
            chat: Chat { temperature: TEMPERATURE, ignore_eos: true, ..Chat::new(messages) },
        };
        let (prompt, reply) = match self.replay.as_ref().map(|replay| replay.row(number)) {
            Some(row) => (row.prompt_tokens, row.reply_tokens),
            None => self.dataset().lengths(rng),
        };
        self.write_turn(&mut request, prompt + self.dataset().shared_tokens(), reply, rng);
        if rng.random::<f64>() < self.requests.constrained_share {
            constraints::impose(&mut request.chat, rng);
        }
        request
    }

    /// The next turn of a chat: its history again, then as much new text as opens a chat.
    pub fn follow_up(&self, previous: &SampleRequest, reply: &str) -> SampleRequest {
        let mut request = SampleRequest { turn: previous.turn + 1, ..previous.clone() };
        let rng = &mut self.rng(request.number, request.turn);
        let mut written = request.chat.messages.clone();
        written.retain(|message| message.role != Role::Assistant);
        let room = CHAT_PROMPT_TOKENS.saturating_sub(self.tokenizer.encode_chat(&written).len());

        request.chat.messages.push(Message::new(Role::Assistant, reply));
        let history = self.tokenizer.encode_chat(&request.chat.messages).len();
        let (prompt, reply) = self.dataset().lengths(rng);
        self.write_turn(&mut request, history + prompt.min(room).max(SHORTEST_PROMPT), reply, rng);
        request
    }

    /// How long a patron reads the reply to `previous` before sending the next turn.
    pub fn think_time(&self, previous: &SampleRequest) -> Duration {
        let multiple: f64 = self.rng(previous.number, TURNS + previous.turn).sample(Exp1);
        Duration::from_secs(self.requests.think_s.into()).mul_f64(multiple)
    }

    /// The fewest prompt tokens that anchors could have prefilled to give these replies, with a
    /// perfect prefix cache. Each distinct prefix of a caller's texts counts once. Reply tokens do
    /// not count, even when a later turn repeats them, since decoding has already cached them.
    pub fn needed_prefill<'a>(
        &self,
        replies: impl Iterator<Item = (&'a SampleRequest, &'a [u32])>,
    ) -> usize {
        let mut decoded = 0;
        let text = |(request, reply): (&SampleRequest, &[u32])| {
            decoded += reply.len();
            let prompt = self.tokenizer.encode_chat(&request.chat.messages);
            let tokens = prompt.iter().map(|token| token.0).chain(reply.iter().copied());
            (request.caller, tokens.collect())
        };
        let mut texts: Vec<(usize, Vec<u32>)> = replies.map(text).collect();
        // Once the texts are sorted, the longest prefix that one shares with any earlier text is
        // the prefix that it shares with the text just before it.
        texts.sort_unstable();
        let repeated = texts.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        let repeated = repeated
            .map(|pair| pair[0].1.iter().zip(&pair[1].1).take_while(|(a, b)| a == b).count());
        let all: usize = texts.iter().map(|(_, text)| text.len()).sum();
        (all - decoded).saturating_sub(repeated.sum())
    }

    /// The kind of prompts and replies.
    pub fn dataset(&self) -> Dataset {
        self.requests.dataset.unwrap_or_default()
    }

    fn rng(&self, number: u64, turn: usize) -> StdRng {
        let mut seed = [0; 32];
        for (word, value) in seed.chunks_exact_mut(8).zip([self.seed, number, turn as u64]) {
            word.copy_from_slice(&value.to_le_bytes());
        }
        StdRng::from_seed(seed)
    }

    /// Adds a patron's message that brings the whole prompt to `length` tokens.
    fn write_turn(
        &self,
        request: &mut SampleRequest,
        length: usize,
        reply: usize,
        rng: &mut StdRng,
    ) {
        request.chat.seed = Some(rng.random_range(0..1 << 53));
        request.chat.max_tokens =
            Some((reply as u32).min(self.requests.max_reply_tokens.unwrap_or(u32::MAX)));
        request.chat.messages.push(Message::new(Role::User, String::new()));
        request.prompt_tokens = self.extend_last(&mut request.chat.messages, length, rng);
    }

    /// Adds fresh text to the last message until the prompt has about `length` tokens, and returns
    /// how many it has.
    fn extend_last(&self, messages: &mut [Message], length: usize, rng: &mut StdRng) -> usize {
        let last = messages.len() - 1;
        let wanted = length.saturating_sub(self.tokenizer.encode_chat(messages).len());
        messages[last].content +=
            &self.weights.prose(rng.random(), wanted + wanted / 4 + SHORTEST_PROMPT);
        loop {
            let tokens = self.tokenizer.encode_chat(messages).len();
            let (text, excess) = (&mut messages[last].content, tokens.saturating_sub(length));
            // A token holds more than two bytes on average, so cutting two for each excess token
            // approaches the length from above.
            let keep = text.floor_char_boundary(text.len().saturating_sub(2 * excess));
            if excess == 0 || keep == 0 {
                return tokens;
            }
            text.truncate(keep);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn workload(seed: u64) -> Workload {
        Workload::new(Weights::built_in(), seed)
    }

    fn median(mut values: Vec<usize>) -> usize {
        values.sort_unstable();
        values[values.len() / 2]
    }

    #[test]
    fn a_request_depends_on_the_seed_and_its_number_alone() {
        assert_eq!(workload(1).request(7), workload(1).request(7));
        assert_ne!(workload(1).request(7).chat, workload(1).request(8).chat);
        assert_ne!(workload(1).request(7).chat, workload(2).request(7).chat);
        assert_eq!(
            workload(1).request(7).chat,
            workload(1)
                .with(Requests { private_share: 1.0, ..Requests::default() })
                .request(7)
                .chat
        );
    }

    #[test]
    fn real_token_counts_follow_the_benchmarks_laws() {
        let workload = workload(3);
        let samples: Vec<SampleRequest> =
            (0..2_000).map(|number| workload.request(number)).collect();
        let real =
            |request: &SampleRequest| workload.tokenizer.encode_chat(&request.chat.messages).len();
        assert!(samples.iter().all(|request| real(request) == request.prompt_tokens));
        assert!(samples.iter().all(|request| (14..=3_000).contains(&request.prompt_tokens)));
        assert!((188..=212).contains(&median(samples.iter().map(real).collect())));
        let replies =
            samples.iter().filter_map(|request| request.chat.max_tokens).map(|n| n as usize);
        assert!((304..=336).contains(&median(replies.collect())));
        let busiest = samples.iter().filter(|request| request.caller == 0).count();
        assert!((480..=630).contains(&busiest), "Zipf's law gives the first caller 28%");
    }

    #[test]
    fn many_keys_are_used_unevenly_and_a_few_change_no_request() {
        let among_many = workload(3).among(20_000);
        let mut callers = Vec::from_iter((0..1_000).map(|it| among_many.request(it).caller));
        let busiest = callers.iter().filter(|&&caller| caller == 0).count();
        assert!((70..=125).contains(&busiest), "Zipf's law gives the first caller 9.5%");
        callers.sort_unstable();
        callers.dedup();
        assert!(callers.len() > 400 && callers.iter().all(|&caller| caller < 20_000));
        assert_eq!(workload(3).among(1).request(7), workload(3).request(7));
    }

    /// Bug 1421.
    #[test]
    fn clients_start_further_apart_only_where_prompts_take_longer() {
        let stagger_ms = |cost: &str| {
            let workload = workload(1).paced_for(&Cost::load(cost).unwrap());
            workload.stagger(Duration::from_millis(30)).as_millis()
        };
        assert_eq!(["reference", "fast", "compute-bound", "free"].map(stagger_ms), [30; 4]);
        let experts = concat!(env!("CARGO_MANIFEST_DIR"), "/../../benchmark/cost-cpu-experts.json");
        assert_eq!(stagger_ms(experts), 97);
    }

    fn samples(dataset: Dataset, count: u64) -> Vec<SampleRequest> {
        let workload = workload(3).with(Requests { dataset: Some(dataset), ..Requests::default() });
        (0..count).map(|number| workload.request(number)).collect()
    }

    #[test]
    fn the_trace_has_long_prompts_short_replies_and_no_system_prompt() {
        let samples = samples(Dataset::Trace, 1_000);
        assert!(samples.iter().all(|request| request.chat.messages.len() == 1));
        assert!(
            (960..=1_080).contains(&median(samples.iter().map(|it| it.prompt_tokens).collect()))
        );
        let replies =
            samples.iter().filter_map(|request| request.chat.max_tokens).map(|n| n as usize);
        assert!((115..=145).contains(&median(replies.collect())));
    }

    #[test]
    fn a_shared_system_prompt_belongs_to_one_key_and_needs_prefill_once() {
        let samples = samples(Dataset::Shared, 300);
        for pair in samples.windows(2) {
            let same_prompt = pair[0].chat.messages[0] == pair[1].chat.messages[0];
            assert_eq!(same_prompt, pair[0].caller == pair[1].caller);
        }
        let unique: usize = samples.iter().map(|request| request.prompt_tokens - 1_000).sum();
        let needed = workload(3).needed_prefill(samples.iter().map(|request| (request, &[][..])));
        // The short opening of each prompt is shared too.
        let most = unique + CALLERS * 1_000;
        assert!((most - 24 * samples.len()..most).contains(&needed), "{needed} of {most}");
    }

    #[test]
    fn a_follow_up_repeats_the_history() {
        let workload = workload(4);
        let first = workload.request(0);
        let second = workload.follow_up(&first, "It is on the second floor.");
        assert_eq!(second.chat.messages[..2], first.chat.messages);
        assert_eq!(second.chat.messages[2].content, "It is on the second floor.");
        assert_eq!(second.chat.messages[3].role, Role::User);
        assert_ne!(second.chat.seed, first.chat.seed);
    }

    #[test]
    fn arrivals_keep_their_mean_rate() {
        let elapsed = arrivals(5, 20.0).nth(20_000).unwrap().as_secs_f64();
        assert!((970.0..1_030.0).contains(&elapsed), "{elapsed}");
    }
}
