//! Keeps what a peer has learned of revoked certificates, so that a restart does not undo it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use async_trait::async_trait;
use link::{Io, Listener, Network, ToAnchors};
use protocol::Address;

use crate::small_files;

/// TLS to the anchors that `join_token` vouches for, or `None` if the token is damaged.
pub(crate) fn anchors_of(join_token: &str, network: Arc<dyn Network>) -> Option<ToAnchors> {
    let anchors = ToAnchors::new(network, secrets::authority_in(join_token)?).ok()?;
    anchors.revoke_before(secrets::oldest_valid_in(join_token));
    Some(anchors)
}

/// A network that refuses every certificate which this terminal has ever known to be revoked.
pub(crate) struct KeptRevocations {
    anchors: ToAnchors,
    /// Holds the oldest valid generation. It exists only once something has been revoked.
    file: PathBuf,
    has_warned: AtomicBool,
}

impl KeptRevocations {
    /// Each `authority` has a file of its own in `cache`, since each numbers its own generations.
    pub(crate) fn new(anchors: ToAnchors, authority: &[u8], cache: &Path) -> Self {
        let file = cache.join(format!("revoked-{}", &blake3::hash(authority).to_hex()[..16]));
        Self { anchors, file, has_warned: AtomicBool::new(false) }
    }

    fn store(&self, oldest_valid: u32) -> io::Result<()> {
        fs::create_dir_all(self.file.with_file_name(""))?;
        small_files::replace(&self.file, &oldest_valid.to_string())
    }

    fn stored(&self) -> u32 {
        fs::read_to_string(&self.file).ok().and_then(|text| text.trim().parse().ok()).unwrap_or(0)
    }
}

#[async_trait]
impl Network for KeptRevocations {
    async fn listen(&self, address: &Address) -> io::Result<Box<dyn Listener>> {
        self.anchors.listen(address).await
    }

    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        // The file is read each time, since another peer may share the cache.
        self.anchors.revoke_before(self.stored());
        let io = self.anchors.connect(address).await?;
        let oldest_valid = self.anchors.oldest_valid();
        if oldest_valid > self.stored()
            && let Err(error) = self.store(oldest_valid)
            && !self.has_warned.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(%error, "cannot record a revocation in {}", self.file.display());
        }
        Ok(io)
    }
}

#[cfg(test)]
mod tests {
    use link::{Generation, Tcp};
    use secrets::{Folder, Kind, Role};

    use super::*;

    async fn anchor(secrets: &Folder) -> Address {
        let mut listener = Tcp.listen(&"127.0.0.1:0".into()).await.unwrap();
        let (address, tls) =
            (listener.address(), secrets.identity(Role::Anchor).unwrap().acceptor());
        tokio::spawn(async move {
            while let Ok(io) = listener.accept().await {
                tls.accept(io).await.ok();
            }
        });
        address.unwrap()
    }

    #[tokio::test]
    async fn a_wiped_terminal_refuses_the_certificates_that_were_revoked_before_its_token_was_made()
    {
        let root = tempfile::tempdir().unwrap();
        let secrets = Folder::at(root.path());
        let (authority, thief) = (secrets.create(&[]).unwrap(), anchor(&secrets).await);
        let revoking = Generation { number: 1, oldest_valid: 1 };
        secrets.install(&authority.issue(revoking).unwrap()).unwrap();
        let token = secrets.new_secret(Kind::JoinToken).unwrap();
        let reaches = async |address| {
            anchors_of(&token, Arc::new(Tcp)).unwrap().connect(&address).await.is_ok()
        };
        assert!(!reaches(thief).await);
        assert!(reaches(anchor(&secrets).await).await);
    }

    /// Bug 1330. The thief has one server of three, and the terminal reaches no other.
    #[tokio::test]
    #[should_panic(expected = "the terminal trusts one stolen server")]
    async fn a_wiped_terminal_whose_token_is_older_than_a_revocation_refuses_one_stolen_server() {
        let root = tempfile::tempdir().unwrap();
        let secrets = Folder::at(root.path());
        let (authority, thief) = (secrets.create(&[]).unwrap(), anchor(&secrets).await);
        let servers = [thief.clone(), "127.0.0.2:0".into(), "127.0.0.3:0".into()];
        secrets.set_anchors(&servers).unwrap();
        let token = secrets.new_secret(Kind::JoinToken).unwrap();
        let revoking = Generation { number: 1, oldest_valid: 1 };
        secrets.install(&authority.issue(revoking).unwrap()).unwrap();
        let reached = anchors_of(&token, Arc::new(Tcp)).unwrap().connect(&thief).await;
        assert!(reached.is_err(), "the terminal trusts one stolen server");
    }

    #[tokio::test]
    async fn a_revocation_outlives_the_peer_and_binds_only_its_own_cluster() {
        let root = tempfile::tempdir().unwrap();
        let [ours, other] = ["ours", "other"].map(|name| Folder::at(root.path().join(name)));
        let (authority, _) = (ours.create(&[]).unwrap(), other.create(&[]).unwrap());
        let new_process_reaches = async |secrets: &Folder, address: &Address| {
            let der = secrets::authority_in(&secrets.new_secret(Kind::JoinToken).unwrap()).unwrap();
            let anchors = ToAnchors::new(Arc::new(Tcp), der.clone()).unwrap();
            KeptRevocations::new(anchors, &der, &root.path().join("cache"))
                .connect(address)
                .await
                .is_ok()
        };
        let thief = anchor(&ours).await;
        assert!(new_process_reaches(&ours, &thief).await);

        let number = ours.generation().unwrap().number + 1;
        ours.install(&authority.issue(Generation { number, oldest_valid: number }).unwrap())
            .unwrap();
        assert!(new_process_reaches(&ours, &anchor(&ours).await).await);
        assert!(!new_process_reaches(&ours, &thief).await);
        assert!(new_process_reaches(&other, &anchor(&other).await).await);
    }
}
