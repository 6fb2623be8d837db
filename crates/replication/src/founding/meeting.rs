//! What a replica concludes from the reports of replicas that may hold other ledgers. No I/O.

use std::collections::BTreeSet;

use protocol::AnchorId;

use crate::ancestry::Ancestry;
use crate::rpc::messages::Report;

/// The report of a replica whose ledger this one should copy in place of the log that it holds.
///
/// An empty replica follows any ledger, and may have to pick one of two rivals. It then prefers the one
/// that it has pledged itself to, and then one that serves.
pub(crate) fn successor<'a>(own: &Report, answers: &[&'a Report]) -> Option<&'a Report> {
    let log = own.held();
    let is_served = answers.iter().any(|it| it.serving && it.summary.ledger() == log.ledger());
    let may_follow = |Report { summary: its, .. }: &&Report| match (&its.ancestry, own.chosen) {
        (None, _) => false,
        (Some(next), _) if Some(next.id) == log.ledger() => false,
        (Some(_), Some(_)) => its.is_whole() && own.has_chosen(its),
        (Some(_), None) => log.last.is_none() || (log.follows(its) && !is_served),
    };
    let candidates = Vec::from_iter(answers.iter().copied().filter(may_follow));
    candidates.iter().copied().max_by_key(|Report { summary: its, serving, .. }| {
        let is_latest = !candidates.iter().any(|other| its.follows(&other.summary));
        (its.is_whole(), is_latest, own.is_pledged_to(its), *serving, its.last)
    })
}

/// Whether a replica may pledge itself to a founding: the order must have allowed for all that it holds,
/// and for every founding that it has pledged itself to before.
pub(crate) fn may_pledge(own: &Report, next: &Ancestry) -> bool {
    own.held().gives_way_to(next) && own.pledges.iter().all(|it| next.includes(it.generation))
}

/// The sources of the foundings that keep a replica from voting in `ledger`.
///
/// A pledge is kept by voting in the ledger that it was given for, or in a later one. It has lapsed if its
/// source has given up that founding. The replica may have lost a pledge with its disk, so it is also
/// bound by those that the others of its ledger have given.
pub(crate) fn unsettled_sources(
    own: &Report,
    ledger: &Ancestry,
    answers: &[&Report],
) -> BTreeSet<AnchorId> {
    let fellows = answers.iter().filter(|it| it.held().ledger().is_none_or(|its| its == ledger.id));
    let pledges = fellows.flat_map(|report| &report.pledges).chain(&own.pledges);
    let unsettled = pledges.filter(|pledge| {
        let has_founded = |source: &Report| {
            source.summary.ancestry.as_ref().is_some_and(|its| its.includes(pledge.generation))
        };
        let source = answers.iter().copied().chain([own]).find(|it| it.id == pledge.source);
        !ledger.includes(pledge.generation)
            && source.is_none_or(|it| it.is_founding || has_founded(it))
    });
    unsettled.map(|pledge| pledge.source).collect()
}
