//! What operators keep from peers, in a form that all the ledgers of a service can merge.
//!
//! Any of those ledgers may go back to an old copy, so the latest word of a cluster need not be its operator's
//! latest. Each setting therefore has a revision, which only an operator's edit of that setting raises.
//! The higher revision wins, and within one revision the stricter value does.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{AccessChoice, PeerAccess, Privacy};
use crate::ClusterId;
use crate::download::SharedWeights;

/// One cluster's [`AccessChoice`], with the revision of each setting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RevisedChoice {
    privacy: (u64, Privacy),
    weights: (u64, SharedWeights),
}

/// The choices of a service's cells, including those that have left.
pub type CellChoices = BTreeMap<ClusterId, RevisedChoice>;

impl RevisedChoice {
    /// The values that restrict peers.
    pub fn choice(self) -> AccessChoice {
        AccessChoice {
            privacy: Some(self.privacy.1).filter(|&it| it != Privacy::Open),
            weights: Some(self.weights.1).filter(|&it| it != SharedWeights::All),
        }
    }

    /// What is in force, given two records of one cluster.
    pub fn merged(self, other: Self) -> Self {
        Self { privacy: self.privacy.max(other.privacy), weights: self.weights.max(other.weights) }
    }

    /// The same revisions, with other values.
    pub fn with(self, choice: AccessChoice) -> Self {
        let PeerAccess { privacy, weights, .. } = choice.into();
        Self { privacy: (self.privacy.0, privacy), weights: (self.weights.0, weights) }
    }

    /// What is left of this once an operator has changed an anchor's settings from `before` to `after`.
    pub fn after_edit(mut self, before: AccessChoice, after: AccessChoice) -> Self {
        self.privacy.0 += u64::from(before.privacy != after.privacy);
        self.weights.0 += u64::from(before.weights != after.weights);
        self.with(self.choice().after_edit(before, after))
    }
}

impl Default for RevisedChoice {
    fn default() -> Self {
        Self { privacy: (0, Privacy::Open), weights: (0, SharedWeights::All) }
    }
}
