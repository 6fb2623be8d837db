//! Makes sure that each recipient of a revocation is the server that it should be.
//!
//! A thief has every anchor's certificate, and may be able to answer at another server's address. So
//! the new certificates travel only on links whose TLS ends at a server's own key.

use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use link::{Links, Tcp};
use protocol::Address;
use secrets::{Folder, Role, ServerFingerprint};
use tokio::time::{Instant, sleep};

use crate::maintenance::{Session, links};

/// How long an anchor may need to pin a server that has just joined.
const TIME_TO_PIN: Duration = Duration::from_secs(3);
const ADVICE: &str = "run `draftmesh secrets fingerprint` on each server, and name each in \
                      --recipients as HOST:PORT=FINGERPRINT";

/// A server, and where to reach it.
#[derive(Clone)]
pub(super) struct Recipient {
    pub address: Address,
    pub fingerprint: ServerFingerprint,
}

impl FromStr for Recipient {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (address, fingerprint) = text.split_once('=').ok_or(ADVICE)?;
        Ok(Self { address: address.into(), fingerprint: fingerprint.parse()? })
    }
}

impl Recipient {
    /// The server that the folder `secrets` has pinned at `address`.
    pub(super) async fn pinned_in(secrets: &Path, address: Address) -> Result<Self> {
        let deadline = Instant::now() + TIME_TO_PIN;
        loop {
            if let Some(fingerprint) = Folder::at(secrets).pins()?.servers.remove(&address) {
                return Ok(Self { address, fingerprint });
            }
            ensure!(
                Instant::now() < deadline,
                "nothing was changed, because this folder does not know which server is at \
                 {address}; {ADVICE}"
            );
            sleep(Duration::from_millis(50)).await;
        }
    }

    /// Opens a session that no other server can answer or read.
    pub(super) async fn open(&self, secrets: &Path) -> Result<Session> {
        let Self { address, fingerprint } = self;
        let doubt = || {
            format!(
                "the anchor at {address} has not proved that it is the server {fingerprint}. A \
                 thief may be answering in its place. If its data folder was emptied, {ADVICE}"
            )
        };
        let shown = Session::open(&links(secrets)?, address).await?.found.server_certificate;
        let certificate = shown.filter(|it| ServerFingerprint::of(it) == *fingerprint);
        let identity = Folder::at(secrets).identity(Role::Anchor)?;
        let pinned = identity.pinned(&certificate.with_context(doubt)?)?;
        Session::open(&Links::new(Arc::new(Tcp), pinned), address).await.with_context(doubt)
    }
}
