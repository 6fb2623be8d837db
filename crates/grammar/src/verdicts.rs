//! The results of earlier trials. Applications send the same few schemas again and again.
//!
//! A result holds a caller's text, and outlives the chat that it came from. So it is kept encrypted, with a
//! key that only another request with the same schemas can supply.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};

use super::source::Refusal;
use super::specification::Specification;

/// The cache is emptied when it would hold more results or bytes than this.
const MOST_VERDICTS: usize = 4096;
const MOST_BYTES: usize = 16 << 20;

/// A grammar that has passed its trial, or the reason why there is none.
pub(super) type Verdict = Result<String, Refusal>;

#[derive(Default)]
pub(super) struct Verdicts(Mutex<Sealed>);

#[derive(Default)]
struct Sealed {
    by_name: BTreeMap<[u8; 32], Vec<u8>>,
    bytes: usize,
}

/// What finds and opens one verdict: the output of BLAKE3, which may be as long as is needed.
#[derive(Clone)]
pub(super) struct Key {
    name: [u8; 32],
    key_stream: blake3::OutputReader,
}

impl Key {
    /// It includes the cache scope, since a caller can tell from the time that its request takes whether a
    /// verdict was cached.
    pub(super) fn new(specification: &Specification, scope: u128) -> Self {
        let text = serde_json::to_vec(&(scope, specification)).expect("it holds no map");
        let mut key_stream = blake3::Hasher::new().update(&text).finalize_xof();
        let mut name = [0; 32];
        key_stream.fill(&mut name);
        Self { name, key_stream }
    }

    /// Encrypts or decrypts.
    fn apply(&self, bytes: &[u8]) -> Vec<u8> {
        let mut result = vec![0; bytes.len()];
        self.key_stream.clone().fill(&mut result);
        result.iter_mut().zip(bytes).for_each(|(result, byte)| *result ^= byte);
        result
    }
}

impl Verdicts {
    pub(super) fn get(&self, key: &Key) -> Option<Verdict> {
        let sealed = self.sealed().by_name.get(&key.name)?.clone();
        Some(serde_json::from_slice(&key.apply(&sealed)).expect("`insert` wrote it with this key"))
    }

    pub(super) fn insert(&self, key: &Key, verdict: &Verdict) {
        let bytes = key.apply(&serde_json::to_vec(verdict).expect("it holds no map"));
        let mut sealed = self.sealed();
        if sealed.by_name.len() == MOST_VERDICTS || sealed.bytes + bytes.len() > MOST_BYTES {
            *sealed = Sealed::default();
        }
        sealed.bytes += bytes.len();
        sealed.by_name.insert(key.name, bytes);
    }

    fn sealed(&self) -> MutexGuard<'_, Sealed> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use model::{Chat, ReplyFormat};

    use super::*;

    #[test]
    fn a_cached_grammar_cannot_be_read_without_its_schema() {
        let key = |schema: &str| {
            let chat = Chat { json_schema: Some(schema.into()), ..Chat::new(Vec::new()) };
            Key::new(&Specification::new(&chat, &ReplyFormat::default()), 1)
        };
        let verdicts = Verdicts::default();
        verdicts.insert(&key("a"), &Ok("Ann Onymous".into()));
        assert_eq!(verdicts.get(&key("a")).unwrap().unwrap(), "Ann Onymous");
        assert!(verdicts.get(&key("b")).is_none());
        let held = verdicts.sealed().by_name.pop_first().unwrap().1;
        assert!(!String::from_utf8_lossy(&held).contains("Onymous"));
    }
}
