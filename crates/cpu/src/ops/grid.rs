//! Activations for several tokens.

use std::ops::Range;

use crate::Floats;

/// A step with fewer cells than this runs on one thread, since sharing it would take longer.
pub(super) const MANY_CELLS: usize = 512;

/// For each group of 32 features, a cell for each token.
///
/// With this layout, a strip of a matrix writes one contiguous run of cells that no other thread
/// touches, and reads the tokens of a tile from neighbouring cache lines.
#[derive(Default)]
pub struct Grid<T> {
    cells: Vec<T>,
    groups: usize,
    tokens: usize,
}

impl<T: Copy + Default> Grid<T> {
    /// How many tokens it has.
    pub fn tokens(&self) -> usize {
        self.tokens
    }

    pub(super) fn groups(&self) -> usize {
        self.groups
    }

    /// Gives the grid a new shape, and returns its cells. Their contents are left over from earlier
    /// use.
    pub fn reshape(&mut self, groups: usize, tokens: usize) -> &mut [T] {
        (self.groups, self.tokens) = (groups, tokens);
        self.cells.resize(self.cells.len().max(groups * tokens), T::default());
        self.cells_mut()
    }

    /// All its cells.
    pub fn cells_mut(&mut self) -> &mut [T] {
        &mut self.cells[..self.groups * self.tokens]
    }

    pub(super) fn cells(&self, groups: Range<usize>) -> &[T] {
        &self.cells[groups.start * self.tokens..groups.end * self.tokens]
    }

    pub(super) fn group(&self, group: usize) -> &[T] {
        self.cells(group..group + 1)
    }

    /// One token's cell in each group.
    pub(crate) fn token(&self, token: usize) -> impl Iterator<Item = &T> {
        self.cells(0..self.groups)[token..].iter().step_by(self.tokens)
    }

    /// Becomes a copy of some `tokens` of `all`.
    pub(super) fn select(&mut self, all: &Self, tokens: &[usize]) {
        let groups = self.reshape(all.groups, tokens.len()).chunks_mut(tokens.len());
        for (cells, all) in groups.zip((0..).map(|group| all.group(group))) {
            cells.iter_mut().zip(tokens).for_each(|(cell, &token)| *cell = all[token]);
        }
    }

    /// Drops all but some `tokens`, which ascend.
    pub fn keep(&mut self, tokens: &[usize]) {
        for group in 0..self.groups {
            for (index, token) in tokens.iter().enumerate() {
                self.cells[group * tokens.len() + index] = self.cells[group * self.tokens + token];
            }
        }
        self.tokens = if self.groups == 0 { 0 } else { tokens.len() };
    }

    /// Lends out all the cells, by runs of `each` tokens and then by group.
    pub(super) fn token_runs(&mut self, each: usize) -> Vec<Vec<&mut [T]>> {
        let (groups, tokens) = (self.groups, self.tokens);
        let mut runs =
            Vec::from_iter((0..tokens).step_by(each).map(|_| Vec::with_capacity(groups)));
        for group in self.cells_mut().chunks_mut(tokens) {
            runs.iter_mut().zip(group.chunks_mut(each)).for_each(|(run, cells)| run.push(cells));
        }
        runs
    }
}

impl Grid<Floats> {
    /// The cells from one token's first on, and the distance from each of its cells to the next.
    pub fn row(&self, token: usize) -> (&[[f32; 32]], usize) {
        (bytemuck::cast_slice(&self.cells(0..self.groups)[token..]), self.tokens)
    }
}
