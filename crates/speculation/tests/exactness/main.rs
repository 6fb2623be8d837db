//! Promise 1: whatever peers send and the anchor drafts, however passes are batched and prompts are cut, and wherever a
//! stream is handed over, its tokens are those of `generate`.

mod cached_tokens;
mod dear_tokens;
mod echo;
mod noise;
mod own_drafts;
mod peers;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use cost::{ChargedDraft, Cost, Pacing};
use draftmesh_speculation::{
    Credentials, Engine, KvCache, PassPlan, PeerId, Policy, ProbeText, TokenCounts,
};
use model::{
    Chat, Clock, DraftModel, DraftToken, LogitProcessors, Message, Model, Request, Role, Sampler,
    Sampling, SimulatedClock, Token, Tool, ToolChoice, Tools,
};
use proptest::prelude::*;
use proptest::strategy::ValueTree;
use proptest::test_runner::{RngAlgorithm, TestRng};
use protocol::drafting::{Draft, Job, Processing, Step};
use protocol::{AccountId, CacheScope, Epoch, JobId, OwnedStream, Position, Privacy, StreamId};
use stand_in::{StandInBatchDraft, StandInDraft, Target, Weights};

/// A peer that knows every answer, so that it is trusted and its lies reach the passes.
struct Trickster {
    job: JobId,
    sampling: Sampling,
    processing: Option<Box<Processing>>,
    text: Vec<Token>,
}

impl Trickster {
    /// The tokens that follow this much of the text.
    fn truth(&self, version: usize) -> Vec<Token> {
        let mut model = StandInDraft::new(Weights::built_in(), 1.0);
        model.prefill(0, &self.text[..version]);
        let mut sampler = self.processing.as_ref().map_or(self.sampling.into(), |it| {
            let (prompt, reply) =
                self.text[..version].split_at(version.min(it.prompt_tokens as usize));
            Sampler::new(self.sampling, &it.processors, model.vocabulary(), prompt, reply)
        });
        let mut path = Vec::new();
        while path.len() < 8 && path.last() != Some(&model.vocabulary().end_of_reply()) {
            path.push(model.draft(&[path.clone()], &mut sampler)[0][0].token);
        }
        path
    }

    /// A tree of true and false draft tokens, for a version that may be old or may not exist.
    fn draft(&self, rng: &mut TestRng, lies: f64) -> Draft {
        let behind = if rng.random_bool(lies) { rng.random_range(0..4) } else { 0 };
        let version = self.text.len().saturating_sub(behind).max(1);
        let mut truth = self.truth(version);
        let mut steps = Vec::new();
        for depth in 0..truth.len() {
            let mut tokens = vec![truth[depth]];
            while tokens.len() < 4 && rng.random_bool(lies) {
                let lie = Token(if rng.random_bool(0.95) {
                    rng.random_range(0..600)
                } else {
                    rng.random()
                });
                tokens.insert(rng.random_range(0..=tokens.len()), lie);
            }
            // Sometimes put the rest of the true text under a wrong token, so that right tokens are
            // in the wrong place.
            truth[depth] = tokens[0];
            let choices =
                tokens.into_iter().map(|token| DraftToken { token, confidence: 0.6 }).collect();
            steps.push(Step { path: truth[..depth].to_vec(), choices });
        }
        let version = Position(version as u32 + u32::from(rng.random_bool(lies / 4.0)));
        Draft { job: self.job, version, steps }
    }
}

struct Anchor {
    engine: Engine,
    model: Box<dyn Model>,
    /// The anchor's own draft model, if it has one, and the clock that times it.
    draft_model: Option<(ChargedDraft, Clock)>,
    /// How long it will stand still during its next draft pass.
    pause_in_draft_pass: Option<Duration>,
    price: Box<dyn Fn(&PassPlan) -> Duration>,
    peers: BTreeMap<PeerId, Trickster>,
    /// How many times a peer was told to draft for a stream.
    renewals: usize,
    /// Streams take these in turn.
    privacies: Vec<Privacy>,
    /// The text that each job began with.
    shown: Vec<(PeerId, Vec<Token>)>,
    now: Instant,
}

impl Anchor {
    fn new(policy: Policy, cache_tokens: usize, peers: u64) -> Self {
        Self::of(Target::new(Weights::built_in()), policy, cache_tokens, peers)
    }

