//! A model's tensors, in memory.

use protocol::integrity;

use crate::Error;
use crate::architecture::{Architecture, Arithmetic, Experts};
use crate::kernels::attention::Precision;
use crate::kernels::{Floats, GROUP, InstructionSet, checksum};
use crate::matrix::{Arena, Matrix, Rows, arena_lines};
use crate::threads::Threads;
use gguf::Gguf;

/// A product with longer rows than this many groups is cut into slices whose outputs are added up.
/// That keeps a slice's inputs in the L2 cache, and gives all threads work even if a matrix has few
/// rows. The slices depend only on the matrix. Changing this constant changes the last bits of the
/// logits.
const SLICE_GROUPS: usize = 128;

/// The largest root mean square of a head's key biases with which keys are rounded to 8 bits.
const LARGEST_BIAS: f32 = 3.0;
/// The same limit for the weights of the keys' norm, as a multiple of their median.
const LARGEST_SPREAD: f32 = 3.0;

pub(crate) struct Weights {
    pub(crate) architecture: Architecture,
    pub(crate) arena: Arena,
    pub(crate) embedding: Matrix,
    pub(crate) layers: Vec<Layer>,
    pub(crate) output_norm: Vec<Floats>,
    pub(crate) output: Matrix,
    /// The checksum of the sizes, and of the tensors that are kept as floats. Each strip has its own.
    floats_checksum: u64,
}

pub(crate) struct Layer {
    pub(crate) attention_norm: Vec<Floats>,
    /// The query, key and value projections.
    pub(crate) qkv: [Matrix; 3],
    /// Qwen 2 has these.
    pub(crate) qkv_biases: [Option<Vec<f32>>; 3],
    /// Qwen 3 and Gemma 3 normalize each query and key. None normalizes a value.
    pub(crate) qkv_norms: [Option<Vec<f32>>; 3],
    /// How its keys and values are cached.
    pub(crate) precision: Precision,
    pub(crate) attention_output: Projection,
    pub(crate) feed_forward_norm: Vec<Floats>,
    pub(crate) feed_forward: FeedForward,
}

pub(crate) enum FeedForward {
    Dense { gate: Matrix, up: Matrix, down: Projection },
    Mixture(Mixture),
}

/// Many small feed-forward networks, of which a router chooses a few for each token.
pub(crate) struct Mixture {
    /// For each 32 experts, their weights for each column. These stay in floats, since rounding
    /// would change which experts are chosen.
    pub(crate) router: Vec<Vec<Floats>>,
    pub(crate) experts: Vec<Expert>,
    /// How many of them serve each token.
    pub(crate) active: usize,
}

pub(crate) struct Expert {
    pub(crate) gate: Matrix,
    pub(crate) up: Matrix,
    pub(crate) down: Matrix,
}

/// A product that is added to the residual stream.
pub(crate) struct Projection {
    pub(crate) slices: Vec<Matrix>,
    /// Gemma 3 normalizes it first.
    pub(crate) norm: Option<Vec<Floats>>,
}

impl Weights {
    pub(crate) fn load(
        mut file: Gguf,
        architecture: Architecture,
        vocabulary_size: usize,
        threads: Threads,
    ) -> Result<Self, Error> {
        let arena = Arena::new(arena_lines(&file)).map_err(Error::NoMemory)?;
        let width = architecture.width;
        let mut loader = Loader { file: &mut file, arena, threads, width };
        let embedding = loader.matrix("token_embd", vocabulary_size, width)?;
        let layers = (0..architecture.layers).map(|index| loader.layer(&architecture, index));
        let layers = layers.collect::<Result<_, _>>()?;
        let output_norm = loader.norm("output_norm")?;
        let output = if loader.file.has_tensor("output.weight") {
            loader.matrix("output", vocabulary_size, width)?
        } else {
            embedding.clone()
        };
        if let Some(name) = loader.file.unread_tensor() {
            return Err(Error::Unsupported(format!("the tensor {name}")));
        }
        let arena = loader.arena;
        let weights = Self {
            architecture,
            arena,
            embedding,
            layers,
            output_norm,
            output,
            floats_checksum: 0,
        };
        // The matrices of one step share their inputs, which are rotated or not.
        if weights.matrices().any(|it| it.encoding.is_rotated() != weights.is_rotated()) {
            return Err(Error::Unsupported("a mix of the type I8 or I16 with others".into()));
        }
        Ok(Self {
            floats_checksum: weights.checksum_floats(InstructionSet::best(), threads),
            ..weights
        })
    }

