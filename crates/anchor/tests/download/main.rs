//! A real peer fetches the draft models from an anchor's port for peers.

mod pieces;

use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use draftmesh_anchor::DraftModels;
use draftmesh_anchor::peers::{self, JoinRules};
use futures::future::join_all;
use futures::{SinkExt, StreamExt};
use link::{Identity, Network, Tcp};
use model::Fingerprint;
use peer::{Dialer, Downloader};
use protocol::Address;
use protocol::download::{Answer, ModelFile};
use protocol::drafting::{Hello, VERSION};
use secrets::{Keyring, Kind};
use tempfile::tempdir;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::{WebSocketStream, client_async};

const BYTES: usize = 1_000_000;
const MBIT_PER_S: u32 = 100;
const TIMEOUT: Duration = Duration::from_secs(120);

fn weights(seed: u8) -> Vec<u8> {
    let mut bytes = vec![0; BYTES];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

fn described(bytes: &[u8]) -> ModelFile {
    ModelFile { digest: blake3::hash(bytes).into(), bytes: bytes.len() as u64 }
}

fn offer(files: &[&Path]) -> DraftModels {
    DraftModels::new(files.iter().map(Into::into).collect(), NonZeroU32::new(MBIT_PER_S).unwrap())
}

async fn anchor(file: &Path) -> Address {
    anchor_with(offer(&[file]).into()).await
}

async fn anchor_with(models: Arc<DraftModels>) -> Address {
    let listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = listener.address().unwrap();
    let rules = JoinRules {
        tls: Identity::unchecked().acceptor(),
        keyring: Keyring::default().with(Kind::JoinToken, "token").with(Kind::JoinToken, "greedy"),
        vocabulary: Fingerprint([0; 16]),
        max_peers: 100,
        ledger: Default::default(),
        terminal_limits: Default::default(),
        terminals: Default::default(),
        other_cells: Default::default(),
        draft_models: Some(models),
    };
    let (events, _) = tokio::sync::mpsc::channel(1);
    tokio::spawn(peers::serve(listener, rules, events, &mut Default::default()));
    address
}

/// Passes on connections to `anchor`, and cuts each after `bytes`.
async fn cutting_relay(anchor: Address, bytes: u64) -> Address {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        loop {
            let (mut from_peer, mut to_peer) = listener.accept().await.unwrap().0.into_split();
            let (from_anchor, mut to_anchor) =
                TcpStream::connect(&anchor).await.unwrap().into_split();
            let mut from_anchor = from_anchor.take(bytes);
            tokio::select! {
                _ = copy(&mut from_peer, &mut to_anchor) => {}
                _ = copy(&mut from_anchor, &mut to_peer) => {}
            }
        }
    });
    address
}

fn downloader(anchor: &Address, token: &str, cache: impl Into<PathBuf>) -> Downloader {
    downloader_for(vec![anchor.clone()], token, cache)
}

fn downloader_for(anchors: Vec<Address>, token: &str, cache: impl Into<PathBuf>) -> Downloader {
    let (join_token, name) = (token.into(), "desk".into());
    let hello = Hello {
        version: VERSION,
        join_token,
        vocabulary: Fingerprint([0; 16]),
        name,
        ticket: None,
        ready: Default::default(),
    };
    let dialer = Dialer::new(Arc::new(Tcp), anchors, hello, 1);
    Downloader::new(dialer, cache.into())
}

/// What is on offer, once the files have settled.
async fn offered(downloader: &Downloader) -> Vec<ModelFile> {
    loop {
        let catalog = timeout(TIMEOUT, downloader.catalog()).await.unwrap().unwrap();
        if catalog.is_complete {
            return catalog.files;
        }
        sleep(Duration::from_millis(100)).await;
    }
}

/// The contents of the smallest model on offer.
async fn fetched(downloader: &Downloader) -> Option<Vec<u8>> {
    let smallest = *offered(downloader).await.first()?;
    Some(fs::read(timeout(TIMEOUT, downloader.fetch(smallest)).await.unwrap().unwrap()).unwrap())
}

/// Sends `question` on a new connection, and returns that with the answer.
async fn ask_by_hand(anchor: &Address, question: Vec<u8>) -> (WebSocketStream<TcpStream>, Vec<u8>) {
    let io = TcpStream::connect(anchor).await.unwrap();
    let mut socket = client_async(format!("ws://{anchor}/draft-model"), io).await.unwrap().0;
    socket.send(Message::binary(question)).await.unwrap();
    let answer = socket.next().await.unwrap().unwrap().into_data().into();
    (socket, answer)
}