    fn of(model: Target, policy: Policy, cache_tokens: usize, peers: u64) -> Self {
        let mut model: Box<dyn Model> = Box::new(model);
        let probe_text = ProbeText::new(&mut *model, 0);
        let cache = KvCache::new(model.weights_fingerprint(), model.block_tokens(), cache_tokens);
        let mut engine = Engine::new(policy, model.tokenizer(), cache, probe_text);
        let cost = Cost::named("reference").unwrap();
        let price =
            Box::new(move |plan: &PassPlan| cost.pass(plan.tokens(), plan.context_tokens()));
        let now = Instant::now();
        (0..peers).for_each(|peer| {
            engine.peer_joined(PeerId(peer), Credentials::default(), Default::default(), None, now);
        });
        Self {
            engine,
            model,
            draft_model: None,
            pause_in_draft_pass: None,
            price,
            peers: BTreeMap::new(),
            renewals: 0,
            privacies: vec![Privacy::Open],
            shown: Vec::new(),
            now,
        }
    }

    /// Gives it a draft model whose first choice is right this often.
    fn with_draft_model(mut self, agreement: f32) -> Self {
        let (clock, cost) = (SimulatedClock::default(), Cost::named("reference").unwrap());
        let model = Box::new(StandInBatchDraft::new(Weights::built_in(), agreement));
        let mut model = ChargedDraft::new(model, cost, Pacing::Simulated(clock.clone()));
        let clock = Clock::Simulated(clock);
        self.engine.use_draft_model(&model::time_draft_passes(&mut model, &clock));
        self.draft_model = Some((model, clock));
        self
    }

    /// Runs the draft model for as long as the engine asks, and then plans a pass of the target model.
    fn plan(&mut self) -> Option<PassPlan> {
        let Some((model, clock)) = &mut self.draft_model else { return self.engine.plan(self.now) };
        while let Some(plan) = self.engine.plan_drafts(self.now) {
            let mut output = plan.run(model, clock);
            if let Some(pause) = self.pause_in_draft_pass.take() {
                output.time += pause;
                self.engine.note_disturbed_pass();
            }
            self.now += output.time;
            self.engine.add_drafts(output);
        }
        self.engine.plan(self.now).inspect(|plan| plan.cache_work().run_on_draft_model(model))
    }

    fn let_peers_answer(&mut self, rng: &mut TestRng, lies: f64) {
        self.engine.tidy(self.now);
        for _ in 0..200 {
            let Some((peer, _, job)) = self.engine.poll_job() else { break };
            match job {
                Job::Start { id, sampling, text, processing, .. } => {
                    self.shown.push((peer, text.clone()));
                    self.peers.insert(peer, Trickster { job: id, sampling, processing, text });
                }
                Job::Renew { tokens, orders, .. } => {
                    let trickster = self.peers.get_mut(&peer).unwrap();
                    let is_probe = trickster.sampling.top_k == 40;
                    self.renewals += usize::from(orders.steps > 0 && !is_probe);
                    trickster.text.extend(tokens);
                }
                Job::Stop => continue,
            }
            self.engine.peer_drafted(peer, &self.peers[&peer].draft(rng, lies), self.now);
        }
    }
}

