//! The nodes' own counters of their work, which the report shows and the rules check.

use std::collections::BTreeMap;
use std::fs;

use anyhow::Result;
use cost::{ChargedDraft, Cost};
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::formula::TokenTotals;
use super::peers::Lateness;
use super::statistics::ratio;
use crate::client::Exchange;
use crate::cluster::{Cluster, Node, Role};
use crate::scrape::Metrics;
use crate::workload::Workload;

const MODEL_THREAD: &str = "model";
const MODEL_THREAD_CPU: &str = "model_thread_cpu_seconds";

/// The clock ticks in a second. Linux reports CPU time in hundredths of a second, whatever its real
/// tick.
const TICKS_PER_S: f64 = 100.0;

/// Every node's counters at one moment.
#[derive(Clone)]
pub(super) struct Snapshot {
    at: Instant,
    pub(super) nodes: BTreeMap<String, (Role, Metrics)>,
}

impl Snapshot {
    pub(super) async fn take(cluster: &Cluster) -> Result<Self> {
        let read = async |node: Node| {
            let thread = format!("{MODEL_THREAD_CPU} {}", model_thread_cpu_s(node.pid));
            let metrics = cluster.scrape(&node.name).await?.plus(&Metrics::parse(&thread));
            anyhow::Ok((node.name, (node.role, metrics)))
        };
        let nodes = try_join_all(cluster.manifest().nodes.into_iter().map(read)).await?;
        Ok(Self { at: Instant::now(), nodes: nodes.into_iter().collect() })
    }

    /// A restarted node counts from zero again. This adds what each such node had counted before
    /// it stopped, given its name and a snapshot from then.
    pub(super) fn plus(mut self, lost: &[(String, Self)]) -> Self {
        for (name, before) in lost {
            if let Some((_, metrics)) = self.nodes.get_mut(name) {
                *metrics = before.nodes[name].1.clone().plus(metrics);
            }
        }
        self
    }

    pub(super) fn usage_since(&self, earlier: &Self, cost: &Cost) -> Vec<Usage> {
        let wall_s = (self.at - earlier.at).as_secs_f64();
        let usage = |(name, (role, metrics)): (&String, &(Role, Metrics))| {
            let grown = metrics.clone().since(&earlier.nodes[name].1);
            Usage {
                name: name.clone(),
                wall_s,
                cpu_s: grown.sum("process_cpu_seconds_total"),
                model_thread_cpu_s: grown.sum(MODEL_THREAD_CPU),
                resident_bytes: metrics.sum("process_resident_memory_bytes"),
                passes: (*role == Role::Anchor).then(|| Passes::from(&grown, cost)),
                time: (*role == Role::Anchor).then(|| TimeUse::from(&grown, wall_s)),
                lateness: (*role == Role::Fleet).then(|| Lateness::from(&grown)),
                copies: Copies::from(&grown),
            }
        };
        self.nodes.iter().map(usage).collect()
    }

    pub(super) fn chats_read_by(&self, class: &str) -> f64 {
        let label = format!("class=\"{class}\"");
        self.nodes
            .values()
            .map(|(_, it)| it.sum_where("draftmesh_fleet_chats_read_total", &label))
            .sum()
    }

    /// What all the anchors did since `earlier`.
    pub(super) fn passes_since(&self, earlier: &Self, cost: &Cost) -> Passes {
        let total = |reading: &Self| {
            reading.nodes.values().fold(Metrics::default(), |sum, (_, node)| sum.plus(node))
        };
        Passes::from(&total(self).since(&total(earlier)), cost)
    }
}

/// The CPU time of an anchor's model thread, or zero on a system with no `/proc`.
fn model_thread_cpu_s(pid: u32) -> f64 {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let ticks = threads.filter_map(|thread| {
        let stat = fs::read_to_string(thread.path().join("stat")).ok()?;
        let (_, fields) = stat.split_once(&format!("({MODEL_THREAD}) "))?;
        let user_and_system = fields.split(' ').skip(11).take(2);
        user_and_system.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()
    });
    ticks.fold(0.0, f64::max) / TICKS_PER_S
}

/// One node's work over a span of time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Usage {
    pub(super) name: String,
    pub(super) wall_s: f64,
    pub(super) cpu_s: f64,
    pub(super) model_thread_cpu_s: f64,
    pub(super) resident_bytes: f64,
    pub(super) passes: Option<Passes>,
    pub(super) time: Option<TimeUse>,
    /// Only for a process of the fleet.
    pub(super) lateness: Option<Lateness>,
    pub(super) copies: Copies,
}

impl Usage {
    /// Cores used, not counting an anchor's model thread.
    pub(super) fn other_cores(&self) -> f64 {
        ratio(self.cpu_s - self.model_thread_cpu_s, self.wall_s)
    }
}

/// The shares of an anchor's time, which add up to one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct TimeUse {
    pub(super) passes: f64,
    pub(super) own_drafts: f64,
    /// It had streams, and its model waited for a plan or copied the KV cache.
    pub(super) between_passes: f64,
    /// It had no pass to run.
    pub(super) idle: f64,
}

