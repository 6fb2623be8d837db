//! Which files each embedding model's name means.
//!
//! Applications store vectors, and nothing in a vector shows which model made it. So a name means for
//! good the files with which a gateway first served it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Only an operator's settings bring new names, so this is never reached in ordinary use.
const MAX_NAMES: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EmbeddingModels(BTreeMap<String, [u8; 32]>);

impl EmbeddingModels {
    pub(crate) fn digest(&self, name: &str) -> Option<[u8; 32]> {
        self.0.get(name).copied()
    }

    pub(crate) fn all(&self) -> &BTreeMap<String, [u8; 32]> {
        &self.0
    }

    pub(super) fn record(&mut self, name: String, digest: [u8; 32]) {
        if self.0.len() < MAX_NAMES {
            self.0.entry(name).or_insert(digest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_keeps_its_first_digest() {
        let mut models = EmbeddingModels::default();
        for (name, digest) in [("mini", 1), ("maxi", 2), ("mini", 3)] {
            models.record(name.into(), [digest; 32]);
        }
        let digests = ["mini", "maxi", "other"].map(|name| models.digest(name));
        assert_eq!(digests, [Some([1; 32]), Some([2; 32]), None]);
    }
}
