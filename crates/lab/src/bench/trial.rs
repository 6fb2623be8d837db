//! One arm of one point: a fresh cluster, warmed up, measured, and checked against the oracle.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use futures::future::OptionFuture;
use stand_in::Weights;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::counters::{Audit, Snapshot};
use super::failover::Outage;
use super::formula::TokenTotals;
use super::options::Arm;
use super::peers::PeerSample;
use super::point::Point;
use super::progress::Progress;
use super::results::{Latencies, Results, StreamSummary, measured_chats};
use super::run::{POLL, Run, is_too_fast};
use super::scenario::Scenario;
use super::statistics::{Percentiles, Sample, milliseconds, ratio};
use super::timeline::Timeline;
use super::{slow_anchor, sparse};
use crate::client::{Exchange, Outcome};
use crate::cluster::{Cluster, Role, Settings};
use crate::load::{Load, Traffic};
use crate::workload::constraints::is_constrained;
use crate::workload::{Replay, Requests, SampleRequest, Workload};

/// The longest wait for peers to pass their probes before the load starts. It is short, so that
/// every client has started before the earliest turncoats turn, at 12 s.
const PROBE_WAIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub(super) struct Trial<'a> {
    pub(super) program: &'a Path,
    /// The `cluster.json` of a running cluster, to be used in place of a fresh one.
    pub(super) cluster: Option<&'a Path>,
    pub(super) point: &'a Point,
    pub(super) arm: Arm,
    pub(super) traffic: Traffic,
}

