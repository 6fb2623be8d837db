//! A GGUF model's metadata and tensors, with errors that name the key or the tensor.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use gguf_rs_lib::format::{GGUFTensorType, Metadata, MetadataValue};
use gguf_rs_lib::reader::GGUFFileReader;

use crate::hyphens::WithoutHyphens;
use crate::{Error, floats};

/// One file, or the several into which `llama-gguf-split` has cut a large model.
pub struct Gguf {
    /// The files, in order.
    pub paths: Vec<PathBuf>,
    /// Once this returns true, reading a tensor fails.
    pub is_abandoned: Option<Box<dyn Fn() -> bool + Send + Sync>>,
    /// The model's metadata, all of which is in the first file. A hyphen in a key has become an underscore.
    pub metadata: Metadata,
    /// A tensor is removed from here when it is read.
    pub tensors: BTreeMap<String, Tensor>,
}

/// Where a tensor is, and what it holds.
pub struct Tensor {
    /// How its values are encoded.
    pub kind: GGUFTensorType,
    /// The tensor's dimensions, with the number of columns first.
    pub shape: Vec<usize>,
    /// Which of the files has it, and where.
    part: usize,
    offset: u64,
    /// Its size in the file.
    pub bytes: usize,
}

impl Gguf {
    /// Opens a model's file. If the model is in several files, `path` must be the first.
    pub fn open(path: &Path) -> Result<Self, Error> {
        let (metadata, tensors) = (Metadata::new(), BTreeMap::new());
        let mut this = Self { paths: Vec::new(), is_abandoned: None, metadata, tensors };
        this.metadata = this.add_part(path)?;
        let parts = this.get("split.count", count).unwrap_or(1);
        for part in 2..=parts {
            let path = path_of_part(path, part, parts).ok_or(Error::NotFirstPart(parts))?;
            this.add_part(&path).map_err(|error| Error::Part(path, error.into()))?;
        }
        Ok(this)
    }

    fn add_part(&mut self, path: &Path) -> Result<Metadata, Error> {
        let mut magic = Vec::new();
        File::open(path)?.take(4).read_to_end(&mut magic)?;
        if magic != b"GGUF" {
            return Err(Error::NotGguf);
        }
        // This checks that every tensor lies inside the file, and that no two overlap.
        let reader = GGUFFileReader::new(WithoutHyphens::new(BufReader::new(File::open(path)?))?)
            .map_err(|error| Error::Damaged(error.to_string()))?;
        for info in reader.tensor_infos() {
            let tensor = Tensor {
                kind: info.tensor_type(),
                shape: info.shape().dims().iter().map(|&size| size as usize).collect(),
                part: self.paths.len(),
                offset: reader.tensor_data_offset() + info.data_offset(),
                bytes: info.expected_data_size() as usize,
            };
            if self.tensors.insert(info.name().into(), tensor).is_some() {
                return Err(Error::Damaged(format!("{} is in two files", info.name())));
            }
        }
        self.paths.push(path.into());
        Ok(reader.metadata().clone())
    }

    /// The value of `key`, if it has one that `read` accepts.
    pub fn get<'a, T>(
        &'a self,
        key: &str,
        read: impl Fn(&'a MetadataValue) -> Option<T>,
    ) -> Option<T> {
        self.metadata.get(key).and_then(read)
    }

    /// The same, for a key that the file must have.
    pub fn require<'a, T>(
        &'a self,
        key: &str,
        read: impl Fn(&'a MetadataValue) -> Option<T>,
    ) -> Result<T, Error> {
        self.get(key, read).ok_or_else(|| Error::malformed(key))
    }

    /// The same, for a key whose value is a list.
    pub fn array<'a, T>(
        &'a self,
        key: &str,
        read: impl Fn(&'a MetadataValue) -> Option<T>,
    ) -> Result<Vec<T>, Error> {
        self.require(key, |value| match value {
            MetadataValue::Array(array) => array.iter().map(&read).collect(),
            _ => None,
        })
    }

    /// A setting that GGUF has no key for. Only a file that was converted from safetensors has it.
    pub fn own_flag(&self, name: &str) -> Option<bool> {
        self.get(&format!("draftmesh.{name}"), MetadataValue::as_bool)
    }

    /// Whether it has this tensor, which has not been read yet.
    pub fn has_tensor(&self, name: &str) -> bool {
        self.tensors.contains_key(name)
    }

    /// A tensor that nothing has asked for, which must belong to a feature that is not supported.
    pub fn unread_tensor(&self) -> Option<&str> {
        self.tensors.keys().next().map(String::as_str)
    }

    /// The size of the tensors that are yet to be read.
    pub fn tensor_bytes(&self) -> usize {
        self.tensors.values().map(|tensor| tensor.bytes).sum()
    }

    /// A tensor that is kept in floats. Some writers leave out a last dimension of one.
    pub fn floats(&mut self, name: &str, shape: &[usize]) -> Result<Vec<f32>, Error> {
        let is_stored =
            |shape: &&[usize]| self.tensors.get(name).is_some_and(|it| it.shape == *shape);
        let shape = shape.strip_suffix(&[1]).filter(is_stored).unwrap_or(shape);
        let tensor = self.take(name, shape)?;
        let mut bytes = vec![0; tensor.bytes];
        self.read_at(&tensor, 0, &mut bytes)?;
        floats(tensor.kind, &bytes).ok_or_else(|| Error::unsupported_type(name, tensor.kind))
    }

    /// Removes a tensor that must have this shape, for the caller to [read](Self::read_at).
    pub fn take(&mut self, name: &str, shape: &[usize]) -> Result<Tensor, Error> {
        if self.is_abandoned.as_ref().is_some_and(|is_abandoned| is_abandoned()) {
            return Err(Error::Unreadable(std::io::ErrorKind::Interrupted.into()));
        }
        let damaged = |fault: &str| Error::Damaged(format!("{name} {fault}"));
        let tensor = self.tensors.remove(name).ok_or_else(|| damaged("is missing"))?;
        if tensor.shape != shape {
            return Err(damaged(&format!("has the shape {:?}, and not {shape:?}", tensor.shape)));
        }
        Ok(tensor)
    }

    /// Fills `bytes` from a tensor, beginning with its byte `first`.
    pub fn read_at(&self, tensor: &Tensor, first: usize, bytes: &mut [u8]) -> std::io::Result<()> {
        let mut file = File::open(&self.paths[tensor.part])?;
        file.seek(SeekFrom::Start(tensor.offset + first as u64))?;
        file.read_exact(bytes)
    }
}

/// For example `big-00002-of-00003.gguf`, if `first` is `big-00001-of-00003.gguf`.
fn path_of_part(first: &Path, part: usize, parts: usize) -> Option<PathBuf> {
    let suffix = |part: usize| format!("-{part:05}-of-{parts:05}.gguf");
    let stem = first.file_name()?.to_str()?.strip_suffix(&suffix(1))?;
    Some(first.with_file_name(stem.to_owned() + &suffix(part)))
}

/// Reads a whole number, of any width, that fits in 32 bits.
pub fn count(value: &MetadataValue) -> Option<usize> {
    let number = value.as_u64().or_else(|| value.as_i64()?.try_into().ok())?;
    Some(u32::try_from(number).ok()? as usize)
}
