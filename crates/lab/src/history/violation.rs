//! The rules that a run can break. `check` applies most of them, and the drivers apply the rest.

use serde::{Deserialize, Serialize};

/// One thing that is promised. `docs/checks.md` gives the source of each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Rule {
    /// Tokens, text and finish reason are the oracle's.
    Exact,
    /// Every attempt at one key gets the same reply, and only one cell makes one.
    OneStream,
    /// Events count up from the Last-Event-ID, with none missed or repeated.
    InOrder,
    /// Only a whole reply looks finished.
    HonestEnd,
    /// What was delivered can be resumed, and no replica that has caught up lacks it.
    Durable,
    /// What was delivered is synced on a majority of the voters' disks.
    Synced,
    /// Every log is of the same cluster.
    OneCluster,
    /// No anchor tries to commit a different token at a position that is already filled.
    NoAlarm,
    /// No more is reserved than all the anchors but one can hold.
    NoOverbooking,
    /// A resume beyond the reply is refused.
    NoOverreach,
    /// A key is refused with another body.
    KeyBindsBody,
    /// An API key works from its confirmed addition to its revocation, and does nothing after that.
    KeysInForce,
    /// A later turn of a private chat is private, in whichever cell it runs.
    StaysPrivate,
    /// All the cells together run no more of a key's streams than its limit.
    QuotaInSum,
    /// With no quorum no stream begins or advances.
    NeedsQuorum,
    /// An accepted stream finishes.
    Finishes,
    /// A refusal has the right status, and says when to try again.
    ClearRefusal,
    /// No node panics or exits unasked, and each comes back by itself.
    Recovers,
    /// An anchor stays under 1 GiB.
    Memory,
    /// An erased stream gets 410, and leaves nothing on the disks.
    Erased,
    /// A response that is not stored is read by a repeat of its request, and by nothing else.
    Sealed,
    /// No log holds a patron's text.
    QuietLogs,
    /// No gap is longer than the load allows.
    ShortGaps,
    /// Requests are accepted while there is a quorum and room.
    Available,
    /// With no quorum, requests get 503 and tokens stop at once.
    PromptOutage,
    /// A stream with an Idempotency-Key runs to its end while no one reads it.
    RunsOn,
    /// An anchor that has returned gets streams again.
    Shares,
    /// Under overload the anchors run all that they can, refuse the rest, and still admit the
    /// callers who ask for little.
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