    /// Whether its matrices are rotated. Either all are, or none is.
    pub(crate) fn is_rotated(&self) -> bool {
        self.output.encoding.is_rotated()
    }

    /// Every matrix that a pass multiplies.
    pub(crate) fn matrices(&self) -> impl Iterator<Item = &Matrix> {
        self.layers.iter().flat_map(Layer::matrices).chain([&self.output])
    }

    /// Whether the norms, biases, routers, RoPE frequencies and sizes are as they were loaded.
    pub(crate) fn are_floats_intact(&self, set: InstructionSet, threads: Threads) -> bool {
        self.checksum_floats(set, threads) == self.floats_checksum
    }

    fn checksum_floats(&self, set: InstructionSet, threads: Threads) -> u64 {
        let mut layers = vec![0; self.layers.len()];
        threads.for_each_chunk(&mut layers, 1, |index, sum| {
            sum[0] = self.layers[index].checksum_floats(set);
        });
        let output_norm = checksum(set, bytemuck::cast_slice(&self.output_norm));
        let shapes = [&self.embedding, &self.output].map(Matrix::shape);
        integrity::checksum(&(layers, output_norm, shapes, self.architecture.checksum()))
    }
}

impl Layer {
    /// Whether its biases (in Qwen 2) or norm (in Qwen 3 and Gemma 3) make part of every key much
    /// larger than the rest. That part would set the key's scale, and leave too few bits for the rest.
    ///
    /// A change to this rule changes the logits of converted models.
    fn has_outlier_keys(&self, head_width: usize) -> bool {
        let rms =
            |head: &[f32]| (head.iter().map(|it| it * it).sum::<f32>() / head_width as f32).sqrt();
        let is_uneven = |norm: &Vec<f32>| {
            let mut magnitudes = Vec::from_iter(norm.iter().map(|weight| weight.abs()));
            magnitudes.sort_by(f32::total_cmp);
            rms(norm) > LARGEST_SPREAD * magnitudes[head_width / 2]
        };
        let ([_, biases, _], [_, norm, _]) = (&self.qkv_biases, &self.qkv_norms);
        let mut heads = biases.iter().flat_map(|biases| biases.chunks(head_width));
        heads.any(|head| rms(head) > LARGEST_BIAS) || norm.as_ref().is_some_and(is_uneven)
    }

    fn matrices(&self) -> Vec<&Matrix> {
        let mut matrices = Vec::from_iter(self.qkv.iter().chain(&self.attention_output.slices));
        match &self.feed_forward {
            FeedForward::Dense { gate, up, down } => {
                matrices.extend([gate, up].into_iter().chain(&down.slices));
            }
            FeedForward::Mixture(Mixture { experts, .. }) => {
                matrices.extend(experts.iter().flat_map(|it| [&it.gate, &it.up, &it.down]));
            }
        }
        matrices
    }

    fn checksum_floats(&self, set: InstructionSet) -> u64 {
        let mut tensors = vec![&self.attention_norm, &self.feed_forward_norm];
        tensors.extend(&self.attention_output.norm);
        let active = match &self.feed_forward {
            FeedForward::Dense { down, .. } => {
                tensors.extend(&down.norm);
                None
            }
            FeedForward::Mixture(Mixture { router, active, .. }) => {
                tensors.extend(router);
                Some(active)
            }
        };
        let shapes = Vec::from_iter(self.matrices().into_iter().map(Matrix::shape));
        let sums = Vec::from_iter(tensors.iter().map(|it| checksum(set, bytemuck::cast_slice(it))));
        integrity::checksum(&(sums, shapes, active, &self.qkv_biases, &self.qkv_norms))
    }
}

struct Loader<'a> {
    file: &'a mut Gguf,
    arena: Arena,
    threads: Threads,
    width: usize,
}

