//! The `n` choices of a completion, each of which is a stream of its own.

use std::collections::VecDeque;

use protocol::Position;
use protocol::integrity::Checked;

use crate::upstream::{Finished, Reply, Step, StreamError};

/// Reads the choices a token at a time and by turns, so that events come in the same order at every
/// reading, whichever anchors were faster.
pub(super) struct Choices {
    /// The choices that have tokens to come. The one whose turn is next is at the front.
    running: VecDeque<Choice>,
    /// The tokens of all choices so far, which is the latest event's id.
    pub(super) position: Position,
    seen: Position,
    /// How each finished choice ended.
    pub(super) finished: Vec<Finished>,
}

struct Choice {
    index: u8,
    reply: Reply,
    /// These may wait for long, if another choice is slower.
    steps: VecDeque<Checked<Step>>,
    end: Option<Result<Finished, StreamError>>,
}

/// One token of one choice.
pub(super) struct ChoiceStep {
    pub(super) index: u8,
    pub(super) step: Step,
    /// Set on the choice's last token.
    pub(super) finished: Option<Finished>,
}

/// What can be read without waiting.
#[expect(clippy::large_enum_variant, reason = "nearly every one is a step")]
pub(super) enum Next {
    Step(ChoiceStep),
    Pending,
    End(Result<(), StreamError>),
}

impl Choices {
    /// Reads `replies` for a client that has already `seen` this many events. If there is only one
    /// reply, it has already been set to skip them.
    pub(super) fn new(replies: Vec<Reply>, seen: Position) -> Self {
        let position = if replies.len() == 1 { seen } else { Position(0) };
        let choice = |(index, reply)| Choice { index, reply, steps: VecDeque::new(), end: None };
        Self {
            running: (0..).zip(replies).map(choice).collect(),
            position,
            seen,
            finished: Vec::new(),
        }
    }

    /// Waits until [`poll`](Self::poll) may have more. Cancelling this loses nothing.
    pub(super) async fn wait(&mut self) {
        if let Some(choice) =
            self.running.front_mut().filter(|it| it.steps.is_empty() && it.end.is_none())
        {
            let progress = choice.reply.next().await;
            choice.steps = progress.steps.into_iter().map(Checked::new).collect();
            choice.end = progress.end;
        }
    }

    pub(super) fn poll(&mut self) -> Next {
        while let Some(choice) = self.running.front_mut() {
            let (index, step) =
                (choice.index, choice.steps.pop_front().map(Checked::into_verified));
            let finished = match (&step, choice.end.filter(|_| choice.steps.is_empty())) {
                (None, None) => return Next::Pending,
                (None, Some(Err(error))) => return Next::End(Err(error)),
                (_, end) => end.and_then(Result::ok),
            };
            match finished {
                Some(_) => drop(self.running.pop_front()),
                None => self.running.rotate_left(1),
            }
            self.finished.extend(finished);
            self.position = self.position + usize::from(step.is_some());
            if let Some(step) = step.filter(|_| self.position > self.seen) {
                return Next::Step(ChoiceStep { index, step, finished });
            }
        }
        Next::End(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::upstream::fixtures::{reply, stops};

    #[tokio::test]
    async fn text_that_has_gone_bad_while_it_waited_for_another_choice_is_never_sent() {
        let mut choices = Choices::new(vec![reply(&["Yes", "."]), reply(&["No"])], Position(0));
        for _ in 0..2 {
            choices.wait().await;
            assert!(matches!(choices.poll(), Next::Step(_)));
        }
        choices.running[0].steps[0].damage().parts.content = "?".into();
        assert!(stops(|| choices.poll()));
    }
}
