//! What a peer can and cannot do to an anchor through its socket.
//!
//! Most of these run over pipes on a paused clock, so their times are exact on any machine.

use std::io;
use std::time::Duration;

use draftmesh_anchor::DraftModels;
use draftmesh_anchor::peers::{self, JoinRules, PeerEvent};
use futures::{SinkExt, StreamExt};
use link::{Identity, Io, Listener, Network, Tcp};
use model::{DraftToken, Fingerprint, Token};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use prometheus_client::registry::Registry;
use protocol::download::Holding;
use protocol::drafting::*;
use protocol::pieces::{self, FromTerminal, Purpose, REPLY_TAG};
use protocol::{Address, JobId, Position};
use secrets::{Keyring, Kind};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, client_async};

const PIPE_BYTES: usize = 16 * 1024;
const SECOND: Duration = Duration::from_secs(1);

type Socket = WebSocketStream<DuplexStream>;

struct Pipes(mpsc::UnboundedReceiver<DuplexStream>);

#[async_trait::async_trait]
impl Listener for Pipes {
    async fn accept(&mut self) -> io::Result<Box<dyn Io>> {
        Ok(Box::new(self.0.recv().await.ok_or(io::ErrorKind::BrokenPipe)?))
    }

    fn address(&self) -> io::Result<Address> {
        Ok("pipes".into())
    }
}

struct Anchor {
    backlog: mpsc::UnboundedSender<DuplexStream>,
    events: mpsc::Receiver<PeerEvent>,
}

impl Anchor {
    fn new(max_peers: usize) -> Self {
        Self::offering(None, max_peers)
    }

    fn offering(models: Option<DraftModels>, max_peers: usize) -> Self {
        let (backlog, pipes) = mpsc::unbounded_channel();
        Self { backlog, events: serve(Box::new(Pipes(pipes)), max_peers, models) }
    }

    fn connect(&self) -> DuplexStream {
        let (near, far) = tokio::io::duplex(PIPE_BYTES);
        self.backlog.send(far).unwrap();
        near
    }

    async fn join(&mut self) -> (Socket, mpsc::Sender<ToPeer>) {
        let socket = greet(self.connect(), protocol::encode(&FromPeer::Hello(hello()))).await;
        match self.event().await {
            PeerEvent::Joined { outbox, .. } => (socket, outbox),
            other => panic!("{other:?}"),
        }
    }

    async fn refusal(&self, first: Vec<u8>) -> (String, bool) {
        match hear(&mut greet(self.connect(), first).await).await {
            Some(ToPeer::Refused { reason, lasting }) => (reason, lasting),
            other => panic!("{other:?}"),
        }
    }

    async fn event(&mut self) -> PeerEvent {
        timeout(60 * SECOND, self.events.recv()).await.unwrap().unwrap()
    }

    /// How long it takes for the next event, which must be a peer's leaving.
    async fn time_to_leave(&mut self) -> Duration {
        let start = Instant::now();
        let event = self.event().await;
        assert!(matches!(event, PeerEvent::Left { .. }), "{event:?}");
        start.elapsed()
    }
}

fn serve(
    listener: Box<dyn Listener>,
    max_peers: usize,
    models: Option<DraftModels>,
) -> mpsc::Receiver<PeerEvent> {
    let keyring =
        Keyring::default().with(Kind::JoinToken, &hello().join_token).with(Kind::JoinToken, "west");
    let rules = JoinRules {
        tls: Identity::unchecked().acceptor(),
        keyring,
        vocabulary: hello().vocabulary,
        max_peers,
        ledger: Default::default(),
        terminal_limits: Default::default(),
        terminals: Default::default(),
        other_cells: Default::default(),
        draft_models: models.map(Into::into),
    };
    let (sender, events) = mpsc::channel(8);
    tokio::spawn(peers::serve(listener, rules, sender, &mut Registry::default()));
    events
}

