//! What an anchor and a peer say to each other: one binary WebSocket message each.
//!
//! Each of a peer's [`Slot`]s holds one job at a time. A job's text only grows, so the text's length
//! serves as its *version*: a draft names the version that it continues, and the anchor can tell by
//! comparison how much of a late one is still of use.

use std::time::Duration;

use model::{DraftToken, Fingerprint, LogitProcessors, Sampling, Token};
use serde::{Deserialize, Deserializer, Serialize};

use crate::{Address, JobId, Position};

/// The version of this protocol. Raise it whenever a change would break an earlier peer or anchor.
pub const VERSION: u32 = 3;
/// The oldest version that an anchor accepts. Such a peer has only the default [`Slot`].
pub const OLDEST_VERSION: u32 = 2;
/// The most drafters that an anchor offers, and that a peer may have ready.
pub const MAX_DRAFTERS: usize = 6;
/// The most jobs that a peer may take at once.
pub const MAX_JOBS: u8 = 2;
/// The largest message that a peer may send.
pub const MAX_MESSAGE_BYTES: usize = 16 * 1024;
/// The most steps in one draft.
pub const MAX_STEPS: usize = 64;
/// The most choices in one step.
pub const MAX_CHOICES: usize = 16;
/// The most that a step may have if the anchor has not said [how many it takes](Breadth::choices).
pub const USUAL_CHOICES: usize = 4;
/// The most branches that a peer drafts at once.
pub const MAX_BRANCHES: usize = 12;
/// The longest path that a step may follow.
pub const MAX_DEPTH: usize = 32;
/// How many of a text's first tokens a peer prefills before it skips to its window.
pub const WINDOW_HEAD: usize = 32;

/// A peer that puts this header in its request for any WebSocket is first sent the anchors' addresses,
/// one to a line, in a text message.
pub const ADDRESSES_HEADER: &str = "draftmesh-addresses";

/// A peer that joins may put a random secret in this header, which is the same for all its connections.
pub const SESSION_HEADER: &str = "draftmesh-session";

/// The digest of a peer's [`SESSION_HEADER`], by which an anchor finds the record of its last connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Session([u8; 32]);

impl Session {
    /// The session of the peer that has this `secret`.
    pub fn of(secret: &[u8]) -> Self {
        Self(blake3::hash(secret).into())
    }
}

/// A message from a peer to its anchor.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FromPeer {
    /// The peer's first message. It is sent only once.
    Hello(Hello),
    /// Draft tokens for one of its jobs.
    Draft(Draft),
    /// Replaces what the peer last said that it has ready. The jobs of any slot that it no longer
    /// has are over.
    Ready(Ready),
}

/// A peer asks to join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    /// The peer's [`VERSION`].
    pub version: u32,
    /// The operator's join token.
    pub join_token: String,
    /// The fingerprint of its tokenizer.
    pub vocabulary: Fingerprint,
    /// What the operator calls this machine. Only ever displayed.
    pub name: String,
    /// From the last [`ToPeer::Standby`], if the peer is following its stream here.
    pub ticket: Option<Ticket>,
    /// What it can draft with. Version 2 lacks this field.
    pub ready: Ready,
}

/// Names a draft model. The default id stands for the only model of a peer that names none.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct DrafterId(pub u64);

impl DrafterId {
    /// The id of the model whose file has this BLAKE3 digest.
    pub fn of(digest: [u8; 32]) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|index| digest[index])))
    }
}

/// The drafters that a peer has loaded, and how much work it takes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ready {
    /// Smallest first.
    pub drafters: Vec<DrafterId>,
    /// How many of its slots may have a job at once. Each drafter has this many lanes.
    pub jobs: u8,
}

impl Default for Ready {
    /// One unnamed model, and one job at a time.
    fn default() -> Self {
        Self { drafters: vec![DrafterId::default()], jobs: 1 }
    }
}

