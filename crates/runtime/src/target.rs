//! The model that anchors run.

mod placement;

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use architecture::Architecture;
use chat_template::NoCallFormat;
use gguf::Gguf;
use model::{
    BlockId, Fingerprint, Logits, Model, NotABlock, Segment, SegmentLogits, Tokenizer, Verifier,
};
use tokenizer::{ChatTokenizer, Vocabulary, read_template};

use self::placement::Output;
use crate::transformer::Transformer;
use crate::weights::Weights;
use crate::{Error, Hardware};

/// The default length of the context, unless the model was trained on less.
const USUAL_CONTEXT_TOKENS: usize = 8192;
/// The shortest context that is allowed. It has room for the fixed chats from which a model's
/// id is made.
const LEAST_CONTEXT_TOKENS: usize = 256;
/// While one of these threads reads a run of a file, the others hash the run before it.
const DIGEST_THREADS: usize = 4;
const DIGEST_RUN_BYTES: u64 = 4 << 20;

/// The settings of a target model.
#[derive(Clone, Debug, Default)]
pub struct Settings {
    /// The most tokens of one stream. By default 8,192, or the model's own limit if that is lower.
    pub context_tokens: Option<usize>,
    /// A Jinja template to use instead of the file's own.
    pub chat_template: Option<String>,
    /// See [`Vocabulary::read_for_target`].
    pub guesses_end_tokens: bool,
}

/// A GGUF model whose logits depend on the text alone.
pub struct CpuTarget {
    pub(crate) transformer: Transformer,
    vocabulary: Arc<Vocabulary>,
    tokenizer: Arc<ChatTokenizer>,
    context_tokens: usize,
    fingerprint: Fingerprint,
    weights_and_settings: Fingerprint,
    /// One for each segment of the last pass.
    outputs: Vec<Output>,
}

/// Lends one segment's logits to the thread that verifies it.
struct Reader<'a> {
    model: &'a CpuTarget,
    segment: usize,
}

impl SegmentLogits for Reader<'_> {
    fn after(&mut self, node: Option<usize>) -> Logits<'_> {
        self.model.row(self.segment, node)
    }
}

impl CpuTarget {
    /// A model with an empty cache.
    pub fn load(path: &Path, settings: &Settings, hardware: Hardware) -> Result<Self, Error> {
        let mut file = Gguf::open(path)?;
        let architecture = Architecture::read(&mut file)?;
        let allowed = LEAST_CONTEXT_TOKENS..=architecture.context_tokens;
        let context_tokens =
            settings.context_tokens.unwrap_or(USUAL_CONTEXT_TOKENS.min(*allowed.end()));
        if !allowed.contains(&context_tokens) {
            return Err(Error::Context(allowed));
        }
        let vocabulary = Arc::new(Vocabulary::read_for_target(&file, settings.guesses_end_tokens)?);
        let template = settings.chat_template.as_deref();
        let tokenizer = Arc::new(ChatTokenizer::read(&file, vocabulary.clone(), template)?);

        let (loaded, digest) = std::thread::scope(|scope| {
            let paths = file.paths.clone();
            let digest = scope.spawn(move || digest_files(&paths));
            (
                Weights::load(file, &architecture, vocabulary.size(), hardware),
                digest.join().expect("hashing does not panic"),
            )
        });
        let mut digest = digest.map_err(gguf::Error::from)?;
        let fingerprint = digest.finalize().into();
        digest
            .update(&(context_tokens as u64).to_le_bytes())
            .update(template.unwrap_or("").as_bytes());
        let (weights, mut backend) = loaded?;
        backend.verifies = true;
        let transformer = Transformer::new(weights, backend);
        if !transformer.agrees_with_portable_kernels() {
            return Err(Error::WrongKernels(hardware.instructions.name()));
        }
        Ok(Self {
            transformer,
            vocabulary,
            tokenizer,
            context_tokens,
            fingerprint,
            weights_and_settings: digest.finalize().into(),
            outputs: Vec::new(),
        })
    }

    /// Why this model's chats with tools get the fallback format, if they do. Loads no weights.
    pub fn no_call_format(path: &Path, settings: &Settings) -> Result<Option<NoCallFormat>, Error> {
        let file = Gguf::open(path)?;
        let (vocabulary, replacement) =
            (Vocabulary::read(&file)?, settings.chat_template.as_deref());
        Ok(read_template(&file, &vocabulary, replacement)?.no_call_format())
    }

    /// Whether [`Settings::guesses_end_tokens`] makes any difference to this model. Loads no weights.
    pub fn has_lookalike_end_tokens(path: &Path) -> Result<bool, Error> {
        Ok(Vocabulary::read(&Gguf::open(path)?)?.has_lookalikes())
    }

    /// The memory that a cached token takes.
    pub fn bytes_per_token(&self) -> usize {
        self.transformer.cache.span_bytes() / self.block_tokens()
    }

