//! How many replicas should vote, and how many of those may be on one site. No I/O.
//!
//! A quorum survives the loss of a site if that site has under half the votes. Where the usual number of
//! voters cannot be spread so, fewer may: three anchors on one site and one on each of two others get
//! three votes, and not five.

use std::collections::BTreeMap;

use protocol::Site;

/// The voters that a cluster should have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Spread {
    pub(crate) voters: usize,
    pub(crate) most_on_a_site: usize,
}

impl Spread {
    /// The best spread, given the site of each replica that could vote.
    pub(crate) fn among<'a>(sites: impl Iterator<Item = &'a Site>, has_witness: bool) -> Self {
        let mut sizes = BTreeMap::<_, usize>::new();
        sites.for_each(|site| *sizes.entry(site).or_default() += 1);
        let usual = usual_voters(sizes.values().sum(), has_witness);
        let can_be_filled = |spread: &Self| {
            let votes = sizes.values().map(|&size| size.min(spread.most_on_a_site));
            votes.sum::<usize>() >= spread.voters
        };
        let counts = (3..=usual).rev().filter(|voters| has_witness || voters % 2 == 1);
        let under_half = |voters| Self { voters, most_on_a_site: (voters - 1) / 2 };
        let surviving = counts.map(under_half).find(can_be_filled);
        surviving.unwrap_or(Self { voters: usual, most_on_a_site: usize::MAX })
    }
}

/// How many of `replicas` should vote. An even number survives no more failures than the odd number
/// below it, so it is used only where a witness asks for it. More than six would slow every commit.
fn usual_voters(replicas: usize, has_witness: bool) -> usize {
    let fewest = fewest_voters(has_witness);
    if replicas < fewest + 2 { replicas.min(fewest) } else { fewest + 2 }
}

/// How many voters it takes to keep a cluster's promises through one failure.
pub(crate) fn fewest_voters(has_witness: bool) -> usize {
    if has_witness { 4 } else { 3 }
}
