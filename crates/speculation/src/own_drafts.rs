//! The drafts that an anchor makes for itself, with the same kind of draft model that peers run.
//!
//! They are never late and need no trust, so they can serve any stream, a private one included. But the
//! target model waits while they are made. This module keeps track of what the draft model has read
//! and drafted. `scheduler/draft_passes.rs` decides when running it is worth the time.

use std::collections::BTreeMap;
use std::time::Duration;

use model::{BatchDraftModel, Clock, DraftSegment, DraftToken, DraftWork, Gap, SequenceId, Token};
use protocol::StreamId;
use protocol::drafting::WINDOW_HEAD;

use crate::peers::constants::trust::GOOD_ACCURACY;
use crate::reputation::{Claim, Reputation};
use crate::stream::Stream;
use crate::stream_sampler::StreamSampler;
use crate::window::Window;

/// The work of one pass of the anchor's draft model. It adds one level to some streams' trees.
#[derive(Debug, Default)]
pub struct DraftPlan {
    pub(crate) batch: Vec<DraftSegment>,
    /// The stream and the sampler of each segment.
    streams: Vec<(StreamId, StreamSampler)>,
}

/// A draft pass that has run.
#[derive(Debug)]
pub struct DraftOutput {
    plan: DraftPlan,
    /// For each path of each segment.
    candidates: Vec<Vec<Vec<DraftToken>>>,
    /// How much work it was.
    pub work: DraftWork,
    /// How long it took.
    pub time: Duration,
}

impl DraftPlan {
    /// An upper bound on the tokens that the draft model must process.
    pub fn tokens(&self) -> usize {
        let paths = self.batch.iter().flat_map(|segment| &segment.paths).map(Vec::len);
        self.batch.iter().map(|segment| segment.tokens.len()).chain(paths).sum()
    }

    /// Runs the pass, and times it.
    pub fn run(self, model: &mut dyn BatchDraftModel, clock: &Clock) -> DraftOutput {
        let began = clock.now();
        for (segment, (_, sampler)) in self.batch.iter().zip(&self.streams) {
            sampler.prefetch_paths(&segment.paths);
        }
        let work = model.forward(&self.batch);
        let samplers = self.streams.iter().map(|(_, sampler)| sampler);
        let candidates = StreamSampler::lend_all(samplers, |it| model.all_candidates(it));
        model.synchronize();
        DraftOutput { plan: self, candidates, work, time: clock.now() - began }
    }
}

/// The draft model's choices for the token that follows a stream's text and then `path`.
#[derive(Debug)]
struct OwnStep {
    path: Vec<Token>,
    choices: Vec<DraftToken>,
}

impl OwnStep {
    fn claims(&self) -> impl Iterator<Item = (Token, Claim)> {
        let ranked = self.choices.iter().enumerate();
        ranked.map(|(rank, choice)| (choice.token, Claim::new(rank, choice.confidence)))
    }
}

/// One stream's text in the draft model's cache.
#[derive(Debug)]
pub(crate) struct Sequence {
    id: SequenceId,
    pub(crate) window: Window,
    /// How much of the text the model has been given, including what its window leaves out.
    pub(crate) given: usize,
    /// How many tokens its window leaves out.
    pub(crate) skipped: usize,
    /// The most tokens that it can come to hold.
    reservation: usize,
    /// What has been drafted since the last pass of the target model.
    steps: Vec<OwnStep>,
}

#[derive(Debug)]
pub(crate) struct OwnDrafts {
    sequences: BTreeMap<StreamId, Sequence>,
    /// The tokens of the draft model's cache that no sequence has reserved.
    pub(crate) room: usize,
    /// The draft model is scored as a peer is, to learn its accuracy and to calibrate its
    /// confidence.
    pub(crate) reputation: Reputation,
}

impl OwnDrafts {
    /// No drafts yet, for a draft model that may cache up to `room` tokens.
    pub(crate) fn new(room: usize) -> Self {
        Self { sequences: BTreeMap::new(), room, reputation: Reputation::referred(GOOD_ACCURACY) }
    }

    pub(crate) fn sequence(&self, stream: &Stream) -> Option<&Sequence> {
        self.sequences.get(&stream.id)
    }

    /// What has been drafted for a stream's next pass: paths, each with the tokens that may follow it
    /// and their chances.
    pub(crate) fn steps(
        &self,
        stream: &Stream,
    ) -> impl ExactSizeIterator<Item = (&[Token], impl Iterator<Item = (Token, f32)>)> {
        let steps = self.sequence(stream).map_or(&[][..], |sequence| &sequence.steps);
        steps.iter().map(|step| {
            let chances =
                step.claims().map(|(token, claim)| (token, self.reputation.chance(claim)));
            (step.path.as_slice(), chances)
        })
    }

