//! Clusters in which one of the first servers has been replaced.

use std::fs;

use crate::rig::{Server, cluster, until};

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
