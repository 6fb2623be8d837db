//! Judges a stream's drafters by the tokens that a pass has verified.

use std::time::Instant;

use model::Token;
use protocol::JobId;

use super::Drafters;
use crate::peers::constants::trust::{DOUBTFUL_EVIDENCE, GRACE_FOR_WITHHOLDING};
use crate::peers::draft_tree::{DraftTree, Outcome};
use crate::peers::id::Author;
use crate::peers::job::DraftJob;
use crate::peers::pool::Pool;
use crate::peers::yields::Conditions;
use crate::reputation::Failure;
use crate::seconds::Seconds;
use crate::stream::Stream;

/// The tokens of the latest pass, while the drafters have not been scored against them and the roots
/// of the trees have not been moved past them. The next plan needs neither, so both are put off until
/// the model is running again, unless a draft for this stream comes first.
pub(super) struct Unscored {
    pub(super) tokens: Vec<Token>,
    /// Which of the tokens a grammar forced. Empty if there is no grammar.
    were_forced: Vec<bool>,
    verified_at: Instant,
    /// The next pass has been planned since.
    pub(super) is_planned: bool,
}

impl Drafters {
    /// Notes that a pass has added `tokens` to the stream. The last pass's must have been scored.
    pub(in crate::peers) fn verified(&mut self, stream: &Stream, tokens: &[Token], now: Instant) {
        let (tokens, were_forced) = (tokens.to_vec(), stream.sampler.take_were_forced());
        self.jobs.iter_mut().for_each(DraftJob::adjust_deadline);
        self.unscored = Some(Unscored { tokens, were_forced, verified_at: now, is_planned: false });
    }

    /// Scores every drafter against the latest pass's tokens, unless that has been done, and quarantines
    /// any that has failed. Call it before changing the jobs or the trees.
    pub(in crate::peers) fn score(&mut self, conditions: Conditions, pool: &mut Pool) {
        let Some(Unscored { ref tokens, were_forced, verified_at: now, is_planned }) =
            self.unscored.take()
        else {
            return;
        };
        // Forced tokens advance a text further than any peer could have drafted, so peers are not
        // judged on the passes that follow them. Otherwise a caller could ruin their reputations
        // with a schema.
        let was_forced = std::mem::replace(&mut self.was_forced, were_forced.contains(&true));
        let sole_drafter = self.sole_drafter().filter(|_| !was_forced && !self.was_forced);
        score_tree(&mut self.team, tokens, &were_forced, conditions, pool);
        // Peers draft for a pass during the one before it, which may have been much shorter than usual.
        let time = match self.pass_ends {
            [Some(earlier), Some(later)] => (later - earlier).into(),
            _ => conditions.pass,
        };
        self.pass_ends = [self.pass_ends[1], Some(now)];
        let mut failed = Vec::new();
        for job in &mut self.jobs {
            let Author { peer: id, slot, .. } = job.author;
            // The peer may have just been quarantined for its other job.
            if !pool.peer(id).has_passed_probe() {
                continue;
            }
            job.least_evidence = job.least_evidence.min(pool.peer(id).conduct.evidence());
            let score = |own| score_tree(own, tokens, &were_forced, conditions, pool);
            let score = job.own.as_mut().map(score).unwrap_or_default();
            if pool.pause.excuses_lateness()
                && pool.peer(id).conduct.failure() != Some(Failure::Inaccurate)
            {
                continue;
            }
            let slowdown = pool.peer(id).slowdown(slot, self.stream);
            let depth = pool.ability(job.author, slowdown).depth(conditions).ceil() as usize;
            let is_overtaken = tokens.len() > score.delivered + 1 + depth;
            let was_overtaken = std::mem::replace(&mut job.is_overtaken, is_overtaken);
            let run @ (delivered, _) = score.run(tokens.len(), was_overtaken);
            // After a wrong first choice, a peer may have spent all its time on the wrong branch. That
            // error has been counted against it already.
            let is_excused =
                std::mem::replace(&mut job.has_missed, score.has_missed) && delivered == 0;
            job.has_delivered |= delivered > 0;
            // Do not judge a peer by its first pass, which was planned before it had drafted
            // anything.
            if sole_drafter == Some(job.id) && job.passes > 0 {
                let time = if is_excused { Seconds::ZERO } else { time };
                pool.score_pass(job.author, slowdown, run, time, conditions);
                if !job.has_delivered && !is_excused && pool.peer(id).conduct.is_suspect() {
                    pool.peer_mut(id).models.doubt_speed(slot.drafter, conditions.pass);
                }
            }
            job.count_pass(conditions, now);
            // A doubted peer is about to be replaced, before the evidence against it is conclusive. If it
            // has given this stream nothing, it must not be free to do the same to the next. Only this
            // job's evidence counts, since any job delivers nothing in its first passes.
            let peer = pool.peer(id);
            let is_withholding = sole_drafter == Some(job.id)
                && job.passes > 1
                && !job.has_delivered
                && peer.conduct.evidence() - job.least_evidence > DOUBTFUL_EVIDENCE;
            let is_silent = is_withholding || job.lateness(conditions) >= 1.0;
            let failure = peer.conduct.failure().or(is_silent.then_some(Failure::Unresponsive));
            let Some(failure) = failure else { continue };
            let accuracy = peer.model(slot).reputation.measured_accuracy();
            let is_new = is_withholding && !std::mem::replace(&mut job.has_withheld, true);
            let grace = if is_new { GRACE_FOR_WITHHOLDING } else { conditions.pass.duration() };
            if failure == Failure::Inaccurate || !pool.peer_mut(id).conduct.excuse(grace) {
                pool.quarantine(id, failure, accuracy, now);
                failed.push(id);
            }
        }
        failed.into_iter().for_each(|peer| self.disown(peer));
        if is_planned {
            self.mark_planned();
        }
    }

