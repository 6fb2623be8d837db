//! Grammars in real worker processes, beside passes that take no time, so that masks are often late.

use std::time::{Duration, Instant};

use draftmesh_speculation::{Engine, KvCache, Policy, ProbeText};
use model::{Chat, Clock, Finish, Message, Model, Request, Role, Token};
use protocol::{AccountId, OwnedStream, StreamId};
use stand_in::{Target, Weights};

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]);
}

const ORDINARY: &str = r#"{"type": "array", "minItems": 12, "items": {"type": "object",
    "required": ["the title of the book", "copies on the shelf"], "properties": {
    "the title of the book": {"type": "string", "maxLength": 20}, "copies on the shelf": {"enum": [1, 2]}}}}"#;
/// Its first item is cheap. After that it forces 18 MB of text, which llguidance tries to work out.
const COSTLY_LATE: &str = r#"{"type": "array", "minItems": 2001,
    "prefixItems": [{"type": "string", "minLength": 900, "maxLength": 900}],
    "items": {"type": "string", "pattern": "^(a{6000}){3000}$"}}"#;

#[derive(Clone, Default)]
struct Outcome {
    tokens: Vec<Token>,
    finish: Option<Finish>,
    /// The number of the pass that ended it.
    last_pass: usize,
}

fn request(schema: Option<&str>, seed: i64) -> Request {
    let chat = Chat {
        json_schema: schema.map(String::from),
        ignore_eos: schema.is_none(),
        max_tokens: Some(2000),
        ..Chat::new(vec![Message::new(Role::User, "List some books.")])
    };
    chat.prepare(&*Weights::built_in().tokenizer(), 8192, seed).unwrap()
}

/// Runs the requests of one account to their ends, and hands each over afresh every `move_every`
/// tokens. Also returns how many draft tokens were accepted.
fn serve(requests: &[Request], move_every: usize) -> (Vec<Outcome>, usize) {
    let mut model = Target::new(Weights::built_in()).never_rewound();
    let probe_text = ProbeText::new(&mut model, 0);
    let cache = KvCache::new(model.weights_fingerprint(), model.block_tokens(), 200_000);
    let mut engine = Engine::new(Policy::default(), model.tokenizer(), cache, probe_text);
    let owned = |index: usize, reply: &[Token]| OwnedStream {
        account: AccountId(1),
        reply: reply.to_vec(),
        ..OwnedStream::new(StreamId(index as u128), requests[index].clone())
    };
    let mut now = Instant::now();
    (0..requests.len()).for_each(|index| engine.take(owned(index, &[]), now));
    let (mut outcomes, mut accepted) = (vec![Outcome::default(); requests.len()], 0);
    for pass in 0.. {
        now += Duration::from_millis(30);
        let Some(plan) = engine.plan(now) else {
            if outcomes.iter().all(|outcome| outcome.finish.is_some()) {
                break;
            }
            futures::executor::block_on(engine.mask_arrival());
            continue;
        };
        let elapsed = Duration::from_micros(30_000 + 50 * plan.tokens() as u64);
        let progress = engine.advance(plan.run(&mut model, &Clock::stopped()), elapsed, now);
        accepted += progress.counts.draft_accepted;
        for verified in progress.verified {
            let index = verified.stream.0 as usize;
            let outcome = &mut outcomes[index];
            let moves_before = outcome.tokens.len() / move_every;
            outcome.tokens.extend(verified.tokens);
            (outcome.finish, outcome.last_pass) = (verified.finish.map(|it| it.0), pass);
            if outcome.finish.is_none() && outcome.tokens.len() / move_every > moves_before {
                engine.take(owned(index, &outcome.tokens), now);
            }
        }
    }
    (outcomes, accepted)
}

fn assert_exact(requests: &[Request], outcomes: &[Outcome]) {
    for (request, outcome) in requests.iter().zip(outcomes) {
        let truth = model::generate(&mut Target::new(Weights::built_in()), request);
        assert_eq!((&outcome.tokens, outcome.finish), (&truth.tokens, Some(truth.finish)));
    }
}

#[test]
fn tokens_are_those_of_generate_however_late_masks_are_and_wherever_streams_move() {
    let requests: Vec<_> = (0..30).map(|seed| request(Some(ORDINARY), seed)).collect();
    let (outcomes, accepted) = serve(&requests, 70);
    assert_exact(&requests, &outcomes);
    assert!(accepted > 0);
}

#[test]
fn streams_whose_grammars_turn_costly_end_and_hold_up_no_others() {
    let mut requests = vec![request(None, 0)];
    for seed in 0..12 {
        let schema = [COSTLY_LATE, ORDINARY][seed % 2].replace("20", &(20 + seed).to_string());
        requests.push(request(Some(&schema), seed as i64));
    }
    let (outcomes, _) = serve(&requests, usize::MAX);
    assert_exact(&requests, &outcomes);
    assert!(outcomes[0].last_pass < outcomes[0].tokens.len() + 10, "it was in every pass");
    for pair in outcomes[1..].chunks(2) {
        assert_eq!(pair[0].finish, Some(Finish::GrammarLimit));
        assert_ne!(pair[1].finish, Some(Finish::GrammarLimit));
    }
}
