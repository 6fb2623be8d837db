//! Writes a checkpoint as a GGUF file whose matrices are rotated and rounded to 8 bits.
//!
//! The bytes depend on the checkpoint's contents alone, since anchors serve together only if their
//! files have one digest. So the file holds no name, path or date, its keys are sorted, and every
//! number in it comes from arithmetic that IEEE 754 defines or from `libm`.

mod layout;
mod metadata;
mod smaller;
mod writer;

use std::path::{Path, PathBuf};

use gguf_rs_lib::format::{GGUFTensorType, GGUFValueType, MetadataValue};
use rayon::prelude::*;

use self::layout::{Change, Source, Weight};
pub use self::smaller::{SMALLER_COPY_VERSION, smaller_copy};
use self::writer::{Entry, Writer};
use crate::checkpoint::Checkpoint;
use crate::{Error, files};

/// Raise this whenever the same checkpoint would get other bytes, which changes its fingerprint.
const VERSION: u32 = 4;
/// The version that the previous release wrote. The backend runs such a file as that release did.
const EARLIER_VERSION: u32 = 3;
/// A thread converts the rows of one attention head at a time, and this many are held in memory.
const RUNS_AT_ONCE: usize = 64;

/// What to do if the only conversion of a model is one that the previous release made.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Earlier {
    Keep,
    Supersede,
}

/// Finds a model's conversion in its `folder`, or has `convert` write one. Clients ask for a model by
/// its file's name.
pub(crate) fn convert_once(
    folder: &Path,
    model: &str,
    earlier: Earlier,
    convert: impl FnOnce(&Path) -> Result<(), Error>,
) -> Result<PathBuf, Error> {
    let [old, new] = [EARLIER_VERSION, VERSION]
        .map(|version| folder.join(format!("v{version}")).join(format!("{model}.gguf")));
    if earlier == Earlier::Keep && old.exists() && !new.exists() {
        tracing::warn!(
            "{} is the previous release's conversion, and gives that release's text; see \"Converted \
             models\" in docs/real-models.md to replace it",
            old.display()
        );
        return Ok(old);
    }
    files::make_once(&new, convert).map(|()| new)
}

pub(crate) fn write(checkpoint: &Checkpoint, path: &Path) -> Result<(), Error> {
    let weights = layout::weights(&checkpoint.config, checkpoint.tensors()?)?;
    let metadata = metadata::describe(checkpoint).map_err(too_large)?;
    let entries = Vec::from_iter(weights.iter().map(|it| precision(it).entry(&it.name, &it.shape)));
    let mut writer = Writer::create(path, "converting the model to 8 bits", &metadata, &entries)?;

    // Rayon's global pool would keep its threads for as long as the process runs.
    let threads = rayon::ThreadPoolBuilder::new().build();
    let threads = threads.map_err(|error| Error::Io(path.into(), std::io::Error::other(error)))?;
    for weight in &weights {
        match &weight.source {
            Source::Computed(values) => {
                writer.put(&precision(weight).encode(values, &weight.shape))?
            }
            Source::Tensors(tensors, change) => {
                let head = checkpoint.config.head_width;
                let runs = tensors.iter().flat_map(|it| it.runs(head).map(move |rows| (it, rows)));
                for runs in Vec::from_iter(runs).chunks(RUNS_AT_ONCE) {
                    let encoded = runs.par_iter().map(|(tensor, rows)| {
                        let values = apply(*change, tensor.read(rows.clone())?, weight.shape[0]);
                        Ok(precision(weight).encode(&values, &weight.shape))
                    });
                    let encoded: Vec<Result<_, Error>> = threads.install(|| encoded.collect());
                    encoded.into_iter().try_for_each(|bytes| writer.put(&bytes?))?;
                }
            }
        }
        writer.align()?;
    }
    Ok(())
}

/// Vectors and routers stay in floats.
fn is_rounded(name: &str, shape: &[usize]) -> bool {
    shape.len() > 1 && !name.ends_with("ffn_gate_inp.weight")
}

fn too_large(error: impl std::fmt::Display) -> Error {
    Error::Unsupported(format!("so large a tokenizer ({error})"))
}

/// The `values` are one attention head's rows, or a whole vector.
fn apply(change: Change, values: Vec<f32>, columns: usize) -> Vec<f32> {
    match change {
        Change::None => values,
        Change::AddOne => values.into_iter().map(|value| value + 1.0).collect(),
        Change::InterleaveHalves => {
            let (first, second) = values.split_at(values.len() / 2);
            let pairs = first.chunks(columns).zip(second.chunks(columns));
            Vec::from_iter(pairs.flat_map(|(first, second)| [first, second])).concat()
        }
    }
}

fn precision(weight: &Weight) -> Precision {
    if weight.is_rounded { Precision::EightBits } else { Precision::Floats }
}

/// How a tensor is stored. All but floats are rotated.
#[derive(Clone, Copy)]
enum Precision {
    Floats,
    EightBits,
    FiveBits,
}

impl Precision {
    /// The bytes of some whole rows of a tensor of this `shape`.
    fn encode(self, values: &[f32], shape: &[usize]) -> Vec<u8> {
        match self {
            Self::Floats => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
            Self::EightBits => cpu::round_to_rotated(values, shape[0]),
            Self::FiveBits => cpu::round_to_five_bits(values, shape[0]),
        }
    }

    fn entry<'a>(self, name: &'a str, shape: &[usize]) -> Entry<'a> {
        let mut shape = shape.to_vec();
        let (kind, size) = match self {
            Self::Floats => (GGUFTensorType::F32, size_of::<f32>()),
            Self::EightBits => {
                shape[0] = cpu::rotated_row_bytes(shape[0]);
                (GGUFTensorType::I8, size_of::<i8>())
            }
            Self::FiveBits => {
                shape[0] = cpu::five_bit_row_bytes(shape[0]) / size_of::<i16>();
                (GGUFTensorType::I16, size_of::<i16>())
            }
        };
        Entry { name, bytes: shape.iter().product::<usize>() * size, shape, kind }
    }
}

/// Refuses a GGUF file whose first bytes show that it cannot be run.
pub(crate) fn check_beginning(name: &str, beginning: &[u8]) -> Result<(), Error> {
    if !beginning.starts_with(b"GGUF") {
        return Err(Error::damaged(name, "it is not a GGUF file"));
    }
    // The keys follow the format's version and two counts.
    let mut rest = beginning.get(24..).unwrap_or_default();
    let mut next = || {
        let key = MetadataValue::read_from(&mut rest, GGUFValueType::String).ok()?;
        let kind = MetadataValue::read_from(&mut rest, GGUFValueType::U32).ok()?.as_u64()?;
        let kind = GGUFValueType::from_u32(kind as u32).ok()?;
        Some((key, MetadataValue::read_from(&mut rest, kind).ok()?))
    };
    let found =
        std::iter::from_fn(&mut next).find(|it| it.0.as_str() == Some("general.architecture"));
    match found.as_ref().and_then(|(_, value)| value.as_str()) {
        Some(family) if !cpu::ARCHITECTURES.contains(&family) => {
            Err(Error::Unsupported(format!("the architecture {family}")))
        }
        _ => Ok(()),
    }
}
