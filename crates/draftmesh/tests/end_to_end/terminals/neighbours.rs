//! Real terminals serve one another the pieces of a file. It is no model, since only its transfer matters here.

use std::net::SocketAddr;
use std::path::PathBuf;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::*;

const FILE_BYTES: usize = 9_000_000;
const SHARE: &str = "--share-listen=0.0.0.0:0";

struct Branch {
    library: Library,
    token: String,
    contents: Vec<u8>,
    _folder: TempDir,
}

struct Terminal {
    process: Child,
    home: TempDir,
}

impl Branch {
    async fn open() -> Self {
        let (folder, mut contents) = (tempfile::tempdir().unwrap(), vec![0; FILE_BYTES]);
        blake3::Hasher::new().finalize_xof().fill(&mut contents);
        let file = folder.path().join("draft.gguf");
        fs::write(&file, &contents).unwrap();
        let anchor_flags = vec![format!("--draft-model={}", file.display()), NO_OWN_DRAFTS.into()];
        let library =
            Library::open_with(|usual| Settings { anchors: 3, anchor_flags, ..usual }).await;
        let token = library.secrets("add", &["join-token", "east"]).await;
        Self { library, token, contents, _folder: folder }
    }

    /// Terminals dial the anchors in turn, so they meet only if they are referred to the same one.
    fn terminal(&self, number: usize, flags: &[&str]) -> Terminal {
        self.terminal_in(tempfile::tempdir().unwrap(), number, flags)
    }

    fn terminal_in(&self, home: TempDir, number: usize, flags: &[&str]) -> Terminal {
        let (nodes, mut command) = (self.library.cluster.manifest().nodes, self.library.peer());
        command.env("DRAFTMESH_PEER_JOIN", nodes[number % 3].flag("--peer-listen").unwrap());
        command.env("DRAFTMESH_JOIN_TOKEN", &self.token).current_dir(&home);
        command.args(["--cache=.", "--pause-file=pause", "--disk-mib=100"]).args(flags);
        let log = fs::File::create(home.path().join("log")).unwrap();
        Terminal { process: command.stderr(log).spawn().unwrap(), home }
    }

    fn copy_in(&self, home: &TempDir) -> PathBuf {
        home.path().join(format!("{}.gguf", blake3::hash(&self.contents)))
    }

    /// Waits until the terminal has the file, and returns how many bytes of it came from anchors.
    async fn until_fetched(&self, terminal: &Terminal) -> usize {
        let bytes =
            until(|| terminal.log().split_once("from_anchors=")?.1.split_once(' ')?.0.parse().ok())
                .await;
        assert!(fs::read(self.copy_in(&terminal.home)).unwrap() == self.contents);
        bytes
    }
}

impl Terminal {
    fn log(&self) -> String {
        fs::read_to_string(self.home.path().join("log")).unwrap()
    }

    fn id(&self) -> String {
        self.process.id().unwrap().to_string()
    }

    /// The process that it has started and that listens, with its address.
    fn server(&self) -> Option<(String, SocketAddr)> {
        let processes =
            fs::read_dir("/proc").unwrap().flatten().map(|it| it.file_name().display().to_string());
        let parent = format!("\nPPid:\t{}\n", self.id());
        let is_child = |id: &String| {
            fs::read_to_string(format!("/proc/{id}/status")).is_ok_and(|it| it.contains(&parent))
        };
        processes.filter(is_child).find_map(|id| Some((id.clone(), listening(&id)?)))
    }
}

/// The port on which a process listens, if it has any.
fn listening(process: &str) -> Option<SocketAddr> {
    let files = fs::read_dir(format!("/proc/{process}/fd")).ok()?.flatten();
    let files = Vec::from_iter(files.filter_map(|it| fs::read_link(it.path()).ok()));
    fs::read_to_string("/proc/net/tcp").unwrap().lines().find_map(|line| {
        let fields = Vec::from_iter(line.split_whitespace());
        let is_own = fields[3] == "0A" && files.contains(&format!("socket:[{}]", fields[9]).into());
        let port = u16::from_str_radix(fields[1].split_once(':').filter(|_| is_own)?.1, 16).ok()?;
        Some(([127, 0, 0, 1], port).into())
    })
}

