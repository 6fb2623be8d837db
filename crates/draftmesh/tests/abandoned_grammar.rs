//! A reply that ends takes its grammar's long call with it. This test has a program to itself, so that
//! every worker that it finds is its own.
#![cfg(target_os = "linux")]

use std::time::Duration;

use model::{Chat, Message, Role, Token};
use serde_json::json;
use stand_in::Weights;

#[ctor::ctor(unsafe)]
fn use_the_sandbox() {
    sandbox::init(&[sandbox::Entry::of::<grammar::GrammarService>()]);
}

/// The fields of a process's status, counted from the one after its name.
const PARENT: usize = 1;
const USER_CENTISECONDS: usize = 11;

fn status(process: u32, field: usize) -> Option<u32> {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).ok()?;
    stat.rsplit(") ").next()?.split(' ').nth(field)?.parse().ok()
}

/// A worker that has run for longer than any but a fresh one may.
fn fresh_worker() -> Option<u32> {
    let names = std::fs::read_dir("/proc").unwrap().flatten().map(|entry| entry.file_name());
    names.filter_map(|name| name.to_str()?.parse().ok()).find(|&process| {
        let grandparent = status(process, PARENT).and_then(|template| status(template, PARENT));
        grandparent == Some(std::process::id()) && status(process, USER_CENTISECONDS) > Some(30)
    })
}

#[test]
fn a_costly_mask_is_not_computed_any_further_once_its_reply_has_ended() {
    let window = |class, length| json!({"pattern": format!("^[a-z]*[{class}][a-z]{{{length}}}$")});
    let schema = json!({"type": "string", "allOf": [window("aeiou", 230), window("a-m", 229)]});
    let messages = vec![Message::new(Role::User, "Describe a loan.")];
    let chat = Chat { json_schema: Some(schema.to_string()), ..Chat::new(messages) };
    let tokenizer = Weights::built_in().tokenizer();
    let (mut request, _) = chat.prepare_untried(&*tokenizer, 8192, 1).unwrap();
    request.processors.grammar = chat.json_schema.map(|schema| format!("start: %json {schema}"));
    let tokens = || (0..tokenizer.vocabulary_size()).map(Token);
    let spell = |byte| tokens().find(|&token| tokenizer.bytes(token) == [byte]).unwrap();
    let mut sampler = request.sampler(&*tokenizer, &b"\"abcdefgh".map(spell));
    sampler.never_wait(0, 0);

    let worker = loop {
        match fresh_worker() {
            Some(worker) => break worker,
            // A very busy machine may not run this thread before the mask is done.
            None if sampler.can_sample() => return,
            None => std::thread::sleep(Duration::from_millis(10)),
        }
    };
    drop(sampler);
    let at_the_end = status(worker, USER_CENTISECONDS).unwrap_or_default();
    while let Some(now) = status(worker, USER_CENTISECONDS) {
        assert!(now < at_the_end + 10, "the worker goes on for a reply that has ended");
        std::thread::sleep(Duration::from_millis(10));
    }
}
