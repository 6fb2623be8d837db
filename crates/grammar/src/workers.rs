//! A vocabulary's worker processes, with the trials and the queues that use them.

use std::sync::{Arc, OnceLock};

use sandbox::Pool;

use super::account_queue::AccountQueues;
use super::limits::{GrammarLimits, SETUP};
use super::service::{GrammarService, Spellings};
use super::trial::Trials;
use model::Vocabulary;

/// One vocabulary's worker processes, which start when they are first needed.
#[derive(Default)]
pub struct GrammarWorkers(OnceLock<Arc<Workers>>);

pub(super) struct Workers {
    pub(super) pool: Arc<Pool<GrammarService>>,
    pub(super) limits: GrammarLimits,
    pub(super) trials: Trials,
    pub(super) queues: AccountQueues,
}

impl GrammarWorkers {
    pub(super) fn started(&self, vocabulary: &dyn Vocabulary) -> &Arc<Workers> {
        self.0.get_or_init(|| {
            let limits = GrammarLimits::new(vocabulary.vocabulary_size());
            let pool = Arc::new(Pool::new(Spellings::of(vocabulary), SETUP, limits.total_bytes()));
            let trials = Trials::new(pool.clone(), limits);
            Arc::new(Workers { pool, limits, trials, queues: Default::default() })
        })
    }
}
