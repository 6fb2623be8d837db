//! Each end proves that it knows the cluster's secret, without sending it.
//!
//! ```text
//! listener: magic, version, challenge
//! dialler:  magic, version, challenge, purpose, proof
//! listener: proof, or zeros if the dialler's was wrong
//! ```
//!
//! The dialler proves itself first, so that a stranger who dials learns nothing to guess against.

use std::fmt;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::{Error, Io};

const MAGIC: [u8; 9] = *b"draftmesh";
/// Raised whenever anything that travels over a link changes.
const VERSION: u8 = 2;
const REFUSED: [u8; 32] = [0; 32];

type Challenge = [u8; 32];

/// What a link will carry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The messages of [`protocol::serving`].
    Gateway = 0,
    /// The ledger's replication.
    Replication = 1,
}

/// What every anchor and gateway of one cluster knows, and no peer.
#[derive(Clone)]
pub struct Secret([u8; 32]);

#[derive(Clone, Copy)]
enum Side {
    Dialler,
    Listener,
}

impl Secret {
    /// The secret that `text` spells.
    pub fn new(text: &str) -> Self {
        Self(blake3::derive_key("draftmesh link handshake", text.as_bytes()))
    }

    /// Names its side, so that neither end's proof can be played back as the other's.
    fn proof(&self, side: Side, purpose: Purpose, challenges: [Challenge; 2]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[side as u8, purpose as u8]).update(challenges.as_flattened()).finalize()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

pub(crate) async fn as_dialler(
    io: &mut dyn Io,
    secret: &Secret,
    purpose: Purpose,
) -> Result<(), Error> {
    let ours = rand::random();
    let challenges = [ours, read_greeting(io).await?];
    let proof = secret.proof(Side::Dialler, purpose, challenges);
    write(io, &[&MAGIC, &[VERSION], &ours, &[purpose as u8], proof.as_bytes()]).await?;
    // Comparing with a `Hash` takes constant time.
    if secret.proof(Side::Listener, purpose, challenges) != read::<32>(io).await? {
        return Err(Error::Secret);
    }
    Ok(())
}

pub(crate) async fn as_listener(io: &mut dyn Io, secret: &Secret) -> Result<Purpose, Error> {
    let ours: Challenge = rand::random();
    write(io, &[&MAGIC, &[VERSION], &ours]).await?;
    let challenges = [read_greeting(io).await?, ours];
    let purpose = match read(io).await? {
        [0] => Purpose::Gateway,
        [1] => Purpose::Replication,
        _ => return Err(Error::Stranger),
    };
    if secret.proof(Side::Dialler, purpose, challenges) != read::<32>(io).await? {
        write(io, &[&REFUSED]).await?;
        return Err(Error::Secret);
    }
    write(io, &[secret.proof(Side::Listener, purpose, challenges).as_bytes()]).await?;
    Ok(purpose)
}

async fn read_greeting(io: &mut dyn Io) -> Result<Challenge, Error> {
    if read(io).await? != MAGIC {
        return Err(Error::Stranger);
    }
    match read(io).await? {
        [VERSION] => read(io).await,
        [other] => Err(Error::Version(other)),
    }
}

async fn read<const BYTES: usize>(io: &mut dyn Io) -> Result<[u8; BYTES], Error> {
    let mut bytes = [0; BYTES];
    io.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn write(io: &mut dyn Io, parts: &[&[u8]]) -> Result<(), Error> {
    io.write_all(&parts.concat()).await?;
    Ok(io.flush().await?)
}
