//! Clusters in which one of the first servers has been replaced.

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
