//! Which replicas should vote, given their sites. No I/O.
//!
//! A quorum survives the loss of a site if that site has under half the votes. Where the usual number of
//! voters cannot be spread so, fewer may: three anchors on one site and one on each of two others get
//! three votes, and not five.
//!
//! While only two of three or more sites are up, those two get the same number of votes. The loss of
//! either then stops the service, but it loses nothing, because every commit has reached both.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{AnchorId, Site};

/// What the choice of voters depends on, of all the members of a cluster, whether they are up or down.
#[derive(Clone, Copy)]
pub(crate) struct Spread {
    has_three_sites: bool,
    has_witness: bool,
}

/// A replica that could vote. Those of lower rank are chosen first.
pub(crate) struct Candidate<'a, Rank> {
    pub(crate) id: AnchorId,
    pub(crate) site: &'a Site,
    pub(crate) rank: Rank,
}

#[derive(Clone, Copy)]
struct Limits {
    voters: usize,
    most_on_a_site: usize,
}

impl Spread {
    /// `sites` has the site of every member.
    pub(crate) fn new<'a>(sites: impl Iterator<Item = &'a Site>, has_witness: bool) -> Self {
        Self { has_three_sites: BTreeSet::from_iter(sites).len() >= 3, has_witness }
    }

    /// The candidates that should vote. Among those of equal rank, one whose site has the fewest votes
    /// so far is chosen, and then the one that is listed first.
    pub(crate) fn choose<Rank: Ord + Copy>(
        self,
        mut candidates: Vec<Candidate<Rank>>,
    ) -> BTreeSet<AnchorId> {
        let limits = self.limits(&count(candidates.iter().map(|it| it.site)));
        let (mut voters, mut votes) = (BTreeSet::new(), BTreeMap::new());
        while voters.len() < limits.voters {
            let on = |site| votes.get(site).copied().unwrap_or(0);
            candidates.retain(|it| !voters.contains(&it.id) && on(it.site) < limits.most_on_a_site);
            let next = candidates.iter().min_by_key(|it| (it.rank, on(it.site)));
            let next = next.expect("the limits fit the candidates");
            voters.insert(next.id);
            *votes.entry(next.site).or_default() += 1;
        }
        voters
    }

    /// Whether the voters may change from those on the sites `before` to those on the sites `after`.
    /// No change may give one site a majority. A site can have one already, after a forced recovery or
    /// when the third site is new, and it may take several changes to end that.
    pub(crate) fn allows<'a>(
        self,
        before: impl Iterator<Item = &'a Site>,
        after: impl Iterator<Item = &'a Site>,
    ) -> bool {
        let has_majority =
            |votes: Vec<usize>| votes.iter().any(|it| 2 * it > votes.iter().sum::<usize>());
        !self.has_three_sites || has_majority(count(before)) || !has_majority(count(after))
    }

    /// Whether [`Self::allows`] would let none of these voters' sites have another vote.
    pub(crate) fn is_tied<'a>(self, voters: impl Iterator<Item = &'a Site>) -> bool {
        self.has_three_sites && matches!(count(voters)[..], [first, second] if first == second)
    }

    /// `sizes` has the number of candidates on each site.
    fn limits(self, sizes: &[usize]) -> Limits {
        let usual = usual_voters(sizes.iter().sum(), self.has_witness);
        let can_be_filled = |limits: &Limits| {
            let votes = sizes.iter().map(|&size| size.min(limits.most_on_a_site));
            limits.voters <= usual.min(votes.sum())
        };
        // A witness helps only an even number of voters.
        let counts: &[usize] = if self.has_witness { &[6, 4, 5, 3] } else { &[5, 3] };
        let under_half = |&voters: &usize| Limits { voters, most_on_a_site: (voters - 1) / 2 };
        counts.iter().map(under_half).find(can_be_filled).unwrap_or(match *sizes {
            [first, second] if self.has_three_sites => {
                let half = first.min(second).min(usual.max(4) / 2);
                Limits { voters: 2 * half, most_on_a_site: half }
            }
            _ => Limits { voters: usual, most_on_a_site: usize::MAX },
        })
    }
}

/// How many times each site occurs.
fn count<'a>(sites: impl Iterator<Item = &'a Site>) -> Vec<usize> {
    let mut counts = BTreeMap::<_, usize>::new();
    sites.for_each(|site| *counts.entry(site).or_default() += 1);
    counts.into_values().collect()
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

/// Whether any two quorums of this many voters share two, although a quorum is not all of them.
pub(crate) fn can_be_locked(voters: usize) -> bool {
    voters > 2 && voters.is_multiple_of(2)
}

/// Whether members on these `sites`, one of them a witness, are enough for four votes, and yet get an
/// odd number so that no site has half. A voter that restarts must then hear from all the others.
pub fn sites_defeat_witness(sites: &[Site]) -> bool {
    let limits = Spread::new(sites.iter(), true).limits(&count(sites.iter()));
    sites.len() >= fewest_voters(true) && !can_be_locked(limits.voters)
}
