//! Replies that need no anchor, for this crate's unit tests.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use model::{CallFormat, Finish, ReplyFormat, Token};
use protocol::integrity::is_damage;
use protocol::serving::{Delivery, End, Opened, Piece};
use protocol::{AnchorId, Position, Privacy, StreamId};
use tokio::sync::watch;

use super::cluster::Upstream;
use super::contacts::Contacts;
use super::reply::Reply;
use super::shared::Shared;
use super::transcript::Transcript;
use crate::metrics::Metrics;

/// The text before and after a call's one argument, which is a string.
pub(super) const CALL_BEGINS: &str = "<tool_call>\n{\"name\": \"f\", \"arguments\": {\"x\": \"";
pub(super) const CALL_ENDS: &str = "\"}}\n</tool_call>";

/// Whether `action` finds damage, which would stop the gateway.
pub(crate) fn stops<T>(action: impl FnOnce() -> T) -> bool {
    catch_unwind(AssertUnwindSafe(action)).is_err_and(|payload| is_damage(&*payload))
}

pub(super) fn upstream() -> Arc<Upstream> {
    let (layout, histories, keys, delays) = Default::default();
    let metrics = Arc::new(Metrics::new(&mut Default::default()));
    Upstream::new(&Contacts::default(), Shared::new(layout, histories, keys, 1, delays, metrics))
}

/// A finished transcript with a token for each of `texts`.
pub(super) fn transcript(texts: &[&str]) -> Transcript {
    let piece =
        |&text: &&str| Piece { token: Token(7), bytes: text.into(), logprobs: None, origin: None };
    let pieces = texts.iter().map(piece).collect();
    let end = Some(End::Finished(Finish::Stop, Default::default()));
    let mut transcript = Transcript::default();
    transcript.add(Delivery { stream: StreamId(1), from: Position(0), pieces, end });
    transcript
}

/// A reader of such a transcript.
pub(crate) fn reply(texts: &[&str]) -> Reply {
    reply_in(ReplyFormat::default(), texts)
}

/// The same, for a request that offered tools.
pub(super) fn reply_with_tools(texts: &[&str]) -> Reply {
    let calls = Some(CallFormat::fallback().into());
    reply_in(ReplyFormat { calls, ..ReplyFormat::default() }, texts)
}

fn reply_in(format: ReplyFormat, texts: &[&str]) -> Reply {
    let opened = Opened {
        owner: AnchorId(1),
        model: "stand-in".into(),
        seed: 0,
        prompt_tokens: 1,
        created: 0,
        committed: Position::after(texts),
        ended: true,
        privacy: Privacy::Private.into(),
        format,
        label: Default::default(),
        sealed: false,
        key: None,
    };
    let (_, transcript) = watch::channel(transcript(texts));
    Reply::new(upstream(), StreamId(1), &[], opened, transcript, Position(0), None)
}
