//! Tests of an operator's commands, on servers that share no files.

mod advice;
mod backups;
mod cell_models;
mod cells;
mod certificates;
mod choices;
mod corrupt_keys;
mod documents;
mod embeddings;
mod erased_replies;
mod files;
mod held_reply;
mod interrupted;
mod invitations;
mod kept_privacy;
mod keys;
mod later_disks;
mod lost_parts;
mod model_restarts;
mod models;
mod offers;
mod outage_reasons;
mod parted_histories;
mod pauses;
mod recoveries;
mod removals;
mod replacing;
mod restored_pilots;
mod restores;
pub(crate) mod rig;
mod sequences;
mod server_keys;
mod service;
mod setting_up;
mod setup;
mod split_keys;
mod stale_copies;
mod stalls;
mod stolen;
mod upgrades;
mod usage;
pub(crate) mod weights_format;
mod without_systemd;
mod witness;

use std::fs;
use std::sync::Arc;

use lab::client::{Client, Outcome};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::workload::Workload;
use link::{Network, Tcp, ToAnchors};
use secrets::{Folder, Role};
use serde_json::json;
use stand_in::Weights;

use self::rig::{PROGRAM, Server, answer_to, cluster, small_model, sum, until};

const PEERS: &str = "draftmesh_peers";

