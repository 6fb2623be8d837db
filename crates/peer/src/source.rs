//! Remembers which of a service's models this terminal drafts for, so that it fetches no other's drafters.

use std::fs;
use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};

use protocol::Address;
use protocol::download::Source;

pub(crate) struct FollowedSource {
    /// What an anchor last said. A cluster on its own says nothing.
    latest: Mutex<Option<Source>>,
    /// Holds the model's name across restarts, if its folder exists.
    file: PathBuf,
}

impl FollowedSource {
    pub(crate) fn new(file: PathBuf) -> Self {
        Self { latest: Mutex::default(), file }
    }

    pub(crate) fn is_set(&self) -> bool {
        self.latest().is_some()
    }

    pub(crate) fn model(&self) -> Option<String> {
        self.latest().as_ref().map(|source| source.model.clone()).or_else(|| self.stored())
    }

    pub(crate) fn next_anchor(&self) -> Option<Address> {
        self.latest().as_ref()?.next.clone()
    }

    pub(crate) fn follow(&self, source: Option<Source>) {
        if let Some(Source { model, .. }) = &source
            && self.stored().as_ref() != Some(model)
        {
            fs::write(&self.file, model).ok();
        }
        *self.latest() = source;
    }

    fn stored(&self) -> Option<String> {
        fs::read_to_string(&self.file).ok()
    }

    fn latest(&self) -> MutexGuard<'_, Option<Source>> {
        self.latest.lock().expect("no holder panics")
    }
}
