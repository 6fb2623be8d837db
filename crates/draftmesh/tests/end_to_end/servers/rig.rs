//! Servers that are set up by `init` and `join`, each with its own files and loopback address.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Output, Stdio};
use std::sync::Arc;
use std::time::Duration;

use link::{Links, Purpose, Tcp};
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use secrets::{Folder, Role};
use serde_json::Value;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

pub(crate) const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
/// A limit that is reached only if something hangs.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(300);
/// The cost of a pass, on a server that is [`Server::slow`].
const COST: &str = "/cost.json";

pub(crate) struct Server {
    pub(crate) name: String,
    pub(crate) root: TempDir,
    pub(crate) anchor: Option<Child>,
    pub(crate) gateway: Option<Child>,
    shared_memory: TempDir,
}

impl Server {
    pub(crate) fn bare() -> Self {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(1..255));
        let root = tempfile::tempdir().unwrap();
        // The test runs the services itself.
        symlink("/bin/true", root.path().join("systemctl")).unwrap();
        let shared_memory = tempfile::tempdir_in(cli::shared_memory::USUAL_FOLDER).unwrap();
        Self { name: format!("127.{a}.{b}.{c}"), root, anchor: None, gateway: None, shared_memory }
    }

    /// A bare server whose passes take ten times as long as the stand-in's usually do.
    pub(crate) fn slow() -> Self {
        let server = Self::bare();
        let cost =
            r#"{"pass_ms": 200, "token_ms": 0, "context_token_ms": 0, "cache_tokens": 400000}"#;
        fs::write(server.path(COST), cost).unwrap();
        server
    }

    pub(crate) fn path(&self, absolute: &str) -> PathBuf {
        self.root.path().join(&absolute[1..])
    }

    pub(crate) fn secrets(&self) -> Folder {
        Folder::at(self.path("/etc/draftmesh/secrets"))
    }

    /// A machine that has a copy of this one's secrets folder as it is now, and nothing else.
    pub(crate) fn copy_of_secrets(&self) -> Self {
        let copy = Self::bare();
        copy.secrets().fill(&self.secrets().files().unwrap()).unwrap();
        copy
    }

    /// Whether the anchor on `server` accepts this machine's `anchor.pem`.
    pub(crate) async fn is_accepted_by(&self, server: &Self) -> bool {
        let links = Links::new(Arc::new(Tcp), self.secrets().identity(Role::Anchor).unwrap());
        links.dial(&server.address(), Purpose::Maintenance).await.is_ok()
    }

    /// Where its anchor listens for other servers.
    pub(crate) fn address(&self) -> String {
        format!("{}:7400", self.name)
    }

    /// Its address and its fingerprint, as `--recipients` takes them.
    pub(crate) async fn recipient(&self) -> String {
        let data = self.path("/var/lib/draftmesh");
        let fingerprint = self.run(&format!("secrets fingerprint {}", data.display())).await;
        format!("{}={fingerprint}", self.address())
    }

    pub(crate) fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path("/etc/draftmesh").join(name)).unwrap()
    }

    /// [`Self::unanswered`], for an operator who declines a witness, and keeps every restored key and reply,
    /// unless the `arguments` say otherwise.
    pub(crate) fn command(&self, arguments: &str) -> Command {
        let mut command = self.unanswered(arguments);
        if !arguments.contains("--witness") {
            let variable = |name| (format!("DRAFTMESH_{name}_NO_WITNESS"), "true");
            command.envs(["INIT", "INVITE", "RESTORE"].map(variable));
        }
        if !arguments.contains("--only-usage") {
            command.env("DRAFTMESH_RESTORE_KEEP", "all");
        }
        command.env("DRAFTMESH_ANCHORS_REPLIES", "keep");
        command
    }

    /// `draftmesh ARGUMENTS`, with DIR standing for the secrets folder.
    pub(crate) fn unanswered(&self, arguments: &str) -> Command {
        let secrets = self.path("/etc/draftmesh/secrets");
        let mut command = Command::new(PROGRAM);
        let secrets = secrets.to_str().unwrap();
        command.args(arguments.split_whitespace().map(|it| if it == "DIR" { secrets } else { it }));
        command.env_clear().env("PATH", self.root.path()).kill_on_drop(true);
        let config = self.root.path().join("here.toml");
        command.env("HF_ASSETS_CACHE", self.path("/assets"));
        command.envs(config.exists().then_some(("DRAFTMESH_CONFIG", config)));
        command
    }

    pub(crate) async fn try_run(&self, arguments: &str) -> Output {
        timeout(TIMEOUT, self.command(arguments).output()).await.unwrap().unwrap()
    }

    pub(crate) async fn run(&self, arguments: &str) -> String {
        let output = self.try_run(arguments).await;
        assert!(output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim().into()
    }

    pub(crate) async fn run_unanswered(&self, arguments: &str) {
        let output = timeout(TIMEOUT, self.unanswered(arguments).output()).await.unwrap().unwrap();
        assert!(output.status.success(), "{arguments}: {output:?}");
    }

    /// What a command that must fail says.
    pub(crate) async fn refusal(&self, arguments: &str) -> String {
        let output = self.try_run(arguments).await;
        assert!(!output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// What an [unanswered](Self::unanswered) command that must fail says.
    pub(crate) async fn refusal_unanswered(&self, arguments: &str) -> String {
        let output = timeout(TIMEOUT, self.unanswered(arguments).output()).await.unwrap().unwrap();
        assert!(!output.status.success(), "{arguments}: {output:?}");
        String::from_utf8(output.stderr).unwrap()
    }

    /// Does what systemd would, with the settings' paths and addresses moved to this server's.
    pub(crate) fn start(&mut self) {
        let root = self.root.path().display();
        let memory = self.shared_memory.path().display();
        let mut anchor =
            format!("[anchor]\npacing = 'sleep'\nthreads = 1\nshared-memory = '{memory}'\n");
        if self.path(COST).exists() {
            anchor += &format!("cost = '{root}{COST}'\n");
        }
        let settings = (self.read("draftmesh.toml"))
            .replace("\"/", &format!("\"{root}/"))
            .replace("0.0.0.0", &self.name)
            .replace("localhost", &self.name)
            .replace("[anchor]\n", &anchor);
        fs::write(self.root.path().join("here.toml"), settings).unwrap();
        self.anchor = self.command("anchor").spawn().ok();
        let is = |role| self.read("draftmesh.toml").contains(&format!("{role} = true"));
        if !is("witness") && !is("directory") {
            self.gateway = self.command("gateway").spawn().ok();
        }
    }

    pub(crate) async fn stop(&mut self) {
        for mut node in self.anchor.take().into_iter().chain(self.gateway.take()) {
            node.kill().await.unwrap();
        }
    }

    /// Does `work` while the anchor is paused, as a hypervisor does to take a snapshot.
    pub(crate) fn while_paused(&self, work: impl FnOnce()) {
        let anchor = self.anchor.as_ref().unwrap();
        signal(anchor, Signal::SIGSTOP);
        let pid = Pid::from_raw(anchor.id().unwrap() as i32);
        waitid(Id::Pid(pid), WaitPidFlag::WSTOPPED).unwrap();
        work();
        signal(anchor, Signal::SIGCONT);
    }

    /// Starts `init` or `invite`, and returns it with the first command that it prints for another
    /// server.
    pub(crate) async fn begin(&self, command: &str) -> (Child, String) {
        let (name, root) = (&self.name, self.root.path().display());
        let init = format!("{command} --root {root} --listen {name}:7404");
        let mut init = self.command(&init).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(init.stdout.as_mut().unwrap()).lines();
        loop {
            let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
            if let Some(join) = line.strip_prefix("  draftmesh ") {
                return (init, join.into());
            }
        }
    }

    /// Runs `init` or `invite`, and on each of `others` the command that it prints for it.
    pub(crate) async fn invite(&mut self, arguments: &str, others: &mut [Server]) {
        let (name, root) = (&self.name, self.root.path().display());
        let mut inviting = self.command(&format!("{arguments} --root {root} --listen {name}:7404"));
        let mut inviting = inviting.stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(inviting.stdout.take().unwrap()).lines();
        let mut others = others.iter_mut().peekable();
        while others.peek().is_some() {
            let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap();
            let Some(join) = line.strip_prefix("  draftmesh ") else { continue };
            let (other, thief) = (others.next().unwrap(), Server::bare());
            let forged = join.replacen("server-", "server-0", 1);
            let at =
                |server: &Server, join| format!("{join} --root {}", server.root.path().display());
            assert!(!thief.try_run(&at(&thief, &*forged)).await.status.success());
            other.run(&at(other, join)).await;
            assert!(!thief.try_run(&at(&thief, join)).await.status.success());
            assert!(!thief.path("/etc/draftmesh/secrets").exists());
            other.start();
        }
        if self.anchor.is_none() {
            until(async || self.path("/etc/draftmesh/draftmesh.toml").exists()).await;
            self.start();
        }
        assert!(timeout(TIMEOUT, inviting.wait()).await.unwrap().unwrap().success());
    }

    /// A client that sends this gateway a request over HTTPS, and prints the body and then the status.
    pub(crate) fn curl(&self, request: &str, key: &str, body: &str) -> Command {
        let (method, path) = request.split_once(' ').unwrap();
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "-w", "%{http_code}", "-X", method, "--cacert"]);
        curl.arg(self.path("/etc/draftmesh/secrets/authority.pem"));
        curl.args(["-H", &format!("Authorization: Bearer {key}"), "--data", body]);
        curl.arg(format!("https://{}:8443{path}", self.name)).kill_on_drop(true);
        curl
    }

    /// The status and the body of this gateway's answer.
    pub(crate) async fn http(&self, request: &str, key: &str, body: &str) -> (u16, Value) {
        answer_to(self.curl(request, key, body)).await
    }

    /// The body of the answer to a request that only sets a test up, and so is repeated after a 503.
    pub(crate) async fn set_up(&self, request: &str, key: &str, body: &str) -> Value {
        let mut answer = (0, Value::Null);
        until(async || {
            answer = self.http(request, key, body).await;
            answer.0 != 503
        })
        .await;
        assert_eq!(answer.0, 200, "{}", answer.1);
        answer.1
    }

    pub(crate) async fn answers(&self, key: &str) -> u16 {
        self.http("GET /v1/models", key, "").await.0
    }

    pub(crate) async fn until_status_says(&self, words: &str) {
        let status = async || String::from_utf8(self.try_run("status").await.stdout).unwrap();
        until(async || status().await.contains(words)).await;
    }

    /// Whether its gateway says that the ledger is behind a secrets folder.
    pub(crate) async fn awaits_recovery(&self) -> bool {
        self.http("GET /health", "", "").await.1.to_string().contains("secrets folder has changes")
    }

    /// The sum of one of this anchor's metrics.
    pub(crate) async fn metric(&self, name: &str) -> f64 {
        let url = format!("http://{}:7402/metrics", self.name);
        let page =
            Command::new("curl").args(["-s", "--noproxy", "*", &url]).output().await.unwrap();
        lab::scrape::Metrics::parse(&String::from_utf8(page.stdout).unwrap()).sum(name)
    }

    /// A terminal that knows only this server's address and a join token.
    pub(crate) fn terminal(&self, token: &str, flags: &str) -> Child {
        let cache = self.root.path().join("cache");
        let (name, cache) = (&self.name, cache.display());
        let peer = format!("peer --join {name}:7401 --join-token {token} --cache {cache} {flags}");
        self.command(&peer).spawn().unwrap()
    }
}