impl TimeUse {
    fn from(metrics: &Metrics, wall_s: f64) -> Self {
        let [passes, own_drafts, idle] = ["pass", "self_draft", "idle"]
            .map(|name| ratio(metrics.sum(&format!("draftmesh_{name}_seconds_total")), wall_s));
        Self {
            passes,
            own_drafts,
            between_passes: (1.0 - passes - own_drafts - idle).max(0.0),
            idle,
        }
    }
}

/// The tokens of KV cache that one anchor copied, and the time that its model spent on that.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Copies {
    pub(super) exported: f64,
    pub(super) sent: f64,
    pub(super) received: f64,
    pub(super) imported: f64,
    pub(super) seconds: f64,
}

impl Copies {
    fn from(metrics: &Metrics) -> Self {
        let op = |op| metrics.sum_where("draftmesh_kv_tokens_total", &format!("\"{op}\""));
        Self {
            exported: op("exported"),
            sent: op("sent"),
            received: op("received"),
            imported: op("imported"),
            seconds: metrics.sum("draftmesh_kv_copy_seconds_total"),
        }
    }
}

/// The passes of one anchor, or of all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Passes {
    pub(super) count: f64,
    pub(super) seconds: f64,
    /// What the cost formula charges for these counts.
    pub(super) formula_seconds: f64,
    pub(super) context_tokens: f64,
    pub(super) prompt_tokens: f64,
    pub(super) decode_tokens: f64,
    pub(super) accepted_tokens: f64,
    pub(super) rejected_tokens: f64,
    /// The time of the anchors' own draft models, and what the formula charges for their passes.
    #[serde(default)]
    pub(super) own_drafts_seconds: f64,
    #[serde(default)]
    pub(super) own_drafts_formula_seconds: f64,
}

impl Passes {
    fn from(metrics: &Metrics, cost: &Cost) -> Self {
        let kind = |kind| metrics.sum_where("draftmesh_pass_tokens_total", &format!("\"{kind}\""));
        let own = |name| metrics.sum(&format!("draftmesh_self_draft_{name}_total"));
        let own_ms = cost.pass_ms * own("passes")
            + cost.token_ms * own("tokens")
            + cost.context_token_ms * own("context_tokens");
        let mut passes = Self {
            count: metrics.sum("draftmesh_passes_total"),
            seconds: metrics.sum("draftmesh_pass_seconds_total"),
            formula_seconds: 0.0,
            context_tokens: metrics.sum("draftmesh_pass_context_tokens_total"),
            prompt_tokens: kind("prompt"),
            decode_tokens: kind("decode"),
            accepted_tokens: kind("draft_accepted"),
            rejected_tokens: kind("draft_rejected"),
            own_drafts_seconds: own("seconds"),
            own_drafts_formula_seconds: ChargedDraft::SHARE_OF_COST * own_ms / 1e3,
        };
        passes.formula_seconds = passes.charges_s(cost).iter().sum();
        passes
    }

    /// The formula's terms: the passes themselves, context, then each kind of token in turn.
    pub(super) fn charges_s(&self, cost: &Cost) -> [f64; 6] {
        [
            self.count * cost.pass_ms,
            self.context_tokens * cost.context_token_ms,
            self.prompt_tokens * cost.token_ms,
            self.decode_tokens * cost.token_ms,
            self.accepted_tokens * cost.token_ms,
            self.rejected_tokens * cost.token_ms,
        ]
        .map(|ms| ms / 1e3)
    }

    pub(super) fn drafted_tokens(&self) -> f64 {
        self.accepted_tokens + self.rejected_tokens
    }
}

/// What the anchors counted over a whole trial, beside what the clients sent and received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Audit {
    pub(super) anchors: Passes,
    /// How many streams got a token. A stream's first token comes from its prefill, so the anchors
    /// count it neither as decoded nor as drafted.
    pub(super) streams: f64,
    pub(super) received_tokens: f64,
    pub(super) sent_prompt_tokens: f64,
    /// Prompt tokens that not even a perfect prefix cache could have held.
    pub(super) needed_prefill_tokens: f64,
    pub(super) mean_context: f64,
}

impl Audit {
    pub(super) fn new(anchors: Passes, workload: &Workload, exchanges: &[Exchange]) -> Self {
        let answered = || exchanges.iter().filter(|each| !each.tokens.is_empty());
        let totals =
            TokenTotals::of(answered().map(|each| (each.request.prompt_tokens, each.tokens.len())));
        let fresh =
            workload.needed_prefill(answered().map(|each| (&each.request, &each.tokens[..])));
        Self {
            anchors,
            streams: totals.streams,
            received_tokens: totals.reply_tokens,
            sent_prompt_tokens: totals.prompt_tokens,
            needed_prefill_tokens: fresh as f64,
            mean_context: totals.mean_context(),
        }
    }

    /// The reply tokens that the anchors paid for.
    pub(super) fn produced_tokens(&self) -> f64 {
        self.streams + self.anchors.decode_tokens + self.anchors.accepted_tokens
    }
}
