//! Makes sure that each recipient of a revocation is the server that it should be.
//!
//! A thief has every anchor's certificate, and may be able to answer at another server's address. So
//! the new certificates travel only on links whose TLS ends at a server's own key.

use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use link::{Links, Tcp};
use protocol::Address;
use protocol::maintenance::Request;
use secrets::{Folder, Role, ServerFingerprint};

use crate::maintenance::{Session, links, retrying};

pub(super) const ADVICE: &str = "run `draftmesh secrets fingerprint` on each server that you know to \
                                 be yours, and name each in --recipients as HOST:PORT=FINGERPRINT";

/// What to do about a recipient with which no session could be opened.
pub(super) const NO_SESSION: &str = "nothing was changed; start that anchor, run `draftmesh anchors \
                                     remove`, or leave it out of --recipients";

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
    pub(super) fn pinned_in(secrets: &Path, address: Address) -> Result<Self> {
        let pinned = Folder::at(secrets).pins()?.servers.remove(&address);
        let fingerprint = pinned.with_context(|| {
            format!(
                "nothing was changed, because this folder does not know which server is at \
                 {address}. One that was not invited from here may be a thief's; {ADVICE}"
            )
        })?;
        Ok(Self { address, fingerprint })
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
        let mut usual = Session::open(&links(secrets)?, address).await?;
        let shown = usual.found.server_certificate.take();
        let certificate = shown.filter(|it| ServerFingerprint::of(it) == *fingerprint);
        let identity = Folder::at(secrets).identity(Role::Anchor)?;
        let pinned = identity.pinned(&certificate.with_context(doubt)?)?;
        let links = Links::new(Arc::new(Tcp), pinned);
        let mut session = Session::open(&links, address).await.with_context(doubt)?;
        // A server's own key outlasts a revocation, in old images of its disk too. So the holder must
        // also be the one that has just shown a certificate which is still good.
        let challenge = Request::Challenge(rand::random());
        let answers = [usual.ask(&challenge).await?, session.ask(&challenge).await?];
        let [expected, given] = answers.map(|found| found?.response);
        ensure!(given == expected, doubt());
        Ok(session)
    }
}

/// Fails if the recipients are all one server. The folder may then be from before the cluster grew,
/// and know of no server but the stolen one. Nothing on this machine can rule that out, since an
/// image of a pilot, once it is booted, has all that the pilot had.
pub(super) fn ensure_not_lone(recipients: &[Recipient]) -> Result<()> {
    let Some(Recipient { address, fingerprint }) = recipients.first() else { return Ok(()) };
    // A thief can list one server under several numbers.
    ensure!(
        recipients.iter().any(|it| it.fingerprint != *fingerprint),
        "nothing was changed, because the only anchor is the one at {address}. If this folder is a \
         copy, or was restored from an image, the cluster may have grown since; {ADVICE}"
    );
    Ok(())
}

/// Fails if this folder or any recipient has met two servers at a recipient's address. The one that
/// was pinned may then be a disk that was lost. Each is asked on a link that no thief can answer,
/// and those sessions are returned.
pub(super) async fn open_unchanged(
    secrets: &Path,
    recipients: &[Recipient],
) -> Result<Vec<Session>> {
    let sessions =
        join_all(recipients.iter().map(|it| retrying(async || it.open(secrets).await))).await;
    let mut changed = Folder::at(secrets).pins()?.changed;
    changed.extend(sessions.iter().flatten().flat_map(|it| it.found.changed_servers.clone()));
    for Recipient { address, .. } in recipients {
        ensure!(
            !changed.contains(address),
            "nothing was changed, because more than one server has been at {address} since the last \
             revocation, or its data folder was emptied; {ADVICE}"
        );
    }
    Result::from_iter(sessions).context(NO_SESSION)
}

#[cfg(test)]
mod tests {
    use secrets::ServerKey;

    use super::*;

    #[test]
    fn a_server_that_is_listed_twice_is_still_a_lone_one() {
        let [stolen, other] = ["mesh0:7400", "mesh1:7400"].map(|address| Recipient {
            address: address.into(),
            fingerprint: ServerKey::generate().unwrap().1,
        });
        assert!(ensure_not_lone(&[stolen.clone(), stolen.clone()]).is_err());
        assert!(ensure_not_lone(&[stolen, other]).is_ok());
    }
}
