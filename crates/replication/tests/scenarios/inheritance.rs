//! Disks of an earlier format, from which a new ledger is founded once every voter has been heard.

use std::sync::Arc;

use draftmesh_replication::{Disk, EntryId, Error, Inheritance, Member, MemoryDisk, OldFormats};
use protocol::cluster::{Awaited, LedgerId};
use protocol::encode;

use crate::branches::force_recovery;
use crate::cluster::{Cluster, ms};
use crate::notes::State;
use crate::recovery::id;

const OLD_LOG: &str = "log";
const MAGIC: &[u8] = b"an old format";

/// A format whose log is [`MAGIC`] and its number of entries. Each entry keeps one text.
#[derive(Debug)]
struct Counts {
    anchors: usize,
}

fn texts(count: u8) -> Vec<String> {
    (0..count).map(|entry| format!("entry {entry}")).collect()
}

impl OldFormats for Counts {
    fn read(&self, disk: &dyn Disk) -> Result<Option<Inheritance>, Error> {
        let mut bytes = [0; MAGIC.len() + 1];
        let exists = disk.list()?.iter().any(|name| name == OLD_LOG);
        if !exists || disk.open(OLD_LOG)?.read(0, &mut bytes).is_err() || !bytes.starts_with(MAGIC)
        {
            return Ok(None);
        }
        let member = |anchor| Member {
            address: format!("anchor-{anchor}:1"),
            founder: true,
            consulted: anchor < 3,
            ever_consulted: anchor < 3,
            ..Member::default()
        };
        let (count, entry) =
            (bytes[MAGIC.len()], |index| EntryId { term: 3, leader: id(0), index });
        Ok(Some(Inheritance {
            is_cut_back: false,
            ledger: LedgerId::default(),
            members: (0..self.anchors).map(|anchor| (id(anchor), member(anchor))).collect(),
            voters: (0..self.anchors.min(3)).map(id).collect(),
            members_entry: entry(0),
            last: entry(count.into()),
            term: 3,
            state: encode(&State { kept: texts(count), ..State::default() }),
            files: vec![OLD_LOG.into()],
        }))
    }
}

/// Anchors that are switched off, with old logs of these lengths.
fn with_old_logs(counts: &[u8], seed: u64) -> Cluster {
    let mut cluster = Cluster::new(counts.len(), seed);
    for (anchor, count) in counts.iter().enumerate() {
        cluster.kill(anchor);
        let log = cluster.disk(anchor).open(OLD_LOG).unwrap();
        log.write(0, &[MAGIC, &[*count]].concat()).unwrap();
        log.sync_data().unwrap();
        let reader = Arc::new(Counts { anchors: counts.len() });
        cluster.configure(anchor, |settings| settings.old_formats = Some(reader));
    }
    cluster
}

fn all_serve(cluster: &mut Cluster, count: u8) {
    cluster.recovers();
    assert!(cluster.anchors().all(|anchor| cluster.state(anchor).kept == texts(count)));
    cluster.until(|it| it.anchors().all(|anchor| !it.disk(anchor).contains(MAGIC)));
}

#[test]
fn nothing_is_written_until_every_voter_is_heard_and_then_the_longest_log_is_kept() {
    for trust_disk in [false, true] {
        let mut cluster = with_old_logs(&[4, 5, 7, 2], 1);
        for anchor in [0, 1, 3] {
            cluster.configure(anchor, |settings| settings.trust_disk = trust_disk);
            cluster.disk(anchor).fail_after(0);
            cluster.start(anchor);
        }
        cluster.always(ms(5_000), |it| it.anchors().all(|anchor| it.failure(anchor).is_none()));
        assert_eq!(cluster.awaited(0), Some(Awaited::Upgrade(vec![id(2)])));
        cluster.anchors().for_each(|anchor| cluster.disk(anchor).repair());
        cluster.start(2);
        all_serve(&mut cluster, 7);
    }
}

#[test]
fn a_lone_anchor_converts_its_disk_by_itself() {
    let mut cluster = with_old_logs(&[4], 2);
    cluster.start(0);
    all_serve(&mut cluster, 4);
}

#[test]
fn a_recovery_converts_the_disks_of_two_and_the_third_joins_by_itself() {
    let mut cluster = with_old_logs(&[4, 5, 6], 3);
    (0..2).for_each(|anchor| cluster.start(anchor));
    force_recovery(&mut cluster);
    cluster.start(2);
    all_serve(&mut cluster, 5);
}

#[test]
fn one_lost_disk_does_not_hold_up_the_conversion_but_two_do() {
    for lost in [1, 2] {
        let mut cluster = with_old_logs(&[4, 5, 6], 4);
        (0..lost).for_each(|anchor| cluster.disk(anchor).wipe());
        cluster.anchors().for_each(|anchor| cluster.start(anchor));
        if lost == 2 {
            cluster.always(ms(3_000), |cluster| cluster.disk(2).list().unwrap() == [OLD_LOG]);
            assert_eq!(cluster.awaited(2), Some(Awaited::Consent));
            force_recovery(&mut cluster);
        }
        all_serve(&mut cluster, 6);
    }
}

#[test]
fn a_conversion_that_is_interrupted_at_any_step_loses_nothing_and_needs_no_operator() {
    for (counts, failing) in [(&[6][..], 0), (&[4, 6, 5], 0), (&[4, 6, 5], 1)] {
        for changes in 0..50 {
            let mut cluster = with_old_logs(counts, changes);
            cluster.disk(failing).fail_after(changes);
            cluster.anchors().for_each(|anchor| cluster.start(anchor));
            cluster.until(|it| it.failure(failing).is_some() || it.status(failing).serving);
            cluster.run(ms(changes % 3 * 100));
            cluster.anchors().for_each(|it| cluster.restart_after(it, MemoryDisk::repair));
            all_serve(&mut cluster, 6);
        }
    }
}
