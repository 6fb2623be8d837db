//! Predicts what drafts will do for a pair of real models, with no cluster and no peers.
//!
//! It measures the pair on this machine, and then rehearses an evening in virtual time. There the
//! real scheduler serves the stand-in, whose passes take the measured times and whose draft model
//! has the measured agreement.

mod agreement;
mod passes;

use std::sync::Arc;
use std::time::Duration;

use cost::Cost;
use speculation::Policy;

pub(crate) use self::agreement::{agreement, usual_questions};
pub(crate) use self::passes::{Shape, time_draft_model, time_target};
use crate::bench::Arm;
use crate::fleet::{Class, Fleet};
use crate::load::Traffic;
use crate::rehearsal::{Measured, Rehearsal};
use crate::workload::{Dataset, Requests};

/// Enough replies for a steady median.
const MEASURED_STREAMS: usize = 90;

/// The median time per output token, in ms, when one anchor has `streams` running and, if the arm
/// has peers, `peers` of them.
pub(crate) fn tpot_ms(
    measured: &Arc<Measured>,
    shape: Shape,
    streams: usize,
    arm: Arm,
    peers: &Class,
) -> f64 {
    let peers = vec![peers.clone()];
    let dataset = Dataset::Around { prompt: shape.prompt_tokens, reply: shape.reply_tokens };
    let rehearsal = Rehearsal {
        anchors: 1,
        traffic: Traffic::Closed { clients: streams, turns: 1 },
        requests: Requests { dataset: Some(dataset), ..Requests::default() },
        streams: MEASURED_STREAMS.max(2 * streams),
        fleet: arm.has_peers().then_some(Fleet { churn_per_minute: 0.0, peers }),
        fleet_delay: Duration::ZERO,
        cost: Cost { cache_tokens: 4 * streams * shape.context_tokens() + 65_536, ..Cost::FREE },
        measured: Some(measured.clone()),
        policy: Policy { self_draft: arm.self_drafts(), ..Policy::default() },
        seed: 0,
    };
    rehearsal.run().tpot_ms(0.5)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use cost::Curve;

    use super::*;
    use crate::fleet::Behaviour;

    /// With no drafts and with peers, for a target that takes 50 ms for one token and this long for 64.
    fn predict(ms_for_64: u64) -> [f64; 2] {
        let curve =
            |ms: [u64; 2]| Curve::new([1, 64].into_iter().zip(ms.map(Duration::from_millis)));
        let (target, draft_model) = (curve([50, ms_for_64]), curve([5, 10]));
        let measured = Arc::new(Measured { agreement: 0.8, target, draft_model });
        let peer = Class {
            name: "peer".into(),
            count: 1,
            agreement: 0.8,
            tokens_per_s: 200.0,
            prefill_tokens_per_s: 2000.0,
            round_trip_ms: 2.0,
            behaviour: Behaviour::Honest,
            windows_keep: None,
            larger_drafters: Vec::new(),
            turn_at_s: None,
            cover: None,
        };
        let shape = Shape { prompt_tokens: 32, reply_tokens: 60, streams: 1 };
        [Arm::NoPeers, Arm::Mesh].map(|arm| tpot_ms(&measured, shape, 1, arm, &peer))
    }

    #[test]
    fn peers_are_predicted_to_help_only_where_further_tokens_are_cheap() {
        let [alone, helped] = predict(60);
        assert!((50.0..52.0).contains(&alone) && helped < alone / 2.0, "{alone} {helped}");
        let [alone, helped] = predict(64 * 50);
        assert!(helped > 0.95 * alone, "{alone} {helped}");
    }
}
