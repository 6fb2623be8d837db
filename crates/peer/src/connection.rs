//! One WebSocket to one anchor.

use std::collections::BTreeSet;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::{SinkExt, StreamExt};
use link::{Io, Network};
use protocol::Address;
use protocol::drafting::{
    ADDRESSES_HEADER, Draft, FromPeer, Hello, Job, Ready, SESSION_HEADER, Slot, Ticket, ToPeer,
};
use protocol::terminals::AGENT_PREFIX;
use tokio::time::{Instant, Sleep, sleep, timeout};
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::http::header::{HeaderValue, USER_AGENT};
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Bytes, Message};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use crate::address_book::AddressBook;

/// An anchor pings every second, so one that is quiet for this long is dead, paused or cut off.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// The last part of that wait is timed apart. A process that wakes from a pause finds its timers due before it
/// sees what has arrived, and must not take its own pause for the anchor's.
const LAST_LOOK: Duration = Duration::from_millis(250);
/// How long a peer waits for its welcome. It leaves time for an anchor to let in all the peers of
/// another that has just died.
pub(crate) const JOIN_TIMEOUT: Duration = Duration::from_secs(4);
const BUFFER_BYTES: usize = 2 * 1024;
/// Room for a job with a quarter of a million tokens.
const MAX_MESSAGE_BYTES: usize = 1024 * 1024;

/// Why a connection could not be made, or is over.
#[derive(Debug, thiserror::Error)]
pub enum Disconnect {
    /// The anchor could not be reached.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The WebSocket failed.
    #[error(transparent)]
    Socket(#[from] tungstenite::Error),
    /// The anchor closed the connection.
    #[error("the anchor hung up")]
    Closed,
    /// The anchor is dead, paused or cut off.
    #[error("the anchor has gone silent")]
    Silent,
    /// Nothing came back from the address, or not in time.
    #[error("no answer; check that the anchor is up, and whether a firewall calls for --proxy")]
    Unanswered,
    /// The anchor sent something that is not in the protocol, or not at that point of it.
    #[error("the anchor's message is not in the protocol; check that both run the same release")]
    ProtocolViolation,
    /// The anchor would not have this peer.
    #[error("{reason}")]
    Refused {
        /// In the anchor's words.
        reason: String,
        /// Asking again will not help.
        lasting: bool,
    },
    /// Jobs came faster than the model could take them.
    #[error("the draft model has fallen too far behind")]
    Behind,
    /// The machine is wanted for something else.
    #[error("this machine is not free")]
    MachineBusy,
    /// The peer no longer has any model with the anchor's vocabulary.
    #[error("the draft models have been unloaded")]
    Unloaded,
    /// The anchor sent this peer to another.
    #[error("asked to move to {0}")]
    Moved(Address),
}

impl Disconnect {
    /// Advice to add to the error message, where the system's or the library's own message does not
    /// say what to check.
    pub(crate) fn advice(&self) -> &'static str {
        const WRONG_PORT: &str = "; check that this is an anchor's --peer-listen port";
        match self {
            Self::Io(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                "; check that the anchor is running, and that this is its --peer-listen port"
            }
            // The other end speaks something that is not TLS.
            Self::Io(error) if error.kind() == io::ErrorKind::InvalidData => WRONG_PORT,
            Self::Socket(_) => WRONG_PORT,
            _ => "",
        }
    }
}

pub(crate) type Socket = WebSocketStream<Box<dyn Io>>;

/// The `User-Agent` of every WebSocket that this process opens. Simulated peers have none.
static AGENT: OnceLock<HeaderValue> = OnceLock::new();

/// Has anchors told which release this is, and from which `commit` it was built.
pub(crate) fn name_release(commit: &str) {
    let commit = commit.trim_start_matches("commit ");
    if let Ok(agent) = format!("{AGENT_PREFIX}{} ({commit})", env!("CARGO_PKG_VERSION")).parse() {
        AGENT.get_or_init(|| agent);
    }
}

pub(crate) async fn open_socket(
    network: &dyn Network,
    anchor: &Address,
    path: &str,
) -> Result<Socket, Disconnect> {
    open_socket_in(network, anchor, path, None).await
}

/// The same, and names the peer's `session` if one is given.
async fn open_socket_in(
    network: &dyn Network,
    anchor: &Address,
    path: &str,
    session: Option<u128>,
) -> Result<Socket, Disconnect> {
    let limits = WebSocketConfig::default()
        .read_buffer_size(BUFFER_BYTES)
        .write_buffer_size(BUFFER_BYTES)
        .max_frame_size(Some(MAX_MESSAGE_BYTES))
        .max_message_size(Some(MAX_MESSAGE_BYTES));
    let io = network.connect(anchor).await?;
    let mut request = format!("ws://{anchor}{path}").into_client_request()?;
    request.headers_mut().extend(AGENT.get().map(|agent| (USER_AGENT, agent.clone())));
    request.headers_mut().insert(ADDRESSES_HEADER, HeaderValue::from(1));
    if let Some(Ok(secret)) = session.map(|secret| format!("{secret:032x}").parse()) {
        request.headers_mut().insert(SESSION_HEADER, secret);
    }
    Ok(client_async_with_config(request, io, Some(limits)).await?.0)
}

