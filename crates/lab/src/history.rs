//! The record of a run: what clients sent and got, and what was done to the cluster.
//!
//! On disk it is JSON lines, with times in milliseconds since 1970.

mod files;
mod reply;
mod violation;

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::num::NonZero;
use std::sync::Mutex;
use std::time::{SystemTime, UNIX_EPOCH};

use protocol::Privacy;
use serde::{Deserialize, Serialize};
use serde_json::Value;

pub use self::files::HistoryFiles;
pub use self::reply::{Extras, Reply};
pub use self::violation::{Rule, Violation};

/// A moment or a length of time.
pub type Millis = u64;

/// Chats from this number up are probes: tiny requests that are sent at fixed intervals beside the
/// load, to show at each moment whether a new request would be accepted.
pub const FIRST_PROBE: u64 = 1_000_000_000;

/// The wall clock, which other machines share.
pub fn now() -> Millis {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as Millis
}

/// One line of a history.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Record {
    /// Comes first.
    Setup(Setup),
    /// A later record with the same number adds its attempts to the earlier one's.
    Chat(Chat),
    /// Something done to the cluster.
    Fault(Fault),
    /// Something seen of the nodes themselves.
    Observation(Observation),
}

/// The settings of a run that decide which limits apply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// Fixes the requests and the faults.
    pub seed: u64,
    /// How busy the cluster was.
    pub load: Load,
    /// How many anchors it had, or each of its cells had.
    pub anchors: u32,
    /// How many cells it had under a directory, if it had one.
    #[serde(default)]
    pub cells: u32,
    /// The anchors' `--retention`.
    pub retention: Millis,
    /// For a real model, how fast one anchor prefills. It changes three of the limits on time.
    #[serde(default)]
    pub prefill_tokens_per_s: Option<NonZero<u32>>,
    /// For a real model, its time per output token under this load when nothing fails. It changes how
    /// long a client waits for a reply that is not streamed.
    #[serde(default)]
    pub tpot_ms: Option<NonZero<u32>>,
}

/// How much traffic there is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Load {
    /// The simulation's: 7 clients with short requests, which can fill its small anchors.
    #[value(skip)]
    Tiny,
    /// 12 clients, each asking again as its reply ends.
    Quiet,
    /// 400 such clients.
    Peak,
    /// Three times the arrivals that the anchors can finish, nine in ten from one caller.
    Overload,
}

/// How a client behaves. All but `Stock` send an Idempotency-Key, and resume when cut off.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behaviour {
    /// Asks once, and waits.
    #[default]
    Stock,
    /// Reads to the end, then asks for the whole reply again.
    Resuming,
    /// Hangs up every few tokens, by preference inside a character or a possible stop string.
    Reconnecting,
    /// Sends its request to two gateways at once.
    Racing,
    /// Uses its key again with another body.
    ReusingKey,
    /// Claims to have seen tokens that it has not.
    SkippingAhead,
    /// Stops reading for seconds, with a tiny socket buffer.
    Slow,
    /// Hangs up for good.
    Abandoning,
    /// Erases its stream, and then keeps asking for it.
    Erasing,
    /// Reconnects now and then, as the chat page does. It gives its request up if the gateway suggests a
    /// key that names another cell.
    Page,
}

/// One request, and every attempt to get its reply.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Chat {
    /// Unique in a run.
    pub number: u64,
    /// How its client behaves.
    pub behaviour: Behaviour,
    /// Which API key it uses.
    pub caller: usize,
    /// Its Idempotency-Key.
    pub key: Option<String>,
    /// The cell that this key names, if any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named_cell: Option<u32>,
    /// Set if it continues a private chat without asking for privacy. It is the cell of the first turn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private_in: Option<u32>,
    /// What it asks.
    pub body: Value,
    /// Its POST requests, in the order in which they were sent.
    pub attempts: Vec<Attempt>,
    /// Its DELETE requests.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub erasures: Vec<Attempt>,
}

/// One HTTP request, and all that came back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attempt {
    /// The gateway's place in the list of URLs.
    pub gateway: usize,
    /// A different body that was sent with the same key, which the gateway must refuse.
    pub other_body: Option<Value>,
    /// Its Last-Event-ID.
    pub after: Option<u64>,
    /// When the client began to connect.
    pub sent: Millis,
    /// The status line and headers, if they came.
    pub head: Option<Head>,
    /// The completion id that its events carry.
    pub stream: Option<String>,
    /// The model that its reply names.
    pub model: Option<String>,
    /// The events that carried tokens.
    pub events: Vec<Event>,
    /// The reply, if it was not streamed.
    pub whole: Option<Reply>,
    /// How it ended.
    pub ending: Ending,
    /// When it ended.
    pub ended: Millis,
}

