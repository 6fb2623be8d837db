//! What a run leaves behind: JSON lines, with times in milliseconds since 1970.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::oracle::Reply;

/// A moment or a length of time.
pub type Millis = u64;

/// Chats from this number up are tiny, and are sent by the clock, beside the load.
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
    Terms(Terms),
    /// A later record with the same number adds its attempts to the earlier one's.
    Chat(Chat),
    /// Something done to the cluster.
    Fault(Fault),
    /// Something seen of the nodes themselves.
    Sighting(Sighting),
}

/// What a run is held to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    /// Fixes the requests and the faults.
    pub seed: u64,
    /// How busy the cluster was.
    pub load: Load,
    /// How many anchors it had.
    pub anchors: u32,
    /// The anchors' `--grace`.
    pub grace: Millis,
    /// The anchors' `--retention`.
    pub retention: Millis,
}

/// How hard the clients press.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Load {
    /// 12 clients, each asking again as its reply ends.
    Quiet,
    /// 400 such clients.
    Peak,
    /// Three times the arrivals that the anchors can finish, nine in ten from one caller.
    Overload,
}

/// How a client behaves. All but `Stock` send an Idempotency-Key, and resume when cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Habit {
    /// Asks once, and waits.
    Stock,
    /// Reads to the end, then asks for the whole reply again.
    Resumer,
    /// Hangs up every few tokens, by preference inside a character or a possible stop string.
    Hopper,
    /// Sends its request to two gateways at once.
    Racer,
    /// Uses its key again with another body.
    Impostor,
    /// Claims to have seen tokens that it has not.
    Overreacher,
    /// Stops reading for seconds, with a tiny socket buffer.
    Slow,
    /// Walks away.
    Abandoner,
    /// Erases its stream in mid-reply, and then keeps asking for it.
    Eraser,
}

/// One request, and every attempt to get its reply.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chat {
    /// Unique in a run.
    pub number: u64,
    /// How its client behaves.
    pub habit: Habit,
    /// Which API key it uses.
    pub caller: usize,
    /// Its Idempotency-Key.
    pub key: Option<String>,
    /// What it asks.
    pub body: Value,
    /// In the order in which they were sent.
    pub attempts: Vec<Attempt>,
    /// When its erasure was acknowledged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erased: Option<Millis>,
}

/// One HTTP request, and all that came back.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attempt {
    /// The gateway's place in the list of URLs.
    pub gateway: usize,
    /// Sent instead of the chat's body.
    pub other_body: Option<Value>,
    /// Its Last-Event-ID.
    pub after: Option<u64>,
    /// When the client began to connect.
    pub sent: Millis,
    /// The status line and headers, if they came.
    pub answer: Option<Answer>,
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
pub struct Answer {
    /// When it came.
    pub at: Millis,
    /// Its HTTP status.
    pub status: u16,
    /// Its Retry-After, in seconds.
    pub retry_after: Option<u64>,
    /// The anchor that the gateway says runs the stream.
    pub anchor: Option<u32>,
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
    /// With an error event, or a connection that failed.
    Broken(String),
    /// With something that the wire format does not allow.
    Malformed(String),
    /// The client ran out of patience.
    Silent,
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
    /// No earlier than this did it begin.
    pub from: Millis,
    /// How long after `from` it was certainly in force.
    #[serde(default)]
    pub onset: Millis,
    /// No earlier than this was it undone.
    pub until: Millis,
    /// When every node served again; ten seconds after `until` if nobody looked.
    #[serde(default)]
    pub recovered: Option<Millis>,
}

/// What a fault takes away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Harm {
    /// One anchor, or its disk, or its links.
    OneAnchor,
    /// So many anchors that nothing can safely be committed.
    Quorum,
    /// The gateway at this place in the list of URLs.
    Gateway(usize),
    /// The link between one gateway and one anchor.
    GatewayLink,
    /// Some or all of the peers.
    Peers,
}

