//! Where the ids and keys of requests with no idempotency key come from.

use std::sync::Mutex;

/// The operating system is asked for every draw. A generator in this process would be copied with a
/// virtual machine, and the two gateways would then give different clients the same ids.
pub(super) struct Randomness {
    /// Gives the same bytes in every run instead, so that a simulation can be replayed.
    seeded: Option<Mutex<blake3::OutputReader>>,
}

impl Randomness {
    pub(super) fn new(seed: Option<u64>) -> Self {
        let bytes = |seed: u64| blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        Self { seeded: seed.map(bytes).map(Mutex::new) }
    }

    pub(super) fn draw<const BYTES: usize>(&self) -> [u8; BYTES] {
        let mut bytes = [0; BYTES];
        match &self.seeded {
            None => getrandom::fill(&mut bytes).expect("the system has random bytes"),
            Some(source) => source.lock().expect("no holder panics").fill(&mut bytes),
        }
        bytes
    }
}
