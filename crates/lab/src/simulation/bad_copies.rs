//! A network that loses, delays, damages and misplaces copies of KV blocks.
//!
//! TLS would let no real network do this, but bad memory or a bug might. The stand-in panics if a pass
//! attends to any block but the right one.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use async_trait::async_trait;
use link::{Io, Listener, Network, Purpose};
use protocol::Address;
use protocol::kv_transfer::{Block, Request};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// One block in this many is lost, delayed, damaged or misplaced.
const ODDS: u32 = 8;

/// The offset of the purpose in a link's greeting, after its name and version.
const PURPOSE_AT: usize = 10;

/// `network`, with a seed for its faults.
pub(super) struct BadCopies(pub(super) Arc<dyn Network>, pub(super) u64);

#[async_trait]
impl Network for BadCopies {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.0.listen(address).await
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let (io, rng) = (self.0.connect(address).await?, StdRng::seed_from_u64(self.1));
        Ok(Box::new(Connection { io, rng, carries_blocks: None, earlier: None }))
    }
}

struct Connection {
    io: Box<dyn Io>,
    rng: StdRng,
    /// Known from the first write, which gives the link's purpose.
    carries_blocks: Option<bool>,
    earlier: Option<Block>,
}

impl Connection {
    /// Changes the blocks in any whole frames, and no frame's length.
    fn tamper(&mut self, mut frames: &mut [u8]) -> Option<()> {
        loop {
            let (length, rest) = frames.split_first_chunk_mut()?;
            let (frame, rest) = rest.split_at_mut_checked(u32::from_be_bytes(*length) as usize)?;
            if let Ok(Request::Store(mut blocks)) = protocol::decode(frame) {
                blocks.iter_mut().for_each(|block| self.spoil(block));
                let spoilt = protocol::encode(&Request::Store(blocks));
                if spoilt.len() == frame.len() {
                    frame.copy_from_slice(&spoilt);
                }
            }
            frames = rest;
        }
    }

    fn spoil(&mut self, block: &mut Block) {
        let earlier = self.earlier.replace(block.clone());
        let Some(earlier) = earlier.filter(|_| self.rng.random_ratio(1, ODDS)) else { return };
        match self.rng.random_range(0..3) {
            // This one is lost, and an earlier one comes again, late.
            0 => *block = earlier,
            1 => block.copy = earlier.copy,
            _ => {
                let mut bytes = block.copy.bytes.to_vec();
                let at = self.rng.random_range(0..bytes.len());
                bytes[at] ^= 1;
                block.copy.bytes = bytes.into();
            }
        }
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if !*self
            .carries_blocks
            .get_or_insert(bytes.get(PURPOSE_AT) == Some(&(Purpose::KvTransfer as u8)))
        {
            return Pin::new(&mut self.io).poll_write(cx, bytes);
        }
        let mut bytes = bytes.to_vec();
        self.tamper(&mut bytes);
        Pin::new(&mut self.io).poll_write(cx, &bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_shutdown(cx)
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.io).poll_read(cx, buffer)
    }
}
