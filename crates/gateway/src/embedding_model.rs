//! Whether the embedding model may be used.
//!
//! Applications store vectors and compare them later, and nothing in a vector shows which model made it.
//! So a request must name its model, and the ledger records which files each name means. While the ledger's
//! version is too old for that, gateways compare their files with one another.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use protocol::report::{GatewayReport, Report};
use protocol::serving::FromGateway;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::http::error::ApiError;
use crate::service::Service;

/// A request waits this long for a gateway that has just started to load and compare its model.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// A gateway that is running reports several times within this period.
const REPORTS_WITHIN: Duration = Duration::from_secs(15);
/// The ledger is asked again and again, since it may be upgraded, or replaced by one that has no record.
const ASK_LEDGER_EVERY: Duration = Duration::from_secs(2);

/// What a gateway knows of its embedding model or its reranker. Chats are served whatever state that is in.
pub struct EmbeddingModel {
    pub(crate) name: String,
    /// Its owner on the hub. A folder has none.
    owner: Option<String>,
    state: watch::Sender<State>,
}

/// What loading an embedding model reveals.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct EncoderSummary {
    /// The length of its vectors.
    pub dimensions: usize,
    /// A digest of the files that its vectors depend on, which the ledger records.
    pub digest: [u8; 32],
    /// The digest that gateways compare, as the previous release computes it.
    pub reported_digest: [u8; 32],
}

#[derive(Default)]
struct State {
    stage: Stage,
    record: Record,
    /// The gateways that last reported other files under this name. One that falls silent stays here,
    /// since its clients may still reach it.
    differing: BTreeSet<String>,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    #[default]
    Loading,
    Failed,
    Loaded(EncoderSummary),
    Compared(EncoderSummary),
}

/// What the ledger has said of the model's name.
#[derive(Clone, Copy, Default, PartialEq)]
enum Record {
    #[default]
    Unknown,
    /// Its version keeps no record.
    NotKept,
    Digest([u8; 32]),
}

/// Keeps the gateway's embedding `model` informed of the ledger's record. In a service, that
/// is the directory's ledger.
pub(crate) async fn follow_ledger(model: &EmbeddingModel, service: &Service) {
    model.state.subscribe().wait_for(|state| state.stage.summary().is_some()).await.ok();
    let Some(EncoderSummary { mut digest, .. }) = model.state.borrow().stage.summary() else {
        return;
    };
    loop {
        let cells = service.cells();
        let ledger = cells.as_ref().map_or(service.home(), |cells| &cells.directory);
        let request = |request_id| FromGateway::RecordEmbeddingModel {
            request_id,
            name: model.name.clone(),
            digest,
        };
        let answer = ledger.ask::<Option<[u8; 32]>>(request).await;
        // A gateway that has just started learns only from its anchors that they are a cell.
        if cells.is_none() && service.cells().is_some() {
            continue;
        }
        if let Ok(recorded) = answer {
            model.set_recorded(recorded);
            // A new ledger is told what the old one had, even if this gateway has other files.
            digest = recorded.unwrap_or(digest);
        }
        sleep(ASK_LEDGER_EVERY).await;
    }
}

impl Stage {
    fn summary(self) -> Option<EncoderSummary> {
        match self {
            Self::Loaded(summary) | Self::Compared(summary) => Some(summary),
            Self::Loading | Self::Failed => None,
        }
    }
}

impl EmbeddingModel {
    pub(crate) fn new(full_name: &str) -> Self {
        let (owner, name) = split_owner(full_name);
        Self { name: name.into(), owner: owner.map(Into::into), state: watch::Sender::default() }
    }

    /// Records an attempt to load the model, with `None` if it failed.
    pub fn set_loaded(&self, summary: Option<EncoderSummary>) {
        self.state.send_modify(|state| state.stage = summary.map_or(Stage::Failed, Stage::Loaded));
    }

    /// Whether `name` means this model. It may have its owner in front, as on the hub. Another owner's model of
    /// the same name is another model.
    pub(crate) fn is_called(&self, name: &str) -> bool {
        let (owner, name) = split_owner(name);
        name == self.name && (owner.is_none() || owner == self.owner.as_deref())
    }

    /// What this gateway's report says of the model.
    pub fn identity(&self) -> Option<(String, [u8; 32])> {
        Some((self.name.clone(), self.state.borrow().stage.summary()?.reported_digest))
    }

    /// Notes the digest that the ledger has for this name, or `None` if its version keeps no record.
    pub fn set_recorded(&self, digest: Option<[u8; 32]>) {
        let record = digest.map_or(Record::NotKept, Record::Digest);
        self.state.send_modify(|state| {
            let differs =
                digest.zip(state.stage.summary()).is_some_and(|(it, own)| it != own.digest);
            if differs && state.record != record {
                tracing::error!("no embeddings are served: {}", self.difference_from_record());
            }
            // Only an anchor that is out of date can say that there is no record, once there is one.
            if digest.is_some() || state.record == Record::Unknown {
                state.record = record;
            }
        });
    }

