//! A Gated DeltaNet's step in a pass. It stores the tokens' rows, and works on copies of the states.

use super::{DeltaNet, Layout, Page, Step};
use crate::kernels::{Floats, GROUP, elementwise};
use crate::{Activation, Backend, Grid, Input, KvCache};

impl Backend {
    /// Runs the cache's `layer`th Gated DeltaNet for a micro-batch. For each token, `products` has its row
    /// and then the gates of its output.
    pub fn delta_net(
        &self,
        layer: usize,
        batch: &[Input],
        products: &Grid<Floats>,
        cache: &mut KvCache,
        output: &mut Grid<Floats>,
    ) {
        let states = cache.states.as_mut().expect("the cache was made for this model");
        states.store(layer, batch, products);
        let (states, mut first) = (&*states, 0);
        let net = states.net(layer);
        let sequences = Vec::from_iter(batch.chunk_by(Input::shares_table).map(|inputs| {
            let known = inputs[0].prefix - usize::from(inputs[0].path.is_empty());
            let (state, folded) = states.newest(inputs[0].table, known);
            let steps = Step::of_inputs(inputs, folded);
            let rows = states.rows(layer, &steps);
            first += inputs.len();
            (first - inputs.len()..first, state, steps, rows)
        }));

        // A job is one head of one sequence. It has that sequence's cells in each of the head's groups.
        // A sequence's heads are neighbours, as they are in memory.
        let (heads, groups) = (net.shape.value_heads, net.shape.value_width / GROUP);
        let mut rest =
            Vec::from_iter(output.reshape(heads * groups, batch.len()).chunks_mut(batch.len()));
        let mut jobs = Vec::with_capacity(sequences.len() * rest.len());
        for (tokens, ..) in &sequences {
            jobs.extend(rest.iter_mut().flat_map(|it| it.split_off_mut(..tokens.len())));
        }
        self.threads.for_each_chunk(&mut jobs, groups, |job, cells| {
            let ((tokens, state, steps, rows), head) = (&sequences[job / heads], job % heads);
            states.read_page(*state, [layer, head], |page| {
                net.walk(self.instructions, head, Page::Kept(page), (steps, rows), |token, read| {
                    let first_gate = net.shape.row_groups() + head * groups;
                    let gates = products.token(tokens.start + token).skip(first_gate);
                    let cells = cells.iter_mut().map(|cells| &mut cells[token]);
                    self.gate_output(net, read, gates.zip(cells));
                })
            });
        });
        states.verify_rows(layer, sequences.iter().flat_map(|(_, _, steps, _)| steps));
    }

    /// Normalizes what one head has `read` for one token, and fills each of its cells with that times a gate.
    fn gate_output<'a>(
        &self,
        net: &DeltaNet,
        read: &mut [Floats],
        cells: impl Iterator<Item = (&'a Floats, &'a mut Floats)>,
    ) {
        self.normalize(read, &net.norm);
        for (&read, (&gate, cell)) in read.iter().zip(cells) {
            let cell = std::slice::from_mut(cell);
            elementwise::gate(self.instructions, Activation::Silu, &[gate], &[read], cell);
        }
    }
}
