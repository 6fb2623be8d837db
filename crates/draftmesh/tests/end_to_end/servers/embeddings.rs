//! What an operator is told of a gateway's embedding model.

use std::fs;
use std::sync::Arc;

use link::{Links, Purpose, Tcp};
use protocol::serving::{FromGateway, ToGateway};
use secrets::Role;

use super::restores::{Safe, complete};
use super::rig::{Server, pilot, until};

#[tokio::test(flavor = "multi_thread")]
async fn doctor_says_whether_a_gateways_embedding_model_is_ready() {
    let name = "sentence-transformers/all-MiniLM-L6-v2".as_ref();
    let files = hub::folder(name, embedding::is_needed, &hub::Settings::from_env()).unwrap();
    let mut server = pilot().await;
    let folder = server.path("/mini");
    let section = format!("[gateway]\nembedding-model = '{}'\n", folder.display());
    let settings = server.read("draftmesh.toml").replace("[gateway]\n", &section);
    fs::write(server.path("/etc/draftmesh/draftmesh.toml"), settings).unwrap();
    server.stop().await;
    server.start();

    let says = async |finding: &str, passes: bool| {
        let output = server.try_run("doctor").await;
        String::from_utf8_lossy(&output.stdout).contains(finding)
            && output.status.success() == passes
    };
    until(async || says("the model `mini` cannot be loaded", false).await).await;
    std::os::unix::fs::symlink(files, folder).unwrap();
    until(async || says("has its model ready", true).await).await;
}

/// The digest that the ledger has for the name "mini", after a gateway has offered this one.
async fn offer_digest(server: &Server, digest: [u8; 32]) -> [u8; 32] {
    let links = Links::new(Arc::new(Tcp), server.secrets().identity(Role::Gateway).unwrap());
    let ask = async || {
        let (mut requests, mut news) =
            links.dial(&server.address(), Purpose::Gateway).await.ok()?.split();
        let request =
            FromGateway::RecordEmbeddingModel { request_id: 0, name: "mini".into(), digest };
        requests.send(&request).await.ok()?;
        loop {
            if let ToGateway::EmbeddingModel { outcome, .. } = news.recv().await.ok()? {
                return outcome.ok()?;
            }
        }
    };
    let mut recorded = None;
    until(async || {
        recorded = ask().await;
        recorded.is_some()
    })
    .await;
    recorded.unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_embedding_models_name_means_the_same_files_after_a_restore() {
    let mut servers = [pilot().await, Server::bare(), Server::bare()];
    offer_digest(&servers[0], [1; 32]).await;
    let safe = Safe::of(&servers[0]).await;
    servers[0].erase().await;
    let others = format!("{} {}", servers[1].name, servers[2].name);
    complete(safe.restore(&servers[0], &others), &mut servers).await;
    assert_eq!(offer_digest(&servers[2], [2; 32]).await, [1; 32]);
}
