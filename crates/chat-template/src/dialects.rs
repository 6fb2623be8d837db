//! Finishing a prompt for a model that has a [`Dialect`](model::Dialect) of its own.

use model::{PromptOptions, Reasoning, gemma};

use crate::{ChatTemplate, Piece, spell};

impl ChatTemplate {
    /// Finishes a `prompt` of gpt-oss's, which always begins with its reasoning. So for an effort of `none`, the
    /// prompt has an empty message of reasoning.
    pub(crate) fn finish_harmony(
        &self,
        prompt: &mut Vec<Piece>,
        options: &PromptOptions,
    ) -> Reasoning {
        if options.reasoning_effort == Some("none") && !options.continues {
            prompt.extend(self.own_pieces(&Reasoning::InHarmony.tags().concat()));
        }
        Reasoning::InHarmony
    }

    /// Finishes a `prompt` of Gemma's, and says how its reply begins.
    ///
    /// If the model said anything beside its last calls, its template ends the turn after their results, and
    /// yet opens no other. This opens one.
    pub(crate) fn finish_gemma(&self, prompt: &mut Vec<Piece>) -> Reasoning {
        let is_end = |piece: &Piece| matches!(piece, Piece::Control(_, it) if it == "<turn|>");
        let tail = prompt.iter().rposition(is_end).map_or(0, |end| end + 1);
        let opener = spell(&prompt[tail..]);
        if let Some(thought @ ("" | gemma::THOUGHT_OPEN)) = opener.strip_prefix('\n') {
            prompt.splice(tail.., self.own_pieces(&format!("\n<|turn>model\n{thought}")));
        }
        gemma_reasoning(prompt)
    }

    /// A text of ours, with its control tokens.
    fn own_pieces(&self, text: &str) -> Vec<Piece> {
        self.marks.split(self.marks.mark(text), None)
    }
}

/// How the reply to a `prompt` of Gemma's begins.
pub(crate) fn gemma_reasoning(prompt: &[Piece]) -> Reasoning {
    // Only control tokens count, since a tool's result may be the last text.
    match prompt.iter().rfind(|piece| matches!(piece, Piece::Control(..))).map(Piece::spelling) {
        Some(gemma::THOUGHT_CLOSE) => Reasoning::None,
        Some(gemma::CHANNEL) => Reasoning::BegunInGemma,
        _ => Reasoning::PossibleInGemma,
    }
}
