//! What only an operator may decide: to found a cluster, to resume one without the voters that it is
//! waiting for, and to choose between two ledgers. `founding` is the replicas' side of these.

mod choice;
mod inquiry;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use link::Links;
use openraft::{LogIdOptionExt, Membership};
use protocol::cluster::LedgerId;
use protocol::{Address, AnchorId, ClusterId};
use tokio::time::{Instant, sleep};

pub use self::choice::{Choice, Side, choose, pause, plan_choice};
pub use self::inquiry::Refusal;
use self::inquiry::{Answer, BETWEEN_ATTEMPTS, ask_everyone, require};
use crate::founding::plan::{self, NoSource, founders};
use crate::membership::policy::Member;
use crate::membership::service_mark;
use crate::raft::Command;
use crate::rpc::messages::{Call, Order, Report};
use crate::versions;

/// Whether the first call on a replication `link`, which another replica has dialled, comes from a ledger.
pub async fn caller_has_ledger(link: link::Link) -> bool {
    let (_answers, mut calls) = link.split::<(), Call>();
    calls.recv().await.is_ok_and(|call| call.ledger.is_some())
}

/// Founds a cluster of the anchors at `addresses` and all those in their settings, unless they
/// already have a ledger. Returns once the cluster serves. After `wait`, fails with the last reason
/// why it could not.
///
/// If they had a cluster before, `former` lists the members that it ended with. Their settings may name
/// servers that had been replaced by then, and lack the replacements. So every former member must
/// answer, and an anchor that only the settings name is taken only if it is a new one.
///
/// Just before each order, `command` is given the addresses of the founders that answer. The encoded
/// command that it returns is applied before anything is served.
pub async fn found<F: Future<Output = Result<Option<Vec<u8>>, Refusal>>>(
    links: &Links,
    addresses: &[Address],
    former: &[Address],
    command: impl Fn(Vec<Address>) -> F,
    wait: Duration,
) -> Result<ClusterId, Refusal> {
    let started = Instant::now();
    loop {
        match try_to_found(links, addresses, former, &command).await {
            Err(
                Refusal::NoAnswer(..) | Refusal::Missing(_) | Refusal::TooFew | Refusal::NotServing,
            ) if started.elapsed() < wait => {}
            outcome => return outcome,
        }
        sleep(BETWEEN_ATTEMPTS).await;
    }
}