#[tokio::test(flavor = "multi_thread")]
async fn bare_servers_give_real_answers_and_terminals_follow_the_draft_model() {
    let model = small_model();
    let servers =
        cluster(&format!("--model {model} --draft-model {model} --share-model none")).await;
    let key = servers[1].run("secrets add DIR api-key catalogue").await;
    until(async || servers[2].answers(&key).await == 200).await;
    let question = json!({"model": "default", "temperature": 0, "max_tokens": 16,
        "messages": [{"role": "user", "content": "Which city is the capital of Japan?"}]});
    let (_, reply) =
        servers[2].http("POST /v1/chat/completions", &key, &question.to_string()).await;
    assert!(reply["choices"].to_string().contains("Tokyo"), "{reply}");

    let token = servers[0].read("join-token");
    let _terminal = servers[2].terminal(&token, "--threads 1 --check-every 1s");
    until(async || sum(&servers, PEERS).await == 1.0).await;
    let cached = || -> Vec<_> {
        let files = servers[2].path("/cache").read_dir().unwrap().map(|file| file.unwrap().path());
        files.filter(|file| !file.ends_with("anchors")).collect()
    };
    let first = cached();

    let other = servers[1].path("/other.gguf");
    fs::write(&other, "no model").unwrap();
    let choose = format!("draft-model {}", other.display());
    assert!(!servers[1].try_run(&choose).await.status.success());
    let bytes = [fs::read(model).unwrap(), vec![0; 32]].concat();
    fs::write(&other, &bytes).unwrap();
    servers[1].run(&choose).await;
    let is_new = |file: &std::path::PathBuf| fs::read(file).is_ok_and(|held| held == bytes);
    until(async || !first[0].exists() && cached().first().is_some_and(is_new)).await;
    until(async || sum(&servers, PEERS).await == 1.0).await;
    assert!(servers[0].run("doctor").await.contains("the draft model fits it"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_is_added_and_revoked_everywhere_from_any_server_and_stays_revoked() {
    let mut servers = cluster("--stand-in").await;
    let operator = servers[0].read("operator-key");
    let typed = servers[0].run("secrets add DIR api-key typed").await;
    let new = json!({"name": "clicked", "kind": "api-key", "limits": {"at_once": 2}}).to_string();
    assert_eq!(servers[1].http("POST /operator/keys", &typed, &new).await.0, 401);
    let (status, made) = servers[1].http("POST /operator/keys", &operator, &new).await;
    assert_eq!(
        (status, servers[1].http("POST /operator/keys", &operator, &new).await.0),
        (201, 409)
    );
    let keys = [&typed, made["secret"].as_str().unwrap()];
    for (server, key) in servers.iter().flat_map(|server| keys.map(|key| (server, key))) {
        until(async || server.answers(key).await == 200).await;
        until(async || server.run("secrets list DIR").await.contains("2 at once")).await;
    }
    assert_eq!(servers[2].http("DELETE /operator/keys/operator", &operator, "").await.0, 409);

    // One server misses both revocations, and comes back with a folder in which the keys are still
    // valid.
    servers[2].stop().await;
    until(async || servers[1].http("GET /health", "", "").await.1["anchors_serving"] == 2).await;
    // A command on that server goes to the other anchors.
    servers[2].run("secrets revoke DIR terminals").await;
    let listed = servers[1].run("secrets list DIR").await;
    assert!(!listed.contains("terminals"), "it claimed a revocation that no other server knows of");
    servers[0].run("secrets revoke DIR clicked").await;
    assert_eq!(servers[1].http("DELETE /operator/keys/typed", &operator, "").await.0, 204);
    servers[2].start();
    for server in &servers {
        until(async || server.run("secrets list DIR").await.lines().count() == 1).await;
        for key in keys {
            until(async || server.answers(key).await == 401).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_token_admits_its_number_of_terminals_in_the_whole_cluster() {
    let mut servers = cluster("--stand-in").await;
    let token = servers[0].run("secrets add DIR join-token branch --terminals 4").await;
    for server in &servers {
        until(async || server.run("secrets list DIR").await.contains("4 terminals")).await;
    }
    let mut terminals: Vec<_> = (0..9).map(|n| servers[n % 3].terminal(&token, "")).collect();
    let refusals = "draftmesh_peer_connections_closed_total";
    until(async || sum(&servers, refusals).await >= 15.0 && sum(&servers, PEERS).await >= 4.0)
        .await;
    assert_eq!(sum(&servers, PEERS).await, 4.0);

    // The places of a dead anchor's terminals, and of those that leave, go to others.
    let mut busiest = 0;
    while servers[busiest].metric(PEERS).await == 0.0 {
        busiest += 1;
    }
    servers[busiest].stop().await;
    until(async || sum(&servers, PEERS).await == 4.0).await;
    terminals.clear();
    until(async || sum(&servers, PEERS).await == 0.0).await;
    let _terminals = [(); 4].map(|()| servers[(busiest + 1) % 3].terminal(&token, ""));
    until(async || sum(&servers, PEERS).await == 4.0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn certificates_are_reissued_and_revoked_under_load_and_terminals_need_no_change() {
    let mut servers = Vec::from(cluster("--stand-in --host chat.example").await);
    let key = servers[0].run("secrets add DIR api-key load").await;
    until(async || servers[1].answers(&key).await == 200).await;
    let token = servers[0].read("join-token");
    let _terminal = servers[1].terminal(&token, "--check-every 1s");
    let client =
        Client::new(&[format!("http://{}:8443", servers[1].name)], std::slice::from_ref(&key));
    let traffic = Traffic::Closed { clients: 12, turns: 1 };
    let mut load = Load::start(client, Workload::new(Weights::built_in(), 1), traffic);
    let mut exchanges = vec![load.next().await];

    let (thief, stolen) = (Server::bare(), Folder::at(servers[1].path("/etc/draftmesh/secrets")));
    let copy = Folder::at(thief.path("/etc/draftmesh/secrets"));
    copy.fill(&stolen.files().unwrap()).unwrap();
    let intrude = format!("anchors list --secrets DIR --anchors {}:7400", servers[2].name);
    let mut listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
    let (impostor, tls) =
        (listener.address().unwrap(), copy.identity(Role::Anchor).unwrap().acceptor());
    tokio::spawn(async move {
        while let Ok(io) = listener.accept().await {
            tls.accept(io).await.ok();
        }
    });
    let terminal = ToAnchors::new(Arc::new(Tcp), secrets::authority_in(&token).unwrap()).unwrap();

    // A fourth server's name is in no certificate until they are reissued.
    servers.push(Server::bare());
    let [first, .., fourth] = &mut servers[..] else { unreachable!() };
    first.invite(&format!("invite {}", fourth.name), std::slice::from_mut(fourth)).await;
    until(async || servers[3].metric("draftmesh_serving").await == 1.0).await;
    assert_eq!(servers[3].answers(&key).await, 0);
    let all: Vec<_> = servers.iter().map(|server| format!("{}:7400", server.name)).collect();
    let rotate = "secrets rotate DIR";
    assert!(!servers[1].try_run(rotate).await.status.success(), "it has the authority's key");
    servers[0].run(&format!("{rotate} --host {}", servers[3].name)).await;
    until(async || servers[3].answers(&key).await == 200).await;
    thief.run(&intrude).await;
    terminal.connect(&impostor).await.unwrap();

    servers[0].run(&format!("{rotate} --revoke-old")).await;
    until(async || {
        terminal.connect(&format!("{}:7401", servers[2].name)).await.unwrap();
        terminal.connect(&impostor).await.is_err()
    })
    .await;
    let links = link::Links::new(Arc::new(Tcp), copy.identity(Role::Anchor).unwrap());
    for anchor in &all {
        until(async || links.dial(anchor, link::Purpose::Gateway).await.is_err()).await;
    }

    let _newcomer = servers[3].terminal(&token, "");
    until(async || sum(&servers, PEERS).await == 2.0).await;
    exchanges.push(load.next().await);
    exchanges.extend(load.stop().await);
    let outcomes: Vec<_> = exchanges.iter().map(|it| &it.outcome).collect();
    let is_fine = |it: &&Outcome| matches!(it, Outcome::Finished(_) | Outcome::Cut);
    assert!(outcomes.iter().all(is_fine), "{outcomes:?}");
    assert_eq!(Oracle::new(PROGRAM).mismatches(&exchanges).await.unwrap(), [""; 0]);
}

/// Revoking breaks every link, which must not be blamed on the requests that are on their way in.
#[tokio::test(flavor = "multi_thread")]
async fn no_request_is_refused_because_certificates_are_being_revoked() {
    let servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key load").await;
    until(async || servers[1].answers(&key).await == 200).await;
    let question = json!({"model": "default", "max_tokens": 1,
        "messages": [{"role": "user", "content": "Hello."}]})
    .to_string();
    let client = async || {
        loop {
            let mut curl = servers[1].curl("POST /v1/chat/completions", &key, &question);
            // Clients trust no one authority throughout, since theirs is replaced too.
            curl.arg("--insecure");
            let (status, body) = answer_to(curl).await;
            assert_eq!(status, 200, "{body}");
        }
    };
    let rotations = async {
        for _ in 0..3 {
            servers[0].run("secrets rotate DIR --revoke-old").await;
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        () = rotations => {}
        _ = futures::future::join_all((0..16).map(|_| client())) => {}
    }
    until(async || servers[1].answers(&key).await == 200).await;
}