impl Ready {
    /// Whether it is within this protocol's limits, and names no drafter twice.
    pub fn is_valid(&self) -> bool {
        let Self { drafters, jobs } = self;
        (1..=MAX_JOBS).contains(jobs)
            && (1..=MAX_DRAFTERS).contains(&drafters.len())
            && drafters.iter().enumerate().all(|(index, id)| !drafters[..index].contains(id))
    }
}

/// One of a peer's drafters, with a KV cache of its own and at most one job.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Slot {
    /// The model that drafts.
    pub drafter: DrafterId,
    /// Which of that model's KV caches it uses. It is less than [`Ready::jobs`].
    pub lane: u8,
}

/// The key that signs the tickets for one stream, or for one anchor. The ledger holds it, and only anchors ever see it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TicketKey(pub [u8; 32]);

/// A signed note about a peer from one anchor to another, which spares the peer a new probe. The
/// peer carries it and need not understand it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// Identifies the stream, in a form that only holders of its [`TicketKey`] can recognise.
    pub stream: [u8; 16],
    /// What the first anchor knows of the peer, encoded.
    pub body: Vec<u8>,
    /// Proves that the ticket was made by an anchor that has the [`TicketKey`].
    pub signature: [u8; 16],
}

impl Ticket {
    /// Vouches for nothing. It only keeps a crowded anchor from sending the peer on.
    pub const BLANK: Self = Self { stream: [0; 16], body: Vec::new(), signature: [0; 16] };
}

/// What a peer has drafted since its last draft.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Draft {
    /// The job that it answers.
    pub job: JobId,
    /// The length of the text that its steps continue.
    pub version: Position,
    /// The new steps. A step comes after any step that its path leads through.
    pub steps: Vec<Step>,
}

/// A peer's candidates for the token at one position in the tree of possible continuations.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    /// The tokens between the end of the text and this place.
    pub path: Vec<Token>,
    /// What may come next, best first.
    pub choices: Vec<DraftToken>,
}

/// A message from an anchor to a peer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToPeer {
    /// The peer has joined.
    Welcome {
        /// Where else to join if this anchor goes away.
        anchors: Vec<Address>,
    },
    /// The peer may not join; the connection closes.
    Refused {
        /// Why not, for the operator to read.
        reason: String,
        /// Asking again will not help until the operator changes something.
        lasting: bool,
    },
    /// Another anchor needs the peer more; the connection closes.
    Move {
        /// Where to join.
        anchor: Address,
    },
    /// Starts, renews or stops the job of the default [`Slot`].
    Job(Job),
    /// If this connection ends during the present job, join this anchor at once and keep the KV cache.
    /// It is also sent just before a [`Move`](Self::Move), to give the peer a ticket.
    Standby {
        /// The anchor that would take over the job's stream.
        anchor: Address,
        /// The ticket to put in the [`Hello`] to that anchor.
        ticket: Ticket,
    },
    /// Starts, renews or stops the job of any other slot.
    SlotJob(Slot, Job),
}

impl ToPeer {
    /// The message that carries `job` to `slot`.
    pub fn job(slot: Slot, job: Job) -> Self {
        if slot == Slot::default() { Self::Job(job) } else { Self::SlotJob(slot, job) }
    }

    /// The inverse of [`Self::job`].
    pub fn into_job(self) -> Option<(Slot, Job)> {
        match self {
            Self::Job(job) => Some((Slot::default(), job)),
            Self::SlotJob(slot, job) => Some((slot, job)),
            _ => None,
        }
    }
}

