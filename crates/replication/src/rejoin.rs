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
//! has a quorum and confirms that it is a learner. A new replica is enrolled by the same question.
//!
//! If no voter has a log at all, the one with the lowest id founds the cluster.
//! The models in `tests/models` check the rule, and show that it fails with any part left out.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use openraft::{EntryPayload, Membership};
use protocol::{Address, AnchorId};
use tokio::time::{Instant, sleep, timeout};

use crate::members::Place;
use crate::network::messages::{Enrolled, Enrolment, Reply, Report, Request};
use crate::node::Node;
use crate::raft::{Ballot, Entry, LogId};
use crate::storage::{ClusterId, Holdings};
use crate::{Error, Settings};

const BETWEEN_ROUNDS: Duration = Duration::from_millis(20);
const BETWEEN_SURVEYS: Duration = Duration::from_millis(200);
/// A replica with no leader for this long asks whether it still belongs.
const FORSAKEN_AFTER: Duration = Duration::from_millis(500);
const LONGEST_ENROLMENT: Duration = Duration::from_millis(500);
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
enum Verdict {
    Found,
    Join { cluster: ClusterId, ballot: Option<Ballot>, floor: Option<LogId> },
}

impl Round {
    fn missing(&self) -> Vec<AnchorId> {
        let heard = |id: &AnchorId| *id == self.id || self.reports.contains_key(id);
        self.voters.iter().copied().filter(|id| !heard(id)).collect()
    }

    fn lives(&self) -> Vec<(AnchorId, u64)> {
        self.reports.iter().map(|(id, report)| (*id, report.life)).collect()
    }

    fn most_voters(&self, are: impl Fn(&Report) -> bool) -> bool {
        let own = self.voters.contains(&self.id).then_some(&self.own);
        let count = self.reports.values().chain(own).filter(|report| are(report)).count();
        count > self.voters.len() / 2
    }

    /// It takes a majority to refuse a replica, so that a stranger cannot drive the others out.
    fn refusal(&self) -> Option<Error> {
        let foreign = |report: &Report| {
            report.holdings.cluster.zip(self.own.holdings.cluster).is_some_and(|(a, b)| a != b)
        };
        if self.most_voters(|report| report.model != self.own.model) {
            return Some(Error::OtherModel);
        }
        self.most_voters(foreign).then_some(Error::OtherCluster)
    }

    /// For a voter. None if it must ask again.
    fn verdict(&self, earlier: &[(AnchorId, u64)]) -> Option<Verdict> {
        if !(self.missing().is_empty() && self.lives() == earlier) {
            return None;
        }
        let holdings = || self.reports.values().map(|report| &report.holdings);
        let mut clusters = holdings().filter_map(|holdings| holdings.cluster);
        let cluster = match (self.own.holdings.cluster, clusters.next()) {
            (Some(own), _) => own,
            (None, Some(first)) => clusters.all(|other| other == first).then_some(first)?,
            (None, None) => return self.is_founder().then_some(Verdict::Found),
        };
        let ours =
            || holdings().filter(|holdings| holdings.cluster.is_none_or(|its| its == cluster));
        let ballot = ours().filter_map(|holdings| holdings.ballot).max();
        let floor = ours().filter_map(|holdings| holdings.last).max();
        Some(Verdict::Join { cluster, ballot, floor })
    }

    fn is_founder(&self) -> bool {
        let alike = |report: &Report| report.model == self.own.model;
        self.most_voters(alike) && !self.reports.range(..self.id).any(|(_, report)| alike(report))
    }
}

/// Asks the voters, as the longest log seen so far lists them.
async fn ask(node: &Node, best: &mut Holdings) -> Round {
    let (id, own) = (node.settings.id, node.report());
    let asked = voters(best, &node.settings);
    let others = asked.iter().filter(|(other, _)| **other != id);
    let calls = others.map(async |(other, address)| {
        match node.others.get(*other, address).control.call(Request::Report).await {
            Ok(Reply::Report(report)) => Some((*other, *report)),
            _ => None,
        }
    });
    let mut reports: BTreeMap<_, _> = join_all(calls).await.into_iter().flatten().collect();
    for Report { holdings, .. } in reports.values() {
        let ours = own.holdings.cluster.is_none_or(|own| holdings.cluster == Some(own));
        if ours && holdings.last > best.last {
            *best = holdings.clone();
        }
    }
    let voters: BTreeSet<_> = voters(best, &node.settings).into_keys().collect();
    reports.retain(|id, _| voters.contains(id));
    Round { id, own, voters, reports }
}

