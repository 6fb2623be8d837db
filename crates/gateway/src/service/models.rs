//! The models that are served, and the work that any anchor of a model can do.
//!
//! Throughout, a model of `None` stands for the default one.

use std::collections::BTreeSet;
use std::sync::Arc;

use protocol::AccountId;
use protocol::serving::{FromGateway, Refusal, Tokenized, TokenizerTask};
use tokio::time::Instant;

use super::Service;
use crate::routing::candidates::Candidates;
use crate::upstream::Upstream;

impl Service {
    /// The names of the models for which new streams can be started, as far as this gateway has heard.
    pub(crate) async fn models(&self) -> Result<BTreeSet<String>, Refusal> {
        Ok(match self.await_cells().await? {
            Some(cells) => cells.models(),
            None => self.home.known_model().into_iter().collect(),
        })
    }

    /// The same, with those of every cell that was added or resumed before the call.
    pub(crate) async fn latest_models(&self) -> Result<BTreeSet<String>, Refusal> {
        if self.await_cells().await?.is_some() {
            self.catch_up_fully().await?;
        }
        self.models().await
    }

    /// The name of the model that is `wanted`, if it is served.
    pub(crate) async fn model(&self, wanted: Option<&str>) -> Result<String, Refusal> {
        let mut served = self.models().await?;
        if wanted.is_some_and(|wanted| !served.contains(wanted)) {
            served = self.latest_models().await?;
        }
        match wanted {
            Some(wanted) => served.take(wanted).ok_or_else(|| Refusal::unknown_model(served)),
            None => self.known_model().ok_or(Refusal::Unavailable),
        }
    }

    /// The name of the default model, if it is known. During a change, the default cells may have several.
    pub(crate) fn known_model(&self) -> Option<String> {
        let Some(cells) = self.cells() else { return self.home.known_model() };
        cells.serving_model(None).min_by_key(|cell| !cell.is_reachable()).map(|cell| cell.model())
    }

    /// Whether this is a service in which no default cell is sent new streams.
    pub(crate) fn lacks_default_cell(&self) -> bool {
        self.cells().is_some_and(|cells| cells.serving_model(None).next().is_none())
    }

    /// The length of a model's context, which no reply can exceed. A request for a model that is not served
    /// may repeat an earlier one, so it is given the longest.
    pub(crate) fn context_tokens(&self, model: Option<&str>) -> u32 {
        let longest = |clusters: Vec<Arc<Upstream>>| {
            clusters.iter().map(|it| it.context_tokens()).filter(|&tokens| tokens > 0).max()
        };
        longest(self.clusters_serving(model)).or_else(|| longest(self.clusters())).unwrap_or(0)
    }

    /// The highest limit that a new reply of `model` can get if its request sets none.
    pub(crate) fn default_limit(&self, model: Option<&str>) -> u32 {
        let of_any_model = model::RequestSettings::default().thinking_max_tokens;
        let clusters = self.clusters_serving(model);
        let limits = clusters.iter().map(|it| it.default_limit().unwrap_or(of_any_model));
        limits.max().unwrap_or(of_any_model)
    }

    /// Whether every anchor that serves would refuse any new request for `model`.
    pub(crate) fn is_full(&self, model: Option<&str>) -> bool {
        self.clusters_serving(model).iter().all(|cluster| cluster.is_full())
    }

    fn clusters_serving(&self, model: Option<&str>) -> Vec<Arc<Upstream>> {
        match self.cells() {
            Some(cells) => cells.serving_model(model).map(|cell| cell.upstream.clone()).collect(),
            None => vec![self.home.clone()],
        }
    }

    /// Has any anchor of `model` run its tokenizer.
    pub(crate) async fn tokenize(
        &self,
        account: AccountId,
        model: Option<&str>,
        task: TokenizerTask,
    ) -> Result<Tokenized, Refusal> {
        let request =
            |request_id| FromGateway::Tokenize { request_id, account, task: task.clone() };
        // Tokens for the default model come from one tokenizer, so that they can be decoded again.
        let name = self.model(model).await?;
        let mut candidates =
            Candidates::of_model(Some(name.clone()), self.fresh_id().0 as u64, Instant::now());
        loop {
            let cluster = match self.cells() {
                Some(_) => self.holder(self.choose(&mut candidates).await?).await?,
                None => self.home_as_holder(),
            };
            let answer = cluster.upstream.ask(request).await;
            // The model may have changed while the request waited for an anchor.
            match (cluster.upstream.known_model().filter(|served| *served != name), cluster.cell) {
                (Some(_), Some(cell)) if model.is_some() => candidates.exclude(cell),
                (Some(served), None) if model.is_some() => {
                    return Err(Refusal::UnknownModel { served });
                }
                _ => return answer,
            }
        }
    }
}
