//! One account's grammar does not wait for another's. This test freezes worker processes, so it
//! shares its program with no other test.
#![cfg(target_os = "linux")]

use std::process::Command;
use std::time::Duration;

use draftmesh_stand_in::Weights;
use model::{Chat, Message, Role, Sampler, Token};

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]);
}

/// The descendants of `process` that have no children of their own.
fn workers_under(process: &str) -> Vec<String> {
    let parent_of = |id: &str| {
        let stat = std::fs::read_to_string(format!("/proc/{id}/stat")).ok()?;
        Some(stat.rsplit(") ").next()?.split(' ').nth(1)?.to_owned())
    };
    let ids = std::fs::read_dir("/proc").unwrap().map(|it| it.unwrap().file_name());
    let ids = ids.map(|id| id.into_string().unwrap());
    let children = ids.filter(|id| parent_of(id).as_deref() == Some(process));
    let leaves = |child: String| match workers_under(&child) {
        below if below.is_empty() => vec![child],
        below => below,
    };
    children.flat_map(leaves).collect()
}

fn signal(name: &str, processes: &[String]) {
    let script = format!("kill -{name} {}", processes.join(" "));
    assert!(Command::new("sh").args(["-c", &script]).status().unwrap().success());
}

fn all_get_masks(replies: &[Sampler]) -> bool {
    (0..3000).any(|_| {
        std::thread::sleep(Duration::from_millis(10));
        replies.iter().filter(|reply| !reply.can_sample()).count() == 0
    })
}

#[test]
fn new_replies_get_their_masks_while_forty_other_accounts_have_calls_that_never_return() {
    let tokenizer = Weights::built_in().tokenizer();
    let chat = Chat {
        json_schema: Some(r#"{"type": "object"}"#.into()),
        ..Chat::new(vec![Message::new(Role::User, "Describe a loan.")])
    };
    let (mut request, _) = chat.prepare_untried(&*tokenizer, 8192, 1).unwrap();
    request.processors.grammar = chat.json_schema.map(|schema| format!("start: %json {schema}"));
    let reply = |account| {
        let mut sampler = request.sampler(&*tokenizer, &[]);
        sampler.never_wait(account, 0);
        sampler
    };
    let stuck: Vec<_> = (1..=40).map(reply).collect();
    assert!(all_get_masks(&stuck));
    let workers = workers_under(&std::process::id().to_string());
    signal("STOP", &workers);
    stuck.iter().for_each(|reply| reply.grammar().unwrap().prefetch(vec![vec![Token(5)]]));

    let are_served = all_get_masks(&(41..=50).map(reply).collect::<Vec<_>>());
    signal("CONT", &workers);
    assert!(are_served);
}
