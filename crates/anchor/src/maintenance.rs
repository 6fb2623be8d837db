//! Serves `draftmesh doctor`, `secrets rotate`, `model` and `draft-model`.

use std::error::Error;
use std::ffi::OsString;
use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use ledger::{Ledger, Role};
use link::{Generation, Link};
use model::Fingerprint;
use protocol::AnchorId;
use protocol::maintenance::{Inspection, ModelChange, Reply, Request};
use secrets::{Certificates, Folder};
use tempfile::{NamedTempFile, TempDir};
use tokio::task::spawn_blocking;

use crate::draft_models::{DraftModels, Listing};
use crate::model_folder::{DRAFT_MODELS, STAGED, check_room};
use crate::{ModelFolder, ModelSettings};

/// What lets the operator change an anchor's target model.
#[derive(Clone)]
pub struct ModelChanges {
    /// Where its models are.
    pub folder: ModelFolder,
    /// A program and its arguments. Given a folder as one more, it loads the model there as this
    /// anchor would, and prints the encoded fingerprints of the model and of its vocabulary.
    pub trial: Vec<OsString>,
    /// The settings with which this anchor loaded its model. A trial reads them anew.
    pub settings: ModelSettings,
}

pub(crate) struct Maintenance {
    pub id: AnchorId,
    pub ledger: Ledger,
    pub vocabulary: Fingerprint,
    pub secrets: Option<Folder>,
    pub server_certificate: Option<Vec<u8>>,
    pub challenge_key: [u8; 32],
    pub draft_models: Option<Arc<DraftModels>>,
    pub model_changes: Option<ModelChanges>,
    /// Each link on which a change of model is being prepared holds a clone of this.
    pub preparations: Arc<()>,
}

/// The files that have been uploaded on one link. Dropping this deletes them.
#[derive(Default)]
struct Upload {
    file: Option<(NamedTempFile, blake3::Hasher)>,
    staged: Option<TempDir>,
    /// The digests of the draft models that are among the staged files.
    staged_drafts: Vec<[u8; 32]>,
    /// The draft models that are to be installed with no change of target.
    drafts: Vec<NamedTempFile>,
    /// Held from the trial of another model, since the order to change to it may follow.
    preparation: Option<Arc<()>>,
}

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

impl Maintenance {
    /// Answers each request, until the link ends.
    pub(crate) async fn serve(self: Arc<Self>, link: Link) {
        let (mut replies, mut requests) = link.split::<Reply, Request>();
        let mut upload = Upload::default();
        while let Ok(request) = requests.recv().await {
            let reply = self.answer(request, &mut upload).await;
            if replies.send(&reply.map_err(|error| error.to_string())).await.is_err() {
                return;
            }
        }
    }

    async fn answer(
        self: &Arc<Self>,
        request: Request,
        upload: &mut Upload,
    ) -> Outcome<Option<Inspection>> {
        let this = self.clone();
        match request {
            Request::Inspect => Ok(Some(self.inspect().await)),
            Request::Challenge(challenge) => {
                let response = Some(blake3::keyed_hash(&self.challenge_key, &challenge).into());
                Ok(Some(Inspection { response, ..self.inspect().await }))
            }
            Request::ChangeModel(change, tried_by) => {
                match self.ledger.change_model(change, tried_by).await? {
                    true => Ok(None),
                    false if self.ledger.intended_model() == Some(change.from) => {
                        Err("an anchor has joined since the model was sent".into())
                    }
                    false if self.ledger.intended_model() == Some(change.to) => {
                        let reason = "another command has ordered this model with another draft \
                            model; when it has finished, run `draftmesh draft-model`";
                        Err(reason.into())
                    }
                    false => {
                        Err("a change to another model is under way, and must finish first".into())
                    }
                }
            }
            Request::Invite { address, taken } => {
                let id = self.ledger.invite(address, taken).await?;
                Ok(Some(Inspection { id, ..self.inspect().await }))
            }
            Request::ForgetSurvivors(seen) => {
                Ok(self.ledger.forget_survivors(seen).await.map(|()| None)?)
            }
            Request::TryModel => {
                let staged = upload.staged.take().ok_or("no model has been sent")?;
                let draft = ModelChange::digest_of(&std::mem::take(&mut upload.staged_drafts));
                let preparation = self.preparations.clone();
                let (model, vocabulary) =
                    spawn_blocking(move || this.try_model(staged, draft)).await??;
                upload.preparation = (model != self.ledger.model_id()).then_some(preparation);
                Ok(Some(Inspection { model, vocabulary, ..self.inspect().await }))
            }
            _ => {
                let mut lent = std::mem::take(upload);
                let writing = spawn_blocking(move || this.write(request, &mut lent).map(|()| lent));
                *upload = writing.await??;
                Ok(None)
            }
        }
    }

