//! The survey that a restarted replica makes of the others' logs and ballots, and what it concludes
//! from them. `rejoin` explains why.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::{join_all, join3};
use protocol::AnchorId;
use protocol::cluster::{Awaited, MembershipId};
use tokio::time::{Instant, timeout};

use crate::Error;
use crate::clock::WallTime;
use crate::lineage::{Lineage, LogSummary};
use crate::membership::bootstrap::founders;
use crate::membership::branches::{best_of, follow, may_interrupt};
use crate::membership::policy::Member;
use crate::membership::successors::Successors;
use crate::membership::witnesses::Witnesses;
use crate::node::Node;
use crate::raft::{Ballot, LEASE, LogId};
use crate::rpc::channel::introduce;
use crate::rpc::messages::{Reply, Report, Request};
use crate::versions;

/// How long a voter that must copy the ledger afresh lets another go first.
const TURN: Duration = Duration::from_secs(2);

/// The ballot and the floor with which a replica may take part.
pub(super) struct Admission {
    pub(super) lineage: Lineage,
    pub(super) ballot: Option<Ballot>,
    pub(super) floor: Option<LogId>,
    /// The voter's log is empty, and the disk that it had before may have acknowledged commands.
    pub(super) has_lost_log: bool,
}

impl Admission {
    pub(super) fn unconditional(lineage: Lineage) -> Self {
        Self { lineage, ballot: None, floor: None, has_lost_log: false }
    }
}

/// A survey in progress, which asks the other replicas for reports in rounds.
pub(super) struct Survey<'a> {
    node: &'a Node,
    /// The newest log that any round has come across, on the branch that this replica should follow.
    best: LogSummary,
    /// Whether this replica's log has been moved to that branch.
    is_following: bool,
    /// The last entry of the log that could not be moved in the latest round. The disk has a copy of it.
    copied: Option<LogId>,
    /// When this voter could first have set its log aside, if it had not allowed for others.
    ready_since: Option<Instant>,
    /// The replicas that answered the latest round with a log that is a rival of `best`.
    rivals: BTreeSet<AnchorId>,
    successors: Successors,
    /// The other voters' reports in the latest round.
    reports: BTreeMap<AnchorId, Report>,
    /// The reports in that round of the learners, if they were asked as voters are.
    learners: BTreeMap<AnchorId, Report>,
    /// Whether the same voters answered the round before, and none has restarted since.
    unchanged: bool,
    /// Whether the voters that this replica knows of gave no usable answer.
    stuck: bool,
}

impl<'a> Survey<'a> {
    pub(super) fn new(node: &'a Node) -> Self {
        let (best, reports) = (node.log.summary(), BTreeMap::new());
        // A replica that has yet to reach the branch that it follows may know none of its voters.
        let is_on_the_way = best.last.is_some() && best.branch() != node.log.branch();
        let stuck = is_on_the_way || (best.last.is_none() && !node.settings.join.is_empty());
        Self {
            node,
            best,
            is_following: true,
            copied: None,
            ready_since: None,
            rivals: BTreeSet::new(),
            successors: Successors::default(),
            reports,
            learners: BTreeMap::new(),
            unchanged: false,
            stuck,
        }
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
        if asked.keys().eq([&node.settings.id]) || self.witnesses().is_quorum_empty() {
            // A learner may show that the log is old.
            asked.extend(self.best.members.nodes().map(|(id, member)| (*id, member.clone())));
        }
        asked.remove(&node.settings.id);
        let calls = asked.iter().map(async |(id, member)| {
            match node.connections.get(*id, member).control.call(Request::Report).await {
                Ok(Reply::Report(report)) => Some((*id, *report)),
                _ => None,
            }
        });
        let (mut leads, taken) = (BTreeSet::from_iter(node.log.lead()), node.log.now());
        if self.stuck {
            leads.extend(node.settings.join.iter().cloned());
            let callers = node.callers.addresses().into_iter();
            leads.extend(callers.filter(|(id, _)| !self.reports.contains_key(id)).map(|it| it.1));
        }
        let introductions = leads.iter().map(|address| introduce(&node.connections.links, address));
        let (reports, introductions, unasked) =
            join3(join_all(calls), join_all(introductions), self.other_learners(&asked)).await;
        let mut reports: BTreeMap<_, _> = reports.into_iter().flatten().collect();
        let (empty, recovered): (Vec<_>, _) =
            unasked.into_iter().partition(|report| report.summary.last.is_none());
        reports.extend(empty.into_iter().map(|report| (report.id, report)));
        let answers = reports.values().chain(introductions.iter().flatten()).chain(&recovered);
        let answers = Vec::from_iter(answers.filter(|report| !self.is_foreign(report)));
        self.choose_best(&answers, taken);
        let is_served =
            answers.iter().any(|it| it.serving && it.summary.branch() == self.best.branch());
        let voters = self.voters();
        let times = BTreeMap::from_iter(answers.iter().map(|it| (it.id, it.summary.taken)));
        let others = Vec::from_iter(voters.keys().filter(|id| **id != node.settings.id));
        let is_complete = !others.is_empty() && others.iter().all(|id| reports.contains_key(id));
        node.log.compare_clocks(taken, &times, is_complete);
        let (reports, learners) = reports.into_iter().partition(|(id, _)| voters.contains_key(id));
        let boots = |reports: &BTreeMap<_, Report>| {
            Vec::from_iter(reports.iter().map(|(id, report)| (*id, report.boot_id)))
        };
        self.unchanged = boots(&reports) == boots(&self.reports);
        (self.reports, self.learners) = (reports, learners);
        self.check_version()?;
        let last = node.log.last();
        let is_copied = last.is_some() && self.copied == last;
        let can_copy = is_served || self.takes_its_turn(is_copied);
        self.is_following = follow(node, &self.best, is_copied, can_copy).await?;
        self.copied = last.filter(|_| !self.is_following);
        self.stuck = self.awaited().is_some();
        Ok(())
    }

