//! The worker processes that try new grammars, and a cache of what they found.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use sandbox::{Pool, Stopped};

use super::limits::{GrammarLimits, SETUP};
use super::service::{GrammarService, Spellings, Unsupported};

/// What a worker answered, or why it was stopped.
pub(super) type Verdict = Result<Option<Unsupported>, Stopped>;

/// Trials have workers of their own, so that stopping one disturbs no running reply.
pub(super) struct Trials {
    pub(super) workers: Pool<GrammarService>,
    pub(super) limits: GrammarLimits,
    /// The results of earlier trials, by the digest of the grammar.
    verdicts: Mutex<BTreeMap<[u8; 32], Verdict>>,
}

impl Trials {
    pub(super) fn new(spellings: Arc<Spellings>, limits: GrammarLimits) -> Self {
        Self { workers: Pool::new(spellings, SETUP), limits, verdicts: Mutex::default() }
    }

    pub(super) fn verdicts(&self) -> MutexGuard<'_, BTreeMap<[u8; 32], Verdict>> {
        self.verdicts.lock().expect("no holder panics")
    }
}
