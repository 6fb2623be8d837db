//! Finds which node made a connection, by asking Linux who owns its socket.
//!
//! Nodes learn one another's addresses from their ledgers, so all of them dial the same relay, and all do
//! so from 127.0.0.1.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::{fs, io};

use anyhow::{Context, Result};

use super::{Node, Role};

/// The nodes that may dial a relay.
pub(super) struct Diallers {
    nodes: Vec<Node>,
    /// Their folders in `/proc`, when those were last listed.
    processes: Mutex<BTreeMap<PathBuf, usize>>,
}

impl Diallers {
    pub(super) fn among(nodes: &[Node]) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
        let trial = TcpStream::connect(listener.local_addr()?)?;
        socket_inode(trial.local_addr()?, trial.peer_addr()?)
            .context("relays between nodes need Linux, with its socket diagnostics")?;
        let dials = |node: &&Node| node.address.is_some() || node.role == Role::Gateway;
        let nodes = nodes.iter().filter(dials).cloned().collect();
        Ok(Self { nodes, processes: Mutex::default() })
    }

    /// The node whose socket at `from` is connected to `to`, or `None` if that is another program's. It
    /// fails if the socket has been closed.
    pub(super) fn find(&self, from: SocketAddr, to: SocketAddr) -> io::Result<Option<Node>> {
        let socket = PathBuf::from(format!("socket:[{}]", socket_inode(from, to)?));
        let owner = |processes: &BTreeMap<PathBuf, usize>| {
            let (_, &node) = processes.iter().find(|(process, _)| holds(process, &socket))?;
            Some(self.nodes[node].clone())
        };
        let known = || self.processes.lock().expect("no holder panics");
        let mut processes = known().clone();
        if let Some(node) = owner(&processes) {
            return Ok(Some(node));
        }
        processes = self.list_processes()?;
        known().clone_from(&processes);
        owner(&processes).map_or_else(|| socket_inode(from, to).map(|_| None), |it| Ok(Some(it)))
    }

    /// A node is known by its arguments, since an outside tool may have restarted it.
    fn list_processes(&self) -> io::Result<BTreeMap<PathBuf, usize>> {
        let identify = |process: PathBuf| {
            let command = fs::read_to_string(process.join("cmdline")).ok()?;
            let arguments = Vec::from_iter(command.split_terminator('\0').skip(1));
            Some((process, self.nodes.iter().position(|node| node.command[1..] == arguments)?))
        };
        Ok(fs::read_dir("/proc")?.flatten().filter_map(|entry| identify(entry.path())).collect())
    }
}

fn holds(process: &Path, socket: &Path) -> bool {
    let mut files = fs::read_dir(process.join("fd")).into_iter().flatten().flatten();
    files.any(|file| file.path().read_link().is_ok_and(|target| target == socket))
}

/// Looks one socket up, as sock_diag(7) describes. Reading `/proc/net/tcp` instead would take longer than
/// a round trip between sites, since it lists every client's and every peer's socket.
#[cfg(target_os = "linux")]
fn socket_inode(from: SocketAddr, to: SocketAddr) -> io::Result<u32> {
    use std::io::{Read, Write};

    use nix::libc::{AF_INET, AF_NETLINK, IPPROTO_TCP, NETLINK_SOCK_DIAG, NLM_F_REQUEST};
    use socket2::{Socket, Type};

    const SOCK_DIAG_BY_FAMILY: [u8; 2] = 20_u16.to_ne_bytes();
    const REQUEST_BYTES: u32 = 72;
    const INODE_OFFSET: usize = 84;

    let host = [Ipv4Addr::LOCALHOST.octets(), [0; 4], [0; 4], [0; 4]].concat();
    let (sequence_and_sender, any_state, any_interface, no_cookie) =
        ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    let request: [&[u8]; _] = [
        &REQUEST_BYTES.to_ne_bytes(),
        &SOCK_DIAG_BY_FAMILY,
        &(NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_sender,
        &[AF_INET as u8, IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &from.port().to_be_bytes(),
        &to.port().to_be_bytes(),
        &host,
        &host,
        &any_interface,
        &no_cookie,
    ];
    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    let mut reply = [0; INODE_OFFSET + 4];
    kernel.write_all(&request.concat())?;
    let is_found = kernel.read(&mut reply)? == reply.len() && reply[4..6] == SOCK_DIAG_BY_FAMILY;
    let inode = reply.last_chunk().copied().map(u32::from_ne_bytes);
    inode.filter(|&inode| is_found && inode != 0).ok_or(io::ErrorKind::NotFound.into())
}

#[cfg(not(target_os = "linux"))]
fn socket_inode(_: SocketAddr, _: SocketAddr) -> io::Result<u32> {
    Err(io::ErrorKind::Unsupported.into())
}
