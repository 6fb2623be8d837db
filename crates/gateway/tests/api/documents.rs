//! The library's documents: what a file costs to add, and what a faulty document does to the others.

use std::num::NonZeroUsize;
use std::time::Duration;

use draftmesh_gateway::EmbeddingQueue;
use protocol::documents::{Document, Documents};
use protocol::page::Page;
use protocol::serving::{FromGateway, Refusal, ToGateway};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::embeddings::{MINI, answer, hear_from_anchor};
use crate::rig::{Rig, settle};

const OPERATOR: [(&str, &str); 1] = [("authorization", "Bearer operator-key")];

/// Announces the documents, and plays anchors that give any text but one that says "lost".
async fn announce(rig: &mut Rig, texts: &[(&str, &str)]) {
    let mut documents = Documents::default();
    for (name, text) in texts {
        documents.set((*name).into(), Some(Document { text: None, ..Document::new(text) }));
    }
    rig.say(0, ToGateway::Page(Page { revision: 1, documents, ..Page::default() }));
    for _ in 0..100 {
        sleep(Duration::from_millis(100)).await;
        for (anchor, message) in rig.all_heard().await {
            let FromGateway::ReadDocument { request_id, digest, .. } = message else { continue };
            let mut texts = texts.iter().map(|(_, text)| text.to_string());
            let text = texts.find(|it| Document::new(it).digest == digest && !it.contains("lost"));
            let outcome = text.map(Into::into).ok_or(Refusal::Erased);
            rig.say(anchor, ToGateway::DocumentPart { request_id, outcome });
        }
    }
}

async fn list(rig: &Rig) -> Value {
    rig.send("GET /operator/documents", &OPERATOR, Vec::new()).await.unwrap().json().await
}

/// Plays a ledger that accepts the change, and returns the request's status.
async fn change(rig: &mut Rig, method: &str, file: Vec<u8>) -> u16 {
    let mut response =
        rig.send(&format!("{method} /operator/documents?name=a.html"), &OPERATOR, file);
    loop {
        tokio::select! {
            response = &mut response => return response.unwrap().status,
            (anchor, message) = rig.hear() => {
                if let FromGateway::ChangeDocument { request_id, .. } = message {
                    rig.say(anchor, ToGateway::PageChanged { request_id, outcome: Ok(Ok(())) });
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_document_that_cannot_be_read_is_named_and_the_others_are_used() {
    let mut rig = Rig::start().await;
    let texts =
        [("a.txt", "It is lost.\n"), ("b.txt", "We close at six.\n"), ("c.txt", "From 0.4.0")];
    announce(&mut rig, &texts).await;
    let listed = list(&rig).await;
    let faults = Vec::from_iter((0..3).map(|at| listed["documents"][at]["fault"].as_str()));
    assert_eq!(faults, [Some("unread"), None, Some("outdated")]);

    let messages = json!([{"role": "user", "content": "When do you close?"}]);
    rig.ask(&[("x-draftmesh-assistant", "1")], json!({"messages": messages}));
    while !format!("{:?}", rig.hear().await.1).contains("We close at six.") {}
}

#[tokio::test(start_paused = true)]
async fn a_passage_that_cannot_be_embedded_keeps_no_other_from_its_vector() {
    let (queue, mut jobs) = EmbeddingQueue::new("owner/mini", NonZeroUsize::MIN);
    queue.model.set_loaded(Some(MINI));
    hear_from_anchor(&queue, Vec::new());
    tokio::spawn(async move {
        while let Some(job) = jobs.recv().await {
            Some(job).filter(|it| !it.text.contains("deadly")).map(answer);
        }
    });
    let mut rig = Rig::with(|settings| settings.embeddings = Some(queue)).await;
    announce(
        &mut rig,
        &[("a.md", "# One\nIt is deadly.\n# Two\nIt is fine.\n"), ("b.md", "Fine.\n")],
    )
    .await;
    assert_eq!(list(&rig).await["search"], "words_and_embeddings");
}

#[tokio::test(start_paused = true)]
async fn large_files_are_added_one_after_another_whatever_bytes_they_hold() {
    let mut rig = Rig::start().await;
    let file = format!("<p>We close at six.<!-- {} -->", "{,".repeat(6 << 20));
    for _ in 0..4 {
        assert_eq!(change(&mut rig, "PUT", file.clone().into()).await, 204);
    }
}

#[tokio::test(start_paused = true)]
async fn an_operator_can_remove_a_document_when_memory_has_run_out() {
    let (measured, resident_bytes) = watch::channel(0);
    let mut rig = Rig::with(|settings| settings.resident_bytes = resident_bytes).await;
    announce(&mut rig, &[("a.html", "Large.\n")]).await;
    measured.send_replace(2000 << 20);
    settle().await;
    assert_eq!(rig.get("/v1/models").await.status, 429);
    assert_eq!(change(&mut rig, "DELETE", Vec::new()).await, 204);
}