impl Trial<'_> {
    pub(super) async fn run(&self) -> Result<Results> {
        let folder = temporary_folder()?;
        match self.run_in(folder.path()).await {
            Ok(results) if results.mismatches.is_empty() && results.broken.is_empty() => {
                Ok(results)
            }
            trouble => {
                eprintln!(
                    "Something went wrong; the nodes' logs are in {}",
                    folder.keep().display()
                );
                trouble
            }
        }
    }

    async fn run_in(&self, folder: &Path) -> Result<Results> {
        let mut progress = Progress::new(self.title());
        progress.show("starting", 0, 1);
        let cluster = match self.cluster {
            Some(manifest) => Cluster::attach(manifest).context("--cluster")?,
            None => Cluster::start(&self.settings(folder)).await?,
        };
        let _ = timeout(PROBE_WAIT, until_probed(&cluster)).await;
        let (results, exchanges) = self.measure(&cluster, &mut progress).await?;
        drop(cluster);

        progress.show("checking outputs", 0, exchanges.len() as u64);
        let mismatches = self.point.mismatches(self.program, exchanges).await?;
        let Percentiles { p50, p99, .. } = results.all.tpot_ms;
        progress.finish(&match is_too_fast(self.point, results.misses) {
            true => "too many misses".into(),
            false => format!("{p50:.1} ms a token at p50, {p99:.1} at p99"),
        });
        Ok(Results { mismatches, ..results })
    }

    async fn measure(
        &self,
        cluster: &Cluster,
        progress: &mut Progress,
    ) -> Result<(Results, Vec<Exchange>)> {
        let Point { cost, scenario, fault, .. } = self.point;
        let manifest = cluster.manifest();
        let workload = self.workload()?.among(manifest.api_keys.len()).paced_for(cost);
        let at_rest = Snapshot::take(cluster).await?;
        let client = self.point.client(manifest);
        let epoch = client.epoch();
        let load = Load::start(client, workload.clone(), self.traffic);
        let mut run = Run::new(self.point, self.traffic, load, cluster, progress);

        run.warm_up().await?;
        let mut lost = Vec::new();
        if *scenario == Scenario::Sparse {
            lost.push(run.during("causing faults", sparse::cause_faults(cluster)).await??);
        }
        if *scenario == Scenario::SlowAnchor {
            let slow = self.point.slowdown.map(|factor| cost.times(factor));
            lost.push(run.during("slowing an anchor", slow_anchor::cause(cluster, slow)).await??);
            run.measure_from_now();
        }
        let warm = Snapshot::take(cluster).await?.plus(&lost);
        let outage = self.point.downtime().map(|down| Outage::cause(cluster, *fault, down, epoch));
        let outage = OptionFuture::from(outage);
        let over = CancellationToken::new();
        let lag = tokio::spawn(timer_lag(over.clone()));
        let measuring = async {
            let _stop_timing = over.drop_guard_ref();
            tokio::try_join!(run.measure(), outage.map(Option::transpose))
        };
        let (measured, peers) =
            tokio::join!(measuring, PeerSample::take_until(&over, cluster, epoch));
        let (misses, mut outage) = measured?;

        let (end_s, measured) = (epoch.elapsed().as_secs_f64(), run.measured.clone());
        let exchanges = run.stop().await;
        outage.iter_mut().for_each(|outage| lost.append(&mut outage.lost_counters));
        let end = Snapshot::take(cluster).await?.plus(&lost);
        let audit = Audit::new(end.passes_since(&at_rest, cost), &workload, &exchanges);
        let classes = self.point.fleet["peers"].as_array().filter(|_| self.arm.has_peers());
        let classes = classes.into_iter().flatten().filter_map(|class| class["name"].as_str());
        let results = Results {
            chats_read: classes.map(|name| (name.into(), end.chats_read_by(name))).collect(),
            misses,
            nodes: end.usage_since(&warm, cost),
            peers,
            generator_lag_ms: lag.await?,
            failover: outage.map(|outage| outage.effect_on(&exchanges)),
            ..self.clients_view(&exchanges, measured, audit, end_s)
        };
        Ok((results, exchanges))
    }

    /// The figures that come from what the clients saw. Those of `chats` are the measured ones.
    fn clients_view(
        &self,
        exchanges: &[Exchange],
        chats: Range<u64>,
        audit: Audit,
        end_s: f64,
    ) -> Results {
        let measured = || exchanges.iter().filter(|each| chats.contains(&each.request.number));
        let Requests { private_share, constrained_share, .. } = self.point.requests;
        let apart = |share: f64, belongs: fn(&SampleRequest) -> bool| {
            (share > 0.0).then(|| Latencies::of(measured().filter(|each| belongs(&each.request))))
        };
        let totals =
            TokenTotals::of(measured().map(|each| (each.request.prompt_tokens, each.tokens.len())));
        let totals =
            totals.prefilling(ratio(audit.needed_prefill_tokens, audit.sent_prompt_tokens));
        let outcomes = || exchanges.iter().map(|each| &each.outcome);
        let first_sent = measured().map(|each| each.sent).min().unwrap_or_default();
        Results {
            all: Latencies::of(measured()),
            private: apart(private_share, |request| request.private),
            constrained: apart(constrained_share, |request| is_constrained(&request.chat)),
            others: apart(private_share + constrained_share, |request| {
                !request.private && !is_constrained(&request.chat)
            }),
            tpot_by_request_ms: measured()
                .filter(|each| {
                    matches!(self.point.scenario, Scenario::Pilot | Scenario::Cells)
                        && each.is_finished()
                })
                .filter_map(|each| Some((each.request.number, milliseconds(each.tpot()?))))
                .collect(),
            streams: measured()
                .filter_map(|each| StreamSummary::of(each, self.point.cost.pass_ms))
                .collect(),
            predicted_ms: self.point.steady_clients().map(|n| totals.tpot_ms(&self.point.cost, n)),
            callers: BTreeSet::from_iter(exchanges.iter().map(|each| each.request.caller)).len(),
            requests: exchanges.len(),
            refusals: outcomes().filter(|outcome| matches!(outcome, Outcome::Refused(_))).count(),
            broken: exchanges.iter().filter_map(Exchange::breakage).collect(),
            measured_s: (first_sent.as_secs_f64(), end_s),
            timeline: Timeline::of(exchanges, end_s),
            audit,
            ..Results::default()
        }
    }

    fn settings(&self, folder: &Path) -> Settings {
        let mut policy = self.point.policy.clone();
        policy.insert("self_draft".into(), self.arm.self_drafts().into());
        let policy = serde_json::Value::Object(policy).to_string();
        let privacy = self.point.requests.privacy.to_string();
        Settings {
            anchors: self.point.anchors / self.point.topology.cell_count(),
            topology: self.point.topology.clone(),
            gateways: self.point.gateways,
            fleet: self.arm.has_peers().then(|| self.point.fleet.to_string()),
            seed: self.point.seed,
            cost: self.point.cost_name.clone(),
            pacing: self.point.pacing,
            anchor_flags: [
                "--link-gbit",
                &self.point.link_gbit.to_string(),
                "--policy",
                &policy,
                "--privacy",
                &privacy,
            ]
            .map(Into::into)
            .into(),
            ..Settings::new(self.program, folder)
        }
    }

    fn workload(&self) -> Result<Workload> {
        let Point { seed, requests, streams, replay, .. } = self.point;
        let workload = Workload::new(Weights::built_in(), *seed).with(*requests);
        let Some(path) = replay else { return Ok(workload) };
        let used = measured_chats(self.traffic, *streams).end as usize;
        Ok(workload.replaying(Replay::read(path, *seed, used)?))
    }

    fn title(&self) -> String {
        let Self { point, arm, .. } = self;
        match self.traffic {
            Traffic::Open { per_second, .. } => format!("{}, {arm}, {per_second:.1}/s", point.name),
            Traffic::Closed { .. } => format!("{}, {arm}", point.name),
        }
    }
}

/// Waits until three quarters of the peers are no longer being probed. Some never pass a probe.
async fn until_probed(cluster: &Cluster) {
    loop {
        let anchors = cluster.scrape_all(Role::Anchor).await;
        let waiting = anchors.sum_where("draftmesh_peers", "\"probing\"");
        if waiting <= anchors.sum("draftmesh_peers") / 4.0 {
            return;
        }
        sleep(POLL).await;
    }
}

/// Measures how late this process's timers fire, until `over`. The times that it records for tokens
/// may be late by as much.
async fn timer_lag(over: CancellationToken) -> Percentiles {
    let mut lags = Vec::new();
    while !over.is_cancelled() {
        let due = Instant::now() + POLL / 5;
        tokio::time::sleep_until(due).await;
        lags.push(due.elapsed());
    }
    Sample::of(lags).percentiles()
}

/// A folder for the nodes of a run.
pub(crate) fn temporary_folder() -> std::io::Result<tempfile::TempDir> {
    tempfile::Builder::new().prefix("draftmesh-bench-").tempdir_in(real_disk())
}

/// Where to keep the ledgers. `/tmp` is avoided: it is often in memory, where a sync costs nothing.
fn real_disk() -> PathBuf {
    let usual = Path::new("/var/tmp");
    if std::env::var_os("TMPDIR").is_none() && usual.is_dir() {
        usual.into()
    } else {
        std::env::temp_dir()
    }
}
