//! One of a draft model's KV caches: the text that it holds, and how much of that has been prefilled.

use std::ops::Range;
use std::time::{Duration, Instant};

use model::{DraftModel, LaneStep, Sampler, Sampling, Token, Vocabulary};
use protocol::Position;
use protocol::drafting::{Draft, Job, Processing, WINDOW_HEAD};

use super::StepWork;
use super::task::{Leaf, Task};
use crate::reputation::Calibration;

#[derive(Default)]
pub(super) struct Lane {
    pub(super) number: u8,
    pub(super) task: Option<Task>,
    /// How much of the peer's time it has had while every job has had work to do.
    pub(super) used: Duration,
    /// It has a part in the running step.
    is_running: bool,
    /// The job's text. It is kept after the job ends, since a chat's next turn begins with the same
    /// text.
    text: Vec<Token>,
    /// The part of it that the job's window leaves out, and the size of that window.
    gap: Range<usize>,
    window: usize,
    /// How much of the text the draft model has been given.
    given: usize,
    /// How much of the text the draft model has computed, either by prefill or earlier as its own
    /// draft tokens.
    known: usize,
}

impl Lane {
    pub(super) fn new(number: u8) -> Self {
        Self { number, ..Self::default() }
    }

    pub(super) fn handle(
        &mut self,
        job: Job,
        vocabulary: &dyn Vocabulary,
        calibration: &mut Calibration,
        now: Instant,
    ) {
        self.task = match (job, self.task.take()) {
            (Job::Start { id, sampling, text, reuse, window, orders, processing }, _)
                if !text.is_empty() =>
            {
                let start =
                    window.map_or(0, |window| text.len().saturating_sub(window.max(1) as usize));
                let gap = if start > WINDOW_HEAD { WINDOW_HEAD..start } else { 0..0 };
                let reuse = if gap == self.gap { reuse as usize } else { 0 };
                let shared = self.text.iter().zip(&text).take_while(|(old, new)| old == new);
                let kept = self.given.min(shared.take(reuse).count());
                self.given = if kept < gap.end { 0 } else { kept };
                (self.known, self.window) = (self.given, text.len() - gap.end);
                (self.text, self.gap) = (text, gap);
                let sampler = sampler(sampling, processing, vocabulary, &self.text);
                Some(Task::new(id, sampler, !self.gap.is_empty(), orders, now))
            }
            (Job::Renew { version, tokens, orders, breadth }, Some(mut task))
                if version.index() == self.text.len() + tokens.len() =>
            {
                if self.known == self.text.len() {
                    self.known += task.computed(&tokens);
                }
                self.text.extend(&tokens);
                task.renew(&tokens, orders, breadth, calibration, now);
                Some(task)
            }
            _ => None,
        };
    }

    /// If the job's text has outgrown the model's `capacity`, starts again from a window. That takes half
    /// of the room, so the text can grow for a while before this is needed again.
    pub(super) fn fit_in(&mut self, capacity: usize) {
        let window = capacity.saturating_sub(WINDOW_HEAD) / 2;
        if let Some(task) = &mut self.task
            && self.text.len() - self.gap.len() > capacity
            && window > 0
        {
            (self.gap, self.window) = (WINDOW_HEAD..self.text.len() - window, window);
            (self.given, self.known, task.has_window) = (0, 0, true);
        }
    }

    pub(super) fn forget(&mut self, model: &mut dyn DraftModel) {
        model.select(self.number);
        model.prefill(0, &[]);
        *self = Self::new(self.number);
    }

    /// The text's last token is the tree's root, so it is computed in a drafting step and not in
    /// prefill.
    fn unread(&self) -> usize {
        self.text.len().saturating_sub(self.known + 1)
    }

    /// Whether what is left to prefill can be part of a drafting step.
    pub(super) fn can_draft(&self, chunk: usize) -> bool {
        self.given >= self.gap.end && self.unread() <= chunk
    }

    /// Prefills the next chunk, if any of the text is left.
    pub(super) fn prefill(&mut self, model: &mut dyn DraftModel, chunk: usize) -> Option<StepWork> {
        let in_head = self.given < self.gap.end;
        let left = if in_head { self.gap.start - self.known } else { self.unread() };
        let prefilled = Some(left.min(chunk)).filter(|&tokens| tokens > 0)?;
        self.known += prefilled;
        self.give(model);
        if in_head && self.given == self.gap.start {
            model.skip(&self.text[self.gap.clone()], self.window);
            (self.given, self.known) = (self.gap.end, self.gap.end);
        }
        Some(StepWork { prefilled, extended: 0 })
    }

    /// Gives the model the text that it is known to need. It is called even with nothing to add,
    /// since the model may hold the tail of a longer text that must be cut off.
    fn give(&mut self, model: &mut dyn DraftModel) {
        let skipped = if self.given < self.gap.end { 0 } else { self.gap.len() };
        model.select(self.number);
        model.prefill(self.given - skipped, &self.text[self.given..self.known]);
        (self.given, self.is_running) = (self.known, true);
    }

    /// The leaves that its job would extend next, best first.
    pub(super) fn leaves(&mut self, chunk: usize) -> Vec<Leaf> {
        let can_draft = self.can_draft(chunk);
        self.task.as_mut().filter(|_| can_draft).map_or(Vec::new(), Task::unforced_leaves)
    }

    /// Readies the model to draft at `leaves`. Returns their paths, and how many other tokens the
    /// model must compute first.
    pub(super) fn prepare(
        &mut self,
        leaves: &[Leaf],
        model: &mut dyn DraftModel,
    ) -> (Vec<Vec<Token>>, usize) {
        let (unread, root_is_known) = (self.unread(), self.known == self.text.len());
        let Some(task) = self.task.as_mut().filter(|_| !leaves.is_empty()) else {
            return (Vec::new(), 0);
        };
        let (paths, on_paths) = task.take_leaves(leaves, root_is_known);
        self.known = self.text.len();
        self.give(model);
        (paths, unread + on_paths)
    }

    /// Its share of the step, if it has any paths.
    pub(super) fn step<'a>(&'a mut self, paths: &'a [Vec<Token>]) -> Option<LaneStep<'a>> {
        let task = self.task.as_mut().filter(|_| !paths.is_empty())?;
        Some(LaneStep { lane: self.number, paths, sampler: &mut task.sampler })
    }

    /// A step that took `time` has ended.
    pub(super) fn end_step(&mut self, calibration: &Calibration, time: Duration) {
        self.used += time * std::mem::take(&mut self.is_running).into();
        if let Some(task) = &mut self.task {
            task.end_step(calibration);
        }
    }

    pub(super) fn poll_draft(&mut self, step: Duration, now: Instant) -> Option<Draft> {
        let task = self.task.as_mut()?;
        // A job with a deadline makes no step that would pass it, so it need not send before one.
        let time = if task.has_deadline() { now } else { now + step };
        task.poll_draft(Position::after(&self.text), time)
    }
}

/// The anchor's sampler, as it stands after `text`.
fn sampler(
    sampling: Sampling,
    processing: Option<Box<Processing>>,
    vocabulary: &dyn Vocabulary,
    text: &[Token],
) -> Sampler {
    let Some(processing) = processing else { return sampling.into() };
    let (prompt, reply) = text.split_at(text.len().min(processing.prompt_tokens as usize));
    let sampler = Sampler::new(sampling, &processing.processors, vocabulary, prompt, reply);
    sampler.grammar().inspect(|grammar| grammar.make_optional());
    sampler
}
