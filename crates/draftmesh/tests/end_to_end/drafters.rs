//! Real terminals fetch the models that a real anchor offers, draft with them, and give them up.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use lab::client::Client;
use lab::cluster::{Cluster, Role, Settings};
use lab::oracle::Oracle;
use lab::workload::Workload;
use link::{Tcp, ToAnchors};
use model::Message;
use protocol::drafting::{Hello, VERSION};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStderr, Command};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
const MODEL_FLAGS: [&str; 4] = ["--threads", "1", "--context-tokens", "512"];
const SHARE_ALL: &str = "--share-model=all";
/// Each pass lasts as long as a large model's, so that a drafter of the target's own size can keep up.
const COST: &str = r#"{"pass_ms": 250, "token_ms": 0, "context_token_ms": 0, "cache_tokens": 0}"#;
/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(600);

/// An anchor that offers a draft model, its slightly larger target, and a file that is no model.
struct Library {
    cluster: Cluster,
    folder: TempDir,
    junk: PathBuf,
    draft: PathBuf,
    target: PathBuf,
}

impl Library {
    async fn open() -> Self {
        Self::open_with(&[SHARE_ALL]).await
    }

    async fn open_with(sharing: &[&str]) -> Self {
        let (target, draft) = (small_model(&[]).await, small_model(&["--draft"]).await);
        let folder = tempfile::tempdir().unwrap();
        let [cost, junk] = ["cost.json", "junk.gguf"].map(|name| folder.path().join(name));
        fs::write(&cost, COST).unwrap();
        fs::write(&junk, "no model").unwrap();
        let flags = MODEL_FLAGS.into_iter().chain(["--slots", "2", "--download-rate", "10000"]);
        let settings = Settings {
            anchors: 1,
            model: Some(target.clone()),
            draft_models: vec![draft.clone(), junk.clone()],
            fleet: None,
            cost: cost.display().to_string(),
            anchor_flags: flags.chain(sharing.iter().copied()).map(String::from).collect(),
            ..Settings::new(PROGRAM, folder.path())
        };
        Self { cluster: Cluster::start(&settings).await.unwrap(), folder, junk, draft, target }
    }

    fn terminal(&self, flags: &[&str]) -> Terminal {
        let (manifest, home) = (self.cluster.manifest(), tempfile::tempdir().unwrap());
        let mut command = Command::new(PROGRAM);
        command.args(["peer", "--join", manifest.nodes[0].flag("--peer-listen").unwrap()]);
        command.args(["--join-token", &manifest.join_token, "--cache", "."]);
        command.args(["--threads", "1", "--check-every", "1s"]).args(flags);
        // The default limit follows the free space of whichever disk the tests run on.
        if !flags.iter().any(|flag| flag.starts_with("--disk-mib")) {
            command.arg("--disk-mib=1024");
        }
        command.current_dir(&home).envs(["HOME", "TMPDIR"].map(|it| (it, home.path())));
        let mut process = command.stderr(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
        Terminal { log: BufReader::new(process.stderr.take().unwrap()).lines(), process, home }
    }

    /// Restarts the anchor with `--share-model none`.
    async fn stop_sharing(&self) -> Child {
        let anchor = self.cluster.manifest().nodes.remove(0);
        self.cluster.kill(&anchor.name).await.unwrap();
        let mut private = Command::new(&anchor.command[0]);
        private.args(anchor.command[1..].iter().filter(|&flag| flag != SHARE_ALL));
        private.arg("--share-model=none").kill_on_drop(true).spawn().unwrap()
    }

    async fn metric(&self, name: &str, label: &str) -> f64 {
        self.cluster.scrape_all(Role::Anchor).await.sum_where(name, label)
    }

    /// Asks questions until more of the peers' drafts have been accepted, and checks every reply.
    async fn assert_peers_help(&self) {
        let accepted = async || self.metric("draftmesh_pass_tokens_total", "draft_accepted").await;
        let (manifest, before) = (self.cluster.manifest(), accepted().await);
        let client = Client::new(&manifest.urls, &manifest.api_keys).asking_for(&manifest.model);
        let (workload, mut exchanges) =
            (Workload::new(stand_in::Weights::built_in(), 1), Vec::new());
        until(async || {
            let mut request = workload.request(rand::random::<u32>().into());
            request.chat.messages = vec![Message::new(model::Role::User, "Tell me a story.")];
            request.chat.max_tokens = Some(48);
            exchanges.push(client.send(request, &CancellationToken::new()).await);
            accepted().await >= before + 10.0
        })
        .await;
        assert!(exchanges.iter().all(|exchange| exchange.is_finished()), "{exchanges:?}");
        let flags = [&MODEL_FLAGS[..], &["--model", self.target.to_str().unwrap()]].concat();
        let oracle = Oracle { flags: &flags, ..Oracle::new(PROGRAM) };
        let mismatches = oracle.mismatches(&exchanges).await;
        assert_eq!(mismatches.unwrap(), [""; 0]);
    }
}

struct Terminal {
    process: Child,
    log: Lines<BufReader<ChildStderr>>,
    /// Its cache, and every other folder that it could write in.
    home: TempDir,
}

impl Terminal {
    async fn until_logged(&mut self, text: &str) {
        let read = async {
            while let Some(line) = self.log.next_line().await.unwrap() {
                eprintln!("{line}");
                if line.contains(text) {
                    return;
                }
            }
            panic!("the peer ended without saying: {text}");
        };
        timeout(TIMEOUT, read).await.expect(text);
    }

