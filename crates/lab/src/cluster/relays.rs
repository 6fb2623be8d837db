//! A relay in front of every node that takes links. It delays what crosses between sites, and drops what
//! the firewall says.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until};

use super::Node;
use super::diallers::Diallers;
use crate::faults::Firewall;

const BUFFER_BYTES: usize = 64 << 10;
const MOST_READS_IN_FLIGHT: usize = 1024;
/// A timer fires about this much later than it was set for.
const TIMER_LAG: Duration = Duration::from_millis(1);

/// The relays of one cluster, which stop when this is dropped.
#[derive(Default)]
pub(super) struct Relays {
    pub(super) firewall: Firewall,
    listeners: JoinSet<()>,
}

struct Relay {
    node: Node,
    listen: SocketAddr,
    round_trip: Duration,
    diallers: Arc<Diallers>,
    firewall: Firewall,
}

impl Relays {
    /// Listens at the `address` of each of `nodes`, and passes connections on to its `--listen`.
    pub(super) async fn start(nodes: &[Node], round_trip: Duration) -> Result<Self> {
        let (mut relays, diallers) = (Self::default(), Arc::new(Diallers::among(nodes)?));
        for node in nodes {
            let Some((address, listen)) = node.address.as_ref().zip(node.flag("--listen")) else {
                continue;
            };
            let listener = TcpListener::bind(address).await.context("cannot start a relay")?;
            let relay = Arc::new(Relay {
                node: node.clone(),
                listen: listen.parse()?,
                round_trip,
                diallers: diallers.clone(),
                firewall: relays.firewall.clone(),
            });
            relays.listeners.spawn(async move {
                while let Ok((near, _)) = listener.accept().await {
                    tokio::spawn(relay.clone().carry(near));
                }
            });
        }
        Ok(relays)
    }
}

impl Relay {
    async fn carry(self: Arc<Self>, mut near: TcpStream) -> io::Result<()> {
        let mut far = TcpStream::connect(self.listen).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let (diallers, from, to) = (self.diallers.clone(), near.peer_addr()?, near.local_addr()?);
        // An operator's command runs on no node, and reaches all of them at once.
        let Some(dialler) = spawn_blocking(move || diallers.find(from, to)).await?? else {
            return tokio::io::copy_bidirectional(&mut near, &mut far).await.map(drop);
        };
        let (near, host) = ((dialler.host(), &mut near), self.node.host());
        if dialler.site == self.node.site || self.round_trip.is_zero() {
            return self.firewall.carry(near, (host, &mut far)).await;
        }
        // This stands for TCP's own handshake.
        sleep(self.round_trip).await;
        let (mut entrance, exit) = duplex(BUFFER_BYTES);
        let ((from_near, to_near), (from_far, to_far)) = (split(exit), far.into_split());
        let one_way = (self.round_trip / 2).saturating_sub(TIMER_LAG);
        tokio::spawn(copy_late(from_near, to_far, one_way));
        tokio::spawn(copy_late(from_far, to_near, one_way));
        self.firewall.carry(near, (host, &mut entrance)).await
    }
}

/// Writes each byte `delay` after it was read.
async fn copy_late(
    mut reader: impl AsyncRead + Unpin,
    mut writer: impl AsyncWrite + Unpin,
    delay: Duration,
) -> io::Result<()> {
    let (sent, mut in_flight) = mpsc::channel(MOST_READS_IN_FLIGHT);
    let reading = async move {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(length @ 1..) = reader.read(&mut buffer).await
            && sent.send((Instant::now() + delay, buffer[..length].to_vec())).await.is_ok()
        {
        }
        Ok(())
    };
    let writing = async {
        while let Some((due, bytes)) = in_flight.recv().await {
            sleep_until(due).await;
            writer.write_all(&bytes).await?;
        }
        writer.shutdown().await
    };
    futures::future::try_join(reading, writing).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bytes_in_flight_do_not_wait_for_one_another() {
        let ((mut sender, input), (output, mut receiver)) = (duplex(8), duplex(8));
        let began = Instant::now();
        tokio::spawn(copy_late(input, output, Duration::from_millis(10)));
        sender.write_u8(1).await.unwrap();
        sleep(Duration::from_millis(3)).await;
        sender.write_u8(2).await.unwrap();
        drop(sender);
        for (byte, at) in [(1, 10), (2, 13)] {
            assert_eq!(
                (receiver.read_u8().await.unwrap(), began.elapsed().as_millis()),
                (byte, at)
            );
        }
        assert!(receiver.read_u8().await.is_err());
    }
}