    /// Keeps a path of draft nodes for each of some segments of the last pass.
    fn keep_paths<'a>(&mut self, paths: impl Iterator<Item = (usize, &'a [usize])> + Clone) {
        let (cache, outputs) = (&mut self.transformer.cache, &self.outputs);
        cache.keep(paths.clone().flat_map(|(index, path)| outputs[index].moves(path)).collect());
        // The next pass brings the states up to date. Only one that reaches a new span cannot wait.
        cache.settle(paths.map(|(index, path)| outputs[index].text(path.len())), usize::MAX);
    }

    fn row(&self, segment: usize, after: Option<usize>) -> Logits<'_> {
        self.vocabulary.logits(self.transformer.logits(self.outputs[segment].logits_index(after)))
    }
}

/// Every byte goes into the digest, so that anchors notice if one's copy has a flipped bit.
fn digest_files(paths: &[PathBuf]) -> std::io::Result<blake3::Hasher> {
    // Rayon's global pool would keep its threads for as long as the process runs.
    let threads = rayon::ThreadPoolBuilder::new().num_threads(DIGEST_THREADS).build();
    let threads = threads.map_err(std::io::Error::other)?;
    let (mut digest, mut bytes, mut next) = (blake3::Hasher::new(), Vec::new(), Vec::new());
    for path in paths {
        let file = File::open(path)?;
        loop {
            next.clear();
            let read = || (&file).take(DIGEST_RUN_BYTES).read_to_end(&mut next);
            let (count, ()) = threads.join(read, || _ = digest.update_rayon(&bytes));
            std::mem::swap(&mut bytes, &mut next);
            if count? == 0 {
                break;
            }
        }
    }
    Ok(digest)
}

impl Model for CpuTarget {
    fn tokenizer(&self) -> Arc<dyn Tokenizer> {
        self.tokenizer.clone()
    }

    fn context_tokens(&self) -> usize {
        self.context_tokens
    }

    fn block_tokens(&self) -> usize {
        self.transformer.cache.span_tokens()
    }

    fn fills_every_core(&self) -> bool {
        let threads = self.transformer.backend.threads.count();
        std::thread::available_parallelism().is_ok_and(|cores| threads >= cores.get())
    }

    fn weights_fingerprint(&self) -> Fingerprint {
        self.fingerprint
    }

    fn weights_and_settings(&self) -> Fingerprint {
        self.weights_and_settings
    }

    fn forward(&mut self, batch: &[Segment]) {
        self.forward_unless(batch, &AtomicBool::new(false));
    }

    fn forward_unless(&mut self, batch: &[Segment], cancelled: &AtomicBool) -> bool {
        let cache = &mut self.transformer.cache;
        cache.forget_drafts([]);
        let tables = Vec::from_iter(batch.iter().map(|it| placement::blocks(cache, &it.blocks)));
        let (inputs, outputs) = placement::place(batch, &tables, cache.is_recurrent());
        self.outputs = outputs;
        let is_done = self.transformer.forward_unless(&inputs, cancelled);
        if !is_done {
            self.transformer.cache.forget_drafts([]);
        }
        is_done
    }

    fn logits(&mut self, segment: usize, after: Option<usize>) -> Logits<'_> {
        self.row(segment, after)
    }

    fn keep(&mut self, segment: usize, path: &[usize]) {
        self.keep_paths(std::iter::once((segment, path)));
    }

    fn verify_each(&mut self, batch: &[Segment], verify: &Verifier) {
        let mut paths = vec![Vec::new(); batch.len()];
        self.transformer.backend.threads.run_each(&mut paths, |segment, path| {
            *path = verify(segment, &mut Reader { model: self, segment });
        });
        self.keep_paths(paths.iter().map(Vec::as_slice).enumerate());
        self.transformer.cache.forget_drafts([]);
    }

    fn share(&self, jobs: usize, job: &(dyn Fn(usize) + Sync)) {
        self.transformer.backend.threads.run_each(&mut vec![(); jobs], |index, ()| job(index));
    }

    fn free(&mut self, block: BlockId) {
        let cache = &mut self.transformer.cache;
        placement::blocks(cache, &[block]).iter().for_each(|&block| cache.free(block));
    }

    fn export(&mut self, block: BlockId) -> Vec<u8> {
        let cache = &mut self.transformer.cache;
        cache.export(&placement::blocks(cache, &[block]), cache.span_tokens())
    }

    fn import(&mut self, block: BlockId, bytes: &[u8]) -> Result<(), NotABlock> {
        self.import_part(block, self.block_tokens(), bytes)
    }

    fn export_part(&mut self, block: BlockId, tokens: usize) -> Option<Vec<u8>> {
        let (cache, block) = (&mut self.transformer.cache, [block]);
        let span = placement::blocks(cache, &block);
        cache.can_export(&span, tokens).then(|| cache.export(&span, tokens))
    }

    fn import_part(
        &mut self,
        block: BlockId,
        tokens: usize,
        bytes: &[u8],
    ) -> Result<(), NotABlock> {
        let cache = &mut self.transformer.cache;
        cache.import(&placement::blocks(cache, &[block]), tokens, bytes)
    }
}
