//! One copy of the machine, and the handle by which it is used.

use std::sync::{Arc, Mutex};

use link::{Link, Links};
use prometheus_client::registry::Registry;
use protocol::AnchorId;
use tokio::sync::watch;

use crate::{Disk, Error, Machine, Settings, Unavailable};

/// A replica's place in its cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    /// Who leads, as far as this replica knows.
    pub leader: Option<AnchorId>,
    /// Grows with every election.
    pub term: u64,
    /// Whether this replica has caught up, and has lately heard from a leader with a quorum.
    pub serving: bool,
}

/// A handle on a running replica. So far it applies commands to its own machine alone.
pub struct Replica<M: Machine> {
    machine: Arc<Mutex<M>>,
    standing: watch::Sender<Standing>,
}

impl<M: Machine> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self { machine: self.machine.clone(), standing: self.standing.clone() }
    }
}

impl<M: Machine> Replica<M> {
    /// Reads the disk and starts the replica, without waiting for a quorum.
    pub async fn start(
        settings: Settings,
        machine: M,
        _: Links,
        _: Arc<dyn Disk>,
    ) -> Result<Self, Error> {
        let standing = Standing { leader: Some(settings.id), term: 1, serving: true };
        Ok(Self { machine: Arc::new(Mutex::new(machine)), standing: watch::Sender::new(standing) })
    }

    /// Serves a link that another replica dialled.
    pub fn accept(&self, _: Link) {}

    /// Commits a command.
    pub async fn propose(&self, command: M::Command) -> Result<M::Outcome, Unavailable> {
        Ok(self.machine.lock().map_err(|_| Unavailable)?.apply(command))
    }

    /// Returns once the local machine holds everything committed before the call.
    pub async fn catch_up(&self) -> Result<(), Unavailable> {
        Ok(())
    }

    /// Follows this replica's standing.
    pub fn standing(&self) -> watch::Receiver<Standing> {
        self.standing.subscribe()
    }

    /// Hands the leadership over, if this replica has it.
    pub async fn resign(&self) {}

    /// Resolves if the replica stops for good.
    pub async fn failed(&self) -> Error {
        std::future::pending().await
    }

    /// Adds this replica's metrics.
    pub fn register(&self, _: &mut Registry) {}
}
