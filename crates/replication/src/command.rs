//! An encoded command, and the checksum that goes with it from its proposer to every machine.
//!
//! A command that had gone bad would give the same wrong state in a replay as it did the first time.
//! So its checksum is made once, and is verified whenever the command is applied, replayed, encoded or
//! decoded. One that goes bad in a buffer counts as a malformed message, or as a corrupt disk.

use std::fmt;

use bytes::Bytes;
use protocol::integrity::verify;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::Error;

/// It prints as its length, since logs must hold no text.
#[derive(Clone)]
pub(crate) struct Command {
    pub(crate) bytes: Bytes,
    checksum: [u8; 8],
}

impl Command {
    pub(crate) fn new(bytes: impl Into<Bytes>) -> Self {
        let bytes = bytes.into();
        Self { checksum: checksum(&bytes), bytes }
    }

    /// Its bytes, unless they have gone bad. `index` is where it was logged.
    pub(crate) fn verified(&self, index: u64) -> Result<&[u8], Error> {
        if self.is_intact() { Ok(&self.bytes) } else { Err(Error::Damaged { index }) }
    }

    fn is_intact(&self) -> bool {
        checksum(&self.bytes) == self.checksum
    }
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a digest is longer")
}

impl Serialize for Command {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        verify(self.is_intact());
        (&self.bytes, self.checksum).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Command {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, checksum) = Deserialize::deserialize(deserializer)?;
        let command = Some(Self { bytes, checksum }).filter(Self::is_intact);
        command.ok_or_else(|| de::Error::custom("a command has the wrong checksum"))
    }
}

impl fmt::Display for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} bytes", self.bytes.len())
    }
}

impl fmt::Debug for Command {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use protocol::integrity::is_damage;
    use protocol::{decode, encode};

    use super::*;

    #[test]
    fn a_command_that_has_gone_bad_is_encoded_for_no_link_and_no_disk() {
        let command = Command { bytes: "round".into(), ..Command::new("sound") };
        let encoded = catch_unwind(AssertUnwindSafe(|| encode(&command)));
        assert!(encoded.is_err_and(|payload| is_damage(&*payload)));
    }

    #[test]
    fn a_command_that_goes_bad_in_a_buffer_gets_no_checksum_of_its_own() {
        let sound = encode(&Command::new("sound"));
        assert_eq!(decode::<Command>(&sound).unwrap().bytes, "sound");
        for bit in 0..8 * sound.len() {
            let mut buffer = sound.clone();
            buffer[bit / 8] ^= 1 << (bit % 8);
            assert!(decode::<Command>(&buffer).is_err(), "{bit}");
        }
    }
}