/// What only someone on the nodes' machine can see.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's line describes its fields")]
pub enum Sighting {
    /// A node exited unasked.
    Died { at: Millis, node: String },
    /// Something that should have happened by itself did not, in a minute.
    Stuck { at: Millis, awaited: String },
    /// An anchor held this much memory.
    Resident { at: Millis, node: String, bytes: u64 },
    /// The disks showed pieces of text `before` erasure was due, and these were `left` when it
    /// had been due for `overdue`.
    Scanned { at: Millis, before: usize, left: Vec<String>, overdue: Millis },
    /// A node's log held a piece of a patron's text.
    Logged { at: Millis, log: PathBuf },
}

/// A whole run.
#[derive(Clone, Debug)]
pub struct History {
    /// What it is held to.
    pub terms: Terms,
    /// By number.
    pub chats: Vec<Chat>,
    /// By when they began.
    pub faults: Vec<Fault>,
    /// In the order in which they were made.
    pub sightings: Vec<Sighting>,
}

impl History {
    /// Joins the records of several files, such as the clients' and a list of faults.
    pub fn read(paths: &[impl AsRef<Path>]) -> Result<Self> {
        let (mut terms, mut faults, mut sightings) = (None, Vec::new(), Vec::new());
        let mut chats = BTreeMap::<u64, Chat>::new();
        for path in paths {
            for record in records(path.as_ref())? {
                match record {
                    Record::Terms(read) => terms = Some(read),
                    Record::Fault(fault) => faults.push(fault),
                    Record::Sighting(sighting) => sightings.push(sighting),
                    Record::Chat(chat) => match chats.get_mut(&chat.number) {
                        Some(earlier) => earlier.attempts.extend(chat.attempts),
                        None => drop(chats.insert(chat.number, chat)),
                    },
                }
            }
        }
        faults.sort_by_key(|fault: &Fault| fault.from);
        let terms = terms.context("no file begins with the terms of a run")?;
        Ok(Self { terms, chats: chats.into_values().collect(), faults, sightings })
    }
}

fn records(path: &Path) -> Result<Vec<Record>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let records = BufReader::new(file).lines().zip(1..).map(|(line, number)| {
        serde_json::from_str(&line?).with_context(|| format!("{}:{number}", path.display()))
    });
    records.collect()
}

/// Writes records as they happen, so that a run which is cut short still leaves its history.
pub struct Recorder(Mutex<File>);

impl Recorder {
    /// Begins a history.
    pub fn create(path: &Path, terms: Terms) -> Result<Self> {
        let file =
            File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let recorder = Self(Mutex::new(file));
        recorder.write(&Record::Terms(terms))?;
        Ok(recorder)
    }

    /// Adds a line.
    pub fn write(&self, record: &Record) -> Result<()> {
        let mut line = serde_json::to_vec(record)?;
        line.push(b'\n');
        let mut file = self.0.lock().expect("nothing panics while holding this");
        file.write_all(&line).context("cannot write the history")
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

    /// Every event of every attempt.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.own_attempts().flat_map(|attempt| &attempt.events)
    }

    /// When a client first had the whole reply.
    pub fn finished(&self) -> Option<Millis> {
        let done = self.own_attempts().filter(|attempt| attempt.ending == Ending::Done);
        done.map(|attempt| attempt.ended).min()
    }

    /// When it was first sent.
    pub fn sent(&self) -> Millis {
        self.attempts.first().map_or(0, |attempt| attempt.sent)
    }

    /// Whether `draftmesh generate` knows its reply.
    pub fn is_seeded(&self) -> bool {
        self.body["seed"].is_number()
    }
}

impl Attempt {
    /// Its HTTP status, if it got one.
    pub fn status(&self) -> Option<u16> {
        self.answer.map(|answer| answer.status)
    }

    /// How many tokens its client has at its end.
    pub fn reached(&self) -> u64 {
        self.events.last().map(|event| event.id).or(self.after).unwrap_or(0)
    }
}