/// The status and the body that a [`Server::curl`] gets.
pub(crate) async fn answer_to(mut curl: Command) -> (u16, Value) {
    let output = curl.output().await.unwrap();
    let (body, status) = output.stdout.split_at(output.stdout.len() - 3);
    (
        str::from_utf8(status).unwrap().parse().unwrap(),
        serde_json::from_slice(body).unwrap_or_default(),
    )
}

/// A pause is waited for, since on a busy machine a process's threads can run on after `SIGSTOP` is sent.
pub(crate) fn signal(node: &Child, signal: Signal) {
    let process = Pid::from_raw(node.id().unwrap() as i32);
    kill(process, signal).unwrap();
    if signal == Signal::SIGSTOP {
        let changes = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
        waitid(Id::Pid(process), changes).unwrap();
    }
}

/// A real model that is small enough for a test.
pub(crate) fn small_model() -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let path = std::process::Command::new(script).output().unwrap().stdout;
    String::from_utf8(path).unwrap().trim().into()
}

/// Writes a copy of the small model in which two `tokens` of one length change places, which makes it
/// another vocabulary.
pub(crate) fn write_foreign_model(path: &Path, tokens: [&str; 2]) {
    let mut bytes = std::fs::read(small_model()).unwrap();
    let [first, second] = tokens.map(|token| {
        // Each is preceded by its length.
        let entry = [&(token.len() as u64).to_le_bytes(), token.as_bytes()].concat();
        bytes.windows(entry.len()).position(|it| it == entry).unwrap() + 8
    });
    (0..tokens[0].len()).for_each(|offset| bytes.swap(first + offset, second + offset));
    std::fs::write(path, bytes).unwrap();
}

