//! The pass loop's part of an anchor's status report. It is put together only when a gateway asks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use protocol::report::{
    GatewayReport, LISTED_OF_EACH_STATE, PeerState, PeerStats, PeersGain, PeersVerdict, Report,
    TimeUse, WorkReport,
};
use protocol::serving::Prefill;
use protocol::{Privacy, StreamId};
use speculation::{Engine, PeerId, Strike};
use tokio::sync::{mpsc, oneshot, watch};

use crate::branches::Load;
use crate::terminals::PoolSample;

/// How many rounds of maintenance a report looks back over.
const ROUNDS: usize = 50;
/// The most reports made in one round, so that no number of dashboards can slow the passes.
const ANSWERS_A_ROUND: usize = 8;
/// The most requests for a report that may wait. It is as many as can be answered before a gateway
/// times out.
const MAX_QUESTIONS: usize = 12 * ANSWERS_A_ROUND;

/// A gateway's report is passed on for this long.
const GATEWAY_REPORT_LIFE: Duration = Duration::from_secs(60);

/// What the pass loop is asked, and where it is to send the answer.
enum Question {
    /// A report. If it is to list peers, their names must contain this text.
    Report(Option<String>, oneshot::Sender<WorkReport>),
    Pool(oneshot::Sender<(PoolSample, Load)>),
}

/// Asks the pass loop what it is doing, and holds what else goes in a report.
#[derive(Clone)]
pub struct StatusClient {
    questions: mpsc::Sender<Question>,
    started: Instant,
    privacy: Privacy,
    gateways: Arc<Mutex<Vec<Published>>>,
    /// The long prefills that are under way.
    pub(crate) prefills: watch::Sender<Vec<(StreamId, Prefill)>>,
}

/// A gateway's latest report.
struct Published {
    report: GatewayReport,
    came: Instant,
    /// Its link holds this. Once that has ended, another process of its name may be its successor.
    process: Weak<u64>,
}

impl Published {
    fn process(&self) -> Option<u64> {
        self.process.upgrade().as_deref().copied()
    }
}

impl StatusClient {
    /// Makes a client, and the recorder with which the pass loop answers it. `privacy` is the
    /// anchor's `--privacy`.
    pub fn new(privacy: Privacy) -> (Self, StatusRecorder) {
        let (ask, questions) = mpsc::channel(MAX_QUESTIONS);
        let (gateways, prefills) = Default::default();
        let client = Self { questions: ask, started: Instant::now(), privacy, gateways, prefills };
        let prefills = client.prefills.clone();
        let (names, rounds, verdict) = Default::default();
        (client, StatusRecorder { questions, names, rounds, verdict, prefills })
    }

    /// The anchor's report, without the part about the ledger. It lists only the peers whose names
    /// contain `named`. `None` if too many requests are waiting.
    pub(crate) async fn report(&self, named: Option<String>) -> Option<Report> {
        let (answer, work) = oneshot::channel();
        self.questions.try_send(Question::Report(named, answer)).ok()?;
        let work = work.await.ok()?;
        let mut gateways = self.gateways.lock().expect("no holder panics");
        gateways.retain(|it| it.came.elapsed() < GATEWAY_REPORT_LIFE);
        let relayed = |it: &Published| {
            (it.came.elapsed(), GatewayReport { process: it.process(), ..it.report.clone() })
        };
        let gateways = gateways.iter().map(relayed).collect();
        Some(Report {
            work,
            uptime: self.started.elapsed(),
            privacy: self.privacy,
            gateways,
            ..Report::default()
        })
    }

    /// The figures of every peer. `None` if too many requests are waiting.
    pub(crate) async fn sample_pool(self) -> Option<(PoolSample, Load)> {
        let (answer, sample) = oneshot::channel();
        self.questions.try_send(Question::Pool(answer)).ok()?;
        sample.await.ok()
    }

    /// Keeps a gateway's report for the other gateways.
    pub(crate) fn publish(&self, report: GatewayReport, process: Option<&Arc<u64>>) {
        let mut gateways = self.gateways.lock().expect("no holder panics");
        // Two gateways may have one name, and each must still learn of the other's embedding model.
        let is_replaced = |it: &Published| {
            let is_another =
                it.process().is_some_and(|other| Some(other) != process.map(|it| **it));
            it.report.name == report.name
                && it.report.embedding_model == report.embedding_model
                && !is_another
        };
        gateways.retain(|it| !is_replaced(it) && it.came.elapsed() < GATEWAY_REPORT_LIFE);
        let process = process.map(Arc::downgrade).unwrap_or_default();
        gateways.push(Published { report, came: Instant::now(), process });
    }
}

/// Records the figures that the pass loop needs only for status reports.
pub struct StatusRecorder {
    questions: mpsc::Receiver<Question>,
    names: BTreeMap<PeerId, String>,
    /// When each of the latest rounds began, and the passes that ended in it.
    rounds: VecDeque<(Instant, TimeUse)>,
    /// What was last logged of the peers' use.
    verdict: PeersVerdict,
    prefills: watch::Sender<Vec<(StreamId, Prefill)>>,
}

