//! What may happen to all of a rehearsal's peers at once.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, Error, Result};
use clap::ValueEnum;

/// Something that happens to the whole fleet. It is written as `pause@40s+5s`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Disruption {
    /// What happens.
    pub kind: DisruptionKind,
    /// How long after the rehearsal's start.
    pub at: Duration,
    /// The time that its kind describes.
    pub length: Duration,
}

/// The kinds of [`Disruption`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum DisruptionKind {
    /// The fleet's peers arrive as strangers, spread evenly over the length. If this is the first
    /// disruption, there are no peers before it.
    Opening,
    /// Every peer is switched off with no goodbye, and its anchor hangs up after the length.
    Closing,
    /// The peers stand still for the length, and keep their connections.
    Pause,
    /// The network is down for the length, and every peer then connects again.
    Outage,
    /// From now on the peers get each message this much later.
    Lateness,
}

impl FromStr for Disruption {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let form = "write it as KIND@TIME+LENGTH, such as pause@40s+5s";
        let (kind, times) = text.split_once('@').context(form)?;
        let (at, length) = times.split_once('+').context(form)?;
        let kinds = "KIND is opening, closing, pause, outage or lateness";
        Ok(Self {
            kind: ValueEnum::from_str(kind, false).ok().context(kinds)?,
            at: humantime::parse_duration(at)?,
            length: humantime::parse_duration(length)?,
        })
    }
}
