//! Writes a checkpoint as a GGUF file whose matrices are rotated and rounded to 8 bits. Experts that are in
//! MXFP4 stay so, and the other matrices of such a model are in Q8_0, which multiplies the same inputs.
//!
//! The bytes depend on the checkpoint's contents alone, since anchors serve together only if their
//! files have one digest. So the file holds no name, path or date, its keys are sorted, and every
//! number in it comes from arithmetic that IEEE 754 defines or from `libm`.

mod layout;
mod metadata;
mod mxfp4;
mod rounding;
mod smaller;
mod translated;
mod writer;

use std::path::{Path, PathBuf};

use architecture::{Origin, Weight};
use cpu::WeightFormat;
use gguf::Entry;
use gguf_rs_lib::format::{GGUFTensorType, Metadata};
use rayon::prelude::*;

pub use self::rounding::Rounding;
pub use self::smaller::{SMALLER_COPY_VERSION, smaller_copy};
pub use self::translated::copy_with_metadata;
pub use self::writer::Writer;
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
    let weights = layout::weights(&checkpoint.conversion, checkpoint.tensors()?)?;
    let metadata = metadata::describe(checkpoint).map_err(too_large)?;
    let format =
        |weight: &Weight| match Rounding::EightBits.format(&weight.name, &weight.shape, false) {
            WeightFormat::EightBits if checkpoint.conversion.is_mxfp4 => WeightFormat::Q8_0,
            format => format,
        };
    let entries = Vec::from_iter(weights.iter().map(|(it, _)| match it.origin {
        Origin::Mxfp4 { .. } => Entry::new(&it.name, it.shape.clone(), GGUFTensorType::MXFP4),
        _ => format(it).entry(&it.name, &it.shape),
    }));
    let mut writer = Writer::create(path, "converting the model to 8 bits", &metadata, &entries)?;

    // Rayon's global pool would keep its threads for as long as the process runs.
    let threads = rayon::ThreadPoolBuilder::new().build();
    let threads = threads.map_err(|error| Error::Io(path.into(), std::io::Error::other(error)))?;
    for (weight, tensors) in &weights {
        match &weight.origin {
            Origin::Computed(values) => {
                writer.put(&format(weight).encode(values, &weight.shape))?
            }
            &Origin::Mxfp4 { is_interleaved, .. } => {
                let tensors = [&tensors[0], &tensors[1]];
                mxfp4::write(&mut writer, tensors, &weight.shape, is_interleaved)?;
            }
            &Origin::Saved { change, rows: each, .. } => {
                let runs = tensors.iter().flat_map(|it| it.runs(each).map(move |rows| (it, rows)));
                for runs in Vec::from_iter(runs).chunks(RUNS_AT_ONCE) {
                    let encoded = runs.par_iter().map(|(tensor, rows)| {
                        let values = change(tensor.read(rows.clone())?, weight.shape[0]);
                        Ok(format(weight).encode(&values, &weight.shape))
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
