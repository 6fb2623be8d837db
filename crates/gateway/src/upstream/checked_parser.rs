//! A parser of replies that notices when it has gone bad in memory.

use model::{ReplyParser, ReplyParts};
use protocol::integrity::verify;
use protocol::serving::Opened;

/// Two parsers that read the same text and must agree. A parser holds a tool call until it is whole,
/// so verifying a checksum at every token would take time in proportion to the square of its length.
pub(super) struct CheckedParser([ReplyParser; 2]);

impl CheckedParser {
    pub(super) fn new(opened: &Opened) -> Self {
        let parser = |_| ReplyParser::new(opened.format.clone(), opened.seed, opened.prompt_tokens);
        Self(std::array::from_fn(parser))
    }

    pub(super) fn is_reasoning(&self) -> bool {
        agreed(self.0.each_ref().map(ReplyParser::is_reasoning))
    }

    pub(super) fn push(&mut self, text: String) -> ReplyParts {
        let [first, second] = &mut self.0;
        agreed([first.push(text.clone()), second.push(text)])
    }

    pub(super) fn finish(&mut self) -> ReplyParts {
        agreed(self.0.each_mut().map(ReplyParser::finish))
    }
}

/// Stops this gateway if the two differ.
fn agreed<T: PartialEq>([first, second]: [T; 2]) -> T {
    verify(first == second);
    first
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::upstream::fixtures::{CALL_BEGINS, CALL_ENDS, reply_with_tools, stops};

    #[tokio::test]
    async fn a_call_that_has_gone_bad_while_it_was_held_back_is_never_sent() {
        let mut parser = CheckedParser::new(&reply_with_tools(&["."]).opened);
        parser.push(CALL_BEGINS.into());
        parser.0[0].push("1".into());
        assert!(stops(|| parser.push(CALL_ENDS.into())));
    }
}
