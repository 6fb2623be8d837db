//! Messages between a worker and its parent.
//!
//! A frame is a length in eight bytes, and then a value in postcard. The parent sends a call as one
//! frame. Everything that the worker sends begins with one of the bytes in [`tag`].

use std::io::{self, Read};

use serde::Serialize;
use serde::de::DeserializeOwned;

/// The first byte of a worker's message.
pub(crate) mod tag {
    /// A frame with the call's response follows, and then a frame with its usage.
    pub(crate) const ANSWER: u8 = 0;
    /// How much more memory the worker needs follows, in eight bytes. The parent grants it by sending
    /// one byte, or else hangs up.
    pub(crate) const NEEDS_MEMORY: u8 = 1;
    /// The call is still running. Nothing follows. If the call runs in slices, it now waits until the
    /// parent sends one byte.
    pub(crate) const HEARTBEAT: u8 = 9;
    /// This and the tags below are the worker's last byte before it exits.
    pub(crate) const OUT_OF_TIME: u8 = 2;
    pub(crate) const OUT_OF_MEMORY: u8 = 3;
    pub(crate) const CRASHED: u8 = 4;
    pub(crate) const TIMED_OUT: u8 = 5;
    pub(crate) const UNKNOWN_SERVICE: u8 = 6;
    pub(crate) const CANNOT_CONTINUE: u8 = 7;
    pub(crate) const OUT_OF_WORK: u8 = 8;
}

/// Adds a frame to the end of `message`.
pub(crate) fn append(mut message: Vec<u8>, value: &impl Serialize) -> io::Result<Vec<u8>> {
    let start = message.len() + size_of::<u64>();
    message.resize(start, 0);
    let mut message = postcard::to_extend(value, message).map_err(io::Error::other)?;
    let length = (message.len() - start) as u64;
    message[start - size_of::<u64>()..start].copy_from_slice(&length.to_le_bytes());
    Ok(message)
}

pub(crate) fn read<T: DeserializeOwned>(reader: &mut impl Read) -> io::Result<T> {
    let length = u64::from_le_bytes(read_bytes(reader)?);
    let mut bytes = Vec::new();
    reader.take(length).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

pub(crate) fn read_bytes<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes)?;
    Ok(bytes)
}
