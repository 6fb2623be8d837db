//! Finds the files of an anchor's models, and prepares the models for its pass loop.

use anchor::{DRAFT_MODELS, ModelFolder, Models, Settings};
use anyhow::{Context, Result};
use cost::{Charged, Cost};
use model::Model;

use super::flags::Flags;
use crate::self_draft;

impl Flags {
    /// Downloads or converts the models that need it. Any folder that --model names after this is
    /// a [`ModelFolder`].
    pub(crate) fn resolve_models(&mut self) -> Result<()> {
        self.choice.resolve()?;
        self.offer.resolve(self.choice.model.as_deref())
    }

    /// If --model is a [`ModelFolder`], points it and --draft-model at the files in there.
    pub(crate) fn find_models(&mut self) -> Result<()> {
        let Some(folder) = self.choice.model.take_if(|path| path.is_dir()).map(ModelFolder) else {
            return Ok(());
        };
        let files = self.try_model.clone().unwrap_or_else(|| folder.current());
        self.choice.model = ModelFolder::target(&files)
            .with_context(|| format!("--model: cannot read {}", files.display()))?;
        let names = DRAFT_MODELS.iter().filter(|_| self.choice.model.is_some());
        self.offer.draft_model = names.map(|name| files.join(name)).collect();
        self.model_folder = Some(folder);
        Ok(())
    }

    /// Reads the chat template once, so that the anchor knows what it has loaded however the file is
    /// edited later. Any [old settings](ModelFolder::old_settings) replace those that were given.
    pub(super) fn resolve_model_settings(&mut self) -> Result<()> {
        let choice = &mut self.choice;
        (choice.context_tokens, choice.context_mib) = (choice.context()?, None);
        if let Some(old) = self.model_folder.as_ref().and_then(ModelFolder::old_settings) {
            let template = choice.read_template().unwrap_or_default();
            if (choice.context_tokens, &template) != (old.context_tokens, &old.chat_template) {
                tracing::warn!(
                    "loading the model with its former settings; the edited ones take effect when \
                     `draftmesh model` has finished"
                );
            }
            choice.context_tokens = old.context_tokens;
            (choice.chat_template, choice.template_text) = (None, old.chat_template);
        } else if choice.model.is_some() {
            choice.template_text = choice.read_template()?;
        }
        Ok(())
    }

    pub(super) fn count_start(&mut self) -> Result<()> {
        if let Some(folder) = self.choice.model.clone().filter(|path| path.is_dir()) {
            self.gave_up_new_model =
                ModelFolder(folder).count_start().context("cannot use --model")?;
        }
        if self.gave_up_new_model {
            tracing::error!("the new model would not start, so the old one is loaded again");
        }
        Ok(())
    }

    pub(super) fn cost(&self) -> Result<Cost> {
        Cost::load(self.cost.as_deref().unwrap_or(self.choice.usual_cost()))
    }

    /// A model is charged only for what it serves, and not for the passes that it runs at start-up.
    pub(super) fn models(&self, target: Box<dyn Model>, cost: Cost, settings: &Settings) -> Models {
        let vocabulary = target.tokenizer().fingerprint();
        let mut models =
            Models::new(target, settings.ledger.seed).loaded_with(self.choice.recorded_settings());
        if settings.policy.self_draft {
            let (choice, files) = (self.choice.clone(), settings.draft_models.clone());
            let source =
                self_draft::Source { choice, files, vocabulary, cost, pacing: self.pacing.clone() };
            tokio::spawn(source.follow(models.draft_model_sender()));
        }
        if cost.is_free() {
            models.calibrated()
        } else {
            models.wrapped(|target| Charged::new(target, cost, self.pacing.clone()))
        }
    }
}
