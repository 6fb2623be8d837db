//! Real peers that keep every byte that they are sent, as it is after decryption.

use std::convert::Infallible;
use std::io;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use link::{Io, Listener, Network, Tcp, ToAnchors};
use model::Token;
use peer::{Availability, Dialer, Refused};
use protocol::Address;
use protocol::drafting::{Hello, Job, ToPeer, VERSION};
use stand_in::{StandInDraft, Weights};
use tokio::task::JoinSet;
use tokio_util::io::InspectReader;

type Tape = Arc<Mutex<Vec<u8>>>;

/// Some peers that share a join token.
pub(crate) struct Spies {
    wiretap: Arc<Wiretap>,
    pub(crate) peers: JoinSet<Result<Infallible, Refused>>,
}

struct Wiretap {
    network: ToAnchors,
    /// One for each connection.
    tapes: Mutex<Vec<Tape>>,
}

#[async_trait]
impl Network for Wiretap {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.network.listen(address).await
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let (io, tape) = (self.network.connect(address).await?, Tape::default());
        self.tapes.lock().unwrap().push(tape.clone());
        Ok(Box::new(InspectReader::new(io, move |bytes| tape.lock().unwrap().extend(bytes))))
    }
}

impl Spies {
    /// None yet. They will believe the anchors of `join_token`'s cluster.
    pub(crate) fn of_cluster(join_token: &str) -> Self {
        let authority = secrets::authority_in(join_token).unwrap();
        let network = ToAnchors::new(Arc::new(Tcp), authority).unwrap();
        let wiretap = Arc::new(Wiretap { network, tapes: Mutex::default() });
        Self { wiretap, peers: JoinSet::new() }
    }

    /// One at each of `addresses`.
    pub(crate) fn send(&mut self, addresses: &[Address], join_token: &str, agreement: f32) {
        let weights = Weights::built_in();
        for address in addresses {
            let (join_token, vocabulary) = (join_token.into(), weights.tokenizer().fingerprint());
            let hello = Hello {
                version: VERSION,
                join_token,
                vocabulary,
                name: "spy".into(),
                ticket: None,
                ready: Default::default(),
            };
            let dialer = Dialer::new(self.wiretap.clone(), vec![address.clone()], hello, 0);
            let guesser = Box::new(StandInDraft::new(weights.clone(), agreement));
            let peer = peer::run(dialer, guesser, Availability::default(), &mut Default::default());
            self.peers.spawn(peer);
        }
    }

    /// All that came on each connection.
    pub(crate) fn tapes(&self) -> Vec<Vec<u8>> {
        self.wiretap.tapes.lock().unwrap().iter().map(|tape| tape.lock().unwrap().clone()).collect()
    }

    /// The text of every job, as far as it grew.
    pub(crate) fn texts(&self) -> Vec<Vec<Token>> {
        let mut texts: Vec<Vec<Token>> = Vec::new();
        for message in self.tapes().iter().flat_map(|tape| messages(tape)) {
            match message {
                ToPeer::Job(Job::Start { text, .. }) => texts.push(text),
                ToPeer::Job(Job::Renew { tokens, .. }) => texts.last_mut().unwrap().extend(tokens),
                _ => {}
            }
        }
        texts
    }
}

/// Parses everything that a peer was sent. Every byte after the WebSocket's opening must be part of
/// a message, so that nothing else can be hidden there.
fn messages(tape: &[u8]) -> Vec<ToPeer> {
    const TEXT: u8 = 0x81;
    const BINARY: u8 = 0x82;
    const CLOSE: u8 = 0x88;
    const PING: u8 = 0x89;
    let opening = tape.windows(4).position(|bytes| bytes == b"\r\n\r\n");
    let (mut rest, mut messages) = (&tape[opening.map_or(tape.len(), |at| at + 4)..], Vec::new());
    for (index, (kind, payload)) in std::iter::from_fn(|| frame(&mut rest)).enumerate() {
        match (kind, payload.len()) {
            (CLOSE, 0) | (PING, 8) => {}
            // The first frame may list the anchors' addresses, and nothing else.
            (TEXT, _) if index == 0 => {
                for line in str::from_utf8(payload).unwrap().lines() {
                    assert!(line.parse::<std::net::SocketAddr>().unwrap().ip().is_loopback());
                }
            }
            (BINARY, _) => {
                let message: ToPeer = protocol::decode(payload).unwrap();
                assert_eq!(protocol::encode(&message), payload);
                messages.push(message);
            }
            other => panic!("a frame of kind and length {other:?}"),
        }
    }
    messages
}

/// Takes a whole frame from the front of `bytes`, if there is one.
fn frame<'a>(bytes: &mut &'a [u8]) -> Option<(u8, &'a [u8])> {
    let (kind, length, rest) = match *bytes {
        [kind, length @ 0..=125, rest @ ..] => (*kind, u16::from(*length), rest),
        [kind, 126, high, low, rest @ ..] => (*kind, u16::from_be_bytes([*high, *low]), rest),
        [_, 127..=255, ..] => panic!("no text here is so long, and an anchor masks nothing"),
        _ => return None,
    };
    let (payload, rest) = rest.split_at_checked(length.into())?;
    *bytes = rest;
    Some((kind, payload))
}
