//! Attention over paged blocks and draft trees: what each token may see, and who computes it.

use std::ops::Range;

use super::Input;
use super::grid::Grid;
use super::ops::{MANY_CELLS, Ops};
use crate::architecture::Architecture;
use crate::kernels::attention::{MAX_QUERIES, MaskedPage, attend, tile_queries};
use crate::kernels::{Floats, GROUP, even_ranges};
use crate::kv_cache::{self, BLOCK_TOKENS, Block, KvCache};
use crate::rope::Rotation;

/// The projections, in the order in which a layer has them.
#[derive(Clone, Copy, PartialEq)]
enum Part {
    Query,
    Key,
    Value,
}

/// What all the layers of a micro-batch have in common.
pub(super) struct Plan<'a> {
    ops: Ops<'a>,
    sizes: &'a Architecture,
    batch: &'a [Input<'a>],
    /// For each token, and each of the architecture's RoPEs.
    rotations: Vec<Rotation>,
    /// The blocks that are written, and for each the tokens that it gets.
    blocks: Vec<Block>,
    writers: Vec<Vec<usize>>,
    /// Queries that are computed together, which all belong to one sequence. Those that share a KV
    /// head are numbered by token, and then by head.
    tiles: Vec<Range<usize>>,
}

impl<'a> Plan<'a> {
    pub(super) fn new(ops: Ops<'a>, batch: &'a [Input<'a>]) -> Self {
        let sizes = &ops.0.weights.architecture;
        let mut rotations = vec![Rotation::default(); batch.len() * sizes.ropes.len()];
        ops.0.threads.for_each_chunk(&mut rotations, sizes.ropes.len(), |token, rotations| {
            for (rotation, rope) in rotations.iter_mut().zip(&sizes.ropes) {
                *rotation = rope.at(batch[token].position());
            }
        });

        let (mut blocks, mut writers) = (Vec::new(), Vec::<Vec<usize>>::new());
        for (token, block) in batch.iter().map(|input| input.slot().block).enumerate() {
            match blocks.iter().position(|&known| known == block) {
                Some(index) => writers[index].push(token),
                None => {
                    blocks.push(block);
                    writers.push(vec![token]);
                }
            }
        }

        let mut tiles: Vec<Range<usize>> = Vec::new();
        for sequence in batch.chunk_by(|left, right| std::ptr::eq(left.table, right.table)) {
            let first = tiles.last().map_or(0, |tile| tile.end);
            let queries = sequence.len() * sizes.heads_per_kv_head();
            let ranges = even_ranges(queries, tile_queries(ops.0.instructions));
            tiles.extend(ranges.map(|tile| first + tile.start..first + tile.end));
        }
        Self { ops, sizes, batch, rotations, blocks, writers, tiles }
    }

    /// Puts the keys and values of `qkv` in the cache.
    pub(super) fn store(&self, layer: usize, qkv: &Grid<Floats>, cache: &mut KvCache) {
        let heads = self.sizes.kv_heads;
        cache.write_pages(&self.blocks, layer, |pages| {
            self.ops.0.threads.for_each_chunk(pages, 1, |index, page| {
                page[0].edit(|lines| {
                    for &token in &self.writers[index / heads] {
                        let [key, value] = [Part::Key, Part::Value]
                            .map(|part| self.head(layer, qkv, part, token, index % heads));
                        kv_cache::store(lines, self.batch[token].slot().offset, &key, &value);
                    }
                });
            });
        });
    }

    /// Computes attention for the queries of `qkv` over the cache, into `output`.
    pub(super) fn attend(
        &self,
        layer: usize,
        qkv: &Grid<Floats>,
        cache: &KvCache,
        output: &mut Grid<Floats>,
    ) {
        let (tokens, sharing) = (self.batch.len(), self.sizes.heads_per_kv_head());
        let groups = self.sizes.head_width / GROUP;
        let mut results = vec![Floats::default(); tokens * self.sizes.heads * groups];
        let mut jobs = Vec::new();
        for (kv_head, mut rest) in results.chunks_mut(tokens * sharing * groups).enumerate() {
            for tile in &self.tiles {
                let results =
                    rest.split_off_mut(..tile.len() * groups).expect("tiles cover a head");
                jobs.push((kv_head, tile, results));
            }
        }
        self.ops.0.threads.for_each_chunk(&mut jobs, 1, |_, job| {
            let (kv_head, tile, results) = &mut job[0];
            let query = |index: usize| {
                self.head(
                    layer,
                    qkv,
                    Part::Query,
                    index / sharing,
                    *kv_head * sharing + index % sharing,
                )
            };
            let queries: Vec<Vec<f32>> = tile.clone().map(query).collect();
            let inputs: Vec<&Input> =
                tile.clone().map(|index| &self.batch[index / sharing]).collect();
            let page = |&(block, masks)| {
                let (keys, values) = cache.page(block, layer, *kv_head);
                MaskedPage { keys, values, masks }
            };
            let blocks: Vec<_> = visible_blocks(&inputs, self.sizes.window(layer)).collect();
            let pages: Vec<_> = blocks.iter().map(page).collect();
            attend(self.ops.0.instructions, &queries, &pages, results);
            blocks.iter().rev().for_each(|&(block, _)| cache.verify_page(block, layer, *kv_head));
        });

        let cells = output.reshape(self.sizes.heads * groups, tokens);
        self.ops.0.threads.for_each_chunk_if(
            cells.len() >= MANY_CELLS,
            cells,
            tokens,
            |group, cells| {
                let head = group / groups;
                for (token, cell) in cells.iter_mut().enumerate() {
                    let query = (head / sharing * tokens + token) * sharing + head % sharing;
                    *cell = results[query * groups + group % groups];
                }
            },
        );
    }

    /// One head of one token, with its bias, norm, rotation and scale.
    fn head(
        &self,
        layer: usize,
        qkv: &Grid<Floats>,
        part: Part,
        token: usize,
        head: usize,
    ) -> Vec<f32> {
        let (weights, width) = (&self.ops.0.weights.layers[layer], self.sizes.head_width);
        let earlier_parts: usize = weights.qkv[..part as usize].iter().map(|it| it.strips).sum();
        let mut values = Vec::with_capacity(width);
        for group in head * width / GROUP..(head + 1) * width / GROUP {
            values.extend_from_slice(&qkv.group(earlier_parts + group)[token].0);
        }
        if let Some(biases) = &weights.qkv_biases[part as usize] {
            values.iter_mut().zip(&biases[head * width..]).for_each(|(value, bias)| *value += bias);
        }
        if let Some(norm) = &weights.qkv_norms[part as usize] {
            let factor = self.ops.rms_factor(values.iter().map(|value| value * value).sum(), width);
            values.iter_mut().zip(norm).for_each(|(value, weight)| *value *= factor * weight);
        }
        if part != Part::Value {
            let (ropes, rope) = (&self.sizes.ropes, self.sizes.rope(layer));
            ropes[rope].rotate(&self.rotations[token * ropes.len() + rope], &mut values);
        }
        if part == Part::Query {
            values.iter_mut().for_each(|value| *value *= self.sizes.query_scale);
        }
        values
    }
}

/// The blocks that some of `inputs` see, in the order of the text, with a mask for each input.
fn visible_blocks<'a>(
    inputs: &'a [&Input],
    window: usize,
) -> impl Iterator<Item = (Block, [u32; MAX_QUERIES])> + 'a {
    let first_seen = move |input: &Input| (input.position() + 1).saturating_sub(window);
    let masks = move |mask: &dyn Fn(&Input) -> u32| {
        std::array::from_fn(|index| inputs.get(index).map_or(0, |input| mask(input)))
    };

    let start = inputs.iter().map(|input| first_seen(input)).min().unwrap_or(0);
    let end = inputs.iter().map(|input| input.prefix).max().unwrap_or(0);
    let text = (start / BLOCK_TOKENS..end.div_ceil(BLOCK_TOKENS)).map(move |index| {
        let before = |position: usize| {
            ((1u64 << position.saturating_sub(index * BLOCK_TOKENS).min(BLOCK_TOKENS)) - 1) as u32
        };
        let mask = |input: &Input| before(input.prefix) & !before(first_seen(input));
        (Block::Pool(inputs[0].table[index]), masks(&mask))
    });

    let slots = inputs.iter().flat_map(|input| &input.path);
    let mut scratch: Vec<usize> = slots.map(|slot| slot / BLOCK_TOKENS).collect();
    scratch.sort_unstable();
    scratch.dedup();
    let drafts = scratch.into_iter().map(move |index| {
        let mask = |input: &Input| {
            let seen = input.path.iter().skip(first_seen(input).saturating_sub(input.prefix));
            let here = seen.filter(|&slot| slot / BLOCK_TOKENS == index);
            here.fold(0, |mask, slot| mask | 1 << (slot % BLOCK_TOKENS))
        };
        (Block::Scratch(index), masks(&mask))
    });
    text.chain(drafts)
}