/// The head of a response.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    /// When it came.
    pub at: Millis,
    /// Its HTTP status.
    pub status: u16,
    /// Its Retry-After, in seconds.
    pub retry_after: Option<u64>,
    /// The anchor that the gateway says runs the stream.
    pub anchor: Option<u32>,
    /// The cell of that anchor, once the cluster has a directory.
    pub cell: Option<u32>,
    /// The cell that a new Idempotency-Key should name.
    pub suggested_cell: Option<u32>,
    /// Which peers the gateway says may read the stream, once the cluster has a directory.
    pub privacy: Option<Privacy>,
    /// The seed that the gateway says the stream has.
    pub seed: Option<i64>,
}

/// One server-sent event of a reply.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Event {
    /// When it came.
    pub at: Millis,
    /// Its SSE id: how many tokens the reply has with this one.
    pub id: u64,
    /// Its token.
    pub token: u32,
    /// The text that it adds.
    pub text: String,
    /// What else it adds.
    #[serde(default, skip_serializing_if = "Extras::is_empty")]
    pub extras: Extras,
    /// The finish reason, on the last one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub finish: Option<String>,
}

/// How an attempt ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// With `[DONE]`, or with the whole reply.
    Done,
    /// With a status other than 200, and this body.
    Refused(String),
    /// With an error event that has this code.
    Error(String),
    /// With a connection that failed.
    Broken(String),
    /// With a clean end of the body but no `[DONE]`, which an SDK takes for success.
    Truncated,
    /// With something that the wire format does not allow.
    Malformed(String),
    /// The client's timeout ran out.
    TimedOut,
    /// The client chose to leave.
    #[default]
    HungUp,
}

/// Something done to the cluster, and then undone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// In words, for the report.
    pub what: String,
    /// Which promises apply meanwhile.
    pub harm: Harm,
    /// Whether the other anchors learn of it at once, as they do when a process is killed,
    /// terminated or drained. A fault that only makes an anchor silent is found later.
    #[serde(default)]
    pub is_noticed: bool,
    /// It began no earlier than this.
    pub from: Millis,
    /// How long after `from` it was certainly in force.
    #[serde(default)]
    pub onset: Millis,
    /// It was undone no earlier than this.
    pub until: Millis,
    /// When every node served again; ten seconds after `until` if nobody looked.
    #[serde(default)]
    pub recovered: Option<Millis>,
    /// The anchors that were left after it, if not those of the setup.
    #[serde(default)]
    pub anchors: Option<Vec<u32>>,
}

/// What a fault takes away. JSON spells these as `"one_anchor"` or `{"gateway_stall": 0}`. A fault
/// that does two kinds of harm is recorded once for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// One anchor, or its disk, or its links.
    OneAnchor,
    /// Some of one anchor's packets, so that it may look well to the others.
    Partial,
    /// Every anchor, again and again, each time for under half a second.
    Stalls,
    /// Nothing, but every round trip to an anchor takes this long.
    RoundTrip(Millis),
    /// One anchor, while another has already been dead for 15 s. The fault's `until` is when this
    /// one is started again.
    Restart,
    /// All the anchors of one site, in a cluster on three or more.
    Site,
    /// So many anchors that nothing can safely be committed.
    Quorum,
    /// Anything that this cell does. The other cells must carry on.
    Cell(u32),
    /// One gateway's links to a cell, which also counts as harmed. The other gateways go on using the cell.
    CellLink,
    /// Anything that the directory does.
    Directory,
    /// Nothing, but a cell is being added, drained or removed, or is out of the directory's reach.
    Layout,
    /// The gateway at this place in the list of URLs, with its connections.
    Gateway(usize),
    /// That gateway's service, though its connections stay open: it is paused, slow or draining.
    GatewayStall(usize),
    /// The link between one gateway and one anchor.
    GatewayLink,
    /// Some or all of the peers.
    Peers,
    /// Anything, as when faults overlap. No speed is promised meanwhile.
    Unbounded,
}

