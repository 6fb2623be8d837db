//! The steps of a pass on a CPU: a [`Loader`] reads the weights, and a [`Backend`] runs fused operations
//! on them. Nothing here knows a family of models, or the order of its steps.
//!
//! The results depend only on the text, to the last bit. Each output is computed by one SIMD lane of
//! one thread, which adds its terms in an order that only the model's shape and the text decide. So
//! they have the same bits in any batch, tree or block, with any number of threads, and with
//! AVX-512, AVX2 or neither. A pass's time goes to `kernels/matmul.rs` for a standard file, and to
//! the kernels that `kernels/rotated_product.rs` chooses for one that draftmesh has converted.
//!
//! For a target model, each step verifies the checksums of the weights and the KV pages that it has
//! read, and stops its node if they have gone bad in memory.

mod attention_shape;
mod backend;
mod input;
mod job_memory;
mod kernels;
mod kv_cache;
mod loader;
mod matrix;
mod ops;
mod rope;
mod stored;
mod threads;

pub use attention_shape::AttentionShape;
pub use backend::{Backend, Hardware};
pub use input::Input;
pub use kernels::attention::Precision;
pub use kernels::elementwise::Activation;
pub use kernels::{Floats, InstructionSet};
pub use kv_cache::{BLOCK_TOKENS, Block, KvCache, Slot};
pub use loader::Loader;
pub use matrix::Matrix;
pub use matrix::five_bits::{five_bit_row_bytes, round_to_five_bits};
pub use matrix::four_bits::round_to_four_bits;
pub use matrix::rotated::{rotated_row_bytes, round_to_rotated};
pub use ops::attention::{AttentionPlan, AttentionStep, Heads, Projected};
pub use ops::delta_net::DeltaNet;
pub use ops::experts::ExpertOutputs;
pub use ops::grid::Grid;
pub use ops::inputs::Inputs;
pub use ops::layer_embeddings::LayerEmbeddings;
pub use ops::mixture::{Expert, Mixture};
pub use ops::{Norm, Projection};
pub use rope::{Pairing, Rope, Rotations};
pub use stored::{StoredTensor, WeightFormat};
pub use threads::{TEAMS, Threads};

/// The types of a standard file's tensors that can be run, for a message.
pub const TENSOR_TYPES: &str = "Q3_K, Q4_K, Q5_K, Q6_K, Q4_0, Q4_1, Q5_0, Q5_1, Q8_0, IQ4_NL, IQ4_XS, MXFP4, F16, BF16 and F32";

const _: () = assert!(cfg!(target_endian = "little"), "weights and KV blocks are little-endian");
