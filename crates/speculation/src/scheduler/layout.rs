//! How guesses are laid out in a pass: as [trees](super::trees), or as [even chains](super::even)
//! for a model that takes nothing else.

use std::fmt::Debug;
use std::time::Duration;

use super::cost::PassCost;
use super::{Plan, TokenCounts};
use crate::stream::Stream;

/// A guess is taken to be worth only this share of its chance, since one that is left out of this
/// pass may still be used in the next.
pub(super) const THRIFT: f64 = 0.85;

/// What one pass may spend on guesses, and at what prices.
pub(super) struct Budget<'a> {
    pub(super) cost: &'a PassCost,
    /// What one more token adds to the pass.
    pub(super) token_seconds: f64,
    /// The most that all guesses together may add.
    pub(super) seconds: f64,
    /// What a token is worth to each stream.
    pub(super) weights: Vec<f32>,
}

pub(super) trait Layout: Debug + Send {
    /// Adds the guesses that pay to a plan that has one segment for each of `streams`, and no other.
    ///
    /// Prompts are left out of that reckoning. They cost the same for each reply however fast it goes.
    fn add_drafts(&self, plan: &mut Plan, streams: &[&Stream], budget: &Budget);

    /// Learns from a pass, and says in seconds what its replies would have taken without drafts, and
    /// what the drafts added.
    fn apportion(&mut self, tally: &TokenCounts, elapsed: Duration, cost: &PassCost) -> (f64, f64);

    /// Whether passes end when they are expected to.
    fn is_punctual(&self) -> bool;

    /// Whether no peer could be good enough to help these streams.
    fn is_saturated(&self, running: &mut dyn Iterator<Item = &Stream>, cost: &PassCost) -> bool;
}
