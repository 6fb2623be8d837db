//! Which ledger the log belongs to. That changes only while Raft is not running.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use protocol::Address;
use protocol::cluster::LedgerId;

use super::{Log, Memory};
use crate::ancestry::Ancestry;
use crate::founding::precedence::Rivalry;
use crate::lock;
use crate::raft::Entry;
use crate::storage::disk::{Disk, on_disk};
use crate::storage::former;
use crate::storage::inheritance::Inherited;
use crate::storage::log_file::{Header, LogFile};
use crate::storage::snapshot_file::SnapshotFile;

impl Memory {
    fn rivalry(&self) -> Rivalry {
        let mut rivalry = Rivalry::read(&self.header.extensions);
        rivalry.given_up.extend(&self.header.given_up);
        rivalry
    }

    fn set_rivalry(&mut self, rivalry: &Rivalry) {
        self.header.extensions = rivalry.added_to(self.header.extensions.clone());
        self.unwritten.header = true;
    }

    /// The generations that orders have replaced between this log's ledger and `next`.
    fn replaced_up_to(&self, next: &Ancestry) -> Vec<u64> {
        let earlier = Vec::from_iter(self.header.ancestry.iter().flat_map(Ancestry::replaced));
        next.replaced().filter(|it| !earlier.contains(it)).collect()
    }

    fn set_ancestry(&mut self, ancestry: Ancestry) {
        self.unwritten.header |= self.header.ancestry.as_ref() != Some(&ancestry);
        self.header.ancestry = Some(ancestry);
    }
}

impl Log {
    /// The ledger that this replica follows, even if its log is still empty.
    pub(crate) fn ledger(&self) -> Option<LedgerId> {
        lock(&self.0.memory).header.ancestry.as_ref().map(|ancestry| ancestry.id)
    }

    /// Where that ledger comes from.
    pub(crate) fn ancestry(&self) -> Option<Ancestry> {
        lock(&self.0.memory).header.ancestry.clone()
    }

    /// The generations of the ledgers that an operator has replaced by this one, or has had this replica
    /// give up for it.
    pub(crate) fn replaced(&self) -> Vec<u64> {
        let memory = lock(&self.0.memory);
        let by_recoveries = memory.header.ancestry.iter().flat_map(Ancestry::replaced);
        by_recoveries.chain(memory.rivalry().given_up).collect()
    }

    pub(crate) fn rivalry(&self) -> Rivalry {
        lock(&self.0.memory).rivalry()
    }

    pub(crate) fn change_rivalry(&self, change: impl FnOnce(&mut Rivalry)) {
        let mut memory = lock(&self.0.memory);
        let mut rivalry = memory.rivalry();
        change(&mut rivalry);
        if rivalry != memory.rivalry() {
            memory.set_rivalry(&rivalry);
            self.0.changed.notify_one();
        }
    }

    pub(crate) fn set_ancestry(&self, ancestry: Ancestry) {
        self.change(|memory| memory.set_ancestry(ancestry));
    }

    /// Makes this the log of a new ledger, with `entries` at its end. Both become durable together.
    pub(crate) async fn begin(
        &self,
        disk: &Arc<dyn Disk>,
        ancestry: Ancestry,
        entries: Vec<Entry>,
    ) -> io::Result<()> {
        let begin = |memory: &mut Memory| {
            let mut rivalry = memory.rivalry();
            rivalry.lately_replaced.extend(memory.replaced_up_to(&ancestry));
            memory.set_rivalry(&rivalry);
            let header = &mut memory.header;
            (header.ballot, header.chosen) = (Some(ancestry.start.leader_id), None);
            memory.inherited = None;
            memory.set_ancestry(ancestry);
            entries.into_iter().for_each(|entry| memory.push(entry));
        };
        let (inherited, snapshot) = {
            let memory = lock(&self.0.memory);
            (memory.inherited.clone(), memory.header.snapshot.clone())
        };
        let Some((Inherited { state, files }, snapshot)) = inherited.zip(snapshot) else {
            self.change(begin);
            return Ok(());
        };
        let fresh = on_disk(disk, move |disk| {
            former::set_aside(disk, &files)?;
            SnapshotFile::write(disk, snapshot.meta, |sink| sink.write_all(&state))?;
            LogFile::create(disk)
        });
        self.switch_file(fresh.await?, begin).await.map(drop)
    }

