//! The rules about the nodes themselves: their memory, and the text that is left on their disks.

use super::{Report, Rule};
use crate::history::{History, Millis, Observation};

const MOST_RESIDENT_BYTES: u64 = 1 << 30;

/// How long after its erasure a stream's text may stay on a disk.
const SCRUBBING: Millis = 15 * 60 * 1_000;

pub(super) fn check(history: &History, report: &mut Report) {
    let mut most_resident = 0;
    for observation in &history.observations {
        match *observation {
            Observation::Violation(ref violation) => report.violations.push(violation.clone()),
            Observation::Counted { ref what, times } => report.count(what, times as usize),
            Observation::Renumbered { .. } => report.count("cells added under a second number", 1),
            Observation::Resident { at, ref node, bytes } => {
                most_resident = most_resident.max(bytes);
                if bytes >= MOST_RESIDENT_BYTES {
                    report.broken(Rule::Memory, at, format!("{node} held {bytes} bytes"));
                }
            }
            Observation::Scanned { at, before: 0, .. } => {
                let seen = "the scan saw no text even before erasure, so it shows nothing";
                report.broken(Rule::Erased, at, seen.into());
            }
            Observation::Scanned { before, ref left, .. } if left.is_empty() => {
                report.count("pieces of text seen on the disks, and then gone", before);
            }
            Observation::Scanned { at, ref left, overdue, .. } if overdue >= SCRUBBING => {
                report.broken(Rule::Erased, at, format!("text remains: {}", left.join(", ")));
            }
            Observation::Scanned { ref left, .. } => {
                report.count("files NOT YET erased when the wait was cut short", left.len());
            }
        }
    }
    if most_resident > 0 {
        report.count("MiB resident in the largest anchor", (most_resident >> 20) as usize);
    }
}