    async fn inspect(&self) -> Inspection {
        let offered = match &self.draft_models {
            Some(models) => models.all().await,
            None => Listing::EMPTY,
        };
        let listings = self.ledger.listings().borrow().clone();
        let own = self.ledger.members().into_iter().find(|member| member.id == self.id);
        let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let survivors = self.ledger.survivors();
        let in_ledger = survivors.clone();
        let read = move |folder: Folder| {
            // A revocation may follow at once, and it clears only what was recorded before it.
            folder.note_survivors(in_ledger).ok();
            (folder.generation().ok(), folder.survivors(), folder.pins().unwrap_or_default())
        };
        let (generation, survivors_in_folder, pins) = match self.secrets.clone() {
            Some(folder) => spawn_blocking(move || read(folder)).await.unwrap_or_default(),
            None => Default::default(),
        };
        let Generation { number, oldest_valid } = generation.unwrap_or_default();
        // No watch may stay borrowed below. The ledger writes them under the lock that those calls take.
        let serving = *self.ledger.serving().borrow();
        let layout = self.ledger.known_layout();
        Inspection {
            generation: number,
            oldest_valid_generation: oldest_valid,
            server_certificate: self.server_certificate.clone(),
            response: None,
            changed_servers: pins.changed.into_iter().collect(),
            id: self.id,
            clock_ms: clock.as_millis() as u64,
            serving,
            voters: listings.iter().filter(|(_, it)| it.voter).map(|(&id, _)| id).collect(),
            sites: listings.iter().map(|(&id, listing)| (id, listing.site.clone())).collect(),
            cluster: self.ledger.id().map(|ledger| ledger.cluster),
            layout,
            anchors: listings.into_iter().map(|(id, listing)| (id, listing.address)).collect(),
            witnesses: self.ledger.witnesses().iter().map(|witness| witness.id).collect(),
            is_witness: self.ledger.role() != Role::Anchor,
            survivors,
            survivors_in_folder,
            peer_address: own.map(|member| member.peer_address),
            unfinished_streams: self.ledger.unfinished_streams(),
            model: self.ledger.model_id(),
            intended_model: self.ledger.intended_model(),
            vocabulary: self.vocabulary,
            draft_models: offered.catalog(self.vocabulary),
        }
    }

    fn write(&self, request: Request, upload: &mut Upload) -> Outcome<()> {
        let secrets = || self.secrets.as_ref().ok_or("it has no secrets folder");
        let upload_folder = || match (&self.model_changes, self.draft_paths().first()) {
            (Some(changes), _) => Ok(changes.folder.0.clone()),
            (None, Some(path)) => Ok(path.with_file_name(".")),
            (None, None) => Err("it has no --draft-model, or one that is not a plain GGUF file"),
        };
        match request {
            Request::RecordCluster(cluster) => secrets()?.set_cluster(cluster)?,
            Request::InstallCertificates { authority, anchor, gateway, recipients } => {
                let parsed = recipients.into_iter().map(|(at, server)| Ok((at, server.parse()?)));
                let recipients = parsed.collect::<Outcome<_>>()?;
                secrets()?.install(&Certificates { authority, anchor, gateway, recipients })?
            }
            Request::CheckRoom(bytes) => check_room(&upload_folder()?, bytes)?,
            Request::FilePart(bytes) => {
                let folder = upload_folder()?;
                // Something else may have taken the room since the upload began.
                check_room(&folder, bytes.len() as u64)?;
                let added = upload.add(&bytes, &folder);
                added.map_err(|error| format!("cannot write in {}: {error}", folder.display()))?
            }
            Request::StageDraftModel(digest) => {
                let file = upload.whole_file(digest)?;
                upload.drafts.push(file);
            }
            Request::InstallDraftModels => {
                self.install_drafts(std::mem::take(&mut upload.drafts))?
            }
            Request::StageFile(name, digest) => {
                let file = upload.whole_file(digest)?;
                let staged = match &mut upload.staged {
                    Some(staged) => staged,
                    none => none.insert(self.model_changes()?.folder.stage()?),
                };
                file.persist(staged.path().join(Path::new(&name).file_name().ok_or("no name")?))?;
                if DRAFT_MODELS.contains(&name.as_str()) {
                    upload.staged_drafts.push(digest);
                }
            }
            Request::Inspect
            | Request::Challenge(_)
            | Request::Discard(_)
            | Request::Invite { .. }
            | Request::ForgetSurvivors(_)
            | Request::TryModel
            | Request::ChangeModel(..) => {}
        }
        Ok(())
    }

