//! Revokes old certificates without distributing a revocation list.
//!
//! A cluster's certificates are issued in numbered generations, and each names the oldest generation
//! that is still good. Whoever has seen a certificate refuses any older than that. So a terminal
//! learns of a revocation from its next handshake with an anchor.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, ReadBuf};

use crate::Io;

/// The first byte of a serial number that holds a generation. It also keeps the number positive.
const MARK: u8 = 1;

/// A certificate's generation, as its serial number encodes it. A serial number in any other form
/// means generation zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Generation {
    /// Goes up each time that certificates are issued.
    pub number: u32,
    /// Generations before this one are revoked.
    pub oldest_valid: u32,
}

impl Generation {
    /// A serial number that encodes this generation. The `random` part keeps serial numbers unique.
    pub fn serial_number(self, random: [u8; 8]) -> Vec<u8> {
        [&[MARK][..], &self.number.to_be_bytes(), &self.oldest_valid.to_be_bytes(), &random]
            .concat()
    }

    /// Whether certificates of this generation may replace those of `present`. They must be later,
    /// and must not bring back a generation that was revoked.
    pub fn follows(self, present: Self) -> bool {
        self > present && self.oldest_valid >= present.oldest_valid
    }

    pub(crate) fn of(certificate: &[u8]) -> Self {
        let certificate = certificate.into();
        let parsed = webpki::EndEntityCert::try_from(&certificate);
        match parsed.as_ref().map(|parsed| parsed.serial()) {
            Ok(&[MARK, a, b, c, d, e, f, g, h, ref random @ ..]) if random.len() == 8 => Self {
                number: u32::from_be_bytes([a, b, c, d]),
                oldest_valid: u32::from_be_bytes([e, f, g, h]),
            },
            _ => Self::default(),
        }
    }
}

/// The oldest generation that this process accepts.
#[derive(Clone, Default)]
pub(crate) struct Floor(Arc<AtomicU32>);

impl Floor {
    /// Raises the floor to what a certificate says is the oldest valid generation. The certificate
    /// must have been verified.
    pub(crate) fn raise(&self, seen: Generation) {
        self.0.fetch_max(seen.oldest_valid, Relaxed);
    }

    pub(crate) fn get(&self) -> u32 {
        self.0.load(Relaxed)
    }

    /// Refuses a connection whose other end has `shown` a revoked certificate, now or at a later read.
    pub(crate) fn guard(&self, shown: Generation, io: impl Io) -> io::Result<Box<dyn Io>> {
        self.raise(shown);
        self.check(shown)?;
        let (reader, writer) = tokio::io::split(io);
        Ok(Box::new(tokio::io::join(Revocable { reader, shown, floor: self.clone() }, writer)))
    }

    fn check(&self, shown: Generation) -> io::Result<()> {
        match shown.number >= self.0.load(Relaxed) {
            true => Ok(()),
            false => Err(io::Error::other("the other end's certificate has been revoked")),
        }
    }
}

struct Revocable<R> {
    reader: R,
    shown: Generation,
    floor: Floor,
}

impl<R: AsyncRead + Unpin> AsyncRead for Revocable<R> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.floor.check(self.shown)?;
        Pin::new(&mut self.reader).poll_read(context, buffer)
    }
}
