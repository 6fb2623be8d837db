//! Puts a relay on every link between the founding nodes, so that the lab's firewall can drop
//! traffic by sender and receiver.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Context, Result};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::cluster::{Node, Role};
use crate::faults::{Firewall, GATEWAYS, Host};

#[derive(Default)]
pub(super) struct Relays {
    pub(super) firewall: Firewall,
    listeners: JoinSet<()>,
}

impl Relays {
    /// Gives each node a relay of its own in place of every other anchor's address.
    pub(super) fn interpose(&mut self, nodes: &mut [Node]) -> Result<()> {
        let anchors = nodes.iter().filter(|node| matches!(node.role, Role::Anchor | Role::Witness));
        let addresses = anchors.filter_map(|node| node.flag("--listen").map(String::from));
        let anchors: Vec<(Host, String)> = (0..).map(Host::Anchor).zip(addresses).collect();
        let hosts = anchors.iter().map(|(host, _)| *host).chain((0..GATEWAYS).map(Host::Gateway));
        for (node, host) in nodes.iter_mut().zip(hosts) {
            let list = node.flag_mut("--anchors").context("a node has no --anchors")?;
            for (anchor, address) in anchors.iter().filter(|(anchor, _)| *anchor != host) {
                let relay = self.open(host, *anchor, address.parse()?)?;
                *list = list.replace(address, &relay.to_string());
            }
        }
        Ok(())
    }

    fn open(&mut self, dialler: Host, anchor: Host, target: SocketAddr) -> Result<SocketAddr> {
        let listener = std::net::TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        listener.set_nonblocking(true)?;
        let listener = TcpListener::from_std(listener)?;
        let (address, firewall) = (listener.local_addr()?, self.firewall.clone());
        self.listeners.spawn(async move {
            while let Ok((mut near, _)) = listener.accept().await {
                let firewall = firewall.clone();
                tokio::spawn(async move {
                    let mut far = TcpStream::connect(target).await?;
                    near.set_nodelay(true).and(far.set_nodelay(true))?;
                    firewall.carry((dialler, &mut near), (anchor, &mut far)).await
                });
            }
        });
        Ok(address)
    }
}