    /// The job that the stream depends on, unless it has a team. Only this job is judged by how many
    /// tokens it delivers. The others must keep up with a text that grows faster than they can
    /// draft, so even an honest one may deliver few.
    fn sole_drafter(&self) -> Option<JobId> {
        let ready = self.jobs.iter().filter(|job| job.is_ready() && !self.has_team());
        ready.max_by(|a, b| a.worth.alone.total_cmp(&b.worth.alone)).map(|job| job.id)
    }
}

/// What one pass has shown of a tree.
#[derive(Default)]
pub(super) struct Score {
    /// How many of the pass's tokens it held in time.
    pub(super) delivered: usize,
    /// How many it held before they were known, whether in time or not.
    foreseen: usize,
    /// One of its first choices was wrong.
    has_missed: bool,
}

impl Score {
    /// The right tokens by which a job is judged in a pass of so many `tokens`, and whether the pass went on
    /// beyond them.
    ///
    /// If other drafts, such as the anchor's own, took the pass before this further than the peer had time
    /// to draft, it could not be in time for this one. So it is judged by what it drafted while this one
    /// ran. As in any run, its first step does not count.
    fn run(&self, tokens: usize, was_overtaken: bool) -> (usize, bool) {
        if was_overtaken && self.delivered == 0 {
            (self.foreseen.saturating_sub(1), self.foreseen < tokens)
        } else {
            (self.delivered, self.delivered < tokens)
        }
    }
}

/// Scores a tree's authors, and moves its root past `tokens`. Tokens that a grammar forces are not
/// scored, since anyone could draft them.
pub(super) fn score_tree(
    tree: &mut DraftTree,
    tokens: &[Token],
    were_forced: &[bool],
    conditions: Conditions,
    pool: &mut Pool,
) -> Score {
    let mut score = Score::default();
    tree.reveal(tokens, |author, outcome| {
        if let Outcome::Token { depth, right, in_time, claim } = outcome {
            if were_forced.get(depth) == Some(&true) {
                return;
            }
            score.delivered += usize::from(right && in_time);
            score.foreseen += usize::from(right);
            score.has_missed |= claim.first_choice && !right;
        }
        pool.score(author, outcome, conditions);
    });
    score
}
