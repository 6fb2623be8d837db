//! What patrons ask. Every request is a function of the workload's seed and its own number, so two
//! runs can send the same requests whatever order their replies come back in.

use std::sync::Arc;
use std::time::Duration;

use model::{Chat, Message, Role, Tokenizer};
use rand::rngs::StdRng;
use rand::{Rng, RngExt, SeedableRng};
use rand_distr::{Gamma, LogNormal, Zipf};
use serde_json::{Value, json};
use stand_in::Weights;

/// How many callers there are, each with an API key of its own.
pub const CALLERS: usize = 20;

/// How many turns a chat has.
pub const TURNS: usize = 4;

const TEMPERATURE: f32 = 0.7;
const SHORTEST_PROMPT: usize = 16;

/// The most that a patron writes in one chat, which leaves the context room for four replies.
const CHAT_PROMPT_TOKENS: usize = 4_400;

const SYSTEM_PROMPTS: [&str; 20] = [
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

/// The length of a prompt in tokens, its system prompt and template included.
pub fn prompt_tokens(rng: &mut impl Rng) -> usize {
    log_normal(rng, 200.0, 0.9).clamp(SHORTEST_PROMPT, 3_000)
}

/// The length of a reply in tokens.
pub fn reply_tokens(rng: &mut impl Rng) -> usize {
    log_normal(rng, 320.0, 0.7).clamp(32, 800)
}

/// When requests arrive, at a mean of `per_second`.
///
/// The gaps follow a gamma law of shape one half, so they vary twice as much as a Poisson
/// process's. One seed gives the same bursts at every rate, stretched.
pub fn arrivals(seed: u64, per_second: f64) -> impl Iterator<Item = Duration> {
    let gaps = Gamma::new(0.5, 2.0).expect("both parameters are positive");
    StdRng::seed_from_u64(seed).sample_iter(gaps).scan(0.0, move |seconds, gap: f64| {
        *seconds += gap / per_second;
        Some(Duration::from_secs_f64(*seconds))
    })
}

fn log_normal(rng: &mut impl Rng, median: f64, sigma: f64) -> usize {
    let law = LogNormal::new(median.ln(), sigma).expect("sigma is finite");
    rng.sample(law).round() as usize
}

/// One of `0..choices`, by Zipf's law.
fn zipf(rng: &mut impl Rng, choices: usize) -> usize {
    rng.sample(Zipf::new(choices as f64, 1.0).expect("there is a choice")) as usize - 1
}

/// One request of the workload.
#[derive(Clone, Debug, PartialEq)]
pub struct Ask {
    /// The number of the chat that it belongs to.
    pub number: u64,
    /// Its place in that chat, from zero.
    pub turn: usize,
    /// Who asks: below [`CALLERS`].
    pub caller: usize,
    /// No peer may see it.
    pub private: bool,
    /// The length of the whole templated prompt, history included.
    pub prompt_tokens: usize,
    /// What is asked.
    pub chat: Chat,
}

impl Ask {
    /// The streamed Chat Completions request, which `draftmesh generate` reads too.
    pub fn body(&self) -> Value {
        let messages = self.chat.messages.iter().map(|Message { role, content }| {
            let role = match role {
                Role::System => "system",
                Role::User => "user",
                Role::Assistant => "assistant",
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
    private_share: f64,
}

impl Workload {
    /// Requests in the language of `weights`, none of them private.
    pub fn new(weights: Arc<Weights>, seed: u64) -> Self {
        Self { tokenizer: weights.tokenizer(), weights, seed, private_share: 0.0 }
    }

    /// The same requests, with this share of the chats marked private.
    pub fn with_private_share(self, private_share: f64) -> Self {
        Self { private_share, ..self }
    }

    /// What fixes these requests.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// The request that opens chat `number`.
    pub fn ask(&self, number: u64) -> Ask {
        let rng = &mut self.rng(number, 0);
        let system = SYSTEM_PROMPTS[zipf(rng, SYSTEM_PROMPTS.len())];
        let mut ask = Ask {
            number,
            turn: 0,
            caller: zipf(rng, CALLERS),
            private: rng.random::<f64>() < self.private_share,
            prompt_tokens: 0,
            chat: Chat {
                temperature: TEMPERATURE,
                ignore_eos: true,
                ..Chat::new(vec![Message { role: Role::System, content: system.into() }])
            },
        };
        let length = prompt_tokens(rng);
        self.write_turn(&mut ask, length, rng);
        ask
    }

    /// The next turn of a chat: its history again, then as much new text as opens a chat.
    pub fn follow_up(&self, previous: &Ask, reply: &str) -> Ask {
        let mut ask = Ask { turn: previous.turn + 1, ..previous.clone() };
        let rng = &mut self.rng(ask.number, ask.turn);
        let mut written = ask.chat.messages.clone();
        written.retain(|message| message.role != Role::Assistant);
        let room = CHAT_PROMPT_TOKENS.saturating_sub(self.tokenizer.encode_chat(&written).len());

        ask.chat.messages.push(Message { role: Role::Assistant, content: reply.into() });
        let history = self.tokenizer.encode_chat(&ask.chat.messages).len();
        let length = history + prompt_tokens(rng).min(room).max(SHORTEST_PROMPT);
        self.write_turn(&mut ask, length, rng);
        ask
    }

    fn rng(&self, number: u64, turn: usize) -> StdRng {
        let mut seed = [0; 32];
        for (word, value) in seed.chunks_exact_mut(8).zip([self.seed, number, turn as u64]) {
            word.copy_from_slice(&value.to_le_bytes());
        }
        StdRng::from_seed(seed)
    }

    /// Adds a patron's message that brings the whole prompt to `length` tokens.
    fn write_turn(&self, ask: &mut Ask, length: usize, rng: &mut StdRng) {
        ask.chat.seed = Some(rng.random_range(0..1 << 53));
        ask.chat.max_tokens = Some(reply_tokens(rng) as u32);

        let messages = &mut ask.chat.messages;
        let wanted = length.saturating_sub(self.tokenizer.encode_chat(messages).len());
        let content = self.weights.prose(rng.random(), wanted + wanted / 4 + SHORTEST_PROMPT);
        messages.push(Message { role: Role::User, content });
        loop {
            ask.prompt_tokens = self.tokenizer.encode_chat(messages).len();
            let text = &mut messages.last_mut().expect("one was just added").content;
            let excess = ask.prompt_tokens.saturating_sub(length);
            // Two bytes are less than a token holds, so the cuts close in from above.
            let keep = text.floor_char_boundary(text.len().saturating_sub(2 * excess));
            if excess == 0 || keep == 0 {
                return;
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
        assert_eq!(workload(1).ask(7), workload(1).ask(7));
        assert_ne!(workload(1).ask(7).chat, workload(1).ask(8).chat);
        assert_ne!(workload(1).ask(7).chat, workload(2).ask(7).chat);
        assert_eq!(workload(1).ask(7).chat, workload(1).with_private_share(1.0).ask(7).chat);
    }

    #[test]
    fn real_token_counts_follow_the_benchmarks_laws() {
        let workload = workload(3);
        let asks: Vec<Ask> = (0..2_000).map(|number| workload.ask(number)).collect();
        let real = |ask: &Ask| workload.tokenizer.encode_chat(&ask.chat.messages).len();
        assert!(asks.iter().all(|ask| real(ask) == ask.prompt_tokens));
        assert!(asks.iter().all(|ask| (14..=3_000).contains(&ask.prompt_tokens)));
        assert!((188..=212).contains(&median(asks.iter().map(real).collect())));
        let replies = asks.iter().filter_map(|ask| ask.chat.max_tokens).map(|n| n as usize);
        assert!((304..=336).contains(&median(replies.collect())));
        let busiest = asks.iter().filter(|ask| ask.caller == 0).count();
        assert!((480..=630).contains(&busiest), "Zipf's law gives the first caller 28%");
    }

    #[test]
    fn a_follow_up_repeats_the_history() {
        let workload = workload(4);
        let first = workload.ask(0);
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
