//! Which model a subcommand runs, the stand-in or a real one.

use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use chat_template::NoCallFormat;
use clap::ValueEnum;
use model::{BatchDraftModel, DraftLimits, DraftModel, Fingerprint, Model, SettingValues};
use runtime::{CpuTarget, Hardware, InstructionSet, load_drafter};
use stand_in::{StandInBatchDraft, StandInDraft, Target, Weights};

use crate::context::context_tokens;
use crate::memory::Memory;

/// A draft model is small, and more threads would mostly wait for each other.
const MOST_DRAFT_THREADS: NonZero<u16> = NonZero::new(8).unwrap();

/// The flags that choose a target model. Anchors and `generate` give the same replies only if they
/// have the same flags.
#[derive(Clone, Default, clap::Args)]
pub struct Choice {
    /// Build the stand-in model from this text. Every anchor and peer needs the same
    #[arg(long, value_name = "FILE")]
    pub corpus: Option<PathBuf>,
    /// Run this real model instead of the stand-in: a Hugging Face name, a folder of safetensors or a GGUF file. An anchor also takes the folder that `draftmesh init` fills. See docs/real-models.md
    #[arg(long, value_name = "MODEL", conflicts_with = "corpus")]
    pub model: Option<PathBuf>,
    /// The most tokens in one chat with --model, reply included [default: by --context-mib, or else 8192]
    #[arg(long, value_name = "N")]
    pub context_tokens: Option<usize>,
    /// Give a chat as many tokens as fit in this much KV cache, from 8192 to the model's limit. `init` and `up` set this for a new cluster
    #[arg(long, value_name = "MiB")]
    pub context_mib: Option<u32>,
    /// The format to which --model's safetensors are converted. A GGUF file keeps its own [default: 8-bit; a new cluster of `up` chooses by the model's size]
    #[arg(long, value_name = "FORMAT", value_enum)]
    pub weights_format: Option<WeightsFormat>,
    /// A Jinja chat template for --model, instead of the one in its file
    #[arg(long, value_name = "FILE", requires = "model")]
    pub chat_template: Option<PathBuf>,
    /// The threads that run --model [default: one for each core, up to 32]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZero<u16>>,
    /// The SIMD instructions for --model. They change no text. The speed of amx has not been
    /// measured [default: the best of the others]
    #[arg(long, value_name = "amx|avx512|avx2|portable", value_parser = instructions)]
    pub instructions: Option<InstructionSet>,
    /// The text of the chat template. If this is set, --chat-template is not read.
    #[arg(skip)]
    pub template_text: Option<String>,
    /// Read a standard GGUF file's end tokens as release 0.3.0 did.
    #[arg(skip)]
    pub guesses_end_tokens: bool,
}

/// The formats to which a checkpoint can be converted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum WeightsFormat {
    /// Rotated, and rounded to 8 bits
    #[default]
    #[value(name = "8-bit")]
    EightBit,
    /// Rotated, and mostly rounded to 4 bits. It takes little over half the memory, and is less exact
    #[value(name = "4-bit")]
    FourBit,
}

impl WeightsFormat {
    /// The format of a converted `file`. Any other file counts as 8-bit, which is never recorded.
    pub fn of(file: &Path) -> Self {
        if hub::has_four_bits(file) { Self::FourBit } else { Self::EightBit }
    }

    /// The format among a cluster's [recorded settings](Choice::recorded_settings).
    pub fn in_settings(settings: &SettingValues) -> Result<Self> {
        settings.get("weights-format").map_or(Ok(Self::EightBit), |name| name.parse())
    }

    /// Its name as a setting, unless it is the format that release 0.3.0 implied.
    pub fn recorded(self) -> Option<String> {
        (self != Self::EightBit).then(|| self.to_string())
    }
}

impl std::fmt::Display for WeightsFormat {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no value is skipped").get_name())
    }
}

impl std::str::FromStr for WeightsFormat {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        ValueEnum::from_str(name, false).map_err(|_| anyhow!("{name} is not a format of weights"))
    }
}

impl From<WeightsFormat> for hub::Rounding {
    fn from(format: WeightsFormat) -> Self {
        match format {
            WeightsFormat::EightBit => Self::EightBits,
            WeightsFormat::FourBit => Self::FourBits,
        }
    }
}

/// The flags that size a real model's KV cache.
#[derive(Clone, Copy, clap::Args)]
pub struct CacheSize {
    /// The most memory that --model's KV cache takes. It always holds two whole chats
    #[arg(long, value_name = "MiB", default_value_t = 4096)]
    pub cache_mib: u32,
    /// Size that cache for this many whole chats instead
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(2..=256))]
    pub slots: Option<u16>,
}

/// The flags that say what a peer's draft models run on.
#[derive(Clone, Copy, clap::Args)]
pub struct DraftHardware {
    /// The threads that run a draft model [default: one for every two cores, up to 8]
    #[arg(long, value_name = "N")]
    pub threads: Option<NonZero<u16>>,
    /// The SIMD instructions that they use [default: the best that there are]
    #[arg(long, value_name = "amx|avx512|avx2|portable", value_parser = instructions)]
    pub instructions: Option<InstructionSet>,
}

