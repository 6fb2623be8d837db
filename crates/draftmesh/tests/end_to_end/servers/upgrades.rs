//! Upgrades of servers that earlier releases have left. `scripts/make-upgrade-fixtures` made their folders.

use std::collections::BTreeMap;
use std::env;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use link::{Links, Network, Purpose, Tcp};
use model::{Chat, Message};
use protocol::serving::{FromGateway, OpenStream, ToGateway};
use protocol::{Privacy, StreamId};
use secrets::{Grant, KeyLimits, Kind, Role};
use serde_json::Value;
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::rig::{Server, TIMEOUT, answer_to, until};

const DATA: &str = "/var/lib/draftmesh";

/// Servers with the files of an earlier release, and what that release told its clients.
struct Site {
    servers: Vec<Server>,
    record: Value,
    /// The files name the servers' addresses, so tests that use one fixture take turns.
    _addresses: File,
}

impl Site {
    /// The files exactly as they were left.
    async fn as_left(fixture: &str) -> Self {
        let archive =
            format!("{}/../upgrade/fixtures/{fixture}.tar.xz", env!("CARGO_MANIFEST_DIR"));
        let unpack = async |part: &str, flags: &[&str], to: &Path| {
            let mut tar = Command::new("tar");
            let output = tar.args(["-xJf", &archive, "-C"]).arg(to).args(flags).arg(part).output();
            let output = output.await.unwrap();
            assert!(output.status.success(), "{output:?}");
            output.stdout
        };
        let record = unpack("told.json", &["-O"], "/".as_ref()).await;
        let record: Value = serde_json::from_slice(&record).unwrap();
        let mut servers = Vec::new();
        for (index, name) in record["names"].as_array().unwrap().iter().enumerate() {
            let server = servers.push_mut(Server::bare());
            server.name = name.as_str().unwrap().into();
            unpack(&index.to_string(), &["--strip-components=1"], server.root.path()).await;
        }
        let lock = File::create(env::temp_dir().join(format!("draftmesh-{fixture}.lock"))).unwrap();
        let _addresses = spawn_blocking(move || lock.lock().map(|()| lock)).await.unwrap().unwrap();
        // The last test's processes have been killed, but may not have closed their ports yet.
        for server in &servers {
            let is_free = |port| std::net::TcpListener::bind((&*server.name, port)).is_ok();
            until(async || [7400, 7401, 7402, 7403, 8443].into_iter().all(is_free)).await;
        }
        Self { servers, record, _addresses }
    }