    /// Whether this voter should set its log aside now, although no leader of the newest log serves.
    ///
    /// Voters that are mostly empty elect no one, so it allows for every voter with a lower id that
    /// may be about to do the same. The rest copy once those serve. But such a voter may be unable
    /// to, so after each [`TURN`] one more of them is passed over.
    ///
    /// It decides only once its log `is_copied`, or the others' turns could come while it waits for
    /// its disk.
    fn takes_its_turn(&mut self, is_copied: bool) -> bool {
        let is_ready = is_copied && self.may_elect_with_empty_logs(&[]);
        let since = self.ready_since.filter(|_| !self.is_following);
        self.ready_since = since.or(is_ready.then(Instant::now));
        let passed_over = since.map_or(0, |it| it.elapsed().div_duration_f32(TURN) as usize);
        let must_move = |log: &LogSummary| {
            log.last.is_some() && log.branch() != self.best.branch() && log.yields_to(&self.best)
        };
        let lower = self.best.members.voter_ids().filter(|id| *id < self.node.settings.id);
        let ahead =
            lower.filter(|id| self.reports.get(id).is_some_and(|it| must_move(&it.summary)));
        is_ready && self.may_elect_with_empty_logs(&Vec::from_iter(ahead.skip(passed_over)))
    }

    /// Whether this voter could help to elect a leader of the newest log, if it and the `others` set
    /// their own logs aside.
    fn may_elect_with_empty_logs(&self, others: &[AnchorId]) -> bool {
        let (own, mut witnesses) = (self.node.settings.id, self.witnesses());
        for Report { id, summary, is_enlisted, has_aside, .. } in &mut witnesses.reports {
            if *id == own || others.contains(id) {
                (*summary, *is_enlisted, *has_aside) = (LogSummary::default(), false, true);
            }
        }
        self.best.members.voter_ids().any(|voter| voter == own)
            && self.is_unopposed()
            && !self.is_outnumbered()
            && self.awaited_among(&witnesses).is_none()
    }

