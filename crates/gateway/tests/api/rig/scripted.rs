//! A real gateway, and three anchors that say only what a test tells them to.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use draftmesh_gateway::Settings;
use hyper::Request;
use link::{Identity, Incoming, Io, Links, Network};
use model::{Finish, Token};
use prometheus_client::registry::Registry;
use protocol::history::History;
use protocol::serving::{
    Delivery, DraftCounts, End, FromGateway, OpenStream, Opened, Piece, Refusal, Status, ToGateway,
    Traces,
};
use protocol::{Address, AnchorId, Position, StreamId};
use secrets::{Keyring, Kind};
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::client::{self, Response};
use super::network::{Health, Memory};

pub(crate) const FINISHED: Option<End> = {
    let mut passes_by_accepted = [0; _];
    (passes_by_accepted[0], passes_by_accepted[1]) = (1, 1);
    let drafts = DraftCounts { passes: 2, drafted: 4, accepted: 1, passes_by_accepted };
    Some(End::Finished(Finish::Stop, drafts))
};
/// The anchor that [`opened`] names as every stream's owner.
pub(crate) const OWNER: usize = 1;

pub(crate) struct Rig {
    pub(crate) gateway: JoinHandle<std::io::Result<()>>,
    pub(crate) network: Arc<Memory>,
    to_gateway: Vec<mpsc::UnboundedSender<ToGateway>>,
    heard: mpsc::UnboundedReceiver<(usize, FromGateway)>,
    /// Whether the anchors leave each `CatchUp` for the test to hear, instead of answering it.
    is_behind: Arc<AtomicBool>,
    /// What the anchors have heard of backups, which is kept apart from all else.
    backups: mpsc::UnboundedReceiver<(usize, FromGateway)>,
    registry: Registry,
    stop: Option<oneshot::Sender<()>>,
}

/// An `Open` that an anchor has heard.
pub(crate) struct Asked {
    pub(crate) anchor: usize,
    pub(crate) opening: OpenStream,
    pub(crate) request_id: u64,
}

impl Rig {
    pub(crate) async fn start() -> Self {
        Self::with(|_| {}).await
    }

    pub(crate) async fn with(adjust: impl FnOnce(&mut Settings)) -> Self {
        Self::with_history(None, adjust).await
    }

    /// The anchors tell of this `history` before they first say that they serve.
    pub(crate) async fn with_history(
        history: Option<&History>,
        adjust: impl FnOnce(&mut Settings),
    ) -> Self {
        let (network, identity) = (Arc::new(Memory::default()), Identity::unchecked());
        let links = Links::new(network.clone(), identity.clone());
        let (received, heard) = mpsc::unbounded_channel();
        let (backed_up, backups) = mpsc::unbounded_channel();
        let (mut to_gateway, is_behind) = (Vec::new(), Arc::<AtomicBool>::default());
        for anchor in 0..3 {
            let (sender, script) = mpsc::unbounded_channel();
            let incoming = links.listen(&address(anchor)).await.unwrap();
            tokio::spawn(play_anchor(
                anchor,
                history.cloned(),
                incoming,
                script,
                received.clone(),
                is_behind.clone(),
                backed_up.clone(),
            ));
            to_gateway.push(sender);
        }
        let keys = Keyring::default()
            .with(Kind::ApiKey, "key")
            .with(Kind::ApiKey, "other-key")
            .with(Kind::OperatorKey, "operator-key");
        let mut settings = Settings::new("gateway".into(), (0..3).map(address).collect(), keys, 1);
        adjust(&mut settings);
        let (stop, stopped) = oneshot::channel();
        let stopped = async { stopped.await.unwrap_or_default() };
        let mut registry = Registry::default();
        let gateway =
            draftmesh_gateway::run(settings, network.clone(), identity, &mut registry, stopped);
        let gateway = tokio::spawn(gateway);
        settle().await;
        Self { gateway, network, to_gateway, heard, is_behind, backups, registry, stop: Some(stop) }
    }

    pub(crate) fn stop(&mut self) {
        self.stop = None;
    }

    /// From now on, it is for the test to tell the gateway that it has caught up.
    pub(crate) fn fall_behind(&self) {
        self.is_behind.store(true, Ordering::Relaxed);
    }

    pub(crate) fn metrics(&self) -> String {
        let mut page = String::new();
        prometheus_client::encoding::text::encode(&mut page, &self.registry).unwrap();
        page
    }

    pub(crate) async fn connect(&self) -> std::io::Result<Box<dyn Io>> {
        self.network.connect(&"gateway".to_owned()).await
    }

