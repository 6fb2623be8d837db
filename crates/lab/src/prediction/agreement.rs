//! How often a draft model's first choice is the target's token, when both draw the same noise.

use anyhow::Result;
use model::{
    BatchDraftModel, Chat, DraftSegment, Message, Model, Request, Role, Segment, SequenceId, Token,
    block_table,
};

/// Each reply is followed for this long. Sixteen of them give the agreement to within about 0.02.
const REPLY_TOKENS: u32 = 128;

/// Sixteen questions, for an operator who brings none.
pub(crate) fn usual_questions() -> Vec<String> {
    let topics = ["libraries", "volcanoes", "bread", "chess", "bees", "railways", "maps", "glass"];
    let asks = ["Explain the history of", "Write a story about"];
    asks.iter().flat_map(|ask| topics.map(|topic| format!("{ask} {topic}."))).collect()
}

/// Has the target answer all the questions at once, at temperature 0.7, while the draft model
/// predicts each token. Leaves both caches empty.
pub(crate) fn agreement(
    target: &mut dyn Model,
    draft_model: &mut dyn BatchDraftModel,
    questions: &[String],
) -> Result<f32> {
    let requests = (0..).zip(questions).map(|(seed, question)| request(target, question, seed));
    let requests = requests.collect::<Result<Vec<_>>>()?;
    let longest = requests.iter().map(|it| it.prompt.len() + it.max_tokens as usize).max();
    let first_segment = |(index, request): (usize, &Request)| Segment {
        blocks: block_table(target, index, longest.unwrap_or_default()),
        cached: 0,
        tokens: request.prompt.clone(),
        drafts: Vec::new(),
        samples: true,
    };
    let mut batch: Vec<Segment> = requests.iter().enumerate().map(first_segment).collect();

    let mut right = 0;
    for _ in 0..REPLY_TOKENS {
        target.forward(&batch);
        let drafting = (0..).zip(&batch).map(|(id, segment)| draft_after(id, &segment.tokens));
        draft_model.forward(&drafting.collect::<Vec<_>>());
        for (index, (segment, request)) in batch.iter_mut().zip(&requests).enumerate() {
            segment.cached += segment.tokens.len();
            let token = request.sampling.sample(target.logits(index, None), segment.cached);
            let drafts = draft_model.candidates(index, &mut request.sampling.into());
            right += usize::from(drafts[0].first().is_some_and(|draft| draft.token == token));
            segment.tokens = vec![token];
        }
    }
    for (id, segment) in (0..).zip(batch) {
        draft_model.free(SequenceId(id));
        segment.blocks.into_iter().for_each(|block| target.free(block));
    }
    Ok(right as f32 / (requests.len() * REPLY_TOKENS as usize) as f32)
}

fn request(target: &dyn Model, question: &str, seed: i64) -> Result<Request> {
    let chat = Chat {
        temperature: 0.7,
        max_tokens: Some(REPLY_TOKENS),
        ignore_eos: true,
        ..Chat::new(vec![Message::new(Role::User, question)])
    };
    Ok(chat.prepare(&*target.tokenizer(), target.context_tokens(), seed)?)
}

/// Adds `tokens` to a text, and asks for the token that follows.
pub(super) fn draft_after(sequence: u64, tokens: &[Token]) -> DraftSegment {
    let (sequence, tokens) = (SequenceId(sequence), tokens.to_vec());
    DraftSegment { sequence, tokens, gap: None, paths: vec![Vec::new()] }
}

#[cfg(test)]
mod tests {
    use stand_in::{StandInBatchDraft, Target, Weights};

    use super::*;

    #[test]
    fn the_stand_ins_known_agreement_is_found() {
        for known in [0.65, 0.8] {
            let mut target = Target::new(Weights::built_in());
            let mut draft_model = StandInBatchDraft::new(Weights::built_in(), known);
            let found = agreement(&mut target, &mut draft_model, &usual_questions()).unwrap();
            assert!((found - known).abs() < 0.04, "{found} for {known}");
        }
    }
}
