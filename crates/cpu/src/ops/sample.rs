//! Runs the kernels of a product on a small part of it, so that instruction sets can be compared.

use std::collections::HashSet;

use model::noise;

use super::Norm;
use crate::{Activation, Backend, Floats, Grid, Inputs, Matrix};

impl Backend {
    /// Multiplies random inputs by one strip of each encoding and shape among the `matrices`, with the
    /// steps that come before and after, and returns the products.
    pub fn sample_products(
        &self,
        matrices: &[&Matrix],
        activation: Activation,
        tokens: usize,
    ) -> Vec<Floats> {
        let (mut kinds, mut products) = (HashSet::new(), Vec::new());
        for &matrix in matrices.iter().filter(|it| kinds.insert((it.encoding, it.groups.len()))) {
            let (groups, mut inputs) = (matrix.groups.end, Inputs::default());
            let mut rows = Grid::random(groups, tokens + 1);
            let (weights, rows) = rows.cells_mut().split_at_mut(groups);
            let norm = Norm { weights: weights.to_vec(), epsilon: 1e-6 };
            self.update_and_normalize(rows, &norm, &mut inputs, &|_, _| {});
            let mut cells = vec![Floats::default(); tokens];
            self.gate_strip([matrix; 2], None, activation, 0, &inputs, &mut cells);
            products.extend(cells);
        }
        products
    }
}

impl Grid<Floats> {
    /// Normally distributed values, which are the same each time.
    pub fn random(groups: usize, tokens: usize) -> Self {
        let mut grid = Self::default();
        for (index, value) in (0..).zip(bytemuck::cast_slice_mut(grid.reshape(groups, tokens))) {
            *value = noise::bell(noise::hash(0, index));
        }
        grid
    }
}