/// All that the anchor sends for `request` before it hangs up.
async fn fetch_by_hand(mut socket: WebSocketStream<TcpStream>, request: Vec<u8>) -> Vec<u8> {
    socket.send(Message::binary(request)).await.unwrap();
    let mut bytes = Vec::new();
    while let Some(Ok(message)) = timeout(TIMEOUT, socket.next()).await.unwrap() {
        bytes.extend(message.into_data());
    }
    bytes
}

#[tokio::test]
async fn the_offer_follows_the_files_and_lists_each_model_once_smallest_first() {
    let folder = tempdir().unwrap();
    let [first, second, target, cache] = ["1", "2", "3", "cache"].map(|it| folder.path().join(it));
    let models = Arc::new(offer(&[&first, &second]).awaiting_target());
    let downloader = downloader(&anchor_with(models.clone()).await, "token", &cache);
    assert!(!downloader.catalog().await.unwrap().is_complete);
    models.share(Some(target.clone()), None).await;
    assert!(offered(&downloader).await.is_empty() && !cache.exists());

    for seed in [1, 2] {
        let (large, small) = (weights(seed), &weights(seed)[..BYTES / 2]);
        for (path, bytes) in [(&first, &large[..]), (&second, small), (&target, &large[..])] {
            fs::write(path, bytes).unwrap();
        }
        assert_eq!(offered(&downloader).await, [small, &large].map(described));
        for bytes in [small, &large] {
            assert!(fs::read(downloader.fetch(described(bytes)).await.unwrap()).unwrap() == bytes);
        }
    }
}

#[tokio::test]
async fn a_model_that_a_peer_holds_is_withdrawn_only_when_no_anchor_offers_it() {
    let folder = tempdir().unwrap();
    let [first, second, cache] = ["1", "2", "cache"].map(|it| folder.path().join(it));
    [&first, &second].iter().for_each(|path| fs::write(path, weights(1)).unwrap());
    let anchors = vec![anchor(&first).await, anchor(&second).await];
    let downloader = downloader_for(anchors, "token", cache);
    assert!(fetched(&downloader).await == Some(weights(1)));

    fs::write(&first, weights(2)).unwrap();
    for _ in 0..20 {
        assert!(offered(&downloader).await.contains(&described(&weights(1))));
    }
    fs::write(&second, weights(2)).unwrap();
    assert_eq!(offered(&downloader).await, [described(&weights(2))]);
}

#[tokio::test]
async fn a_peer_of_version_2_gets_the_first_draft_model_and_never_the_target() {
    let folder = tempdir().unwrap();
    let [first, second, target] = ["1", "2", "3"].map(|it| folder.path().join(it));
    fs::write(&target, "the smallest of all").unwrap();
    let models = Arc::new(offer(&[&first, &second]).awaiting_target());
    models.share(Some(target), None).await;
    let anchor = anchor_with(models).await;
    assert_eq!(ask_by_hand(&anchor, b"\x05token".into()).await.1, [0, 0]);

    let large = weights(1);
    fs::write(&first, &large).unwrap();
    fs::write(&second, &large[..BYTES / 2]).unwrap();
    offered(&downloader(&anchor, "token", folder.path())).await;
    let (socket, answer) = ask_by_hand(&anchor, b"\x05token".into()).await;
    let installed_ms = protocol::decode::<Answer>(&answer).unwrap().unwrap().unwrap().installed_ms;
    let expected = ([0_u8, 1], described(&large).digest, BYTES, installed_ms);
    assert_eq!(answer, protocol::encode(&expected));
    assert!(fetch_by_hand(socket, vec![100]).await == large[100..]);
}

#[tokio::test]
async fn a_request_for_what_is_not_offered_gets_nothing() {
    let folder = tempdir().unwrap();
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    let digest = offered(&downloader(&anchor, "token", folder.path())).await[0].digest;
    let requests = [(0, [9; 32]), (u64::MAX, digest)].map(|it| protocol::encode(&it));
    for request in requests.into_iter().chain([vec![], vec![0xff; 40]]) {
        let (socket, _) = ask_by_hand(&anchor, protocol::encode(&("token", VERSION))).await;
        assert!(fetch_by_hand(socket, request).await.is_empty());
    }
}

#[tokio::test]
async fn a_download_resumes_where_it_broke_and_is_not_repeated_after_a_restart() {
    let folder = tempdir().unwrap();
    let (file, cache) = (folder.path().join("draft.gguf"), folder.path().join("cache"));
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    for bytes in [BYTES * 2 / 3, 1000] {
        let relay = cutting_relay(anchor.clone(), bytes as u64).await;
        assert!(fetched(&downloader(&relay, "token", &cache)).await == Some(weights(1)));
    }
}

