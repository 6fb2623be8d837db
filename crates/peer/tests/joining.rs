//! A real peer, on real sockets, against anchors that the tests play by hand.

use std::convert::Infallible;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use draftmesh_peer::{Dialler, Refused};
use futures::{SinkExt, StreamExt};
use model::{Drafter, Fingerprint, Guess, Sampling, Token};
use prometheus_client::registry::Registry;
use protocol::drafting::*;
use protocol::{Address, JobId, Position};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, accept_async};

const PATIENCE: Duration = Duration::from_secs(30);

/// Guesses the length of the text, once its gate lets it.
struct Counter {
    length: usize,
    gate: Option<mpsc::Receiver<()>>,
}

impl Drafter for Counter {
    fn read(&mut self, keep: usize, tokens: &[Token]) {
        self.length = keep + tokens.len();
    }

    fn guess(&mut self, paths: &[Vec<Token>], _: &Sampling) -> Vec<Vec<Guess>> {
        self.gate.take().map(|gate| gate.recv());
        let next = |path: &Vec<Token>| Token((self.length + path.len()) as u32);
        paths.iter().map(|path| vec![Guess { token: next(path), confidence: 0.9 }]).collect()
    }
}

fn start(
    anchors: &[&Anchor],
    gate: Option<mpsc::Receiver<()>>,
) -> JoinHandle<Result<Infallible, Refused>> {
    let (join_token, name) = ("open sesame".into(), "desk".into());
    let hello = Hello { version: VERSION, join_token, vocabulary: Fingerprint([7; 16]), name };
    let anchors = anchors.iter().map(|anchor| anchor.address()).collect();
    let dialler = Dialler::new(Arc::new(link::Tcp), anchors, hello, 1);
    let drafter = Box::new(Counter { length: 0, gate });
    tokio::spawn(draftmesh_peer::run(dialler, drafter, &mut Registry::default()))
}

struct Anchor(TcpListener);

impl Anchor {
    async fn new() -> Self {
        Self(TcpListener::bind("127.0.0.1:0").await.unwrap())
    }

    fn address(&self) -> Address {
        self.0.local_addr().unwrap().to_string()
    }

    async fn answer(&self, answer: ToPeer) -> Guest {
        let (io, _) = timeout(PATIENCE, self.0.accept()).await.unwrap().unwrap();
        let mut guest = Guest(accept_async(io).await.unwrap());
        assert!(matches!(guest.hear().await, FromPeer::Hello(hello) if hello.name == "desk"));
        guest.say(answer).await;
        guest
    }

    async fn welcome(&self, others: &[&Anchor]) -> Guest {
        let anchors = others.iter().map(|anchor| anchor.address()).collect();
        self.answer(ToPeer::Welcome { anchors }).await
    }
}

struct Guest(WebSocketStream<TcpStream>);

impl Guest {
    async fn say(&mut self, message: ToPeer) {
        self.0.send(Message::binary(protocol::encode(&message))).await.unwrap();
    }

    async fn frame(&mut self) -> Message {
        timeout(PATIENCE, self.0.next()).await.unwrap().unwrap().unwrap()
    }

    async fn hear(&mut self) -> FromPeer {
        protocol::decode(&self.frame().await.into_data()).unwrap()
    }

    async fn start_job(&mut self, id: u64, length: usize, due_in: Option<Duration>) {
        let sampling = Sampling { key: 1, temperature: 0.7, top_k: 0, top_p: 1.0, banned: None };
        let orders = Orders { branch: Vec::new(), shape: Shape::Chain, steps: 1, due_in };
        let text = vec![Token(0); length];
        self.say(ToPeer::Job(Job::Start { id: JobId(id), sampling, text, orders })).await;
    }

    async fn expect_draft(&mut self, id: u64, length: u32) {
        let FromPeer::Draft(draft) = self.hear().await else { panic!("a second Hello") };
        assert_eq!((draft.job, draft.version), (JobId(id), Position(length)));
        assert_eq!(draft.steps[0].guesses[0].token, Token(length));
    }
}

#[tokio::test]
async fn a_peer_drafts_for_each_job_with_or_without_a_deadline() {
    let anchor = Anchor::new().await;
    start(&[&anchor], None);
    let mut guest = anchor.welcome(&[]).await;
    for (id, due_in) in [(1, None), (2, Some(Duration::from_millis(20)))] {
        guest.start_job(id, 100, due_in).await;
        guest.expect_draft(id, 100).await;
    }
}

#[tokio::test]
async fn a_peer_answers_pings_while_its_model_is_busy() {
    let anchor = Anchor::new().await;
    let (open, gate) = mpsc::sync_channel(0);
    start(&[&anchor], Some(gate));
    let mut guest = anchor.welcome(&[]).await;
    guest.start_job(1, 5, None).await;
    for _ in 0..10 {
        guest.0.send(Message::Ping("there?".into())).await.unwrap();
        assert_eq!(guest.frame().await, Message::Pong("there?".into()));
    }
    open.send(()).unwrap();
    guest.expect_draft(1, 5).await;
}

#[tokio::test]
async fn when_its_anchor_dies_a_peer_drafts_for_one_that_it_only_heard_of() {
    let (first, second) = (Anchor::new().await, Anchor::new().await);
    start(&[&first], None);
    let mut guest = first.welcome(&[&first, &second]).await;
    guest.start_job(1, 5, None).await;
    guest.expect_draft(1, 5).await;
    drop((guest, first));

    let mut guest = second.welcome(&[]).await;
    guest.start_job(1, 9, None).await;
    guest.expect_draft(1, 9).await;
}

#[tokio::test]
async fn a_peer_gives_up_on_an_anchor_that_has_gone_silent() {
    let (paused, other) = (Anchor::new().await, Anchor::new().await);
    start(&[&paused], None);
    let _still_open = paused.welcome(&[&paused, &other]).await;
    other.welcome(&[]).await;
}

#[tokio::test]
async fn a_peer_moves_where_it_is_told_and_comes_back_if_no_one_is_there() {
    let (first, second) = (Anchor::new().await, Anchor::new().await);
    start(&[&first], None);
    let mut guest = first.welcome(&[]).await;
    guest.say(ToPeer::Move { anchor: second.address() }).await;

    let mut guest = second.welcome(&[]).await;
    guest.say(ToPeer::Move { anchor: Anchor::new().await.address() }).await;
    first.welcome(&[]).await;
}

#[tokio::test]
async fn a_peer_keeps_asking_a_full_anchor_but_stops_with_the_reason_for_a_lasting_refusal() {
    let anchor = Anchor::new().await;
    let peer = start(&[&anchor], None);
    anchor.answer(ToPeer::Refused { reason: "full".into(), lasting: false }).await;
    anchor.answer(ToPeer::Refused { reason: "wrong token".into(), lasting: true }).await;

    let Err(refused) = timeout(PATIENCE, peer).await.unwrap().unwrap();
    assert_eq!(refused.to_string(), format!("{} refused this peer: wrong token", anchor.address()));
}

#[tokio::test]
async fn one_anchors_lasting_refusal_does_not_keep_a_peer_from_the_others() {
    let (upgraded, other) = (Anchor::new().await, Anchor::new().await);
    start(&[&other], None);
    other.welcome(&[&upgraded]).await.say(ToPeer::Move { anchor: upgraded.address() }).await;
    upgraded.answer(ToPeer::Refused { reason: "wrong version".into(), lasting: true }).await;
    other.welcome(&[]).await;
}
