//! Predicts what drafts will do for a real model, with no cluster and no peers.
//!
//! It measures the target and its drafters on this machine, and then rehearses an evening in virtual
//! time. There the real scheduler serves the stand-in, whose passes take the measured times and whose
//! drafters replay the real ones' choices.

mod passes;
mod recording;

use std::sync::Arc;
use std::time::Duration;

use cost::{Cost, Curve};
use serde::{Deserialize, Serialize};
use speculation::Policy;

pub(crate) use self::passes::{Shape, time_draft_model, time_target};
pub(crate) use self::recording::{answer, record};
use crate::bench::Arm;
use crate::fleet::{Behaviour, Class, Drafter, Fleet, RecordedDrafter};
use crate::load::Traffic;
use crate::rehearsal::{Measured, Rehearsal};
use crate::workload::{Dataset, Requests};

/// Enough replies for a steady median.
const MEASURED_STREAMS: usize = 90;
/// With fewer streams, real peers have gained up to 30% less than a rehearsal gives them.
pub(crate) const FEWEST_STREAMS_WITH_PEERS: usize = 32;

/// All that a prediction needs to know of the models and the machine.
#[derive(Serialize, Deserialize)]
pub(crate) struct Measurements {
    pub(crate) shape: Shape,
    pub(crate) target: Curve,
    /// The passes of the first drafter on an anchor, which runs that one for its own drafts.
    pub(crate) own_drafter: Curve,
    /// Smallest first, with their passes on a peer.
    pub(crate) drafters: Vec<RecordedDrafter>,
}

/// The load on one anchor.
#[derive(Clone, Copy)]
pub(crate) struct Evening {
    pub(crate) streams: usize,
    pub(crate) peers: usize,
    pub(crate) round_trip_ms: f64,
}

impl Measurements {
    /// Whether these can be rehearsed. Those from a file may not be.
    pub(crate) fn are_complete(&self) -> bool {
        let curves = self.drafters.iter().map(|it| &it.passes);
        (1..=protocol::drafting::MAX_DRAFTERS).contains(&self.drafters.len())
            && self.drafters.iter().all(|it| it.recording.is_complete())
            && curves.chain([&self.target, &self.own_drafter]).all(Curve::is_sound)
            && Shape::PROMPT_TOKENS.contains(&(self.shape.prompt_tokens as i64))
            && Shape::REPLY_TOKENS.contains(&(self.shape.reply_tokens as i64))
    }

    /// The median time per output token, in ms, where a rehearsal is known to come close to a real run.
    pub(crate) fn predicted_tpot_ms(&self, evening: Evening, arm: Arm) -> Option<f64> {
        let is_reliable = !arm.has_peers() || evening.streams >= FEWEST_STREAMS_WITH_PEERS;
        is_reliable.then(|| self.tpot_ms(evening, arm))
    }

    /// The speed-up that the best drafter would give so many `streams`, if its drafts were free and always ready.
    pub(crate) fn ceiling(&self, streams: usize) -> f64 {
        let prefill_a_token = self.shape.prompt_tokens as f64 / self.shape.reply_tokens as f64;
        let token_time = |[tokens, drafts]: [f64; 2]| {
            let [drafts, prefill] =
                [drafts, tokens * prefill_a_token].map(|it| it * streams as f64);
            self.target.mean_pass(streams as f64, drafts, prefill).as_secs_f64() / tokens
        };
        let best = self.drafters.iter().flat_map(|drafter| {
            let chances = (1..=40).map(|step| 0.9_f32.powi(step));
            chances.map(|chance| token_time(drafter.recording.tokens_and_drafts(chance)))
        });
        let plain = token_time([1.0, 0.0]);
        plain / best.fold(plain, f64::min)
    }

    fn tpot_ms(&self, evening: Evening, arm: Arm) -> f64 {
        let (shape, streams, own) = (self.shape, evening.streams, &self.drafters[0].recording);
        let measured = Measured {
            agreement: own.agreement(None),
            recording: Some(own.clone()),
            target: self.target.clone(),
            draft_model: self.own_drafter.clone(),
        };
        let peers = vec![self.peers(evening)];
        let dataset = Dataset::Around { prompt: shape.prompt_tokens, reply: shape.reply_tokens };
        let cache_tokens = 4 * streams * shape.context_tokens() + 65_536;
        let rehearsal = Rehearsal {
            anchors: 1,
            traffic: Traffic::Closed { clients: streams, turns: 1 },
            requests: Requests {
                dataset: Some(dataset),
                hides_lengths: true,
                ..Requests::default()
            },
            streams: MEASURED_STREAMS.max(2 * streams),
            fleet: arm.has_peers().then_some(Fleet { churn_per_minute: 0.0, peers }),
            fleet_delay: Duration::ZERO,
            disruptions: Vec::new(),
            cost: Cost { cache_tokens, ..Cost::FREE },
            measured: Some(Arc::new(measured)),
            policy: Policy { self_draft: arm.self_drafts(), ..Policy::default() },
            seed: 0,
        };
        rehearsal.run().tpot_ms(0.5)
    }