impl DraftHardware {
    /// The model in a file, and the fingerprint of its vocabulary. See [`load_drafter`].
    pub fn load(
        self,
        path: &Path,
        limits: Arc<DraftLimits>,
        is_abandoned: impl Fn() -> bool + Send + Sync + 'static,
    ) -> Result<(Box<dyn DraftModel>, Fingerprint)> {
        let (model, vocabulary) = load_drafter(path, self.hardware(), limits, is_abandoned)?;
        Ok((model, vocabulary))
    }

    fn hardware(self) -> Hardware {
        Hardware {
            threads: self.threads.unwrap_or_else(|| threads_each(2).min(MOST_DRAFT_THREADS)),
            instructions: self.instructions.unwrap_or_else(InstructionSet::best),
        }
    }
}

/// A target model.
pub struct Loaded {
    /// The model.
    pub model: Box<dyn Model>,
    /// The tokens that its KV cache may hold. The stand-in's cache takes next to no memory, so it has
    /// no size of its own.
    pub cache_tokens: Option<usize>,
    /// What one token takes in its KV cache.
    pub bytes_per_token: usize,
}

impl Choice {
    /// Replaces --model with the file to load. See [`resolve`].
    pub fn resolve(&mut self) -> Result<()> {
        resolve_as("--model", &mut self.model, self.weights_format.unwrap_or_default(), 1)
    }

    /// The context that the flags give to --model, if they give any.
    pub fn context(&self) -> Result<Option<usize>> {
        match (self.context_tokens, self.context_mib, &self.model) {
            (None, Some(mib), Some(path)) => {
                context_tokens(path, mib).with_context(|| unusable(path)).map(Some)
            }
            (given, ..) => Ok(given),
        }
    }

    /// The cost profile to use if none is given. A real model is charged nothing extra.
    pub fn usual_cost(&self) -> &'static str {
        if self.model.is_some() { "free" } else { "reference" }
    }

    /// What a real model runs on. The stand-in needs nothing of the kind.
    pub fn hardware(&self) -> Option<Hardware> {
        self.model.is_some().then(|| Hardware {
            threads: self.threads.unwrap_or_else(|| threads_each(1)),
            instructions: self.instructions.unwrap_or_else(InstructionSet::best),
        })
    }

    /// Loads the model, to serve with a cache of some size or else to run one stream at a time.
    pub fn load(&self, serving: Option<CacheSize>) -> Result<Loaded> {
        let Some((path, hardware)) = self.model.as_ref().zip(self.hardware()) else {
            let model = Box::new(Target::new(weights(self.corpus.as_deref())?));
            return Ok(Loaded {
                model,
                cache_tokens: None,
                bytes_per_token: Target::BYTES_PER_TOKEN,
            });
        };
        cpu_target(path, &self.settings()?, hardware, serving).with_context(|| unusable(path))
    }

    /// Loads the draft model that an anchor runs beside this target, from `file` or else the stand-in's.
    /// Also returns the fingerprint of its vocabulary.
    pub fn load_draft_model(
        &self,
        file: Option<&Path>,
    ) -> Result<(Box<dyn BatchDraftModel>, Fingerprint)> {
        let Some((path, hardware)) = file.zip(self.hardware()) else {
            let weights = weights(self.corpus.as_deref())?;
            let vocabulary = weights.tokenizer().fingerprint();
            return Ok((
                Box::new(StandInBatchDraft::new(weights, StandInBatchDraft::AGREEMENT)),
                vocabulary,
            ));
        };
        // The two models take turns, so each may use all the threads.
        let (model, vocabulary) = load_drafter(path, hardware, Arc::default(), || false)?;
        Ok((model, vocabulary))
    }

    /// A warning for the operator, if a real model's chats with tools do not get its own format.
    pub fn fallback_warning(&self) -> Result<Option<String>> {
        let Some(path) = &self.model else { return Ok(None) };
        let reason = CpuTarget::no_call_format(path, &self.settings()?);
        let warning = |reason| match reason {
            NoCallFormat::Broken(_) => format!("chats with tools are refused, because {reason}"),
            _ => format!("tools are offered in the fallback format, because {reason}"),
        };
        Ok(reason.with_context(|| unusable(path))?.map(warning))
    }

    /// Whether [`Self::guesses_end_tokens`] would make this another model.
    pub fn has_lookalike_end_tokens(&self) -> bool {
        let check = |path| CpuTarget::has_lookalike_end_tokens(path).unwrap_or(false);
        self.model.as_deref().is_some_and(check)
    }

    /// The text of the chat template that replaces the model's own, if there is one.
    pub fn read_template(&self) -> Result<Option<String>> {
        let read = |file: &PathBuf| {
            text_file::read(file)
                .with_context(|| format!("cannot read --chat-template {}", file.display()))
        };
        let known = self.template_text.clone().map(Ok);
        known.or_else(|| self.chat_template.as_ref().map(read)).transpose()
    }

    /// The settings that a cluster records with this model, besides its context. Any that has the value
    /// which release 0.3.0 implied is left out, so adding a setting changes no existing record.
    pub fn recorded_settings(&self) -> SettingValues {
        // The file decides, since an anchor is often given one that another command has converted.
        let format = self.model.as_deref().and_then(|file| WeightsFormat::of(file).recorded());
        let template =
            self.template_text.as_ref().map(|it| blake3::hash(it.as_bytes()).to_string());
        let values = [("weights-format", format), ("chat-template", template)].into_iter();
        values.filter_map(|(name, value)| Some((name.into(), value?))).collect()
    }

    fn settings(&self) -> Result<runtime::Settings> {
        let chat_template = self.read_template()?;
        let (context_tokens, guesses_end_tokens) = (self.context()?, self.guesses_end_tokens);
        Ok(runtime::Settings { context_tokens, chat_template, guesses_end_tokens })
    }
}

