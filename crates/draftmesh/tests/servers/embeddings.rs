//! What an operator is told of a gateway's embedding model.

use std::fs;

use crate::rig::{pilot, until};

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
    until(async || says("the embedding model cannot be loaded", false).await).await;
    std::os::unix::fs::symlink(files, folder).unwrap();
    until(async || says("has its model ready", true).await).await;
}
