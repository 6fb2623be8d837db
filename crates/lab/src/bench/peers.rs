//! What the peers did during a trial, as the anchors and the fleet's own processes counted it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::statistics::ratio;
use crate::cluster::{Cluster, Role};
use crate::scrape::Metrics;

const SAMPLE_EVERY: Duration = Duration::from_secs(10);

/// All the anchors' peers over one part of the measurement.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PeerSample {
    /// When that part ended, in seconds of load.
    pub(super) until_s: f64,
    /// How many peers were then in each state.
    pub(super) states: BTreeMap<String, f64>,
    /// The connections that ended, for any reason.
    pub(super) disconnections: f64,
    pub(super) drafts_per_second: f64,
    /// The share of the peers' steps that came after their place in the text had been verified, or were off it.
    pub(super) late_share: f64,
    /// A stream's accepted draft tokens in each pass, and those of them that peers made.
    pub(super) accepted_a_pass: f64,
    pub(super) accepted_from_peers_a_pass: f64,
}

impl PeerSample {
    /// Samples a cluster until the measurement is `over`. The load began at the `epoch`.
    pub(super) async fn take_until(
        over: &CancellationToken,
        cluster: &Cluster,
        epoch: Instant,
    ) -> Vec<Self> {
        let mut samples = Vec::new();
        let sampling = async {
            let mut last = (Instant::now(), cluster.scrape_all(Role::Anchor).await);
            loop {
                sleep(SAMPLE_EVERY).await;
                let (now, metrics) = (Instant::now(), cluster.scrape_all(Role::Anchor).await);
                let (then, earlier) = std::mem::replace(&mut last, (now, metrics.clone()));
                samples.extend(Self::between(&earlier, metrics, now - then, now - epoch));
            }
        };
        over.run_until_cancelled(sampling).await;
        samples
    }

    /// `None` if the counters have fallen, as they do when an anchor is lost.
    fn between(earlier: &Metrics, now: Metrics, time: Duration, until: Duration) -> Option<Self> {
        let labelled =
            |metrics: &Metrics, name, label| metrics.sum_where(name, &format!("\"{label}\""));
        let states = ["probing", "quarantined", "idle", "drafting"]
            .map(|state| (state.into(), labelled(&now, "draftmesh_peers", state)));
        let grown = now.since(earlier);
        let [late, merged] =
            ["late", "merged"].map(|fate| labelled(&grown, "draftmesh_draft_steps_total", fate));
        let [accepted, decoded] = ["draft_accepted", "decode"]
            .map(|kind| labelled(&grown, "draftmesh_pass_tokens_total", kind));
        let from_peers = accepted - grown.sum("draftmesh_self_draft_accepted_tokens_total");
        (decoded >= 0.0).then(|| Self {
            until_s: until.as_secs_f64(),
            states: states.into(),
            disconnections: grown.sum("draftmesh_peer_connections_closed_total"),
            drafts_per_second: grown.sum("draftmesh_peer_drafts_read_total") / time.as_secs_f64(),
            late_share: ratio(late, late + merged),
            accepted_a_pass: ratio(accepted, decoded),
            accepted_from_peers_a_pass: ratio(from_peers, decoded),
        })
    }
}

/// How late one process of the fleet ran its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Lateness {
    pub(super) mean_ms: f64,
    /// The share of its timers that fired [too late](crate::fleet::TOO_LATE).
    pub(super) too_late_share: f64,
}

impl Lateness {
    pub(super) fn from(grown: &Metrics) -> Self {
        let each = |name| ratio(grown.sum(name), grown.sum("draftmesh_fleet_timers_total"));
        Self {
            mean_ms: 1e3 * each("draftmesh_fleet_lateness_seconds_total"),
            too_late_share: each("draftmesh_fleet_late_timers_total"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sample_has_the_peers_present_states_and_only_what_was_counted_since_the_last() {
        let metrics = |idle, count: u32| {
            Metrics::parse(&format!(
                "draftmesh_peers{{state=\"idle\"}} {idle}\n\
                 draftmesh_pass_tokens_total{{kind=\"decode\"}} {}\n\
                 draftmesh_pass_tokens_total{{kind=\"draft_accepted\"}} {}\n\
                 draftmesh_self_draft_accepted_tokens_total {count}\n",
                2 * count,
                3 * count
            ))
        };
        let between = |earlier, now| PeerSample::between(&earlier, now, SAMPLE_EVERY, SAMPLE_EVERY);
        let sample = between(metrics(9, 100), metrics(7, 300)).unwrap();
        let accepted = (sample.accepted_a_pass, sample.accepted_from_peers_a_pass);
        assert_eq!((sample.states["idle"], accepted), (7.0, (1.5, 1.0)));
        assert_eq!(between(metrics(9, 300), metrics(7, 100)), None);
    }
}