    fn peers(&self, evening: Evening) -> Class {
        let mut larger_drafters: Vec<_> = self.drafters.iter().map(|it| self.summary(it)).collect();
        let Drafter { agreement, tokens_per_s, prefill_tokens_per_s, windows_keep } =
            larger_drafters.remove(0);
        Class {
            name: "peer".into(),
            count: evening.peers,
            agreement,
            tokens_per_s,
            prefill_tokens_per_s,
            windows_keep,
            larger_drafters,
            recorded: self.drafters.clone(),
            round_trip_ms: evening.round_trip_ms,
            behaviour: Behaviour::Honest,
            turn_at_s: None,
            cover: None,
        }
    }

    /// A drafter's figures, as a fleet file would give them.
    pub(crate) fn summary(&self, drafter: &RecordedDrafter) -> Drafter {
        let prompt = self.shape.prompt_tokens;
        Drafter {
            agreement: drafter.recording.agreement(None),
            tokens_per_s: 1.0 / drafter.passes.pass(1, 0, 0).as_secs_f64(),
            prefill_tokens_per_s: prompt as f64 / drafter.passes.pass(0, 0, prompt).as_secs_f64(),
            windows_keep: None,
        }
    }
}

#[cfg(test)]
mod tests {
    use model::{Chat, Message, Role};
    use stand_in::{StandInBatchDraft, Target, Weights};

    use super::*;

    fn recorded(agreement: f32, passes: Curve) -> RecordedDrafter {
        let chats = vec![Chat::new(vec![Message::new(Role::User, "Can I print?")]); 8];
        let answers = answer(&mut Target::new(Weights::built_in()), &chats, 64).unwrap();
        let mut model = StandInBatchDraft::new(Weights::built_in(), agreement);
        RecordedDrafter {
            name: String::new(),
            recording: record(&mut model, &answers).into(),
            passes,
        }
    }

    /// SmolLM2-360M on a Zen 3, rebuilt from published figures. `journal/bugs/bug-637-*.md` has their sources.
    fn smollm2_on_a_zen_3(streams: usize) -> Measurements {
        let curve = |points: &[(usize, f64)], factor: f64| {
            Curve::new(
                points.iter().map(|&(size, ms)| (size, Duration::from_secs_f64(factor * ms / 1e3))),
            )
        };
        let on_anchor = |factor| {
            let mut passes = curve(&[(1, 8.0), (11, 17.2), (43, 44.8), (170, 183.0)], factor);
            passes.fit_prompts(100, passes.pass(60, 0, 0));
            passes.fit_drafts(32, 100, passes.pass(32 + 95, 0, 0));
            passes
        };
        let on_peer = |factor| curve(&[(1, 55.0), (4, 59.0), (8, 87.0), (138, 1_000.0)], factor);
        let drafters = [(0.69, 135.0), (0.91, 240.0), (1.0, 360.0)];
        Measurements {
            shape: Shape { prompt_tokens: 240, reply_tokens: 440, streams },
            target: on_anchor(1.0),
            own_drafter: on_anchor(135.0 / 360.0),
            drafters: drafters
                .map(|(agreement, mb)| recorded(agreement, on_peer(mb / 1_727.0)))
                .into(),
        }
    }

    /// With no drafts and with a peer, for a target that takes 50 ms for one token and `ms_for_64` for
    /// 64. Each of the peer's drafters has an agreement, and the ms that a step takes.
    fn predict(ms_for_64: u64, drafters: &[(f32, u64)]) -> [f64; 2] {
        predict_for(1, ms_for_64, drafters)
    }

