//! A relay on every link between nodes, so that any of them can be cut, in either direction.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::cluster::{Node, Role};

/// From one node to another, by name.
pub(super) type Direction = (String, String);

#[derive(Default)]
struct Cuts {
    directions: BTreeSet<Direction>,
    /// Whether connections across a cut are to be closed, losing what they hold.
    reset: bool,
}

#[derive(Default)]
pub(super) struct Relays {
    cuts: watch::Sender<Cuts>,
    listeners: JoinSet<()>,
}

impl Relays {
    /// Gives each node a relay of its own in place of every other anchor's address.
    pub(super) fn interpose(&mut self, nodes: &mut [Node]) -> Result<()> {
        let mut anchors = Vec::new();
        for node in nodes.iter_mut().filter(|node| node.role == Role::Anchor) {
            anchors.push((node.name.clone(), flag(node, "--listen")?.clone()));
        }
        for node in nodes.iter_mut().filter(|node| node.role != Role::Fleet) {
            let name = node.name.clone();
            let list = flag(node, "--anchors")?;
            for (anchor, address) in anchors.iter().filter(|(anchor, _)| *anchor != name) {
                let relay = self.open((name.clone(), anchor.clone()), address.parse()?)?;
                *list = list.replace(address, &relay.to_string());
            }
        }
        Ok(())
    }

    /// Holds whatever is sent in this direction, and tells nobody, as a dead cable would.
    pub(super) fn cut(&self, direction: Direction) {
        self.cuts.send_modify(|cuts| _ = cuts.directions.insert(direction));
    }

    /// Closes the connections that cross a cut, so that what they hold never arrives.
    pub(super) fn reset(&self) {
        self.cuts.send_modify(|cuts| cuts.reset = true);
    }

    /// Lets what was held arrive, late.
    pub(super) fn heal(&self) {
        self.cuts.send_replace(Cuts::default());
    }

    fn open(&mut self, outward: Direction, target: SocketAddr) -> Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let address = listener.local_addr()?;
        let cuts = self.cuts.subscribe();
        self.listeners.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(carry(caller, target, outward.clone(), cuts.clone()));
            }
        });
        Ok(address)
    }
}

fn flag<'a>(node: &'a mut Node, name: &str) -> Result<&'a mut String> {
    let value = node.command.iter_mut().skip_while(|word| *word != name).nth(1);
    value.with_context(|| format!("{} has no {name}", node.name))
}

async fn carry(
    mut caller: TcpStream,
    target: SocketAddr,
    outward: Direction,
    cuts: watch::Receiver<Cuts>,
) -> Result<()> {
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let back = (outward.1.clone(), outward.0.clone());
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let mut watched = cuts.clone();
    let crosses = |cuts: &Cuts| [&outward, &back].iter().any(|d| cuts.directions.contains(d));
    let reset = async { watched.wait_for(|cuts| cuts.reset && crosses(cuts)).await.map(drop) };
    tokio::select! {
        result = pump(from_caller, to_callee, &outward, cuts.clone()) => result,
        result = pump(from_callee, to_caller, &back, cuts.clone()) => result,
        result = reset => Ok(result?),
    }
}

async fn pump(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    direction: &Direction,
    mut cuts: watch::Receiver<Cuts>,
) -> Result<()> {
    let mut buffer = vec![0; 64 * 1024];
    loop {
        // The news that one end has closed is held like any other.
        let length = from.read(&mut buffer).await.unwrap_or(0);
        cuts.wait_for(|cuts| !cuts.directions.contains(direction)).await?;
        if length == 0 {
            return Ok(());
        }
        to.write_all(&buffer[..length]).await?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_one_way_cut_holds_one_direction_and_a_reset_loses_what_it_held() -> Result<()> {
        let mut relays = Relays::default();
        let server = TcpListener::bind("127.0.0.1:0").await?;
        let outward = ("a".to_owned(), "b".to_owned());
        let mut a = TcpStream::connect(relays.open(outward.clone(), server.local_addr()?)?).await?;
        let (mut b, _) = server.accept().await?;
        relays.cut(outward);
        a.write_u8(1).await?;
        b.write_u8(2).await?;
        assert_eq!(a.read_u8().await?, 2);
        relays.reset();
        assert!(b.read_u8().await.is_err());
        Ok(())
    }
}
