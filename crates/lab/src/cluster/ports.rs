//! Reserves ports for a cluster's nodes, so that a node that is restarted gets its ports back.
//!
//! Letting the kernel choose (port 0) does not work: it uses the same range for outgoing
//! connections too, and thousands of peers soon take the one that a killed node needs back. So
//! these ports come from below that range. Each is reserved by holding the *UDP* port of the same
//! number, which keeps other clusters away, leaves the TCP port free for the node, and lapses by
//! itself when this process ends. On Linux the TCP port is also held, bound but not listening. The node
//! can then listen there, and the kernel gives it to no other connection, whatever its range is.

use std::fs::File;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;
use std::path::Path;

use anyhow::{Context, Result};
use tokio::net::TcpSocket;

/// The ports to choose from. Linux gives outgoing connections ports from 32768 up, or on some hosts
/// from 16384, and other systems start higher.
const RANGE: Range<u16> = 10_300..16_384;

/// The ports of the one cluster that runs in a folder.
pub(super) struct Ports {
    next: usize,
    reservations: Vec<(UdpSocket, Option<TcpSocket>)>,
    _folder_lock: File,
}

impl Ports {
    /// The search starts at a place that depends on the folder, so that a cluster which is
    /// started again usually gets the ports it had.
    pub(super) fn claim(folder: &Path) -> Result<Self> {
        let lock = File::create(folder.join("cluster.lock"))?;
        lock.try_lock().ok().with_context(|| {
            format!(
                "a cluster is running in {}; stop it, or choose another --data",
                folder.display()
            )
        })?;
        let mut hasher = DefaultHasher::new();
        folder.hash(&mut hasher);
        let next = hasher.finish() as usize % RANGE.len();
        Ok(Self { next, reservations: Vec::new(), _folder_lock: lock })
    }

    pub(super) fn take(&mut self) -> Result<SocketAddr> {
        for _ in RANGE {
            self.next = (self.next + 1) % RANGE.len();
            let address = SocketAddr::from((Ipv4Addr::LOCALHOST, RANGE.start + self.next as u16));
            if let Ok(reservation) = UdpSocket::bind(address)
                && let Ok(bound) = probe(address)
            {
                self.reservations.push((reservation, cfg!(target_os = "linux").then_some(bound)));
                return Ok(address);
            }
        }
        anyhow::bail!("no port in {RANGE:?} is free")
    }

    pub(super) fn take_many(&mut self, count: usize) -> Result<Vec<String>> {
        (0..count).map(|_| Ok(self.take()?.to_string())).collect()
    }
}

/// Fails if something listens at `address`.
///
/// It binds without listening. A process that another thread is just starting holds a copy of every
/// socket for a moment, and a listening copy would keep the node from taking the port.
pub(super) fn probe(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).map(|()| socket)
}

/// Whether a start has failed because an address was in use. A node can say so only in its log, which the
/// `error` quotes.
pub(super) fn was_taken(error: &anyhow::Error) -> bool {
    format!("{error:#}").contains(&io::Error::from(nix::errno::Errno::EADDRINUSE).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_port_with_no_listener_yet_is_not_given_to_a_second_cluster() {
        let folders = [tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap()];
        let mut first = Ports::claim(folders[0].path()).unwrap();
        let mut second = Ports::claim(folders[1].path()).unwrap();
        second.next = first.next;
        assert_ne!(first.take().unwrap(), second.take().unwrap());
    }

    #[test]
    fn a_port_can_be_used_at_once_though_other_threads_are_starting_processes() {
        let start_processes = || {
            (0..200).for_each(|_| {
                assert!(std::process::Command::new("true").status().unwrap().success())
            });
        };
        let starter = std::thread::spawn(start_processes);
        let folder = tempfile::tempdir().unwrap();
        let mut ports = Ports::claim(folder.path()).unwrap();
        while !starter.is_finished() {
            std::net::TcpListener::bind(ports.take().unwrap()).unwrap();
            ports.reservations.clear();
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_reserved_port_cannot_become_the_source_of_a_connection() {
        let folder = tempfile::tempdir().unwrap();
        let mut ports = Ports::claim(folder.path()).unwrap();
        let address = ports.take().unwrap();
        let error = TcpSocket::new_v4().unwrap().bind(address).unwrap_err();
        assert!(was_taken(&error.into()));
        std::net::TcpListener::bind(address).unwrap();
    }

    #[test]
    fn a_port_that_has_a_listener_is_not_free() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(probe(listener.local_addr().unwrap()).is_err());
    }

    #[test]
    fn two_clusters_cannot_share_a_folder() {
        let folder = tempfile::tempdir().unwrap();
        let _first = Ports::claim(folder.path()).unwrap();
        assert!(Ports::claim(folder.path()).is_err());
    }
}
