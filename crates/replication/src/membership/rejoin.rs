//! How a replica that cannot trust its disk takes part again, and how a cluster is founded.
//!
//! An old disk looks like any other, so every start is treated alike. Whatever a replica promised
//! in an earlier life, it promised to another voter, which still holds that ballot or that entry or
//! has no more use for the promise. So before it says anything to Raft, a voter:
//!
//! 1. hears from *all* the other voters, twice running with no restart between;
//! 2. raises its ballot to the highest of theirs;
//! 3. takes the highest of their last entries as its *floor*. Until its own log reaches the floor
//!    it does not campaign, and votes only for candidates whose logs do.
//!
//! "Voter" here takes in those about to be one and those who just were: see `members`. Any other
//! replica may still have voted long ago, so it takes its ballot and its floor from a leader that
//! has a quorum and confirms that it is a learner. A new replica is registered by the same question.
//!
//! If no voter has a log at all, the one with the lowest id founds the cluster.
//! The models in `tests/models` check the rule, and show that it fails with any part left out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use openraft::{EntryPayload, Membership};
use protocol::{Address, AnchorId};
use tokio::time::{Instant, sleep, timeout};

use crate::membership::policy::Member;
use crate::node::Node;
use crate::raft::{Ballot, Entry, LogId};
use crate::rpc::messages::{Registered, Registration, Reply, Report, Request};
use crate::storage::{ClusterId, LogSummary};
use crate::{Error, Settings};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(20);
const BETWEEN_SURVEYS: Duration = Duration::from_millis(200);
/// A replica with no leader for this long asks whether it still belongs.
const FORSAKEN_AFTER: Duration = Duration::from_millis(500);
const REGISTRATION_TIMEOUT: Duration = Duration::from_millis(500);
const BETWEEN_COMPLAINTS: Duration = Duration::from_secs(5);
/// A refused replica goes on reporting for this long, since the others may be waiting to hear it.
const LINGER: Duration = Duration::from_secs(2);

/// One round of reports.
struct Round {
    id: AnchorId,
    own: Report,
    voters: BTreeSet<AnchorId>,
    reports: BTreeMap<AnchorId, Report>,
}

/// What a replica may do after a survey.
#[derive(Debug, PartialEq)]
enum Decision {
    Found,
    Join { cluster: ClusterId, ballot: Option<Ballot>, floor: Option<LogId> },
}

impl Round {
    fn missing(&self) -> Vec<AnchorId> {
        let heard = |id: &AnchorId| *id == self.id || self.reports.contains_key(id);
        self.voters.iter().copied().filter(|id| !heard(id)).collect()
    }

    fn boot_ids(&self) -> Vec<(AnchorId, u64)> {
        self.reports.iter().map(|(id, report)| (*id, report.boot_id)).collect()
    }

    fn most_voters(&self, are: impl Fn(&Report) -> bool) -> bool {
        let own = self.voters.contains(&self.id).then_some(&self.own);
        let count = self.reports.values().chain(own).filter(|report| are(report)).count();
        count > self.voters.len() / 2
    }

    /// It takes a majority to refuse a replica, so that a stranger cannot drive the others out.
    fn refusal(&self) -> Option<Error> {
        let foreign = |report: &Report| {
            report.summary.cluster.zip(self.own.summary.cluster).is_some_and(|(a, b)| a != b)
        };
        if self.most_voters(|report| report.model != self.own.model) {
            return Some(Error::OtherModel);
        }
        self.most_voters(foreign).then_some(Error::OtherCluster)
    }

    /// For a voter. None if it must ask again.
    fn decision(&self, earlier: &[(AnchorId, u64)]) -> Option<Decision> {
        if !(self.missing().is_empty() && self.boot_ids() == earlier) {
            return None;
        }
        let summary = || self.reports.values().map(|report| &report.summary);
        let mut clusters = summary().filter_map(|summary| summary.cluster);
        let cluster = match (self.own.summary.cluster, clusters.next()) {
            (Some(own), _) => own,
            (None, Some(first)) => clusters.all(|other| other == first).then_some(first)?,
            (None, None) => return self.is_founder().then_some(Decision::Found),
        };
        let ours = || summary().filter(|summary| summary.cluster.is_none_or(|its| its == cluster));
        let ballot = ours().filter_map(|summary| summary.ballot).max();
        let floor = ours().filter_map(|summary| summary.last).max();
        Some(Decision::Join { cluster, ballot, floor })
    }

