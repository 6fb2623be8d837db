use std::time::Duration;

use cpu_time::ThreadTime;

use super::MAX_STEPS;
use crate::upstream::fixtures::{CALL_BEGINS, CALL_ENDS, reply, reply_with_tools, stops};

/// The processor's time for reading a call of so many `tokens`.
fn time_to_read_a_call(tokens: usize) -> Duration {
    let text = "a".repeat(64);
    let texts = [vec![CALL_BEGINS], vec![&text; tokens], vec![CALL_ENDS]].concat();
    let (mut reply, began) = (reply_with_tools(&texts), ThreadTime::now());
    while reply.decode_new(MAX_STEPS).end.is_none() {}
    assert_eq!(reply.calls, 1);
    began.elapsed()
}

#[tokio::test]
async fn a_long_call_takes_about_as_long_to_read_as_short_ones_of_the_same_size() {
    let short: Duration = (0..100).map(|_| time_to_read_a_call(1_000)).sum();
    let long = time_to_read_a_call(100_000);
    assert!(long < 5 * short, "{long:?} against {short:?}");
}

#[tokio::test]
async fn text_that_has_gone_bad_while_it_was_held_back_is_never_sent() {
    let mut reply = reply(&["a"; MAX_STEPS + 1]);
    assert_eq!(reply.next().await.steps.len(), MAX_STEPS);
    // This is the first byte of a character, so it is held back.
    assert_eq!(reply.parser.damage().push(&[0xc3]).content, "");
    assert!(stops(|| reply.decode_new(MAX_STEPS)));
}
