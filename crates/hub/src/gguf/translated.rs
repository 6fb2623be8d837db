//! A copy of a draft model with other metadata, by which it drafts for a target of another vocabulary.

use std::path::{Path, PathBuf};

use gguf::{Entry, Gguf};
use gguf_rs_lib::format::Metadata;

use super::Writer;
use crate::{Error, files};

const CHUNK_BYTES: usize = 1 << 20;

/// A file called `name` with the tensors of `model` and this `metadata`, which is written unless it exists.
/// It is kept below `folder`, under a digest of its contents, and has the same bytes on any machine.
pub fn copy_with_metadata(
    model: &Gguf,
    mut metadata: Metadata,
    folder: &Path,
    name: &str,
) -> Result<PathBuf, Error> {
    super::forget_layout(&mut metadata);
    let entries = Vec::from_iter(model.tensors.iter().map(|(name, it)| Entry {
        name,
        shape: it.shape.clone(),
        kind: it.kind,
        bytes: it.bytes,
    }));
    let mut digest = blake3::Hasher::new();
    digest.update(&gguf::header(&metadata, &entries).map_err(super::too_large)?);
    for path in &model.paths {
        let hashed = std::fs::File::open(path).and_then(|file| digest.update_reader(file));
        hashed.map_err(Error::at(path))?;
    }
    let out = folder.join(&digest.finalize().to_hex()[..32]).join(name);
    files::make_once(&out, |part| {
        let mut writer = Writer::create(part, "translating the draft model", &metadata, &entries)?;
        for tensor in model.tensors.values() {
            for first in (0..tensor.bytes).step_by(CHUNK_BYTES) {
                let mut chunk = vec![0; CHUNK_BYTES.min(tensor.bytes - first)];
                model.read_at(tensor, first, &mut chunk).map_err(Error::at(&model.paths[0]))?;
                writer.put(&chunk)?;
            }
            writer.align()?;
        }
        Ok(())
    })?;
    Ok(out)
}