async fn try_to_found<F: Future<Output = Result<Option<Vec<u8>>, Refusal>>>(
    links: &Links,
    addresses: &[Address],
    former: &[Address],
    command: impl Fn(Vec<Address>) -> F,
) -> Result<ClusterId, Refusal> {
    let named = [former, addresses].concat();
    let mut answers = ask_everyone(links, &named).await?;
    let mut ids = BTreeSet::new();
    answers.retain(|answer| ids.insert(answer.report.id));
    if !former.is_empty() {
        let is_new = |report: &Report| report.held().last.is_none() && report.cluster.is_none();
        answers.retain(|answer| named.contains(&answer.address) || is_new(&answer.report));
    }
    let reports = || answers.iter().map(|answer| &answer.report);
    if reports().any(|report| report.held().last.is_some()) {
        let serving = reports().find_map(|it| it.summary.ledger().filter(|_| it.serving));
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
    // The lowest ids must answer wherever the votes go, so that any two foundings have anchors in common.
    require(members.voter_ids(), &answers)?;
    let members = plan::on_their_sites(&members, reports());
    // Choose the founding anchor by a fixed rule, so that two operators who run this at once found
    // one cluster. Avoid an anchor whose model differs from most others': it will be refused, and
    // must not be the only one that has the first entry.
    let alike = |report: &Report| reports().filter(|other| other.model == report.model).count();
    let founder =
        answers.iter().max_by_key(|it| (alike(&it.report), std::cmp::Reverse(it.report.id)));
    let founder = founder.expect("some anchor answered");
    let others =
        reports().filter(|it| it.id != founder.report.id && members.get_node(&it.id).is_some());
    let survivors = Vec::from_iter([&founder.report].into_iter().chain(others));
    let present = answers.iter().filter(|it| members.get_node(&it.report.id).is_some());
    let command = command(present.map(|it| it.address.clone()).collect()).await?.map(Command::new);
    let founding = plan::founding(ClusterId(founder.report.boot_id), &survivors, members, command);
    founder.order(links, Order::Found(founding)).await;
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
        let address = report.address().clone();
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
    /// Where each of the survivors has answered.
    pub addresses: Vec<Address>,
    /// Where anchors have answered that hold an earlier ledger, whose last entries the source may lack.
    pub other_ledgers: Vec<Address>,
    /// No survivor has a model, so the ledger would go on but no request could be served.
    pub has_only_witnesses: bool,
    /// An encoded command that is applied before anything is served. A plan has none at first.
    pub command: Option<Vec<u8>>,
    /// The version at which the new ledger begins. At first it is the one in force in the source's log. It may be
    /// raised as far as `newest_version`, and a missing anchor that cannot run it must then be upgraded to rejoin.
    pub version: u32,
    /// The newest version that every survivor can run.
    pub newest_version: u32,
    /// Whether the new ledger is to record that it belongs to a service of several cells. A plan does not at first.
    pub is_in_service: bool,
    /// The ledger that the source holds.
    pub ledger: LedgerId,
    /// The generations of the ledgers that an operator's order has replaced by that one.
    pub replaced: Vec<u64>,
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
    let (now, survivors) = plan(&answers)?;
    // Every planned survivor must still answer. The operator has agreed to lose only the anchors
    // that were missing.
    require(agreed.survivors.iter().copied(), &answers)?;
    // If the source holds another ledger than was agreed, it has taken the order already.
    if now.ledger == agreed.ledger {
        let reports = Vec::from_iter(survivors.iter().map(|answer| &answer.report));
        if agreed.version > now.newest_version {
            return Err(Refusal::Changed(now.source));
        }
        let mut founding = plan::recovery(&reports, agreed.command.clone().map(Command::new));
        let members = versions::stamped(&founding.members, agreed.version.max(now.version));
        founding.members = service_mark::with_mark(&members, agreed.is_in_service);
        survivors[0].order(links, Order::Found(founding)).await;
    }
    Err(Refusal::NotServing)
}

/// Also returns the answers of the survivors.
fn plan(answers: &[Answer]) -> Result<(Recovery, Vec<&Answer>), Refusal> {
    // The anchors may refuse a ledger in which a witness sees nothing wrong, so only their word counts.
    let has_anchors = answers.iter().any(|answer| !answer.report.is_witness());
    let serves = |report: &Report| report.serving && !(has_anchors && report.is_witness());
    if let Some(answer) = answers.iter().find(|answer| serves(&answer.report)) {
        return Err(Refusal::Serving(answer.report.id));
    }
    let reports = Vec::from_iter(answers.iter().map(|answer| &answer.report));
    let reports = plan::survivors(&reports).map_err(|obstacle| match obstacle {
        NoSource::NoLedger => Refusal::NoLedger,
        NoSource::RolledBack(anchors) => Refusal::RolledBack(anchors),
        NoSource::Split(one, other) => Refusal::Split(one, other),
    })?;
    let (newest, survivors) = (reports[0].held(), Vec::from_iter(reports.iter().map(|it| it.id)));
    let ancestry = newest.ancestry.as_ref().ok_or(Refusal::NoLedger)?;
    let is_apart = |it: &&Answer| {
        let its = it.report.held().ledger();
        its.is_some_and(|its| its.cluster == ancestry.id.cluster && its != ancestry.id)
    };
    let other_ledgers = answers.iter().filter(is_apart).map(|it| it.address.clone()).collect();
    let answer_of = |report: &&Report| answers.iter().find(|answer| answer.is_from(report));
    let answers = Vec::from_iter(reports.iter().filter_map(answer_of));
    let members = newest.members.nodes().map(|(&id, _)| id);
    let version = versions::in_force(newest.members.membership());
    let runnable = reports.iter().map(|it| versions::newest_of(it)).min();
    let recovery = Recovery {
        source: survivors[0],
        entries: newest.last.next_index(),
        missing: members.filter(|id| !survivors.contains(id)).collect(),
        survivors,
        addresses: answers.iter().map(|answer| answer.address.clone()).collect(),
        other_ledgers,
        has_only_witnesses: reports.iter().all(|report| report.is_witness()),
        command: None,
        version,
        newest_version: runnable.unwrap_or(0).max(version),
        is_in_service: false,
        ledger: ancestry.id,
        replaced: ancestry.replaced().collect(),
    };
    Ok((recovery, answers))
}
