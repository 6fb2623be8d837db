//! A link's handshake: each end proves by TLS that it belongs to the cluster, and then gives the
//! range of versions that it speaks. The link has the newest version that is in both.
//!
//! ```text
//! dialler:  magic, newest version, purpose, oldest version, padding
//! listener: magic, newest version, oldest version, padding
//! ```
//!
//! With the padding, no link is made over a path that drops large packets.

use std::ops::RangeInclusive;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::frames::PADDING;
use crate::{Delays, Error, Identity, Io, Link, Purpose};

const MAGIC: [u8; 9] = *b"draftmesh";
/// The versions that this release speaks. The newest is raised whenever anything that travels over a
/// link changes, and the change is made only on links whose [`Link::version`] has it.
pub const VERSIONS: RangeInclusive<u8> = 16..=17;
/// The greetings of earlier versions give no range, so the rest of them is not read.
const FIRST_WITH_RANGE: u8 = 14;

pub(crate) async fn as_dialler(
    io: Box<dyn Io>,
    identity: &Identity,
    purpose: Purpose,
    own: RangeInclusive<u8>,
    delays: Delays,
) -> Result<Link, Error> {
    let mut io = identity.dial(io).await?;
    greet(&mut *io, &own, &[purpose as u8]).await?;
    let newest = read_newest(&mut *io).await?;
    let other = read_range(&mut *io, newest).await?;
    Ok(Link::new(io, purpose, newest_of_both(&own, &other)?, delays))
}

pub(crate) async fn as_listener(
    io: Box<dyn Io>,
    identity: &Identity,
    own: impl FnOnce(Purpose) -> RangeInclusive<u8>,
    delays: Delays,
) -> Result<(Purpose, Link), Error> {
    let (mut io, is_anchor) = identity.answer(io).await?;
    let newest = read_newest(&mut *io).await?;
    let purpose = match io.read_u8().await? {
        0 => Purpose::Gateway,
        1 if is_anchor => Purpose::Replication,
        2 if is_anchor => Purpose::Operator,
        3 if is_anchor => Purpose::KvTransfer,
        4 if is_anchor => Purpose::Maintenance,
        5 if is_anchor => Purpose::Keys,
        6 if is_anchor => Purpose::Cell,
        7 if is_anchor => Purpose::Directory,
        8 if is_anchor => Purpose::Leases,
        1..=8 => return Err(Error::Untrusted),
        _ => return Err(Error::Stranger),
    };
    let (own, other) = (own(purpose), read_range(&mut *io, newest).await?);
    // Answer even if no version is in both ranges, so that both ends can report the mismatch.
    greet(&mut *io, &own, &[]).await?;
    Ok((purpose, Link::new(io, purpose, newest_of_both(&own, &other)?, delays)))
}

async fn greet(io: &mut dyn Io, own: &RangeInclusive<u8>, more: &[u8]) -> Result<(), Error> {
    io.write_all(&[&MAGIC[..], &[*own.end()], more, &[*own.start()], &PADDING].concat()).await?;
    Ok(io.flush().await?)
}

async fn read_newest(io: &mut dyn Io) -> Result<u8, Error> {
    let mut greeting = [0; MAGIC.len() + 1];
    io.read_exact(&mut greeting).await?;
    let [magic @ .., version] = greeting;
    if magic == MAGIC { Ok(version) } else { Err(Error::Stranger) }
}

/// Reads the rest of a greeting, and returns the other end's versions.
async fn read_range(io: &mut dyn Io, newest: u8) -> Result<RangeInclusive<u8>, Error> {
    if newest < FIRST_WITH_RANGE {
        return Ok(newest..=newest);
    }
    let oldest = io.read_u8().await?;
    io.read_exact(&mut PADDING.to_vec()).await?;
    Ok(oldest..=newest)
}

fn newest_of_both(own: &RangeInclusive<u8>, other: &RangeInclusive<u8>) -> Result<u8, Error> {
    let version = *own.end().min(other.end());
    if own.contains(&version) && other.contains(&version) {
        Ok(version)
    } else {
        Err(Error::Version(*other.end()))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::duplex;

    use super::*;

    /// The link's version, or the one that the other end is said to speak.
    fn version_of(link: Result<Link, Error>) -> Result<u8, u8> {
        match link {
            Ok(link) => Ok(link.version()),
            Err(Error::Version(other)) => Err(other),
            Err(error) => panic!("{error}"),
        }
    }

    async fn dial(io: impl Io, own: RangeInclusive<u8>) -> Result<u8, u8> {
        version_of(
            as_dialler(
                Box::new(io),
                &Identity::unchecked(),
                Purpose::Gateway,
                own,
                Delays::default(),
            )
            .await,
        )
    }

    async fn answer(io: impl Io, own: RangeInclusive<u8>) -> Result<u8, u8> {
        version_of(
            as_listener(Box::new(io), &Identity::unchecked(), |_| own, Delays::default())
                .await
                .map(|it| it.1),
        )
    }

    #[tokio::test]
    async fn both_ends_settle_on_the_newest_version_that_they_share_or_name_the_others() {
        for (dialler, listener, expected) in [
            (14..=14, 14..=14, (Ok(14), Ok(14))),
            (14..=15, 14..=14, (Ok(14), Ok(14))),
            (14..=16, 15..=17, (Ok(16), Ok(16))),
            (14..=15, 16..=17, (Err(17), Err(15))),
            (16..=17, 14..=15, (Err(15), Err(17))),
        ] {
            let (near, far) = duplex(64);
            assert_eq!(tokio::join!(dial(near, dialler), answer(far, listener)), expected);
        }
    }

    #[tokio::test]
    async fn the_last_release_is_linked_to_and_the_one_before_it_is_refused() {
        for (other, expected) in [(15..=16, Ok(16)), (14..=15, Err(15))] {
            let (near, far) = duplex(64);
            assert_eq!(tokio::join!(dial(near, VERSIONS), answer(far, other.clone())).0, expected);
            let (near, far) = duplex(64);
            assert_eq!(tokio::join!(dial(near, other), answer(far, VERSIONS)).1, expected);
        }
        assert!(Error::Version(15).to_string().contains("stop every server"));
    }

    #[tokio::test]
    async fn a_program_from_before_the_ranges_is_recognised_and_is_told_a_later_version() {
        for (version, padding) in [(13, &PADDING[..]), (9, &[])] {
            for is_dialling in [false, true] {
                let (new, mut old) = duplex(2 * PADDING.len());
                let purpose = if is_dialling { &[Purpose::Gateway as u8][..] } else { &[] };
                old.write_all(&[&MAGIC[..], &[version], purpose, padding].concat()).await.unwrap();
                let found = if is_dialling {
                    answer(new, VERSIONS).await
                } else {
                    dial(new, VERSIONS).await
                };
                assert_eq!(found, Err(version));
                assert_eq!(read_newest(&mut old).await.unwrap(), *VERSIONS.end());
            }
        }
    }
}
