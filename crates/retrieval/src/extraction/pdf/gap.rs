//! Whether a gap between two words of a line parts the cells of a table. Widths are in ems.

use std::ops::Range;

use crate::extraction::columns::overlap;

/// A wider gap parts two words.
pub(super) const WORD_GAP: f64 = 0.14;
/// A wider gap may part two cells, or if a space was drawn in it, a gap of the second width.
const CELL_GAP: f64 = 1.1;
const SPACED_CELL_GAP: f64 = 1.8;
/// Justified prose can have gaps up to this width, so a narrower one needs support from another line.
pub(super) const STRETCHED_GAP: f64 = 3.0;

pub(super) struct Gap {
    pub(super) x: Range<f64>,
    pub(super) ems: f64,
    pub(super) has_space: bool,
    /// It follows the bullet or the number of a list's item.
    pub(super) follows_marker: bool,
    pub(super) follows_clause: bool,
    /// It has small letters on both sides, as within a sentence.
    pub(super) is_in_sentence: bool,
}

impl Gap {
    /// Whether it is too wide for prose. If the page `has_spaces` between its words, a gap with none soon is.
    pub(super) fn is_wide(&self, has_spaces: bool) -> bool {
        let least = match self.has_space {
            _ if self.follows_marker => STRETCHED_GAP,
            true => SPACED_CELL_GAP,
            false if has_spaces => 2.0 * WORD_GAP,
            false => CELL_GAP,
        };
        self.ems > least
    }

    /// `nearby` are the wide gaps of the lines above and below, and the widest of its own.
    pub(super) fn parts_cells(&self, nearby: &[&Self], has_spaces: bool) -> bool {
        let is_repeated = nearby.iter().any(|it| overlap(&it.x, &self.x) > 0.0);
        let starts_column = nearby.iter().any(|it| (it.x.end - self.x.end).abs() < 0.2);
        match (self.is_wide(has_spaces), self.has_space) {
            (true, false) if !has_spaces && self.is_in_sentence && !starts_column => {
                self.ems > 2.0 * STRETCHED_GAP
            }
            (true, _) if self.ems > STRETCHED_GAP || is_repeated => true,
            (true, true) => false,
            (true, false) if has_spaces => self.ems > CELL_GAP || !nearby.is_empty(),
            (true, false) => !nearby.is_empty() && !self.follows_clause,
            (false, true) => self.ems > CELL_GAP && starts_column,
            (false, false) if self.follows_marker => false,
            // The widest cell of a column may leave no more than a space's width before the next.
            (false, false) if has_spaces => self.ems > WORD_GAP && is_repeated,
            (false, false) => self.ems > 3.0 * WORD_GAP && starts_column,
        }
    }
}
