//! How a terminal gets a draft model in pieces, so that the file crosses its branch's link only once.
//!
//! ```text
//! peer:   the question of `download`, followed by a Request
//! anchor: REPLY_TAG and a Reply; or the answer of `download`, if it has none of those files
//! then:   ToTerminal and FromTerminal messages, until either side hangs up
//! ```
//!
//! Each side sends something at least every [`HEARTBEAT`].

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Address;
use crate::download::ModelFile;

/// The first byte of a [`Reply`]'s message. The answer of [`crate::download`] begins with 0 or 1.
pub const REPLY_TAG: u8 = 2;
/// The size of every piece of a file but its last.
pub const PIECE_BYTES: u64 = 2 << 20;
/// The longest that either side is silent.
pub const HEARTBEAT: Duration = Duration::from_secs(2);
/// How long a terminal honours a [`Grant`].
pub const GRANT_LIFE: Duration = Duration::from_secs(5);
/// The most neighbours that a terminal may report as having failed it.
pub const MAX_SHUNNED: usize = 32;

/// A BLAKE3 digest.
pub type Digest = [u8; 32];
/// A random secret, which lets its holder fetch sealed pieces of one file from one terminal. Only an
/// anchor hands it out.
pub type Grant = [u8; 16];

impl ModelFile {
    /// How many pieces it has.
    pub fn pieces(&self) -> u32 {
        self.bytes.div_ceil(PIECE_BYTES) as u32
    }

    /// The length of one of its pieces.
    pub fn piece_bytes(&self, index: u32) -> usize {
        self.bytes.saturating_sub(u64::from(index) * PIECE_BYTES).min(PIECE_BYTES) as usize
    }
}

/// Asks the anchor to choose one of some files, and to say how the terminal is to get it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The files that the terminal has room for.
    pub files: Vec<Digest>,
    /// Those of them that are in its branch's shared folder.
    pub in_folder: Vec<Digest>,
    /// Why it asks.
    pub purpose: Purpose,
    /// Whether it takes pieces from a shared folder or from neighbours, and gives them likewise.
    pub shares: bool,
    /// The anchor that it was last referred to.
    pub home: Option<Address>,
    /// This is false once it has been referred, so that it is not sent back and forth.
    pub may_be_referred: bool,
}

/// Why a terminal asks for a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Purpose {
    /// It has no drafter, and would take one if the anchors need more peers.
    First,
    /// It must have the file whatever the anchors need.
    Regardless,
    /// It has a drafter, and would take another if the anchors would use that.
    Further,
    /// It has the file, and offers to serve it to its neighbours.
    Serve,
}

/// What an anchor answers to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    /// This other anchor directs the downloads of the terminal's branch.
    Referred(Address),
    /// The terminal should ask again in about a minute.
    Unneeded,
    /// The file that the anchor has chosen.
    Chosen {
        /// Which it is.
        file: ModelFile,
        /// The digest of each piece. These are secret, since they open the sealed pieces. A terminal that
        /// offers to serve is not sent them.
        digests: Vec<Digest>,
    },
}

/// What an anchor sends after [`Reply::Chosen`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToTerminal {
    /// This replaces the last order.
    Order(Order),
    /// Part of the file.
    Chunk {
        /// Where in the file it begins.
        offset: u64,
        /// Its contents.
        bytes: Bytes,
    },
}

/// What a terminal is to do about pieces that are not in its shared folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Nothing for now.
    #[default]
    Wait,
    /// Copy them from the first of these neighbours that has the next piece.
    Copy(Vec<Offer>),
    /// Ask this anchor for them, with [`FromTerminal::Send`]. Each turn has a new number.
    Download(u64),
    /// Hang up, and ask again in about a minute.
    Leave,
}

/// A terminal's offer to serve its neighbours.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// Where it listens.
    pub address: SocketAddr,
    /// What they must show.
    pub grant: Grant,
    /// How many pieces that is good for, counted from the file's start.
    pub pieces: u32,
}

/// What a terminal sends after [`Reply::Chosen`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromTerminal {
    /// How far it has come.
    Progress(Progress),
    /// Asks for the file from this offset on, for as long as the turn lasts.
    Send(u64),
}

/// How far a terminal has come. An anchor believes this only as far as it can cost time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many pieces it has, counted from the file's start.
    pub pieces: u32,
    /// A new offer, if it serves its neighbours.
    pub offer: Option<Offer>,
    /// Whether it would obey [`Order::Copy`].
    pub takes_from_neighbours: bool,
    /// The neighbours that have failed it.
    pub shunned: Vec<SocketAddr>,
}
