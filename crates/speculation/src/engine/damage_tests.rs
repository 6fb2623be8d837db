//! A stream that goes bad in the engine's memory.

use std::time::{Duration, Instant};

use model::{Clock, LogitProcessors, Model, Request, Sampling, Token};
use protocol::{OwnedStream, StreamId};
use stand_in::{Target, Weights};

use super::Engine;
use crate::stream::Stream;
use crate::{KvCache, Policy, ProbeText, fixtures};

/// Whether the next pass finds `damage` that a stream with a penalty suffers after so many `passes`.
fn is_found(passes: usize, damage: impl FnOnce(&mut Stream)) -> bool {
    let mut model = Target::new(Weights::built_in());
    let probe_text = ProbeText::new(&mut model, 0);
    let cache = KvCache::new(model.weights_fingerprint(), model.block_tokens(), 8192);
    let mut engine = Engine::new(Policy::default(), model.tokenizer(), cache, probe_text);
    let (now, request) = (Instant::now(), Request::clone(&fixtures::owned(1, 20).request));
    let processors = LogitProcessors { frequency_penalty: 0.5, ..LogitProcessors::default() };
    engine.take(OwnedStream::new(StreamId(1), Request { processors, ..request }), now);
    let mut pass = |engine: &mut Engine| {
        let output = engine.plan(now).unwrap().run(&mut model, &Clock::stopped());
        engine.advance(output, Duration::from_millis(10), now)
    };
    (0..passes).for_each(|_| drop(pass(&mut engine)));
    damage(engine.streams.get_mut(&StreamId(1)).unwrap());
    fixtures::stops(|| pass(&mut engine))
}

#[test]
fn no_pass_reads_a_prompt_or_a_newest_token_that_has_gone_bad() {
    assert!(is_found(0, |stream| stream.text.damage()[3].0 ^= 1));
    assert!(is_found(20, |stream| stream.text.damage().last_mut().unwrap().0 ^= 1));
    assert!(!is_found(20, |_| {}));
}

#[test]
fn no_token_is_drawn_with_settings_or_counts_that_have_gone_bad() {
    assert!(is_found(3, |stream| stream.sampler.lend(|it| it.extend(&[Token(300)]))));
    assert!(is_found(3, |stream| {
        let request = Request {
            sampling: Sampling { key: stream.request.sampling.key ^ 1, ..stream.request.sampling },
            ..Request::clone(&stream.request)
        };
        let (tokenizer, reply) = (Weights::built_in().tokenizer(), &stream.text[20..]);
        stream.sampler.lend(|it| *it = request.sampler(&*tokenizer, reply));
    }));
}

#[test]
fn no_reply_is_ended_by_a_limit_that_has_gone_bad() {
    assert!(is_found(3, |stream| _ = stream.ending.damage().push(Token(300))));
}

#[test]
fn no_token_gets_a_position_or_an_epoch_that_has_gone_bad() {
    assert!(is_found(3, |stream| *stream.cached.damage() -= 1));
    assert!(is_found(3, |stream| stream.epoch.0 ^= 1));
}