/// Replaces each of these `folders` of one server or image with its copy from another.
pub(crate) fn copy(folders: &[&str], from: &Path, to: &Path) {
    for folder in folders {
        _ = fs::remove_dir_all(to.join(folder));
        let copied =
            std::process::Command::new("cp").arg("-a").arg(from.join(folder)).arg(to).status();
        assert!(copied.unwrap().success());
    }
}

/// A server that has no standby, once its gateway serves.
pub(crate) async fn pilot() -> Server {
    let mut pilot = Server::bare();
    pilot.invite(&format!("init {} --stand-in --no-standby", pilot.name), &mut []).await;
    until(async || pilot.http("GET /health", "", "").await.0 == 200).await;
    pilot
}

/// Three servers, after `init` with `flags`, once each serves.
pub(crate) async fn cluster(flags: &str) -> [Server; 3] {
    let mut servers = [(); 3].map(|()| Server::bare());
    let names = servers.each_ref().map(|server| server.name.clone()).join(" ");
    let [first, others @ ..] = &mut servers;
    first.invite(&format!("init {names} {flags}"), others).await;
    for server in &servers {
        until(async || server.http("GET /health", "", "").await.1["anchors_serving"] == 3).await;
    }
    servers
}

pub(crate) async fn until(mut condition: impl AsyncFnMut() -> bool) {
    let waiting = async {
        while !condition().await {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, waiting).await.unwrap();
}

pub(crate) async fn sum(servers: &[Server], metric: &str) -> f64 {
    futures::future::join_all(servers.iter().map(|server| server.metric(metric))).await.iter().sum()
}
