//! What an anchor records in its secrets folder while some of the founders have yet to join.

use std::time::Duration;

use protocol::{Address, AnchorId};
use secrets::Folder;
use tokio::time::sleep;

use crate::cluster::{Cluster, address};

/// Founds a cluster of four, of which the last never starts. Returns what the first then lists in a
/// folder that had `before`.
fn list_after_founding(before: &[Address]) -> Vec<Address> {
    let path = tempfile::tempdir().unwrap();
    let folder = Folder::at(path.path());
    if !before.is_empty() {
        folder.set_anchors(before).unwrap();
    }
    let its_folder = folder.clone();
    let mut cluster = Cluster::start_with(move |settings| {
        settings.ledger.anchors.insert(AnchorId(3), address(3));
        settings.secrets = Some(its_folder.clone()).filter(|_| settings.ledger.id == AnchorId(0));
    });
    cluster.run(async move {
        // The membership is recorded just after the list.
        while folder.membership().is_none() {
            sleep(Duration::from_millis(100)).await;
        }
        folder.anchors()
    })
}

/// Bug 263.
#[test]
fn a_founder_that_has_not_joined_stays_on_a_folders_list() {
    let founders = [0, 1, 2, 3].map(address);
    assert_eq!(list_after_founding(&founders), founders);
}

/// Bug 263, for a folder that `draftmesh init` did not make.
#[test]
fn a_founder_that_has_not_joined_is_listed_in_a_folder_that_had_no_list() {
    assert_eq!(list_after_founding(&[]), [0, 1, 2, 3].map(address));
}
