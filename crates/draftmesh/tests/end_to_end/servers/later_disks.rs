//! One server's later disk, beside servers and gateways that have all gone back to images.

use super::choices::{fetch, store};
use super::restored_pilots::{WHOLE, serving};
use super::rig::{Server, cluster, copy, sum, until};

async fn restart_all(servers: &mut [Server], work: impl Fn(usize, &Server)) {
    futures::future::join_all(servers.iter_mut().map(Server::stop)).await;
    servers.iter().enumerate().for_each(|(number, server)| work(number, server));
    servers.iter_mut().for_each(Server::start);
    until(async || sum(servers, "draftmesh_serving").await == 3.0).await;
}

/// Each log has every earlier write once it has this later key.
async fn until_all_have_caught_up(servers: &[Server], name: &str) {
    let key = servers[0].run(&format!("secrets add DIR api-key {name}")).await;
    until(async || servers.iter().all(|it| it.secrets().export().unwrap().keys.knows(&key))).await;
}

#[tokio::test]
async fn no_client_is_served_beside_a_later_disk_until_a_choice_has_repeated_its_erasures() {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let [erased, kept] = [store(&servers[0], &key).await, store(&servers[0], &key).await];
    until_all_have_caught_up(&servers, "first").await;
    let [images, later] = [(); 2].map(|()| [(); 3].map(|()| tempfile::tempdir().unwrap()));
    restart_all(&mut servers, |n, it| copy(WHOLE, it.root.path(), images[n].path())).await;
    servers[0].set_up(&format!("DELETE {erased}"), &key, "").await;
    until_all_have_caught_up(&servers, "second").await;
    restart_all(&mut servers, |n, it| {
        copy(WHOLE, it.root.path(), later[n].path());
        copy(WHOLE, images[n].path(), it.root.path());
    })
    .await;
    assert_eq!(fetch(&servers[0], &erased, &key).await, 200);

    servers[2].stop().await;
    copy(&["var"], later[2].path(), servers[2].root.path());
    servers[2].start();
    for server in &servers[..2] {
        let health = async || server.http("GET /health", "", "").await.1.to_string();
        until(async || health().await.contains("draftmesh anchors choose")).await;
        assert_eq!(server.http(&format!("GET {erased}"), &key, "").await.0, 503);
    }
    servers[0].run("anchors choose 0 --yes --replies keep").await;
    assert_eq!(fetch(&servers[0], &erased, &key).await, 404);
    assert_eq!(fetch(&servers[0], &kept, &key).await, 200);
    until(async || serving(&servers[0]).await == Some(3)).await;
}