/// What only the driver of a run can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's line describes its fields")]
pub enum Observation {
    /// A node exited unasked, say, or a disk lacked a delivered token.
    Violation(Violation),
    /// Something that a rule of the driver was applied to, and how often.
    Counted { what: String, times: u64 },
    /// One cluster had all these cell numbers in turn. If it is removed while it joins, it keeps its streams.
    Renumbered { cells: Vec<u32> },
    /// An anchor held this much memory.
    Resident { at: Millis, node: String, bytes: u64 },
    /// The result of searching the disks for text: how many pieces were found `before` erasure was
    /// due, and which were `left` once it was `overdue`.
    Scanned { at: Millis, before: usize, left: Vec<String>, overdue: Millis },
}

/// A whole run.
#[derive(Clone, Debug)]
pub struct History {
    /// Decides which limits apply.
    pub setup: Setup,
    /// By number.
    pub chats: Vec<Chat>,
    /// By when they began.
    pub faults: Vec<Fault>,
    /// In the order in which they were made.
    pub observations: Vec<Observation>,
}

impl History {
    /// `None` if no record gives the setup.
    pub fn of(records: Vec<Record>) -> Option<Self> {
        let (mut setup, mut faults, mut observations) = (None, Vec::new(), Vec::new());
        let mut chats = BTreeMap::<u64, Chat>::new();
        for record in records {
            match record {
                Record::Setup(read) => setup = Some(read),
                Record::Fault(fault) => faults.push(fault),
                Record::Observation(observation) => observations.push(observation),
                Record::Chat(chat) => match chats.get_mut(&chat.number) {
                    Some(earlier) => earlier.attempts.extend(chat.attempts),
                    None => drop(chats.insert(chat.number, chat)),
                },
            }
        }
        faults.sort_by_key(|fault: &Fault| fault.from);
        Some(Self { setup: setup?, chats: chats.into_values().collect(), faults, observations })
    }
}

/// Takes records as they happen, so that a run which is cut short still leaves its history.
pub trait Recorder: Send + Sync {
    /// Adds a record.
    fn record(&self, record: Record);
}

impl Recorder for Mutex<File> {
    fn record(&self, record: Record) {
        let mut file = self.lock().expect("a failed write ends the run");
        file.write_all(record.to_line().as_bytes()).expect("the history's disk has room");
    }
}

impl Record {
    /// As it is written in a file.
    pub fn to_line(&self) -> String {
        serde_json::to_string(self).expect("a record is plain data") + "\n"
    }
}

impl Chat {
    /// The attempts that sent the chat's own body.
    pub fn own_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().filter(|attempt| attempt.other_body.is_none())
    }

    /// The attempts that were answered with the reply.
    pub fn accepted(&self) -> impl Iterator<Item = &Attempt> {
        self.own_attempts().filter(|attempt| attempt.status() == Some(200))
    }

    /// The cell that first answered with the reply. A cluster on its own may become cell 0.
    pub fn cell(&self) -> Option<u32> {
        self.accepted().next().map(Attempt::cell)
    }

    /// The model that made the reply.
    pub fn model(&self) -> Option<&str> {
        self.accepted().find_map(|attempt| attempt.model.as_deref())
    }

    /// Every event of every attempt.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.own_attempts().flat_map(|attempt| &attempt.events)
    }

    /// When it was first sent.
    pub fn sent(&self) -> Millis {
        self.attempts.first().map_or(0, |attempt| attempt.sent)
    }

    /// When a client first had the whole reply.
    pub fn finished(&self) -> Option<Millis> {
        let done = self.own_attempts().filter(|attempt| attempt.ending == Ending::Done);
        done.map(|attempt| attempt.ended).min()
    }

    /// When its erasure was acknowledged.
    pub fn erased(&self) -> Option<Millis> {
        self.erasures.iter().find(|erasure| erasure.status() == Some(204)).map(|it| it.ended)
    }

    /// If it was accepted, what to ask the oracle: its body, with the gateway's seed if it had none.
    pub fn seeded_body(&self) -> Option<Value> {
        let (head, mut body) = (self.accepted().next()?.head?, self.body.clone());
        if body["seed"].is_null() {
            body["seed"] = head.seed?.into();
        }
        Some(body)
    }
}

impl Attempt {
    /// Its HTTP status, if it got one.
    pub fn status(&self) -> Option<u16> {
        self.head.map(|head| head.status)
    }

    /// The cell that answered, as in [`Chat::cell`].
    pub fn cell(&self) -> u32 {
        self.head.and_then(|head| head.cell).unwrap_or(0)
    }

    /// How many tokens its client has at its end.
    pub fn reached(&self) -> u64 {
        self.events.last().map(|event| event.id).or(self.after).unwrap_or(0)
    }
}
