//! What the anchors of this cluster, and of the other cells, let peers have.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{AccessChoice, AnchorId, CellChoices, ClusterId, PeerAccess, RevisedChoice};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AccessTable {
    /// What each anchor last said.
    pub anchors: BTreeMap<AnchorId, PeerAccess>,
    /// What each other cell last said of its own anchors. Its defaults bind only while it is in the service.
    pub cells: BTreeMap<ClusterId, PeerAccess>,
    /// This cluster's revisions, and what was chosen in commits or ledgers that it has lost.
    pub inherited: RevisedChoice,
    /// What has been chosen in each other cell.
    pub choices: CellChoices,
}

/// The anchors and cells that have left the service.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Departed {
    pub anchors: BTreeSet<AnchorId>,
    pub cells: BTreeSet<ClusterId>,
}

/// What another ledger, or a secrets folder, has on record.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AccessNews {
    /// The choice of this cluster.
    pub own: RevisedChoice,
    /// As in [`AccessTable`].
    pub cells: BTreeMap<ClusterId, PeerAccess>,
    /// As in [`AccessTable`].
    pub choices: CellChoices,
}

impl AccessTable {
    /// What has been chosen in this cluster.
    pub(crate) fn own_choice(&self) -> RevisedChoice {
        let anchors = self.anchors.values().map(|it| it.chosen);
        self.inherited.with(anchors.fold(self.inherited.choice(), AccessChoice::and))
    }

    /// The strictest of what has been chosen anywhere in the service.
    pub(crate) fn choice(&self) -> AccessChoice {
        let others = self.choices.values().map(|it| it.choice());
        others.fold(self.own_choice().choice(), AccessChoice::and)
    }

    /// Records an anchor's settings. If an operator has edited them, the choices that have no server left give
    /// way. Nothing else loosens a choice.
    pub(crate) fn set_anchor(&mut self, id: AnchorId, access: PeerAccess, departed: &Departed) {
        let Some(former) = self.anchors.insert(id, access) else { return };
        let (before, after) = (former.chosen, access.chosen);
        for (_, it) in self.anchors.iter_mut().filter(|(id, _)| departed.anchors.contains(id)) {
            *it = it.chosen.after_edit(before, after).into();
        }
        let cells = self.choices.iter_mut().filter(|(id, _)| departed.cells.contains(id));
        for it in cells.map(|(_, it)| it).chain([&mut self.inherited]) {
            *it = it.after_edit(before, after);
        }
    }

    pub(crate) fn merge(&mut self, AccessNews { own, cells, choices }: AccessNews) {
        if self.own_choice().merged(own) != self.own_choice() {
            self.inherited = self.inherited.merged(own);
        }
        // A cell or a directory whose ledger has yet to be upgraded passes no revisions on.
        let unrevised =
            cells.iter().map(|(&id, it)| (id, RevisedChoice::default().with(it.chosen)));
        for (cell, choice) in unrevised.chain(choices) {
            let known = self.choices.entry(cell).or_default();
            *known = known.merged(choice);
        }
        self.cells.extend(cells);
    }
}

#[cfg(test)]
mod tests {
    use protocol::Privacy;
    use protocol::download::SharedWeights;

    use super::*;

    const STRICTEST: AccessChoice =
        AccessChoice { privacy: Some(Privacy::Private), weights: Some(SharedWeights::None) };

    /// Has the cell `to` hear all that the cell `from` knows.
    fn tell(cells: &mut [AccessTable], from: usize, to: usize) {
        let mut choices = cells[from].choices.clone();
        choices.insert(ClusterId(from as u64), cells[from].own_choice());
        let own = choices.remove(&ClusterId(to as u64)).unwrap_or_default();
        cells[to].merge(AccessNews { own, choices, ..AccessNews::default() });
    }

    fn tell_all(cells: &mut [AccessTable]) {
        (0..6).for_each(|turn| tell(cells, turn % 3, (turn + 1) % 3));
    }

    fn restart(cell: &mut AccessTable, choice: AccessChoice) {
        cell.set_anchor(AnchorId(0), choice.into(), &Departed::default());
    }

    #[test]
    fn a_choice_outlasts_any_rollbacks_that_leave_one_record_of_it_and_gives_way_to_an_edit() {
        let mut old = AccessTable::default();
        restart(&mut old, AccessChoice::default());
        for steps in 0..6_usize.pow(6) {
            let mut cells = [(); 3].map(|()| old.clone());
            restart(&mut cells[0], STRICTEST);
            for step in (0..6).map(|place| steps / 6_usize.pow(place) % 6) {
                match step {
                    0..3 => tell(&mut cells, step, (step + 1) % 3),
                    _ => cells[step - 3] = old.clone(),
                }
            }
            if cells.iter().all(|it| it.choice() != STRICTEST) {
                continue;
            }
            tell_all(&mut cells);
            assert!(cells.iter().all(|it| it.choice() == STRICTEST), "{steps}");

            let edited = AccessChoice { privacy: Some(Privacy::Trusted), ..STRICTEST };
            let weights = cells[0].anchors[&AnchorId(0)].chosen.weights;
            restart(&mut cells[0], AccessChoice { weights, ..edited });
            tell_all(&mut cells);
            assert!(cells.iter().all(|it| it.choice() == edited), "{steps}");
        }
    }

    /// Two cells, of which the first went from private to open while its ledger had no table yet.
    fn after_an_edit_in_mid_upgrade() -> [AccessTable; 2] {
        let [private, open] = [Privacy::Private, Privacy::Open]
            .map(|level| AccessChoice { privacy: Some(level), weights: None });
        let mut cells: [AccessTable; 2] = Default::default();
        for choice in [private, open] {
            let heard = [(ClusterId(0), choice.into())].into();
            cells[1].merge(AccessNews { cells: heard, ..AccessNews::default() });
        }
        restart(&mut cells[0], open);
        tell(&mut cells, 1, 0);
        cells
    }

    #[test]
    fn a_level_that_was_edited_under_version_20_stays_private_until_the_next_edit() {
        let mut cells = after_an_edit_in_mid_upgrade();
        assert!(cells.iter().all(|it| it.choice().privacy == Some(Privacy::Private)));
        restart(&mut cells[0], AccessChoice::default());
        tell(&mut cells, 0, 1);
        assert_eq!(cells.map(|it| it.choice().privacy), [None; 2]);
    }

    #[test]
    fn a_departed_anchors_choice_gives_way_only_in_a_setting_that_was_changed() {
        let levels = [None, Some(Privacy::Open), Some(Privacy::Trusted), Some(Privacy::Private)];
        let shares = [None, Some(SharedWeights::All), Some(SharedWeights::None)];
        let all = levels.map(|privacy| shares.map(|weights| AccessChoice { privacy, weights }));
        let departed = Departed { anchors: [AnchorId(1)].into(), ..Departed::default() };
        for &before in all.as_flattened() {
            for &after in all.as_flattened() {
                let mut table = AccessTable::default();
                for (id, choice) in [(1, STRICTEST), (0, before), (0, after)] {
                    table.set_anchor(AnchorId(id), choice.into(), &departed);
                }
                let left = table.anchors[&AnchorId(1)].chosen;
                let source = |is_changed| if is_changed { after } else { STRICTEST };
                assert_eq!(left.privacy, source(before.privacy != after.privacy).privacy);
                assert_eq!(left.weights, source(before.weights != after.weights).weights);
            }
        }
    }
}
