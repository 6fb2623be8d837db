//! The list of terminals, as the dashboard and `draftmesh terminals` get it.

use std::collections::BTreeMap;

use jiff::Timestamp;
use protocol::report::PeerStats;
use protocol::{AnchorId, CellId};
use serde::{Deserialize, Serialize};

use crate::spreadsheet::{csv, text};

/// Which terminals are asked for. A terminal must match every field that is given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Filter {
    /// A part of its name, in upper or lower case. To be forgotten, it must have exactly this name.
    pub name: Option<String>,
    /// The name of its join token.
    pub branch: Option<String>,
    /// Its state.
    pub state: Option<State>,
    /// It is missing, and was last seen before this time, in seconds since 1970.
    pub unseen_since: Option<u64>,
    /// List only the first this many.
    pub limit: Option<usize>,
}

/// The answer to a [`Filter`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct List {
    /// False if a ledger could not be read, so that some missing terminals may not be listed.
    pub is_complete: bool,
    /// What else the operator should know before relying on the list.
    pub warnings: Vec<String>,
    /// Every branch that has a terminal, whatever the filter.
    pub branches: Vec<String>,
    /// How many terminals in each state match the rest of the filter.
    pub counts: BTreeMap<State, usize>,
    /// How many match the whole filter, whatever its limit.
    pub matching: usize,
    /// Those terminals, by branch and name.
    pub terminals: Vec<Terminal>,
}

/// One terminal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Terminal {
    /// The name that it gave, without characters that could control a console or reverse the
    /// direction of text.
    pub name: String,
    /// The name of its join token.
    pub branch: String,
    /// Its state.
    pub state: State,
    /// Why it is in that state, in words.
    pub reason: String,
    /// When it was last heard from, in seconds since 1970.
    pub last_seen: u64,
    /// The release that it says it runs, or else its version of the protocol.
    pub version: String,
    /// The draft model that it used most, when it last had one.
    pub drafter: Option<String>,
    /// How many of its draft tokens have been accepted.
    pub tokens_supplied: u64,
    /// The cell that it is in touch with, in a service of several.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cell: Option<CellId>,
    /// The anchor that it is in touch with.
    pub anchor: Option<AnchorId>,
    /// What that anchor has measured, if it has joined.
    pub measured: Option<PeerStats>,
}

/// Whether a terminal is being used. The first four are the states of a peer that has joined.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It has a job.
    Drafting,
    /// It has passed its probe, and has no job.
    Idle,
    /// It is new, and has not passed its probe yet.
    Probing,
    /// It gets no job until it passes another probe.
    Quarantined,
    /// It will join by itself, once it has a draft model and a connection.
    Starting,
    /// It is leaving the machine to its users.
    Paused,
    /// It is running, but cannot join until something is put right.
    Blocked,
    /// No anchor hears from it.
    Missing,
}

impl State {
    /// Its name, as in the JSON.
    pub fn word(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

impl Terminal {
    /// When it was last heard from.
    pub fn last_seen(&self) -> Timestamp {
        Timestamp::from_second(self.last_seen as i64).unwrap_or(Timestamp::MAX)
    }
}

impl List {
    /// The terminals, for a spreadsheet.
    pub fn to_csv(&self) -> String {
        let headings = "name,branch,state,reason,last_seen_utc,version,drafter,tokens_supplied";
        let row = |it: &Terminal| {
            let [name, branch, version] = [&it.name, &it.branch, &it.version].map(|it| text(it));
            let (state, reason) = (it.state.word(), it.reason.clone());
            let last_seen = it.last_seen().strftime("%F %T").to_string();
            let drafter = text(it.drafter.as_deref().unwrap_or_default());
            let tokens = it.tokens_supplied.to_string();
            vec![name, branch, state, reason, last_seen, version, drafter, tokens]
        };
        let headings = headings.split(',').map(Into::into).collect();
        csv([headings].into_iter().chain(self.terminals.iter().map(row)))
    }
}
