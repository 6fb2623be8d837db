//! A stream's progress through a prompt that it must echo.

use model::{Finish, Logprobs, Token};
use protocol::integrity::{Checked, checksum, verify};
use protocol::{Append, LoadReport, Position};

use super::Stream;
use crate::echo::Scoring;

impl Stream {
    /// Whether some of its prompt has yet to be echoed.
    pub(crate) fn is_echoing(&self) -> bool {
        *self.echoed < self.request.echoed().len()
    }

    /// How many tokens of an ordinary prompt take as long as each of its next tokens.
    pub(crate) fn prefill_weight(&self) -> usize {
        self.scoring_weight() + self.attention_weight
    }

    /// The same, leaving out their attention to far context.
    pub(crate) fn scoring_weight(&self) -> usize {
        if self.is_echoing() { LoadReport::scoring_weight(&self.request) } else { 1 }
    }

    /// The text that the KV cache may know of. It would skip any more that it had, whose logits are still needed.
    pub(crate) fn settled_text(&self) -> &[Token] {
        if self.is_echoing() { &self.text[..self.echoed.max(1)] } else { &self.text }
    }

    /// What a pass that takes its next `tokens` must score, if it is echoing.
    pub(crate) fn scoring(&self, tokens: usize) -> Option<Scoring> {
        self.is_echoing().then(|| {
            let (start, end) = (self.settled_text().len(), self.known_after(tokens));
            let end = if self.request.logprobs.is_some() { end.max(start) } else { start };
            let targets = self.text.verified(start..end).to_vec();
            Scoring { targets, scorer: self.request.scorer().unwrap_or_default() }
        })
    }

    /// How much of the prompt has had its logits computed, once a pass has taken the next `tokens`.
    fn known_after(&self, tokens: usize) -> usize {
        (*self.cached.verified() + tokens + 1).min(self.text.len())
    }

    /// Moves on by a pass that took its next `tokens`, and gave these scores. Returns what that adds to its echo.
    pub(crate) fn echo(&mut self, tokens: usize, scores: Option<Vec<Logprobs>>) -> Option<Append> {
        verify(self.checksum == checksum(&(self.id, self.epoch)));
        let (from, end) = (*self.echoed.verified(), self.known_after(tokens));
        self.cached = Checked::new(end - 1);
        if end <= from {
            return None;
        }
        self.echoed = Checked::new(end);
        let (tokens, request) = (self.text.verified(from..end).to_vec(), &self.request);
        let finish = match scores {
            None => Some(Finish::InvalidLogits),
            Some(_) => (end == request.longest_record()).then_some(Finish::Length),
        };
        let mut logprobs = Vec::new();
        if request.logprobs.is_some() {
            logprobs.extend((from == 0).then(Logprobs::of_first_token));
            logprobs.extend(scores.unwrap_or_default());
        }
        Some(Append {
            stream: self.id,
            epoch: self.epoch,
            from: Position(from as u32),
            logprobs,
            drafted_by: vec![None; if request.extras.origins { tokens.len() } else { 0 }],
            tokens,
            finish: finish.map(|finish| (finish, self.counts)),
            cached_tokens: 0,
        })
    }
}