/// Replaces a Hugging Face name or a folder of safetensors with a GGUF file, which is downloaded or
/// converted the first time. Any other path is left as it is. An error calls the model `flag`.
pub fn resolve<'a>(flag: &str, models: impl IntoIterator<Item = &'a mut PathBuf>) -> Result<()> {
    resolve_as(flag, models, WeightsFormat::EightBit, 1)
}

/// The same in any `format`, if this machine is to hold so many `copies` of each model.
pub fn resolve_as<'a>(
    flag: &str,
    models: impl IntoIterator<Item = &'a mut PathBuf>,
    format: WeightsFormat,
    copies: usize,
) -> Result<()> {
    for model in models {
        *model = hub::resolve(model, &hub_settings(format, copies))
            .with_context(|| format!("cannot use {flag} {}", model.display()))?;
    }
    Ok(())
}

/// The environment's settings, which also refuse to download a model unless so many `copies` fit in memory.
pub fn hub_settings(format: WeightsFormat, copies: usize) -> hub::Settings {
    let memory = Memory::known().map(|it| it.total / copies.max(1) as u64);
    hub::Settings { memory, rounding: Some(format.into()), ..hub::Settings::from_env() }
}

fn cpu_target(
    path: &Path,
    settings: &runtime::Settings,
    hardware: Hardware,
    serving: Option<CacheSize>,
) -> Result<Loaded> {
    let model = CpuTarget::load(path, settings, hardware)?;
    let chat_tokens = model.context_tokens().next_multiple_of(model.block_tokens());
    let cache_tokens = serving.map(|CacheSize { cache_mib, slots }| match slots {
        Some(slots) => usize::from(slots) * chat_tokens,
        None => (((cache_mib as usize) << 20) / model.bytes_per_token()).max(2 * chat_tokens),
    });
    Ok(Loaded { bytes_per_token: model.bytes_per_token(), model: Box::new(model), cache_tokens })
}

fn instructions(name: &str) -> Result<InstructionSet, String> {
    let names = Vec::from_iter(InstructionSet::available().into_iter().map(InstructionSet::name));
    InstructionSet::named(name).ok_or_else(|| format!("this machine has only {}", names.join(", ")))
}

/// The stand-in model that `--corpus` describes, or else the built-in one.
pub fn weights(corpus: Option<&Path>) -> Result<Arc<Weights>> {
    let Some(path) = corpus else { return Ok(Weights::built_in()) };
    let corpus = text_file::read(path)
        .with_context(|| format!("cannot read --corpus {}", path.display()))?;
    Weights::from_corpus(&corpus).map_err(|error| anyhow!("cannot use --corpus: {error}"))
}

/// A stand-in draft model, and the fingerprint of its vocabulary.
pub fn stand_in_drafter(
    weights: Arc<Weights>,
    agreement: f32,
) -> (Box<dyn DraftModel>, Fingerprint) {
    let vocabulary = weights.tokenizer().fingerprint();
    (Box::new(StandInDraft::new(weights, agreement)), vocabulary)
}

/// The real draft model in a file, and the fingerprint of its vocabulary.
pub fn drafter(
    path: &Path,
    threads: Option<NonZero<u16>>,
) -> Result<(Box<dyn DraftModel>, Fingerprint)> {
    let hardware = DraftHardware { threads, instructions: None };
    hardware.load(path, Arc::default(), || false).with_context(|| unusable(path))
}

/// AVX2, which is what most desktops have, if this machine has it too.
pub fn desktop_instructions() -> Option<InstructionSet> {
    instructions("avx2").ok()
}

/// How many threads each of `sharers` models on this machine should have. A model's threads wait
/// for each other many times a pass, so having one more than there are cores costs far more than
/// having one too few.
pub fn threads_each(sharers: usize) -> NonZero<u16> {
    let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
    NonZero::new((cores / sharers).min(32) as u16).unwrap_or(NonZero::<u16>::MIN)
}

pub(crate) fn unusable(path: &Path) -> String {
    format!("cannot use --model {}", path.display())
}
