//! Why a model cannot be used, and what would do instead.

use model::{INVARIANCE_TEST_TOKENS, Variance};

use crate::CacheType;

/// Why a model cannot be used. The messages name the flags of the command line.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The file is missing, or may not be read.
    #[error("the file cannot be read: {0}")]
    Unreadable(std::io::Error),
    /// It is some other kind of file.
    #[error("it is not a GGUF file")]
    NotGguf,
    /// llama.cpp would not load it.
    #[error(
        "the file is damaged, cut short, or of an architecture that this release does not know; \
         fetch it again, or run with DRAFTMESH_LOG=debug for llama.cpp's own account"
    )]
    Damaged,
    /// Its state cannot be wound back past a rejected draft token.
    #[error("it is a recurrent model, which cannot forget a wrong draft; use a transformer")]
    Recurrent,
    /// It has no chat template, or one that fails.
    #[error("its chat template cannot be used ({0}); give another with --chat-template")]
    Template(String),
    /// The context asked for is out of range.
    #[error("--context-tokens must be from {INVARIANCE_TEST_TOKENS} to this model's {0}")]
    Context(usize),
    /// llama.cpp would not set up the cache.
    #[error(
        "its cache cannot be set up; lower --slots or --context-tokens, or change --cache-type"
    )]
    NoCache,
    /// It failed the invariance test.
    #[error("{variance}, so its replies would not be exact; {}", remedy(*variance, *cache))]
    Variant {
        /// How.
        variance: Variance,
        /// The setting that is most often to blame.
        cache: CacheType,
    },
}

fn remedy(variance: Variance, cache: CacheType) -> &'static str {
    match (variance, cache) {
        (Variance::Nonsense, _) => "the file is probably damaged, so fetch it again",
        (_, CacheType::F16) => "set --cache-type to bf16 or q8_0",
        _ => {
            "give --model a file whose weights are all Q4_0 or Q4_1, or else build with \
             GGML_CPU_REPACK=OFF and GGML_LLAMAFILE=OFF, and run with GGML_CPU_TILED_MM=0"
        }
    }
}
