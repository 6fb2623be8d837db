//! A parser of replies that notices when it has gone bad in memory.

use model::{ReplyParts, ReplyReader};
use protocol::integrity::verify;
use protocol::serving::Opened;

/// Two readers that read the same bytes and must agree. A reader holds a tool call until it is whole,
/// so verifying a checksum at every token would take time in proportion to the square of its length.
pub(super) struct CheckedParser([ReplyReader; 2]);

impl CheckedParser {
    pub(super) fn new(opened: &Opened, stop: &[String]) -> Self {
        let Opened { format, seed, prompt_tokens, .. } = opened;
        Self(std::array::from_fn(|_| ReplyReader::new(format.clone(), stop, *seed, *prompt_tokens)))
    }

    pub(super) fn is_reasoning(&self) -> bool {
        agreed(self.0.each_ref().map(ReplyReader::is_reasoning))
    }

    pub(super) fn stop_string(&self) -> Option<&str> {
        agreed(self.0.each_ref().map(ReplyReader::stop_string))
    }

    pub(super) fn held_before(&self, next: &[u8]) -> usize {
        agreed(self.0.each_ref().map(|reader| reader.held_before(next)))
    }

    pub(super) fn push(&mut self, bytes: &[u8]) -> ReplyParts {
        agreed(self.0.each_mut().map(|reader| reader.push_event(bytes)))
    }

    pub(super) fn finish(&mut self) -> ReplyParts {
        agreed(self.0.each_mut().map(ReplyReader::finish))
    }

    /// One of the two readers, for a test to change as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> &mut ReplyReader {
        &mut self.0[0]
    }
}

/// Stops this gateway if the two differ.
fn agreed<T: PartialEq>([first, second]: [T; 2]) -> T {
    verify(first == second);
    first
}

#[cfg(test)]
mod tests;
