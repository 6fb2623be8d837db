//! How one account's places are divided among the cells.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use protocol::cells::leases::{LeaseAnswer, Shortage};
use protocol::{CellId, StreamId};

/// A cell's weight when spare places are shared out, if it uses none. Each that it uses adds `High`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Preference {
    /// It is not serving, and gets none.
    None = 0,
    Low = 1,
    High = 4,
}

/// A cell that is answering.
pub(super) struct Share {
    pub(super) cell: CellId,
    pub(super) preference: Preference,
    pub(super) allowed: u32,
    /// The places that it uses, and then also those that it has been promised.
    pub(super) needed: u32,
}

#[derive(Default)]
pub(super) struct Division {
    limit: u64,
    in_use: u64,
    promised: u64,
    /// The places of the cells that do not answer.
    unreachable: u64,
    shares: Vec<Share>,
    relieved: BTreeSet<(CellId, StreamId)>,
}

impl Share {
    fn weight(&self) -> u64 {
        match self.preference {
            Preference::None => 0,
            base => base as u64 + Preference::High as u64 * u64::from(self.needed),
        }
    }
}

impl Division {
    pub(super) fn new(limit: u32) -> Self {
        Self { limit: limit.into(), ..Self::default() }
    }

    /// Of cells with equal weights, those that are added first get the odd places.
    pub(super) fn add(&mut self, share: Share) {
        self.in_use += u64::from(share.needed);
        self.shares.push(share);
    }

    pub(super) fn add_unreachable(&mut self, places: u32) {
        self.unreachable += u64::from(places);
    }

    /// Promises a cell the places that it lacks, if they are free.
    pub(super) fn relieve(&mut self, shortage: &Shortage) -> LeaseAnswer {
        let wanted = self.in_use + u64::from(shortage.places);
        if wanted > self.limit {
            return LeaseAnswer::AtLimit;
        }
        // A cell that asks is alive, and will soon be answering again.
        let Some(share) = self.shares.iter_mut().find(|it| it.cell == shortage.cell) else {
            return LeaseAnswer::TryAgain;
        };
        if wanted + self.unreachable > self.limit {
            return LeaseAnswer::Unavailable;
        }
        let request = shortage.stream.map(|stream| (shortage.cell, stream));
        if request.is_some_and(|it| self.relieved.contains(&it)) {
            return LeaseAnswer::TryAgain;
        }
        if wanted + self.promised > self.limit {
            return LeaseAnswer::Contested;
        }
        if wanted + self.unreachable + self.promised <= self.limit {
            self.relieved.extend(request);
            share.needed += shortage.places;
            self.promised += u64::from(shortage.places);
        }
        LeaseAnswer::TryAgain
    }

    /// How many places each cell that is answering should be allowed.
    pub(super) fn goals(mut self) -> Vec<(CellId, u32)> {
        self.shares.sort_by_key(|share| Reverse(share.weight()));
        let reachable = self.limit.saturating_sub(self.unreachable) as u32;
        let mut spare = reachable;
        // More than the limit can be in use, if a cell's recovery has brought streams back.
        for share in &mut self.shares {
            share.needed = share.needed.min(spare);
            spare -= share.needed;
        }
        let fair = self.share_out(spare);
        let is_kept = self.is_good_enough(reachable, &fair);
        let goal = |(it, fair): (&Share, u32)| {
            (it.cell, if is_kept { it.allowed } else { it.needed + fair })
        };
        self.shares.iter().zip(fair).map(goal).collect()
    }

    fn share_out(&self, spare: u32) -> Vec<u32> {
        let total = self.shares.iter().map(Share::weight).sum::<u64>().max(1);
        let part =
            |it: &Share| (u128::from(spare) * u128::from(it.weight()) / u128::from(total)) as u32;
        let odd = (spare - self.shares.iter().map(part).sum::<u32>()) as usize;
        let with_odd = |(index, it)| part(it) + u32::from(index < odd && Share::weight(it) > 0);
        self.shares.iter().enumerate().map(with_odd).collect()
    }

