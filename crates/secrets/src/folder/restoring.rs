//! What a folder holds between a restore and the founding that imports it.
//!
//! Its export has the operator's answers in force, so that no founding can miss them. But an answer binds only the
//! restore for which it was given, so the folder also keeps what they overrule, for a restore that is run again.

use link::Identity;
use protocol::page::Page;
use serde::{Deserialize, Serialize};

use super::key_file::Stored;
use super::{AUTHORITY, EXPORT, Folder, certificate_file};
use crate::{Error, Export, Grant, Grants, Role, is_later};

/// What a founding is to import, by an operator's answers to a restore.
#[derive(Clone)]
pub struct Restored {
    /// The keys and the page, with those answers in force.
    pub export: Export,
    overruled: Overruled,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Overruled {
    /// The keys that only the answers have revoked, as they were before.
    keys: Vec<Grant>,
    /// The page that this folder had before any restore.
    page: Page,
}

impl Restored {
    /// `export` before any answer, for a folder whose own page is `surviving`.
    pub fn new(export: Export, surviving: Page) -> Self {
        Self { export, overruled: Overruled { keys: Vec::new(), page: surviving } }
    }

    /// Lets an operator's `answer` revoke keys.
    pub fn answer<T>(&mut self, answer: impl FnOnce(&mut Grants) -> T) -> T {
        let (before, keys) = (self.export.keys.in_force(), &mut self.export.keys);
        let outcome = answer(keys);
        self.overruled.keys.extend(before.into_iter().filter(|it| keys.covers(&it.revoked())));
        outcome
    }

    fn stored(self) -> Stored {
        let export = Export { ledger: None, ..self.export };
        Stored { is_restored: true, overruled: Some(self.overruled), ..Stored::of(export) }
    }
}

impl Overruled {
    /// Another server's restored `export`, for a folder in which `surviving` is left. The page stays this folder's
    /// own, since the restore reads it here, and then gives the founding a later revision of the one that it keeps.
    pub(super) fn adopt(mut self, export: Export, surviving: Export) -> Stored {
        self.keys.retain(|it| !surviving.keys.covers(&it.revoked()));
        self.page = surviving.page.clone();
        let export = Export { page: self.page.clone(), ..Export::combine([export, surviving]) };
        Restored { export, overruled: self }.stored()
    }
}

impl Folder {
    /// The [export with all revocations](Self::export_with_all_revocations), without the answers to a restore
    /// that has founded nothing.
    pub fn surviving_export(&self) -> Result<Export, Error> {
        let Stored { mut export, overruled, .. } = self.stored_in(EXPORT)?;
        if let Some(Overruled { keys, page }) = overruled {
            let answered = Grants::from(Vec::from_iter(keys.iter().map(Grant::revoked)));
            let others = export.keys.not_in(&answered);
            export = Export { page, ..Export::of(others.into_iter().chain(keys)) };
        }
        export.absorb(self.gateway_export().revocations());
        Ok(export)
    }

    /// Makes this a folder from which a cluster has yet to be founded, with these certificates.
    /// A folder that exists keeps its own certificates if they are the later ones.
    pub fn restore(
        &self,
        authority: &str,
        anchor: &str,
        gateway: &str,
        restored: Restored,
    ) -> Result<(), Error> {
        self.make()?;
        self.reopen_with(&restored.stored())?;
        let offered = Identity::new(authority, anchor).and_then(|it| it.verify(anchor));
        let offered = offered.map_err(|reason| Error::Refused(reason.to_string()))?;
        if !self.exists() || !is_later(self.generation()?, offered) {
            self.write(certificate_file(Role::Anchor), anchor)?;
            self.write(certificate_file(Role::Gateway), gateway)?;
            self.write(AUTHORITY, authority)?;
        }
        Ok(())
    }

    /// Replaces what a founding will import. This is for the restore that is about to order it.
    pub fn set_for_founding(&self, restored: Restored) -> Result<(), Error> {
        let _turn = self.lock()?;
        let Stored { export, is_closed, .. } = self.stored_in(EXPORT)?;
        if export.ledger.is_some() {
            return Err(Error::Founded(self.0.clone()));
        }
        self.store(EXPORT, &Stored { is_closed, ..restored.stored() })
    }
}
