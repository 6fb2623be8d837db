//! Dialling and listening.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use protocol::Address;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{
    Delays, Error, Identity, Io, Link, Listener, Network, PendingConnection, PendingConnections,
    Purpose, VERSIONS, handshake,
};

/// How long [`Links::is_rotating`] holds after a new certificate. It must cover the second or so
/// that `secrets rotate` takes between installing the new certificates and revoking the old ones.
const ROTATION_TIME: Duration = Duration::from_secs(10);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// How often a new attempt to connect is started. TCP waits a whole second before it repeats a lost
/// SYN, so fresh attempts notice much sooner that a partition has healed.
const CONNECT_EVERY: Duration = Duration::from_millis(100);
const MAX_HANDSHAKES: usize = 512;
/// Accepting fails when the process is out of file descriptors, which trying again at once won't cure.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(50);

/// Makes links within one cluster.
#[derive(Clone)]
pub struct Links {
    network: Arc<dyn Network>,
    identity: Identity,
    delays: Delays,
    /// The versions that it offers when it dials.
    versions: RangeInclusive<u8>,
    /// See [`Self::refuse_last_release`]. Clones and listeners share it.
    refuses_last_release: Arc<AtomicBool>,
}

impl Links {
    /// Links over `network`, to the rest of `identity`'s cluster.
    pub fn new(network: Arc<dyn Network>, identity: Identity) -> Self {
        let (delays, refuses_last_release) = Default::default();
        Self { network, identity, delays, versions: VERSIONS, refuses_last_release }
    }

    /// Links that dial as the last release does, for tests of an upgrade.
    pub fn of_last_release(self) -> Self {
        Self { versions: *VERSIONS.start()..=*VERSIONS.start(), ..self }
    }

    /// From now on, this node's listeners refuse the last release's programs, and tell them which version they need.
    /// Only its replicas are still answered, since they stop themselves once they hear of the ledger's version.
    pub fn refuse_last_release(&self) {
        self.refuses_last_release.store(true, Ordering::Relaxed);
    }

    /// The delays that this node has seen, on these links and in itself.
    pub fn delays(&self) -> &Delays {
        &self.delays
    }

    /// Whether this node has just taken a new certificate. The old ones may be revoked next, which
    /// breaks every link although no node has failed.
    pub fn is_rotating(&self) -> bool {
        self.identity.since_replaced().is_some_and(|time| time < ROTATION_TIME)
    }

    /// A link to the anchor at `address`. Gives up about a second after it knows where that is.
    pub async fn dial(&self, address: &Address, purpose: Purpose) -> Result<Link, Error> {
        self.network.resolve(address).await?;
        let dialling = async {
            let io = self.connect(address).await?;
            let (versions, delays) = (self.versions.clone(), self.delays.clone());
            handshake::as_dialler(io, &self.identity, purpose, versions, delays).await
        };
        self.delays.timeout(HANDSHAKE_TIMEOUT, dialling).await.ok_or(Error::Silent)?
    }

    /// Whether a connection to `address` is made and is still open after `time`. The kernel does that
    /// for a process that is stopped, but not for one that is dead.
    pub async fn is_listening(&self, address: &Address, time: Duration) -> bool {
        let deadline = Instant::now() + time;
        let Ok(Ok(mut io)) = timeout_at(deadline, self.connect(address)).await else {
            return false;
        };
        // A proxy takes the connection either way, and closes it if nothing is behind it.
        timeout_at(deadline, tokio::io::copy(&mut io, &mut tokio::io::sink())).await.is_err()
    }

    /// Whether a connection to `address` is refused within `time`. The kernel does that for a process
    /// that is dead, and so may a firewall.
    pub async fn is_refused(&self, address: &Address, time: Duration) -> bool {
        let outcome = timeout(time, self.connect(address)).await;
        matches!(outcome, Ok(Err(error)) if error.kind() == io::ErrorKind::ConnectionRefused)
    }

