//! The search for the highest arrival rate that meets the SLO.
//!
//! Each rate takes a trial of a minute or more, so the search starts from the formula's estimate,
//! and a trial stops at the miss that fails it.

use anyhow::Result;

use super::options::Arm;
use super::results::{Attempt, Results};
use super::slo::allowed_misses;
use super::trial::Trial;
use crate::load::Traffic;

/// The rate is raised or lowered by this factor until one rate has passed and another has failed.
const STRIDE: f64 = 1.2;
/// The search ends when the lowest rate that failed is within this factor of the highest that
/// passed. From one stride apart, that takes two more trials.
const PRECISION: f64 = 1.05;
/// An arm with drafts starts its search at this multiple of the formula's estimate.
const EXPECTED_GAIN: f64 = 1.4;
const MOST_ATTEMPTS: usize = 10;

/// Returns the figures of the best rate that passed, or of the lowest if none did.
pub(super) async fn search(trial: Trial<'_>) -> Result<Results> {
    let Traffic::Open { per_second: estimate, turns } = trial.traffic else {
        return trial.run().await;
    };
    let mut next =
        Some(if trial.arm == Arm::NoPeers { estimate } else { EXPECTED_GAIN * estimate });
    let (mut best, mut search) = (Results::default(), Vec::<Attempt>::new());
    let (mut mismatches, mut broken) = (Vec::new(), Vec::new());
    while let Some(per_second) = next {
        let mut results =
            Trial { traffic: Traffic::Open { per_second, turns }, ..trial }.run().await?;
        // A wrong or broken reply invalidates the run, at whichever rate it came.
        mismatches.append(&mut results.mismatches);
        broken.append(&mut results.broken);
        let passed = results.misses <= allowed_misses(trial.point.streams);
        if passed || !search.iter().any(|attempt| attempt.passed) {
            best = results;
        }
        search.push(Attempt { per_second, passed });
        next = next_rate(&search);
    }
    Ok(Results { search, mismatches, broken, ..best })
}

fn next_rate(attempts: &[Attempt]) -> Option<f64> {
    let rates = |passed| attempts.iter().filter(move |a| a.passed == passed).map(|a| a.per_second);
    let next = match (rates(true).reduce(f64::max), rates(false).reduce(f64::min)) {
        (Some(good), Some(bad)) => (bad / good > PRECISION).then(|| (good * bad).sqrt()),
        (Some(good), None) => Some(good * STRIDE),
        (None, bad) => bad.map(|bad| bad / STRIDE),
    };
    next.filter(|_| attempts.len() < MOST_ATTEMPTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_closes_in_from_either_side_in_a_few_trials() {
        for limit in [14.5, 19.0, 20.0, 27.0] {
            let (mut attempts, mut next) = (Vec::new(), Some(20.0));
            while let Some(per_second) = next {
                attempts.push(Attempt { per_second, passed: per_second <= limit });
                next = next_rate(&attempts);
            }
            assert!(attempts.len() <= 5);
            let found = Results { search: attempts, ..Results::default() }.goodput().unwrap();
            assert!(found <= limit && limit <= found * PRECISION, "{found} for {limit}");
        }
    }
}
