//! The order in which an anchor reads the streams that faults bring to it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use draftmesh_speculation::{Assignment, Engine, KvCache, Policy, ProbeTexts};
use model::{Model, Request, Sampling, Token};
use protocol::{CacheScope, ChatId, Epoch, Pause, Privacy, StreamId};
use stand_in::{Target, Weights};

const LONG_AGO: Duration = Duration::from_secs(10);

fn new(number: u64, prompt_tokens: usize) -> Assignment {
    let sampling = Sampling { key: 0, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
    let prompt = vec![Token(300); prompt_tokens];
    Assignment {
        stream: StreamId(number.into()),
        epoch: Epoch(0),
        chat: ChatId(number),
        cache_scope: CacheScope::new(number.into()),
        privacy: Privacy::Open,
        request: Arc::new(Request {
            prompt,
            seed: 0,
            sampling,
            max_tokens: 8,
            stop: Vec::new(),
            processors: Default::default(),
            logprobs: None,
            format: Default::default(),
        }),
        reply: Vec::new(),
        pause: Pause::default(),
    }
}

fn moved(number: u64, prompt_tokens: usize, pause: Pause) -> Assignment {
    Assignment { reply: vec![Token(300)], pause, ..new(number, prompt_tokens) }
}

/// Whether the first pass reaches `late`, which comes `after` a crowd that takes many passes to read.
fn overtakes(late: Assignment, after: Duration, crowd: impl Fn(u64) -> Assignment) -> bool {
    let mut model = Target::new(Weights::built_in());
    let scripts = ProbeTexts::write(&mut model, 0);
    let cache = KvCache::new(model.weights_fingerprint(), model.block_tokens(), 400_000);
    let mut engine = Engine::new(Policy::default(), model.tokenizer(), cache, scripts);
    let (stream, earlier) = (late.stream, Instant::now() + LONG_AGO);
    let now = earlier + after;
    (1..200).for_each(|number| engine.take(crowd(number), earlier));
    engine.take(late, now);

    let output = engine.plan(now).expect("there is work").run(&mut model);
    let progress = engine.advance(output, Duration::from_millis(70), now);
    progress.verified.iter().any(|verified| verified.stream == stream)
}

#[test]
fn a_moved_stream_is_read_before_older_and_shorter_prompts() {
    assert!(overtakes(moved(0, 500, Pause::default()), LONG_AGO, |number| new(number, 200)));
}

#[test]
fn a_failover_queues_behind_an_earlier_one_but_not_behind_an_outage() {
    for in_outage in [false, true] {
        let crowd = |number| moved(number, 200, Pause { in_outage, ..Pause::default() });
        assert_eq!(overtakes(moved(0, 500, Pause::default()), LONG_AGO, crowd), in_outage);
    }
}

#[test]
fn a_stream_that_is_moved_twice_keeps_its_place() {
    let waited = Pause { length: Duration::from_secs(2), in_outage: false };
    let crowd = |number| moved(number, 200, Pause::default());
    assert!(overtakes(moved(0, 500, waited), Duration::ZERO, crowd));
}

#[test]
fn a_stream_that_is_larger_than_the_whole_cache_holds_up_no_other() {
    let mut model = Target::new(Weights::built_in());
    let scripts = ProbeTexts::write(&mut model, 0);
    let cache = KvCache::new(model.weights_fingerprint(), model.block_tokens(), 400);
    let mut engine = Engine::new(Policy::default(), model.tokenizer(), cache, scripts);
    let now = Instant::now();
    engine.take(moved(0, 500, Pause::default()), now);
    engine.take(moved(1, 200, Pause::default()), now + Duration::from_secs(1));
    assert_eq!(engine.stream_counts(), (1, 1));
}

#[test]
fn new_prompts_give_way_only_to_a_failover_that_is_close_to_its_limit() {
    for (waited, gets_through) in [(1, true), (4, false), (8, true)] {
        let crowd = |number| moved(number, 200, Pause::default());
        assert_eq!(overtakes(new(0, 50), Duration::from_secs(waited), crowd), gets_through);
    }
}