    fn draft_paths(&self) -> Vec<&Path> {
        self.draft_models.as_ref().map(|models| models.writable_paths()).unwrap_or_default()
    }

    /// A crash may leave some old draft models among the new. That is harmless, since all have one
    /// vocabulary, and the command has not reported success.
    fn install_drafts(&self, drafts: Vec<NamedTempFile>) -> Outcome<()> {
        self.check_no_change()?;
        let paths = self.draft_paths();
        // Files that the operator named are theirs to delete.
        let least = if self.model_changes.is_some() { 1 } else { paths.len() };
        if !(least..=paths.len()).contains(&drafts.len()) {
            let (sent, named) = (drafts.len(), paths.len());
            return Err(format!("{sent} were sent, and its --draft-model names {named}").into());
        }
        let mut drafts = drafts.into_iter();
        for path in paths {
            match drafts.next() {
                Some(draft) => drop(draft.persist(path)?),
                None if path.exists() => fs::remove_file(path)?,
                None => {}
            }
            fs::File::open(path.with_file_name("."))?.sync_all()?;
        }
        tracing::info!("now offering new draft models");
        Ok(())
    }

    /// Fails from the trial of another model until this anchor runs it. That model's folder already has
    /// its draft models, so any that were installed now would be deleted with the old model.
    fn check_no_change(&self) -> Outcome<()> {
        let is_ordered =
            self.ledger.intended_model().is_some_and(|it| it != self.ledger.model_id());
        if is_ordered || Arc::strong_count(&self.preparations) > 1 {
            return Err("the model is being changed; run this again once that has finished".into());
        }
        Ok(())
    }

    fn model_changes(&self) -> Outcome<&ModelChanges> {
        let advice =
            "its `model` is not a folder that `draftmesh init` made, so it cannot be changed";
        Ok(self.model_changes.as_ref().ok_or(advice)?)
    }

    /// Loads the uploaded model, and returns its fingerprints. That happens in another process, so
    /// that a model that crashes or exhausts the memory harms no stream.
    fn try_model(
        &self,
        staged: TempDir,
        draft: Option<[u8; 32]>,
    ) -> Outcome<(Fingerprint, Fingerprint)> {
        let ModelChanges { folder, trial, settings } = self.model_changes()?;
        let tried = Command::new(&trial[0]).args(&trial[1..]).arg(staged.path()).output()?;
        if !tried.status.success() {
            let reason = String::from_utf8_lossy(&tried.stderr);
            return Err(
                format!("the model did not load ({}): {}", tried.status, reason.trim()).into()
            );
        }
        let (model, vocabulary) = protocol::decode(&tried.stdout)?;
        if model != self.ledger.model_id() {
            folder.keep_settings(self.ledger.model_id(), settings)?;
            folder.keep_trial(staged, model, draft, vocabulary == self.vocabulary)?;
        }
        Ok((model, vocabulary))
    }
}

impl Upload {
    fn add(&mut self, bytes: &[u8], folder: &Path) -> std::io::Result<()> {
        let (file, hasher) = match &mut self.file {
            Some(begun) => begun,
            none => {
                none.insert((NamedTempFile::with_prefix_in(STAGED, folder)?, blake3::Hasher::new()))
            }
        };
        hasher.update(bytes);
        file.write_all(bytes)?;
        // A little at a time, since one long sync would hold up the ledger's.
        file.as_file().sync_data()
    }

    fn whole_file(&mut self, digest: [u8; 32]) -> Outcome<NamedTempFile> {
        let whole = self.file.take().filter(|(_, hasher)| hasher.finalize() == digest);
        Ok(whole.ok_or("the file is empty, or arrived damaged")?.0)
    }
}
