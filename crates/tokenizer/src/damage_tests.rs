//! A real model whose vocabulary goes bad in memory.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::process::Command;

use gguf::Gguf;
use model::{Token, Vocabulary as _};
use protocol::integrity::is_damage;

use crate::Vocabulary;

fn small_vocabulary() -> Vocabulary {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let path = String::from_utf8(Command::new(script).output().unwrap().stdout).unwrap();
    Vocabulary::read(&Gguf::open(path.trim().as_ref()).unwrap()).unwrap()
}

fn stops<T>(action: impl FnOnce() -> T) -> bool {
    catch_unwind(AssertUnwindSafe(action)).is_err_and(|payload| is_damage(&*payload))
}

#[test]
fn a_token_is_not_spelled_with_text_that_has_gone_bad() {
    let mut vocabulary = small_vocabulary();
    vocabulary.entries[300].bytes[0] ^= 1;
    assert!(stops(|| vocabulary.bytes(Token(300))));
}

#[test]
fn no_reply_is_ended_by_an_end_token_that_has_gone_bad() {
    let mut vocabulary = small_vocabulary();
    vocabulary.end_of_reply.damage().0 ^= 64;
    assert!(stops(|| vocabulary.end_of_reply()));
}
