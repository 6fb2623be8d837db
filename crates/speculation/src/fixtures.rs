//! Values that this crate's unit tests build on. Tokens are spelt as letters, so "ab" is two tokens.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;
use std::time::Instant;

use model::{Chat, Fingerprint, Message, Model, Request, Role, Token};
use protocol::integrity::is_damage;
use protocol::{OwnedStream, StreamId};
use stand_in::{Target, Weights};

use crate::kv_cache::KvCache;
use crate::seconds::Seconds;
use crate::stream::{Phase, Stream};

pub(crate) fn tokens(text: &str) -> Vec<Token> {
    text.bytes().map(|byte| Token(byte.into())).collect()
}

pub(crate) fn spell(tokens: &[Token]) -> String {
    tokens.iter().map(|token| token.0 as u8 as char).collect()
}

pub(crate) const fn ms(milliseconds: f32) -> Seconds {
    Seconds(milliseconds / 1e3)
}

/// Fails unless `actual` is within 3% of `expected`.
#[track_caller]
pub(crate) fn assert_near(actual: f32, expected: f32) {
    assert!((actual - expected).abs() <= 0.03 * expected.abs(), "{actual} is not {expected}");
}

/// Whether `action` finds damage, which would stop the anchor.
pub(crate) fn stops<T>(action: impl FnOnce() -> T) -> bool {
    catch_unwind(AssertUnwindSafe(action)).is_err_and(|payload| is_damage(&*payload))
}

/// A new, open stream whose reply will run to 2,000 tokens. All such prompts begin alike.
pub(crate) fn owned(id: u128, prompt_tokens: usize) -> OwnedStream {
    let chat = Chat { ignore_eos: true, ..Chat::new(vec![Message::new(Role::User, "Hello")]) };
    let request = chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0).unwrap();
    let prompt = vec![Token(300); prompt_tokens];
    OwnedStream::new(StreamId(id), Request { prompt, max_tokens: 2_000, ..request })
}

pub(crate) fn cache() -> KvCache {
    static MODEL: LazyLock<Fingerprint> =
        LazyLock::new(|| Target::new(Weights::built_in()).weights_fingerprint());
    KvCache::new(*MODEL, 256, 65_536)
}

/// The stream as it is once the cache has admitted it.
pub(crate) fn queued(owned: OwnedStream, cache: &mut KvCache, now: Instant) -> Stream {
    let mut stream = Stream::new(owned, Weights::built_in().tokenizer(), now);
    stream.phase = Phase::Queued(cache.admit(stream.admission()).unwrap());
    stream
}

/// The stream as it is once the model has prefilled its text.
pub(crate) fn decoding(owned: OwnedStream, now: Instant) -> Stream {
    let mut stream = queued(owned, &mut cache(), now);
    stream.phase = Phase::Decoding(stream.table().unwrap());
    stream.cached.edit(|it| *it = stream.text.len() - 1);
    stream
}
