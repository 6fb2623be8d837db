//! `init`, `join` and `doctor`, and a pilot that grows.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::Path;
use std::process::{Command, Stdio};

use lab::client::{Client, Outcome};
use lab::load::{Load, Traffic};
use lab::oracle::Oracle;
use lab::workload::Workload;
use protocol::ClusterId;
use serde_json::json;
use stand_in::Weights;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::time::timeout;

use super::rig::{PROGRAM, Server, TIMEOUT, cluster, pilot, sum, until};

/// Asserts that `doctor` fails, and that it names each fault with its fix.
async fn assert_faults(server: &Server, flags: &str, faults: &[(&str, &str)]) {
    let output = server.try_run(&format!("doctor {flags}")).await;
    let findings = String::from_utf8(output.stdout).unwrap();
    let lines: Vec<_> = findings.lines().collect();
    for (fault, fix) in faults {
        let is_named = |pair: &[&str]| {
            pair[0].starts_with("FAIL") && pair[0].contains(fault) && pair[1].contains(fix)
        };
        assert!(lines.windows(2).any(is_named), "{fault}:\n{findings}");
    }
    assert!(!output.status.success());
}

/// Bug 1530. Each run asks for a reply, embeddings and a reranking, and a gateway counts them after a while.
#[tokio::test]
async fn none_of_the_doctors_requests_counts_as_failed_on_a_healthy_server() {
    let server = pilot().await;
    let (key, mut traffic) = (server.read("operator-key"), json!(null));
    until(async || {
        server.try_run("doctor").await;
        traffic = server.http("GET /operator/status", &key, "").await.1["traffic"].clone();
        traffic["requests"].as_u64() >= Some(3)
    })
    .await;
    assert_eq!(traffic["errors"], 0, "{traffic}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_doctor_names_each_fault_and_its_fix() {
    let mut servers = cluster("--stand-in --no-patrons").await;
    let healthy = servers[0].run("doctor").await;
    for finding in ["Mbit/s", "a round trip to", "differs from this server by", "a sync takes"] {
        assert!(healthy.contains(finding), "{healthy}");
    }
    assert_eq!(healthy.matches(":8443 answers, in").count(), 3, "{healthy}");
    assert!(!servers[0].run("secrets list DIR").await.contains("doctor"));
    let wrong_name = ("not valid for name", "--host chat.example");
    assert_faults(&servers[0], "--host chat.example", &[wrong_name]).await;

    // Its port is open, and it refuses everything, since it believes itself to be of another cluster.
    servers[2].gateway.take().unwrap().kill().await.unwrap();
    fs::write(servers[2].path("/etc/draftmesh/secrets/cluster-id"), "1").unwrap();
    servers[2].gateway = servers[2].command("gateway --patrons").spawn().ok();
    until(async || servers[2].http("GET /health", "", "").await.0 == 503).await;
    servers[0].stop().await;
    servers[1].gateway.take().unwrap().kill().await.unwrap();
    let _squatter = TcpListener::bind((&*servers[0].name, 7401)).unwrap();
    let [first, second, third] = servers.each_ref().map(|server| &server.name);
    let faults = [
        (&*format!("no answer from the anchor at {first}"), "systemctl start draftmesh-anchor"),
        (&format!("cannot listen at {first}:7401"), "`peer-listen`"),
        (&format!("{second}:8443 does not answer"), "firewall"),
        (&format!("{third}:8443 answers 503"), "journalctl"),
        ("absent.gguf", "change `model`"),
    ];
    assert_faults(&servers[0], "--model absent.gguf", &faults).await;

    // Only root can act as another user, and only root could read the file.
    let model = servers[0].path("/model.gguf");
    fs::write(&model, "").unwrap();
    fs::set_permissions(&model, fs::Permissions::from_mode(0o000)).unwrap();
    chown(servers[0].path("/etc/draftmesh/secrets"), Some(65534), Some(65534)).ok();
    let flags = format!("--model {}", model.display());
    assert_faults(&servers[0], &flags, &[("the service cannot read", "chown")]).await;
}

/// Starts `init`, and returns it with the first command that it prints for another server.
async fn begin_init(server: &Server, arguments: &str) -> (tokio::process::Child, String) {
    server.begin(&format!("init {} {arguments}", server.name)).await
}

#[tokio::test]
async fn init_again_corrects_the_names_and_the_root_is_good_for_no_other() {
    let mut server = Server::bare();
    for host in ["chta.example", "chat.example"] {
        let (mut init, _) = begin_init(&server, &format!("mesh1 --stand-in --host {host}")).await;
        init.kill().await.unwrap();
    }
    server.start();
    let secrets = server.path("/etc/draftmesh/secrets");
    let first_root = server.path("/first.pem");
    fs::copy(secrets.join("authority.pem"), &first_root).unwrap();
    let is_believed = |name: &str, root: &Path| {
        let mut curl = Command::new("curl");
        curl.args(["-s", "--noproxy", "*", "--connect-to", &format!("::{}:", server.name)]);
        curl.arg(format!("https://{name}:8443/")).arg("--cacert").arg(root);
        curl.output().unwrap().status.success()
    };
    until(async || is_believed("chat.example", &first_root)).await;
    assert!(!is_believed("chta.example", &first_root));

    // Whoever has the authority's key can do this, and a browser that has the first root is not fooled.
    fs::remove_file(secrets.join("anchors")).unwrap();
    server.run("secrets rotate DIR --host bank.example").await;
    until(async || is_believed("bank.example", &secrets.join("authority.pem"))).await;
    assert!(!is_believed("bank.example", &first_root));
    assert!(is_believed("chat.example", &first_root), "a new name must not break an old one");
}

#[tokio::test]
async fn a_join_that_cannot_store_the_model_names_it_and_leaves_no_part() {
    let (first, full) = (Server::bare(), Server::bare());
    let (_init, join) = begin_init(&first, "mesh1 --stand-in").await;
    fs::write(first.path("/var/lib/draftmesh-models/current/large.gguf"), vec![0; 8 << 20])
        .unwrap();
    let script =
        format!("trap '' XFSZ; ulimit -f 1024; exec {PROGRAM} {join} --no-systemd --root \"$0\"");
    let output = Command::new("sh").args(["-c", &script]).arg(full.root.path()).output().unwrap();
    let complaint = String::from_utf8(output.stderr).unwrap();
    assert!(complaint.contains("cannot store large.gguf, of 8 MB, in"), "{complaint}");
    assert_eq!(full.path("/var/lib/draftmesh-models").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_pilot_without_systemd_is_refused_before_it_has_a_cluster() {
    let pilot = Server::bare();
    fs::remove_file(pilot.path("/systemctl")).unwrap();
    let (name, root) = (&pilot.name, pilot.root.path().display());
    let refusal =
        pilot.refusal(&format!("init {name} --stand-in --no-standby --root {root}")).await;
    assert!(refusal.contains("--no-systemd"), "{refusal}");
    assert_eq!(pilot.path("/etc/draftmesh").read_dir().unwrap().count(), 0);
}

#[tokio::test]
async fn a_mistyped_name_or_a_join_on_the_wrong_server_does_a_pilot_no_harm() {
    let (mut pilot, second) = (Server::bare(), Server::bare());
    let root = format!("--root {}", pilot.root.path().display());
    let init = format!("init mseh0.invalid --stand-in --no-standby {root} --no-systemd");
    assert!(pilot.refusal(&init).await.contains("cannot resolve mseh0.invalid"));
    pilot.invite(&format!("init {} --stand-in --no-standby", pilot.name), &mut []).await;
    let invite = format!("invite mseh1.invalid {root} --listen {}:7404", pilot.name);
    assert!(pilot.refusal(&invite).await.contains("cannot resolve mseh1.invalid"));

    let settings = pilot.read("draftmesh.toml");
    let (_invite, join) = pilot.begin(&format!("invite {}", second.name)).await;
    let refusal = pilot.refusal(&format!("{join} {root}")).await;
    assert!(refusal.contains(&format!("is for {}", second.name)), "{refusal}");
    assert_eq!(pilot.read("draftmesh.toml"), settings);
    let join = format!("{join} --root {}", second.root.path().display());
    until(async || second.try_run(&join).await.status.success()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn init_waits_for_a_fourth_server_that_starts_after_the_founding() {
    let mut servers = [(); 4].map(|()| Server::bare());
    let names = servers.each_ref().map(|server| server.name.clone()).join(" ");
    let [first, others @ ..] = &mut servers;
    let (name, root) = (&first.name, first.root.path().display());
    let init = format!("init {names} --stand-in --root {root} --listen {name}:7404");
    let mut init = first.command(&init).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(init.stdout.take().unwrap()).lines();
    let mut line_with = async |words: &str| loop {
        let line = timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap();
        let line = line.unwrap_or_else(|| panic!("init ended before it said {words:?}"));
        if line.contains(words) {
            return line;
        }
    };
    for other in others {
        let join = line_with("  draftmesh join").await.replacen("draftmesh", "", 1);
        other.run(&format!("{join} --root {}", other.root.path().display())).await;
    }
    let [voters @ .., late] = &mut servers;
    voters.iter_mut().for_each(Server::start);
    line_with(&format!("Still waiting for {}", late.address())).await;
    until(async || voters.iter().all(|it| it.secrets().cluster().unwrap().is_some())).await;

    late.start();
    line_with(&voters[0].read("operator-key")).await;
    assert!(init.wait().await.unwrap().success());
    assert_eq!(late.read("secrets/cluster-id"), voters[0].read("secrets/cluster-id"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_privacy_level_in_the_environment_file_reaches_every_new_server() {
    let mut servers = [(); 3].map(|()| Server::bare());
    let init = format!("init {} {} --stand-in", servers[0].name, servers[1].name);
    let [first, others @ ..] = &mut servers;
    let file = first.path("/etc/draftmesh/environment");
    fs::create_dir_all(file.parent().unwrap()).unwrap();
    fs::write(&file, "# DRAFTMESH_ANCHOR_PRIVACY=private\nDRAFTMESH_ANCHOR_PRIVACY=trusted\n")
        .unwrap();
    first.invite(&init, &mut others[..1]).await;
    let settings = others[0].read("draftmesh.toml");
    assert!(settings.contains("privacy = \"trusted\""), "{settings}");

    fs::write(&file, "DRAFTMESH_ANCHOR_PRIVACY = 'private'\nDRAFTMESH_ANCHOR_THREADS=3\n").unwrap();
    first.invite(&format!("invite {}", others[1].name), &mut others[1..]).await;
    let settings = others[1].read("draftmesh.toml");
    assert!(settings.contains("privacy = \"private\""), "{settings}");
    assert!(!settings.contains("threads"), "{settings}");
}

/// Follows the runbook for starting afresh, and also deletes the files `more` of the secrets folders.
async fn start_afresh(servers: &mut [Server], more: &[&str]) {
    for server in &mut *servers {
        server.stop().await;
        fs::remove_dir_all(server.path("/var/lib/draftmesh")).unwrap();
        for name in ["cluster-id", "servers.json"].iter().chain(more) {
            fs::remove_file(server.path("/etc/draftmesh/secrets").join(name)).unwrap();
        }
    }
    servers.iter_mut().for_each(Server::start);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pilot_that_starts_afresh_has_a_new_id_of_its_own_and_can_grow() {
    let mut servers = [(); 2].map(|()| Server::bare());
    let (pilot, second) = servers.split_at_mut(1);
    pilot[0].invite(&format!("init {} --stand-in --no-standby", pilot[0].name), &mut []).await;
    let mut ids = vec![ClusterId(0), pilot[0].secrets().cluster().unwrap().unwrap()];
    let mut assert_id_is_new = |server: &Server| {
        let id = server.secrets().cluster().unwrap().unwrap();
        assert!(!ids.contains(&id), "{id} is not the cluster's own");
        ids.push(id);
    };

    start_afresh(pilot, &[]).await;
    pilot[0].run("anchors found").await;
    assert_id_is_new(&pilot[0]);
    pilot[0].invite(&format!("invite {}", second[0].name), second).await;

    // Without the list of its members, the cluster begins as a pilot again, and the other joins it.
    start_afresh(&mut servers, &["anchors"]).await;
    let pilot = &servers[0];
    until(async || sum(&servers, "draftmesh_serving").await == 2.0).await;
    pilot.run(&format!("anchors found --anchors {}", pilot.address())).await;
    assert_id_is_new(pilot);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pilot_that_has_lost_only_its_clusters_id_keeps_its_ledger() {
    let mut pilot = Server::bare();
    pilot.invite(&format!("init {} --stand-in --no-standby", pilot.name), &mut []).await;
    let id = pilot.read("secrets/cluster-id");
    pilot.stop().await;
    fs::remove_file(pilot.path("/etc/draftmesh/secrets/cluster-id")).unwrap();
    pilot.start();
    pilot.run("anchors found").await;
    assert_eq!(pilot.read("secrets/cluster-id"), id);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pilot_grows_to_three_under_load_and_outlives_its_first_server() {
    let mut servers = [(); 4].map(|()| Server::bare());
    let (init, [pilot, others @ ..]) =
        (format!("init {} --stand-in", servers[0].name), &mut servers);
    let refusal = pilot.try_run(&format!("{init} --root {}", pilot.root.path().display())).await;
    assert!(String::from_utf8(refusal.stderr).unwrap().contains("no standby"));
    pilot.invite(&format!("{init} --no-standby"), &mut []).await;
    let (operator, key) =
        (pilot.read("operator-key"), pilot.run("secrets add DIR api-key load").await);
    assert!(pilot.run("doctor").await.contains("no standby"));
    let page = json!({"name": {"": "Ask Tallwater"}}).to_string();
    assert_eq!(pilot.http("PUT /operator/page", &key, &page).await.0, 401);
    assert_eq!(pilot.http("PUT /operator/page", &operator, &page).await.0, 204);

    let client = Client::new(&[format!("http://{}:8443", pilot.name)], std::slice::from_ref(&key));
    let traffic = Traffic::Closed { clients: 6, turns: 1 };
    let mut load = Load::start(client, Workload::new(Weights::built_in(), 1), traffic);
    let mut exchanges = vec![load.next().await];
    for other in &mut others[..2] {
        pilot.invite(&format!("invite {}", other.name), std::slice::from_mut(other)).await;
        assert!(pilot.run("anchors list").await.contains(&other.name), "its number is still free");
        pilot.run(&format!("secrets rotate DIR --host {}", other.name)).await;
        until(async || other.answers(&key).await == 200).await;
    }
    until(async || !pilot.run("anchors list").await.contains("learner")).await;
    assert_eq!(others[1].run("doctor").await.matches(":8443 answers, in").count(), 3);

    let token = pilot.read("join-token");
    fs::create_dir(pilot.path("/cache")).unwrap();
    let terminal = pilot.terminal(&token, "");
    let remembered = || fs::read_to_string(pilot.path("/cache/anchors")).unwrap_or_default();
    until(async || remembered().contains(&others[0].name)).await;
    drop(terminal);

    // With an empty disk it must copy the others' ledger, and not begin one of its own.
    pilot.anchor.take().unwrap().kill().await.unwrap();
    fs::remove_dir_all(pilot.path("/var/lib/draftmesh")).unwrap();
    pilot.anchor = pilot.command("anchor").spawn().ok();
    until(async || pilot.metric("draftmesh_serving").await == 1.0).await;
    assert_eq!(pilot.run("anchors list").await.matches("serving").count(), 3);
    exchanges.push(load.next().await);
    exchanges.extend(load.stop().await);
    let outcomes: Vec<_> = exchanges.iter().map(|it| &it.outcome).collect();
    assert!(
        outcomes.iter().all(|it| matches!(it, Outcome::Finished(_) | Outcome::Cut)),
        "{outcomes:?}"
    );
    assert_eq!(Oracle::new(PROGRAM).mismatches(&exchanges).await.unwrap(), [""; 0]);

    // No setting is edited, although the first server is replaced by a fourth.
    let [second, third, fourth] = others;
    third.invite(&format!("invite {}", fourth.name), std::slice::from_mut(fourth)).await;
    until(async || fourth.metric("draftmesh_serving").await == 1.0).await;
    fourth.run("anchors remove 0").await;
    until(async || !second.read("secrets/anchors").contains(&pilot.name)).await;
    pilot.stop().await;
    assert_faults(pilot, "", &[("is not in the cluster", "invite")]).await;
    second.stop().await;
    second.start();
    let name =
        async || second.http("GET /assets/settings.json", "", "").await.1["name"][""].clone();
    until(async || name().await == "Ask Tallwater").await;
    assert_eq!(second.run("anchors list").await.lines().count(), 4);
    let _terminal = pilot.terminal(&token, "");
    until(async || sum(&servers[1..], "draftmesh_peers").await == 1.0).await;
}