async fn until<T>(found: impl Fn() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = found() {
            return found;
        }
        assert!(began.elapsed() < TIMEOUT);
        sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_branch_downloads_a_file_once_and_a_latecomer_gets_it_from_its_neighbours() {
    let branch = Branch::open().await;
    let mut terminals = Vec::from_iter((0..5).map(|number| branch.terminal(number, &[SHARE])));
    let mut downloaded = 0;
    for terminal in &terminals {
        downloaded += branch.until_fetched(terminal).await;
    }
    terminals.push(branch.terminal(5, &[SHARE]));
    downloaded += branch.until_fetched(&terminals[5]).await;
    assert!((FILE_BYTES..2 * FILE_BYTES).contains(&downloaded), "{downloaded}");

    let unasked = branch.terminal(0, &[]);
    assert!(branch.until_fetched(&unasked).await >= FILE_BYTES);
    assert_eq!((listening(&unasked.id()), unasked.server()), (None, None));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_neighbour_that_serves_wrong_pieces_costs_only_time() {
    let branch = Branch::open().await;
    let liar = branch.terminal(0, &[SHARE]);
    until(|| liar.log().contains("cannot use the draft model").then_some(())).await;
    let mut wrong = branch.contents.clone();
    wrong[FILE_BYTES / 2] ^= 1;
    fs::write(branch.copy_in(&liar.home), wrong).unwrap();

    let terminal = branch.terminal(1, &[SHARE]);
    assert!(branch.until_fetched(&terminal).await > 0);
    assert!(terminal.log().contains("it has the wrong digest"), "{}", terminal.log());
}

#[tokio::test(flavor = "multi_thread")]
async fn the_port_is_in_a_process_that_has_no_token_and_closes_for_a_patron_or_a_revocation() {
    let branch = Branch::open().await;
    let terminal = branch.terminal(0, &[SHARE]);
    branch.until_fetched(&terminal).await;
    let (server, address) = until(|| terminal.server()).await;
    assert_eq!(listening(&terminal.id()), None);
    assert_eq!(fs::read(format!("/proc/{server}/environ")).unwrap(), b"");
    assert!(!fs::read_to_string(format!("/proc/{server}/cmdline")).unwrap().contains("join"));

    let (mut stranger, mut answer) = (TcpStream::connect(address).await.unwrap(), Vec::new());
    stranger.write_all(&[0; 20]).await.unwrap();
    stranger.read_to_end(&mut answer).await.unwrap();
    assert!(answer.is_empty(), "a piece was served with no grant");

    let pause_file = terminal.home.path().join("pause");
    fs::write(&pause_file, "").unwrap();
    until(|| terminal.server().is_none().then_some(())).await;
    fs::remove_file(pause_file).unwrap();
    let (server, _) = until(|| terminal.server()).await;
    branch.library.secrets("revoke", &["east"]).await;
    until(|| (listening(&server).is_none() && terminal.server().is_none()).then_some(())).await;
}

/// An HTTP proxy that connects only to the anchor at `only`, until the others are `back`.
async fn proxy(listener: TcpListener, only: String, back: watch::Receiver<bool>) {
    while let Ok((terminal, _)) = listener.accept().await {
        let (mut terminal, mut request) = (BufReader::new(terminal), String::new());
        while !request.ends_with("\r\n\r\n")
            && terminal.read_line(&mut request).await.unwrap_or(0) > 0
        {}
        let anchor = request.split(' ').nth(1).filter(|it| *it == only || *back.borrow());
        let Some(anchor) = anchor else { continue };
        let mut anchor = TcpStream::connect(anchor).await.unwrap();
        terminal.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.ok();
        tokio::spawn(async move { copy_bidirectional(&mut terminal, &mut anchor).await });
    }
}

/// Bug 1580. A terminal that has missed its branch's anchor offers its file through another, and never goes back.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "four terminals still listen")]
async fn only_three_terminals_listen_once_all_can_reach_their_branchs_anchor_again() {
    let (branch, back) = (Branch::open().await, watch::Sender::new(false));
    let (nodes, mut terminals) = (branch.library.cluster.manifest().nodes, Vec::new());
    for number in 0..4 {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let flag = format!("--proxy=http://{}", listener.local_addr().unwrap());
        let only = nodes[number % 3].flag("--peer-listen").unwrap().to_string();
        tokio::spawn(proxy(listener, only, back.subscribe()));
        let home = tempfile::tempdir().unwrap();
        fs::write(branch.copy_in(&home), &branch.contents).unwrap();
        terminals.push(branch.terminal_in(home, number, &[SHARE, &flag]));
    }
    let listeners = || terminals.iter().filter_map(Terminal::server).count();
    until(|| (listeners() == 4).then_some(())).await;

    back.send_replace(true);
    let three = timeout(Duration::from_secs(20), until(|| (listeners() == 3).then_some(())));
    three.await.expect("four terminals still listen");
}