    /// Adds a stream to a draft pass, which reads up to `read` more tokens of its text and then drafts
    /// after `paths`. If the draft model has read none of the text yet, it reads only `window` of it.
    pub(crate) fn add(
        &mut self,
        plan: &mut DraftPlan,
        stream: &Stream,
        window: Window,
        read: usize,
        paths: Vec<Vec<Token>>,
    ) {
        let mut gap = None;
        let sequence = self.sequences.entry(stream.id).or_insert_with(|| {
            let skipped = stream.text.len() - window.tokens(stream.text.len());
            gap = window.0.map(|tokens| Gap {
                skipped: WINDOW_HEAD..WINDOW_HEAD + skipped,
                window: tokens as usize,
            });
            let reservation = stream.reservation() - skipped;
            self.room -= reservation;
            let id = stream.table().expect("a decoding stream has a table").into();
            Sequence { id, window, given: 0, skipped, reservation, steps: Vec::new() }
        });
        let end = gap.as_ref().map_or(sequence.given + read, |gap| {
            gap.skipped.end + read.saturating_sub(WINDOW_HEAD)
        });
        let tokens = stream.text[std::mem::replace(&mut sequence.given, end)..end].to_vec();
        plan.batch.push(DraftSegment { sequence: sequence.id, tokens, gap, paths });
        plan.streams.push((stream.id, stream.sampler.clone()));
    }

    /// Takes in what a draft pass has drafted.
    pub(crate) fn merge(&mut self, output: DraftOutput) {
        let DraftPlan { batch, streams } = output.plan;
        for ((segment, (stream, _)), candidates) in
            batch.into_iter().zip(streams).zip(output.candidates)
        {
            // The stream may have left during the pass, and may even have come back.
            let sequence = self.sequences.get_mut(&stream).filter(|it| it.id == segment.sequence);
            let Some(sequence) = sequence else { continue };
            let steps = segment.paths.into_iter().zip(candidates);
            sequence.steps.extend(steps.map(|(path, choices)| OwnStep { path, choices }));
        }
    }

    /// Called when a pass has added `tokens` to a stream. Scores the steps that these tokens show
    /// to be right or wrong, and then drops all the stream's steps.
    pub(crate) fn score(&mut self, stream: &Stream, tokens: &[Token]) {
        let Some(sequence) = self.sequences.get_mut(&stream.id) else { return };
        for step in sequence.steps.drain(..) {
            let Some([truth, ..]) = tokens.strip_prefix(step.path.as_slice()) else { continue };
            for (token, claim) in step.claims() {
                self.reputation.score(
                    claim,
                    token == *truth,
                    true,
                    sequence.window.accuracy_kept(),
                );
            }
        }
    }

    pub(crate) fn stream_ended(&mut self, stream: &Stream) {
        if let Some(sequence) = self.sequences.remove(&stream.id) {
            self.room += sequence.reservation;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::fixtures::{decoding, owned, tokens};

    impl OwnDrafts {
        /// Runs a draft pass that reads all of the text, and has these choices and confidences after `path`.
        pub(crate) fn add_step(&mut self, stream: &Stream, path: &str, choices: &[(char, f32)]) {
            let mut plan = DraftPlan::default();
            let read = stream.text.len() - self.sequence(stream).map_or(0, |it| it.given);
            self.add(&mut plan, stream, Window::WHOLE, read, vec![tokens(path)]);
            let choice =
                |&(letter, confidence)| DraftToken { token: Token(u32::from(letter)), confidence };
            let candidates = vec![vec![choices.iter().map(choice).collect()]];
            let (work, time) = Default::default();
            self.merge(DraftOutput { plan, candidates, work, time });
        }
    }

    #[test]
    fn the_draft_model_is_judged_by_the_steps_that_lay_on_the_true_text() {
        let stream = decoding(owned(0, 20), Instant::now());
        let accuracy_after = |path, choice| {
            let mut own = OwnDrafts::new(10_000);
            own.add_step(&stream, path, &[(choice, 0.8)]);
            own.score(&stream, &tokens("ab"));
            assert_eq!(own.steps(&stream).count(), 0, "they were drafted for a shorter text");
            own.reputation.accuracy()
        };
        let unjudged = accuracy_after("x", 'b');
        assert!(accuracy_after("a", 'x') < unjudged && unjudged < accuracy_after("a", 'b'));
    }

    #[test]
    fn a_window_reads_and_reserves_only_the_head_and_the_end_of_a_text() {
        let (stream, mut own) = (decoding(owned(0, 1_000), Instant::now()), OwnDrafts::new(10_000));
        let (mut plan, read) = (DraftPlan::default(), Window::NARROWEST.tokens(1_000));
        own.add(&mut plan, &stream, Window::NARROWEST, read, vec![tokens("ab")]);
        let Gap { skipped, window } = plan.batch[0].gap.clone().unwrap();
        assert_eq!(
            (skipped.start, skipped.end + window, plan.tokens()),
            (WINDOW_HEAD, 1_000, 1_002)
        );
        assert_eq!(own.room, 10_000 - read - stream.request.max_tokens as usize);
        own.stream_ended(&stream);
        assert_eq!(own.room, 10_000);
    }
}