fn hello() -> Hello {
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

fn draft(steps: usize, depth: usize, choices: usize, confidence: f32) -> Message {
    let choices = vec![DraftToken { token: Token(1), confidence }; choices];
    let steps = vec![Step { path: vec![Token(1); depth], choices }; steps];
    let draft = Draft { job: JobId(1), version: Position(9), steps };
    Message::binary(protocol::encode(&FromPeer::Draft(draft)))
}

/// Orders that ask for any number of steps.
fn orders() -> ToPeer {
    let (branch, due_in, interval) = Default::default();
    let orders = Orders { branch, shape: Shape::Chain, steps: u16::MAX, due_in, interval };
    ToPeer::Job(Job::Renew {
        version: Position(9),
        tokens: Vec::new(),
        orders,
        breadth: Default::default(),
    })
}

async fn greet<T: Io>(io: T, first: Vec<u8>) -> WebSocketStream<T> {
    let (mut socket, _) = client_async("ws://anchor/", io).await.unwrap();
    socket.send(Message::binary(first)).await.unwrap();
    socket
}

/// The next message, or `None` once the anchor has hung up. Answers pings meanwhile.
async fn hear(socket: &mut Socket) -> Option<ToPeer> {
    loop {
        if let Message::Binary(bytes) = socket.next().await?.ok()? {
            return Some(protocol::decode(&bytes).unwrap());
        }
    }
}

/// A small WebSocket frame from a client, whose first byte is `kind`.
fn frame(kind: u8, payload: &[u8]) -> Vec<u8> {
    [&[kind, 0x80 | payload.len() as u8, 0, 0, 0, 0], payload].concat()
}

/// How many `messages` each of `peers` can push into the anchor in two seconds, when asked to draft.
async fn messages_taken(peers: usize, message: Message) -> Vec<usize> {
    let mut anchor = Anchor::new(peers);
    let mut joined = Vec::new();
    for _ in 0..peers {
        joined.push(anchor.join().await);
    }
    tokio::spawn(async move { while anchor.events.recv().await.is_some() {} });
    // The header of a frame of under 126 bytes, or of a larger one.
    let frame_bytes = message.len() + if message.len() < 126 { 6 } else { 8 };
    let floods = joined.into_iter().map(|(socket, outbox)| {
        let (message, (mut sink, stream)) = (message.clone(), socket.split());
        outbox.try_send(orders()).unwrap();
        tokio::spawn(stream.count());
        tokio::spawn(async move {
            let (mut sent, _outbox) = (0, outbox);
            let flood = async {
                while sent < 100_000 {
                    sink.send(message.clone()).await.unwrap();
                    sent += 1;
                }
            };
            timeout(2 * SECOND, flood).await.ok();
            sent - PIPE_BYTES / frame_bytes
        })
    });
    futures::future::try_join_all(floods).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_peer_joins_hears_drafts_and_leaves() {
    let mut anchor = Anchor::new(1);
    let (mut socket, outbox) = anchor.join().await;
    outbox.try_send(orders()).unwrap();
    assert_eq!(hear(&mut socket).await, Some(orders()));

    socket.send(draft(MAX_STEPS, MAX_DEPTH, MAX_CHOICES, 1.0)).await.unwrap();
    let event = anchor.event().await;
    assert!(matches!(event, PeerEvent::Drafted { draft, .. } if draft.steps.len() == MAX_STEPS));

    drop(socket);
    assert!(anchor.time_to_leave().await < SECOND);
}

fn ready(drafters: &[u64], jobs: u8) -> Message {
    let ready = Ready { drafters: drafters.iter().copied().map(DrafterId).collect(), jobs };
    Message::binary(protocol::encode(&FromPeer::Ready(ready)))
}

#[tokio::test(start_paused = true)]
async fn a_peer_of_version_2_joins_with_one_unnamed_drafter() {
    let (mut anchor, Hello { join_token, vocabulary, name, ticket, .. }) =
        (Anchor::new(1), hello());
    let first = protocol::encode(&(0_u32, 2_u32, join_token, vocabulary, name, ticket));
    let _socket = greet(anchor.connect(), first).await;
    let event = anchor.event().await;
    assert!(matches!(event, PeerEvent::Joined { ready, .. } if ready == Ready::default()));
}

#[tokio::test(start_paused = true)]
async fn a_change_of_drafters_is_passed_on_but_a_flood_of_them_only_slowly() {
    let mut anchor = Anchor::new(1);
    let (mut socket, _outbox) = anchor.join().await;
    tokio::spawn(async move { while socket.send(ready(&[5, 6], 2)).await.is_ok() {} });
    let mut changes = 0;
    while let PeerEvent::Ready { ready, .. } = anchor.event().await {
        assert_eq!(ready, Ready { drafters: vec![DrafterId(5), DrafterId(6)], jobs: 2 });
        changes += 1;
    }
    assert!((1..=100).contains(&changes), "{changes}");
}

#[tokio::test(start_paused = true)]
async fn each_refusal_gives_its_reason() {
    let anchor = Anchor::new(1);
    let encode = |hello| protocol::encode(&FromPeer::Hello(hello));
    for (first, word) in [
        (encode(Hello { join_token: "open sesam".into(), ..hello() }), "join token"),
        // A later release's Hello may share nothing with ours but its first two fields.
        (protocol::encode(&(0_u32, VERSION + 1)), "version"),
    ] {
        let (reason, lasting) = anchor.refusal(first).await;
        assert!(reason.contains(word) && lasting, "{reason}");
    }
    assert!(anchor.events.is_empty());
}

/// Bug 252.
#[tokio::test(start_paused = true)]
async fn a_peer_with_another_vocabulary_is_refused_but_may_ask_again() {
    let anchor = Anchor::new(1);
    let hello = Hello { vocabulary: Fingerprint([8; 16]), ..hello() };
    let (reason, lasting) = anchor.refusal(protocol::encode(&FromPeer::Hello(hello))).await;
    assert!(reason.contains("vocabulary") && !lasting, "{reason}");
    assert!(anchor.events.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_full_anchor_refuses_until_a_slot_is_free() {
    let mut anchor = Anchor::new(1);
    let joined = anchor.join().await;
    let (reason, lasting) = anchor.refusal(protocol::encode(&FromPeer::Hello(hello()))).await;
    assert!(reason.contains("full") && !lasting, "{reason}");

    drop(joined);
    anchor.time_to_leave().await;
    anchor.join().await;
}

#[tokio::test(start_paused = true)]
async fn one_join_token_that_fills_an_anchor_gives_way_to_another() {
    let mut anchor = Anchor::new(2);
    let _joined = [anchor.join().await, anchor.join().await];
    let other = Hello { join_token: "west".into(), ..hello() };
    let _socket = greet(anchor.connect(), protocol::encode(&FromPeer::Hello(other))).await;
    assert!(matches!(anchor.event().await, PeerEvent::Joined { .. }));
    assert!(anchor.time_to_leave().await < SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_peer_whose_answer_to_a_ping_waits_behind_ordered_drafts_is_kept() {
    let mut anchor = Anchor::new(1);
    let (near, far) = tokio::io::duplex(1 << 20);
    anchor.backlog.send(far).unwrap();
    let mut socket = greet(near, protocol::encode(&FromPeer::Hello(hello()))).await;
    let PeerEvent::Joined { outbox, .. } = anchor.event().await else { panic!("it did not join") };
    outbox.try_send(orders()).unwrap();
    hear(&mut socket).await;
    // The anchor takes ten seconds to read these.
    for _ in 0..5_000 {
        socket.send(draft(1, 0, 1, 0.5)).await.unwrap();
    }
    tokio::spawn(socket.count());
    for _ in 0..5_000 {
        assert!(matches!(anchor.event().await, PeerEvent::Drafted { .. }));
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_is_cut_short_and_cannot_forge_a_log_line() {
    let mut anchor = Anchor::new(1);
    let hello = Hello { name: "é\n".repeat(1000), ..hello() };
    let _socket = greet(anchor.connect(), protocol::encode(&FromPeer::Hello(hello))).await;
    assert!(
        matches!(anchor.event().await, PeerEvent::Joined { name, .. } if name == "é".repeat(64))
    );
}

#[tokio::test(start_paused = true)]
async fn anything_malformed_is_hung_up_on_and_goes_no_further() {
    let mut anchor = Anchor::new(1);
    for message in [
        draft(MAX_STEPS + 1, 0, 1, 0.5),
        draft(1, MAX_DEPTH + 1, 1, 0.5),
        draft(1, 0, MAX_CHOICES + 1, 0.5),
        draft(1, 0, 1, f32::NAN),
        draft(1, 0, 1, 1.01),
        draft(1, 0, 1, -0.01),
        Message::binary(draft(1, 0, 1, 0.5).into_data().slice(..6)),
        Message::binary([&draft(1, 0, 1, 0.5).into_data()[..], &[0; MAX_MESSAGE_BYTES]].concat()),
        Message::binary(protocol::encode(&(1_u32, 1_u64, 9_u32, 1_u64 << 60))),
        Message::binary(protocol::encode(&FromPeer::Hello(hello()))),
        Message::text("hello"),
        ready(&[], 1),
        ready(&[5, 5], 1),
        ready(&[1, 2, 3, 4, 5, 6, 7], 1),
        ready(&[5], 0),
        ready(&[5], MAX_JOBS + 1),
    ] {
        let (mut socket, _outbox) = anchor.join().await;
        socket.send(message).await.ok();
        assert!(anchor.time_to_leave().await < SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn dropping_the_outbox_sends_what_it_holds_and_then_hangs_up() {
    let mut anchor = Anchor::new(1);
    let (mut socket, outbox) = anchor.join().await;
    let last = ToPeer::Move { anchor: "elsewhere:1".into() };
    outbox.try_send(last.clone()).unwrap();
    drop(outbox);

    assert_eq!(hear(&mut socket).await, Some(last));
    assert_eq!(hear(&mut socket).await, None);
    assert!(anchor.time_to_leave().await < SECOND);
}

#[tokio::test(start_paused = true)]
async fn an_idle_peer_stays_while_it_answers_pings_and_goes_soon_after_it_stops() {
    let mut anchor = Anchor::new(1);
    let (mut socket, _outbox) = anchor.join().await;
    assert!(timeout(60 * SECOND, hear(&mut socket)).await.is_err());
    assert!(anchor.time_to_leave().await <= 4 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn peers_that_all_fall_silent_are_kept_for_longer_than_those_beside_one_that_answers() {
    for (does_one_answer, seconds) in [(false, 15..20), (true, 0..5)] {
        let (mut anchor, mut peers) = (Anchor::new(20), Vec::new());
        for _ in 0..20 {
            peers.push(anchor.join().await);
        }
        if let Some((mut socket, outbox)) = peers.pop_if(|_| does_one_answer) {
            tokio::spawn(async move { (hear(&mut socket).await, outbox) });
        }
        let time = anchor.time_to_leave().await;
        assert!(seconds.contains(&time.as_secs()), "{time:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_never_reads_cannot_pass_for_alive() {
    let mut anchor = Anchor::new(1);
    let (mut socket, outbox) = anchor.join().await;
    outbox.try_send(ToPeer::Job(Job::Stop)).unwrap();
    tokio::spawn(async move {
        while socket.send(Message::Pong(vec![0; 8].into())).await.is_ok() {
            sleep(SECOND / 10).await;
        }
    });
    assert!(anchor.time_to_leave().await <= 4 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_lets_its_socket_fill_holds_a_bounded_backlog_for_a_bounded_time() {
    let mut anchor = Anchor::new(1);
    let (_socket, outbox) = anchor.join().await;
    let mut taken = 0;
    while outbox.try_send(ToPeer::Move { anchor: "x".repeat(PIPE_BYTES) }).is_ok() {
        taken += 1;
        assert!(taken < 200);
        tokio::task::yield_now().await;
    }
    assert!(anchor.time_to_leave().await <= 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_draft_after_every_step_of_a_fast_peer_is_never_held_up() {
    let mut anchor = Anchor::new(1);
    let (mut socket, outbox) = anchor.join().await;
    outbox.try_send(orders()).unwrap();
    hear(&mut socket).await;
    let mut steps = tokio::time::interval(SECOND / 400);
    for _ in 0..1000 {
        steps.tick().await;
        let sent = Instant::now();
        socket.send(draft(4, 8, MAX_CHOICES, 0.5)).await.unwrap();
        assert!(matches!(anchor.event().await, PeerEvent::Drafted { .. }));
        assert_eq!(sent.elapsed(), Duration::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn floods_of_drafts_pings_or_bytes_are_read_at_a_bounded_rate() {
    let drafts = messages_taken(1, draft(1, 0, 1, 0.5)).await[0];
    assert!((900..1600).contains(&drafts), "{drafts}");
    // Most of these are in the anchor's buffer, unread.
    let pings = messages_taken(1, Message::Ping(Vec::new().into())).await[0];
    assert!(pings < 500, "{pings}");
    let large = draft(MAX_STEPS, MAX_DEPTH, MAX_CHOICES, 0.5);
    let bytes = large.len() * messages_taken(1, large).await[0];
    assert!((800_000..1_200_000).contains(&bytes), "{bytes}");
}

#[tokio::test(start_paused = true)]
async fn pongs_that_answer_no_ping_are_read_equally_slowly_whatever_they_hold() {
    let taken = async |byte| messages_taken(1, Message::Pong(vec![byte; 8].into())).await[0];
    assert_eq!(taken(0).await, taken(9).await);
}

#[tokio::test(start_paused = true)]
async fn drafts_that_were_not_asked_for_never_reach_the_pass_loop_and_are_hardly_read() {
    let mut anchor = Anchor::new(1);
    let (socket, _outbox) = anchor.join().await;
    let (mut sink, stream) = socket.split();
    tokio::spawn(stream.count());
    let flood = tokio::spawn(async move {
        let mut sent = 0;
        while sink.send(draft(MAX_STEPS, MAX_DEPTH, MAX_CHOICES, 0.5)).await.is_ok() {
            sent += 1;
        }
        sent
    });
    assert!(anchor.time_to_leave().await <= 4 * SECOND);
    let sent = flood.await.unwrap();
    assert!(sent < 12, "{sent}");
}

/// Opens a download session for the file with these `contents`, once the anchor offers it.
async fn download_session(anchor: &Anchor, contents: &[u8]) -> Socket {
    let request = pieces::Request {
        files: vec![blake3::hash(contents).into()],
        in_folder: Vec::new(),
        purpose: Purpose::First,
        shares: false,
        home: None,
        may_be_referred: false,
    };
    let question = protocol::encode(&(hello().join_token, VERSION, Holding::Nothing, request));
    for _ in 0..600 {
        let mut socket = client_async("ws://anchor/draft-model", anchor.connect()).await.unwrap().0;
        socket.send(Message::binary(question.clone())).await.unwrap();
        if socket.next().await.unwrap().unwrap().into_data()[0] == REPLY_TAG {
            return socket;
        }
        // A new file must settle by the real clock.
        std::thread::sleep(SECOND / 10);
    }
    panic!("the file was never offered");
}

/// Bug 1773.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the reports had no price")]
async fn a_download_sessions_reports_are_read_no_faster_than_a_joined_peers_drafts() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, b"weights").unwrap();
    let models = DraftModels::new(vec![file.path().into()], 100.try_into().unwrap());
    let anchor = Anchor::offering(Some(models), 1);
    let (mut sink, stream) = download_session(&anchor, b"weights").await.split();
    tokio::spawn(stream.count());
    let report = Message::binary(protocol::encode(&FromTerminal::Progress(Default::default())));
    let mut sent = 0_usize;
    let flood = async {
        while sent < 100_000 && sink.send(report.clone()).await.is_ok() {
            sent += 1;
        }
    };
    timeout(2 * SECOND, flood).await.ok();
    let reports = sent.saturating_sub(PIPE_BYTES / frame(0, &report.into_data()).len());
    let drafts = messages_taken(1, draft(1, 0, 1, 0.5)).await[0];
    assert!(reports <= drafts, "the reports had no price: it read {reports}, and {drafts} drafts");
}

#[tokio::test(start_paused = true)]
async fn many_flooders_share_one_limit_evenly() {
    let taken = messages_taken(600, draft(8, 8, MAX_CHOICES, 0.5)).await;
    let (least, most) = (taken.iter().min().unwrap(), taken.iter().max().unwrap());
    assert!(taken.iter().sum::<usize>() < 300_000 && *most < 2 * least, "{least} to {most}");
}

#[tokio::test(start_paused = true)]
async fn endless_empty_fragments_are_soon_hung_up_on_with_or_without_pings_between() {
    for between in [Vec::new(), frame(0x89, &[])] {
        let mut anchor = Anchor::new(1);
        let (socket, _outbox) = anchor.join().await;
        let mut io = socket.into_inner();
        io.write_all(&frame(0x02, &[])).await.unwrap();
        let babble = [frame(0x00, &[]).repeat(100), between].concat();
        // The clock is paused, so time alone would not notice a flood that is read at full speed.
        let written = tokio::spawn(async move {
            let mut bytes = 0;
            while bytes < 10_000_000 && io.write_all(&babble).await.is_ok() {
                bytes += babble.len();
            }
            bytes
        });
        assert!(anchor.time_to_leave().await < SECOND);
        let taken = written.await.unwrap() - PIPE_BYTES;
        assert!(taken < 600_000, "{taken}");
    }
}

#[tokio::test(start_paused = true)]
async fn unfinished_handshakes_are_capped_and_timed_out_so_that_others_get_in() {
    for (count, longest_wait, first_is_dropped) in [(1500, SECOND, 3), (5000, 3 * SECOND, 0)] {
        let mut anchor = Anchor::new(1);
        let start = Instant::now();
        let mut idlers: Vec<_> = (0..count).map(|_| anchor.connect()).collect();
        let joining = async {
            anchor.join().await;
            start.elapsed()
        };
        let idling = async { (idlers[0].read(&mut [0]).await.unwrap(), start.elapsed().as_secs()) };
        let (waited, dropped) = tokio::join!(joining, idling);
        assert!(waited < longest_wait, "{waited:?}");
        assert_eq!(dropped, (0, first_is_dropped));
    }
}

#[tokio::test(start_paused = true)]
async fn a_peer_is_reported_gone_even_if_the_events_were_backed_up() {
    let mut anchor = Anchor::new(1);
    let (mut socket, outbox) = anchor.join().await;
    for _ in 0..100 {
        socket.send(draft(1, 0, 1, 0.5)).await.unwrap();
    }
    outbox.closed().await;
    while !matches!(anchor.event().await, PeerEvent::Left { .. }) {}
}

#[tokio::test(flavor = "multi_thread")]
async fn a_whole_county_can_connect_at_once() {
    const PEERS: usize = 2400;
    let (_, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, most.min(10_240), most).unwrap();
    let listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = listener.address().unwrap();
    let mut events = serve(listener, PEERS, None);
    for address in vec![address; PEERS] {
        tokio::spawn(async move {
            let io = Tcp.connect(&address).await.unwrap();
            let mut socket = greet(io, protocol::encode(&FromPeer::Hello(hello()))).await;
            while socket.next().await.is_some() {}
        });
    }
    let mut outboxes = Vec::new();
    while outboxes.len() < PEERS {
        match timeout(60 * SECOND, events.recv()).await.unwrap() {
            Some(PeerEvent::Joined { outbox, .. }) => outboxes.push(outbox),
            other => panic!("{other:?}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn peers_leave_the_ledger_some_of_the_limit_on_open_files() {
    // The limit belongs to the whole process, so this test runs in one of its own.
    if std::env::var_os("IS_ALONE").is_none() {
        let mut alone = std::process::Command::new(std::env::current_exe().unwrap());
        alone.arg("peers_leave_the_ledger_some_of_the_limit_on_open_files").env("IS_ALONE", "1");
        let output = String::from_utf8(alone.output().unwrap().stdout).unwrap();
        return assert!(output.contains("ok. 1 passed"), "{output}");
    }
    let (usual, most) = getrlimit(Resource::RLIMIT_NOFILE).unwrap();
    setrlimit(Resource::RLIMIT_NOFILE, 256, most).unwrap();
    let mut anchor = Anchor::new(1000);
    setrlimit(Resource::RLIMIT_NOFILE, usual, most).unwrap();
    let mut joined = Vec::new();
    for _ in 0..256 {
        let socket = greet(anchor.connect(), protocol::encode(&FromPeer::Hello(hello()))).await;
        if let Ok(event) = timeout(SECOND / 200, anchor.event()).await {
            joined.push((socket, event));
        }
    }
    assert!((128..224).contains(&joined.len()), "{}", joined.len());
}
