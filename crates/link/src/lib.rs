//! Authenticated, framed connections between anchors and gateways.
//!
//! [`Links`] dials and listens on a [`Network`], which is the real one or a simulated one. Both
//! ends of a [`Link`] have proved their [`Identity`] by mutual TLS, and each learns within about a
//! second that the other has gone. Their timeouts, and those of the crates above, follow the node's
//! recent [`Delays`].

mod accepted;
mod delays;
mod frames;
mod handshake;
mod links;
mod long_messages;
mod names;
mod network;
mod pending_connections;
mod purpose;
mod rate_limiter;
mod revocation;
mod round_trips;
#[cfg(feature = "simulation")]
mod simulation;
#[cfg(target_os = "linux")]
mod slow_readers;
mod tls;

pub use delays::Delays;
pub use frames::{Link, MAX_MESSAGE_BYTES, Receiver, Sender};
pub use handshake::VERSIONS;
pub use links::{Incoming, Links};
pub use long_messages::{LongMessages, without_stalling};
pub use network::{Io, Listener, Network, Tcp};
pub use pending_connections::{PendingConnection, PendingConnections, origin};
pub use purpose::Purpose;
pub use rate_limiter::RateLimiter;
pub use revocation::Generation;
pub use round_trips::RoundTrips;
#[cfg(feature = "simulation")]
pub use simulation::Simulated;
pub use tls::{
    ANCHOR_NAME, Acceptor, BadCertificate, Connector, Identity, SERVER_NAME, ToAnchors,
    certificate_in, cluster_part, earliest_date, with_cluster_part,
};

/// Why a link could not be made, or is of no more use.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The network failed.
    #[error(transparent)]
    Io(std::io::Error),
    /// The other end hung up.
    #[error("the link is closed")]
    Closed,
    /// The other end is paused, dead or cut off.
    #[error("the other end has gone silent")]
    Silent,
    /// The other end is some other program.
    #[error("the other end is not a draftmesh anchor or gateway; check the address")]
    Stranger,
    /// The other end is of a release that this one cannot talk to. This is its newest version.
    #[error(
        "the other end speaks link version {0}, and this release speaks only versions {oldest} to \
         {newest}. Release 0.3 has version 15, and cannot run beside this one: stop every server, \
         and start them all with this release, as docs/upgrading.md says",
        oldest = VERSIONS.start(),
        newest = VERSIONS.end()
    )]
    Version(u8),
    /// One end has refused the other's certificate.
    #[error("the two ends are not of one cluster; copy the same --secrets folder to every node")]
    Untrusted,
    /// A message is longer than its link allows.
    #[error("a message of {0} bytes is too long")]
    TooLong(usize),
    /// The other end sent something that is not the expected kind of message.
    #[error(transparent)]
    Malformed(#[from] protocol::Malformed),
}

impl Error {
    /// Whether the error means that the other machine is up but its process is gone, as when a
    /// connection is refused or reset.
    pub fn is_hang_up(&self) -> bool {
        use std::io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset};
        match self {
            Self::Io(error) => {
                matches!(error.kind(), ConnectionRefused | ConnectionReset | BrokenPipe)
            }
            error => matches!(error, Self::Closed),
        }
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        match error.kind() {
            // A process that dies does not end its TLS politely.
            std::io::ErrorKind::UnexpectedEof => Self::Closed,
            _ if tls::is_distrust(&error) => Self::Untrusted,
            _ => Self::Io(error),
        }
    }
}