/// Runs the requests to their ends, and returns their replies and what the passes were spent on.
fn serve(
    requests: &[Request],
    anchor: &mut Anchor,
    rng: &mut TestRng,
    lies: f64,
) -> (Vec<Vec<Token>>, TokenCounts) {
    let mut replies = vec![Vec::new(); requests.len()];
    let mut logprobs = vec![Vec::new(); requests.len()];
    let mut unfinished: BTreeMap<usize, bool> =
        (0..requests.len()).map(|index| (index, false)).collect();
    let mut total = TokenCounts::default();
    while !unfinished.is_empty() {
        let plan = anchor.plan();
        anchor.engine.dispatch(anchor.now);
        // Streams arrive, and are handed over afresh, in the middle of passes.
        for (&index, taken) in &mut unfinished {
            if rng.random_bool(if *taken { 0.02 } else { 0.3 }) {
                *taken = true;
                let owned = OwnedStream {
                    account: AccountId(index as u64 % 2),
                    cache_scope: CacheScope::new(index as u128 % 2),
                    privacy: anchor.privacies[index % anchor.privacies.len()],
                    reply: replies[index].clone(),
                    ..OwnedStream::new(StreamId(index as u128), requests[index].clone())
                };
                anchor.engine.take(owned, anchor.now);
            }
        }
        anchor.let_peers_answer(rng, lies);
        anchor.now += Duration::from_millis(30);
        let Some(plan) = plan else { continue };
        let elapsed = (anchor.price)(&plan);
        let progress = anchor.engine.advance(
            plan.run(&mut *anchor.model, &Clock::stopped()),
            elapsed,
            anchor.now,
        );
        total += progress.counts;
        for verified in progress.verified {
            let index = verified.stream.0 as usize;
            assert_eq!(verified.from, Position::after(&replies[index]));
            replies[index].extend(verified.tokens);
            logprobs[index].extend(verified.logprobs);
            if verified.finish.is_some() {
                unfinished.remove(&index);
            }
        }
    }
    for (request, got) in requests.iter().zip(logprobs).filter(|(it, _)| it.logprobs.is_some()) {
        let reply = model::generate(&mut Target::new(Weights::built_in()), request);
        let first = Vec::from_iter(request.extras.echo.then(model::Logprobs::of_first_token));
        assert_eq!(got, [first, reply.prompt_logprobs, reply.logprobs].concat());
    }
    (replies, total)
}

fn requests() -> impl Strategy<Value = Request> {
    chats().prop_map(prepare)
}

fn prepare(chat: Chat) -> Request {
    chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0).unwrap()
}

const SCHEMA: &str = r#"{"type": "object", "required": ["title", "copies"], "properties":
    {"title": {"type": "string"}, "copies": {"type": "array", "items": {"type": "integer"}}}}"#;

/// Half are plain. The others have any mixture of what changes the sampler or the reply's format.
fn varied_requests() -> impl Strategy<Value = Request> {
    (chats(), prop_oneof![Just([false; 6]), any::<[bool; 6]>()], -1.0_f32..1.0).prop_map(
        |(mut chat, [penalties, bias, logprobs, json, tools, thinks], amount)| {
            if penalties {
                let (frequency_penalty, presence_penalty, repetition_penalty) = (amount, 0.5, 1.2);
                chat.processors = LogitProcessors {
                    frequency_penalty,
                    presence_penalty,
                    repetition_penalty,
                    min_p: 0.05,
                    ..chat.processors
                };
            }
            chat.processors.logit_bias.extend(bias.then_some((Token(46), 5.0 * amount)));
            chat.logprobs = logprobs.then_some(3);
            chat.json_schema = json.then(|| SCHEMA.into());
            chat.reasoning_effort = thinks.then(|| "low".into());
            if tools {
                let tool = Tool {
                    name: "order".into(),
                    description: String::new(),
                    parameters: SCHEMA.into(),
                };
                let choice = if amount > 0.0 { ToolChoice::Required } else { ToolChoice::Auto };
                chat.tools =
                    Tools { offered: vec![tool], choice, parallel: true, strict: Vec::new() };
            }
            prepare(chat)
        },
    )
}

fn chats() -> impl Strategy<Value = Chat> {
    let sampling =
        (prop_oneof![Just(0.0), 0.2_f32..1.5], prop_oneof![Just(0), 1_u32..20], 0.3_f32..=1.0);
    let stop = prop::sample::subsequence(vec![". The".to_string(), "ook".to_string()], 0..=1);
    (0_u64..3, 1_usize..400, sampling, any::<i64>(), 1_u32..120, stop, any::<bool>()).prop_map(
        |(text, length, (temperature, top_k, top_p), seed, max_tokens, stop, ignore_eos)| {
            let weights = Weights::built_in();
            let messages = vec![Message::new(Role::User, weights.prose(text, length))];
            let (seed, max_tokens) = (Some(seed), Some(max_tokens));
            Chat {
                temperature,
                top_k,
                top_p,
                seed,
                max_tokens,
                stop,
                ignore_eos,
                ..Chat::new(messages)
            }
        },
    )
}

fn oracle(requests: &[Request]) -> Vec<Vec<Token>> {
    let mut model = Target::new(Weights::built_in());
    let record = |it: &Request| [it.echoed(), &model::generate(&mut model, it).tokens].concat();
    requests.iter().map(record).collect()
}

