//! The names of the scenarios. `definitions` says what each one runs.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// A named load, fleet and cost, or a series of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// 400 clients and 600 peers: the headline.
    Peak,
    /// 400 clients and 2,400 peers.
    FullPool,
    /// 12 clients and 600 peers.
    Quiet,
    /// 400 clients in four-turn chats, and 2,400 peers.
    Chat,
    /// No peer is worth using: at peak and when quiet, under all three costs.
    AllBad,
    /// As peak, but an anchor is killed, and restarted 20 s later.
    Failover,
    /// The highest rate of bursty arrivals at which 99% of requests meet the SLO.
    Goodput,
    /// Bursty arrivals at 5 and at 14 a second, with a production service's lengths.
    Trace,
    /// As peak, with a production service's lengths.
    TracePeak,
    /// As peak, but each key has a system prompt of over 1,000 tokens.
    Shared,
    /// As peak, with 2% and with 10% of the requests hidden from peers.
    Private,
    /// As quiet, with few good peers, after one anchor was paused and another was restarted.
    Sparse,
    /// Four-turn chats that begin in bursts, and 2,400 peers. An anchor is down for the middle third.
    Rush,
    /// As peak, but one anchor's passes come to cost five times as much.
    SlowAnchor,
    /// One client with short replies, and one peer.
    Pilot,
    /// As peak, with 600 good peers that are 75 ms away.
    FarPeers,
    /// As peak, with 2,400 peers that are a quarter as fast as a recent desktop.
    SlowPeers,
    /// 400 clients and 1,200 peers for each three anchors. One key and one site send most of the requests.
    Cells,
    /// From 1 to 600 clients.
    LoadSweep,
    /// From 150 to 2,400 peers.
    PoolSweep,
    /// 600 honest peers, as their agreement, round trip and speed vary.
    PeerSweep,
}

impl fmt::Display for Scenario {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

impl Scenario {
    pub(super) fn kills_an_anchor(self) -> bool {
        matches!(self, Self::Failover | Self::Sparse | Self::Rush | Self::SlowAnchor)
    }
}
