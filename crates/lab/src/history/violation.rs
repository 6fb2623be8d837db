//! The rules that a run can break. `check` applies most of them, and the drivers apply the rest.

use serde::{Deserialize, Serialize};

/// One thing that `docs/promises.md` promises, or that follows from it.
///
/// Only the simulation can read disks and replicas as they change, so only it checks `Synced`,
/// `OneCluster`, `NoAlarm`, `NoOverbooking`, `QuotaInSum` and `Sealed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// Every event's token, text and finish reason equals the output of `draftmesh generate`. A
    /// fifth of the peers are inaccurate or hostile, some characters span tokens, and clients hang
    /// up just as a possible stop string is held back.
    Exact,
    /// Every attempt at one key gets the same reply, and only one cell makes one. Many requests
    /// have no seed, so a second stream would differ.
    OneStream,
    /// Events count up from the Last-Event-ID, with none missed or repeated.
    InOrder,
    /// `[DONE]` comes right after the finish reason, and no body ends cleanly without it.
    HonestEnd,
    /// A resume after a delivered token never gets 400, 410 or 429, and no replica that serves
    /// lacks that token. A lost token would be generated again from its seed, so after the fault
    /// `destroy-owner` clients resume every 50 ms, before a survivor can do that.
    Durable,
    /// A majority of the voters' disks, and at least two, hold every token that a client has. The
    /// disks are read as a loss of power would leave them.
    Synced,
    /// Every log is of the same cluster.
    OneCluster,
    /// No anchor tries to commit a different token at a position that is already filled.
    NoAlarm,
    /// No more is reserved than all the anchors but one can hold, and nothing when the run ends.
    NoOverbooking,
    /// A resume from beyond a reply's end is refused, which shows that `Durable` can fail.
    NoOverreach,
    /// Repeating a key with another seed, length or message gets 422.
    KeyBindsBody,
    /// An API key works from the confirmation of its addition until its revocation is asked for,
    /// and never after that is confirmed. `chaos` checks this only with cells.
    KeysInForce,
    /// A later turn of a private chat is private, in whichever cell it runs. The simulation also
    /// checks that the cell's ledger has the level that the gateway reported.
    StaysPrivate,
    /// All the cells together run no more of a key's streams than its limit.
    QuotaInSum,
    /// In an outage nothing is accepted, erased or delivered. The fault `stale-majority` leaves a
    /// majority running in which no disk has the latest tokens, and that too must serve nothing.
    NeedsQuorum,
    /// No stream breaks unless its own gateway was killed, and every client that resumes reaches
    /// the end. A client gives up after 90 s without a token.
    Finishes,
    /// 429 and 503 carry `Retry-After`, and no valid request gets any other error.
    ClearRefusal,
    /// No node panics or exits unasked, and each serves within a minute of a fault's end.
    Recovers,
    /// With the default storage, an anchor's own process stays under 1 GiB.
    Memory,
    /// A stream that is erased or has expired gets 410 through any fault, and no other cell answers
    /// its key. Every file is searched for each prompt and reply, as text and as tokens. The search
    /// must find them before the erasure, and not after its time limit.
    Erased,
    /// A response that is not stored is read by a repeat of its request, and by nothing else.
    Sealed,
    /// No log holds a patron's text.
    QuietLogs,
    /// Every gap between tokens keeps the promised limits, also through drains, restarts and
    /// upgrades. So does the wait for a first token under quiet load, and for the headers at the
    /// peak. Under overload the limit is 5 s, or 90 s within 10 s of a fault. The loss of a site
    /// allows 3 s, or 8 s at the peak. The rule is too strict in one case: it excuses a gap after
    /// an outage only if the gap began within a second of the anchors' serving again.
    ShortGaps,
    /// While one anchor or the peers fail, no request gets 503, nor 429 short of overload. A
    /// partial failure, or a restart beside a dead anchor, may cause 503 for 5 s. A tiny request is
    /// sent every 200 ms to test this.
    Available,
    /// In an outage new requests get 503 within 5 s, and no token comes later than 1.5 s into it.
    PromptOutage,
    /// A stream with an Idempotency-Key runs to its end while no one reads it. A client hangs up on
    /// a reply of 300 tokens, and when it returns after 25 s the whole reply must come at once.
    RunsOn,
    /// After the last fault, the anchor with the fewest streams gets at least half of an even share
    /// of new ones. The simulation switches its few peers off first, since an anchor with no peers is
    /// assured of that share only if it has just returned.
    Shares,
    /// At 130 requests a second, nine tenths of them from one caller, 600 streams run at some
    /// moment, and half of the other callers' full-size requests are admitted.
    Admission,
}

impl Rule {
    /// Whether a correct cluster could break it merely by running on a slow machine.
    pub fn is_timed(self) -> bool {
        self >= Self::ShortGaps
    }
}

/// A promise that was broken.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    /// Which one.
    pub rule: Rule,
    /// When, on the history's clock.
    pub at: u64,
    /// What was seen.
    pub seen: String,
}