    fn is_founder(&self) -> bool {
        let alike = |report: &Report| report.model == self.own.model;
        self.most_voters(alike) && !self.reports.range(..self.id).any(|(_, report)| alike(report))
    }
}

/// Asks the voters, as the longest log seen so far lists them.
async fn ask(node: &Node, best: &mut LogSummary) -> Round {
    let (id, own) = (node.settings.id, node.report());
    let asked = voters(best, &node.settings);
    let others = asked.iter().filter(|(other, _)| **other != id);
    let calls = others.map(async |(other, address)| {
        match node.connections.get(*other, address).control.call(Request::Report).await {
            Ok(Reply::Report(report)) => Some((*other, *report)),
            _ => None,
        }
    });
    let mut reports: BTreeMap<_, _> = join_all(calls).await.into_iter().flatten().collect();
    for Report { summary, .. } in reports.values() {
        let ours = own.summary.cluster.is_none_or(|own| summary.cluster == Some(own));
        if ours && summary.last > best.last {
            *best = summary.clone();
        }
    }
    let voters: BTreeSet<_> = voters(best, &node.settings).into_keys().collect();
    reports.retain(|id, _| voters.contains(id));
    Round { id, own, voters, reports }
}

/// Learns who the voters are from the addresses that the operator gave.
async fn seek_introduction(node: &Node, best: &mut LogSummary) -> Result<(), Error> {
    let calls = node.settings.join.iter().map(async |address| {
        let channel = node.connections.stranger(address);
        channel.call(Request::Introduction).await
    });
    let own = node.log.summary().cluster;
    for reply in join_all(calls).await {
        let Ok(Reply::Report(report)) = reply else { continue };
        if own.zip(report.summary.cluster).is_some_and(|(own, its)| own != its) {
            return Err(Error::OtherCluster);
        }
        if report.summary.last > best.last {
            *best = report.summary;
        }
    }
    Ok(())
}

fn voters(summary: &LogSummary, settings: &Settings) -> BTreeMap<AnchorId, Address> {
    let founding = founding_members(settings);
    let members = match summary.last {
        Some(_) => summary.members.membership(),
        None if settings.join.is_empty() => &founding,
        None => return BTreeMap::new(),
    };
    let consulted = members.nodes().filter(|(_, member)| member.consulted);
    consulted.map(|(id, member)| (*id, member.address.clone())).collect()
}

fn founding_members(settings: &Settings) -> Membership<AnchorId, Member> {
    let founders = settings.founders();
    let nodes = settings.anchors.iter().map(|(id, address)| {
        (*id, Member { address: address.clone(), consulted: founders.contains(id), leaving: false })
    });
    let nodes: BTreeMap<_, _> = nodes.collect();
    Membership::new(vec![founders], nodes).expect("the settings were checked")
}

/// Asks every voter, since any may lead. None if no leader answers.
async fn register(node: &Node, best: &LogSummary, new: bool) -> Result<Option<Decision>, Error> {
    let Some(cluster) = best.cluster else { return Ok(None) };
    node.log.join(cluster, None);
    let id = node.settings.id;
    let asker = Registration { id, address: new.then(|| node.settings.anchors[&id].clone()) };
    let calls = voters(best, &node.settings).into_iter().map(|(voter, address)| {
        let call =
            node.connections.get(voter, &address).control.call(Request::Register(asker.clone()));
        timeout(REGISTRATION_TIMEOUT, call)
    });
    for reply in join_all(calls).await {
        let Ok(Ok(Reply::Registered(registered))) = reply else { continue };
        return match registered {
            Registered::Learner { ballot, floor } => {
                Ok(Some(Decision::Join { cluster, ballot: Some(ballot), floor: Some(floor) }))
            }
            Registered::Removed => Err(Error::Removed),
            Registered::Closed => Err(Error::Closed),
        };
    }
    Ok(None)
}

