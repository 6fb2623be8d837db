//! A stream that has ended, with only what a resume needs. Its prompt is not kept.

use std::ops::Range;

use imbl::Vector;
use model::{Fingerprint, Logprobs, SpeltTokens, Token};
use protocol::integrity::Checked;
use protocol::serving::{End, Opened, Origin, Refusal, SealKey, Summary};
use protocol::versioned::Since;
use protocol::{Position, StreamId, digest};
use serde::{Deserialize, Serialize};

use super::level::Level;
use super::sealed::{Cipher, PART_TOKENS, Sealed};
use crate::request::{BodyDigest, STREAM_BYTES};
use crate::state::checksums::Checksums;
use crate::text::{Excerpt, Text, reply_bytes};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ended {
    /// For a sealed stream, this is [`without_secrets`].
    opened: Opened,
    end: End,
    vocabulary: Fingerprint,
    content: Content,
    /// Covers how the stream ended, and for a sealed stream, all that is not ciphertext.
    checksum: [u8; 8],
    /// Set only if the reply is complete.
    pub(super) summary: Since<22, Checked<Option<Summary>>>,
    pub(super) spelt_tokens: Since<22, Checked<SpeltTokens>>,
    pub(super) level: Since<22, Checked<Level>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Content {
    Plain(Plain),
    Sealed(Sealed),
}

/// A reply that is not sealed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(in crate::state) struct Plain {
    pub body: BodyDigest,
    pub reply: Box<[Token]>,
    pub logprobs: Vector<Logprobs>,
    pub origins: Box<[Origin]>,
    pub checksums: Checksums,
}

impl Plain {
    fn text(&self) -> Text<'_> {
        Text { reply: &self.reply, logprobs: &self.logprobs, origins: &self.origins }
    }

    /// What it is charged, sealed or not. That is never more than its request's `most_bytes`.
    pub(super) fn bytes(&self, Opened { label, format, model, .. }: &Opened) -> u64 {
        let origins = size_of_val(&*self.origins);
        STREAM_BYTES
            + (label.len() + model.len() + protocol::encoded_len(format) + origins) as u64
            + reply_bytes(self.reply.len(), self.logprobs.iter().map(|it| it.top.len()).max())
    }
}

impl Ended {
    /// The record of a stream that ends now. It is sealed if `opened` has a key.
    pub(super) fn new(
        id: StreamId,
        mut opened: Opened,
        end: End,
        vocabulary: Fingerprint,
        plain: Plain,
    ) -> Self {
        opened.ended = true;
        let mut is_sound = true;
        let content = match opened.key.take() {
            None => Content::Plain(plain),
            Some(key) => {
                is_sound = plain.checksums.describes(plain.body, &opened)
                    && plain.checksums.covers(plain.text(), 0..plain.reply.len());
                let sealed = Sealed::new(&Cipher::new(key, id), plain.body, &opened, plain.text());
                opened = without_secrets(opened);
                Content::Sealed(sealed)
            }
        };
        let (checksum, summary, spelt_tokens, level) = Default::default();
        let mut ended =
            Self { opened, end, vocabulary, content, checksum, summary, spelt_tokens, level };
        // The cipher would vouch for text that had already gone bad, so such a record gets no checksum.
        if is_sound {
            ended.checksum = ended.compute_checksum();
        }
        ended
    }

    fn compute_checksum(&self) -> [u8; 8] {
        let ending = (self.end, self.opened.committed, self.opened.ended);
        match &self.content {
            Content::Plain(plain) => digest("draftmesh stream end", &(ending, plain.reply.len())),
            Content::Sealed(sealed) => {
                digest("draftmesh sealed stream", &(ending, &self.opened, sealed.key_check()))
            }
        }
    }

    fn is_sound(&self) -> bool {
        self.checksum == self.compute_checksum()
    }

    pub(crate) fn end(&self) -> End {
        self.end
    }

    pub(crate) fn committed(&self) -> Position {
        self.opened.committed
    }

    pub(crate) fn vocabulary(&self) -> Fingerprint {
        self.vocabulary
    }

    pub(super) fn is_sealed(&self) -> bool {
        matches!(self.content, Content::Sealed(_))
    }

    /// Its tokens, unless it is sealed.
    pub(crate) fn reply(&self) -> Option<&[Token]> {
        match &self.content {
            Content::Plain(plain) => Some(&plain.reply),
            Content::Sealed(_) => None,
        }
    }

    /// Whether it is sealed with a key other than `key`. A record that has gone bad cannot tell.
    pub(super) fn is_closed_to(&self, id: StreamId, key: Option<SealKey>) -> bool {
        let Content::Sealed(sealed) = &self.content else { return false };
        !key.is_some_and(|key| sealed.opens_with(&Cipher::new(key, id))) && self.is_sound()
    }

    /// The digest of its request, and its description. See [`Stream::describe`](super::Stream::describe).
    pub(super) fn describe(
        &self,
        id: StreamId,
        key: Option<SealKey>,
    ) -> Result<(Option<BodyDigest>, Opened), Refusal> {
        let found = match &self.content {
            _ if !self.is_sound() => None,
            _ if self.is_closed_to(id, key) => Some((None, self.opened.clone())),
            Content::Plain(Plain { body, checksums, .. }) => {
                checksums.describes(*body, &self.opened).then(|| (Some(*body), self.opened.clone()))
            }
            Content::Sealed(sealed) => key
                .and_then(|key| sealed.description(&Cipher::new(key, id)))
                .map(|(body, opened)| (Some(body), Opened { key, ..opened })),
        };
        found.ok_or(Refusal::Unavailable)
    }

    /// The tokens at these positions, which must lie within one sealed part. `None` if they have gone bad.
    pub(super) fn excerpt(
        &self,
        id: StreamId,
        key: Option<SealKey>,
        positions: Range<usize>,
    ) -> Option<Excerpt> {
        match &self.content {
            _ if !self.is_sound() => None,
            _ if positions.is_empty() => Some(Excerpt::default()),
            Content::Plain(plain) => plain.checksums.excerpt(plain.text(), positions),
            Content::Sealed(sealed) => {
                let part = sealed.part(&Cipher::new(key?, id), positions.start / PART_TOKENS)?;
                let (mut excerpt, first) = (Excerpt::default(), positions.start % PART_TOKENS);
                excerpt.extend(part, first..first + positions.len());
                Some(excerpt)
            }
        }
    }

    /// Lets a test change a reply that is not sealed, and its label, as faulty memory would.
    #[cfg(test)]
    pub(super) fn damage(&mut self) -> (&mut Plain, &mut bytes::Bytes) {
        let Content::Plain(plain) = &mut self.content else { panic!("it is sealed") };
        (plain, &mut self.opened.label)
    }

    #[cfg(test)]
    pub(super) fn damage_sealed(&mut self) -> [&mut bytes::Bytes; 3] {
        let Content::Sealed(sealed) = &mut self.content else { panic!("it is not sealed") };
        sealed.damage()
    }
}

/// What anyone who can name a sealed stream may know of it.
pub(super) fn without_secrets(opened: Opened) -> Opened {
    Opened { seed: 0, format: Default::default(), label: Default::default(), key: None, ..opened }
}
