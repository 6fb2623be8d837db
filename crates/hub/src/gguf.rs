//! Writes a checkpoint as a GGUF file whose matrices are rotated and rounded to 8 or 4 bits. Experts that are in
//! MXFP4 stay so, and the other matrices of such a model are in Q8_0, which multiplies the same inputs.
//!
//! The bytes depend on the checkpoint's contents alone, since anchors serve together only if their
//! files have one digest. So the file holds no name, path or date, its keys are sorted, and every
//! number in it comes from arithmetic that IEEE 754 defines or from `libm`.

mod layout;
mod metadata;
mod mxfp4;
mod outliers;
mod rounding;
mod smaller;
mod translated;
mod writer;

use std::path::{Path, PathBuf};

use architecture::{Origin, Weight};
use cpu::WeightFormat;
use gguf::Entry;
use gguf_rs_lib::format::{GGUFTensorType, Metadata};

use self::layout::Source;
pub use self::outliers::outlier_neurons;
pub use self::rounding::{Rounding, has_four_bits};
pub use self::smaller::{SMALLER_COPY_VERSION, smaller_copy};
pub use self::translated::copy_with_metadata;
pub use self::writer::Writer;
use crate::checkpoint::Checkpoint;
use crate::{Error, files};

/// Raise this whenever the same checkpoint would get other bytes, which changes its fingerprint.
const VERSION: u32 = 4;
/// The version that the previous release wrote. The backend runs such a file as that release did.
const EARLIER_VERSION: u32 = 3;

/// What to do if the only conversion of a model is one that the previous release made.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Earlier {
    Keep,
    Supersede,
}

/// Finds a model's conversion in its `folder`, or has `convert` write one. Clients ask for a model by
/// its file's name. If no `rounding` is given, the model that `describe` reads gets [the usual one](Rounding::usual).
pub(crate) fn convert_once(
    (folder, model): (&Path, &str),
    (earlier, rounding): (Earlier, Option<Rounding>),
    describe: impl Fn() -> Result<Checkpoint, Error>,
    convert: impl FnOnce(&Checkpoint, Rounding, &Path) -> Result<(), Error>,
) -> Result<PathBuf, Error> {
    let path = |version, rounding| {
        let suffix = match rounding {
            Rounding::EightBits => String::new(),
            other => format!("-{}-bit", other.bits()),
        };
        folder.join(format!("v{version}{suffix}")).join(format!("{model}.gguf"))
    };
    // The checkpoint may have been deleted since it was converted.
    let is_converted =
        |&it: &Rounding| [EARLIER_VERSION, VERSION].iter().any(|&v| path(v, it).exists());
    let converted = || [Rounding::EightBits, Rounding::FourBits].into_iter().find(is_converted);
    let usual = || {
        describe()
            .map(|it| Rounding::usual(&it.conversion))
            .or_else(|error| converted().ok_or(error))
    };
    let rounding = rounding.map_or_else(usual, Ok)?;

    let [old, new] = [EARLIER_VERSION, VERSION].map(|version| path(version, rounding));
    if earlier == Earlier::Keep && old.exists() && !new.exists() {
        tracing::warn!(
            "{} is the previous release's conversion, and gives that release's text; see \"Converted \
             models\" in docs/real-models.md to replace it",
            old.display()
        );
        return Ok(old);
    }
    files::make_once(&new, |part| convert(&describe()?, rounding, part)).map(|()| new)
}

pub(crate) fn write(checkpoint: &Checkpoint, rounding: Rounding, path: &Path) -> Result<(), Error> {
    let sources = layout::weights(&checkpoint.conversion, checkpoint.tensors()?)?;
    let metadata = metadata::describe(checkpoint).map_err(too_large)?;
    let formats = rounding.formats(&Vec::from_iter(sources.iter().map(|it| &*it.weight.name)));
    let format = |weight: &Weight| match formats(&weight.name, &weight.shape) {
        WeightFormat::Floats => WeightFormat::Floats,
        _ if checkpoint.conversion.is_mxfp4 => WeightFormat::Q8_0,
        format => format,
    };
    let entries = Vec::from_iter(sources.iter().map(|Source { weight: it, .. }| match it.origin {
        Origin::Mxfp4 { .. } => Entry::new(&it.name, it.shape.clone(), GGUFTensorType::MXFP4),
        _ => format(it).entry(&it.name, &it.shape),
    }));
    let task = format!("converting the model to {} bits", rounding.bits());
    let mut writer = Writer::create(path, &task, &metadata, &entries)?;

    // Rayon's global pool would keep its threads for as long as the process runs.
    let threads = rayon::ThreadPoolBuilder::new().build();
    let threads = threads.map_err(|error| Error::Io(path.into(), std::io::Error::other(error)))?;
    let write_each = || {
        sources.iter().try_for_each(|source| {
            write_tensor(&mut writer, source, format(&source.weight), &sources)?;
            writer.align()
        })
    };
    threads.install(write_each)
}

fn write_tensor(
    writer: &mut Writer,
    source: &Source,
    format: WeightFormat,
    all: &[Source],
) -> Result<(), Error> {
    let Source { weight, tensors } = source;
    match &weight.origin {
        Origin::Computed(values) => writer.put(&format.encode(values, &weight.shape)),
        &Origin::Mxfp4 { is_interleaved, .. } => {
            mxfp4::write(writer, [&tensors[0], &tensors[1]], &weight.shape, is_interleaved)
        }
        Origin::Saved { .. } => {
            let outliers = match format {
                WeightFormat::FourBits => outliers::of_inputs(weight, all)?,
                _ => Vec::new(),
            };
            let encode = |values: Vec<f32>, expert: usize| {
                format.encode_with_outliers(
                    &values,
                    &weight.shape,
                    outliers.get(expert).map_or(&[], |it| it),
                )
            };
            source.map_runs(encode, |bytes| writer.put(&bytes))
        }
    }
}

/// The keys and the tensors that the conversion of a checkpoint would have. Its `folder` needs no weights.
pub fn outline(folder: &Path) -> Result<(Metadata, Vec<Weight>), Error> {
    let checkpoint = Checkpoint::read(folder, true)?;
    let weights = checkpoint.conversion.least_weights();
    Ok((metadata::describe(&checkpoint).map_err(too_large)?, weights.collect()))
}

/// Removes the keys that say how another file's tensors were stored, for a copy of that file.
fn forget_layout(metadata: &mut Metadata) {
    for key in
        ["split.no", "split.count", "split.tensors.count", "general.file_type", "general.alignment"]
    {
        metadata.remove(key);
    }
}

fn too_large(error: impl std::fmt::Display) -> Error {
    Error::Unsupported(format!("so large a tokenizer ({error})"))
}

/// Refuses a GGUF file whose first bytes show that it cannot be run.
pub(crate) fn check_beginning(name: &str, beginning: &[u8]) -> Result<(), Error> {
    if !beginning.starts_with(b"GGUF") {
        return Err(Error::damaged(name, "it is not a GGUF file"));
    }
    let family = gguf::architecture_in(beginning);
    family.map_or(Ok(()), |it| architecture::check_name(&it)).map_err(Error::in_file(name))
}
