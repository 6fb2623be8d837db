//! Terminals that share a folder, and terminals and anchors of release 0.3, which know nothing of pieces.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use protocol::download::{Catalog, Holding};
use protocol::pieces::PIECE_BYTES;
use tempfile::TempDir;

use super::*;

const PIECE: usize = PIECE_BYTES as usize;

/// An anchor with a file of two pieces and a part, behind a link that counts what it brings.
struct Branch {
    folder: TempDir,
    contents: Vec<u8>,
    link: Address,
    carried: Arc<AtomicUsize>,
}

impl Branch {
    async fn new() -> Self {
        Self::with(5, Duration::ZERO).await
    }

    /// The same with a file of another size, and a link that takes this long to bring each byte.
    async fn with(megabytes: u8, byte_time: Duration) -> Self {
        let (folder, contents) =
            (tempdir().unwrap(), Vec::from_iter((0..megabytes).flat_map(weights)));
        let file = folder.path().join("draft.gguf");
        fs::write(&file, &contents).unwrap();
        fs::create_dir(folder.path().join("shared")).unwrap();
        let anchor = anchor(&file).await;
        offered(&downloader(&anchor, "token", folder.path().join("none"))).await;

        let (listener, carried) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::<AtomicUsize>::default());
        let (link, counter) = (listener.local_addr().unwrap().to_string(), carried.clone());
        tokio::spawn(async move {
            loop {
                tokio::spawn(carry(
                    listener.accept().await.unwrap().0,
                    anchor.clone(),
                    counter.clone(),
                    byte_time,
                ));
            }
        });
        Self { folder, contents, link, carried }
    }

    /// Has so many wiped terminals fetch the file at once. Returns how many copies crossed the link.
    async fn morning(&self, terminals: usize, shared: &str) -> f64 {
        let fetch = async |_| {
            let (cache, shared) = (tempdir().unwrap(), self.folder.path().join(shared));
            let downloader =
                downloader(&self.link, "token", cache.path()).sharing(Some(shared), None);
            assert!(fetched(&downloader).await.as_ref() == Some(&self.contents));
        };
        join_all((0..terminals).map(fetch)).await;
        self.carried.swap(0, Relaxed) as f64 / self.contents.len() as f64
    }

    fn piece(&self, index: usize) -> PathBuf {
        self.folder.path().join(format!("shared/{}.pieces/{index}", blake3::hash(&self.contents)))
    }
}

async fn carry(peer: TcpStream, anchor: Address, carried: Arc<AtomicUsize>, byte_time: Duration) {
    let anchor = TcpStream::connect(anchor).await.unwrap();
    [&peer, &anchor].iter().for_each(|socket| socket.set_nodelay(true).unwrap());
    let ((mut from_peer, mut to_peer), (mut from_anchor, mut to_anchor)) =
        (peer.into_split(), anchor.into_split());
    let inward = async {
        let mut buffer = vec![0; BYTES];
        while let Ok(bytes @ 1..) = from_anchor.read(&mut buffer).await {
            if !byte_time.is_zero() {
                sleep(byte_time * bytes as u32).await;
            }
            carried.fetch_add(bytes, Relaxed);
            to_peer.write_all(&buffer[..bytes]).await.ok();
        }
    };
    tokio::select! { _ = copy(&mut from_peer, &mut to_anchor) => {}, () = inward => {} }
}

#[tokio::test]
async fn a_file_crosses_the_link_once_and_on_the_next_morning_not_at_all() {
    let branch = Branch::new().await;
    assert!((1.0..1.1).contains(&branch.morning(6, "shared").await));
    assert!(branch.morning(6, "shared").await < 0.01);
}

/// Bug 1777. The terminal has one thread for its disk, which is kept busy for as long as the anchor goes on sending.
#[test]
#[should_panic(expected = "the terminal fetched again what it had no room for")]
fn a_file_crosses_the_link_once_although_the_terminals_disk_is_slow() {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    // At 40 Mbit/s the chunks stay small, so the terminal's queue of them holds under 2 MB.
    let branch = runtime.block_on(Branch::with(6, Duration::from_nanos(200)));
    let (carried, whole) = (branch.carried.clone(), branch.contents.len());
    let stall = async {
        while carried.load(Relaxed) < PIECE / 4 {
            sleep(Duration::from_millis(1)).await;
        }
        tokio::task::spawn_blocking(move || {
            let (mut bytes, mut since) = (0, Instant::now());
            while carried.load(Relaxed) < whole && since.elapsed() < Duration::from_secs(10) {
                if carried.load(Relaxed) > bytes + 1_000 {
                    (bytes, since) = (carried.load(Relaxed), Instant::now());
                }
                std::thread::sleep(Duration::from_millis(10));
            }
        });
    };
    let mut terminal = tokio::runtime::Builder::new_current_thread();
    let terminal = terminal.enable_all().max_blocking_threads(1).build().unwrap();
    let (copies, ()) =
        terminal.block_on(async { tokio::join!(branch.morning(1, "shared"), stall) });
    assert!(copies < 1.1, "the terminal fetched again what it had no room for: {copies:.2} copies");
}

#[tokio::test]
async fn a_shared_folder_holds_none_of_the_weights_in_the_clear() {
    let branch = Branch::new().await;
    branch.morning(1, "shared").await;
    for (index, piece) in branch.contents.chunks(PIECE).enumerate() {
        let stored = fs::read(branch.piece(index)).unwrap();
        assert!(stored.len() > piece.len() && !stored.windows(16).any(|it| it == &piece[..16]));
    }
}

#[tokio::test]
async fn pieces_that_are_damaged_or_swapped_in_the_folder_are_fetched_again_and_replaced() {
    let branch = Branch::new().await;
    branch.morning(1, "shared").await;
    fs::copy(branch.piece(0), branch.piece(1)).unwrap();
    fs::write(branch.piece(2), "cut short").unwrap();
    assert!((0.5..0.7).contains(&branch.morning(3, "shared").await));
    assert!(branch.morning(1, "shared").await < 0.01);
}

#[tokio::test]
async fn terminals_whose_folder_is_missing_each_fetch_their_own_copy() {
    let branch = Branch::new().await;
    assert!(branch.morning(2, "unmounted").await >= 2.0);
    assert!(!branch.folder.path().join("unmounted").exists());
}

#[tokio::test]
async fn only_pieces_that_no_terminal_has_used_for_a_month_are_deleted() {
    let branch = Branch::new().await;
    let folders =
        [("old.pieces", 31), ("recent.pieces", 29), ("photographs", 31)].map(|(name, days)| {
            let folder = branch.folder.path().join("shared").join(name);
            fs::create_dir(&folder).unwrap();
            let used = std::time::SystemTime::now() - Duration::from_secs(days * 24 * 3600);
            fs::File::create(folder.join("last-use")).unwrap().set_modified(used).unwrap();
            folder
        });
    branch.morning(1, "shared").await;
    assert_eq!(folders.map(|folder| folder.exists()), [false, true, true]);
}

#[tokio::test]
async fn a_terminal_of_release_0_3_gets_the_whole_file() {
    let branch = Branch::new().await;
    let question = protocol::encode(&("token", VERSION, Holding::Nothing));
    let (socket, answer) = ask_by_hand(&branch.link, question).await;
    let file = protocol::decode::<(Answer, Catalog)>(&answer).unwrap().1.files[0];
    let offset = branch.contents.len() - BYTES;
    assert!(
        fetch_by_hand(socket, protocol::encode(&(offset, file.digest))).await
            == branch.contents[offset..]
    );
}