    /// The same for so many streams, each with a peer.
    fn predict_for(streams: usize, ms_for_64: u64, drafters: &[(f32, u64)]) -> [f64; 2] {
        let curve =
            |ms: [u64; 2]| Curve::new([1, 64].into_iter().zip(ms.map(Duration::from_millis)));
        let drafter = |&(agreement, ms): &(f32, u64)| recorded(agreement, curve([ms, 6 * ms]));
        let measurements = Measurements {
            shape: Shape { prompt_tokens: 32, reply_tokens: 60, streams },
            target: curve([50, ms_for_64]),
            own_drafter: curve([5, 10]),
            drafters: drafters.iter().map(drafter).collect(),
        };
        let evening = Evening { streams, peers: streams, round_trip_ms: 2.0 };
        [Arm::NoPeers, Arm::Mesh].map(|arm| measurements.tpot_ms(evening, arm))
    }

    #[test]
    fn peers_are_predicted_to_help_only_where_further_tokens_are_cheap() {
        let [alone, helped] = predict(60, &[(0.8, 5)]);
        assert!((50.0..52.0).contains(&alone) && helped < alone / 2.0, "{alone} {helped}");
        let [alone, helped] = predict(64 * 50, &[(0.8, 5)]);
        assert!(helped > 0.95 * alone, "{alone} {helped}");
    }

    #[test]
    fn peers_messages_are_predicted_to_take_much_of_a_busy_anchors_gain() {
        let [alone, helped] = predict_for(32, 200, &[(0.7, 20)]);
        assert!(alone / helped < 1.1, "{alone} {helped}");
    }

    /// `real_ms` are the times with no drafts and with both kinds, from `docs/real-benchmark.md`.
    fn assert_within_15_percent_of_a_real_run(streams: usize, peers: usize, real_ms: [f64; 2]) {
        let (measured, evening) =
            (smollm2_on_a_zen_3(streams), Evening { streams, peers, round_trip_ms: 2.0 });
        let [alone, helped] =
            [Arm::NoPeers, Arm::Both].map(|arm| measured.predicted_tpot_ms(evening, arm).unwrap());
        assert!((alone / real_ms[0] - 1.0).abs() < 0.05, "the rebuilt model takes {alone} ms");
        let (gain, real_gain) = (alone / helped, real_ms[0] / real_ms[1]);
        assert!(
            (gain / real_gain - 1.0).abs() < 0.15,
            "the predicted gain is {gain}, not {real_gain}"
        );
    }

    #[test]
    fn the_predicted_gain_at_32_streams_is_near_what_real_peers_gave() {
        assert_within_15_percent_of_a_real_run(32, 48, [44.8, 49.3]);
    }

    #[test]
    fn no_gain_from_peers_is_predicted_at_8_streams() {
        let (measured, evening) =
            (smollm2_on_a_zen_3(8), Evening { streams: 8, peers: 12, round_trip_ms: 2.0 });
        let alone = measured.predicted_tpot_ms(evening, Arm::NoPeers).unwrap();
        assert!((alone / 17.2 - 1.0).abs() < 0.05, "the rebuilt model takes {alone} ms");
        for arm in [Arm::Mesh, Arm::Both] {
            assert_eq!(measured.predicted_tpot_ms(evening, arm), None);
        }
    }

    /// The times are those of SmolLM2's 1.7B on 8 cores, and of its 135M on 4.
    #[test]
    fn six_peers_make_one_stream_faster_than_one_peer_although_their_messages_hold_up_passes() {
        let curve =
            |ms: [u64; 2]| Curve::new([1, 8].into_iter().zip(ms.map(Duration::from_millis)));
        let measurements = Measurements {
            shape: Shape { prompt_tokens: 32, reply_tokens: 100, streams: 1 },
            target: curve([22, 29]),
            own_drafter: curve([4, 7]),
            drafters: vec![recorded(0.65, curve([5, 11]))],
        };
        let evening = |peers| Evening { streams: 1, peers, round_trip_ms: 0.5 };
        let [one, six] = [1, 6].map(|peers| measurements.tpot_ms(evening(peers), Arm::Mesh));
        assert!(one / six > 1.03, "{one} ms with one peer, and {six} with six");
    }

    #[test]
    fn a_better_drafter_is_predicted_to_help_only_if_a_peer_can_run_it_fast_enough() {
        let [_, small] = predict(60, &[(0.6, 5)]);
        let [_, fast] = predict(60, &[(0.6, 5), (0.95, 6)]);
        let [_, slow] = predict(60, &[(0.6, 5), (0.95, 200)]);
        assert!(fast < 0.75 * small && slow > 0.95 * small, "{small} {fast} {slow}");
    }
}
