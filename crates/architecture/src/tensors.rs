//! What a GGUF file calls its tensors, and how each differs from the checkpoint's.

/// The table of the tokens' embeddings.
pub const EMBEDDING: &str = "token_embd.weight";
/// The norm that follows the last layer.
pub const OUTPUT_NORM: &str = "output_norm.weight";
/// The matrix that makes the logits. A file that has none uses its [`EMBEDDING`].
pub const OUTPUT: &str = "output.weight";

/// Turns a checkpoint's values into GGUF's. It is given one attention head's rows or a whole vector,
/// and the number of columns.
pub type Change = fn(Vec<f32>, usize) -> Vec<f32>;

/// Which of a checkpoint's tensors makes one of GGUF's. Both are named without their layer's prefix.
#[derive(Clone, Copy)]
pub(crate) struct Source {
    pub(crate) part: &'static str,
    /// If each expert has a tensor of its own, `*` stands for the expert's number.
    pub(crate) from: &'static str,
    pub(crate) change: Change,
    /// Whether it holds all the experts, each with its columns as rows. `change` is then given one expert
    /// at a time. Only such a tensor may be in MXFP4 instead.
    pub(crate) is_transposed: bool,
    /// Which half of each matrix's rows is taken, if the checkpoint fuses two matrices.
    pub(crate) half: Option<usize>,
}

impl Source {
    pub(crate) const fn new(part: &'static str, from: &'static str) -> Self {
        Self { part, from, change: |values, _| values, half: None, is_transposed: false }
    }

    pub(crate) const fn transposed(part: &'static str, from: &'static str) -> Self {
        Self { is_transposed: true, ..Self::new(part, from) }
    }

    /// Takes the first half (0) or the second (1) of the rows of each matrix, or of each expert's.
    pub(crate) const fn half(self, index: usize) -> Self {
        Self { half: Some(index), ..self }
    }

    pub(crate) const fn with(self, change: Change) -> Self {
        Self { change, ..self }
    }
}

/// The full name of a part of a layer.
pub fn name_in_layer(layer: usize, part: &str) -> String {
    format!("blk.{layer}.{part}")
}

/// Whether a conversion rounds this tensor. Vectors, biases and convolutions stay in floats, and so do routers,
/// since rounding would change which experts are chosen.
pub fn is_quantized(name: &str, shape: &[usize]) -> bool {
    shape.len() > 1 && ![".bias", ".ffn_gate_inp", "conv1d"].iter().any(|it| name.contains(it))
}

/// For a norm whose weights are saved less one.
pub(crate) fn add_one(values: Vec<f32>, _: usize) -> Vec<f32> {
    values.into_iter().map(|value| value + 1.0).collect()
}

/// For a matrix that is saved with its columns as rows.
pub(crate) fn transpose(values: Vec<f32>, columns: usize) -> Vec<f32> {
    let rows = values.len() / columns;
    (0..rows).flat_map(|row| values[row..].iter().step_by(rows)).copied().collect()
}

/// Puts the even entries of each row before the odd ones.
pub(crate) fn unzip(values: Vec<f32>, columns: usize) -> Vec<f32> {
    let halves = values.chunks(columns).flat_map(|row| [row, &row[1..]]);
    halves.flat_map(|half| half.iter().step_by(2)).copied().collect()
}

/// [Transposes](transpose) a matrix, and puts the even rows of the result before the odd ones.
pub(crate) fn unzip_columns(values: Vec<f32>, columns: usize) -> Vec<f32> {
    let rows = values.len() / columns;
    transpose(unzip(values, rows), columns)
}

/// For the queries and keys of a family whose RoPE pairs neighbours in GGUF. In `transformers` it pairs
/// the two halves of a head.
pub(crate) fn interleave_halves(values: Vec<f32>, columns: usize) -> Vec<f32> {
    let (first, second) = values.split_at(values.len() / 2);
    let pairs = first.chunks(columns).zip(second.chunks(columns));
    Vec::from_iter(pairs.flat_map(|(first, second)| [first, second])).concat()
}
