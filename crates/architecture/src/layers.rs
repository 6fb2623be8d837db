//! One layer as data. Each kind of step has a file, with its keys and the shapes of its tensors.
//!
//! A step's biases, and the norms of its heads and of its output, are not described here. As in
//! llama.cpp, a step has those for which the file has a tensor.

mod attention;
mod delta_net;
mod dense;
mod epilogue;
mod experts;

use gguf::Error;

pub use self::attention::{Attention, KvSource};
pub use self::delta_net::DeltaShape;
pub use self::dense::Dense;
pub use self::epilogue::Epilogue;
pub use self::experts::{Experts, SharedExpert};
use crate::check_width;
use crate::keys::Keys;

/// Two steps, each of which reads an RMSNorm of the residual stream and adds its output to that stream.
#[derive(Clone, Copy)]
pub struct Layer {
    /// The step in which a token learns of those before it.
    pub mixer: Mixer,
    /// The step that treats each token alone.
    pub feed_forward: FeedForward,
    /// A third step, which few families have.
    pub epilogue: Option<Epilogue>,
}

/// How a token learns of those before it.
#[derive(Clone, Copy)]
pub enum Mixer {
    /// By attending to their keys and values.
    Attention(Attention),
    /// By a state, which each of them has updated.
    DeltaNet(DeltaShape),
}

/// What is computed from each token alone.
#[derive(Clone, Copy)]
pub enum FeedForward {
    /// One network serves every token.
    Dense(Dense),
    /// A router chooses a few of many networks for each token.
    Experts(Experts),
}

/// What a feed-forward network applies to its gate.
#[derive(Clone, Copy)]
pub enum Activation {
    /// The input times its logistic function.
    Silu,
    /// In its usual approximation by `tanh`.
    Gelu,
    /// A steeper SiLU, which also limits both the gate and what it multiplies.
    ClampedSwiglu,
}

impl Layer {
    /// The shape, with the columns first, of the tensor that GGUF calls `part` in such a layer.
    /// `width` is that of the residual stream.
    ///
    /// # Panics
    /// If no such layer has this tensor. The names come from code, and never from a file.
    pub fn shape(&self, part: &str, width: usize) -> Vec<usize> {
        let of_mixer = match self.mixer {
            Mixer::Attention(attention) => attention.shape(part, width),
            Mixer::DeltaNet(net) => net.shape(part, width),
        };
        let of_feed_forward = match self.feed_forward {
            FeedForward::Dense(dense) => dense.shape(part, width),
            FeedForward::Experts(experts) => experts.shape(part, width),
        };
        let is_norm = matches!(
            part,
            "attn_norm.weight"
                | "post_attention_norm.weight"
                | "ffn_norm.weight"
                | "post_ffw_norm.weight"
        );
        let shape = of_mixer.or(of_feed_forward).or(is_norm.then(|| vec![width]));
        let shape = shape.or_else(|| self.epilogue?.shape(part, width));
        shape.unwrap_or_else(|| panic!("this kind of layer has no {part}"))
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        match self.mixer {
            Mixer::Attention(attention) => attention.check()?,
            Mixer::DeltaNet(net) => net.check()?,
        }
        self.epilogue.iter().try_for_each(Epilogue::check)?;
        match self.feed_forward {
            FeedForward::Dense(dense) => check_width(dense.width),
            FeedForward::Experts(experts) => experts.check(),
        }
    }
}

impl Mixer {
    /// What `layer_types` in `config.json` calls it.
    pub(crate) fn layer_type(&self) -> &'static str {
        match self {
            Self::Attention(Attention { window: None, .. }) => "full_attention",
            Self::Attention(Attention { window: Some(_), .. }) => "sliding_attention",
            Self::DeltaNet(_) => "linear_attention",
        }
    }

    /// The rows of a matrix that make one head.
    pub(crate) fn head_width(&self) -> usize {
        match self {
            Self::Attention(attention) => attention.head_width,
            Self::DeltaNet(net) => net.value_width,
        }
    }

    /// The most that it caches for each token.
    pub(crate) fn bytes_per_token(&self) -> usize {
        match self {
            Self::Attention(attention) => attention.bytes_per_token(),
            Self::DeltaNet(_) => 0,
        }
    }

    /// The size of its recurrent state, for one text.
    pub(crate) fn state_bytes(&self) -> usize {
        match self {
            Self::Attention(_) => 0,
            Self::DeltaNet(net) => net.state_bytes(),
        }
    }
}

impl From<Attention> for Mixer {
    fn from(attention: Attention) -> Self {
        Self::Attention(attention)
    }
}

impl FeedForward {
    /// A mixture if the keys count any experts, and otherwise a dense network.
    pub(crate) fn read(keys: &Keys, activation: Activation) -> Result<Self, Error> {
        let width = keys
            .size("expert_feed_forward_length")
            .or_else(|_| keys.size("feed_forward_length"))?;
        let network = Dense { width, activation };
        Ok(Experts::read(keys, network)?.map_or(Self::Dense(network), Self::Experts))
    }
}
