//! The peer's dealings with its neighbours: it runs the [piece server](super::piece_server), and asks theirs for pieces.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use protocol::Address;
use protocol::pieces::{MAX_SHUNNED, Offer};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::{TcpStream, UdpSocket};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use super::piece_server::{PIECE_TIMEOUT, Permit};
use super::sealing::TAG_BYTES;

/// A firewall may drop the attempt, and a neighbour is only a switch away.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// A server that could not start is not tried again for this long.
const RESTART_AFTER: Duration = Duration::from_secs(60);
/// Once neighbours have wasted this much of a download's time, it takes nothing more from any.
const MOST_WASTED: Duration = Duration::from_secs(30);
/// A failure counts as at least this long, since the anchor must then name another neighbour.
const LEAST_WASTED: Duration = Duration::from_secs(1);

/// Runs the piece server while there are grants for it to honour.
pub(crate) struct Serving {
    listen: SocketAddr,
    /// The route to one of these shows which of this machine's addresses is on the branch's network.
    anchors: Vec<Address>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    server: Option<Server>,
    failed_at: Option<Instant>,
    is_paused: bool,
}

struct Server {
    /// Dropping this kills it.
    _process: Child,
    permits: ChildStdin,
    addresses: Lines<BufReader<ChildStdout>>,
}

impl Serving {
    pub(crate) fn new(listen: SocketAddr, anchors: Vec<Address>) -> Self {
        Self { listen, anchors, state: Mutex::default() }
    }

    /// Lets the holders of a new grant have the first `pieces` of the file at `path`, for a few seconds.
    pub(super) async fn offer(&self, path: PathBuf, pieces: u32) -> Option<Offer> {
        let permit = Permit { grant: rand::random(), pieces, path };
        let mut state = self.state.lock().await;
        // A server that has had no permit for a while has ended, and is replaced.
        if let Some(server) = &mut state.server
            && let Ok(offer) = server.permit(&permit).await
        {
            return Some(offer);
        }
        state.server = None;
        if state.is_paused || state.failed_at.is_some_and(|at| at.elapsed() < RESTART_AFTER) {
            return None;
        }
        let starting = async { state.server.insert(self.start().await?).permit(&permit).await };
        let offer =
            starting.await.inspect_err(|error| tracing::warn!("cannot serve neighbours: {error}"));
        state.failed_at = offer.is_err().then(Instant::now);
        offer.ok()
    }

    /// A pause closes the port at once, and no download can open it again meanwhile.
    pub(super) async fn set_paused(&self, is_paused: bool) {
        let mut state = self.state.lock().await;
        state.server.take_if(|_| is_paused);
        state.is_paused = is_paused;
    }

    async fn start(&self) -> io::Result<Server> {
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("serve-pieces").arg(self.address().await?.to_string());
        // The environment may hold the join token, and a proxy's password. Windows opens no socket without this one.
        command.env_clear().envs(std::env::var_os("SystemRoot").map(|it| ("SystemRoot", it)));
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let (permits, addresses) =
            process.stdin.take().zip(process.stdout.take()).expect("both are piped");
        Ok(Server { _process: process, permits, addresses: BufReader::new(addresses).lines() })
    }

    /// Connecting a UDP socket only looks up the route, and sends nothing.
    async fn address(&self) -> io::Result<SocketAddr> {
        if !self.listen.ip().is_unspecified() {
            return Ok(self.listen);
        }
        let socket = UdpSocket::bind((self.listen.ip(), 0)).await?;
        for anchor in &self.anchors {
            if socket.connect(anchor).await.is_ok() {
                return Ok((socket.local_addr()?.ip(), self.listen.port()).into());
            }
        }
        Err(io::Error::other(
            "there is no route to an anchor; give --share-listen this machine's address",
        ))
    }
}

impl Server {
    async fn permit(&mut self, permit: &Permit) -> io::Result<Offer> {
        self.permits.write_all(permit.to_line().as_bytes()).await?;
        // The answer to an earlier permit is still there if its sender was cancelled.
        let own = format!("{} ", u128::from_be_bytes(permit.grant));
        let address = loop {
            let Some(line) = timeout(PIECE_TIMEOUT, self.addresses.next_line()).await?? else {
                return Err(io::Error::other(
                    "its process has ended; check that the port of --share-listen is free",
                ));
            };
            if let Some(address) = line.strip_prefix(&own) {
                break address.parse().map_err(io::Error::other)?;
            }
        };
        Ok(Offer { address, grant: permit.grant, pieces: permit.pieces })
    }
}

/// Asks a neighbour for a piece of this length, and returns it sealed.
pub(super) async fn ask(offer: Offer, index: u32, length: usize) -> io::Result<Vec<u8>> {
    let mut socket = timeout(CONNECT_TIMEOUT, TcpStream::connect(offer.address)).await??;
    socket.write_all(&[&offer.grant[..], &index.to_be_bytes()].concat()).await?;
    let mut sealed = vec![0; length + TAG_BYTES];
    timeout(PIECE_TIMEOUT, socket.read_exact(&mut sealed)).await??;
    Ok(sealed)
}

/// The neighbours that have failed one download.
#[derive(Default)]
pub(super) struct Failures {
    pub(super) shunned: VecDeque<SocketAddr>,
    wasted: Duration,
}

impl Failures {
    pub(super) fn add(&mut self, neighbour: SocketAddr, took: Duration) {
        self.shunned.push_front(neighbour);
        self.shunned.truncate(MAX_SHUNNED);
        self.wasted += took.max(LEAST_WASTED);
    }

    pub(super) fn are_too_many(&self) -> bool {
        self.wasted >= MOST_WASTED
    }
}