proptest! {
    #[test]
    fn output_equals_generate_for_any_drafts_batches_and_chunks(
        requests in prop::collection::vec(varied_requests(), 1..10),
        prefill_tokens in prop_oneof![8_usize..40, 40_usize..1000],
        cache_tokens in 1_000_usize..6_000,
        peers in 0_u64..16,
        lies in 0.0..0.5,
        own_agreement in prop::option::of(0.3_f32..1.0),
        seed in any::<[u8; 32]>(),
    ) {
        let mut anchor = Anchor::new(Policy { prefill_tokens, ..Policy::default() }, cache_tokens, peers);
        if let Some(agreement) = own_agreement {
            anchor = anchor.with_draft_model(agreement);
        }
        let rng = &mut TestRng::from_seed(RngAlgorithm::ChaCha, &seed);
        prop_assert_eq!(serve(&requests, &mut anchor, rng, lies).0, oracle(&requests));
    }

    #[test]
    fn a_recurrent_model_is_never_rewound_and_gives_that_output_too(
        requests in prop::collection::vec(varied_requests(), 1..10),
        prefill_tokens in 8_usize..1000,
        peers in 0_u64..16,
        seed in any::<[u8; 32]>(),
    ) {
        let policy = Policy { prefill_tokens, ..Policy::default() };
        let mut anchor = Anchor::of(Target::recurrent(Weights::built_in()), policy, 3_200, peers);
        let rng = &mut TestRng::from_seed(RngAlgorithm::ChaCha, &seed);
        prop_assert_eq!(serve(&requests, &mut anchor, rng, 0.25).0, oracle(&requests));
    }
}

/// Guards the property test above, which would also pass for an anchor that ignored every draft.
#[test]
fn the_tricksters_truths_and_lies_do_reach_the_passes() {
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let requests = prop::collection::vec(requests(), 20).new_tree(&mut runner).unwrap().current();
    let mut anchor = Anchor::new(Policy::default(), 100_000, 20);
    let (replies, counts) = serve(&requests, &mut anchor, runner.rng(), 0.25);
    assert_eq!(replies, oracle(&requests));
    assert!(counts.draft_accepted > 100 && counts.draft_rejected > 100, "{counts:?}");
}

#[test]
fn tokens_that_a_grammar_forces_are_accepted_drafts_even_with_no_peer() {
    let json_schema = Some(format!(r#"{{"const": "{}"}}"#, "Welcome to the library. ".repeat(20)));
    let requests =
        [prepare(Chat { json_schema, ..Chat::new(vec![Message::new(Role::User, "Hello")]) })];
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let (replies, counts) =
        serve(&requests, &mut Anchor::new(Policy::default(), 100_000, 0), runner.rng(), 0.0);
    assert_eq!(replies, oracle(&requests));
    assert!(counts.draft_accepted > counts.decode && counts.draft_rejected == 0, "{counts:?}");
}

/// With few peers they are taken from one stream for another, and with many they form teams.
#[test]
fn however_peers_are_shared_out_none_is_shown_a_text_beyond_its_clearance() {
    use Privacy::{Open, Private, Trusted};
    let mut runner = proptest::test_runner::TestRunner::deterministic();
    let clearance = |peer: PeerId| if peer.0.is_multiple_of(3) { Trusted } else { Open };
    let mut seen = BTreeSet::new();
    for (streams, peers) in [(24, 4), (24, 12), (3, 40), (6, 40)] {
        let requests = prop::collection::vec(requests(), streams).new_tree(&mut runner).unwrap();
        let mut requests = requests.current();
        (0..).zip(&mut requests).for_each(|(index, request)| request.prompt[0] = Token(index));
        let mut anchor = Anchor::new(Policy::default(), 100_000, 0);
        anchor.privacies = vec![Open, Trusted, Private];
        for peer in (0..peers).map(PeerId) {
            let credentials = Credentials { clearance: clearance(peer), ..Credentials::default() };
            anchor.engine.peer_joined(peer, credentials, Default::default(), None, anchor.now);
        }
        assert_eq!(serve(&requests, &mut anchor, runner.rng(), 0.1).0, oracle(&requests));
        for (peer, text) in &anchor.shown {
            let stream = requests.iter().position(|request| text.starts_with(&request.prompt));
            seen.extend(stream.map(|index| (clearance(*peer), anchor.privacies[index % 3])));
        }
    }
    assert_eq!(seen, [(Open, Open), (Trusted, Open), (Trusted, Trusted)].into());
}
