//! The fault that a witness is there for: one of four machines is gone, and others restart.

use rand::RngExt;
use rand::rngs::StdRng;

use super::Host::Anchor;
use super::{DiskLoss, Plan, Step};
use crate::history::Harm;

/// The witness's id, in a fault test that has one beside its three anchors.
pub(crate) const WITNESS: u32 = 3;

impl Plan {
    /// The first of `machines` loses power and stays down. The second restarts at once or soon after,
    /// often on an empty or old disk, and the rest may restart with it.
    pub(crate) fn three_of_four(machines: &[u32], rng: &mut StdRng) -> Self {
        let (missing, unlucky) = (machines[0], machines[1]);
        let restarted = if rng.random() { &machines[1..] } else { &machines[1..2] };
        let loss = [None, Some(DiskLoss::Empty), Some(DiskLoss::Old)][rng.random_range(0..3)];
        let mut steps = Vec::new();
        if let Some(DiskLoss::Old) = loss {
            steps.extend([Step::CopyDisk(unlucky), Step::Wait(rng.random_range(500..2_000))]);
        }
        steps.extend([Step::Begin(Harm::OneAnchor), Step::PowerLoss(missing)]);
        steps.push(Step::Wait(if rng.random() { 0 } else { rng.random_range(0..3_000) }));
        steps.push(Step::Begin(Harm::Restart));
        steps.extend(restarted.iter().copied().map(Step::PowerLoss));
        steps.extend(loss.map(|loss| Step::LoseDisk(unlucky, loss)));
        steps.push(Step::Wait(rng.random_range(0..2_000)));
        steps.extend(restarted.iter().map(|&id| Step::Start(Anchor(id))).chain([Step::End]));
        let what = format!(
            "ThreeOfFour: {} is gone, and {restarted:?} restart, the first with {loss:?}",
            Anchor(missing)
        );
        Self { what, is_noticed: false, steps, hold: rng.random_range(6_000..7_000) }
    }
}
