//! How an operator's command hears from the anchors and gives them orders, and why it may refuse.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use link::Links;
use protocol::cluster::names;
use protocol::{Address, AnchorId, ClusterId};

use crate::ancestry::LogSummary;
use crate::rpc::channel::{call_once, introduce};
use crate::rpc::messages::{Order, Report, Request};

pub(super) const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(25);

/// Why an order was not carried out.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// No anchor answered.
    #[error("no answer from {0}: {1}")]
    NoAnswer(Address, String),
    /// Some of the anchors that are needed did not answer.
    #[error("no answer from {}; start it, or check its address", names(.0))]
    Missing(Vec<AnchorId>),
    /// An anchor runs a release that cannot be asked, and may well be serving.
    #[error(
        "the anchor at {0} runs another release, and may hold a later ledger; upgrade it as \
         docs/upgrading.md says, or stop it"
    )]
    OtherRelease(Address),
    /// One anchor would have no standby.
    #[error("a cluster needs at least two anchors; give the addresses of three")]
    TooFew,
    /// The anchor already has a `cluster-id` file, so its cluster has been founded.
    #[error(
        "{0} belongs to cluster {1}, which has been founded already; to start afresh, delete \
         cluster-id from every secrets folder and restart every node"
    )]
    Founded(AnchorId, ClusterId),
    /// No anchor that answers has a ledger to recover from.
    #[error("no anchor that answers has a ledger; to start afresh, run `draftmesh anchors found`")]
    NoLedger,
    /// An anchor is serving, so no recovery is needed.
    #[error(
        "{0} is serving, so the cluster has a quorum; use `draftmesh anchors remove` instead, or \
         `draftmesh anchors choose` if a gateway says that the ledger is an old copy"
    )]
    Serving(AnchorId),
    /// The anchors that answer have gone on apart, so a recovery would give up one side's commits.
    #[error(
        "the ledger has split: {} and {} may each have committed what the other lacks; run \
         `draftmesh anchors choose` with the number of an anchor whose ledger you want to keep",
        names(.0), names(.1)
    )]
    Split(Vec<AnchorId>, Vec<AnchorId>),
    /// The anchor whose ledger is to be kept has none, or only part of one.
    #[error("{0} has no whole ledger to keep; name another anchor")]
    NothingToKeep(AnchorId),
    /// These anchors hold the same ledger as the one to be kept, and have gone on without some of its writes.
    #[error(
        "the ledger was rolled back on {}; to undo that, stop those anchors, put back their later \
         disks or move their --data away, and start them again. If most voters' disks are then empty, \
         run `draftmesh anchors recover`",
        names(.0)
    )]
    RolledBack(Vec<AnchorId>),
    /// Two ledgers list different anchors under one number, and the operator has not said which is meant.
    #[error(
        "two ledgers each have their own {0}; start the one that you mean, and name only that one in --anchors"
    )]
    Ambiguous(AnchorId),
    /// The anchor whose ledger was to be kept now holds another.
    #[error("{0} no longer holds the ledger that was to be kept; run this again")]
    Changed(AnchorId),
    /// These anchors run a release that would serve clients in the middle of a choice.
    #[error(
        "nothing was changed, since {} would serve erased replies during this choice; upgrade those \
         anchors, and run this again",
        names(.0)
    )]
    CannotPause(Vec<AnchorId>),
    /// The anchors have a ledger, and none serves yet.
    #[error("the anchors have a ledger and do not serve yet; `draftmesh status` says why")]
    NotServing,
}

pub(super) struct Answer {
    pub(super) address: Address,
    pub(super) report: Report,
}

impl Answer {
    /// Whether the same process has made `report`.
    pub(super) fn is_from(&self, report: &Report) -> bool {
        (self.report.id, self.report.boot_id) == (report.id, report.boot_id)
    }

    /// Gives this anchor an order, and returns whether it was received. The next reports show the outcome.
    pub(super) async fn order(&self, links: &Links, order: Order) -> bool {
        let request = Request::Order(self.report.boot_id, Box::new(order));
        matches!(call_once(links, &self.address, request).await, Ok(Some(_)))
    }
}

/// Asks for a report at `addresses`, and then from every anchor that an answer names. Returns one
/// answer for each process. Two may have the same id, since two ledgers may each have given it out.
pub(super) async fn ask_everyone(
    links: &Links,
    addresses: &[Address],
) -> Result<Vec<Answer>, Refusal> {
    let (mut answers, mut asked) = (Vec::<Answer>::new(), BTreeSet::new());
    let mut silence = Refusal::TooFew;
    let mut next = addresses.to_vec();
    while !next.is_empty() {
        asked.extend(next.iter().cloned());
        let reports = join_all(next.iter().map(|address| introduce(links, address))).await;
        for (address, report) in next.into_iter().zip(reports) {
            match report {
                Ok(report) if answers.iter().any(|it| it.is_from(&report)) => {}
                Ok(report) => answers.push(Answer { address, report }),
                Err(link::Error::Version(_)) => return Err(Refusal::OtherRelease(address)),
                Err(error) => silence = Refusal::NoAnswer(address, error.to_string()),
            }
        }
        let unheard = answers.iter().flat_map(|Answer { report, .. }| {
            let members = report.held().members.nodes().map(|(id, it)| (id, &it.address));
            let named = members.chain(&report.anchors);
            named.filter(|(id, address)| !has_answered(&answers, report.held(), **id, address))
        });
        let unheard = BTreeSet::from_iter(unheard.map(|(_, address)| address.clone()));
        next = unheard.difference(&asked).cloned().collect();
    }
    if answers.is_empty() { Err(silence) } else { Ok(answers) }
}

/// Whether an anchor that `log` knows as `id` has answered. One of another ledger may only have the same number.
pub(super) fn has_answered(
    answers: &[Answer],
    log: &LogSummary,
    id: AnchorId,
    address: &Address,
) -> bool {
    let mut namesakes = answers.iter().map(|it| &it.report).filter(|it| it.id == id);
    namesakes.any(|it| it.address() == address || it.held().ledger() == log.ledger())
}

pub(super) fn require(
    needed: impl Iterator<Item = AnchorId>,
    answers: &[Answer],
) -> Result<(), Refusal> {
    let missing = Vec::from_iter(needed.filter(|id| answers.iter().all(|it| it.report.id != *id)));
    if missing.is_empty() { Ok(()) } else { Err(Refusal::Missing(missing)) }
}
