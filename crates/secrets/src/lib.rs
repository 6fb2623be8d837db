//! A cluster's certificates, API keys and join tokens.
//!
//! A [`Folder`] holds the certificates, and an [`Export`] of the ledger's keys and page settings. It
//! has only the digests of keys and tokens. A running node looks them up in a [`Keyring`], which
//! follows the ledger. Commands change them through [`remote`].

mod certificates;
mod durable;
mod folder;
mod host;
mod keyring;
pub mod remote;
mod revocation;
mod secret;
mod server_key;
mod x509;

use std::path::PathBuf;

pub use certificates::{Authority, Certificates, Role, is_later};
pub use durable::{create_folder, write_private, write_public};
pub use folder::{Contents, Folder, Pins, Restored, SavedUsage};
pub use host::{check_host, hosts_in};
pub use keyring::{Keyring, KnownKeys};
pub use protocol::export::Export;
pub use protocol::keys::{Grant, Grants, KeyLimits, Kind};
pub use revocation::Revocation;
pub use secret::{authority_in, looks_like_key, new_secret, oldest_valid_in, with_oldest_valid};
pub use server_key::{ServerFingerprint, ServerKey, Servers, load_server_key};

/// Why a secrets folder cannot be made, read or changed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// A file is missing or out of reach.
    #[error("cannot read {0}: {1}; `draftmesh secrets init DIR` makes a secrets folder")]
    Read(PathBuf, std::io::Error),
    /// A file cannot be written.
    #[error("cannot write {0}: {1}")]
    Write(PathBuf, std::io::Error),
    /// A file does not hold what it should.
    #[error("cannot use {0}: {1}; copy it again from where the secrets were made")]
    Damaged(PathBuf, String),
    /// The folder already has secrets. Replacing them would lock out everyone who holds the old
    /// ones.
    #[error("{0} already holds a cluster's secrets; choose another folder")]
    Exists(PathBuf),
    /// A host is neither a DNS name nor an IP address.
    #[error(
        "{0:?} is not a DNS name or an IP address; write it in ASCII, with no scheme, port or final \
         dot, and end no list with a comma"
    )]
    BadHost(String),
    /// A certificate cannot be made.
    #[error("cannot make a certificate: {0}; give --host only DNS names and IP addresses")]
    Certificate(#[from] rcgen::Error),
    /// The authority's key is not at this path. It may be on another machine, or the cluster may
    /// have been made by release 0.1, which kept none.
    #[error(
        "cannot read the authority's key at {0}: {1}; run this where the secrets were made, or \
         give --authority-key"
    )]
    NoAuthority(PathBuf, std::io::Error),
    /// A server's own key cannot be read.
    #[error("cannot read {0}: {1}; an anchor makes it in its --data folder when it starts")]
    NoServerKey(PathBuf, std::io::Error),
    /// The new certificates belong to another cluster, or are older than the present ones.
    #[error("these certificates cannot be installed: {0}")]
    Refused(String),
    /// A new key or token may not have this name.
    #[error("{0}")]
    BadName(&'static str),
    /// A change of keys was not made.
    #[error(transparent)]
    Key(#[from] protocol::keys::KeyRefusal),
    /// A ledger has imported the folder's keys, so only it may change them.
    #[error("a cluster has been founded from {0}, so only its ledger can change the keys")]
    Founded(PathBuf),
}
