//! Dialling and listening.

use std::sync::Arc;
use std::time::Duration;

use protocol::Address;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{Error, Io, Link, Listener, Network, Purpose, Secret, handshake};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HANDSHAKES: usize = 512;
/// Accepting fails when the process is out of file descriptors, which trying again at once won't cure.
const PAUSE_AFTER_FAILED_ACCEPT: Duration = Duration::from_millis(50);

/// Makes links within one cluster.
#[derive(Clone)]
pub struct Links {
    network: Arc<dyn Network>,
    secret: Secret,
}

impl Links {
    /// Links over `network`, to those who know `secret`.
    pub fn new(network: Arc<dyn Network>, secret: Secret) -> Self {
        Self { network, secret }
    }

    /// A link to the anchor at `address`. Gives up after about a second.
    pub async fn dial(&self, address: &Address, purpose: Purpose) -> Result<Link, Error> {
        let dialling = async {
            let mut io = self.network.connect(address).await?;
            handshake::as_dialler(&mut *io, &self.secret, purpose).await?;
            Ok(Link::new(io, purpose))
        };
        timeout(HANDSHAKE_TIMEOUT, dialling).await.map_err(|_| Error::Silent)?
    }

    /// Starts to take links at `address`.
    pub async fn listen(&self, address: &Address) -> Result<Incoming, Error> {
        Ok(self.incoming(self.network.listen(address).await?))
    }

    /// Takes links from a listener that is already open.
    pub fn incoming(&self, listener: Box<dyn Listener>) -> Incoming {
        Incoming { listener, secret: self.secret.clone(), handshakes: JoinSet::new() }
    }
}

/// The links that others dial.
pub struct Incoming {
    listener: Box<dyn Listener>,
    secret: Secret,
    handshakes: JoinSet<Result<(Purpose, Link), Error>>,
}

impl Incoming {
    /// Where it listens.
    pub fn address(&self) -> Result<Address, Error> {
        Ok(self.listener.address()?)
    }

    /// The next link whose dialler knew the secret. Cancelling this loses none.
    pub async fn next(&mut self) -> (Purpose, Link) {
        loop {
            tokio::select! {
                biased;
                Some(Ok(greeted)) = self.handshakes.join_next() => match greeted {
                    Ok(link) => return link,
                    Err(error @ (Error::Secret | Error::Version(_))) => {
                        tracing::warn!(%error, "refused a link");
                    }
                    Err(error) => tracing::debug!(%error, "a handshake failed"),
                },
                accepted = self.listener.accept() => match accepted {
                    Ok(io) if self.handshakes.len() < MAX_HANDSHAKES => {
                        self.handshakes.spawn(greet(io, self.secret.clone()));
                    }
                    Ok(_) => tracing::debug!("too many handshakes at once; hung up on one"),
                    Err(error) => {
                        tracing::warn!(%error, "could not accept a link");
                        sleep(PAUSE_AFTER_FAILED_ACCEPT).await;
                    }
                },
            }
        }
    }
}

async fn greet(mut io: Box<dyn Io>, secret: Secret) -> Result<(Purpose, Link), Error> {
    let greeting = timeout(HANDSHAKE_TIMEOUT, handshake::as_listener(&mut *io, &secret));
    let purpose = greeting.await.map_err(|_| Error::Silent)??;
    Ok((purpose, Link::new(io, purpose)))
}
