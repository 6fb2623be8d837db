//! What was seen of the nodes themselves.

use super::{Rule, Verdict};
use crate::chaos::history::{History, Millis, Sighting};

const MOST_RESIDENT_BYTES: u64 = 1 << 30;

/// How long after its erasure a stream's text may stay on a disk.
const SCRUBBING: Millis = 15 * 60 * 1_000;

pub(super) fn check(history: &History, verdict: &mut Verdict) {
    let mut most_resident = 0;
    for sighting in &history.sightings {
        match *sighting {
            Sighting::Died { at, ref node } => {
                verdict.broken(Rule::Recovers, at, format!("{node} exited unasked"));
            }
            Sighting::Stuck { at, ref awaited } => {
                verdict.broken(Rule::Recovers, at, format!("waited in vain for {awaited}"));
            }
            Sighting::Resident { at, ref node, bytes } => {
                most_resident = most_resident.max(bytes);
                if bytes >= MOST_RESIDENT_BYTES {
                    verdict.broken(Rule::Memory, at, format!("{node} held {bytes} bytes"));
                }
            }
            Sighting::Logged { at, ref log } => {
                verdict.broken(Rule::QuietLogs, at, format!("{} holds text", log.display()));
            }
            Sighting::Scanned { at, before: 0, .. } => {
                let seen = "the scan saw no text even before erasure, so it shows nothing";
                verdict.broken(Rule::Erased, at, seen.into());
            }
            Sighting::Scanned { before, ref left, .. } if left.is_empty() => {
                verdict.count("pieces of text seen on the disks, and then gone", before);
            }
            Sighting::Scanned { at, ref left, overdue, .. } if overdue >= SCRUBBING => {
                verdict.broken(Rule::Erased, at, format!("text remains: {}", left.join(", ")));
            }
            Sighting::Scanned { ref left, .. } => {
                verdict.count("files NOT YET erased when the wait was cut short", left.len());
            }
        }
    }
    verdict.count("MiB resident in the largest anchor", (most_resident >> 20) as usize);
}