    /// Sends a request in the background, with a valid key unless `headers` hold another.
    pub(crate) fn send(
        &self,
        method_and_path: &str,
        headers: &[(&'static str, &str)],
        body: Vec<u8>,
    ) -> JoinHandle<Response> {
        let (method, path) = method_and_path.split_once(' ').unwrap();
        let mut request = Request::builder().method(method).uri(path).body(body.into()).unwrap();
        for (name, value) in [("authorization", "Bearer key")].iter().chain(headers) {
            request.headers_mut().insert(*name, value.parse().unwrap());
        }
        let network = self.network.clone();
        tokio::spawn(async move {
            client::send(network.connect(&"gateway".to_owned()).await.unwrap(), request).await
        })
    }

    pub(crate) async fn get(&self, path: &str) -> Response {
        self.send(&format!("GET {path}"), &[], Vec::new()).await.unwrap()
    }

    /// Asks for a streamed reply, with `fields` laid over a plain request.
    pub(crate) fn ask(
        &self,
        headers: &[(&'static str, &str)],
        fields: Value,
    ) -> JoinHandle<Response> {
        self.send("POST /v1/chat/completions", headers, body(fields))
    }

    /// Asks, lets the stream open, and waits until it is followed from its start on its owner.
    pub(crate) async fn open(
        &mut self,
        headers: &[(&'static str, &str)],
        fields: Value,
    ) -> (StreamId, JoinHandle<Response>) {
        let response = self.ask(headers, fields);
        let stream = self.admit().await;
        assert_eq!(
            self.hear().await,
            (OWNER, FromGateway::Follow { stream, from: Position(0), key: None })
        );
        (stream, response)
    }

    /// As [`open`](Self::open), for a plain streamed request.
    pub(crate) async fn stream(
        &mut self,
        headers: &[(&'static str, &str)],
    ) -> (StreamId, Response) {
        let (stream, response) = self.open(headers, json!({})).await;
        (stream, response.await.unwrap())
    }

    /// The next message that any anchor hears.
    pub(crate) async fn hear(&mut self) -> (usize, FromGateway) {
        let heard = timeout(Duration::from_secs(600), self.heard.recv()).await;
        heard.expect("the gateway said nothing").unwrap()
    }

    /// All that the anchors have heard by the time that the gateway has nothing more to do.
    pub(crate) async fn all_heard(&mut self) -> Vec<(usize, FromGateway)> {
        settle().await;
        std::iter::from_fn(|| self.heard.try_recv().ok()).collect()
    }

    /// The same for the messages that begin and end backups, in the order of the anchors.
    pub(crate) async fn backups_heard(&mut self) -> Vec<(usize, FromGateway)> {
        settle().await;
        let mut heard: Vec<_> = std::iter::from_fn(|| self.backups.try_recv().ok()).collect();
        heard.sort_by_key(|(anchor, _)| *anchor);
        heard
    }

    /// Answers the next message, which must ask whether a stream is on record.
    pub(crate) async fn answer_search(&mut self, has_stream: bool) {
        let (anchor, FromGateway::Search { request_id, .. }) = self.hear().await else {
            panic!("not a search");
        };
        let outcome = Ok(Traces { has_stream, has_privacy: false });
        self.say(anchor, ToGateway::Searched { request_id, outcome });
    }

    pub(crate) async fn hear_open(&mut self) -> Asked {
        match self.hear().await {
            (anchor, FromGateway::Open { request_id, opening }) => {
                Asked { anchor, opening, request_id }
            }
            other => panic!("heard {other:?}, not an opening"),
        }
    }

    pub(crate) async fn admit(&mut self) -> StreamId {
        let asked = self.hear_open().await;
        self.answer(&asked, Ok(opened()));
        asked.opening.stream
    }

    /// Gives the same answer for every choice.
    pub(crate) fn answer(&self, asked: &Asked, outcome: Result<Opened, Refusal>) {
        let outcome = outcome.map(|opened| vec![opened; asked.opening.choices.into()]);
        self.say(asked.anchor, ToGateway::Opened { request_id: asked.request_id, outcome });
    }

    /// Delivers one token for each of `texts`. A token's id is its position.
    pub(crate) fn deliver(
        &self,
        anchor: usize,
        stream: StreamId,
        from: u32,
        texts: &[impl AsRef<[u8]>],
        end: Option<End>,
    ) {
        self.say(anchor, ToGateway::Deliveries(vec![delivery(stream, from, texts, end)]));
    }

    pub(crate) fn set_serving(&self, anchor: usize, serving: bool) {
        self.say(anchor, ToGateway::Status(status(anchor, serving)));
    }

    pub(crate) fn set_health(&self, anchor: usize, health: Health) {
        self.network.set(&address(anchor), health);
    }

    pub(crate) fn set_delay(&self, anchor: usize, delay: Duration) {
        self.network.set_delay(&address(anchor), delay);
    }

    pub(crate) fn say(&self, anchor: usize, message: ToGateway) {
        self.to_gateway[anchor].send(message).unwrap();
    }
}

pub(super) fn delivery(
    stream: StreamId,
    from: u32,
    texts: &[impl AsRef<[u8]>],
    end: Option<End>,
) -> Delivery {
    let pieces = (from..).zip(texts).map(|(id, text)| Piece {
        token: Token(id),
        bytes: text.as_ref().into(),
        logprobs: None,
        origin: None,
    });
    Delivery { stream, from: Position(from), pieces: pieces.collect(), end }
}

pub(crate) fn body(fields: Value) -> Vec<u8> {
    let messages = json!([{"role": "user", "content": "Hello"}]);
    let mut body = json!({"model": "stand-in", "messages": messages, "stream": true});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body.to_string().into_bytes()
}

pub(crate) fn opened() -> Opened {
    let owner = AnchorId(OWNER as u32);
    Opened {
        owner,
        model: "stand-in".into(),
        seed: -7,
        prompt_tokens: 10,
        created: 1234,
        committed: Position(1000),
        ended: false,
        privacy: Default::default(),
        format: Default::default(),
        label: Default::default(),
        sealed: false,
        key: None,
    }
}

/// Waits until every task is idle. It does so by sleeping, since the paused clock advances only
/// then.
pub(crate) async fn settle() {
    sleep(Duration::from_millis(1)).await;
}

pub(crate) fn caught_up(request_id: u64) -> ToGateway {
    ToGateway::CaughtUp { request_id, outcome: Ok(Default::default()) }
}

fn address(anchor: usize) -> Address {
    format!("anchor-{anchor}")
}

pub(crate) fn status(anchor: usize, serving: bool) -> Status {
    let (anchor, model) = (AnchorId(anchor as u32), "stand-in".into());
    Status {
        site: Default::default(),
        anchor,
        boot_id: anchor.0.into(),
        model,
        context_tokens: 1 << 20,
        cache_tokens: 1 << 21,
        serving,
        full: false,
        ledger: Some(Default::default()),
        membership: None,
        awaited: None,
    }
}

async fn play_anchor(
    anchor: usize,
    history: Option<History>,
    mut incoming: Incoming,
    mut script: mpsc::UnboundedReceiver<ToGateway>,
    received: mpsc::UnboundedSender<(usize, FromGateway)>,
    is_behind: Arc<AtomicBool>,
    backed_up: mpsc::UnboundedSender<(usize, FromGateway)>,
) {
    loop {
        let (mut sender, mut receiver) = incoming.next().await.1.split();
        if let Some(history) = history.clone() {
            sender.send(&ToGateway::History(history)).await.ok();
        }
        sender.send(&ToGateway::DefaultLimit(model::DEFAULT_MAX_TOKENS)).await.ok();
        sender.send(&ToGateway::Status(status(anchor, true))).await.ok();
        let (mut details, mut digest, mut history_privacy) = (None, None, Default::default());
        loop {
            tokio::select! {
                Some(message) = script.recv() => drop(sender.send(&message).await),
                heard = receiver.recv() => match heard {
                    Ok(FromGateway::CatchUp { request_id }) if !is_behind.load(Ordering::Relaxed) => {
                        sender.send(&caught_up(request_id)).await.ok();
                    }
                    Ok(message @ (FromGateway::Backup { .. } | FromGateway::EndBackup(_))) => {
                        backed_up.send((anchor, message)).ok();
                    }
                    // A probe.
                    Ok(FromGateway::Search { request_id, stream: None, turn: None, .. }) => {
                        let outcome = Err(Refusal::Unavailable);
                        sender.send(&ToGateway::Searched { request_id, outcome }).await.ok();
                    }
                    Ok(FromGateway::Acknowledge { .. } | FromGateway::HistoryNews(_)) => {}
                    Ok(FromGateway::HistoryPrivacy(next)) => history_privacy = next,
                    Ok(FromGateway::Details(next)) => details = Some(next),
                    Ok(FromGateway::RestDigest(next)) => digest = Some(next),
                    Ok(message) => {
                        let (mut message, _) = message.without_twin();
                        if let Some((details, (_, chat))) = details.take().zip(message.chat_mut()) {
                            chat.add_details(details);
                        }
                        if let Some(privacy) = message.history_privacy_mut() {
                            *privacy = std::mem::take(&mut history_privacy);
                        }
                        if let Some(rest) = message.rest_digest_mut() {
                            *rest = digest.take();
                        }
                        received.send((anchor, message)).ok();
                    }
                    Err(_) => break,
                },
            }
        }
    }
}
