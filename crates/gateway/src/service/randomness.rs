//! Where the ids and keys of requests with no idempotency key come from.

use std::sync::Mutex;
use std::time::Instant;

/// The operating system is asked for every draw. A generator in this process would be copied with a
/// virtual machine, and the two gateways would then give different clients the same ids.
pub(crate) struct Randomness {
    started: Instant,
    /// Gives the same bytes in every run instead, so that a simulation can be replayed.
    seeded: Option<Mutex<blake3::OutputReader>>,
}

impl Randomness {
    pub(crate) fn new(seed: Option<u64>) -> Self {
        let bytes = |seed: u64| blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
        Self { started: Instant::now(), seeded: seed.map(bytes).map(Mutex::new) }
    }

    pub(crate) fn draw<const BYTES: usize>(&self) -> [u8; BYTES] {
        let mut bytes = [0; BYTES];
        match &self.seeded {
            None => {
                getrandom::fill(&mut bytes).expect("the system has random bytes");
                self.mix_in_the_time(&mut bytes);
            }
            Some(source) => source.lock().expect("no holder panics").fill(&mut bytes),
        }
        bytes
    }

    /// A kernel that is not told that it has been copied repeats its original's bytes until it next
    /// reseeds. The two do not draw them in the same nanosecond.
    fn mix_in_the_time(&self, bytes: &mut [u8]) {
        let time = self.started.elapsed().as_nanos().to_le_bytes();
        blake3::Hasher::new().update(bytes).update(&time).finalize_xof().fill(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gateway_and_its_copy_draw_different_ids_although_their_kernels_give_the_same_bytes() {
        let randomness = Randomness::new(None);
        let ids = [[7; 16]; 2].map(|mut bytes| {
            std::thread::sleep(std::time::Duration::from_millis(1));
            randomness.mix_in_the_time(&mut bytes);
            bytes
        });
        assert_ne!(ids[0], ids[1]);
    }
}
