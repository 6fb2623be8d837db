//! The survey that a restarted replica makes of the others' logs and ballots, and what it concludes
//! from them. `rejoin` explains why.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join, join_all};
use protocol::AnchorId;
use protocol::cluster::{Awaited, MembershipId};

use crate::Error;
use crate::membership::bootstrap::{follow_recovery, founders};
use crate::membership::policy::Member;
use crate::node::Node;
use crate::raft::{Ballot, LogId};
use crate::rpc::channel::introduce;
use crate::rpc::messages::{Reply, Report, Request};
use crate::storage::{Lineage, LogSummary};

/// The ballot and the floor with which a replica may take part.
pub(super) struct Admission {
    pub(super) lineage: Lineage,
    pub(super) ballot: Option<Ballot>,
    pub(super) floor: Option<LogId>,
}

impl Admission {
    pub(super) fn unconditional(lineage: Lineage) -> Self {
        Self { lineage, ballot: None, floor: None }
    }
}

/// A survey in progress, which asks the other replicas for reports in rounds.
pub(super) struct Survey<'a> {
    node: &'a Node,
    /// The newest log of this cluster that any round has come across.
    best: LogSummary,
    /// The other voters' reports in the latest round.
    reports: BTreeMap<AnchorId, Report>,
    /// Whether the same voters answered the round before, and none has restarted since.
    unchanged: bool,
    /// Whether the voters that this replica knows of gave no usable answer.
    stuck: bool,
}

impl<'a> Survey<'a> {
    pub(super) fn new(node: &'a Node) -> Self {
        let (best, reports) = (node.log.summary(), BTreeMap::new());
        let stuck = best.last.is_none() && !node.settings.join.is_empty();
        Self { node, best, reports, unchanged: false, stuck }
    }

    pub(super) fn best(&self) -> &LogSummary {
        &self.best
    }

    /// The replicas that must be heard from, as the newest log lists them.
    pub(super) fn voters(&self) -> BTreeMap<AnchorId, Member> {
        let settings = &self.node.settings;
        let founding = founders(&settings.anchors);
        let members = match self.best.last {
            Some(_) => self.best.members.membership(),
            None if settings.join.is_empty() => &founding,
            None => return BTreeMap::new(),
        };
        // After a forced recovery, a replica may be the only voter. Its disk could be an old copy
        // from that time, so it must still ask some other replica. A lone anchor that has only
        // invited others need not wait for them, since it could serve without them before.
        let is_alone = members.voter_ids().eq([settings.id]);
        let may_know = |it: &Member| is_alone && (it.ever_consulted || !settings.is_lone());
        let consulted = members.nodes().filter(|(_, member)| member.consulted || may_know(member));
        consulted.map(|(id, member)| (*id, member.clone())).collect()
    }

    pub(super) fn is_voter(&self) -> bool {
        self.voters().contains_key(&self.node.settings.id)
    }

    /// Asks the voters for reports. If that gave no usable answer, also asks at the addresses that
    /// the operator gave, and any replica that has called this one, since the voters that this
    /// replica knows of may all have been retired.
    pub(super) async fn round(&mut self) -> Result<(), Error> {
        let (node, mut asked) = (self.node, self.voters());
        if asked.keys().eq([&node.settings.id]) {
            // It waits for no one, but a newcomer that does answer may show that its disk is old.
            asked.extend(self.best.members.nodes().map(|(id, member)| (*id, member.clone())));
        }
        asked.remove(&node.settings.id);
        let calls = asked.iter().map(async |(id, member)| {
            match node.connections.get(*id, member).control.call(Request::Report).await {
                Ok(Reply::Report(report)) => Some((*id, *report)),
                _ => None,
            }
        });
        let mut leads = BTreeSet::new();
        if self.stuck {
            leads.extend(node.settings.join.iter().cloned());
            let callers = node.callers.addresses().into_iter();
            leads.extend(callers.filter(|(id, _)| !self.reports.contains_key(id)).map(|it| it.1));
        }
        let introductions = leads.iter().map(|address| introduce(&node.connections.links, address));
        let (reports, introductions) = join(join_all(calls), join_all(introductions)).await;
        let mut reports: BTreeMap<_, _> = reports.into_iter().flatten().collect();
        for report in reports.values().chain(introductions.iter().flatten()) {
            if !self.is_foreign(report) && report.summary.recency() > self.best.recency() {
                self.best = report.summary.clone();
            }
        }
        let voters = self.voters();
        reports.retain(|id, _| voters.contains_key(id));
        let boots = |reports: &BTreeMap<_, Report>| {
            Vec::from_iter(reports.iter().map(|(id, report)| (*id, report.boot_id)))
        };
        self.unchanged = boots(&reports) == boots(&self.reports);
        self.reports = reports;
        self.stuck = self.awaited().is_some();
        self.check_version()?;
        follow_recovery(node, &self.best)
    }

