//! What the anchors answer to the gateway's requests.

use bytes::Bytes;
use protocol::cells::Routing;
use protocol::changes::ChangeCount;
use protocol::keys::KeyRefusal;
use protocol::page::PageRefusal;
use protocol::serving::{Opened, Refusal, Tokenized, Traces};
use protocol::terminals::ListRow;
use protocol::usage::Sheets;

/// What became of one attempt.
pub(super) enum News {
    Answered(Result<Outcome, Refusal>),
    /// The anchor's tokenizer still has it.
    Working,
    /// The link broke before the answer came. This was its anchor's `boot_id`.
    Lost(Option<u64>),
}

/// What an anchor answered, to whichever kind of request.
pub(crate) enum Outcome {
    Opened(Vec<Opened>),
    Found(Opened),
    Tokenized(Tokenized),
    KeysChanged(Result<(), KeyRefusal>),
    PageChanged(Result<(), PageRefusal>),
    CaughtUp(ChangeCount),
    Routed(Routing),
    Searched(Traces),
    Usage(Sheets),
    Terminals(Vec<ListRow>),
    EmbeddingModel(Option<[u8; 32]>),
    DocumentPart(Bytes),
}

/// The answer that one kind of request expects.
pub(crate) trait Expected: Sized {
    /// Whether the request holds anything from a caller, and so might crash an anchor.
    const IS_RISKY: bool = true;

    fn of(outcome: Outcome) -> Option<Self>;
}

impl Expected for Vec<Opened> {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Opened(opened) = outcome { Some(opened) } else { None }
    }
}

impl Expected for Opened {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Found(found) = outcome { Some(found) } else { None }
    }
}

impl Expected for Tokenized {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Tokenized(tokenized) = outcome { Some(tokenized) } else { None }
    }
}

impl Expected for Result<(), KeyRefusal> {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::KeysChanged(changed) = outcome { Some(changed) } else { None }
    }
}

impl Expected for Result<(), PageRefusal> {
    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::PageChanged(changed) = outcome { Some(changed) } else { None }
    }
}

impl Expected for Routing {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Routed(routing) = outcome { Some(routing) } else { None }
    }
}

impl Expected for Traces {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Searched(traces) = outcome { Some(traces) } else { None }
    }
}

impl Expected for Sheets {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Usage(sheets) = outcome { Some(sheets) } else { None }
    }
}

impl Expected for Vec<ListRow> {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::Terminals(rows) = outcome { Some(rows) } else { None }
    }
}

impl Expected for Bytes {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::DocumentPart(part) = outcome { Some(part) } else { None }
    }
}

impl Expected for ChangeCount {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::CaughtUp(count) = outcome { Some(count) } else { None }
    }
}

impl Expected for Option<[u8; 32]> {
    const IS_RISKY: bool = false;

    fn of(outcome: Outcome) -> Option<Self> {
        if let Outcome::EmbeddingModel(digest) = outcome { Some(digest) } else { None }
    }
}
