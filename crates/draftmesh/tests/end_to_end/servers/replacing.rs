//! Clusters in which one of the first servers has been replaced.

use std::fs;

use super::rig::{Server, cluster, pilot, until};

async fn until_three_serve(server: &Server) {
    until(async || server.http("GET /health", "", "").await.1["anchors_serving"] == 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removed_founder_is_invited_again_under_a_new_number() {
    let [first, _second, mut third] = cluster("--stand-in").await;
    for (removed, next) in [(2, 3), (3, 4)] {
        third.stop().await;
        first.run(&format!("anchors remove {removed}")).await;
        let name = third.name;
        third = Server::bare();
        third.name = name;

        let (mut invite, join) = first.begin(&format!("invite {}", third.name)).await;
        third.run(&format!("{join} --root {}", third.root.path().display())).await;
        let settings = third.read("draftmesh.toml");
        assert!(settings.contains(&format!("id = {next}\njoin = ")), "{settings}");
        third.start();
        assert!(invite.wait().await.unwrap().success());
        until_three_serve(&first).await;
    }
}

/// Replaces the third server by one that has the number `id`, and then starts afresh.
async fn start_afresh_after_a_replacement(id: u32, found: fn(&Server) -> String) {
    let [first, second, mut lost] = cluster("--stand-in").await;
    lost.stop().await;
    first.run("anchors remove 2").await;
    let mut new = Server::bare();
    let (mut invite, join) = first.begin(&format!("invite {}", new.name)).await;
    new.run(&format!("{join} --root {}", new.root.path().display())).await;
    let settings = new.read("draftmesh.toml").replace("id = 3", &format!("id = {id}"));
    fs::write(new.path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
    new.start();
    assert!(invite.wait().await.unwrap().success());
    let mut servers = [first, second, new];
    let present = servers.each_ref().map(Server::address);
    for server in &servers {
        until(async || server.secrets().anchors() == present).await;
    }

    for server in &mut servers {
        server.stop().await;
        fs::remove_dir_all(server.path("/var/lib/draftmesh")).unwrap();
        fs::remove_file(server.path("/etc/draftmesh/secrets/cluster-id")).unwrap();
    }
    servers.iter_mut().for_each(Server::start);
    servers[1].run(&format!("anchors found --wait 2m {}", found(&servers[0]))).await;
    let list = servers[1].run("anchors list").await;
    assert!(present.iter().all(|address| list.contains(address)), "{list}");
    assert_eq!(list.lines().count(), 1 + present.len(), "{list}");
    until_three_serve(&servers[0]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn starting_afresh_founds_the_cluster_with_a_replacement_and_not_with_the_server_it_replaced()
{
    start_afresh_after_a_replacement(3, |first| format!("--anchors {}", first.address())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn starting_afresh_works_if_the_replacement_has_the_old_servers_number() {
    start_afresh_after_a_replacement(2, |_| String::new()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn joined_and_paused_terminals_keep_the_address_of_a_server_that_is_added() {
    let (mut first, mut new) = (pilot().await, Server::bare());
    let (token, pause_file) = (first.read("join-token"), first.path("/pause"));
    let start = |name: &str, flags: &str| {
        let (host, cache) = (&first.name, first.path(&format!("/{name}")));
        let peer = format!("peer --join {host}:7401 --join-token {token} --check-every 1h {flags}");
        first.command(&peer).args(["--name", name, "--cache"]).arg(cache).spawn().unwrap()
    };
    let pausing = format!("--activity /absent --pause-file {}", pause_file.display());
    let _terminals = [start("at-work", ""), start("at-rest", &pausing)];
    until(async || first.metric("draftmesh_peers").await == 1.0).await;
    until(async || first.run("terminals").await.contains("at-rest")).await;

    first.invite(&format!("invite {}", new.name), std::slice::from_mut(&mut new)).await;
    until(async || new.metric("draftmesh_serving").await == 1.0).await;
    // A new reason to pause brings the next check-in forward.
    fs::write(&pause_file, "").unwrap();
    for name in ["at-work", "at-rest"] {
        let known =
            || fs::read_to_string(first.path(&format!("/{name}/anchors"))).unwrap_or_default();
        until(async || known().contains(&format!("{}:7401", new.name))).await;
    }
}
