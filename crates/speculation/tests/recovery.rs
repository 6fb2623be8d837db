//! A stream that a failover brings to an anchor does not queue behind that anchor's new prompts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use draftmesh_speculation::{Assignment, Engine, Policy, Scripts};
use model::stand_in::{Target, Weights};
use model::{Model, Request, Sampling, Token};
use protocol::{ChatId, Epoch, Privacy, StreamId};

fn assignment(number: u64, prompt_tokens: usize, reply: Vec<Token>) -> Assignment {
    let sampling = Sampling { key: 0, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
    let prompt = vec![Token(300); prompt_tokens];
    Assignment {
        stream: StreamId(number.into()),
        epoch: Epoch(0),
        chat: ChatId(number),
        privacy: Privacy::Open,
        request: Arc::new(Request { prompt, seed: 0, sampling, max_tokens: 8, stop: Vec::new() }),
        reply,
    }
}

#[test]
fn a_moved_stream_is_read_before_older_and_shorter_prompts() {
    let mut model = Target::new(Weights::built_in());
    let scripts = Scripts::write(&mut model, 0);
    let mut engine = Engine::new(Policy::default(), model.tokenizer(), 400_000, scripts);
    let earlier = Instant::now();
    let now = earlier + Duration::from_secs(10);
    (1..200).for_each(|number| engine.take(assignment(number, 200, Vec::new()), earlier));
    engine.take(assignment(0, 500, vec![Token(300)]), now);

    let verdict = engine.plan(now).expect("there is work").run(&mut model);
    let progress = engine.advance(verdict, Duration::from_millis(70), now);
    assert!(progress.verified.iter().any(|verified| verified.stream == StreamId(0)));
}