    async fn until_loaded(&mut self, model: &Path) {
        let megabytes = model.metadata().unwrap().len().div_ceil(1_000_000);
        self.until_logged(&format!("loaded a draft model of {megabytes} MB")).await;
    }

    /// Whether it has written nothing but copies of `files`, and the anchors' addresses.
    fn holds_only(&self, files: &[&PathBuf]) -> bool {
        let name = |file| format!("{}.gguf", blake3::hash(&fs::read(file).unwrap()));
        let expected = Vec::from_iter(files.iter().map(name));
        let held = self.home.path().read_dir().unwrap().map(|entry| entry.unwrap().file_name());
        let held = Vec::from_iter(held.filter(|name| name != "anchors"));
        held.len() == files.len() && expected.iter().all(|name| held.contains(&name.into()))
    }

    fn resident_mib(&self) -> u64 {
        let status = fs::read_to_string(format!("/proc/{}/status", self.process.id().unwrap()));
        let status = status.unwrap();
        let kib = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
        kib.parse::<u64>().unwrap() >> 10
    }
}

async fn small_model(flags: &[&str]) -> PathBuf {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let output = Command::new(script).args(flags).output().await.unwrap();
    str::from_utf8(&output.stdout).unwrap().trim().into()
}

async fn until(mut holds: impl AsyncFnMut() -> bool) {
    let wait = async {
        while !holds().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_drafts_with_what_is_offered_and_gives_a_patron_its_memory() {
    let library = Library::open().await;
    let Library { junk, draft, target, .. } = &library;
    let pause_file = library.folder.path().join("pause");
    let mut terminal = library.terminal(&["--pause-file", pause_file.to_str().unwrap()]);
    terminal.until_logged("it is not a GGUF file").await;
    terminal.until_loaded(draft).await;
    terminal.until_logged("joined").await;
    terminal.until_loaded(target).await;
    library.assert_peers_help().await;
    assert!(terminal.holds_only(&[junk, draft, target]));

    assert!(terminal.resident_mib() > 150);
    fs::write(&pause_file, "").unwrap();
    until(async || terminal.resident_mib() < 40).await;
    fs::remove_file(&pause_file).unwrap();
    terminal.until_loaded(target).await;
    library.assert_peers_help().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_fetches_only_what_fits_its_limits() {
    let library = Library::open().await;
    for limit in ["--memory-mib=150", "--disk-mib=150"] {
        let mut terminal = library.terminal(&[limit]);
        terminal.until_logged("2 of the 3 draft models on offer fit").await;
        until(async || terminal.holds_only(&[&library.junk, &library.draft])).await;
    }
    let mut terminal = library.terminal(&["--memory-mib=0"]);
    terminal.until_logged("0 of the 3 draft models on offer fit").await;
    assert!(terminal.holds_only(&[]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_target_from_a_local_file_is_not_offered_unless_the_operator_says_so() {
    let library = Library::open_with(&[]).await;
    let anchor = library.cluster.manifest().nodes.remove(0);
    let (join_token, vocabulary) =
        (library.cluster.manifest().join_token, model::Fingerprint([0; 16]));
    let network = ToAnchors::new(Arc::new(Tcp), secrets::authority_in(&join_token).unwrap());
    let (name, ticket, ready) = Default::default();
    let hello = Hello { version: VERSION, join_token, vocabulary, name, ticket, ready };
    let address = anchor.flag("--peer-listen").unwrap().into();
    let dialer = peer::Dialer::new(Arc::new(network.unwrap()), vec![address], hello, 0);
    let downloader = peer::Downloader::new(dialer, library.folder.path().join("cache"));
    until(async || downloader.catalog().await.unwrap().is_complete).await;
    let sizes = downloader.catalog().await.unwrap().files.into_iter().map(|file| file.bytes);
    let draft_models = [&library.junk, &library.draft].map(|it| it.metadata().unwrap().len());
    assert_eq!(Vec::from_iter(sizes), draft_models);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_deletes_the_target_once_the_operator_stops_sharing_it() {
    let library = Library::open().await;
    let mut terminal = library.terminal(&[]);
    terminal.until_loaded(&library.target).await;
    let with_both = terminal.resident_mib();

    let _anchor = library.stop_sharing().await;
    until(async || terminal.holds_only(&[&library.junk, &library.draft])).await;
    until(async || terminal.resident_mib() < with_both - 60).await;
    terminal.until_logged("joined").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_shared_folder_gives_no_terminal_the_target_once_the_operator_stops_sharing_it() {
    let (library, shared) = (Library::open().await, tempfile::tempdir().unwrap());
    let flag = format!("--shared-folder={}", shared.path().display());
    library.terminal(&[&flag]).until_loaded(&library.target).await;
    assert_eq!(shared.path().read_dir().unwrap().count(), 3);

    let _anchor = library.stop_sharing().await;
    let mut wiped = library.terminal(&[&flag, "--fetch-all"]);
    wiped.until_logged("joined").await;
    assert!(wiped.holds_only(&[&library.junk, &library.draft]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_whose_own_models_are_unusable_ends_and_says_why() {
    let library = Library::open().await;
    let [junk, draft] =
        [&library.junk, &library.draft].map(|it| format!("--model={}", it.display()));
    for (flags, reason) in [
        (vec![&*draft, &junk], "junk.gguf: it is not a GGUF file"),
        (vec![&draft, "--model=./absent.gguf"], "cannot use --model ./absent.gguf"),
        (vec![&draft; 7], "at most 6"),
        (vec!["--memory-mib=lots"], "invalid value"),
    ] {
        let mut terminal = library.terminal(&flags);
        terminal.until_logged(reason).await;
        assert!(!terminal.process.wait().await.unwrap().success());
    }
}
