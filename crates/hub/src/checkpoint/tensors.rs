//! The tensors in a checkpoint's safetensors files, which are read a few rows at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};

use architecture::Conversion;
use half::{bf16, f16};
use safetensors::tensor::{Dtype, Metadata};

use crate::Error;

/// The format's own limit.
const MOST_HEADER_BYTES: u64 = 100_000_000;

/// The tensors of the language model, by their names less any prefix such as `model.`.
pub(crate) struct Tensors {
    all: BTreeMap<String, Tensor>,
    untaken: BTreeSet<String>,
}

#[derive(Clone)]
pub(crate) struct Tensor {
    pub(crate) name: String,
    shape: Vec<usize>,
    kind: Dtype,
    path: PathBuf,
    offset: u64,
    /// Which half of each matrix's rows is wanted, if not both.
    half: Option<usize>,
}

impl Tensors {
    pub(super) fn open(
        folder: &Path,
        shards: &[String],
        conversion: &Conversion,
    ) -> Result<Self, Error> {
        let mut tensors = BTreeMap::new();
        for shard in shards {
            let path = folder.join(shard);
            let (header, start) = read_header(&path, shard)?;
            for (full_name, info) in header.tensors() {
                let Some(name) = conversion.short_name(&full_name) else { continue };
                let (shape, offset) = (info.shape.clone(), start + info.data_offsets.0 as u64);
                let tensor = Tensor {
                    name: name.into(),
                    shape,
                    kind: info.dtype,
                    path: path.clone(),
                    offset,
                    half: None,
                };
                if tensors.insert(name.to_owned(), tensor).is_some() {
                    return Err(Error::damaged(shard, format!("it repeats {name}")));
                }
            }
        }
        Ok(Self { untaken: tensors.keys().cloned().collect(), all: tensors })
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.all.contains_key(name)
    }

    /// Gives a tensor, which must have this shape, or one `half` of it. The number of columns comes last.
    pub(crate) fn take(
        &mut self,
        name: &str,
        shape: &[usize],
        half: Option<usize>,
    ) -> Result<Tensor, Error> {
        Ok(Tensor { half, ..self.take_of(&[Dtype::F32, Dtype::F16, Dtype::BF16], name, shape)? })
    }

    /// The same for a tensor of bytes.
    pub(crate) fn take_bytes(&mut self, name: &str, shape: &[usize]) -> Result<Tensor, Error> {
        self.take_of(&[Dtype::U8], name, shape)
    }

    fn take_of(&mut self, kinds: &[Dtype], name: &str, shape: &[usize]) -> Result<Tensor, Error> {
        self.untaken.remove(name);
        let tensor = self.all.get(name).ok_or_else(|| Error::NoFile(format!("tensor {name}")))?;
        if !kinds.contains(&tensor.kind) {
            return Err(Error::Unsupported(format!("the type {:?}, of {name},", tensor.kind)));
        }
        if tensor.shape != shape {
            let fault = format!("its shape is {:?}, and config.json says {shape:?}", tensor.shape);
            return Err(Error::damaged(name, fault));
        }
        Ok(tensor.clone())
    }

    /// Refuses a tensor that was not taken, since it must belong to a feature that is not supported.
    pub(crate) fn finish(self) -> Result<(), Error> {
        let left = self.untaken.first();
        left.map_or(Ok(()), |name| Err(Error::Unsupported(format!("the tensor {name}"))))
    }
}

impl Tensor {
    /// Its wanted rows, in runs of at most `each`. A vector is one row.
    pub(crate) fn runs(&self, each: usize) -> impl Iterator<Item = Range<usize>> + use<> {
        let rows: usize = self.shape.iter().rev().skip(1).product();
        let length = if self.half.is_some() { self.shape[self.shape.len() - 2] / 2 } else { rows };
        let starts = (self.half.unwrap_or(0) * length..rows).step_by(2 * length);
        starts.flat_map(move |start| {
            let end = start + length;
            (start..end).step_by(each).map(move |first| first..end.min(first + each))
        })
    }

    pub(crate) fn read_bytes(&self, rows: Range<usize>) -> Result<Vec<u8>, Error> {
        let row_bytes = self.shape[self.shape.len() - 1] * self.kind.bitsize() / 8;
        let mut bytes = vec![0; rows.len() * row_bytes];
        let read = File::open(&self.path).and_then(|mut file| {
            file.seek(SeekFrom::Start(self.offset + (rows.start * row_bytes) as u64))?;
            file.read_exact(&mut bytes)
        });
        read.map(|()| bytes).map_err(Error::at(&self.path))
    }

    pub(crate) fn read(&self, rows: Range<usize>) -> Result<Vec<f32>, Error> {
        let bytes = self.read_bytes(rows)?;
        let halves = bytes.as_chunks().0.iter().copied();
        let values: Vec<f32> = match self.kind {
            Dtype::F16 => halves.map(|half| f16::from_le_bytes(half).to_f32()).collect(),
            Dtype::BF16 => halves.map(|half| bf16::from_le_bytes(half).to_f32()).collect(),
            _ => bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect(),
        };
        if !values.iter().all(|value| value.is_finite()) {
            return Err(Error::damaged(&self.name, "a weight is NaN or infinite"));
        }
        Ok(values)
    }

    /// Whether another tensor of the same shape has the same values.
    pub(crate) fn equals(&self, other: &Self) -> Result<bool, Error> {
        for rows in self.runs(1024) {
            if self.read(rows.clone())? != other.read(rows)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// A file's header, and where its data starts.
fn read_header(path: &Path, name: &str) -> Result<(Metadata, u64), Error> {
    let failed = |error: std::io::Error| match error.kind() {
        ErrorKind::NotFound => Error::NoFile(name.into()),
        ErrorKind::UnexpectedEof => Error::damaged(name, "it ends inside its header"),
        _ => Error::Io(path.into(), error),
    };
    let mut file = File::open(path).map_err(failed)?;
    let mut length = [0; 8];
    file.read_exact(&mut length).map_err(failed)?;
    if &length == b"version " {
        return Err(Error::damaged(name, "it is only a pointer; run `git lfs pull`"));
    }
    let length = u64::from_le_bytes(length);
    if length > MOST_HEADER_BYTES {
        return Err(Error::damaged(name, "it has no safetensors header"));
    }
    let mut header = vec![0; length as usize];
    file.read_exact(&mut header).map_err(failed)?;
    // This checks that the tensors follow one another, and that each has the size of its shape.
    let header: Metadata =
        serde_json::from_slice(&header).map_err(|it| Error::damaged(name, it))?;
    let expected = (8 + length).saturating_add(header.data_len() as u64);
    let found = file.metadata().map_err(failed)?.len();
    if found != expected {
        return Err(Error::damaged(name, format!("it has {found} bytes of {expected}")));
    }
    Ok((header, 8 + length))
}
