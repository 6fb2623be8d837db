//! The part of a file that comes before its tensors.

use std::io::Read;

use gguf_rs_lib::format::{GGUFTensorType, GGUFValueType, Metadata, MetadataValue};

use crate::ARCHITECTURE;

/// The header and each tensor are padded to a multiple of this. It is GGUF's default, which holds unless
/// the key `general.alignment` gives another.
pub const ALIGNMENT: usize = 32;
/// The keys follow the format's name, its version, the number of tensors and their own number.
pub(crate) const KEYS_START: usize = 24;

/// What a file's header says of one tensor.
pub struct Entry<'a> {
    /// Its name.
    pub name: &'a str,
    /// Its dimensions, with the number of columns first.
    pub shape: Vec<usize>,
    /// How its values are encoded.
    pub kind: GGUFTensorType,
    /// Its size, without padding.
    pub bytes: usize,
}

impl<'a> Entry<'a> {
    /// For a tensor whose rows are whole blocks of its `kind`.
    pub fn new(name: &'a str, shape: Vec<usize>, kind: GGUFTensorType) -> Self {
        let block_bytes = kind.block_size_bytes().expect("the type is one of GGUF's");
        let bytes = shape.iter().product::<usize>() / kind.block_size() * block_bytes;
        Self { name, shape, kind, bytes }
    }
}

/// The header of a file whose tensors follow in the order of their `entries`.
pub fn header(metadata: &Metadata, entries: &[Entry]) -> gguf_rs_lib::Result<Vec<u8>> {
    let long = |number: usize| (number as u64).to_le_bytes();
    let mut header =
        [&b"GGUF"[..], &3u32.to_le_bytes(), &long(entries.len()), &long(metadata.len())].concat();
    metadata.write_to(&mut header)?;
    let mut offset = 0;
    for Entry { name, shape, kind, bytes } in entries {
        header.extend(long(name.len()).into_iter().chain(name.bytes()));
        header.extend((shape.len() as u32).to_le_bytes());
        header.extend(shape.iter().copied().flat_map(long));
        header.extend((*kind as u32).to_le_bytes().into_iter().chain(long(offset)));
        offset += bytes.next_multiple_of(ALIGNMENT);
    }
    Ok(header)
}

/// The model's family, if the first bytes of a file name it.
pub fn architecture_in(beginning: &[u8]) -> Option<String> {
    let mut rest = beginning.get(KEYS_START..).unwrap_or_default();
    let (_, name) = std::iter::from_fn(|| read_entry(&mut rest)).find(|it| it.0 == ARCHITECTURE)?;
    name.as_str().map(Into::into)
}

/// Reads a key and its value.
pub(crate) fn read_entry(rest: &mut impl Read) -> Option<(String, MetadataValue)> {
    let key = MetadataValue::read_from(rest, GGUFValueType::String).ok()?;
    let kind = MetadataValue::read_from(rest, GGUFValueType::U32).ok()?.as_u64()?;
    let kind = GGUFValueType::from_u32(kind as u32).ok()?;
    Some((key.as_str()?.into(), MetadataValue::read_from(rest, kind).ok()?))
}
