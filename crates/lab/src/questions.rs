//! What patrons ask a real model. As in `workload`, a request depends only on a seed and its number.

use std::sync::LazyLock;

use model::{Chat, Message, Role};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;

use crate::workload::{CALLERS, SampleRequest};

/// Of this many chats, one quotes a document and two have a second turn. So a tenth of all requests
/// quote a document, and a fifth are second turns.
pub(crate) const CYCLE: u64 = 8;

#[derive(Deserialize)]
struct Texts {
    systems: Vec<String>,
    patrons: Vec<String>,
    questions: Vec<String>,
    wishes: Vec<String>,
    follow_ups: Vec<String>,
    document_questions: Vec<String>,
    documents: Vec<String>,
}

static TEXTS: LazyLock<Texts> = LazyLock::new(|| {
    toml::from_str(include_str!("../../../benchmark/real/prompts.toml"))
        .expect("the built-in prompts are well formed")
});

/// An endless, numbered supply of chats in English.
#[derive(Clone, Copy)]
pub(crate) struct Questions {
    seed: u64,
    max_reply_tokens: u32,
}

impl Questions {
    pub(crate) fn new(seed: u64, max_reply_tokens: u32) -> Self {
        Self { seed, max_reply_tokens }
    }

    /// The request that opens chat `number`.
    pub(crate) fn request(self, number: u64) -> SampleRequest {
        let rng = &mut self.rng(number, 0);
        let (body, closing) = match number % CYCLE {
            2 => (&TEXTS.documents, &TEXTS.document_questions),
            _ => (&TEXTS.questions, &TEXTS.wishes),
        };
        // The reference comes first, so that a prefix cache can save only the system prompt.
        let reference = format!("Question {}", rng.random_range(10_000..100_000));
        let parts = [&*reference, pick(&TEXTS.patrons, rng), pick(body, rng), pick(closing, rng)];
        let messages = vec![
            Message::new(Role::System, pick(&TEXTS.systems, rng)),
            Message::new(Role::User, parts.join("\n\n")),
        ];
        let chat = Chat {
            temperature: 0.7,
            seed: Some(rng.random_range(0..1 << 31)),
            max_tokens: Some(self.max_reply_tokens),
            ..Chat::new(messages)
        };
        let caller = rng.random_range(0..CALLERS);
        SampleRequest { number, turn: 0, caller, private: false, prompt_tokens: 0, chat }
    }

    /// The next turn of a chat, if it has one.
    pub(crate) fn follow_up(self, previous: &SampleRequest, reply: &str) -> Option<SampleRequest> {
        (previous.turn == 0 && previous.number % (CYCLE / 2) == 1).then(|| {
            let rng = &mut self.rng(previous.number, 1);
            let mut request = SampleRequest { turn: 1, ..previous.clone() };
            request.chat.messages.push(Message::new(Role::Assistant, reply));
            request.chat.messages.push(Message::new(Role::User, pick(&TEXTS.follow_ups, rng)));
            request.chat.seed = Some(rng.random_range(0..1 << 31));
            request.chat.max_tokens = Some(self.max_reply_tokens);
            request
        })
    }

    fn rng(self, number: u64, turn: u64) -> StdRng {
        StdRng::seed_from_u64(model::noise::hash(model::noise::hash(self.seed, number), turn))
    }
}

fn pick<'a>(texts: &'a [String], rng: &mut StdRng) -> &'a str {
    texts.choose(rng).expect("no list of prompts is empty").trim()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_tenth_of_requests_quote_a_document_a_fifth_are_second_turns_and_none_repeats() {
        let questions = Questions::new(7, 800);
        let first: Vec<_> = (0..800).map(|number| questions.request(number)).collect();
        let second: Vec<_> =
            first.iter().filter_map(|it| questions.follow_up(it, "Yes.")).collect();
        assert_eq!(second.len(), 200);
        assert!(second.iter().all(|it| questions.follow_up(it, "No.").is_none()));

        let asked: BTreeSet<_> = first.iter().map(|it| &it.chat.messages[1].content).collect();
        assert_eq!(asked.len(), 800);
        assert_eq!(asked.iter().filter(|text| text.len() > 3_000).count(), 100);
        assert_eq!(questions.request(5), first[5]);
        assert_ne!(Questions::new(8, 800).request(5), first[5]);
    }
}