    /// The reports of learners that have been through a later recovery, of which no voter may know.
    /// If one of two voters is empty, those of empty learners count too: see [`Witnesses`].
    /// Only a voter that is starting asks, and not for long, since a learner may well be dead.
    async fn other_learners(&self, asked: &BTreeMap<AnchorId, Member>) -> Vec<Report> {
        let node = self.node;
        let Some(own) = self.best.ledger().filter(|_| self.is_voter() && node.raft.get().is_none())
        else {
            return Vec::new();
        };
        let is_left = |id: &AnchorId| *id != node.settings.id && !asked.contains_key(id);
        let learners = self.best.members.nodes().filter(|(id, _)| is_left(id));
        let calls = learners.map(async |(id, member)| {
            let call = node.connections.get(*id, member).control.call(Request::Report);
            let Ok(Ok(Reply::Report(report))) = timeout(LEASE, call).await else { return None };
            let is_recovered = report.summary.ledger().is_some_and(|its| its.supersedes(own));
            let is_witness = report.summary.last.is_none()
                && member.ever_consulted
                && self.witnesses().is_one_of_two_empty();
            (is_recovered || is_witness).then_some(*report)
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Takes in the answers to a round that began at `taken`. A log from an earlier round is
    /// forgotten unless it is on the same branch, since a recovery can be cancelled.
    fn choose_best(&mut self, answers: &[&Report], taken: WallTime) {
        let node = self.node;
        answers.iter().flat_map(|it| &it.summary.lineage).for_each(|its| node.log.learn_from(its));
        answers.iter().for_each(|report| node.log.hear_time(report.summary.taken));
        let own = LogSummary { taken, ..node.log.summary() };
        let candidates = answers.iter().copied().filter(|report| may_interrupt(node, report));
        let latest = best_of(&own, candidates).map_or(&own, |report| &report.summary);
        let is_same_branch = latest.branch().is_none_or(|its| Some(its) == self.best.branch());
        if !is_same_branch || latest.last >= self.best.last {
            self.best = latest.clone();
        }
        let rivals = answers.iter().filter(|report| latest.is_rival_of(&report.summary));
        let grown = rivals.clone().find(|report| latest.is_outgrown_by(&report.summary));
        if let Some(grown) = grown.filter(|_| self.is_alone() && node.log.lead().is_none()) {
            node.log.set_lead(grown.anchors.get(&grown.id).cloned());
        }
        self.rivals = rivals.map(|report| report.id).collect();
        if node.raft.get().is_none() {
            self.successors.observe(latest, answers);
            self.rivals.extend(self.successors.ids());
        }
    }

    /// Whether the newest log is this replica's own, from before it had any other to ask.
    fn is_alone(&self) -> bool {
        self.node.log.summary().last.is_some() && self.best.is_of_lone(self.node.settings.id)
    }

    /// Whether this replica's log is a lone one, though it has met the cluster that grew out of it.
    fn has_met_the_others(&self) -> bool {
        self.is_alone() && self.node.log.lead().is_some()
    }

    /// Whether this replica is on the branch that it should follow, and that branch may serve.
    pub(super) fn is_on_branch(&self) -> bool {
        self.is_following && !self.has_met_the_others() && self.is_unopposed()
    }

    /// Whether most of the voters are not on a rival branch, and no later one serves in this one's place.
    fn is_unopposed(&self) -> bool {
        let voters = self.voters();
        let rivals = voters.keys().filter(|id| self.rivals.contains(id)).count();
        (rivals == 0 || 2 * rivals < voters.len()) && self.successors.ids().next().is_none()
    }

    fn check_version(&self) -> Result<(), Error> {
        versions::check(&self.node.machine_versions, self.best.members.membership())
    }

    fn is_foreign(&self, report: &Report) -> bool {
        let own = self.node.log.summary().ledger().map(|ledger| ledger.cluster);
        let own = own.or(self.node.settings.cluster);
        own.zip(report.summary.ledger()).is_some_and(|(own, its)| own != its.cluster)
    }

    /// Whether some member has served under a later membership than the newest log has. That log's
    /// voters may all have been retired since, and must not serve beside their successors.
    pub(super) fn is_outdated(&self) -> bool {
        self.is_outdated_among(&self.witnesses())
    }

    fn is_outdated_among(&self, witnesses: &Witnesses) -> bool {
        let Some((ledger, entry)) = self.best.ledger().zip(*self.best.members.log_id()) else {
            return false;
        };
        let is_served =
            self.reports.values().any(|it| it.serving && it.summary.branch() == self.best.branch());
        let counts = |id: &AnchorId| *id == self.node.settings.id || !self.rivals.contains(id);
        witnesses.reports.iter().filter(|report| counts(&report.id)).any(|report| {
            match report.last_membership {
                Some(MembershipId { ledger: its, term, index }) if its == ledger => {
                    (term, index) > (entry.leader_id.term, entry.index)
                }
                // If the voter still has its log, `lineage` decides between the two generations. If the
                // earlier one serves, the ledger had split, and the operator has emptied the later side.
                Some(last) => {
                    last.ledger.supersedes(ledger) && report.summary.last.is_none() && !is_served
                }
                None => false,
            }
        })
    }

    fn witnesses(&self) -> Witnesses<'_> {
        let others = self.reports.values().chain(self.learners.values()).cloned();
        Witnesses { log: &self.best, reports: others.chain([self.node.report()]).collect() }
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
        // The majority may be the side that was started with the wrong model. Only the ledger can tell.
        let is_served = self.other_models().iter().any(|id| self.reports[id].serves_model);
        if self.is_outnumbered() && is_served {
            return Some(Error::OtherModel);
        }
        most_voters(&|report| self.is_foreign(report)).then_some(Error::OtherCluster)
    }

    /// The voters that have another model than this replica.
    pub(super) fn other_models(&self) -> Vec<AnchorId> {
        let others = self.reports.iter().filter(|(_, it)| it.model != self.node.settings.model);
        others.map(|(id, _)| *id).collect()
    }

    /// Whether they are a majority.
    pub(super) fn is_outnumbered(&self) -> bool {
        self.other_models().len() > self.voters().len() / 2
    }

    /// The terms on which this voter may take part. `None` if it needs another round.
    pub(super) fn admission(&self) -> Option<Admission> {
        let is_settled = self.unchanged && self.awaited().is_none();
        let lineage = self.best.lineage.clone().filter(|_| is_settled)?;
        let summaries = || self.reports.values().map(|report| &report.summary);
        // An empty replica cannot tell which of two clusters it belongs to.
        let is_bound =
            self.node.log.summary().last.is_some() || self.node.settings.cluster.is_some();
        let mut clusters = summaries().filter_map(|summary| summary.ledger());
        if !is_bound && clusters.any(|its| its.cluster != lineage.cluster) {
            return None;
        }
        // A replica that has yet to move to this branch may have voted on it before it restarted.
        let is_related = |it: &&LogSummary| {
            it.lineage.as_ref().is_none_or(|its| its.shared_forks(&lineage).is_some())
                && !it.is_rival_of(&self.best)
        };
        let ballot = summaries().filter(is_related).filter_map(|summary| summary.ballot).max();
        // The source of a recovery that is pending still answers for the entries that it kept.
        let forks = lineage.forks.len();
        let ours = summaries().filter(|it| {
            it.lineage.as_ref().is_some_and(|its| lineage.leads_to(its) && its.completed <= forks)
        });
        let floor = ours.filter_map(|summary| summary.end_after(forks)).max();
        let is_in_use = !self.best.commands_until.is_zero() && !lineage.is_pending();
        let has_lost_log = is_in_use && self.node.log.last().is_none();
        Some(Admission { lineage, ballot, floor, has_lost_log })
    }

    /// What the survey is waiting for, to tell the operator. `None` if another round may be enough.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        let awaited = self.awaited_among(&self.witnesses());
        match () {
            () if awaited.is_none() && self.is_on_branch() => None,
            () if !self.rivals.is_empty() && !self.is_on_branch() => {
                Some(Awaited::Choice(self.rivals.iter().copied().collect()))
            }
            () => awaited.or(Some(Awaited::CatchUp)),
        }
    }

    fn awaited_among(&self, witnesses: &Witnesses) -> Option<Awaited> {
        let (missing, own) = (self.missing(), self.node.log.summary());
        let was_founded = self.best.last.is_some() || self.node.settings.cluster.is_some();
        let summaries = self.reports.values().map(|report| &report.summary).chain([&own]);
        let has_ledger = |it: &LogSummary| it.last.is_some() && it.branch() == self.best.branch();
        let some_voter_has_it = summaries.into_iter().any(has_ledger);
        // The log lists only this replica, but its settings name others, or it has met them. So
        // its disk is an old copy, from before they joined.
        let ids = self.best.members.nodes().map(|(id, _)| *id);
        let is_outgrown = (ids.eq([self.node.settings.id]) && !self.node.settings.join.is_empty())
            || self.has_met_the_others();
        match () {
            () if is_outgrown => Some(Awaited::CatchUp),
            () if was_founded && self.is_voter() && !missing.is_empty() => {
                Some(Awaited::Voters(missing))
            }
            () if self.best.last.is_none() => Some(Awaited::Founding),
            () if !self.is_voter() => Some(Awaited::leader_among(self.best.members.voter_ids())),
            () if self.is_outdated_among(witnesses) => Some(Awaited::LaterLedger),
            () if !some_voter_has_it => Some(Awaited::Recovery),
            () => witnesses.awaited(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use link::{Identity, Links, Tcp};
    use model::Fingerprint;

    use super::*;
    use crate::applier::tests::Sum;
    use crate::{MemoryDisk, Settings, lifecycle};

    /// Bug 303. No replica is known to report such a log, so the test makes one up.
    #[tokio::test(start_paused = true)]
    async fn a_newcomer_advises_no_recovery_if_the_newest_log_lists_no_voters() {
        let id = AnchorId(3);
        let settings = Settings::new(id, [(id, "unused".into())].into(), Fingerprint([0; 16]));
        let links = Links::new(Arc::new(Tcp), Identity::unchecked());
        let (machine, disk) = (Box::new(Sum(0)), Arc::new(MemoryDisk::new()));
        let node = lifecycle::start(settings, machine, links, disk, <_>::default()).await.unwrap();
        let mut survey = Survey::new(&node);
        survey.best.last = Some(LogId::new(Ballot { term: 1, node_id: AnchorId(0) }, 7));
        assert_eq!(survey.awaited(), Some(Awaited::CatchUp));
    }
}
