//! Whether a ledger that spans sites would survive the loss of each, and what that costs its witness.

use std::collections::BTreeSet;

use protocol::maintenance::Inspection;
use protocol::vital_sites;

use super::findings::Findings;

/// `subject` names the cluster of which one member was `found`. This says nothing of one that is on one site.
pub(super) fn check(subject: &str, found: &Inspection, findings: &Findings) {
    let sites = BTreeSet::from_iter(found.sites.values());
    if sites.len() < 2 {
        return;
    }
    if sites.iter().any(|site| !site.is_named()) {
        let fix = "set `site` under [anchor] on the others too, and restart them one at a time";
        return findings.warn_if(
            true,
            "sites",
            format!("only some machines of {subject} have a site"),
            fix,
        );
    }
    let vital = vital_sites(found.voters.iter().filter_map(|id| found.sites.get(id)));
    let finding = match Vec::from_iter(vital.iter().map(|site| site.as_str())).join(" or ").as_str()
    {
        "" => format!("{subject} keeps a quorum if any one of its {} sites is lost", sites.len()),
        names => format!("{subject} loses its quorum if {names} is lost"),
    };
    let fix =
        "keep machines of it running on three sites or more; `draftmesh invite NAME@SITE` adds one";
    findings.warn_if(!vital.is_empty(), "sites", finding, fix);
}

/// Says whether a cluster of four or more has what its witness is there for.
pub(super) fn check_witness(found: &Inspection, findings: &Findings) {
    if !replication::sites_defeat_witness(&Vec::from_iter(found.sites.values().cloned())) {
        return findings
            .ok("voters", "with a witness, one machine may stay down after a power cut");
    }
    let finding = "on these sites an odd number must vote, so despite the witness, nothing is served \
        after a power cut until every voter is back or you act";
    let fix = "use four sites, or at least two machines on each of three; `draftmesh invite NAME@SITE` adds one";
    findings.warn_if(true, "voters", finding, fix);
}
