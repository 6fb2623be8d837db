//! The order in which a state goes through a sequence's text and its tree of draft tokens.

use std::collections::BTreeMap;

use crate::{Input, Slot};

/// One token's update of a state. The steps of a tree are in depth-first order.
#[derive(Clone, Copy)]
pub(crate) struct Step {
    /// Where the token's row is.
    pub(crate) slot: Slot,
    /// The step of the token before it, unless that token is already in the state.
    pub(super) parent: Option<usize>,
    /// Which copy of the state it updates. A token's last child takes over that token's copy.
    pub(super) level: usize,
    /// Whether it begins with a copy of the level below, which its parent's other children still need.
    pub(super) branches: bool,
    /// The token's index among its sequence's inputs. A token that is only replayed has none.
    pub(super) token: Option<usize>,
}

impl Step {
    /// The steps of some text, with no outputs.
    pub(crate) fn of_text(slots: impl Iterator<Item = Slot>) -> Vec<Self> {
        let step = |(index, slot): (usize, Slot)| Self {
            slot,
            parent: index.checked_sub(1),
            level: 0,
            branches: false,
            token: None,
        };
        slots.enumerate().map(step).collect()
    }

    /// The steps for one sequence's `inputs`, from a state that has the first `folded` tokens of its text.
    /// All its draft tokens must be in the scratch space.
    pub(super) fn of_inputs(inputs: &[Input], folded: usize) -> Vec<Self> {
        let last = inputs.last().expect("a sequence has inputs");
        let mut steps =
            Self::of_text((folded..last.prefix).map(|it| Slot::in_table(last.table, it)));
        // Paths sort in depth-first order. An ancestor may have been run in an earlier pass or micro-batch.
        let mut tree = BTreeMap::new();
        for (token, Input { prefix, path, .. }) in inputs.iter().enumerate() {
            if path.is_empty() {
                steps[prefix - 1 - folded].token = Some(token);
                continue;
            }
            (1..path.len()).for_each(|depth| _ = tree.entry(&path[..depth]).or_insert(None));
            tree.insert(&path[..], Some(token));
        }
        let last_children = BTreeMap::from_iter(tree.keys().map(|&it| (&it[..it.len() - 1], it)));
        // The step and the level of the text's last token, and of each ancestor of the next node.
        let mut ancestors = vec![(steps.len().checked_sub(1), 0)];
        for (path, token) in tree {
            let (&slot, above) = path.split_last().expect("no path in the tree is empty");
            ancestors.truncate(path.len());
            let ((parent, level), branches) =
                (ancestors[above.len()], last_children[above] != path);
            let level = level + usize::from(branches);
            ancestors.push((Some(steps.len()), level));
            steps.push(Self { slot: Slot::in_scratch(slot), parent, level, branches, token });
        }
        steps
    }
}
