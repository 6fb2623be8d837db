//! What the anchors of different cells know of one another's peers.
//!
//! Addresses seldom change, so they are committed with the layout. The figures change all the time, so
//! they are only passed around, in a [`Census`].

use std::collections::BTreeMap;

use model::Fingerprint;
use serde::{Deserialize, Serialize};

use crate::{Address, AnchorId, CellId, Site};

/// Which peers a cell takes, and where.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerPorts {
    /// The fingerprint of its model's tokenizer.
    pub vocabulary: Option<Fingerprint>,
    /// One for each anchor that has joined it, alive or not.
    pub ports: BTreeMap<AnchorId, PeerPort>,
}

/// Where one anchor takes peers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerPort {
    /// What peers dial.
    pub address: Address,
    /// The anchor's site.
    pub site: Site,
}

/// The cells of which some anchor has lately told the directory that it takes peers.
pub type Census = BTreeMap<CellId, CellCensus>;

/// One cell's part of a [`Census`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CellCensus {
    /// How many streams it has lately had running, on average.
    pub streams: f32,
    /// Its anchors that take peers.
    pub anchors: BTreeMap<AnchorId, PeerFigures>,
}

/// What one anchor says of its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PeerFigures {
    /// How many streams it is running.
    pub streams: u32,
    /// How many peers are joined, useful or not.
    pub connected: u32,
    /// Whether that is as many as it may have.
    pub is_full: bool,
    /// How many have passed their trials. Drafting power would not do, since it depends on how far each
    /// anchor trusts newcomers, and a peer that changes cells becomes one.
    pub proven: u32,
    /// How many have passed their probes, but not yet their trials.
    pub promising: u32,
    /// How many peers are fetching a draft model from it, or waiting to.
    pub downloads: u32,
}