impl Loader<'_> {
    fn layer(&mut self, sizes: &Architecture, index: usize) -> Result<Layer, Error> {
        let name = |part: &str| format!("blk.{index}.{part}");
        let Architecture { width, feed_forward_width: hidden, head_width, .. } = *sizes;
        let (queries, keys) = (sizes.heads * head_width, sizes.kv_heads * head_width);
        let mut layer = Layer {
            attention_norm: self.norm(&name("attn_norm"))?,
            qkv: [
                self.matrix(&name("attn_q"), queries, width)?,
                self.matrix(&name("attn_k"), keys, width)?,
                self.matrix(&name("attn_v"), keys, width)?,
            ],
            qkv_biases: [
                self.optional(&name("attn_q.bias"), queries)?,
                self.optional(&name("attn_k.bias"), keys)?,
                self.optional(&name("attn_v.bias"), keys)?,
            ],
            qkv_norms: [
                self.optional(&name("attn_q_norm.weight"), head_width)?,
                self.optional(&name("attn_k_norm.weight"), head_width)?,
                None,
            ],
            precision: Precision::Half,
            attention_output: self.projection(
                &name("attn_output"),
                queries,
                &name("post_attention_norm"),
            )?,
            feed_forward_norm: self.norm(&name("ffn_norm"))?,
            feed_forward: match sizes.experts {
                Some(experts) => FeedForward::Mixture(self.mixture(name, experts, hidden)?),
                None => FeedForward::Dense {
                    gate: self.matrix(&name("ffn_gate"), hidden, width)?,
                    up: self.matrix(&name("ffn_up"), hidden, width)?,
                    down: self.projection(&name("ffn_down"), hidden, &name("post_ffw_norm"))?,
                },
            },
        };
        if sizes.arithmetic == Arithmetic::Int8 && !layer.has_outlier_keys(head_width) {
            layer.precision = Precision::Int8;
        }
        Ok(layer)
    }

    /// `name` gives the full name of a part of the layer, and `hidden` is the width of one expert.
    fn mixture(
        &mut self,
        name: impl Fn(&str) -> String,
        Experts { count, active }: Experts,
        hidden: usize,
    ) -> Result<Mixture, Error> {
        let width = self.width;
        let rows = self.file.floats(&name("ffn_gate_inp.weight"), &[width, count])?;
        let column = |rows: &[f32], index: usize| {
            Floats(std::array::from_fn(|row| rows.get(row * width + index).copied().unwrap_or(0.0)))
        };
        let strip = |rows| (0..width).map(|index| column(rows, index)).collect();
        let router = rows.chunks(GROUP * width).map(strip).collect();

        let mut matrices = |part: &str, rows: usize, columns: usize| {
            let rows = Rows::read(self.file, &name(part), &[columns, rows, count])?;
            Ok::<_, Error>(self.arena.add(self.threads, &rows, 0..columns / GROUP)?.split(count))
        };
        let gates = matrices("ffn_gate_exps.weight", hidden, width)?;
        let ups = matrices("ffn_up_exps.weight", hidden, width)?;
        let downs = matrices("ffn_down_exps.weight", width, hidden)?;
        let experts = gates.zip(ups).zip(downs).map(|((gate, up), down)| Expert { gate, up, down });
        Ok(Mixture { router, experts: experts.collect(), active })
    }

    fn matrix(&mut self, name: &str, rows: usize, columns: usize) -> Result<Matrix, Error> {
        let rows = Rows::read(self.file, &format!("{name}.weight"), &[columns, rows])?;
        self.arena.add(self.threads, &rows, 0..columns / GROUP)
    }

    fn projection(&mut self, name: &str, columns: usize, norm: &str) -> Result<Projection, Error> {
        let norm = self.optional(&format!("{norm}.weight"), self.width)?.as_deref().map(in_groups);
        let rows = Rows::read(self.file, &format!("{name}.weight"), &[columns, self.width])?;
        let (groups, each) = (columns / GROUP, rows.encoding.block_groups());
        let slices = crate::kernels::even_ranges(groups.div_ceil(each), SLICE_GROUPS / each)
            .map(|blocks| blocks.start * each..groups.min(blocks.end * each))
            .map(|slice| self.arena.add(self.threads, &rows, slice));
        Ok(Projection { slices: slices.collect::<Result<_, _>>()?, norm })
    }

    fn norm(&mut self, name: &str) -> Result<Vec<Floats>, Error> {
        Ok(in_groups(&self.file.floats(&format!("{name}.weight"), &[self.width])?))
    }

    fn optional(&mut self, name: &str, length: usize) -> Result<Option<Vec<f32>>, Error> {
        Ok(self.file.has_tensor(name).then(|| self.file.floats(name, &[length])).transpose()?)
    }
}

fn in_groups(values: &[f32]) -> Vec<Floats> {
    values.as_chunks().0.iter().copied().map(Floats).collect()
}
