//! Records what a draft model would offer at each position of the target's replies, when both draw
//! the same noise.

use anyhow::Result;
use model::{
    BatchDraftModel, Chat, DraftSegment, Gap, Model, Request, Sampler, Segment, SequenceId, Token,
    block_table,
};
use stand_in::{RecordedStep, Recording, Track, WINDOWS};

/// A window also holds this many of a text's first tokens.
const OPENING_TOKENS: usize = 32;

/// A request, and the target's reply to it.
pub(crate) struct Answered {
    request: Request,
    reply: Vec<Token>,
}

impl Answered {
    /// The prompt, followed by the reply.
    pub(crate) fn text(&self) -> Vec<Token> {
        [&self.request.prompt[..], &self.reply].concat()
    }
}

/// Has the target answer all the chats at once, with `tokens` each. Leaves its cache empty.
pub(crate) fn answer(target: &mut dyn Model, chats: &[Chat], tokens: u32) -> Result<Vec<Answered>> {
    let prepare = |(seed, chat): (i64, &Chat)| {
        let chat =
            Chat { temperature: 0.7, max_tokens: Some(tokens), ignore_eos: true, ..chat.clone() };
        let request = chat.prepare(&*target.tokenizer(), target.context_tokens(), seed)?;
        Ok(Answered { request, reply: Vec::new() })
    };
    let mut answers = (0..).zip(chats).map(prepare).collect::<Result<Vec<_>>>()?;
    let longest = answers.iter().map(|it| it.request.prompt.len() + tokens as usize).max();
    let first_segment = |(index, answer): (usize, &Answered)| Segment {
        blocks: block_table(target, index, longest.unwrap_or_default()),
        cached: 0,
        tokens: answer.request.prompt.clone(),
        drafts: Vec::new(),
        samples: true,
    };
    let mut batch: Vec<Segment> = answers.iter().enumerate().map(first_segment).collect();

    for _ in 0..tokens {
        target.forward(&batch);
        for (index, (segment, answer)) in batch.iter_mut().zip(&mut answers).enumerate() {
            segment.cached += segment.tokens.len();
            let token = answer.request.sampling.sample(&target.logits(index, None), segment.cached);
            answer.reply.push(token);
            segment.tokens = vec![token];
        }
    }
    batch.into_iter().flat_map(|segment| segment.blocks).for_each(|block| target.free(block));
    Ok(answers)
}

/// Follows each reply with the whole prompt, and with each window that leaves some of it out. Leaves
/// the model's cache empty.
pub(crate) fn record(model: &mut dyn BatchDraftModel, answers: &[Answered]) -> Recording {
    let (mut batch, mut tracks) = (Vec::new(), Vec::new());
    for (index, Answered { request, .. }) in answers.iter().enumerate() {
        let length = request.prompt.len();
        let gap = |window| Gap { skipped: OPENING_TOKENS..length.saturating_sub(window), window };
        let gaps = WINDOWS.into_iter().map(gap).filter(|gap| !gap.skipped.is_empty());
        for gap in gaps.map(Some).chain([None]) {
            let window = gap.as_ref().map(|gap| gap.window);
            tracks.push((index, Track { window, steps: Vec::new() }));
            batch.push(DraftSegment { gap, ..draft_after(batch.len() as u64, &request.prompt) });
        }
    }
    let sampler = |&(index, _): &(usize, _)| Sampler::from(answers[index].request.sampling);
    let mut samplers: Vec<_> = tracks.iter().map(sampler).collect();
    for position in 0..answers[0].reply.len() {
        model.forward(&batch);
        let drafts = model.all_candidates(samplers.iter_mut().collect());
        for ((segment, (index, track)), drafts) in batch.iter_mut().zip(&mut tracks).zip(drafts) {
            let token = answers[*index].reply[position];
            track.steps.push(RecordedStep::new(&drafts[0], token));
            *segment = draft_after(segment.sequence.0, &[token]);
        }
    }
    batch.iter().for_each(|segment| model.free(segment.sequence));
    let mut replies = vec![Vec::new(); answers.len()];
    tracks.into_iter().for_each(|(index, track)| replies[index].push(track));
    Recording { replies }
}

/// Adds `tokens` to a sequence's text, and asks for the token that follows.
pub(super) fn draft_after(sequence: u64, tokens: &[Token]) -> DraftSegment {
    let (sequence, tokens) = (SequenceId(sequence), tokens.to_vec());
    DraftSegment { sequence, tokens, gap: None, paths: vec![Vec::new()] }
}

#[cfg(test)]
mod tests {
    use model::{Message, Role};
    use stand_in::{StandInBatchDraft, Target, Weights};

    use super::*;

    #[test]
    fn the_stand_ins_known_agreement_is_found_with_and_without_a_window() {
        let chat = Chat::new(vec![Message::new(Role::User, "How do I renew a book? ".repeat(30))]);
        let answers = answer(&mut Target::new(Weights::built_in()), &vec![chat; 16], 128).unwrap();
        for known in [0.65, 0.8] {
            let found = record(&mut StandInBatchDraft::new(Weights::built_in(), known), &answers);
            for (window, known) in [(None, known), (Some(64), 0.84 * known)] {
                let found = found.agreement(window);
                assert!((found - known).abs() < 0.04, "{found} for {known}");
            }
        }
    }
}
