//! A folder's copy of the keys and the page's settings.
//!
//! Until a cluster is founded, commands edit it, and the founding then imports it. From then on it only
//! follows the ledger.

use std::fs;
use std::path::Path;

use protocol::keys::{KeyAction, check_name};

use super::key_file::Stored;
use super::{ANCHORS, CLUSTER, EXPORT, Folder, GATEWAY_EXPORT, MEMBERSHIP, PINS};
use crate::{Error, Export, Grant, KeyLimits, Kind, durable};

impl Folder {
    /// The export as an anchor or a command last wrote it.
    pub fn export(&self) -> Result<Export, Error> {
        Ok(self.stored()?.export)
    }

    /// The export, with any further revocations that this server's gateway has heard of.
    pub fn export_with_all_revocations(&self) -> Result<Export, Error> {
        let own = self.export()?;
        let ledger = own.ledger;
        Ok(Export { ledger, ..Export::combine([own, self.gateway_export().revocations()]) })
    }

    /// What `read` takes from the export, or `None` if its file is corrupt. The file stays as it is, so
    /// that no backup, founding or recovery takes keys that are unknown for none.
    pub fn unless_corrupt<T>(
        &self,
        read: impl FnOnce(&Self) -> Result<T, Error>,
    ) -> Result<Option<T>, Error> {
        let is_own = |path: &Path| matches!(durable::is_made_by_group(path), Ok(false));
        match read(self) {
            Err(Error::Damaged(path, reason)) if path == self.0.join(EXPORT) && is_own(&path) => {
                tracing::warn!(reason, "{} is corrupt, so its keys are unknown", path.display());
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// All that can be saved from a folder which is about to be replaced: the [surviving export](Self::surviving_export),
    /// or only the gateway's revocations if the export cannot be read.
    pub fn salvaged_export(&self) -> Export {
        self.surviving_export().unwrap_or_else(|_| self.gateway_export().revocations())
    }

    /// Whether a cluster has been founded from this folder or has used it, as far as the folder shows.
    pub fn is_founded(&self) -> Result<bool, Error> {
        let is_used = self.cluster()?.is_some() || self.0.join(GATEWAY_EXPORT).exists();
        Ok(is_used || self.stored()?.is_closed)
    }

    /// Whether the export comes from a backup, so that the ledger which imports it takes a lost one's place.
    pub fn is_restored(&self) -> Result<bool, Error> {
        Ok(self.stored()?.is_restored)
    }

    /// Makes a key or token for a cluster that has yet to be founded, and returns its secret. The
    /// secret cannot be shown again, since only its digest is kept.
    pub fn add(&self, name: &str, kind: Kind, limits: KeyLimits) -> Result<String, Error> {
        check_name(name).map_err(Error::BadName)?;
        let secret = self.new_secret(kind)?;
        self.edit(&KeyAction::Add(Grant::new(name, kind, limits, &secret))).map(|()| secret)
    }

    /// Changes the keys of a cluster that has yet to be founded.
    pub fn edit(&self, action: &KeyAction) -> Result<(), Error> {
        let _turn = self.lock()?;
        if self.is_founded()? {
            return Err(Error::Founded(self.0.clone()));
        }
        let mut stored = self.stored()?;
        stored.export.keys.apply(action)?;
        self.store(EXPORT, &stored)
    }

    /// Gives a founding what it is to import. Later changes must go through the ledger.
    pub fn close(&self) -> Result<Export, Error> {
        let _turn = self.lock()?;
        let stored = self.stored()?;
        if !stored.is_closed {
            self.store(EXPORT, &Stored { is_closed: true, ..stored })?;
        }
        self.export_with_all_revocations()
    }

    /// Records an export of the ledger. Several nodes may share a folder, so it does nothing if the
    /// folder has a change of that ledger which `export` lacks.
    pub fn set_export(&self, export: Export) -> Result<(), Error> {
        let _turn = self.lock()?;
        self.update_key_file(EXPORT, export, is_news)
    }

    /// Does the same for a gateway, in a file of its own. A change that the gateway had `before`, and has
    /// given up after a rollback, does not count. The caller holds the lock.
    pub(super) fn set_gateway_export(&self, before: &Export, export: Export) -> Result<(), Error> {
        self.update_key_file(GATEWAY_EXPORT, export, |export, present| {
            is_news(export, present) || before.covers(present) && export != present
        })
    }

    /// Forgets the cluster that has used this folder, and keeps `export` for a new founding to import.
    pub fn reopen(&self, export: Export) -> Result<(), Error> {
        self.reopen_with(&Stored::of(Export { ledger: None, ..export }))
    }

    pub(super) fn reopen_with(&self, stored: &Stored) -> Result<(), Error> {
        let _turn = self.lock()?;
        self.store(EXPORT, stored)?;
        for name in [GATEWAY_EXPORT, PINS, ANCHORS] {
            fs::remove_file(self.0.join(name)).ok();
        }
        self.forget_cluster();
        self.forget_layouts();
        Ok(())
    }

    /// Forgets which cluster has used this folder, so that its anchor can be a founder of another.
    pub fn forget_cluster(&self) {
        for name in [MEMBERSHIP, CLUSTER] {
            fs::remove_file(self.0.join(name)).ok();
        }
    }

    /// The text of this export, for a folder from which another cluster is to be founded.
    pub(super) fn reopened_export(&self) -> Result<String, Error> {
        let export = Export { ledger: None, ..self.export_with_all_revocations()? };
        Ok(Stored::of(export).text())
    }

    /// Takes the export of another folder, which is `text`. If no ledger has imported that yet, it may
    /// come from an old backup, so whatever this folder knows is kept for the founding too.
    pub(super) fn adopt_export(&self, text: &str) -> Result<(), Error> {
        let mut stored = self.parse(EXPORT, text)?;
        if let Some(overruled) = stored.overruled.take() {
            stored = overruled.adopt(stored.export, self.salvaged_export());
        } else if stored.export.ledger.is_none() {
            stored.export = Export::combine([stored.export, self.salvaged_export()]);
        }
        self.store(EXPORT, &stored)?;
        fs::remove_file(self.0.join(GATEWAY_EXPORT)).ok();
        Ok(())
    }

    pub(super) fn export_in(&self, text: &str) -> Result<Export, Error> {
        Ok(self.parse(EXPORT, text)?.export)
    }

    fn stored(&self) -> Result<Stored, Error> {
        if self.0.join(EXPORT).exists() {
            return self.parse(EXPORT, &self.read_own(EXPORT)?);
        }
        // This fails if the path is not that of a secrets folder.
        self.authority()?;
        Ok(Stored::of(self.1.as_deref().cloned().unwrap_or_default()))
    }

    /// Empty if the file is missing or damaged, since the gateway will write it again.
    pub(super) fn gateway_export(&self) -> Export {
        self.stored_in(GATEWAY_EXPORT).unwrap_or_default().export
    }

    /// What either file of keys holds.
    pub(super) fn stored_in(&self, name: &str) -> Result<Stored, Error> {
        if name == EXPORT { self.stored() } else { self.parse(name, &self.read(name)?) }
    }

    fn parse(&self, name: &str, text: &str) -> Result<Stored, Error> {
        Stored::parse(text).map_err(|reason| self.damaged(name, reason))
    }

    pub(super) fn store(&self, name: &str, stored: &Stored) -> Result<(), Error> {
        self.write(name, &stored.text())
    }
}

fn is_news(export: &Export, present: &Export) -> bool {
    export.ledger != present.ledger || export.covers(present) && !present.covers(export)
}