/// Sends the first message of a connection, and returns the anchor's answer, if it gives any.
pub(crate) async fn ask(
    socket: &mut Socket,
    question: Vec<u8>,
    book: &AddressBook,
) -> Result<Option<Bytes>, Disconnect> {
    socket.send(Message::binary(question)).await?;
    loop {
        match socket.next().await {
            Some(Ok(Message::Binary(answer))) => return Ok(Some(answer)),
            Some(Ok(Message::Text(addresses))) => book.learn(addresses.lines()),
            Some(Ok(Message::Close(Some(frame)))) => {
                return Err(Disconnect::Refused {
                    reason: frame.reason.to_string(),
                    lasting: false,
                });
            }
            _ => return Ok(None),
        }
    }
}

/// A peer's connection to an anchor.
pub struct Connection {
    socket: Socket,
    silence: Pin<Box<Sleep>>,
    is_last_look: bool,
    book: Arc<AddressBook>,
    /// The anchor that it leads to.
    pub(crate) anchor: Address,
    /// Every anchor, as this one last listed them.
    pub(crate) anchors: Vec<Address>,
    /// The anchor that would take over a present job's stream, and the ticket for joining it.
    pub(crate) standby: Option<(Address, Ticket)>,
    /// The slots that have a job.
    working: BTreeSet<Slot>,
    /// Those of them whose job is older than the ticket.
    referable: BTreeSet<Slot>,
}

impl Connection {
    /// Says Hello and waits to be welcomed.
    pub(crate) async fn open(
        network: Arc<dyn Network>,
        anchor: Address,
        hello: Hello,
        session: u128,
        book: Arc<AddressBook>,
    ) -> Result<Self, Disconnect> {
        let joining = async {
            let socket = open_socket_in(&*network, &anchor, "/", Some(session)).await?;
            let silence = Box::pin(sleep(SILENCE_TIMEOUT - LAST_LOOK));
            let (is_last_look, anchors, standby, working, referable) = Default::default();
            let mut connection = Self {
                socket,
                silence,
                is_last_look,
                book,
                anchor,
                anchors,
                standby,
                working,
                referable,
            };
            connection.write(&FromPeer::Hello(hello)).await?;
            match connection.read().await? {
                None => Ok(connection),
                Some(_) => Err(Disconnect::ProtocolViolation),
            }
        };
        timeout(JOIN_TIMEOUT, joining).await.map_err(|_| Disconnect::Unanswered)?
    }

    /// The next change of work. Pings are answered only while this is being awaited.
    /// Cancelling it loses nothing.
    pub async fn next_job(&mut self) -> Result<(Slot, Job), Disconnect> {
        loop {
            if let Some(job) = self.read().await? {
                return Ok(job);
            }
        }
    }

    /// Sends a draft.
    pub async fn send(&mut self, draft: Draft) -> Result<(), Disconnect> {
        self.write(&FromPeer::Draft(draft)).await
    }

    /// Tells the anchor that the peer's drafters have changed.
    pub(crate) async fn announce(&mut self, ready: Ready) -> Result<(), Disconnect> {
        self.write(&FromPeer::Ready(ready)).await
    }

    /// The address that was dialled.
    pub fn anchor(&self) -> &Address {
        &self.anchor
    }

    /// The bytes beneath the WebSocket.
    pub fn io(&mut self) -> &mut dyn Io {
        self.socket.get_mut().as_mut()
    }

    /// The next message: a job, or `None` for any other news.
    async fn read(&mut self) -> Result<Option<(Slot, Job)>, Disconnect> {
        let bytes = loop {
            let message = tokio::select! {
                biased;
                message = self.socket.next() => message.ok_or(Disconnect::Closed)??,
                () = &mut self.silence => {
                    if std::mem::replace(&mut self.is_last_look, true) {
                        return Err(Disconnect::Silent);
                    }
                    self.silence.as_mut().reset(Instant::now() + LAST_LOOK);
                    continue;
                }
            };
            self.is_last_look = false;
            self.silence.as_mut().reset(Instant::now() + SILENCE_TIMEOUT - LAST_LOOK);
            match message {
                Message::Binary(bytes) => break bytes,
                Message::Ping(_) | Message::Pong(_) => {}
                Message::Close(_) => return Err(Disconnect::Closed),
                Message::Text(addresses) => self.book.learn(addresses.lines()),
                Message::Frame(_) => return Err(Disconnect::ProtocolViolation),
            }
        };
        match protocol::decode(&bytes).map_err(|_| Disconnect::ProtocolViolation)? {
            ToPeer::Job(job) => Ok(Some(self.note(Slot::default(), job))),
            ToPeer::SlotJob(slot, job) => Ok(Some(self.note(slot, job))),
            ToPeer::Standby { anchor, ticket } => {
                self.standby = Some((anchor, ticket));
                self.referable = self.working.clone();
                Ok(None)
            }
            ToPeer::Welcome { anchors } => {
                self.book.learn(anchors.iter().map(String::as_str));
                self.anchors = anchors;
                Ok(None)
            }
            ToPeer::Refused { reason, lasting } => Err(Disconnect::Refused { reason, lasting }),
            ToPeer::Move { anchor } => Err(Disconnect::Moved(anchor)),
        }
    }

    /// Drops the ticket once every job that it could be for has ended.
    fn note(&mut self, slot: Slot, job: Job) -> (Slot, Job) {
        match job {
            Job::Renew { .. } => return (slot, job),
            Job::Start { .. } => self.working.insert(slot),
            Job::Stop => self.working.remove(&slot),
        };
        self.referable.remove(&slot);
        self.standby.take_if(|_| self.referable.is_empty());
        (slot, job)
    }

    async fn write(&mut self, message: &FromPeer) -> Result<(), Disconnect> {
        let sending = self.socket.send(Message::binary(protocol::encode(message)));
        Ok(timeout(SILENCE_TIMEOUT, sending).await.map_err(|_| Disconnect::Silent)??)
    }
}
