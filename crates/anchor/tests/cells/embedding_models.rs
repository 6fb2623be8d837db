//! An embedding model's name means the same files for as long as any part of the service is left.

use protocol::serving::{FromGateway, ToGateway};
use secrets::remote::read_embedding_models;

use crate::service::*;

/// Offers `files` for a name, as a gateway does, and returns those that the name means.
async fn files_of(group: u16, name: &str, files: u8) -> u8 {
    let request =
        FromGateway::RecordEmbeddingModel { request_id: 0, name: name.into(), digest: [files; 32] };
    let answer = |it| match it {
        ToGateway::EmbeddingModel { outcome, .. } => Some(outcome),
        _ => None,
    };
    eventually(async || ask(group, request.clone(), answer).await.ok()).await.unwrap()[0]
}

/// Bug 2024.
#[test]
fn a_name_keeps_its_files_when_its_cluster_becomes_a_cell_and_when_the_directory_is_replaced() {
    let mut service = Service::apart();
    assert_eq!(service.run(files_of(0, "early", 1)), 1);
    let mut service = service.adding_both();
    assert_eq!(service.run(files_of(DIRECTORY, "early", 2)), 1);
    assert_eq!(service.run(files_of(DIRECTORY, "late", 3)), 3);
    service.run(eventually(async || {
        read_embedding_models(&links(), &addresses(1)).await.contains_key("late").then_some(())
    }));
    service.replace_directory(0);
    assert_eq!(service.run(files_of(SUCCESSOR, "late", 4)), 3);
}
