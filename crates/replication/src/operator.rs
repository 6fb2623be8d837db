//! The two things that only an operator may decide: to found a cluster, and to resume one without
//! the voters that it is waiting for. `membership::bootstrap` is the replicas' side of both.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use link::Links;
use openraft::{LogIdOptionExt, Membership};
use protocol::cluster::names;
use protocol::{Address, AnchorId, ClusterId};
use tokio::time::{Instant, sleep};

use crate::lineage::{Lineage, LogSummary};
use crate::membership::bootstrap::founders;
use crate::membership::branches::best_of;
use crate::membership::policy::{Member, voters_among};
use crate::rpc::channel::{call_once, introduce};
use crate::rpc::messages::{Bootstrap, Report, Request};

const BETWEEN_ATTEMPTS: Duration = Duration::from_millis(25);

/// Why a cluster was not founded or recovered.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// No anchor answered.
    #[error("no answer from {0}: {1}")]
    NoAnswer(Address, String),
    /// Some of the anchors that are needed did not answer.
    #[error("no answer from {}; start it, or check its address", names(.0))]
    Missing(Vec<AnchorId>),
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
    #[error("{0} is serving, so the cluster has a quorum; use `draftmesh anchors remove` instead")]
    Serving(AnchorId),
    /// The anchors that answer have gone on apart, so a recovery would give up one side's commits.
    #[error(
        "the ledger has split: {} and {} may each have committed what the other lacks; choose the \
         side to give up, stop its anchors, empty their --data, and start them again",
        names(.0), names(.1)
    )]
    Split(Vec<AnchorId>, Vec<AnchorId>),
    /// An anchor has set its log aside to copy another, so a recovery would overlook that log.
    #[error(
        "{0} has set its ledger aside to copy another, and takes it back if it cannot; try again \
         in 10 s"
    )]
    Copying(AnchorId),
    /// The anchors have a ledger, and none serves yet.
    #[error("the anchors have a ledger and do not serve yet; `draftmesh status` says why")]
    NotServing,
}

/// Founds a cluster of the anchors at `addresses` and all those in their settings, unless they
/// already have a ledger. Returns once the cluster serves. After `wait`, fails with the last reason
/// why it could not.
pub async fn found(
    links: &Links,
    addresses: &[Address],
    wait: Duration,
) -> Result<ClusterId, Refusal> {
    found_again(links, addresses, &[], wait).await
}

/// Like [`found`], for anchors whose last cluster ended with its members at `former`. Their settings
/// may name servers that had been replaced by then, and lack the replacements. So every former
/// member must answer, and an anchor that only the settings name is taken only if it is a new one.
pub async fn found_again(
    links: &Links,
    addresses: &[Address],
    former: &[Address],
    wait: Duration,
) -> Result<ClusterId, Refusal> {
    let started = Instant::now();
    loop {
        match try_to_found(links, addresses, former).await {
            Err(
                Refusal::NoAnswer(..) | Refusal::Missing(_) | Refusal::TooFew | Refusal::NotServing,
            ) if started.elapsed() < wait => {}
            outcome => return outcome,
        }
        sleep(BETWEEN_ATTEMPTS).await;
    }
}

async fn try_to_found(
    links: &Links,
    addresses: &[Address],
    former: &[Address],
) -> Result<ClusterId, Refusal> {
    let named = [former, addresses].concat();
    let mut answers = ask_everyone(links, &named).await?;
    if !former.is_empty() {
        let is_new = |report: &Report| report.summary.lineage.is_none() && report.cluster.is_none();
        answers.retain(|answer| named.contains(&answer.address) || is_new(&answer.report));
    }
    let reports = || answers.iter().map(|answer| &answer.report);
    if reports().any(|report| report.summary.lineage.is_some()) {
        let serving = reports().find_map(|it| it.summary.ledger().filter(|_| it.serving));
        if serving.is_none() {
            enlist(links, &answers).await;
        }
        return serving.map(|ledger| ledger.cluster).ok_or(Refusal::NotServing);
    }
    if let Some((id, cluster)) = reports().find_map(|it| Some((it.id, it.cluster?))) {
        return Err(Refusal::Founded(id, cluster));
    }
    if let Some(silent) = former.iter().find(|at| answers.iter().all(|it| it.address != **at)) {
        let advice = "it was a member last time; start it, or delete its line from the file \
            `anchors` in the secrets folder";
        return Err(Refusal::NoAnswer(silent.clone(), advice.into()));
    }
    let members = match former {
        [] => members_in_settings(&answers),
        _ => members_that_answer(&answers),
    };
    let members = members.ok_or(Refusal::TooFew)?;
    require(members.voter_ids(), &answers)?;
    // Choose the founding anchor by a fixed rule, so that two operators who run this at once found
    // one cluster. Avoid an anchor whose model differs from most others': it will be refused, and
    // must not be the only one that has the first entry.
    let alike = |report: &Report| reports().filter(|other| other.model == report.model).count();
    let founder =
        answers.iter().max_by_key(|it| (alike(&it.report), std::cmp::Reverse(it.report.id)));
    enlist(links, &answers).await;
    order(links, founder.expect("some anchor answered"), 0, members).await;
    Err(Refusal::NotServing)
}