#[tokio::test]
async fn a_damaged_copy_is_never_used_whether_whole_or_partial() {
    let folder = tempdir().unwrap();
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let name = folder.path().join(blake3::hash(&weights(1)).to_string());
    fs::write(name.with_extension("gguf"), weights(2)).unwrap();
    fs::write(name.with_extension("part"), "not its beginning").unwrap();
    let downloader = downloader(&anchor(&file).await, "token", folder.path());
    assert!(fetched(&downloader).await == Some(weights(1)));
    assert!(file.exists(), "a file that is not the peer's was removed");
}

#[tokio::test]
async fn a_peer_needs_a_join_token_but_no_writable_cache() {
    let folder = tempdir().unwrap();
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let (anchor, impossible) = (anchor(&file).await, file.join("cache"));
    assert!(downloader(&anchor, "wrong", &impossible).catalog().await.is_err());
    assert!(fetched(&downloader(&anchor, "token", &impossible)).await == Some(weights(1)));
}

#[tokio::test]
async fn a_crowd_of_peers_shares_one_rate() {
    let (folder, peers) = (tempdir().unwrap(), 20);
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    let fetch = async |peer: usize| {
        let cache = folder.path().join(peer.to_string());
        assert!(fetched(&downloader(&anchor, "token", cache)).await == Some(weights(1)));
    };
    fetch(peers).await;
    let began = Instant::now();
    join_all((0..peers).map(fetch)).await;
    let mbit_per_s = (peers * BYTES * 8) as f64 / 1e6 / began.elapsed().as_secs_f64();
    assert!(mbit_per_s <= MBIT_PER_S.into(), "{mbit_per_s}");
}

#[tokio::test]
async fn peers_that_share_a_cache_end_up_with_one_sound_copy() {
    let folder = tempdir().unwrap();
    let (file, cache) = (folder.path().join("draft.gguf"), folder.path().join("cache"));
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    let fetch = async |_| fetched(&downloader(&anchor, "token", &cache)).await;
    assert!(join_all((0..6).map(fetch)).await.into_iter().all(|got| got == Some(weights(1))));
    assert_eq!(cache.read_dir().unwrap().count(), 1);
}

#[tokio::test]
async fn a_download_leaves_most_of_a_slow_link_free() {
    let folder = tempdir().unwrap();
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    let model = offered(&downloader(&anchor, "token", folder.path())).await[0];

    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let downloader = downloader(&link.local_addr().unwrap().to_string(), "token", folder.path());
    let mut busy = Duration::ZERO;
    let carry = async {
        let (mut from_peer, mut to_peer) = link.accept().await.unwrap().0.into_split();
        let (mut from_anchor, mut to_anchor) =
            TcpStream::connect(&anchor).await.unwrap().into_split();
        tokio::spawn(async move { copy(&mut from_peer, &mut to_anchor).await });
        let mut buffer = vec![0; BYTES];
        while let Ok(bytes @ 1..) = from_anchor.read(&mut buffer).await {
            // The link carries a byte each microsecond.
            let time = Duration::from_micros(bytes as u64);
            sleep(time).await;
            busy += time;
            to_peer.write_all(&buffer[..bytes]).await.ok();
        }
    };
    let began = Instant::now();
    let fetch = async { downloader.fetch(model).await.map(|_| began.elapsed()) };
    let took = timeout(TIMEOUT, async { tokio::join!(fetch, carry).0 }).await.unwrap().unwrap();
    assert!(busy < took / 2, "the link was busy for {busy:?} of {took:?}");
}

#[tokio::test]
async fn a_join_token_that_holds_every_place_and_turn_keeps_no_other_from_its_model() {
    let folder = tempdir().unwrap();
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    let downloader = downloader(&anchor, "token", folder.path().join("cache"));
    let request = protocol::encode(&(0_u64, offered(&downloader).await[0].digest));
    let (answered, mut answers) = tokio::sync::watch::channel(0);
    let hoard = async |_| {
        loop {
            let (mut socket, _) =
                ask_by_hand(&anchor, protocol::encode(&("greedy", VERSION))).await;
            socket.send(Message::binary(request.clone())).await.ok();
            answered.send_modify(|count| *count += 1);
            while let Some(Ok(_)) = socket.next().await {
                sleep(Duration::from_secs(2)).await;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    let fetch = async {
        answers.wait_for(|&count| count >= 110).await.unwrap();
        assert!(fetched(&downloader).await == Some(weights(1)));
    };
    tokio::select! { () = fetch => {}, _ = join_all((0..110).map(hoard)) => {} }
}
