//! Reading from the end of a prompt whether its reply may begin with reasoning.

use std::ops::Range;

use model::{Reasoning, THINK_CLOSE, THINK_OPEN};

use crate::{ControlTokens, Piece, spell};

/// How a model may spell the tags around its reasoning.
pub(crate) struct ThinkTags {
    open: Vec<String>,
    close: Vec<String>,
    /// Its template knows of them, so the model may reason before it answers.
    pub(crate) are_used: bool,
}

impl ThinkTags {
    pub(crate) fn new(source: &str, controls: &ControlTokens) -> Self {
        let [open, close] = [THINK_OPEN, THINK_CLOSE]
            .map(|tag| Vec::from_iter(controls.spellings_of(tag).map(String::from)));
        let are_used = open.iter().chain(&close).any(|tag| source.contains(tag));
        Self { open, close, are_used }
    }

    /// How the reply goes on, if the template wrote `before` and the reply's turn already has the text `said`.
    pub(crate) fn reasoning_after(&self, before: &str, said: &str) -> Reasoning {
        let is_closed = without_last(before, &self.close).is_some()
            || self.close.iter().any(|tag| said.contains(tag));
        if !self.are_used || is_closed {
            Reasoning::None
        } else if without_last(before, &self.open).is_some() || self.opens(said) {
            Reasoning::Begun
        } else if said.is_empty() {
            Reasoning::Possible
        } else {
            Reasoning::None
        }
    }

    /// The same for a `prompt` that continues a message whose text is `said`. If that text brings its own reasoning,
    /// any empty reasoning that the template has put before it is removed.
    pub(crate) fn continued(&self, prompt: &mut Vec<Piece>, said: &str) -> Reasoning {
        let (whole, said) = (spell(prompt), said.trim());
        // A template changes a message only to take finished reasoning out of it.
        let Some(mut before) = whole.trim_end().strip_suffix(said) else { return Reasoning::None };
        let before_empty_reasoning =
            without_last(before, &self.close).and_then(|it| without_last(it, &self.open));
        if let Some(shorter) = before_empty_reasoning.filter(|_| self.opens(said)) {
            remove(prompt, shorter.len()..before.len());
            before = shorter;
        }
        self.reasoning_after(before, said)
    }

    fn opens(&self, text: &str) -> bool {
        self.open.iter().any(|tag| text.starts_with(tag))
    }
}

/// What comes before the tag with which `text` ends, apart from white space.
fn without_last<'a>(text: &'a str, spellings: &[String]) -> Option<&'a str> {
    spellings.iter().find_map(|tag| text.trim_end().strip_suffix(tag))
}

/// Removes these bytes of a prompt's spelling, which divide no control token.
fn remove(prompt: &mut Vec<Piece>, bytes: Range<usize>) {
    let mut end = 0;
    prompt.retain_mut(|piece| {
        let (Piece::Text(text) | Piece::Control(_, text)) = piece;
        let start = end;
        end += text.len();
        text.drain(bytes.start.clamp(start, end) - start..bytes.end.clamp(start, end) - start);
        !text.is_empty()
    });
}
