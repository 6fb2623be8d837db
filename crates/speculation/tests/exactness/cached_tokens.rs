//! How much of a prompt is reported as cached.

use super::dear_tokens::request;
use super::*;

/// Takes a stream in this `epoch`, and returns the count that comes with its first token.
fn count(anchor: &mut Anchor, stream: u128, epoch: u32) -> u32 {
    let short = request(1, 10);
    let request = Request { prompt: short.prompt.repeat(20), ..short };
    let owned = OwnedStream { epoch: Epoch(epoch), ..OwnedStream::new(StreamId(stream), request) };
    anchor.engine.take(owned, anchor.now);
    loop {
        let plan = anchor.engine.plan(anchor.now).unwrap();
        let elapsed = (anchor.price)(&plan);
        anchor.now += elapsed;
        let output = plan.run(&mut *anchor.model, &Clock::stopped());
        if let Some(first) = anchor.engine.advance(output, elapsed, anchor.now).verified.first() {
            anchor.engine.release(StreamId(stream), anchor.now);
            return first.cached_tokens;
        }
    }
}

#[test]
fn blocks_that_a_moved_stream_finds_are_not_reported_since_they_may_be_its_own() {
    let mut anchor = Anchor::new(Policy::default(), 10_000, 0);
    assert_eq!(count(&mut anchor, 1, 0), 0);
    assert_eq!(count(&mut anchor, 1, 1), 0);
    assert!(count(&mut anchor, 2, 0) > 0);
}
