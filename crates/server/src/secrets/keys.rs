//! How commands read and change the keys: in the secrets folder until a cluster has been founded, and
//! through its ledger from then on. In a service of several cells, that is the directory's ledger.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use link::Links;
use protocol::cells::Layout;
use protocol::keys::{KeyAction, KeyRefusal, check_name};
use protocol::{Address, Privacy};
use secrets::remote::{Extent, Reading};
use secrets::{Export, Folder, Grant, KeyLimits, Kind};
use tokio::time::{Instant, sleep};

use crate::maintenance::{LONGEST_SILENCE, known_anchors, links};
use crate::service::layout_held_by;

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(100);

/// The secrets folder at `path`, for whatever needs its keys.
pub(crate) fn open(path: &Path) -> Result<Folder> {
    Ok(Folder::at(path).inheriting(crate::upgrade::old_keys(path)?))
}

/// Where a change was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// In a folder from which no cluster has been founded.
    Folder,
    Ledger,
}

/// One cluster's keys.
pub(crate) struct Keys {
    path: PathBuf,
    folder: Folder,
    /// The anchors that the operator has named, if any.
    anchors: Vec<Address>,
}

impl Keys {
    pub(crate) fn at(secrets: &Path, anchors: Vec<Address>) -> Result<Self> {
        Ok(Self { path: secrets.into(), folder: open(secrets)?, anchors })
    }

    /// Makes a key or token, and returns its secret.
    pub(crate) async fn add(
        &self,
        name: &str,
        kind: Kind,
        limits: KeyLimits,
    ) -> Result<(String, Place)> {
        check_name(name).map_err(|rule| anyhow!(rule))?;
        let secret = self.folder.new_secret(kind)?;
        let place = self.change(KeyAction::Add(Grant::new(name, kind, limits, &secret))).await?;
        Ok((secret, place))
    }

    /// Returns once the change is durable.
    pub(crate) async fn change(&self, action: KeyAction) -> Result<Place> {
        if self.anchors.is_empty() {
            match self.folder.edit(&action) {
                Err(secrets::Error::Founded(_)) => {}
                edited => return Ok(edited.map(|()| Place::Folder)?),
            }
        }
        let deadline = Instant::now() + LONGEST_SILENCE;
        let advice = "nothing was changed, since only the ledger can change keys";
        let mut reading = self.read_ledger(deadline, Extent::LedgerId).await.context(advice)?;
        let mut request = reading.request_for(action);
        let doubt = "the change was not confirmed, and may yet be made; when the cluster serves, \
            `draftmesh secrets list` shows whether it was";
        loop {
            match reading.send(request.clone()).await {
                // The cluster has just become a cell.
                Ok(Err(KeyRefusal::AskDirectory)) if Instant::now() < deadline => {
                    sleep(BETWEEN_ATTEMPTS).await;
                    reading = self.read_ledger(deadline, Extent::LedgerId).await.context(advice)?;
                    request = reading.request_for(request.action);
                    continue;
                }
                // The directory gives this answer only once every cell has the earlier revocation.
                Ok(Err(KeyRefusal::NoSuchName))
                    if self.folder.layout().is_some()
                        && is_repeat(&request.action, &self.latest().await?.0) =>
                {
                    return Ok(Place::Ledger);
                }
                Ok(outcome) => return Ok(outcome.map(|()| Place::Ledger)?),
                Err(silence) if Instant::now() > deadline => return Err(silence).context(doubt),
                Err(_) => sleep(BETWEEN_ATTEMPTS).await,
            }
            reading = self.read_ledger(deadline, Extent::LedgerId).await.context(doubt)?;
        }
    }

    /// The ledger's export. If that cannot be had, the folder's, and the reason.
    pub(crate) async fn latest(&self) -> Result<(Export, Option<Error>)> {
        if self.anchors.is_empty() && !self.folder.is_founded()? {
            return Ok((self.folder.export()?, None));
        }
        match self.read_ledger(Instant::now() + LONGEST_SILENCE, Extent::AllKeys).await {
            Ok(reading) => Ok((reading.export, None)),
            Err(error) => Ok((self.folder.export_with_all_revocations()?, Some(error))),
        }
    }

    async fn read_ledger(&self, deadline: Instant, extent: Extent) -> Result<Reading> {
        let links = links(&self.path).context("run this on a server that has an anchor")?;
        let reading = patiently(deadline, async || self.try_to_read(&links, extent).await);
        reading.await.context("the ledger cannot be reached")
    }

    /// This reads the folder afresh, since an anchor that is just starting has yet to list itself there.
    async fn try_to_read(&self, links: &Links, extent: Extent) -> Result<Reading> {
        let anchors = known_anchors(&self.anchors, &self.path)?;
        let known = self.folder.membership().filter(|_| self.folder.anchors().len() > 1);
        let layout = layout_held_by(links, &self.anchors).await.or(self.folder.layout());
        let Some(Layout { directory, directory_nodes, next_cell, .. }) = layout else {
            return Ok(Reading::open(links, &anchors, known.as_ref(), extent).await?);
        };
        // A directory that knows of no cell would confirm a revocation that no cell hears of.
        let is_new = "the directory has yet to be given a cell; finish `draftmesh cells init` or `cells add`";
        ensure!(next_cell.0 > 0 && !directory_nodes.is_empty(), is_new);
        let known = known.filter(|known| known.ledger.cluster == directory.cluster);
        let reading = Reading::open(links, &directory_nodes, known.as_ref(), extent).await;
        let reading = reading.context("the directory has the keys")?;
        ensure!(reading.export.ledger.is_some_and(|it| it.cluster == directory.cluster), is_new);
        Ok(reading)
    }
}

/// Repeats `attempt` until it succeeds, or fails after the `deadline`.
pub(crate) async fn patiently<T>(
    deadline: Instant,
    mut attempt: impl AsyncFnMut() -> Result<T>,
) -> Result<T> {
    loop {
        match attempt().await {
            Err(_) if Instant::now() < deadline => sleep(BETWEEN_ATTEMPTS).await,
            outcome => return outcome,
        }
    }
}

/// Whether `action` revokes a key that `export` has as revoked already.
fn is_repeat(action: &KeyAction, export: &Export) -> bool {
    matches!(action, KeyAction::Revoke(name) if export.keys.iter().any(|grant| grant.name == *name))
}

/// One line that says what a key is, and what its limits are.
pub(crate) fn describe(Grant { name, kind, limits, .. }: &Grant) -> String {
    let conditions = [
        limits.trusted.then(|| "trusted".into()),
        (limits.privacy != Privacy::Open).then(|| format!("privacy {}", limits.privacy)),
        limits.terminals.map(|most| format!("{most} terminals")),
        limits.at_once.map(|most| format!("{most} at once")),
        limits.per_minute.map(|most| format!("{most} a minute")),
    ];
    let conditions: Vec<String> = conditions.into_iter().flatten().collect();
    // A name that today's rule would refuse is quoted, so that it can be told from others and typed.
    let name = check_name(name).map_or_else(|_| format!("{name:?}"), |()| name.clone());
    format!("{kind:13} {name:20} {}", conditions.join(", ")).trim_end().into()
}