    /// The same, after the one edit of the settings that the guide asks for.
    async fn of(fixture: &str) -> Self {
        let site = Self::as_left(fixture).await;
        for server in &site.servers {
            let settings = server.read("draftmesh.toml").replace("grace = \"3s\"\n", "");
            fs::write(server.path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
        }
        site
    }

    /// Checks, through the gateway of the server at `index`, all that the earlier release told its clients.
    async fn assert_nothing_is_lost(&self, index: usize) {
        let (server, serving) = (&self.servers[index], self.running().count());
        until(async || health(server).await["anchors_serving"] == serving).await;
        for told in self.record["told"].as_array().unwrap() {
            assert_is_repeated(server, told).await;
        }
        for turn in self.record["private_chats"].as_array().unwrap() {
            assert_eq!(
                privacy_of(self.running().next().unwrap(), turn).await,
                Privacy::Private,
                "{turn}"
            );
        }
    }

    /// Waits until no server that runs has a file of the earlier release, which would hold erased text.
    async fn assert_old_files_go(&self, old: &[Files]) {
        for (server, old) in self.servers.iter().zip(old).filter(|(it, _)| it.anchor.is_some()) {
            let is_ledger = |path: &PathBuf| !path.ends_with("server.pem");
            let old = Vec::from_iter(old.iter().filter(|it| is_ledger(it.0) && !it.1.is_empty()));
            until(async || {
                let present = files(server, DATA);
                old.iter().all(|(_, bytes)| present.values().all(|it| it != *bytes))
                    && !server.path("/etc/draftmesh/secrets/grants.json").exists()
            })
            .await;
        }
    }

    fn running(&self) -> impl Iterator<Item = &Server> {
        self.servers.iter().filter(|server| server.anchor.is_some())
    }

    fn data(&self) -> Vec<Files> {
        self.servers.iter().map(|server| files(server, DATA)).collect()
    }

    async fn stop(&mut self) {
        join_all(self.servers.iter_mut().filter(|it| it.anchor.is_some()).map(Server::stop)).await;
    }
}

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn files(server: &Server, folder: &str) -> Files {
    let paths = server.path(folder).read_dir().unwrap().map(|file| file.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

async fn ask(server: &Server, request: &Value) -> (u16, Value) {
    let [line, key] = ["line", "key"].map(|field| request[field].as_str().unwrap());
    let mut curl = server.curl(line, key, &request["body"].to_string());
    for (name, value) in request["headers"].as_object().into_iter().flatten() {
        curl.args(["-H", &format!("{name}: {}", value.as_str().unwrap())]);
    }
    answer_to(curl).await
}

/// Checks that a request gets the answer that the earlier release gave it.
async fn assert_is_repeated(server: &Server, told: &Value) {
    let mut answer = (0, Value::Null);
    until(async || {
        answer = ask(server, &told["request"]).await;
        answer.0 != 503 && answer.1["status"] != "in_progress"
    })
    .await;
    let is_same = told["status"] == answer.0 && includes(&answer.1, &told["answer"]);
    assert!(is_same, "{told}\nwas answered with {} {}", answer.0, answer.1);
}

async fn health(server: &Server) -> Value {
    server.http("GET /health", "", "").await.1
}

/// Whether `answer` has all that `told` has. A later release may add fields.
fn includes(answer: &Value, told: &Value) -> bool {
    match (answer, told) {
        (_, Value::Null) => true,
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().all(|(name, told)| includes(&answer[name], told))
        }
        (Value::Array(items), Value::Array(told)) => {
            items.len() == told.len() && items.iter().zip(told).all(|(it, told)| includes(it, told))
        }
        _ => answer == told,
    }
}

/// The privacy that the ledger gives a chat's next turn, which asks for none. Only a gateway is told that.
pub(crate) async fn privacy_of(server: &Server, turn: &Value) -> Privacy {
    let messages = turn["body"]["messages"].as_array().unwrap().iter().map(|message| {
        let role = match message["role"].as_str().unwrap() {
            "system" => model::Role::System,
            "user" => model::Role::User,
            _ => model::Role::Assistant,
        };
        Message::new(role, message["content"].as_str().unwrap())
    });
    let chat = Chat { max_tokens: Some(1), ..Chat::new(messages.collect()) };
    let key = Grant::new("", Kind::ApiKey, KeyLimits::default(), turn["key"].as_str().unwrap());
    let opening = OpenStream::new(StreamId(rand::random()), key.caller(), chat);
    let links = Links::new(Arc::new(Tcp), server.secrets().identity(Role::Gateway).unwrap());
    let mut privacy = None;
    until(async || {
        let Ok(link) = links.dial(&server.address(), Purpose::Gateway).await else { return false };
        let (mut requests, mut answers) = link.split::<FromGateway, ToGateway>();
        _ = requests.send(&FromGateway::Open { request_id: 0, opening: opening.clone() }).await;
        loop {
            match answers.recv().await {
                Ok(ToGateway::Opened { outcome: Ok(choices), .. }) => {
                    privacy = Some(choices[0].privacy.applied())
                }
                Ok(ToGateway::Opened { .. } | ToGateway::Answer { .. }) | Err(_) => {}
                Ok(_) => continue,
            }
            return privacy.is_some();
        }
    })
    .await;
    privacy.unwrap()
}

/// Stands in for an anchor whose release has this link version, as far as the new one can see it.
async fn greet_as_an_old_release(server: &Server, version: u8) -> impl Future<Output = ()> + use<> {
    // Later versions go on with the oldest that they speak, and with padding.
    let greeting = [&b"draftmesh"[..], &[version; 2], &[0; 2_048]].concat();
    let tls = server.secrets().identity(Role::Anchor).unwrap().acceptor();
    let mut listener = Tcp.listen(&server.address()).await.unwrap();
    async move {
        let mut answered = Vec::new();
        while let Ok(io) = listener.accept().await {
            if let Ok(mut io) = tls.accept(io).await {
                _ = (io.write_all(&greeting).await, io.flush().await);
                answered.push(io);
            }
        }
    }
}

async fn assert_opens_whole(fixture: &str) {
    let mut site = Site::of(fixture).await;
    let old = site.data();
    site.servers.iter_mut().for_each(Server::start);
    site.assert_nothing_is_lost(site.servers.len() - 1).await;
    if fixture.starts_with("format") {
        site.assert_old_files_go(&old).await;
    }
    site.stop().await;
    site.servers.iter_mut().for_each(Server::start);
    site.assert_nothing_is_lost(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pilots_of_format_5_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["format-5-pilot-stopped", "format-5-pilot-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pilots_of_format_9_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["format-9-pilot-stopped", "format-9-pilot-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_of_format_5_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["format-5-three-stopped", "format-5-three-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_of_format_9_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["format-9-three-stopped", "format-9-three-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pilots_of_ledger_version_20_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["ledger-20-pilot-stopped", "ledger-20-pilot-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pilots_of_ledger_version_21_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["ledger-21-pilot-stopped", "ledger-21-pilot-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_of_ledger_version_20_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["ledger-20-three-stopped", "ledger-20-three-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_of_ledger_version_21_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["ledger-21-three-stopped", "ledger-21-three-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pilots_of_ledger_version_22_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["ledger-22-pilot-stopped", "ledger-22-pilot-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn clusters_of_ledger_version_22_open_whole_after_a_stop_and_after_a_crash() {
    join_all(["ledger-22-three-stopped", "ledger-22-three-crashed"].map(assert_opens_whole)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backups_of_earlier_releases_restore_the_keys_the_revocations_and_the_page() {
    let check = async |fixture| {
        let site = Site::of(fixture).await;
        let backup = site.servers.last().unwrap().path("/var/backups/draftmesh");
        let mut new = Server::bare();
        new.name = site.servers[0].name.clone();
        let restore = format!("restore {} {} --no-standby --stand-in", backup.display(), new.name);
        new.invite(&format!("{restore} --yes"), &mut []).await;
        until(async || health(&new).await["anchors_serving"] == 1).await;
        let is_saved = |told: &&Value| {
            let line = told["request"]["line"].as_str().unwrap();
            ["GET /v1/models", "GET /operator/page", "GET /operator/documents"].contains(&line)
        };
        let saved = Vec::from_iter(site.record["told"].as_array().unwrap().iter().filter(is_saved));
        assert!(saved.len() >= 5);
        for mut told in saved.into_iter().cloned() {
            // A restore begins a later era of revisions.
            let revision = told["answer"].get_mut("revision").map(Value::take);
            assert_is_repeated(&new, &told).await;
            if let Some(revision) = revision {
                let (_, restored) = ask(&new, &told["request"]).await;
                assert!(restored["revision"].as_u64() > revision.as_u64(), "{restored}");
            }
        }
    };
    join_all(
        ["ledger-20-three-stopped", "ledger-21-three-stopped", "ledger-22-three-stopped"]
            .map(check),
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anchor_refuses_to_start_beside_release_0_2_and_leaves_its_files_as_they_were() {
    assert_start_is_refused("ledger-20-three-crashed", 14).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_anchor_refuses_to_start_beside_release_0_3_and_leaves_its_files_as_they_were() {
    assert_start_is_refused("ledger-21-three-crashed", 15).await;
}

async fn assert_start_is_refused(fixture: &str, link_version: u8) {
    let mut site = Site::of(fixture).await;
    let folders = |it: &Server| [DATA, "/etc/draftmesh/secrets"].map(|folder| files(it, folder));
    let before = folders(&site.servers[1]);
    let old_anchor = tokio::spawn(greet_as_an_old_release(&site.servers[2], link_version).await);
    site.servers[1].start();
    let anchor = site.servers[1].anchor.as_mut().unwrap();
    assert!(!timeout(TIMEOUT, anchor.wait()).await.unwrap().unwrap().success());
    site.servers[1].stop().await;
    let refusal = site.servers[1].refusal("anchor").await;
    assert!(refusal.contains(&site.servers[2].address()), "{refusal}");
    assert!(refusal.contains("docs/upgrading.md"), "{refusal}");
    assert!(folders(&site.servers[1]) == before);

    old_anchor.abort();
    _ = old_anchor.await;
    site.servers.iter_mut().for_each(Server::start);
    site.assert_nothing_is_lost(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_server_of_release_0_2_does_not_keep_an_upgraded_one_from_restarting() {
    let mut site = Site::of("ledger-20-three-stopped").await;
    site.servers.iter_mut().for_each(Server::start);
    site.assert_nothing_is_lost(0).await;
    site.stop().await;
    let _old_anchor = tokio::spawn(greet_as_an_old_release(&site.servers[2], 14).await);
    site.servers[0].start();
    until(async || health(&site.servers[0]).await.to_string().contains("waiting to hear")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_changes_until_the_last_voter_is_upgraded_and_the_operator_is_told_why() {
    let mut site = Site::of("format-9-three-crashed").await;
    let folders = |it: &Server| [DATA, "/etc/draftmesh/secrets"].map(|folder| files(it, folder));
    let before = Vec::from_iter(site.servers.iter().map(folders));
    site.servers[..2].iter_mut().for_each(Server::start);
    for server in site.running() {
        until(async || health(server).await.to_string().contains("cannot be rolled")).await;
    }
    let old_anchor = tokio::spawn(greet_as_an_old_release(&site.servers[2], 13).await);
    let refusal = site.servers[0].refusal("anchors recover --yes --never-a-cell").await;
    assert!(refusal.contains("runs another release"), "{refusal}");
    old_anchor.abort();
    site.stop().await;
    assert!(site.servers.iter().map(folders).eq(before));

    site.servers.iter_mut().for_each(Server::start);
    site.assert_nothing_is_lost(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_upgrades_without_a_voter_which_then_joins_by_itself() {
    let mut site = Site::of("format-5-three-stopped").await;
    let old = site.data();
    // Only the first server's secrets folder has the last revocation. Its gateway honours that at once.
    site.servers[0].start();
    site.stop().await;
    site.servers[0].gateway = site.servers[0].command("gateway").spawn().ok();
    site.servers[1..].iter_mut().for_each(Server::start);
    until(async || {
        site.servers[1].try_run("anchors recover --yes --never-a-cell").await.status.success()
    })
    .await;
    site.assert_nothing_is_lost(0).await;
    site.servers[0].anchor = site.servers[0].command("anchor").spawn().ok();
    site.assert_nothing_is_lost(2).await;
    site.assert_old_files_go(&old).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_revocation_that_only_a_gateways_machine_holds_reaches_the_new_ledger() {
    let check = async |fixture| {
        let mut site = Site::of(fixture).await;
        site.servers[0].start();
        site.stop().await;
        site.servers[1..].iter_mut().for_each(Server::start);
        let [gateway_only, other, _] = &mut site.servers[..] else { unreachable!() };
        until(async || {
            other.try_run("anchors recover --yes --never-a-cell").await.status.success()
        })
        .await;
        let is_listed = async || other.run("secrets list DIR").await.contains("doomed");
        assert!(is_listed().await);
        gateway_only.gateway = gateway_only.command("gateway").spawn().ok();
        until(async || !is_listed().await).await;
        site.assert_nothing_is_lost(1).await;
    };
    join_all(["format-5-three-stopped", "format-9-three-stopped"].map(check)).await;
}

/// The servers are killed as soon as a file has changed in any of their data folders, again and again.
async fn assert_outlasts_kills(fixture: &str) {
    let mut site = Site::of(fixture).await;
    let old = site.data();
    let names = |site: &Site| -> Vec<_> {
        let listed = site.servers.iter().flat_map(|it| it.path(DATA).read_dir().unwrap());
        listed.map(|file| file.unwrap().path()).collect()
    };
    for changes in 1..=8 {
        let (mut seen, mut left) = (names(&site), changes);
        site.servers.iter_mut().for_each(Server::start);
        let changed = async {
            while left > 0 {
                sleep(Duration::from_micros(200)).await;
                let now = names(&site);
                left -= usize::from(std::mem::replace(&mut seen, now.clone()) != now);
            }
        };
        tokio::select! {
            () = changed => {}
            () = until(async || health(&site.servers[0]).await["anchors_serving"].as_u64() > Some(0)) => {}
        }
        site.stop().await;
    }
    site.servers.iter_mut().for_each(Server::start);
    site.assert_nothing_is_lost(0).await;
    site.assert_old_files_go(&old).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgrade_that_is_interrupted_again_and_again_loses_nothing() {
    join_all(["format-5-pilot-crashed", "format-9-three-crashed"].map(assert_outlasts_kills)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_setting_that_has_been_removed_is_refused_with_the_step_to_take() {
    let mut site = Site::as_left("format-9-pilot-stopped").await;
    let old = site.data();
    site.servers[0].start();
    site.stop().await;
    let refusal = site.servers[0].refusal("anchor").await;
    assert!(refusal.contains("`grace`") && refusal.contains("delete that line"), "{refusal}");
    assert!(site.data() == old);
}
