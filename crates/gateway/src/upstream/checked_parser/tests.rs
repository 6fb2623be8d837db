use super::*;
use crate::upstream::fixtures::{CALL_BEGINS, CALL_ENDS, reply_with_tools, stops};

#[tokio::test]
async fn a_call_that_has_gone_bad_while_it_was_held_back_is_never_sent() {
    let mut parser = CheckedParser::new(&reply_with_tools(&["."]).opened, &[]);
    parser.push(CALL_BEGINS.as_bytes());
    parser.damage().push(b"1");
    assert!(stops(|| parser.push(CALL_ENDS.as_bytes())));
}
