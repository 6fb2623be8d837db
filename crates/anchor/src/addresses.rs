//! Keeps the list of anchors in the secrets folder up to date.
//!
//! The gateway and the operator's commands on this server start from that list, and so does this
//! anchor if it loses its disk. No one has to correct a setting when an anchor is added or removed.
//!
//! The folder also records which membership is in force. That outlasts the data folder, and keeps an
//! erased anchor from taking up a copy of the ledger from before its own removal. And it records
//! which anchors predate a removal, where the removed server cannot undo that. In a service of several
//! cells it records the layout, from which commands find the directory and the other cells. Last, it records
//! what is kept from peers, for a backup, and for any ledger that takes the place of this one.

use std::time::Duration;

use ledger::Ledger;
use protocol::{Address, SavedAccess};
use secrets::Folder;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

const CHECK_EVERY: Duration = Duration::from_millis(200);

/// Rewrites the list whenever the cluster's anchors change. Never returns.
///
/// `configured` are the anchors in the settings. A folder may have no list yet, or that of an earlier
/// cluster, and then only they show who the founders are.
pub(crate) async fn record(folder: Folder, configured: Vec<Address>, ledger: Ledger) {
    let mut known = [folder.anchors(), configured].concat();
    let mut list = Record::of_anchors(folder.clone());
    let mut survivors = Record::new("a removal", folder.clone(), Folder::note_survivors);
    let mut layout = Record::new("the layout", folder.clone(), |folder, it| folder.set_layout(&it));
    let mut access = Record::new("what peers may have", folder.clone(), Folder::set_saved_access);
    let (mut layouts, mut has_warned) = (ledger.layout(), false);
    let mut members_in_force = Record::new("the membership", folder, Folder::set_membership);
    loop {
        let (listings, members) = (ledger.listings().borrow().clone(), ledger.members());
        let has_joined = |id| members.iter().any(|member| member.id == id);
        // A witness never joins, but has a copy of the ledger by the time that it votes.
        let listed = listings
            .into_iter()
            .map(|(id, it)| (it.address, has_joined(id) || (it.witness && it.voter)));
        let anchors = next_list(listed, &known);
        survivors.update(ledger.survivors()).await;
        if !anchors.is_empty() && *ledger.serving().borrow() {
            known.clone_from(&anchors);
            list.update(anchors).await;
        }
        if let Some(membership) = ledger.membership() {
            members_in_force.update(membership).await;
        }
        if ledger.has_recorded_access() {
            access
                .update(SavedAccess { ledger: ledger.id(), choice: ledger.access_choice() })
                .await;
        }
        let latest = layouts.borrow_and_update().clone();
        if let Some(latest) = latest.filter(|it| layout.written.as_ref() != Some(&***it))
            && ledger.has_joined()
        {
            layout.update(latest.verified().clone()).await;
        }
        if ledger.has_joined()
            && ledger.awaits_enrolment()
            && !std::mem::replace(&mut has_warned, true)
        {
            tracing::warn!(
                "the secrets folder has a service's layout.json, or one did when the ledger was \
                 recovered, so this cluster takes no requests until that service's directory has enrolled it as a cell"
            );
        }
        drop(timeout(CHECK_EVERY, layouts.changed()).await);
    }
}

/// Of the `listed` anchors, those that have joined, since only they are known to have a copy of the
/// ledger. One that is `known` already stays, or the first founder to join would forget the others.
fn next_list(listed: impl IntoIterator<Item = (Address, bool)>, known: &[Address]) -> Vec<Address> {
    let kept = listed.into_iter().filter(|(at, has_joined)| *has_joined || known.contains(at));
    kept.map(|(address, _)| address).collect()
}

type Write<T> = fn(&Folder, T) -> Result<(), secrets::Error>;

/// One of the folder's files.
struct Record<T> {
    subject: &'static str,
    folder: Folder,
    write: Write<T>,
    /// The last value that reached the disk.
    written: Option<T>,
    is_failing: bool,
}

impl Record<Vec<Address>> {
    fn of_anchors(folder: Folder) -> Self {
        Self::new("where the anchors are", folder, |folder, list| folder.set_anchors(&list))
    }
}

impl<T: Clone + PartialEq + Send + 'static> Record<T> {
    fn new(subject: &'static str, folder: Folder, write: Write<T>) -> Self {
        Self { subject, folder, write, written: None, is_failing: false }
    }

    /// A write that fails is logged once, and tried again at each later call.
    async fn update(&mut self, value: T) {
        if self.written.as_ref() == Some(&value) {
            return;
        }
        let (folder, write) = (self.folder.clone(), self.write);
        let writing = spawn_blocking(move || write(&folder, value.clone()).map(|()| value));
        let Ok(outcome) = writing.await else { return };
        let was_failing = std::mem::replace(&mut self.is_failing, outcome.is_err());
        match outcome {
            Ok(value) => self.written = Some(value),
            Err(_) if was_failing => {}
            Err(error) => tracing::warn!(%error, "cannot record {}", self.subject),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_founder_stays_on_the_list_until_it_joins_and_a_newcomer_stays_off() {
        let listed = [("joined", true), ("founder", false), ("newcomer", false)];
        let known = ["joined", "founder", "removed"].map(Address::from);
        let list = next_list(listed.map(|(at, has_joined)| (at.into(), has_joined)), &known);
        assert_eq!(list, ["joined", "founder"]);
    }

    #[tokio::test]
    async fn a_list_that_could_not_be_written_is_written_later() {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("secrets");
        let mut list = Record::of_anchors(Folder::at(&path));
        let anchors = vec!["mesh0:7400".to_owned(), "mesh1:7400".to_owned()];
        list.update(anchors.clone()).await;
        std::fs::create_dir(&path).unwrap();
        list.update(anchors.clone()).await;
        assert_eq!(Folder::at(&path).anchors(), anchors);
    }
}
