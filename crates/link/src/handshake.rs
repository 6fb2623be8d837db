//! A link's handshake: each end proves by TLS that it belongs to the cluster, and then gives its
//! protocol version.
//!
//! ```text
//! dialler:  magic, version, purpose, padding
//! listener: magic, version, padding
//! ```
//!
//! With the padding, no link is made over a path that drops large packets.

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frames::PADDING;
use crate::{Error, Identity, Io, Link, Purpose};

const MAGIC: [u8; 9] = *b"draftmesh";
/// Raised whenever anything that travels over a link changes.
const VERSION: u8 = 13;

pub(crate) async fn as_dialler(
    io: Box<dyn Io>,
    identity: &Identity,
    purpose: Purpose,
) -> Result<Link, Error> {
    let mut io = identity.dial(io).await?;
    greet(&mut *io, &[purpose as u8]).await?;
    same_version(read_greeting(&mut *io).await?)?;
    skip_padding(&mut *io).await?;
    Ok(Link::new(io, purpose))
}

pub(crate) async fn as_listener(
    io: Box<dyn Io>,
    identity: &Identity,
) -> Result<(Purpose, Link), Error> {
    let (mut io, is_anchor) = identity.answer(io).await?;
    let version = read_greeting(&mut *io).await?;
    let purpose = match io.read_u8().await? {
        0 => Purpose::Gateway,
        1 if is_anchor => Purpose::Replication,
        2 if is_anchor => Purpose::Operator,
        3 if is_anchor => Purpose::KvTransfer,
        4 if is_anchor => Purpose::Maintenance,
        5 if is_anchor => Purpose::Keys,
        1..=4 => return Err(Error::Untrusted),
        _ => return Err(Error::Stranger),
    };
    if version == VERSION {
        skip_padding(&mut *io).await?;
    }
    // Answer even if the versions differ, so that both ends can report the mismatch.
    greet(&mut *io, &[]).await?;
    same_version(version)?;
    Ok((purpose, Link::new(io, purpose)))
}

async fn greet(io: &mut dyn Io, more: &[u8]) -> Result<(), Error> {
    io.write_all(&[&MAGIC[..], &[VERSION], more, &PADDING].concat()).await?;
    Ok(io.flush().await?)
}

async fn skip_padding(io: &mut dyn Io) -> Result<(), Error> {
    io.read_exact(&mut PADDING.to_vec()).await?;
    Ok(())
}

/// The other end's version.
async fn read_greeting(io: &mut dyn Io) -> Result<u8, Error> {
    let mut greeting = [0; MAGIC.len() + 1];
    io.read_exact(&mut greeting).await?;
    let [magic @ .., version] = greeting;
    if magic == MAGIC { Ok(version) } else { Err(Error::Stranger) }
}

fn same_version(version: u8) -> Result<(), Error> {
    if version == VERSION { Ok(()) } else { Err(Error::Version(version)) }
}
