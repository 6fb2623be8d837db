//! One anchor whose grammars run in real worker processes, so that their masks are often late.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use draftmesh_anchor::{Anchor, KvCacheSettings, ModelThread, Models, Settings};
use futures::future::try_join_all;
use ledger::StreamRequest;
use link::{Identity, Tcp};
use model::{Chat, Message, Role};
use protocol::serving::OpenStream;
use protocol::{AnchorId, CallerId, StreamId};
use replication::MemoryDisk;
use stand_in::{Target, Weights};
use tokio::time::sleep;

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]);
}

async fn lone_anchor(disk: MemoryDisk) -> Anchor {
    let (id, any_port) = (AnchorId(0), String::from("127.0.0.1:0"));
    let settings = Settings {
        ledger: ledger::Settings::new(id, [(id, any_port.clone())].into(), 0),
        listen: any_port.clone(),
        peer_listen: any_port,
        identity: Identity::unchecked(),
        host_file: None,
        counts_file: None,
        max_peers: 1,
        secrets: None,
        model_changes: None,
        draft_models: None,
        model_name: String::new(),
        instructions: None,
        kv_cache: KvCacheSettings::new(200_000, 0.0),
        model_thread: ModelThread::Shared,
        policy: Default::default(),
    };
    let models = Models::new(Box::new(Target::new(Weights::built_in())), 0);
    let (network, disk) = (Arc::new(Tcp), Arc::new(disk));
    let anchor = Anchor::start(settings, models, network, disk, &mut Default::default()).await;
    anchor.unwrap()
}

/// A request for a long reply with a schema. Its log probabilities soon fill the ledger's outbox.
fn request(stream: u128) -> StreamRequest {
    let schema = r#"{"type": "array", "minItems": 2000, "items": {"enum": [1, 2]}}"#;
    let chat = Chat {
        json_schema: Some(schema.into()),
        logprobs: Some(20),
        max_tokens: Some(2000),
        ..Chat::new(vec![Message::new(Role::User, "Count.")])
    };
    let generation = chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0).unwrap();
    StreamRequest::new(&OpenStream::new(StreamId(stream), CallerId(1), chat), generation, 0)
}

#[tokio::main(flavor = "current_thread")]
async fn stall_the_ledger() {
    let disk = MemoryDisk::new();
    let anchor = lone_anchor(disk.clone()).await;
    let (ledger, requests) = (anchor.ledger(), Vec::from_iter((0..30).map(request)));
    ledger.serving().wait_for(|&serving| serving).await.unwrap();
    try_join_all(requests.into_iter().map(|request| ledger.open(request))).await.unwrap();
    disk.set_delay(Duration::from_secs(3600));
    while !ledger.is_backlogged() {
        sleep(Duration::from_millis(10)).await;
    }
    // The late masks arrive during this sleep, which ends only if the pass loop yields the thread.
    sleep(Duration::from_millis(300)).await;
}

#[test]
fn a_mask_that_arrives_while_the_ledger_is_backlogged_does_not_make_the_pass_loop_spin() {
    let (done, finished) = mpsc::channel();
    std::thread::spawn(move || {
        stall_the_ledger();
        done.send(())
    });
    finished.recv_timeout(Duration::from_secs(50)).unwrap();
}