impl StatusRecorder {
    pub(super) fn peer_joined(&mut self, peer: PeerId, name: String) {
        self.names.insert(peer, name);
    }

    pub(super) fn peer_left(&mut self, peer: PeerId) {
        self.names.remove(&peer);
    }

    /// Logs why each peer was quarantined, since a report gives the reason only while that lasts.
    pub(super) fn log_strikes(&self, strikes: BTreeMap<PeerId, Strike>) {
        for (peer, Strike { reason, count, wait }) in strikes {
            // The peer chose its name, so it is logged with escapes.
            let (name, why) = (self.names.get(&peer).map_or("", String::as_str), reason.describe());
            tracing::info!(peer = ?name, strikes = count, ?wait, why, "a peer is quarantined");
        }
    }

    pub(super) fn count_pass(&mut self, time_use: TimeUse) {
        if let Some((_, round)) = self.rounds.back_mut() {
            *round += time_use;
        }
    }

    /// Answers a few waiting requests for reports, tells gateways of prefills, and begins a new round.
    pub(super) fn close_round(&mut self, engine: &mut Engine, now: Instant) {
        for _ in 0..ANSWERS_A_ROUND {
            match self.questions.try_recv() {
                Ok(Question::Report(named, answer)) => {
                    answer.send(self.report(engine, named.as_deref(), now)).ok();
                }
                Ok(Question::Pool(answer)) => {
                    let peers = engine.peer_stats().collect();
                    let accepted_tokens = engine.take_accepted_tokens();
                    let load = Load { streams: engine.stream_counts().0, pool: engine.pool_use() };
                    answer.send((PoolSample { peers, accepted_tokens }, load)).ok();
                }
                Err(_) => break,
            }
        }
        if let Some(PeersGain { verdict, speed_up, slowdown, .. }) = engine.peers_gain()
            && std::mem::replace(&mut self.verdict, verdict) != verdict
        {
            tracing::info!(?verdict, speed_up, slowdown, "the use of peers has been reviewed");
        }
        let prefills = engine.long_prefills(now);
        if *self.prefills.borrow() != prefills {
            self.prefills.send_replace(prefills);
        }
        if self.rounds.len() == ROUNDS {
            self.rounds.pop_front();
        }
        self.rounds.push_back((now, TimeUse::default()));
    }

    fn report(&self, engine: &Engine, named: Option<&str>, now: Instant) -> WorkReport {
        let mut time_use = TimeUse::default();
        self.rounds.iter().for_each(|&(_, round)| time_use += round);
        let peers = engine.peer_stats();
        let peers = peers.filter_map(|(id, peer)| Some((self.names.get(&id)?.as_str(), peer)));
        let (statuses, peers) = list_peers(peers, named);
        let (running, waiting) = engine.stream_counts();
        WorkReport {
            running_streams: running as u32,
            waiting_streams: waiting as u32,
            cache_usage: engine.cache_usage(),
            period: self.rounds.front().map_or(0.0, |&(began, _)| (now - began).as_secs_f64()),
            time_use,
            statuses: statuses.into_iter().collect(),
            peers,
            join_tokens: engine.join_tokens().clone(),
            peers_gain: engine.peers_gain(),
        }
    }
}

/// Counts every peer, and lists a few of each status, so that one quarantined peer is listed even
/// among thousands of good ones.
fn list_peers<'a>(
    peers: impl Iterator<Item = (&'a str, PeerStats)>,
    named: Option<&str>,
) -> (BTreeMap<PeerState, u32>, Vec<(String, PeerStats)>) {
    let mut counts = BTreeMap::new();
    let mut lists = BTreeMap::<_, Vec<_>>::new();
    for (name, peer) in peers {
        *counts.entry(peer.status).or_default() += 1;
        let list = lists.entry(peer.status).or_default();
        if list.len() < LISTED_OF_EACH_STATE && named.is_some_and(|it| name.contains(it)) {
            list.push((name.to_owned(), peer));
        }
    }
    (counts, lists.into_values().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_of_peers_is_counted_whole_and_listed_in_part_and_any_one_can_be_found() {
        let names: Vec<String> = (0..5000).map(|number| format!("desk-{number}")).collect();
        let peers = || {
            names.iter().map(|name| {
                let status =
                    if name == "desk-4999" { PeerState::Inaccurate } else { PeerState::Ready };
                let (accuracy, steps_per_second, round_trip_ms) = (None, None, None);
                let peer = PeerStats {
                    status,
                    accuracy,
                    steps_per_second,
                    round_trip_ms,
                    clearance: Privacy::Open,
                    strikes: 0,
                    drafter: None,
                };
                (name.as_str(), peer)
            })
        };
        let (counts, listed) = list_peers(peers(), Some(""));
        assert_eq!(counts, [(PeerState::Inaccurate, 1), (PeerState::Ready, 4999)].into());
        assert_eq!((listed.len(), &*listed[0].0), (LISTED_OF_EACH_STATE + 1, "desk-4999"));

        let (_, found) = list_peers(peers(), Some("-3210"));
        assert_eq!((found.len(), &*found[0].0), (1, "desk-3210"));
        assert_eq!(list_peers(peers(), None), (counts, Vec::new()));
    }
}