    fn check_version(&self) -> Result<(), Error> {
        let expected = self.node.machine_version;
        match self.best.lineage {
            Some(Lineage { version: found, .. }) if found != expected => {
                Err(Error::OtherVersion { found, expected })
            }
            _ => Ok(()),
        }
    }

    fn is_foreign(&self, report: &Report) -> bool {
        let own = self.node.log.summary().ledger().map(|ledger| ledger.cluster);
        let own = own.or(self.node.settings.cluster);
        own.zip(report.summary.ledger()).is_some_and(|(own, its)| own != its.cluster)
    }

    /// Whether some voter has served under a later membership than the newest log has. That log's
    /// voters may all have been retired since, and must not serve beside their successors.
    pub(super) fn is_outdated(&self) -> bool {
        let Some((ledger, entry)) = self.best.ledger().zip(*self.best.members.log_id()) else {
            return false;
        };
        let own = self.node.report();
        self.reports.values().chain([&own]).any(|report| match report.last_membership {
            Some(MembershipId { ledger: its, term, index }) if its == ledger => {
                (term, index) > (entry.leader_id.term, entry.index)
            }
            // If the voter still has its log, `bootstrap` decides between the two generations.
            Some(last) => last.ledger.supersedes(ledger) && report.summary.last.is_none(),
            None => false,
        })
    }

    fn missing(&self) -> Vec<AnchorId> {
        let heard = |id: &AnchorId| *id == self.node.settings.id || self.reports.contains_key(id);
        self.voters().into_keys().filter(|id| !heard(id)).collect()
    }

    /// The reason why this replica is refused, if a majority agrees on one. Requiring a majority
    /// keeps one misconfigured anchor from driving the others out.
    pub(super) fn refusal(&self) -> Option<Error> {
        let most_voters = |are: &dyn Fn(&Report) -> bool| {
            self.reports.values().filter(|report| are(report)).count() > self.voters().len() / 2
        };
        if most_voters(&|report| report.model != self.node.settings.model) {
            return Some(Error::OtherModel);
        }
        most_voters(&|report| self.is_foreign(report)).then_some(Error::OtherCluster)
    }

    /// The terms on which this voter may take part. `None` if it needs another round.
    pub(super) fn admission(&self) -> Option<Admission> {
        let lineage = self.best.lineage.filter(|_| self.unchanged && self.awaited().is_none())?;
        let summaries = || self.reports.values().map(|report| &report.summary);
        let ours = || summaries().filter(|it| it.ledger().is_none_or(|its| its == lineage.id));
        // An empty replica cannot tell which of two clusters it belongs to.
        let is_bound =
            self.node.log.summary().last.is_some() || self.node.settings.cluster.is_some();
        let mut clusters = summaries().filter_map(|summary| summary.ledger());
        if !is_bound && clusters.any(|its| its.cluster != lineage.id.cluster) {
            return None;
        }
        let ballot = ours().filter_map(|summary| summary.ballot).max();
        let floor = ours().filter_map(|summary| summary.last).max();
        Some(Admission { lineage, ballot, floor })
    }

    /// What the survey is waiting for, to tell the operator. `None` if another round may be enough.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        let (missing, own) = (self.missing(), self.node.log.summary());
        let was_founded = self.best.last.is_some() || self.node.settings.cluster.is_some();
        let summaries = self.reports.values().map(|report| &report.summary).chain([&own]);
        let has_ledger = |it: &LogSummary| it.last.is_some() && it.ledger() == self.best.ledger();
        let some_voter_has_it = summaries.into_iter().any(has_ledger);
        // The log lists only this replica, but its settings name others. So its disk is an old
        // copy, from before they joined.
        let ids = self.best.members.nodes().map(|(id, _)| *id);
        let is_outgrown = ids.eq([self.node.settings.id]) && !self.node.settings.join.is_empty();
        match () {
            () if is_outgrown => Some(Awaited::CatchUp),
            () if was_founded && self.is_voter() && !missing.is_empty() => {
                Some(Awaited::Voters(missing))
            }
            () if self.best.last.is_none() => Some(Awaited::Founding),
            () if !self.is_voter() => {
                Some(Awaited::Quorum(self.best.members.voter_ids().collect()))
            }
            () if self.is_outdated() => Some(Awaited::LaterLedger),
            () => (!some_voter_has_it).then_some(Awaited::Recovery),
        }
    }
}
