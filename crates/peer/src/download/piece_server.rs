//! `draftmesh-peer serve-pieces`: the process that serves a terminal's neighbours.
//!
//! It is the only part of a terminal that opens a port, so it is given no chat and no join token. The peer writes
//! [`Permit`]s to its standard input, and it answers each with the grant and its address. It ends when the last has expired.
//!
//! A neighbour sends a grant and a piece's index, as four bytes in big-endian order. It gets the
//! [sealed](super::sealing) piece, or nothing.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, Read, Seek, SeekFrom, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use link::{Io, Network, PendingConnections, Tcp};
use protocol::pieces::{GRANT_LIFE, Grant, PIECE_BYTES};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Semaphore, watch};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::sealing;
use crate::model_cache::PART_EXTENSION;

/// How long a neighbour has to ask for a piece and to take it.
pub(super) const PIECE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CONNECTIONS: usize = 128;
/// Each holds a piece in memory.
const MAX_TRANSFERS: usize = 8;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

/// Lets the holders of a grant have the first so many pieces of the file with this path.
pub(super) struct Permit {
    pub(super) grant: Grant,
    pub(super) pieces: u32,
    pub(super) path: PathBuf,
}

impl Permit {
    pub(super) fn to_line(&self) -> String {
        format!("{} {} {}\n", u128::from_be_bytes(self.grant), self.pieces, self.path.display())
    }

    fn from_line(line: &str) -> Option<Self> {
        let mut words = line.splitn(3, ' ');
        let grant = words.next()?.parse::<u128>().ok()?.to_be_bytes();
        Some(Self { grant, pieces: words.next()?.parse().ok()?, path: words.next()?.into() })
    }
}

/// Each permit, and when it expires.
type Permits = BTreeMap<Grant, (Permit, Instant)>;

pub(crate) fn run(listen: SocketAddr) -> anyhow::Result<()> {
    crate::lower_priority().context("cannot lower this process's priority")?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(2)
        .enable_all()
        .build()?;
    let ended = runtime.block_on(serve(listen));
    runtime.shutdown_background();
    ended.with_context(|| format!("cannot serve neighbours at {listen}; check --share-listen"))
}

async fn serve(listen: SocketAddr) -> io::Result<()> {
    let mut listener = Tcp.listen(&listen.to_string()).await?;
    let (address, (permitting, permits)) = (listener.address()?, watch::channel(Permits::new()));
    std::thread::spawn(move || read_permits(&address, &permitting));
    let (connections, transfers) =
        (PendingConnections::default(), Arc::new(Semaphore::new(MAX_TRANSFERS)));
    let accepting = async {
        loop {
            let Ok((io, from)) = listener.accept_from().await else {
                sleep(ACCEPT_RETRY).await;
                continue;
            };
            let answering = timeout(PIECE_TIMEOUT, answer(io, permits.clone(), transfers.clone()));
            tokio::spawn(connections.enter(from).during(answering));
            connections.trim(MAX_CONNECTIONS);
        }
    };
    let mut latest = permits.clone();
    let until_expired =
        async { while let Ok(Ok(())) = timeout(GRANT_LIFE, latest.changed()).await {} };
    tokio::select! { () = until_expired => Ok(()), never = accepting => never }
}

/// Returns when the peer has ended.
fn read_permits(address: &str, permits: &watch::Sender<Permits>) -> Option<()> {
    for line in io::stdin().lock().lines() {
        let (permit, now) = (Permit::from_line(&line.ok()?)?, Instant::now());
        let number = u128::from_be_bytes(permit.grant);
        permits.send_modify(|permits| {
            permits.retain(|_, (_, expires)| now < *expires);
            permits.insert(permit.grant, (permit, now + GRANT_LIFE));
        });
        writeln!(io::stdout(), "{number} {address}").ok()?;
    }
    None
}

async fn answer(
    mut io: Box<dyn Io>,
    permits: watch::Receiver<Permits>,
    transfers: Arc<Semaphore>,
) -> io::Result<()> {
    let (grant, index) = (io.read_u128().await?.to_be_bytes(), io.read_u32().await?);
    let path = match permits.borrow().get(&grant) {
        Some((permit, expires)) if Instant::now() < *expires && index < permit.pieces => {
            permit.path.clone()
        }
        _ => return Ok(()),
    };
    let _transfer = transfers.acquire().await;
    io.write_all(&spawn_blocking(move || read_sealed(&path, index)).await??).await
}

fn read_sealed(whole: &Path, index: u32) -> io::Result<Vec<u8>> {
    // The peer renames the file once it is whole, which may be at any moment.
    let mut file =
        File::open(whole.with_extension(PART_EXTENSION)).or_else(|_| File::open(whole))?;
    let mut piece = Vec::with_capacity(PIECE_BYTES as usize + sealing::TAG_BYTES);
    file.seek(SeekFrom::Start(u64::from(index) * PIECE_BYTES))?;
    file.take(PIECE_BYTES).read_to_end(&mut piece)?;
    Ok(sealing::seal(blake3::hash(&piece).into(), piece))
}
