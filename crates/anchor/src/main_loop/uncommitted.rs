//! Holds back the credit for peers' tokens until the ledger has accepted them. A pass that is never committed is
//! made again by the stream's next owner, and its tokens would otherwise count twice.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use protocol::{Append, Epoch, Position, StreamId};
use speculation::PeerId;

/// An append that was on its way when its stream was taken away has been applied or refused within this time.
const LAST_APPEND_TIME: Duration = Duration::from_secs(30);

/// The peers' tokens that this anchor has verified, and that are not known to be committed. The ledger's
/// backlog bounds them, since no pass is planned while that is full.
#[derive(Default)]
pub(super) struct Uncommitted(BTreeMap<(StreamId, Epoch), Passes>);

#[derive(Default)]
struct Passes {
    /// Where each pass ended in the reply, and who supplied its tokens.
    suppliers: VecDeque<(Position, Vec<PeerId>)>,
    /// When this anchor stopped running that epoch of the stream.
    released: Option<Instant>,
}

impl Uncommitted {
    /// Notes the `suppliers` of each of a pass's `appends`.
    pub(super) fn add(&mut self, appends: &[Append], suppliers: Vec<Vec<PeerId>>) {
        for (append, peers) in appends.iter().zip(suppliers).filter(|it| !it.1.is_empty()) {
            let passes = self.0.entry((append.stream, append.epoch)).or_default();
            passes.suppliers.push_back((append.from + append.tokens.len(), peers));
        }
    }

    /// Notes that this anchor's run of `stream`, if it had one, is over.
    pub(super) fn release(&mut self, stream: StreamId, now: Instant) {
        for (_, passes) in self.0.range_mut((stream, Epoch(0))..=(stream, Epoch(u32::MAX))) {
            passes.released.get_or_insert(now);
        }
    }

    /// Returns the supplier of each token that is now `committed`, and forgets those that never will be.
    pub(super) fn settle(
        &mut self,
        committed: &BTreeMap<(StreamId, Epoch), Position>,
        now: Instant,
    ) -> Vec<PeerId> {
        let mut credited = Vec::new();
        self.0.retain(|run, Passes { suppliers, released }| {
            let count =
                committed.get(run).map_or(0, |end| suppliers.partition_point(|it| it.0 <= *end));
            credited.extend(suppliers.drain(..count).flat_map(|(_, peers)| peers));
            !suppliers.is_empty() && released.is_none_or(|at| now - at < LAST_APPEND_TIME)
        });
        credited
    }

    /// Whether any belong to a stream that still runs here.
    pub(super) fn are_expected(&self) -> bool {
        self.0.values().any(|passes| passes.released.is_none())
    }
}

#[cfg(test)]
mod tests {
    use model::Token;

    use super::*;

    const STREAM: StreamId = StreamId(1);

    /// Notes a pass in which `peer` supplied the first of two tokens.
    fn verify(uncommitted: &mut Uncommitted, epoch: u32, from: u32, peer: u64) {
        let (epoch, from, tokens) = (Epoch(epoch), Position(from), vec![Token(7); 2]);
        let (logprobs, drafted_by, finish, cached_tokens) = Default::default();
        let append = Append {
            stream: STREAM,
            epoch,
            from,
            tokens,
            logprobs,
            drafted_by,
            finish,
            cached_tokens,
        };
        uncommitted.add(&[append], vec![vec![PeerId(peer)]]);
    }

    #[test]
    fn a_pass_counts_once_it_is_committed_and_never_if_a_later_epoch_makes_it_again() {
        let (mut uncommitted, now) = (Uncommitted::default(), Instant::now());
        let up_to = |epoch, end| [((STREAM, Epoch(epoch)), Position(end))].into();
        (0..3).for_each(|pass| verify(&mut uncommitted, 0, 2 * pass, pass.into()));
        assert_eq!(uncommitted.settle(&up_to(0, 2), now), [PeerId(0)]);
        assert_eq!(uncommitted.settle(&up_to(0, 2), now), []);

        uncommitted.release(STREAM, now);
        assert!(!uncommitted.are_expected());
        assert_eq!(uncommitted.settle(&up_to(0, 4), now), [PeerId(1)]);
        verify(&mut uncommitted, 2, 4, 9);
        assert_eq!(uncommitted.settle(&up_to(2, 6), now + LAST_APPEND_TIME), [PeerId(9)]);
        assert!(uncommitted.0.is_empty());
    }
}
