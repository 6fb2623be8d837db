//! A reply that is not stored, in a form that only the holder of its key can read.
//!
//! Every replica must make the same bytes, so the cipher is AES-256-GCM-SIV, which needs no random nonce.
//! The reply is sealed in parts, so that a reader pays only for the tokens that it reads.

use aes_gcm_siv::aead::{Aead, Payload};
use aes_gcm_siv::{Aes256GcmSiv, KeyInit, Nonce};
use protocol::StreamId;
use protocol::serving::{Opened, SealKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::request::BodyDigest;
use crate::text::{Excerpt, Text};

/// How many tokens are sealed together.
pub(super) const PART_TOKENS: usize = 128;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Sealed {
    /// An empty message, which shows whether a key is the right one. If it is, any other message that does
    /// not open has gone bad in this replica's memory.
    key_check: Ciphertext,
    description: Ciphertext,
    parts: Box<[Ciphertext]>,
}

type Ciphertext = bytes::Bytes;

/// Each message has its own nonce, so that none can pass for another.
#[derive(Clone, Copy)]
enum Message {
    KeyCheck,
    Description,
    Part(usize),
}

/// A key, for the messages of one stream.
pub(super) struct Cipher {
    cipher: Aes256GcmSiv,
    stream: [u8; 16],
}

impl Sealed {
    pub(super) fn new(cipher: &Cipher, body: BodyDigest, opened: &Opened, text: Text<'_>) -> Self {
        let length = text.reply.len();
        let part = |index: usize| {
            let positions = index * PART_TOKENS..length.min((index + 1) * PART_TOKENS);
            cipher.seal(Message::Part(index), &text.excerpt(positions))
        };
        Self {
            key_check: cipher.seal(Message::KeyCheck, &()),
            description: cipher.seal(Message::Description, &(body, opened)),
            parts: (0..length.div_ceil(PART_TOKENS)).map(part).collect(),
        }
    }

    pub(super) fn key_check(&self) -> &[u8] {
        &self.key_check
    }

    pub(super) fn opens_with(&self, cipher: &Cipher) -> bool {
        cipher.open::<()>(Message::KeyCheck, &self.key_check).is_some()
    }

    pub(super) fn description(&self, cipher: &Cipher) -> Option<(BodyDigest, Opened)> {
        cipher.open(Message::Description, &self.description)
    }

    pub(super) fn part(&self, cipher: &Cipher, index: usize) -> Option<Excerpt> {
        cipher.open(Message::Part(index), self.parts.get(index)?)
    }

    /// Lets a test change the key check, the description and the first part, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> [&mut Ciphertext; 3] {
        [&mut self.key_check, &mut self.description, &mut self.parts[0]]
    }
}

impl Message {
    fn nonce(self) -> Nonce {
        let number = match self {
            Self::KeyCheck => 0,
            Self::Description => 1,
            Self::Part(index) => 2 + index as u128,
        };
        std::array::from_fn(|at| number.to_le_bytes()[at]).into()
    }
}

impl Cipher {
    pub(super) fn new(key: SealKey, stream: StreamId) -> Self {
        Self { cipher: Aes256GcmSiv::new(&key.0.into()), stream: stream.0.to_le_bytes() }
    }

    fn seal(&self, message: Message, value: &impl Serialize) -> Ciphertext {
        let payload = Payload { msg: &protocol::encode(value), aad: &self.stream };
        let sealed = self.cipher.encrypt(&message.nonce(), payload);
        sealed.expect("no message comes near the cipher's limit of 64 GiB").into()
    }

    fn open<T: DeserializeOwned>(&self, message: Message, sealed: &[u8]) -> Option<T> {
        let payload = Payload { msg: sealed, aad: &self.stream };
        protocol::decode(&self.cipher.decrypt(&message.nonce(), payload).ok()?).ok()
    }
}
