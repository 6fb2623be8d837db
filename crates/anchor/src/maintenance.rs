//! Serves `draftmesh doctor`, `secrets rotate` and `draft-model`.

use std::error::Error;
use std::io::Write;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use ledger::Ledger;
use link::Link;
use model::Fingerprint;
use protocol::AnchorId;
use protocol::maintenance::{Inspection, Reply, Request};
use secrets::Folder;
use tempfile::NamedTempFile;
use tokio::task::spawn_blocking;

use crate::peers::DraftModelFile;

pub(crate) struct Maintenance {
    pub id: AnchorId,
    pub ledger: Ledger,
    pub model: Fingerprint,
    pub vocabulary: Fingerprint,
    pub secrets: Option<Folder>,
    pub draft_model: Option<Arc<DraftModelFile>>,
}

/// A draft model on its way in. Dropping this deletes it.
type Upload = Option<(NamedTempFile, blake3::Hasher)>;

impl Maintenance {
    /// Answers each request, until the link ends.
    pub(crate) async fn serve(self: Arc<Self>, link: Link) {
        let (mut replies, mut requests) = link.split::<Reply, Request>();
        let mut upload = None;
        while let Ok(request) = requests.recv().await {
            let reply = if let Request::Inspect = request {
                Ok(Some(self.inspect().await))
            } else {
                let this = self.clone();
                let writing = spawn_blocking(move || {
                    (this.write(request, &mut upload).map_err(|error| error.to_string()), upload)
                });
                let written;
                (written, upload) = writing.await.expect("writing a file does not panic");
                written.map(|()| None)
            };
            if replies.send(&reply).await.is_err() {
                return;
            }
        }
    }

    async fn inspect(&self) -> Inspection {
        let draft_model = match &self.draft_model {
            Some(file) => file.current().await.ok().flatten().map(|(offer, _)| offer),
            None => None,
        };
        let listings = self.ledger.listings().borrow().clone();
        let own = self.ledger.members().into_iter().find(|member| member.id == self.id);
        let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        Inspection {
            id: self.id,
            clock_ms: clock.as_millis() as u64,
            serving: *self.ledger.serving().borrow(),
            anchors: listings.into_iter().map(|(id, listing)| (id, listing.address)).collect(),
            peer_address: own.map(|member| member.peer_address),
            model: self.model,
            vocabulary: self.vocabulary,
            draft_model,
        }
    }

    fn write(&self, request: Request, upload: &mut Upload) -> Result<(), Box<dyn Error>> {
        let secrets = || self.secrets.as_ref().ok_or("it has no secrets folder");
        let path =
            || self.draft_model.as_ref().map(|it| it.path()).ok_or("it has no --draft-model");
        match request {
            Request::Inspect | Request::Discard(_) => {}
            Request::RecordCluster(cluster) => secrets()?.set_cluster(cluster)?,
            Request::InstallCertificates { anchor, gateway } => {
                secrets()?.install(&anchor, &gateway)?
            }
            Request::DraftModelPart(bytes) => {
                let (file, hasher) = match upload {
                    Some(begun) => begun,
                    None => {
                        let file = NamedTempFile::new_in(path()?.with_file_name("."))?;
                        upload.insert((file, blake3::Hasher::new()))
                    }
                };
                file.write_all(&bytes)?;
                // A little at a time, since one long sync would hold up the ledger's.
                file.as_file().sync_data()?;
                hasher.update(&bytes);
            }
            Request::InstallDraftModel(digest) => {
                let whole = upload.take().filter(|(_, hasher)| hasher.finalize() == digest);
                whole.ok_or("the draft model arrived damaged")?.0.persist(path()?)?;
                tracing::info!("now offering a new draft model");
            }
        }
        Ok(())
    }
}
