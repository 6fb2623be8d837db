//! One arm of one point: a fresh cluster, warmed up, measured, and checked against the oracle.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use stand_in::Weights;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::counters::{Audit, Snapshot};
use super::failover::Outage;
use super::formula::TokenTotals;
use super::options::Arm;
use super::progress::Progress;
use super::results::{Latencies, Results, measured_chats};
use super::scenario::{Point, Scenario};
use super::slo::{allowed_misses, meets_slo};
use super::sparse;
use super::statistics::{Percentiles, Sample, milliseconds, ratio};
use super::timeline::Timeline;
use crate::client::{Client, Exchange, Outcome};
use crate::cluster::{Cluster, Role, Settings};
use crate::load::{Load, Traffic};
use crate::oracle;
use crate::workload::constraints::is_constrained;
use crate::workload::{Replay, Requests, SampleRequest, Workload};

/// Short enough that the load is at its height before the earliest turncoats turn, at 12 s.
const PROBE_WAIT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(100);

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
        let folder = tempfile::Builder::new().prefix("draftmesh-bench-").tempdir_in(real_disk())?;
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
        let mismatches = oracle::mismatches(self.program, &exchanges).await?;
        let Percentiles { p50, p99, .. } = results.all.tpot_ms;
        progress.finish(&match self.has_failed(results.misses) {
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
        let Point { cost, scenario, .. } = self.point;
        let workload = self.workload()?;
        let at_rest = Snapshot::take(cluster).await?;
        let manifest = cluster.manifest();
        let client = Client::new(&manifest.urls, &manifest.api_keys);
        let epoch = client.epoch();
        let load = Load::start(client, workload.clone(), self.traffic);
        let measured = measured_chats(self.traffic, self.point.streams);
        let mut run = Run { trial: self, cluster, progress, load, measured, exchanges: Vec::new() };

        run.warm_up().await?;
        let mut lost_counters = Vec::new();
        if *scenario == Scenario::Sparse {
            lost_counters.push(run.during("causing faults", sparse::cause_faults(cluster)).await??);
        }
        let mut warm = Snapshot::take(cluster).await?;
        lost_counters.iter().for_each(|(victim, counters)| warm.carry(victim, counters));
        let over = CancellationToken::new();
        let lag = tokio::spawn(timer_lag(over.clone()));
        let stop_timing = over.drop_guard();
        let outage = async {
            match scenario {
                Scenario::Failover => {
                    Outage::cause(cluster, self.point.fault, epoch).await.map(Some)
                }
                _ => Ok(None),
            }
        };
        let (misses, outage) = tokio::try_join!(run.finish_measured(), outage)?;
        drop(stop_timing);

        let end_s = epoch.elapsed().as_secs_f64();
        let mut exchanges = run.exchanges;
        exchanges.extend(run.load.stop().await);
        exchanges.sort_by_key(|each| (each.request.number, each.request.turn));
        let mut end = Snapshot::take(cluster).await?;
        let lost = lost_counters.iter().chain(outage.iter().flat_map(|it| &it.lost_counters));
        lost.for_each(|(victim, counters)| end.carry(victim, counters));
        let audit = Audit::new(end.passes_since(&at_rest, cost), &workload, &exchanges);
        let classes = self.point.fleet["peers"].as_array().filter(|_| self.arm.has_peers());
        let classes = classes.into_iter().flatten().filter_map(|class| class["name"].as_str());
        let results = Results {
            chats_read: classes.map(|name| (name.into(), end.chats_read_by(name))).collect(),
            misses,
            nodes: end.usage_since(&warm, cost),
            generator_lag_ms: lag.await?,
            failover: outage.map(|outage| outage.effect_on(&exchanges)),
            ..self.clients_view(&exchanges, run.measured, audit, end_s)
        };
        Ok((results, exchanges))
    }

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
        let broken = exchanges.iter().filter_map(|each| match &each.outcome {
            Outcome::Broken(why) => Some(format!("chat {}: {why}", each.request.number)),
            _ => None,
        });
        let first_sent = measured().map(|each| each.sent).min().unwrap_or_default();
        Results {
            all: Latencies::of(measured()),
            private: apart(private_share, |request| request.private),
            constrained: apart(constrained_share, |request| is_constrained(&request.chat)),
            others: apart(private_share + constrained_share, |request| {
                !request.private && !is_constrained(&request.chat)
            }),
            tpot_by_request_ms: measured()
                .filter(|each| self.point.scenario == Scenario::Pilot && each.is_finished())
                .filter_map(|each| Some((each.request.number, milliseconds(each.tpot()?))))
                .collect(),
            predicted_ms: self.point.steady_clients().map(|n| totals.tpot_ms(&self.point.cost, n)),
            requests: exchanges.len(),
            refusals: outcomes().filter(|outcome| matches!(outcome, Outcome::Refused(_))).count(),
            broken: broken.collect(),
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
            anchors: self.point.anchors,
            gateways: self.point.gateways,
            fleet: self.arm.has_peers().then(|| self.point.fleet.to_string()),
            seed: self.point.seed,
            cost: self.point.cost_name.clone(),
            anchor_flags: [
                "--pacing",
                &self.point.pacing,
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

    /// A rate that has already failed needs no more time.
    fn has_failed(&self, misses: usize) -> bool {
        self.point.searches_rate && misses > allowed_misses(self.point.streams)
    }

    fn title(&self) -> String {
        let Self { point, arm, .. } = self;
        match self.traffic {
            Traffic::Open { per_second } => format!("{}, {arm}, {per_second:.1}/s", point.name),
            Traffic::Closed { .. } => format!("{}, {arm}", point.name),
        }
    }
}

/// A trial under load.
struct Run<'a> {
    trial: &'a Trial<'a>,
    cluster: &'a Cluster,
    progress: &'a mut Progress,
    load: Load,
    /// The numbers of the chats that are measured.
    measured: Range<u64>,
    exchanges: Vec<Exchange>,
}

impl Run<'_> {
    /// Returns when the first measured chat begins.
    async fn warm_up(&mut self) -> Result<()> {
        let first = self.measured.start;
        while self.load.chats_begun() <= first {
            self.progress.show("warming up", self.load.chats_begun(), first);
            if let Ok(exchange) = timeout(POLL, self.next()).await {
                exchange?;
            }
        }
        Ok(())
    }

    /// Keeps the load on until the last measured chat ends. Returns how many requests missed.
    async fn finish_measured(&mut self) -> Result<usize> {
        if self.trial.point.scenario == Scenario::Sparse {
            let first = self.load.chats_begun();
            self.during("measuring", sleep(sparse::MEASURED)).await?;
            self.measured = first..self.load.chats_begun();
        }
        let chats = self.measured.clone();
        let turns = self.trial.traffic.turns();
        let (mut seen, mut ended, mut misses) = (0, 0, 0);
        while ended < chats.end - chats.start && !self.trial.has_failed(misses) {
            // A measured request can end, by a refusal, before the warm-up is seen to be over.
            if seen == self.exchanges.len() {
                self.progress.show("measuring", ended, chats.end - chats.start);
                self.next().await?;
            }
            let exchange = &self.exchanges[seen];
            seen += 1;
            if chats.contains(&exchange.request.number) {
                misses += usize::from(!meets_slo(exchange));
                ended += u64::from(exchange.request.turn + 1 == turns || !exchange.is_finished());
            }
        }
        Ok(misses)
    }

    /// Records the exchanges that end while `event` takes place.
    async fn during<T>(
        &mut self,
        phase: &'static str,
        event: impl Future<Output = T>,
    ) -> Result<T> {
        self.progress.show(phase, 0, 1);
        let mut event = std::pin::pin!(event);
        loop {
            tokio::select! {
                outcome = &mut event => return Ok(outcome),
                recorded = self.next() => recorded?,
            }
        }
    }

    /// Records the next exchange to end. Cancel-safe.
    async fn next(&mut self) -> Result<()> {
        let planned = self.trial.point.scenario.kills_an_anchor();
        tokio::select! {
            exchange = self.load.next() => self.exchanges.push(exchange),
            // Where one death is planned, a second one shows when that node's counters cannot be read.
            death = self.cluster.next_death(), if !planned => bail!("{death}"),
        }
        Ok(())
    }
}

/// Some peers never pass, so most will do.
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

/// How late this process wakes, until `over`. A token's timestamp can be as late.
async fn timer_lag(over: CancellationToken) -> Percentiles {
    let mut lags = Vec::new();
    while !over.is_cancelled() {
        let due = Instant::now() + POLL / 5;
        tokio::time::sleep_until(due).await;
        lags.push(due.elapsed());
    }
    Sample::of(lags).percentiles()
}

/// `/tmp` is often memory, where a sync costs nothing.
fn real_disk() -> PathBuf {
    let usual = Path::new("/var/tmp");
    if std::env::var_os("TMPDIR").is_none() && usual.is_dir() {
        usual.into()
    } else {
        std::env::temp_dir()
    }
}