/// `None` if there are fewer than two.
fn members_in_settings(answers: &[Answer]) -> Option<Membership<AnchorId, Member>> {
    let mut anchors = BTreeMap::new();
    for (id, address) in answers.iter().flat_map(|answer| &answer.report.anchors) {
        anchors.entry(*id).or_insert_with(|| address.clone());
    }
    (anchors.len() > 1).then(|| founders(&anchors))
}

/// `None` if there are fewer than two.
fn members_that_answer(answers: &[Answer]) -> Option<Membership<AnchorId, Member>> {
    let anchors = BTreeMap::from_iter(answers.iter().map(|it| (it.report.id, it.address.clone())));
    let all = (anchors.len() > 1).then(|| founders(&anchors))?;
    let mut members = BTreeMap::from_iter(all.nodes().map(|(id, member)| (*id, member.clone())));
    // The settings of an anchor that once joined name only itself. It is not marked as a founder,
    // or the others would dial the address that their own settings have for its number.
    for Answer { report, .. } in answers.iter().filter(|it| it.report.anchors.len() == 1) {
        let address = report.anchors[&report.id].clone();
        members
            .insert(report.id, Member { address, founder: false, ..members[&report.id].clone() });
    }
    Some(Membership::new(vec![all.voter_ids().collect()], members).expect("voters are members"))
}

/// What a forced recovery would do.
///
/// It does not say that nothing would be lost, because the survivors cannot prove that. Any of their
/// disks may be an old copy, whose list of voters is as old as its log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovery {
    /// The anchor whose log is newest, and will be everyone's.
    pub source: AnchorId,
    /// The length of that log.
    pub entries: u64,
    /// The anchors that answer, and will serve. The source is the first.
    pub survivors: Vec<AnchorId>,
    /// The anchors that do not answer, voters or not. Whatever only they have will be lost.
    pub missing: Vec<AnchorId>,
    lineage: Lineage,
}

/// Works out what a forced recovery would do, from the anchors that answer. Changes nothing.
pub async fn plan_recovery(links: &Links, addresses: &[Address]) -> Result<Recovery, Refusal> {
    plan(&ask_everyone(links, addresses).await?).map(|(recovery, _)| recovery)
}

/// Carries out a plan, and returns once the cluster serves. After `wait`, fails with the last
/// reason why it could not.
pub async fn recover(
    links: &Links,
    addresses: &[Address],
    agreed: &Recovery,
    wait: Duration,
) -> Result<(), Refusal> {
    let started = Instant::now();
    loop {
        match try_to_recover(links, addresses, agreed).await {
            Err(Refusal::Serving(_)) => return Ok(()),
            Err(obstacle) if started.elapsed() >= wait => return Err(obstacle),
            _ => sleep(BETWEEN_ATTEMPTS).await,
        }
    }
}

async fn try_to_recover(
    links: &Links,
    addresses: &[Address],
    agreed: &Recovery,
) -> Result<(), Refusal> {
    let answers = ask_everyone(links, addresses).await?;
    let (now, source) = plan(&answers)?;
    // Every planned survivor must still answer. The operator has agreed to lose only the anchors
    // that were missing.
    require(agreed.survivors.iter().copied(), &answers)?;
    enlist(links, &answers).await;
    // If the source is on a later branch than was agreed, it has taken the order already.
    if now.lineage.leads_to(&agreed.lineage) {
        let ballots = answers.iter().filter_map(|answer| answer.report.summary.ballot);
        let term = ballots.map(|ballot| ballot.term + 1).max().unwrap_or(1);
        let voters = now.survivors.iter().copied().take(voters_among(now.survivors.len()));
        let voters = BTreeSet::from_iter(voters);
        let members = source.report.summary.members.nodes().map(|(id, member)| {
            let consulted = voters.contains(id);
            let ever_consulted = consulted || member.ever_consulted;
            (*id, Member { consulted, ever_consulted, ..member.clone() })
        });
        let members = BTreeMap::from_iter(members);
        let members = Membership::new(vec![voters], members).expect("survivors are members");
        order(links, source, term, members).await;
    }
    Err(Refusal::NotServing)
}

