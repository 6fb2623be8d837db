//! Fuzzes a peer's drafting logic and its draft model, with an anchor that may say anything at any
//! moment.
//!
//! Nothing may panic, and every draft must pass the checks that an anchor's peer server makes.

#![no_main]

use std::time::{Duration, Instant};

use arbitrary::Arbitrary;
use model::{LogitProcessors, Sampling, Token};
use protocol::drafting::{
    Branch, Breadth, Draft, DrafterId, FromPeer, Job, MAX_CHOICES, MAX_DEPTH, MAX_MESSAGE_BYTES,
    MAX_STEPS, Orders, Processing, Shape, Slot, ToPeer,
};
use protocol::{JobId, Position};
use speculation::Slots;
use stand_in::{StandInDraft, Weights};

#[derive(Arbitrary, Debug)]
enum Event {
    /// Any message at all.
    Bytes(Vec<u8>),
    /// A valid job, which later messages can then disturb.
    Start {
        text: Vec<u8>,
        reuse: u8,
        window: Option<u8>,
        /// Where the reply begins, if it is penalised and must be JSON.
        prompt_tokens: Option<u8>,
        tree: bool,
        steps: u16,
    },
    /// Confirms some of the last draft's deepest path, and then adds `tokens`.
    Renew {
        confirmed: u8,
        tokens: Vec<u16>,
        branch: Vec<u16>,
        choices: u8,
        branches: Vec<(Vec<u16>, f32)>,
        tree: bool,
        steps: u16,
    },
    /// Chooses the slot of the later `Start`s and `Renew`s. It may be one that the peer lacks.
    Address {
        drafter: u8,
        lane: u8,
    },
    BeginStep,
    EndStep,
    Steps(u8),
    Poll {
        milliseconds: u8,
    },
}

libfuzzer_sys::fuzz_target!(init: sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]), |events: Vec<Event>| {
    let mut drafting = Slots::new(Box::new(StandInDraft::new(Weights::built_in(), 0.8)));
    drafting.insert(DrafterId(1), Box::new(StandInDraft::new(Weights::built_in(), 1.0)));
    let mut slot = Slot::default();
    let (mut now, mut version, mut path) = (Instant::now(), Position(0), Vec::new());
    for event in events.into_iter().take(40) {
        match event {
            Event::Bytes(bytes) => {
                if let Some((slot, job)) = protocol::decode(&bytes).ok().and_then(ToPeer::into_job) {
                    drafting.handle(slot, job, now);
                }
            }
            Event::Start { text, reuse, window, prompt_tokens, tree, steps } => {
                let sampling =
                    Sampling { key: 0, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
                let (text, orders) = (to_tokens(text), orders(Vec::new(), tree, steps));
                version = Position::after(&text);
                let (id, reuse, window) = (JobId(0), reuse.into(), window.map(u32::from));
                let processing = prompt_tokens.map(|prompt_tokens| {
                    let grammar = Some(r#"start: %json {"type": "object"}"#.to_owned());
                    let processors =
                        LogitProcessors { grammar, presence_penalty: 1.0, ..Default::default() };
                    Box::new(Processing { prompt_tokens: prompt_tokens.into(), processors })
                });
                let job = Job::Start { id, sampling, text, reuse, window, orders, processing };
                drafting.handle(slot, job, now);
            }
            Event::Renew { confirmed, tokens, branch, choices, branches, tree, steps } => {
                let confirmed = path.drain(..path.len().min(confirmed.into()));
                let tokens: Vec<_> = confirmed.chain(to_tokens(tokens)).collect();
                version = version + tokens.len();
                let orders = orders(to_tokens(branch), tree, steps);
                let branch = |(path, chance)| Branch { path: to_tokens(path), chance };
                let branches = branches.into_iter().map(branch).collect();
                let breadth = Breadth { choices, branches };
                drafting.handle(slot, Job::Renew { version, tokens, orders, breadth }, now);
            }
            Event::Address { drafter, lane } => {
                slot = Slot { drafter: DrafterId((drafter % 3).into()), lane: lane % 3 };
            }
            Event::BeginStep => _ = drafting.begin_step(now),
            Event::EndStep => drafting.end_step(now),
            Event::Steps(steps) => (0..steps % 40).for_each(|_| {
                drafting.begin_step(now);
                drafting.end_step(now);
            }),
            Event::Poll { milliseconds } => {
                now += Duration::from_millis(milliseconds.into());
                if let Some(draft) = drafting.poll_draft(now) {
                    let paths = draft.steps.iter().map(|step| &step.path);
                    path = paths.max_by_key(|path| path.len()).unwrap().clone();
                    check(draft);
                }
            }
        }
    }
});

fn check(draft: Draft) {
    assert!(draft.steps.len() <= MAX_STEPS);
    for step in &draft.steps {
        assert!(step.path.len() <= MAX_DEPTH && step.choices.len() <= MAX_CHOICES);
        assert!(
            step.choices.iter().all(|choice| (0.0..=1.0).contains(&choice.confidence)),
            "{step:?}"
        );
    }
    assert!(protocol::encode(&FromPeer::Draft(draft)).len() <= MAX_MESSAGE_BYTES);
}

fn orders(branch: Vec<Token>, tree: bool, steps: u16) -> Orders {
    Orders {
        branch,
        shape: if tree { Shape::Tree } else { Shape::Chain },
        steps,
        due_in: Duration::ZERO,
        interval: Duration::ZERO,
    }
}

fn to_tokens(ids: Vec<impl Into<u32>>) -> Vec<Token> {
    ids.into_iter().map(|id| Token(id.into())).collect()
}
