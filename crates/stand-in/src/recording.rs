//! A real draft model's choices at each position of some real replies, for a stand-in to replay.
//!
//! A recording holds no tokens, only where the target's token ranked among the candidates and how
//! sure the model was of each. Replayed over other text, it keeps what the scheduler depends on: how
//! misses cluster, how well confidence foretells them, and which of them two models share.

use model::{DraftToken, Token};
use serde::{Deserialize, Serialize};

/// One draft model's choices for several replies. Recordings of the same replies stay in step when
/// they are replayed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recording {
    /// For each reply, one track for each window that leaves out part of its prompt, narrowest first,
    /// and last a track for the whole text.
    pub replies: Vec<Vec<Track>>,
}

/// The choices at every position of one reply.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Track {
    /// How many of the prompt's last tokens the model read, unless it read them all.
    pub window: Option<usize>,
    /// One for each token of the reply.
    pub steps: Vec<RecordedStep>,
}

/// The place of the target's token among the candidates, which is their number if it was none of them.
/// Then each one's confidence, in percent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordedStep(u8, Vec<f32>);

impl RecordedStep {
    /// The step in which a model offered `candidates`, and the target chose `truth`.
    pub fn new(candidates: &[DraftToken], truth: Token) -> Self {
        let rank = candidates.iter().position(|it| it.token == truth).unwrap_or(candidates.len());
        Self(rank as u8, candidates.iter().map(|it| 100.0 * it.confidence).collect())
    }

    /// How many candidates the model offered.
    pub(crate) fn candidates(&self) -> usize {
        self.1.len()
    }

    /// The same step with other tokens. `leaders` begin with the one that the target will choose.
    pub(crate) fn replay(&self, mut leaders: Vec<Token>) -> Vec<DraftToken> {
        let Self(rank, percents) = self;
        let truth = leaders.remove(0);
        // The stand-in sometimes allows only one token, but a real model that misses still offers some.
        let others = (0..=percents.len() as u32).map(Token);
        let others = others.filter(|it| *it != truth && !leaders.contains(it));
        leaders.extend(others.collect::<Vec<_>>());
        if usize::from(*rank) <= leaders.len() {
            leaders.insert(usize::from(*rank), truth);
        }
        let candidate = |(token, percent)| DraftToken { token, confidence: percent / 100.0 };
        leaders.into_iter().zip(percents).map(candidate).collect()
    }
}

impl Recording {
    /// Whether it has a step for every reply and window, as replaying requires.
    pub fn is_complete(&self) -> bool {
        let has_steps = |tracks: &Vec<Track>| {
            !tracks.is_empty() && tracks.iter().all(|track| !track.steps.is_empty())
        };
        !self.replies.is_empty() && self.replies.iter().all(has_steps)
    }

    /// How often the first choice was right, with this window or with the whole text.
    pub fn agreement(&self, window: Option<usize>) -> f32 {
        let steps = || self.replies.iter().flat_map(|tracks| &track(tracks, window).steps);
        steps().filter(|step| step.0 == 0).count() as f32 / steps().count() as f32
    }

    /// The tokens that a pass would give a stream, and the draft tokens that it would verify for it, if it always
    /// had every draft that the model gave at least this `chance`. Both are means, for the whole text.
    pub fn tokens_and_drafts(&self, chance: f32) -> [f64; 2] {
        let [mut passes, mut tokens, mut drafts] = [0; 3];
        for tracks in &self.replies {
            let mut steps = &track(tracks, None).steps[..];
            while !steps.is_empty() {
                let gained = (1 + accepted(steps, chance)).min(steps.len());
                (passes, tokens) = (passes + 1, tokens + gained);
                drafts += tree_size(steps, chance);
                steps = &steps[gained..];
            }
        }
        [tokens, drafts].map(|count| count as f64 / passes as f64)
    }

    /// The step for the `position`th token of the reply whose noise has this key.
    pub(crate) fn step(&self, key: u64, window: Option<usize>, position: u32) -> &RecordedStep {
        let steps = &track(&self.replies[key as usize % self.replies.len()], window).steps;
        &steps[position as usize % steps.len()]
    }
}

/// How many of the target's tokens are on a path whose confidences multiply to at least `chance`.
fn accepted(steps: &[RecordedStep], chance: f32) -> usize {
    let follow = |path: &mut f32, RecordedStep(rank, percents): &RecordedStep| {
        *path *= percents.get(usize::from(*rank))? / 100.0;
        (*path >= chance).then_some(())
    };
    steps.iter().scan(1.0, follow).count()
}

/// How many such paths there are. A wrong branch was not recorded, so it has the right one's confidences.
fn tree_size(steps: &[RecordedStep], chance: f32) -> usize {
    let Some((RecordedStep(_, percents), later)) = steps.split_first() else { return 0 };
    let likely = percents.iter().map(|percent| percent / 100.0).filter(|&it| it >= chance);
    likely.map(|confidence| 1 + tree_size(later, chance / confidence)).sum()
}

/// The track with the narrowest window that is at least `window`.
fn track(tracks: &[Track], window: Option<usize>) -> &Track {
    let is_wide_enough = |track: &&Track| window.is_some() && track.window >= window;
    tracks.iter().find(is_wide_enough).or(tracks.last()).expect("a reply has a track")
}

#[cfg(test)]
mod tests {
    use model::{DraftModel, Message, Role, Sampling};

    use super::*;
    use crate::{StandInDraft, Weights};

    #[test]
    fn a_lower_chance_buys_more_tokens_a_pass_with_more_drafts() {
        let steps = [0, 1, 2, 0, 0, 2].map(|rank| RecordedStep(rank, vec![50.0, 25.0])).into();
        let recording = Recording { replies: vec![vec![Track { window: None, steps }]] };
        assert_eq!(recording.tokens_and_drafts(0.6), [1.0, 0.0]);
        assert_eq!(recording.tokens_and_drafts(0.5), [1.5, 1.0]);
        assert_eq!(recording.tokens_and_drafts(0.25), [2.0, 3.0]);
    }

    #[test]
    fn a_replay_puts_the_targets_token_where_the_recorded_model_had_it() {
        let track = |window, ranks: [u8; 4]| Track {
            window,
            steps: ranks.map(|rank| RecordedStep(rank, vec![50.0, 25.0, 12.5, 0.0])).into(),
        };
        let tracks = vec![track(Some(64), [4, 4, 0, 2]), track(None, [0, 1, 4, 0])];
        let recording = std::sync::Arc::new(Recording { replies: vec![tracks.clone()] });
        assert_eq!([None, Some(64), Some(128)].map(|it| recording.agreement(it)), [0.5, 0.25, 0.5]);

        let weights = Weights::built_in();
        let prompt = weights.tokenizer().encode_chat(&[Message::new(Role::User, "Can I print?")]);
        let sampling = Sampling { key: 3, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
        for Track { window, steps } in tracks {
            let mut target = StandInDraft::new(weights.clone(), 1.0);
            let mut replay =
                StandInDraft::new(weights.clone(), 0.5).replaying(Some(recording.clone()));
            let skipped = window.map_or(0, |_| 2);
            window.into_iter().for_each(|window| replay.skip(&prompt[..skipped], window));
            target.prefill(0, &prompt);
            replay.prefill(prompt.len(), &prompt[skipped..]);
            let mut path = [Vec::new()];
            for step in steps {
                let truth = target.draft(&path, &mut sampling.into())[0][0].token;
                let candidates = &replay.draft(&path, &mut sampling.into())[0];
                assert_eq!(RecordedStep::new(candidates, truth), step);
                path[0].push(truth);
            }
        }
    }
}