    /// Sets this log's files aside, and goes on with a log of the ledger `next`. That starts with all
    /// that this one holds if `next` is sure to have it too, and is otherwise empty.
    pub(crate) async fn set_aside(&self, disk: &Arc<dyn Disk>, next: Ancestry) -> io::Result<()> {
        let is_kept = self.summary().is_start_of(&next) && self.disputed_at().is_none();
        let inherited = lock(&self.0.memory).inherited.clone();
        let snapshot = lock(&self.0.memory).header.snapshot.clone().filter(|_| is_kept);
        let fresh = on_disk(disk, move |disk| {
            let files = inherited.map_or_else(|| former::present_files(disk), |it| Ok(it.files))?;
            former::set_aside(disk, &files)?;
            snapshot.iter().try_for_each(|it| former::share(disk, &it.name()))?;
            LogFile::create(disk)
        });
        let renew = |memory: &mut Memory| {
            // During an upgrade, the source of an order may be too old to record it.
            let mut rivalry = Rivalry::default();
            if memory.rivalry().has_served {
                rivalry.lately_replaced.extend(memory.replaced_up_to(&next));
            }
            let Header {
                ancestry,
                lead,
                chosen,
                ballot,
                joining_since,
                snapshot,
                compaction_awaited_for: waited,
                ..
            } = std::mem::take(&mut memory.header);
            // The copy may bring back text that this replica had compacted away, so that is overdue.
            let compaction_awaited_for = if is_kept { waited } else { Duration::MAX };
            let mut header =
                Header { lead, chosen, ballot, compaction_awaited_for, ..Header::default() };
            if chosen.is_some() {
                let held = ancestry.iter().flat_map(Ancestry::generations);
                header.given_up = held.filter(|it| *it != next.id.generation).collect();
            } else {
                // No operator has emptied this log, so any removal of its anchor still holds.
                header.joining_since = joining_since.or(Some(0));
            }
            if is_kept {
                header.snapshot = snapshot;
            } else {
                (memory.purged, memory.entries) = Default::default();
            }
            (memory.header, memory.inherited, memory.commits) = (header, None, Default::default());
            memory.set_rivalry(&rivalry);
            memory.set_ancestry(next);
        };
        self.switch_file(fresh.await?, renew).await.map(drop)
    }

    /// Deletes the files that were set aside, once all that this log holds is durable.
    pub(crate) async fn delete_former(&self, disk: &Arc<dyn Disk>) -> io::Result<()> {
        if on_disk(disk, former::exists).await? {
            self.flush().await;
            on_disk(disk, former::delete).await?;
        }
        Ok(())
    }

    /// Where a ledger was found that is ahead of this log, unless this log has caught up since.
    pub(crate) fn lead(&self) -> Option<Address> {
        lock(&self.0.memory).header.lead.clone()
    }

    pub(crate) fn set_lead(&self, lead: Address) {
        self.change_header(|header| header.lead = Some(lead));
    }

    /// The ledger that an operator has told this replica to copy in place of its own.
    pub(crate) fn chosen(&self) -> Option<LedgerId> {
        lock(&self.0.memory).header.chosen
    }

    /// Records that ledger and where it is held, or that this one is kept. Returns once that is durable.
    pub(crate) async fn set_chosen(&self, other: Option<(LedgerId, Address)>) {
        self.change_header(|header| (header.chosen, header.lead) = other.unzip());
        self.flush().await;
    }
}
