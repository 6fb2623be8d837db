//! Completions of which only some choices have been admitted.
//!
//! A gateway opens a completion's choices one by one, and refuses the whole request if any is refused.
//! Its client has then seen nothing, and may repeat the request at any time. So the choices that were
//! admitted are abandoned as usual, but are not cancelled when they are released. A repeat revives them.

use protocol::{AccountId, StreamId};

use super::State;
use super::holders::ANSWER_TIME;
use crate::StreamRequest;

impl State {
    /// How many choices of this stream's completion are running or have ended.
    pub(crate) fn admitted_choices(&self, stream: StreamId) -> usize {
        stream.choices().filter(|&choice| self.reply(choice).is_some()).count()
    }

    /// Whether some choice of this request's completion has never been admitted.
    pub(crate) fn is_partial(&self, request: &StreamRequest) -> bool {
        request.choices > 1
            && self.admitted_choices(request.stream) < usize::from(request.choices)
            && self.tombstones.get(request.stream.completion()).is_none()
    }

    /// Whether this stream is abandoned, and its request was never accepted as a whole.
    pub(super) fn awaits_a_repeat(&self, stream: StreamId) -> bool {
        // The missing choice may be admitted before a gateway has asked for this one. No other
        // abandoned stream outlasts its holders.
        self.abandoned(stream)
            .is_some_and(|it| self.is_partial(&it.request) || self.holders.get(&stream).is_none())
    }

    /// Whether a completion is still partial long after a repeat asked for this choice. If that repeat
    /// is only slow, its gateway holds the choice, and will ask again.
    pub(super) fn is_refused_again(&self, request: &StreamRequest) -> bool {
        let asked = self.ended.written(request.stream).unwrap_or_default();
        self.is_partial(request) && self.retention_now().saturating_sub(asked) > ANSWER_TIME
    }

    /// Whether a choice of this stream's completion had ended when the model was last changed.
    pub(super) fn has_choice_of_an_earlier_model(&self, stream: StreamId) -> bool {
        let mut ends = stream.choices().filter_map(|choice| self.ended.written(choice));
        self.target.switched.is_some_and(|switched| ends.any(|end| end <= switched))
    }

    /// Erases a partial completion whose model is no longer served. Its repeat is then refused, where
    /// it would be accepted with choices that cannot go on.
    pub(super) fn erase_if_outdated(&mut self, stream: StreamId) {
        let is_outdated = |request: &StreamRequest| {
            request.model != self.target.model && self.is_partial(request)
        };
        if stream.choices().filter_map(|it| self.abandoned(it)).any(|it| is_outdated(&it.request)) {
            self.erase(stream, AccountId::default());
        }
    }
}
