//! A real peer fetches the draft model from an anchor's port for peers.

use std::fs;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use draftmesh_anchor::peers::{self, DraftModelFile, JoinRules};
use futures::future::join_all;
use link::{Identity, Network, Tcp};
use model::Fingerprint;
use peer::{Availability, Dialer, DownloadError, Downloader};
use protocol::Address;
use protocol::drafting::{Hello, VERSION};
use secrets::{Keyring, Kind};
use tempfile::tempdir;
use tokio::io::{AsyncReadExt, copy};
use tokio::net::{TcpListener, TcpStream};

const BYTES: usize = 1_000_000;
const MBIT_PER_S: u32 = 100;

fn weights(seed: u8) -> Vec<u8> {
    let mut bytes = vec![0; BYTES];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

async fn anchor(file: &Path) -> Address {
    let listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = listener.address().unwrap();
    let model = DraftModelFile::new(file.into(), NonZeroU32::new(MBIT_PER_S).unwrap());
    let rules = JoinRules {
        tls: Identity::unchecked().acceptor(),
        keyring: Keyring::default().with(Kind::JoinToken, "token"),
        vocabulary: Fingerprint([0; 16]),
        max_peers: 100,
        terminal_limits: Default::default(),
        draft_model: Some(Arc::new(model)),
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
    let (join_token, name) = (token.into(), "desk".into());
    let hello = Hello {
        version: VERSION,
        join_token,
        vocabulary: Fingerprint([0; 16]),
        name,
        ticket: None,
        ready: Default::default(),
    };
    let dialer = Dialer::new(Arc::new(Tcp), vec![anchor.clone()], hello, 1);
    Downloader::new(dialer, Availability::default(), cache.into())
}

async fn fetched(downloader: &mut Downloader) -> Option<Vec<u8>> {
    let path = tokio::time::timeout(Duration::from_secs(120), downloader.fetch()).await.unwrap();
    Some(fs::read(path.unwrap()?).unwrap())
}

#[tokio::test]
async fn a_peer_follows_the_model_on_offer_and_keeps_only_that() {
    let folder = tempdir().unwrap();
    let (file, cache) = (folder.path().join("draft.gguf"), folder.path().join("cache"));
    let mut downloader = downloader(&anchor(&file).await, "token", &cache);
    assert!(fetched(&mut downloader).await.is_none() && !cache.exists());
    for seed in [1, 2] {
        fs::write(&file, weights(seed)).unwrap();
        assert!(fetched(&mut downloader).await == Some(weights(seed)));
        assert!(fetched(&mut downloader).await.is_none());
        assert_eq!(cache.read_dir().unwrap().count(), 1);
    }
}

/// Bug 252.
#[cfg(unix)]
#[tokio::test]
async fn a_peer_goes_back_to_an_older_model_only_when_that_is_allowed() {
    let folder = tempdir().unwrap();
    let file = folder.path().join("draft.gguf");
    let offer = |seed: u8| {
        fs::remove_file(&file).ok();
        std::os::unix::fs::symlink(seed.to_string(), &file).unwrap();
    };
    let mut downloader = downloader(&anchor(&file).await, "token", folder.path().join("cache"));
    for seed in [1, 2] {
        fs::write(folder.path().join(seed.to_string()), weights(seed)).unwrap();
        offer(seed);
        assert!(fetched(&mut downloader).await == Some(weights(seed)));
    }
    offer(1);
    assert!(fetched(&mut downloader).await.is_none());
    downloader.allow_older();
    assert!(fetched(&mut downloader).await == Some(weights(1)));
}

#[tokio::test]
async fn a_download_resumes_where_it_broke_and_is_not_repeated_after_a_restart() {
    let folder = tempdir().unwrap();
    let (file, cache) = (folder.path().join("draft.gguf"), folder.path().join("cache"));
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    for bytes in [BYTES * 2 / 3, 1000] {
        let relay = cutting_relay(anchor.clone(), bytes as u64).await;
        assert!(fetched(&mut downloader(&relay, "token", &cache)).await == Some(weights(1)));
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
    let mut downloader = downloader(&anchor(&file).await, "token", folder.path());
    assert!(fetched(&mut downloader).await == Some(weights(1)));
    assert!(file.exists(), "a file that is not the peer's was removed");
}

#[tokio::test]
async fn a_peer_needs_a_join_token_but_no_writable_cache() {
    let folder = tempdir().unwrap();
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let (anchor, impossible) = (anchor(&file).await, file.join("cache"));
    let refused = downloader(&anchor, "wrong", &impossible).fetch().await;
    assert!(matches!(refused, Err(DownloadError::Refused(_))));
    assert!(fetched(&mut downloader(&anchor, "token", &impossible)).await == Some(weights(1)));
}

#[tokio::test]
async fn a_crowd_of_peers_shares_one_rate() {
    let (folder, peers) = (tempdir().unwrap(), 20);
    let file = folder.path().join("draft.gguf");
    fs::write(&file, weights(1)).unwrap();
    let anchor = anchor(&file).await;
    let fetch = async |peer: usize| {
        let cache = folder.path().join(peer.to_string());
        assert!(fetched(&mut downloader(&anchor, "token", cache)).await == Some(weights(1)));
    };
    fetch(peers).await;
    let began = Instant::now();
    join_all((0..peers).map(fetch)).await;
    let mbit_per_s = (peers * BYTES * 8) as f64 / 1e6 / began.elapsed().as_secs_f64();
    assert!(mbit_per_s <= MBIT_PER_S.into(), "{mbit_per_s}");
}
