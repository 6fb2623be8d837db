//! Keeps the pool spread over the anchors as their load is.

/// Streams come and go much faster than peers can move, so every anchor is treated as if it had
/// this many more than it has.
const STEADYING_STREAMS: f32 = 30.0;
/// No peer moves for a smaller difference than this.
const DEAD_BAND: f32 = 0.04;
/// An anchor with this many times the others' supply takes no more peers,
const CROWDED: f32 = 1.25;
/// unless that is a difference of only a few dozen.
const CROWD_POWER: f32 = 4_000.0;

/// An anchor's peers, and the demand for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Supply {
    /// The streams that it runs.
    pub streams: u32,
    /// The tokens that its peers together could add to a hundred passes.
    pub drafting_power: u32,
}

impl Supply {
    fn per_stream(self, change: f32) -> f32 {
        (self.drafting_power as f32 + change) / (self.streams as f32 + STEADYING_STREAMS)
    }

    /// If this anchor is far richer than `others` are on average, those at or below that average.
    pub fn far_poorer(self, others: &[Self]) -> Vec<usize> {
        let supplies = others.iter().map(|other| other.per_stream(0.0));
        let mean = supplies.clone().sum::<f32>() / others.len().max(1) as f32;
        let crowded = self.per_stream(-CROWD_POWER) > mean * CROWDED;
        let poor = |(_, theirs): &(usize, f32)| crowded && *theirs <= mean * (1.0 + DEAD_BAND);
        supplies.enumerate().filter(poor).map(|(index, _)| index).collect()
    }

    /// Which of `others` should have a peer of this anchor's, if any. A move never leaves the giver
    /// poorer than the taker, so no peer is sent back and forth.
    pub(crate) fn neediest(self, others: &[Self], peer_power: f32) -> Option<usize> {
        let supplies = others.iter().map(|other| other.per_stream(peer_power)).enumerate();
        let (index, theirs) = supplies.min_by(|a, b| a.1.total_cmp(&b.1))?;
        (self.per_stream(-peer_power) > theirs * (1.0 + DEAD_BAND)).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn supply(streams: u32, drafting_power: u32) -> Supply {
        Supply { streams, drafting_power }
    }

    #[test]
    fn a_peer_goes_to_the_anchor_with_least_for_each_stream() {
        let others = [supply(20, 9_000), supply(200, 20_000)];
        assert_eq!(supply(100, 20_000).neediest(&others, 200.0), Some(1));
    }

    #[test]
    fn no_peer_moves_for_one_stream_more_or_less() {
        assert_eq!(supply(3, 20_000).neediest(&[supply(4, 20_000)], 200.0), None);
    }

    #[test]
    fn an_only_peer_stays() {
        assert_eq!(supply(0, 200).neediest(&[supply(0, 0)], 200.0), None);
    }
}
