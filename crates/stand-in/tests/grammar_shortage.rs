//! A reply waits while no worker can be started for it. This test takes all of its process's file
//! descriptors, so it shares its program with no other test.
#![cfg(target_os = "linux")]

use std::fs::File;
use std::time::{Duration, Instant};

use draftmesh_stand_in::Weights;
use model::{Chat, Message, Role};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]);
}

fn holds_within(seconds: u64, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(seconds);
    while !condition() && Instant::now() < deadline {
        std::thread::sleep(Duration::from_millis(10));
    }
    condition()
}

#[test]
fn a_reply_outlasts_a_shortage_of_descriptors_and_a_peer_goes_on_without_its_grammar() {
    let tokenizer = Weights::built_in().tokenizer();
    let chat = Chat {
        json_schema: Some(r#"{"type": "boolean"}"#.into()),
        ..Chat::new(vec![Message::new(Role::User, "Is it overdue?")])
    };
    let (mut request, _) = chat.prepare_untried(&*tokenizer, 8192, 1).unwrap();
    request.processors.grammar = chat.json_schema.map(|schema| format!("start: %json {schema}"));
    setrlimit(Resource::Nofile, Rlimit { current: Some(64), ..getrlimit(Resource::Nofile) })
        .unwrap();
    let descriptors: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();

    let mut reply = request.sampler(&*tokenizer, &[]);
    reply.never_wait(1, 0);
    assert!(!reply.can_sample());
    // Each of these makes as many attempts as a peer ever does, while the reply makes its own.
    for _ in 0..2 {
        let peer = request.sampler(&*tokenizer, &[]);
        peer.grammar().unwrap().make_optional();
        assert!(!peer.can_sample());
    }
    assert!(!reply.grammar().unwrap().has_failed());

    drop(descriptors);
    assert!(holds_within(60, || reply.can_sample()));
}
