//! What an anchor offers to terminals: the operator's draft models, and the target's own weights.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anchor::{DraftModels, ModelFolder};
use cli::drafters::{Share, is_public, model_bytes, shareable_digest, smaller_copy};
use protocol::download::SharedWeights;
use tokio::task::spawn_blocking;

/// The flags of `draftmesh anchor` that say what it offers.
#[derive(clap::Args)]
#[group(id = "offer")]
pub(crate) struct Flags {
    /// A draft model for peers to fetch. Give up to four; this anchor runs the smallest too. All
    /// follow when a file is replaced
    #[arg(long, value_name = "MODEL")]
    pub draft_model: Vec<PathBuf>,
    /// What peers may fetch of --model itself, to draft with. Anyone who uses a terminal can then
    /// copy it. The strictest anchor's choice binds all [default: all if anyone could download the
    /// model from the hub, and otherwise none]
    #[arg(long, value_name = "WHAT")]
    share_model: Option<Share>,
    /// The digest of a model that anyone could download. `draftmesh init` records it, since the
    /// anchors get only the files
    #[arg(long, hide = true, value_name = "DIGEST")]
    public_model: Option<String>,
    /// The most that all peers' downloads together may take of this anchor's network
    #[arg(long, default_value = "200", value_name = "MBIT/S")]
    download_rate: NonZeroU32,
    /// What is shared of a real model if the operator has not chosen.
    #[arg(skip)]
    usual_share: Option<Share>,
    /// Whether any draft model's file is in the cache of downloads and conversions.
    #[arg(skip)]
    is_cached: bool,
}

impl Flags {
    /// Downloads, converts or translates the draft models that need it.
    pub(crate) fn resolve(&mut self, target: Option<&Path>) -> anyhow::Result<()> {
        let given = self.draft_model.clone();
        cli::drafters::resolve("--draft-model", &mut self.draft_model, target)?;
        self.is_cached = given != self.draft_model;
        Ok(())
    }

    /// Unless the operator has chosen, shares the target only if anyone could download it. `given` is
    /// what --model said, and `target` is the file that it means.
    pub(crate) fn choose_sharing(&mut self, given: &Path, target: &Path) {
        self.usual_share = self.share_model.is_none().then(|| {
            let was_public =
                self.public_model.is_some() && self.public_model == shareable_digest(target);
            if was_public || is_public(given) { Share::All } else { Share::None }
        });
    }

    /// What this anchor lets any anchor share. With no choice made it runs the stand-in, and has no
    /// weights to protect.
    pub(crate) fn shared_weights(&self) -> SharedWeights {
        self.share_model.or(self.usual_share).map_or(SharedWeights::All, weights_of)
    }

    /// The same, if the operator has chosen it.
    pub(crate) fn chosen_weights(&self) -> Option<SharedWeights> {
        self.share_model.map(weights_of)
    }

    /// The operator's draft models that exist now.
    pub(crate) fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.draft_model.iter().filter(|file| file.exists())
    }

    /// The offer. If the target `is_real`, [`Self::share`] must complete it.
    pub(crate) fn draft_models(&self, is_real: bool) -> Arc<DraftModels> {
        let models = DraftModels::new(self.draft_model.clone(), self.download_rate);
        let models = if self.is_cached { models.read_only() } else { models };
        Arc::new(if is_real { models.awaiting_target() } else { models })
    }

    /// Adds to `offered` what may be shared of `target`. The first time, making its copy can take
    /// minutes, so the anchor serves meanwhile.
    pub(crate) fn share(
        &self,
        offered: Arc<DraftModels>,
        target: PathBuf,
        folder: Option<ModelFolder>,
    ) -> impl Future<Output = ()> + use<> {
        let share = self.share_model.or(self.usual_share).unwrap_or(Share::None);
        let itself = target.clone();
        let prepare = move || {
            share.files(&target, || {
                let folder = folder.map(|folder| folder.copy_folder(model_bytes(&target)));
                smaller_copy(&target, folder.transpose()?)
            })
        };
        async move {
            let files = spawn_blocking(prepare).await.unwrap_or_default();
            for file in &files {
                let file = file.display();
                tracing::info!("offering {file} to terminals; `--share-model none` prevents that");
            }
            let copy = files.iter().find(|&file| *file != itself).cloned();
            offered.share(files.contains(&itself).then_some(itself), copy).await;
        }
    }
}

fn weights_of(share: Share) -> SharedWeights {
    match share {
        Share::All => SharedWeights::All,
        Share::Copy => SharedWeights::Copy,
        Share::None => SharedWeights::None,
    }
}