/// Two replicas with one id would count as one that contradicts itself.
fn check_id_is_free(settings: &Settings, best: &LogSummary) -> Result<(), Error> {
    match best.members.get_node(&settings.id) {
        Some(member) if member.address != settings.anchors[&settings.id] => {
            Err(Error::Taken(member.address.clone()))
        }
        _ => Ok(()),
    }
}

/// Asks until there is a decision.
async fn survey(node: &Node) -> Result<Decision, Error> {
    let joining = !node.settings.join.is_empty();
    let mut best = node.log.summary();
    let mut earlier = Vec::new();
    let mut complained = Instant::now();
    loop {
        let round = ask(node, &mut best).await;
        if let Some(refusal) = round.refusal() {
            sleep(LINGER).await;
            return Err(refusal);
        }
        if joining {
            check_id_is_free(&node.settings, &best)?;
        }
        let votes = round.voters.contains(&round.id);
        let decision = match votes {
            true => round.decision(&earlier).filter(|it| !(joining && *it == Decision::Found)),
            false => register(node, &best, joining && round.own.summary.last.is_none()).await?,
        };
        if let Some(decision) = decision {
            return Ok(decision);
        }
        if !round.reports.values().any(|report| report.summary.cluster == best.cluster) {
            seek_introduction(node, &mut best).await?;
        }
        if complained.elapsed() > BETWEEN_COMPLAINTS {
            let awaited = if votes { "every voter" } else { "a leader" };
            let missing = round.missing();
            tracing::warn!(?missing, "waiting to hear from {awaited} before taking part");
            complained = Instant::now();
        }
        earlier = round.boot_ids();
        sleep(if votes { BETWEEN_ROUNDS } else { BETWEEN_SURVEYS }).await;
    }
}

/// Resolves if this replica is removed. No leader says so; it only stops calling.
pub(crate) async fn await_removal(node: &Node) -> Error {
    let mut standing = node.standing.subscribe();
    loop {
        _ = standing.wait_for(|standing| standing.leader.is_none()).await;
        sleep(FORSAKEN_AFTER).await;
        if standing.borrow().leader.is_none() {
            let mut best = node.log.summary();
            ask(node, &mut best).await;
            if let Err(removed) = register(node, &best, false).await {
                return removed;
            }
        }
    }
}

/// Returns once Raft may be started on this replica's log.
pub(crate) async fn prepare(node: &Node) -> Result<(), Error> {
    match survey(node).await? {
        Decision::Found => {
            tracing::info!("every voter is empty; founding the cluster");
            let log_id = LogId::new(Ballot { term: 0, node_id: node.settings.id }, 0);
            let payload = EntryPayload::Membership(founding_members(&node.settings));
            node.log.join(ClusterId(node.settings.seed), Some(Entry { log_id, payload }));
        }
        Decision::Join { cluster, ballot, floor } => {
            node.log.join(cluster, None);
            node.log.raise_ballot(ballot);
            node.floor.set(floor);
        }
    }
    Ok(())
}

/// Returns once this replica may campaign.
pub(crate) async fn reach_floor(node: &Node) -> Result<(), Error> {
    let reached = async {
        while !node.floor.admits(node.log.last()) {
            sleep(BETWEEN_ROUNDS).await;
        }
    };
    tokio::select! {
        biased;
        () = reached => node.floor.set(None),
        refusal = lower_floor(node) => return Err(refusal),
    }
    Ok(())
}

/// The floor may be an entry that was never durable and is now lost everywhere, so that no one
/// could ever be elected. Any survey is as good as the first, so the lowest result stands.
async fn lower_floor(node: &Node) -> Error {
    loop {
        sleep(BETWEEN_SURVEYS).await;
        match survey(node).await {
            Ok(Decision::Join { cluster, floor, .. }) => {
                node.log.join(cluster, None);
                if !node.floor.admits(floor) {
                    node.floor.set(floor);
                }
            }
            Ok(Decision::Found) => {
                return Error::Stopped("every voter has lost its disk; start again".into());
            }
            Err(refusal) => return refusal,
        }
    }
}
