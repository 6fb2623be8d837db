//! What an anchor offers to terminals: the operator's draft models, and the target's own weights.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::Arc;

use anchor::{DraftModels, ModelFolder};
use cli::drafters::{Share, model_bytes, smaller_copy};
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
    /// copy it [default: all; if --model is the folder that `draftmesh init` fills, none]
    #[arg(long, value_name = "WHAT")]
    share_model: Option<Share>,
    /// The most that all peers' downloads together may take of this anchor's network
    #[arg(long, default_value = "200", value_name = "MBIT/S")]
    download_rate: NonZeroU32,
    /// Whether any draft model's file is in the cache of downloads and conversions.
    #[arg(skip)]
    is_cached: bool,
}

impl Flags {
    /// Downloads or converts the draft models that need it.
    pub(crate) fn resolve(&mut self) -> anyhow::Result<()> {
        let given = self.draft_model.clone();
        cli::drafters::resolve("--draft-model", &mut self.draft_model)?;
        self.is_cached = given != self.draft_model;
        Ok(())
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
        // `init` always writes this setting. So a server that has a folder and lacks the setting was
        // set up by an earlier release, and its operator has never agreed to give out the weights.
        let share =
            self.share_model.unwrap_or(if folder.is_some() { Share::None } else { Share::All });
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
            offered.share(files).await;
        }
    }
}