    /// Compares the model in this gateway's `own` report with those in the anchors' `reports`.
    ///
    /// `own` must have been published before those were asked for. Of two gateways that start together,
    /// at least one then sees the other before it serves a vector.
    pub fn compare<'a>(&self, own: &GatewayReport, reports: impl Iterator<Item = &'a Report>) {
        let reports = Vec::from_iter(reports.filter(|report| report.serving));
        let Some((name, digest)) = own.embedding_model.as_ref().filter(|_| !reports.is_empty())
        else {
            return;
        };
        let relayed = reports.iter().flat_map(|report| &report.gateways);
        let is_own =
            |it: &GatewayReport| it.name == own.name && it.embedding_model == own.embedding_model;
        let mut others = Vec::from_iter(relayed.filter(|(_, it)| !is_own(it)));
        let differs = |it: &GatewayReport| {
            it.embedding_model.as_ref().is_some_and(|its| its.0 == *name && its.1 != *digest)
        };
        // A report under this gateway's name from before it started is either its own last one, or that
        // of a machine with the same host name. Such a machine will soon report again.
        let earlier = others.extract_if(.., |(age, it)| it.name == own.name && *age > own.uptime);
        let doubts = earlier.filter(|(age, it)| *age < REPORTS_WITHIN && differs(it)).count();
        // Anchors may hold several reports of one gateway. The newest comes last, and so decides.
        others.sort_by_key(|(age, _)| Reverse(*age));
        self.state.send_modify(|state| {
            let before = state.differing.clone();
            for (_, other) in others {
                // One that reports no model may be restarting with the same files.
                if differs(other) {
                    state.differing.insert(other.name.clone());
                } else if other.embedding_model.is_some() {
                    state.differing.remove(&other.name);
                }
            }
            for other in state.differing.difference(&before) {
                tracing::error!("no embeddings are served: {}", self.difference_from(other));
            }
            if doubts == 0
                && let Stage::Loaded(summary) = state.stage
            {
                state.stage = Stage::Compared(summary);
            }
        });
    }

    /// Fails with the reason unless the model has loaded. That is all that a reranker needs, since its scores
    /// are compared only within one answer.
    pub(crate) async fn loaded(&self) -> Result<(), ApiError> {
        let is_decided = |state: &State| !matches!(state.stage, Stage::Loading);
        timeout(START_TIMEOUT, self.state.subscribe().wait_for(is_decided)).await.ok();
        let stage = self.state.borrow().stage;
        stage.summary().map(drop).ok_or_else(|| ApiError::unreachable(self.why_not_loaded(stage)))
    }

    fn why_not_loaded(&self, stage: Stage) -> String {
        let reason = match stage {
            Stage::Loading => "is still being downloaded or loaded",
            _ => "cannot be loaded; the gateway's log says why",
        };
        format!("the model `{}` {reason}", self.name)
    }

    /// Fails with the reason unless the model may be used.
    pub(crate) async fn ready(&self) -> Result<EncoderSummary, ApiError> {
        let is_decided = |state: &State| {
            matches!(
                (state.stage, state.record),
                (Stage::Failed, _) | (_, Record::Digest(_)) | (Stage::Compared(_), Record::NotKept)
            )
        };
        timeout(START_TIMEOUT, self.state.subscribe().wait_for(is_decided)).await.ok();
        let state = self.state.borrow();
        Err(ApiError::unreachable(match (state.stage, state.record, state.differing.first()) {
            (Stage::Loading | Stage::Failed, ..) => self.why_not_loaded(state.stage),
            (Stage::Loaded(own) | Stage::Compared(own), Record::Digest(digest), _)
                if own.digest == digest =>
            {
                return Ok(own);
            }
            (_, Record::Digest(_), _) => self.difference_from_record(),
            (_, Record::NotKept, Some(other)) => self.difference_from(other),
            (Stage::Compared(own), Record::NotKept, None) => return Ok(own),
            _ => "no anchor, or in a service no node of the directory, is answering".into(),
        }))
    }

    fn difference_from_record(&self) -> String {
        format!(
            "this gateway has other files for `{}` than those that first served under that name, so its \
             vectors could not be compared with stored ones; give it those files, or serve these from a \
             folder with another name",
            self.name
        )
    }

    fn difference_from(&self, other: &str) -> String {
        format!(
            "the gateway {other} has other files for `{}`, so their vectors could not be compared; \
             give every gateway the same --embedding-model, and restart them",
            self.name
        )
    }
}

fn split_owner(name: &str) -> (Option<&str>, &str) {
    name.rsplit_once('/').map_or((None, name), |(owner, name)| (Some(owner), name))
}