    /// Each change costs commits, so places stay where they are unless one cell has less than half of its
    /// `fair` share of the spare ones. A cell's last spare place is taken only for a request that waits.
    fn is_good_enough(&self, reachable: u32, fair: &[u32]) -> bool {
        let fits =
            |it: &Share| it.allowed == it.needed || (it.allowed > it.needed && it.weight() > 0);
        let spares = || self.shares.iter().map(|it| it.allowed - it.needed).zip(fair);
        self.shares.iter().all(fits)
            && self.shares.iter().map(|it| u64::from(it.allowed)).sum::<u64>()
                == u64::from(reachable)
            && (spares().all(|(spare, &fair)| spare >= fair.div_ceil(2))
                || spares().all(|(spare, &fair)| spare <= fair.max(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::LeaseAnswer::{AtLimit, Contested, TryAgain, Unavailable};
    use super::Preference::{High, Low};
    use super::*;

    /// Each cell is given as its preference, and the places that it is allowed and uses.
    fn division(limit: u32, cells: &[(Preference, u32, u32)]) -> Division {
        let mut division = Division::new(limit);
        for (cell, &(preference, allowed, needed)) in (0..).map(CellId).zip(cells) {
            division.add(Share { cell, preference, allowed, needed });
        }
        division
    }

    fn goals(division: Division) -> Vec<u32> {
        BTreeSet::from_iter(division.goals()).into_iter().map(|(_, goal)| goal).collect()
    }

    fn short(cell: u16, stream: u128) -> Shortage {
        Shortage {
            cell: CellId(cell),
            account: Default::default(),
            places: 1,
            stream: Some(StreamId(stream)),
        }
    }

    #[test]
    fn a_small_limit_goes_to_the_preferred_cells_and_a_large_one_to_all_that_serve() {
        let cells = [(High, 0, 0), (High, 0, 0), (Low, 0, 0), (Preference::None, 0, 0)];
        assert_eq!(goals(division(1, &cells)), [1, 0, 0, 0]);
        assert_eq!(goals(division(4, &cells)), [2, 2, 0, 0]);
        assert_eq!(goals(division(900, &cells)), [400, 400, 100, 0]);
        assert_eq!(goals(division(u32::MAX, &cells)).iter().sum::<u32>(), u32::MAX);
    }

    #[test]
    fn places_follow_use_before_they_run_out_but_not_at_every_change() {
        assert_eq!(goals(division(100, &[(High, 50, 12), (High, 50, 8)])), [50, 50]);
        assert_eq!(goals(division(100, &[(High, 50, 39), (High, 50, 9)])), [81, 19]);
        assert_eq!(goals(division(1, &[(High, 0, 0), (High, 1, 0)])), [0, 1]);
        assert_eq!(goals(division(2, &[(High, 0, 0), (High, 2, 0)])), [1, 1]);
    }

    #[test]
    fn a_draining_cell_keeps_only_what_it_uses_and_excess_use_is_not_renewed() {
        assert_eq!(goals(division(10, &[(High, 5, 0), (Preference::None, 5, 2)])), [8, 2]);
        assert_eq!(goals(division(3, &[(High, 3, 3), (High, 0, 2)])), [3, 0]);
    }

    #[test]
    fn only_places_that_are_known_to_be_in_use_put_an_account_at_its_limit() {
        assert_eq!(division(1, &[(High, 1, 1), (High, 0, 0)]).relieve(&short(1, 1)), AtLimit);
        let mut cut_off = division(1, &[(High, 0, 0)]);
        cut_off.add_unreachable(1);
        assert_eq!(cut_off.relieve(&short(0, 1)), Unavailable);
        assert_eq!(goals(cut_off), [0]);
    }

    #[test]
    fn the_first_requests_get_the_free_places_and_a_hedged_one_counts_once() {
        let mut contested = division(2, &[(High, 2, 0), (Low, 0, 0), (Low, 0, 0), (Low, 0, 0)]);
        let shortages = [short(1, 1), short(1, 1), short(2, 2), short(3, 3)];
        assert_eq!(
            shortages.map(|it| contested.relieve(&it)),
            [TryAgain, TryAgain, TryAgain, Contested]
        );
        assert_eq!(goals(contested), [0, 1, 1, 0]);
    }
}