fn plan(answers: &[Answer]) -> Result<(Recovery, &Answer), Refusal> {
    if let Some(answer) = answers.iter().find(|answer| answer.report.serving) {
        return Err(Refusal::Serving(answer.report.id));
    }
    let reports = || answers.iter().map(|answer| &answer.report);
    if let Some(report) = reports().find(|report| report.has_aside) {
        return Err(Refusal::Copying(report.id));
    }
    let best = best_of(&LogSummary::default(), reports()).ok_or(Refusal::NoLedger)?;
    let newest = &best.summary;
    let lineage = newest.lineage.clone().ok_or(Refusal::NoLedger)?;
    let (rivals, rest): (Vec<_>, _) = reports().partition(|it| it.summary.is_rival_of(newest));
    if !rivals.is_empty() {
        let ids = |side: Vec<&Report>| side.iter().map(|report| report.id).collect();
        return Err(Refusal::Split(ids(rest), ids(rivals)));
    }
    let mut ranked = Vec::from_iter(answers);
    ranked.sort_by_key(|Answer { report, .. }| {
        let is_on_branch = report.summary.branch() == newest.branch();
        std::cmp::Reverse((report.id == best.id, is_on_branch, report.summary.last))
    });
    let source = ranked[0];
    ranked.retain(|Answer { report, .. }| {
        let member = newest.members.get_node(&report.id);
        member.is_some_and(|it| it.founder || it.address == report.anchors[&report.id])
            && report.summary.ledger().is_none_or(|its| its.cluster == lineage.cluster)
    });
    let survivors = Vec::from_iter(ranked.iter().map(|answer| answer.report.id));
    let members = newest.members.nodes().map(|(&id, _)| id);
    let recovery = Recovery {
        source: source.report.id,
        entries: newest.last.next_index(),
        missing: members.filter(|id| !survivors.contains(id)).collect(),
        survivors,
        lineage,
    };
    // An anchor that has been removed may hold the entry that says so, and no later one.
    let is_member = recovery.survivors.first() == Some(&recovery.source);
    is_member.then_some((recovery, source)).ok_or(Refusal::NoLedger)
}

struct Answer {
    address: Address,
    report: Report,
}

/// Asks for a report at `addresses`, and then from every anchor that an answer names. Returns one
/// answer for each anchor.
async fn ask_everyone(links: &Links, addresses: &[Address]) -> Result<Vec<Answer>, Refusal> {
    let (mut answers, mut asked) = (Vec::<Answer>::new(), BTreeSet::new());
    let mut silence = Refusal::TooFew;
    let mut next = addresses.to_vec();
    while !next.is_empty() {
        asked.extend(next.iter().cloned());
        let reports = join_all(next.iter().map(|address| introduce(links, address))).await;
        for (address, report) in next.into_iter().zip(reports) {
            match report {
                Ok(report) if answers.iter().any(|it| it.report.id == report.id) => {}
                Ok(report) => answers.push(Answer { address, report }),
                Err(error) => silence = Refusal::NoAnswer(address, error.to_string()),
            }
        }
        let named = answers.iter().flat_map(|Answer { report, .. }| {
            let members = report.summary.members.nodes().map(|(id, it)| (id, &it.address));
            members.chain(&report.anchors)
        });
        let unheard = named.filter(|(id, _)| answers.iter().all(|it| it.report.id != **id));
        let unheard = BTreeSet::from_iter(unheard.map(|(_, address)| address.clone()));
        next = unheard.difference(&asked).cloned().collect();
    }
    if answers.is_empty() { Err(silence) } else { Ok(answers) }
}

fn require(needed: impl Iterator<Item = AnchorId>, answers: &[Answer]) -> Result<(), Refusal> {
    let missing = Vec::from_iter(needed.filter(|id| answers.iter().all(|it| it.report.id != *id)));
    if missing.is_empty() { Ok(()) } else { Err(Refusal::Missing(missing)) }
}

/// Lets the empty anchors carry out an order. Any that restarts must be enlisted again.
async fn enlist(links: &Links, answers: &[Answer]) {
    let empty = answers.iter().filter(|it| it.report.is_empty_unexpectedly());
    join_all(empty.map(|it| call_once(links, &it.address, Request::Enlist(it.report.boot_id))))
        .await;
}

/// Sends an anchor the order to begin a ledger. The caller learns whether it arrived from that
/// anchor's next report.
async fn order(links: &Links, to: &Answer, term: u64, members: Membership<AnchorId, Member>) {
    let Report { boot_id, ref summary, .. } = to.report;
    let order =
        Bootstrap { boot_id, parent: summary.branch(), ordered: summary.taken, term, members };
    _ = call_once(links, &to.address, Request::Bootstrap(Box::new(order))).await;
}