    /// Connects, with the outcome of whichever attempt ends first. Earlier attempts are not
    /// cancelled when a new one starts, since the network may just be slow.
    async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
        let mut attempts = FuturesUnordered::new();
        loop {
            attempts.push(self.network.connect(address));
            if let Ok(Some(outcome)) = timeout(CONNECT_EVERY, attempts.next()).await {
                return outcome;
            }
        }
    }

    /// Starts to take links at `address`.
    pub async fn listen(&self, address: &Address) -> Result<Incoming, Error> {
        Ok(self.incoming(self.network.listen(address).await?))
    }

    /// Takes links from a listener that is already open.
    pub fn incoming(&self, listener: Box<dyn Listener>) -> Incoming {
        Incoming {
            listener,
            links: self.clone(),
            pending: PendingConnections::default(),
            handshakes: JoinSet::new(),
        }
    }
}

/// The links that others dial.
pub struct Incoming {
    listener: Box<dyn Listener>,
    links: Links,
    pending: PendingConnections,
    handshakes: JoinSet<Result<(Purpose, Link), Error>>,
}

impl Incoming {
    /// Where it listens.
    pub fn address(&self) -> Result<Address, Error> {
        Ok(self.listener.address()?)
    }

    /// The next link whose dialler is of the cluster. Cancelling this loses none.
    pub async fn next(&mut self) -> (Purpose, Link) {
        loop {
            tokio::select! {
                biased;
                Some(Ok(greeted)) = self.handshakes.join_next() => match greeted {
                    Ok(link) => return link,
                    Err(error @ (Error::Untrusted | Error::Version(_))) => {
                        tracing::warn!(%error, "refused a link");
                    }
                    Err(error) => tracing::debug!(%error, "a handshake failed"),
                },
                accepted = self.listener.accept_from() => match accepted {
                    Ok((io, from)) => {
                        let connection = self.pending.enter(from);
                        self.handshakes.spawn(greet(io, self.links.clone(), connection));
                        self.pending.trim(max_handshakes());
                    }
                    Err(error) => {
                        tracing::warn!(%error, "could not accept a link");
                        sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                    }
                },
            }
        }
    }
}

/// Anyone can begin a handshake, so together they get only a small share of the limit on open files.
fn max_handshakes() -> usize {
    #[cfg(target_os = "linux")]
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).current;
    #[cfg(not(target_os = "linux"))]
    let limit: Option<u64> = None;
    limit.map_or(MAX_HANDSHAKES, |limit| (limit as usize / 32).clamp(8, MAX_HANDSHAKES))
}

async fn greet(
    io: Box<dyn Io>,
    Links { identity, delays, refuses_last_release, .. }: Links,
    connection: PendingConnection,
) -> Result<(Purpose, Link), Error> {
    let versions = |purpose| {
        let is_strict =
            purpose != Purpose::Replication && refuses_last_release.load(Ordering::Relaxed);
        if is_strict { *VERSIONS.end()..=*VERSIONS.end() } else { VERSIONS }
    };
    let greeting = handshake::as_listener(io, &identity, versions, delays.clone());
    let greeting = delays.timeout(HANDSHAKE_TIMEOUT, greeting);
    connection.during(greeting).await.flatten().ok_or(Error::Silent)?
}

#[cfg(test)]
mod tests {
    use async_trait::async_trait;
    use tokio::sync::OnceCell;

    use super::*;

    /// A network whose first lookup takes 5 s, and whose one host then refuses connections.
    #[derive(Default)]
    struct SlowNames(OnceCell<()>);

    #[async_trait]
    impl Network for SlowNames {
        async fn listen(&self, _: &Address) -> io::Result<Box<dyn Listener>> {
            Err(io::ErrorKind::Unsupported.into())
        }

        async fn resolve(&self, _: &Address) -> io::Result<()> {
            self.0.get_or_init(|| sleep(Duration::from_secs(5))).await;
            Ok(())
        }

        async fn connect(&self, address: &Address) -> io::Result<Box<dyn Io>> {
            self.resolve(address).await?;
            Err(io::ErrorKind::ConnectionRefused.into())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_lookup_does_not_use_up_the_time_for_a_dial() {
        let links = Links::new(Arc::new(SlowNames::default()), Identity::unchecked());
        let outcome = links.dial(&"mesh0:7400".into(), Purpose::Operator).await;
        assert!(matches!(outcome, Err(Error::Io(_))), "it never reached the host");
    }
}