/// A change to what a peer should be drafting.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Job {
    /// Drop any other job of this slot, and take this one.
    Start {
        /// The job's id, which the peer puts in every draft for it.
        id: JobId,
        /// How the anchor will draw its tokens.
        sampling: Sampling,
        /// The text so far.
        text: Vec<Token>,
        /// Reuse at most this many tokens of the slot's KV cache. To reuse more would let one
        /// caller learn, from the speed of its reply, how another's text began.
        reuse: u32,
        /// Prefill only the first [`WINDOW_HEAD`] tokens, this many at the end, and all that follows.
        window: Option<u32>,
        /// What to draft.
        orders: Orders,
        /// Set if the anchor will change the logits before it draws.
        processing: Option<Box<Processing>>,
    },
    /// The text has grown, or the orders have changed.
    Renew {
        /// The text's version, with `tokens` added.
        version: Position,
        /// What was verified since the last message.
        tokens: Vec<Token>,
        /// What to draft now.
        orders: Orders,
        /// Anchors of release 0.3 leave this out, and its peers do not read it.
        #[serde(deserialize_with = "or_default")]
        breadth: Breadth,
    },
    /// The job is over.
    Stop,
}

/// A request's penalties, bias and grammar. A peer that ignores them only drafts worse.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Processing {
    /// How much of the text is the prompt. Penalties and the grammar count from there.
    pub prompt_tokens: u32,
    /// What the anchor applies.
    pub processors: LogitProcessors,
}

/// What to draft, and when to send it. Orders ask for only a few steps, so a peer that hears
/// nothing more from its anchor soon stops.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Orders {
    /// Draft only continuations that begin with these tokens.
    pub branch: Vec<Token>,
    /// Whether to draft a single chain or a tree of continuations.
    pub shape: Shape,
    /// Stop drafting after this many steps.
    pub steps: u16,
    /// Hold steps back until this long after the orders arrive, and then send them as one draft.
    /// The anchor sets it so that the draft comes shortly before the next pass.
    pub due_in: Duration,
    /// From then on, leave this long between drafts. If it is zero, send every step at once.
    /// After a draft that was held, a deep or unlikely step may wait for the next orders.
    pub interval: Duration,
}

/// What a peer may draft beyond its [`Orders`]. A peer that ignores this only drafts less.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Breadth {
    /// How many choices the anchor takes in one step, if that is more than [`USUAL_CHOICES`].
    pub choices: u8,
    /// If there are any, draft the continuations of all these. The first is the branch of the orders.
    pub branches: Vec<Branch>,
}

/// One way in which a text may go on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Branch {
    /// The tokens after the end of the text.
    pub path: Vec<Token>,
    /// The chance that they are all right.
    pub chance: f32,
}

/// Decodes a message's last field, which may be missing.
fn or_default<'a, D: Deserializer<'a>>(input: D) -> Result<Breadth, D::Error> {
    Ok(Breadth::deserialize(input).unwrap_or_default())
}

/// How a peer chooses the next place to draft at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shape {
    /// Follow first choices only.
    Chain,
    /// Always extend the likeliest leaves, whichever choices led to them.
    Tree,
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    /// The first two variants of a [`Job`], as release 0.3 has them.
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum EarlierJob {
        Start,
        Renew(Position, Vec<Token>, Orders),
    }

    #[test]
    fn this_release_and_the_last_read_each_others_renewals() {
        let (branch, due_in) = (vec![Token(7)], Duration::from_millis(9));
        let orders = Orders { branch, shape: Shape::Chain, steps: 3, due_in, interval: due_in };
        let (version, tokens) = (Position(5), vec![Token(1)]);
        let earlier = EarlierJob::Renew(version, tokens.clone(), orders.clone());
        let job = |breadth| Job::Renew {
            version,
            tokens: tokens.clone(),
            orders: orders.clone(),
            breadth,
        };
        let branches = vec![Branch { path: vec![Token(7)], chance: 0.5 }];
        let broad = job(Breadth { choices: 16, branches });
        assert_eq!(decode::<Job>(&encode(&earlier)).unwrap(), job(Breadth::default()));
        assert_eq!(decode::<EarlierJob>(&encode(&broad)).unwrap(), earlier);
        assert_eq!(decode::<Job>(&encode(&broad)).unwrap(), broad);
    }
}
