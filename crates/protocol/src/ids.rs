//! The ids of anchors, streams, callers and jobs, and other small typed numbers.

use std::fmt;
use std::ops::Add;

use serde::{Deserialize, Serialize};

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, $format, self.0)
            }
        }
    };
}

id! {
    /// An anchor, as the operator numbered it.
    AnchorId(u32), "anchor-{}"
}

id! {
    /// A cluster's id, chosen at random when it is founded.
    ClusterId(u64), "{:016x}"
}

id! {
    /// A cell of a service, as its directory numbered it.
    CellId(u16), "cell-{}"
}

id! {
    /// One reply. Never shown to a peer.
    StreamId(u128), "{:032x}"
}

id! {
    /// Whoever holds one API key, or one patron's session. Never shown to a peer.
    CallerId(u64), "{:016x}"
}

id! {
    /// One join token, which is usually one branch's terminals. The same on every anchor.
    JoinTokenId(u64), "{:016x}"
}

id! {
    /// The unit between which the service is shared fairly: one API key, or the patrons at one
    /// address.
    AccountId(u64), "{:016x}"
}

id! {
    /// A digest of a caller and a conversation's opening, the same for all its turns.
    ChatId(u64), "{:016x}"
}

id! {
    /// Goes up each time a stream gets a new owner. Only the owner in the latest epoch may append
    /// tokens.
    Epoch(u32), "{}"
}

id! {
    /// One peer's work on one text. It means nothing beyond that peer's connection.
    JobId(u64), "{}"
}

id! {
    /// A place in a sequence of tokens: the number of tokens before it.
    Position(u32), "{}"
}

impl StreamId {
    /// The most choices that a completion may have. Each is a stream of its own.
    pub const MAX_CHOICES: u8 = 16;
    /// The ids of a completion's choices differ only in the bits from here up.
    const CHOICE_SHIFT: u32 = u128::BITS - Self::MAX_CHOICES.ilog2();

    /// The stream of choice `index`, in the completion whose first choice is this stream.
    pub fn choice(self, index: u8) -> Self {
        Self(self.0 ^ (u128::from(index) << Self::CHOICE_SHIFT))
    }

    /// Every id that a choice of this stream's completion could have, this one included.
    pub fn choices(self) -> impl Iterator<Item = Self> {
        (0..Self::MAX_CHOICES).map(move |index| self.choice(index))
    }

    /// An id that is the same for all the choices of one completion.
    pub fn completion(self) -> Self {
        Self(self.0 & ((1 << Self::CHOICE_SHIFT) - 1))
    }

    /// The id under which another cell keeps this completion's tombstone once its own cell has been removed.
    /// It differs from the completion's, so that only one cell ever has a record of a stream. Handing the
    /// tombstone over a second time does not change it again.
    pub fn handed_over(self) -> Self {
        Self(self.completion().0 | u128::from(u32::MAX) << (Self::CHOICE_SHIFT - u32::BITS))
    }
}

impl CallerId {
    const PATRON: u64 = 1 << 63;

    /// The holder of the API key that has this digest.
    pub fn of_key(digest: u64) -> Self {
        Self(digest & !Self::PATRON)
    }

    /// The patron whose session has this digest. No patron has the id of a key.
    pub fn of_patron(digest: u64) -> Self {
        Self(digest | Self::PATRON)
    }

    /// The caller whose share of the service this caller uses. An API key has its own. Anyone can
    /// make up any number of patron sessions, so all patrons have one share between them.
    pub fn account(self) -> Self {
        if self.0 & Self::PATRON == 0 { self } else { Self(Self::PATRON) }
    }
}

impl AccountId {
    /// All the patrons whose addresses are not known.
    pub const PATRONS: Self = Self(CallerId::PATRON);

    /// The patrons at the address that has this digest.
    pub fn of_address(digest: u64) -> Self {
        Self(digest | Self::PATRONS.0 | 1)
    }

    /// Whether this account belongs to patrons and not to an API key.
    pub fn is_patrons(self) -> bool {
        self.0 & Self::PATRONS.0 != 0
    }

    /// The account itself if it is an API key's, and [`PATRONS`](Self::PATRONS) for any patron's.
    pub fn group(self) -> Self {
        if self.is_patrons() { Self::PATRONS } else { self }
    }

    /// For the patrons at one address, an account that they share with one in 256 of all addresses,
    /// so that the address cannot be worked out from it. Any other account is unchanged.
    pub fn blurred(self) -> Self {
        const KEPT_BITS: u64 = 0xff << 1;
        if self.is_address() { Self::of_address(self.0 & KEPT_BITS) } else { self }
    }

    /// Whether this is the account of the patrons at one known address.
    pub fn is_address(self) -> bool {
        self.is_patrons() && self != Self::PATRONS
    }
}

impl From<CallerId> for AccountId {
    fn from(caller: CallerId) -> Self {
        Self(caller.account().0)
    }
}

impl Position {
    /// The place just after `tokens`.
    pub fn after<T>(tokens: &[T]) -> Self {
        Self::default() + tokens.len()
    }

    /// This place as an index into the sequence.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Add<usize> for Position {
    type Output = Self;

    fn add(self, tokens: usize) -> Self {
        Self(u32::try_from(self.index() + tokens).expect("no text has four billion tokens"))
    }
}

/// Where a node listens, as `host:port`.
pub type Address = String;
