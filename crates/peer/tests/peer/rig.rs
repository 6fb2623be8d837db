//! Anchors that a test plays by hand, and a draft model that it can watch.

use std::convert::Infallible;
use std::sync::{Arc, LazyLock, mpsc};
use std::time::Duration;

use draftmesh_peer::{Availability, Dialer, Refused};
use futures::{SinkExt, StreamExt};
use model::{DraftModel, DraftToken, Fingerprint, Sampling, Token};
use prometheus_client::registry::Registry;
use protocol::drafting::*;
use protocol::{Address, JobId, Position};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::Request;
use tokio_tungstenite::{WebSocketStream, accept_async, accept_hdr_async};

pub(crate) const TIMEOUT: Duration = Duration::from_secs(30);

/// A draft model whose draft token is the length of the text. It drafts only when the test lets it.
#[derive(Default)]
pub(crate) struct Counter {
    pub(crate) length: watch::Sender<usize>,
    pub(crate) gate: Option<mpsc::Receiver<()>>,
}

impl DraftModel for Counter {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        static WORDS: LazyLock<Arc<dyn model::Tokenizer>> =
            LazyLock::new(|| stand_in::Weights::built_in().tokenizer());
        &**WORDS
    }

    fn skip(&mut self, _: &[Token], _: usize) {}

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        self.length.send_replace(keep + tokens.len());
    }

    fn draft(&mut self, paths: &[Vec<Token>], _: &mut model::Sampler) -> Vec<Vec<DraftToken>> {
        self.gate.take().map(|gate| gate.recv());
        let next = |path: &Vec<Token>| Token((*self.length.borrow() + path.len()) as u32);
        paths.iter().map(|path| vec![DraftToken { token: next(path), confidence: 0.9 }]).collect()
    }
}

pub(crate) fn hello() -> Hello {
    let (join_token, name) = ("open sesame".into(), "desk".into());
    Hello {
        version: VERSION,
        join_token,
        vocabulary: Fingerprint([7; 16]),
        name,
        ticket: None,
        ready: Default::default(),
    }
}

pub(crate) fn start(
    anchors: &[&Anchor],
    gate: Option<mpsc::Receiver<()>>,
) -> JoinHandle<Result<Infallible, Refused>> {
    start_with(anchors, Counter { gate, ..Counter::default() }, Availability::default())
}

pub(crate) fn start_with(
    anchors: &[&Anchor],
    drafter: Counter,
    availability: Availability,
) -> JoinHandle<Result<Infallible, Refused>> {
    let anchors = anchors.iter().map(|anchor| anchor.address()).collect();
    let dialer = Dialer::new(Arc::new(link::Tcp), anchors, hello(), 1);
    tokio::spawn(draftmesh_peer::run(
        dialer,
        Box::new(drafter),
        availability,
        &mut Registry::default(),
    ))
}

pub(crate) struct Anchor(TcpListener);

impl Anchor {
    pub(crate) async fn new() -> Self {
        Self(TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    pub(crate) fn address(&self) -> Address {
        self.0.local_addr().unwrap().to_string()
    }

    pub(crate) async fn answer(&self, answer: ToPeer) -> PeerSocket {
        let (io, _) = timeout(TIMEOUT, self.0.accept()).await.unwrap().unwrap();
        let mut socket = PeerSocket(accept_async(io).await.unwrap());
        assert!(matches!(socket.hear().await, FromPeer::Hello(hello) if hello.name == "desk"));
        socket.say(answer).await;
        socket
    }

    /// Welcomes a peer, and returns the secret by which it names its session too.
    pub(crate) async fn welcome_session(&self, others: &[&Anchor]) -> (PeerSocket, String) {
        let (io, _) = timeout(TIMEOUT, self.0.accept()).await.unwrap().unwrap();
        let mut secret = String::new();
        let read_request = |request: &Request, response| {
            secret = request.headers()[SESSION_HEADER].to_str().unwrap().into();
            Ok(response)
        };
        let mut socket = PeerSocket(accept_hdr_async(io, read_request).await.unwrap());
        socket.hear().await;
        let anchors = others.iter().map(|anchor| anchor.address()).collect();
        socket.say(ToPeer::Welcome { anchors }).await;
        (socket, secret)
    }

    pub(crate) async fn welcome(&self, others: &[&Anchor]) -> PeerSocket {
        let anchors = others.iter().map(|anchor| anchor.address()).collect();
        self.answer(ToPeer::Welcome { anchors }).await
    }
}

pub(crate) struct PeerSocket(pub(crate) WebSocketStream<TcpStream>);

impl PeerSocket {
    pub(crate) async fn say(&mut self, message: ToPeer) {
        self.0.send(Message::binary(protocol::encode(&message))).await.unwrap();
    }

    pub(crate) async fn frame(&mut self) -> Message {
        timeout(TIMEOUT, self.0.next()).await.unwrap().unwrap().unwrap()
    }

    pub(crate) async fn hear(&mut self) -> FromPeer {
        protocol::decode(&self.frame().await.into_data()).unwrap()
    }

    pub(crate) async fn start_job(&mut self, id: u64, length: usize, due_in: Option<Duration>) {
        let sampling = Sampling { key: 1, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
        let orders = Orders {
            branch: Vec::new(),
            shape: Shape::Chain,
            steps: 1,
            due_in: due_in.unwrap_or_default(),
            interval: Duration::ZERO,
        };
        let text = vec![Token(0); length];
        self.say(ToPeer::Job(Job::Start {
            id: JobId(id),
            sampling,
            text,
            reuse: 0,
            window: None,
            processing: None,
            orders,
        }))
        .await;
    }

    pub(crate) async fn expect_draft(&mut self, id: u64, length: u32) {
        let FromPeer::Draft(draft) = self.hear().await else { panic!("a second Hello") };
        assert_eq!((draft.job, draft.version), (JobId(id), Position(length)));
        assert_eq!(draft.steps[0].choices[0].token, Token(length));
    }
}
