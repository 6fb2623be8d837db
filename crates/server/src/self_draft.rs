//! Gives an anchor the draft model that it runs for itself.
//!
//! With a real target that is the smallest of the operator's draft models, since the anchor pays for
//! every step itself. It follows when the files are replaced. The stand-in has a draft model of its own.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anchor::DraftModels;
use anyhow::{Result, ensure};
use cli::models::Choice;
use cost::{ChargedDraft, Cost, Pacing};
use model::{BatchDraftModel, Fingerprint};
use tokio::sync::mpsc;

/// How often the file is looked at.
const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Where the draft model comes from, and what its passes are charged.
#[derive(Clone)]
pub(crate) struct Source {
    pub choice: Choice,
    pub files: Option<Arc<DraftModels>>,
    /// The target's vocabulary, which the draft model must share.
    pub vocabulary: Fingerprint,
    pub cost: Cost,
    pub pacing: Pacing,
}

impl Source {
    /// Sends the anchor its draft model, and later each one that replaces it. A file that cannot be
    /// used is logged, and leaves the anchor with the model that it had.
    pub(crate) async fn follow(self, anchor: mpsc::Sender<Box<dyn BatchDraftModel>>) {
        if self.choice.model.is_none() {
            return self.send(None, &anchor).await;
        }
        let Some(files) = &self.files else { return };
        let mut tried = None;
        while !anchor.is_closed() {
            if let Some((path, digest)) = files.smallest().await
                && tried.replace(digest) != Some(digest)
            {
                self.send(Some(path), &anchor).await;
            }
            tokio::time::sleep(CHECK_EVERY).await;
        }
    }

    async fn send(&self, path: Option<PathBuf>, anchor: &mpsc::Sender<Box<dyn BatchDraftModel>>) {
        let source = self.clone();
        match tokio::task::spawn_blocking(move || source.load(path.as_deref())).await {
            Ok(Ok(model)) => {
                tracing::info!(
                    "this anchor has a draft model, and drafts for itself when that pays"
                );
                anchor.send(model).await.ok();
            }
            Ok(Err(error)) => tracing::warn!("this anchor cannot run --draft-model: {error:#}"),
            Err(_) => {}
        }
    }

    fn load(&self, path: Option<&Path>) -> Result<Box<dyn BatchDraftModel>> {
        let (model, vocabulary) = self.choice.load_draft_model(path)?;
        ensure!(vocabulary == self.vocabulary, "its vocabulary is not that of --model");
        Ok(Box::new(ChargedDraft::new(model, self.cost, self.pacing.clone())))
    }
}
