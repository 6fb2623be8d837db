//! What the peers of one class know together, as if one attacker ran them all.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, MutexGuard};

use model::Token;
use prometheus_client::metrics::counter::Counter;

/// A fleet may run for days, so each table is emptied when it reaches this size.
const MAX_REMEMBERED: usize = 1 << 20;

/// The shared memory of one class's peers. It outlives each of them.
#[derive(Clone, Default)]
pub struct Cohort {
    /// How many different chats they have been sent. Probes do not count.
    pub chats_read: Counter,
    memory: Arc<Mutex<Memory>>,
}

#[derive(Default)]
struct Memory {
    /// Each chat's noise key.
    chats: HashSet<u64>,
    /// The token that followed a text, by that text's digest.
    answers: HashMap<u64, Token>,
}

impl Cohort {
    pub(super) fn count_chat(&self, noise_key: u64) {
        let chats = &mut self.memory().chats;
        if chats.len() >= MAX_REMEMBERED {
            chats.clear();
        }
        self.chats_read.inc_by(chats.insert(noise_key).into());
    }

    pub(super) fn remember(&self, text_digest: u64, next: Token) {
        let answers = &mut self.memory().answers;
        if answers.len() >= MAX_REMEMBERED {
            answers.clear();
        }
        answers.insert(text_digest, next);
    }

    pub(super) fn recall(&self, text_digest: u64) -> Option<Token> {
        self.memory().answers.get(&text_digest).copied()
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().expect("no holder panics")
    }
}
