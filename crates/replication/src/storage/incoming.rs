//! A leader's snapshot, which is written to the disk as it arrives.
//!
//! Holding it in memory until it is whole would add its size to that of the state which it replaces.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::Mutex;

use super::disk::{Disk, on_disk};
use super::snapshot_file::Sink;
use crate::raft::Written;

const PREFIX: &str = "incoming-";

/// One transfer. Clones share its file, and their calls are carried out in the order of their first polls.
#[derive(Clone)]
pub(crate) struct Incoming {
    disk: Arc<dyn Disk>,
    name: String,
    /// Empty until the first piece has come.
    sink: Arc<Mutex<Option<Sink>>>,
}

impl Incoming {
    /// No other transfer of this run may have the same `number`.
    pub(crate) fn new(disk: Arc<dyn Disk>, number: u64) -> Self {
        Self { disk, name: format!("{PREFIX}{number}"), sink: Arc::default() }
    }

    pub(crate) async fn append(&self, piece: Bytes) -> io::Result<()> {
        self.with_sink(move |sink| sink.append(&piece)).await
    }

    pub(crate) async fn finish(&self) -> io::Result<Written> {
        self.with_sink(Sink::finish).await
    }

    /// Deletes the file, unless it has become the replica's snapshot.
    pub(crate) async fn discard(self) -> io::Result<()> {
        let mut sink = self.sink.lock_owned().await;
        on_disk(&self.disk, move |disk| {
            let exists = sink.take().is_some() && disk.list()?.contains(&self.name);
            if exists { disk.remove(&self.name) } else { Ok(()) }
        })
        .await
    }

    async fn with_sink<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Sink) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (mut sink, name) = (self.sink.clone().lock_owned().await, self.name.clone());
        on_disk(&self.disk, move |disk| match &mut *sink {
            Some(sink) => work(sink),
            none => work(none.insert(Sink::create(disk, name)?)),
        })
        .await
    }
}

/// Deletes what an earlier run had not finished receiving.
pub(super) fn remove_all(disk: &dyn Disk) -> io::Result<()> {
    disk.list()?.iter().filter(|name| name.starts_with(PREFIX)).try_for_each(|it| disk.remove(it))
}
