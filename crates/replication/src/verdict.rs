//! What a replica concludes from the others' digests of one checkpoint. No I/O.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// Another replica has computed the same state, so it may become a snapshot.
    Confirmed,
    /// As many replicas as make a majority of the voters have computed one other state.
    Outvoted,
    /// A voter has computed another state, and nothing says which is right.
    Disputed,
    Unknown,
}

/// The digests that one replica has heard of so far.
pub(crate) struct Tally<Digest> {
    own: Digest,
    voters: usize,
    others: Vec<Digest>,
    is_contradicted: bool,
}

impl<Digest: PartialEq> Tally<Digest> {
    pub(crate) fn new(own: Digest, voters: usize) -> Self {
        Self { own, voters, others: Vec::new(), is_contradicted: false }
    }

    /// Counts another replica's digest. A learner can settle a dispute, but cannot begin one.
    pub(crate) fn add(&mut self, digest: Digest, is_voter: bool) {
        self.is_contradicted |= is_voter && digest != self.own;
        self.others.push(digest);
    }

    pub(crate) fn verdict(&self) -> Verdict {
        let rivals = self.others.iter().filter(|digest| **digest != self.own);
        let (own, rival) = (self.agreeing(), rivals.map(|it| self.count(it)).max().unwrap_or(0));
        // A sole voter asks no one, so in that case this replica is its learner, and gives way.
        if 2 * rival > self.voters && (rival > own || self.voters == 1) {
            Verdict::Outvoted
        } else if own > rival.max(1) {
            Verdict::Confirmed
        } else if self.is_contradicted {
            Verdict::Disputed
        } else {
            Verdict::Unknown
        }
    }

    /// Whether one side has a majority, so that the remaining answers need not be waited for.
    pub(crate) fn is_settled(&self) -> bool {
        match self.verdict() {
            Verdict::Outvoted => true,
            Verdict::Confirmed => 2 * self.agreeing() > self.voters,
            Verdict::Disputed | Verdict::Unknown => false,
        }
    }

    fn agreeing(&self) -> usize {
        1 + self.count(&self.own)
    }

    fn count(&self, digest: &Digest) -> usize {
        self.others.iter().filter(|other| *other == digest).count()
    }
}