/// Learns who the voters are from the addresses that the operator gave.
async fn seek_introduction(node: &Node, best: &mut Holdings) -> Result<(), Error> {
    let calls = node.settings.join.iter().map(async |address| {
        let channel = node.others.stranger(address);
        channel.call(Request::Introduction).await
    });
    let own = node.log.holdings().cluster;
    for reply in join_all(calls).await {
        let Ok(Reply::Report(report)) = reply else { continue };
        if own.zip(report.holdings.cluster).is_some_and(|(own, its)| own != its) {
            return Err(Error::OtherCluster);
        }
        if report.holdings.last > best.last {
            *best = report.holdings;
        }
    }
    Ok(())
}

fn voters(holdings: &Holdings, settings: &Settings) -> BTreeMap<AnchorId, Address> {
    let founding = founding_members(settings);
    let members = match holdings.last {
        Some(_) => holdings.members.membership(),
        None if settings.join.is_empty() => &founding,
        None => return BTreeMap::new(),
    };
    let consulted = members.nodes().filter(|(_, place)| place.consulted);
    consulted.map(|(id, place)| (*id, place.address.clone())).collect()
}

fn founding_members(settings: &Settings) -> Membership<AnchorId, Place> {
    let founders = settings.founders();
    let places = settings.anchors.iter().map(|(id, address)| {
        (*id, Place { address: address.clone(), consulted: founders.contains(id), leaving: false })
    });
    let places: BTreeMap<_, _> = places.collect();
    Membership::new(vec![founders], places).expect("the settings were checked")
}

/// Asks every voter, since any may lead. None if no leader answers.
async fn enrol(node: &Node, best: &Holdings, new: bool) -> Result<Option<Verdict>, Error> {
    let Some(cluster) = best.cluster else { return Ok(None) };
    node.log.join(cluster, None);
    let id = node.settings.id;
    let asker = Enrolment { id, address: new.then(|| node.settings.anchors[&id].clone()) };
    let calls = voters(best, &node.settings).into_iter().map(|(voter, address)| {
        let call = node.others.get(voter, &address).control.call(Request::Enrol(asker.clone()));
        timeout(LONGEST_ENROLMENT, call)
    });
    for reply in join_all(calls).await {
        let Ok(Ok(Reply::Enrolled(enrolled))) = reply else { continue };
        return match enrolled {
            Enrolled::Learner { ballot, floor } => {
                Ok(Some(Verdict::Join { cluster, ballot: Some(ballot), floor: Some(floor) }))
            }
            Enrolled::Removed => Err(Error::Removed),
            Enrolled::Closed => Err(Error::Closed),
        };
    }
    Ok(None)
}

/// Two replicas with one id would count as one that contradicts itself.
fn check_id_is_free(settings: &Settings, best: &Holdings) -> Result<(), Error> {
    match best.members.get_node(&settings.id) {
        Some(place) if place.address != settings.anchors[&settings.id] => {
            Err(Error::Taken(place.address.clone()))
        }
        _ => Ok(()),
    }
}

/// Asks until there is a verdict.
async fn survey(node: &Node) -> Result<Verdict, Error> {
    let joining = !node.settings.join.is_empty();
    let mut best = node.log.holdings();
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
        let verdict = match votes {
            true => round.verdict(&earlier).filter(|it| !(joining && *it == Verdict::Found)),
            false => enrol(node, &best, joining && round.own.holdings.last.is_none()).await?,
        };
        if let Some(verdict) = verdict {
            return Ok(verdict);
        }
        if !round.reports.values().any(|report| report.holdings.cluster == best.cluster) {
            seek_introduction(node, &mut best).await?;
        }
        if complained.elapsed() > BETWEEN_COMPLAINTS {
            let awaited = if votes { "every voter" } else { "a leader" };
            let missing = round.missing();
            tracing::warn!(?missing, "waiting to hear from {awaited} before taking part");
            complained = Instant::now();
        }
        earlier = round.lives();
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
            let mut best = node.log.holdings();
            ask(node, &mut best).await;
            if let Err(removed) = enrol(node, &best, false).await {
                return removed;
            }
        }
    }
}

/// Returns once Raft may be started on this replica's log.
pub(crate) async fn prepare(node: &Node) -> Result<(), Error> {
    match survey(node).await? {
        Verdict::Found => {
            tracing::info!("every voter is empty; founding the cluster");
            let log_id = LogId::new(Ballot { term: 0, node_id: node.settings.id }, 0);
            let payload = EntryPayload::Membership(founding_members(&node.settings));
            node.log.join(ClusterId(node.settings.seed), Some(Entry { log_id, payload }));
        }
        Verdict::Join { cluster, ballot, floor } => {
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
            Ok(Verdict::Join { cluster, floor, .. }) => {
                node.log.join(cluster, None);
                if !node.floor.admits(floor) {
                    node.floor.set(floor);
                }
            }
            Ok(Verdict::Found) => {
                return Error::Stopped("every voter has lost its disk; start again".into());
            }
            Err(refusal) => return refusal,
        }
    }
}
