//! The tokens of a pass, and their places in the KV cache.

use model::{BlockId, Token};

use crate::Slot;

/// One token of a pass, and what it attends to.
pub struct Input<'a> {
    /// The token itself.
    pub token: Token,
    /// The block table of its sequence. Inputs of one sequence must be adjacent, in the order of
    /// the text, and borrow the same table.
    pub table: &'a [BlockId],
    /// How many tokens of the table it attends to. A token of known text is itself the last of
    /// them.
    pub prefix: usize,
    /// For a draft token, the scratch slots of its ancestors and then its own, in ascending order.
    pub path: Vec<usize>,
    /// Whether the pass must compute the logits that follow it.
    pub wants_logits: bool,
}

impl<'a> Input<'a> {
    /// Known text that follows `cached` tokens. Only its last token can have logits.
    pub fn text(
        table: &'a [BlockId],
        cached: usize,
        tokens: &'a [Token],
        wants_logits: bool,
    ) -> impl Iterator<Item = Self> {
        (1..).zip(tokens).map(move |(count, &token)| Self {
            token,
            table,
            prefix: cached + count,
            path: Vec::new(),
            wants_logits: wants_logits && count == tokens.len(),
        })
    }

    /// Whether two inputs belong to one sequence.
    #[inline]
    pub fn shares_table(&self, other: &Self) -> bool {
        std::ptr::eq(self.table, other.table)
    }

    pub(crate) fn position(&self) -> usize {
        self.prefix + self.path.len() - 1
    }

    pub(crate) fn slot(&self) -> Slot {
        match self.path.last() {
            Some(&index) => Slot::in_scratch(index),
            None => Slot::in_table(self.table, self.position()),
        }
    }
}
