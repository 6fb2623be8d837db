//! The survey that a restarted replica makes of the others' logs and ballots, and what it concludes
//! from them. `rejoin` explains why.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, join3};
use protocol::AnchorId;
use protocol::cluster::Awaited;
use tokio::time::{Instant, timeout};

use crate::ancestry::{Ancestry, LogSummary};
use crate::founding::meeting::{successor, unsettled_sources};
use crate::founding::plan::founders;
use crate::founding::precedence::Rivalry;
use crate::membership::lost_disks::LostDisks;
use crate::membership::policy::{Member, any_quorum_resumes};
use crate::membership::rollbacks::{Writes, have_parted};
use crate::membership::standing::Hold;
use crate::node::Node;
use crate::raft::{Ballot, LEASE, LogId};
use crate::rpc::channel::introduce;
use crate::rpc::messages::{Reply, Report, Request};
use crate::{Error, versions};

/// How long a survey of locked voters waits for all of them. Hearing all is safe even if two disks are
/// old, so it is worth a short wait.
const AWAIT_ALL_FOR: Duration = Duration::from_millis(1_500);

/// The ballot and the floor with which a replica may take part.
#[derive(Default)]
pub(super) struct Admission {
    pub(super) ballot: Option<Ballot>,
    pub(super) floor: Option<LogId>,
    /// The voter's log is empty, and the disk that it had before may have acknowledged commands.
    pub(super) has_lost_log: bool,
    /// Some voter has not been heard.
    pub(super) is_partial: bool,
}

/// A survey in progress, which asks the other replicas for reports in rounds.
pub(super) struct Survey<'a> {
    node: &'a Node,
    started: Instant,
    /// The newest log that any round has come across, of the ledger that this replica should follow.
    best: LogSummary,
    /// The replicas whose last answer had a log that is a rival of `best`.
    rivals: BTreeSet<AnchorId>,
    /// The answers to the latest round of those that serve any ledger of this cluster.
    serving: Vec<Report>,
    /// Whether one of them serves the ledger of `best`.
    is_served: bool,
    /// What that round showed of the writes on this disk.
    pub(super) writes: Writes,
    /// The sources of foundings that keep this replica from voting, as of that round.
    unsettled: BTreeSet<AnchorId>,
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
        let stuck = best.last.is_none() && !node.settings.join.is_empty();
        Self {
            node,
            started: Instant::now(),
            best,
            rivals: BTreeSet::new(),
            serving: Vec::new(),
            is_served: false,
            writes: Writes::default(),
            unsettled: BTreeSet::new(),
            reports,
            learners: BTreeMap::new(),
            unchanged: false,
            stuck,
        }
    }

    pub(super) fn best(&self) -> &LogSummary {
        &self.best
    }

    /// The reports of the voters that answered the latest round.
    pub(super) fn reports(&self) -> impl Iterator<Item = &Report> {
        self.reports.values()
    }

    pub(super) fn serving(&self) -> impl Iterator<Item = &Report> {
        self.serving.iter()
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
    ///
    /// Returns the ledger that this replica must move to, if it is not on it.
    pub(super) async fn round(&mut self) -> Result<Option<Ancestry>, Error> {
        let (node, mut asked) = (self.node, self.voters());
        if asked.keys().eq([&node.settings.id]) || self.lost_disks().is_quorum_empty() {
            // A learner may show that the log is old.
            asked.extend(self.best.members.nodes().map(|(id, member)| (*id, member.clone())));
        }
        let sources = node.foundings.pledges().into_iter().map(|pledge| pledge.source);
        let sources = sources.chain(self.unsettled.iter().copied());
        asked.extend(sources.filter_map(|id| Some((id, self.best.members.get_node(&id)?.clone()))));
        asked.remove(&node.settings.id);
        let request = || match self.writes {
            // They must not go on serving, and may be unable to call this replica.
            Writes::LostBy(_) => Request::SwapReports(Box::new(node.report())),
            _ => Request::Report,
        };
        let calls = asked.iter().map(async |(id, member)| {
            match node.cluster.connections.get(*id, member).control.call(request()).await {
                Ok(Reply::Report(report)) => Some((*id, *report)),
                _ => None,
            }
        });
        let mut leads = BTreeSet::from_iter(node.log.lead());
        leads.extend(node.log.rivalry().obstacles(self.best.ledger()).map(|it| it.address.clone()));
        if self.stuck || self.is_alone() {
            leads.extend(node.settings.join.iter().cloned());
            let callers = node.cluster.callers.addresses().into_iter();
            leads.extend(callers.filter(|(id, _)| !self.reports.contains_key(id)).map(|it| it.1));
        }
        let introductions =
            leads.iter().map(|address| introduce(&node.cluster.connections.links, address));
        let (reports, introductions, unasked) =
            join3(join_all(calls), join_all(introductions), self.other_learners(&asked)).await;
        let mut reports: BTreeMap<_, _> = reports.into_iter().flatten().collect();
        let (empty, apart): (Vec<_>, _) =
            unasked.into_iter().partition(|report| report.summary.last.is_none());
        reports.extend(empty.into_iter().map(|report| (report.id, report)));
        let answers = reports.values().chain(introductions.iter().flatten()).chain(&apart);
        let mut told = node.cluster.callers.reports();
        told.retain(|it| it.serving && answers.clone().all(|answer| answer.id != it.id));
        let answers = Vec::from_iter(answers.chain(&told).filter(|it| !self.is_foreign(it)));
        self.choose_best(&answers);
        let is_gone = !answers.is_empty()
            && answers
                .iter()
                .all(|it| it.summary.ledger() != node.log.ledger() || !it.summary.is_whole());
        let voters = self.voters();
        let (reports, learners) = reports.into_iter().partition(|(id, _)| voters.contains_key(id));
        let boots = |reports: &BTreeMap<_, Report>| {
            Vec::from_iter(reports.iter().map(|(id, report)| (*id, report.boot_id)))
        };
        self.unchanged = boots(&reports) == boots(&self.reports);
        (self.reports, self.learners) = (reports, learners);
        versions::check(&node.versions.supported, self.best.members.membership())?;
        self.stuck = self.awaited().is_some();
        let is_copying = !node.log.summary().is_whole() && node.foundings.former().is_some();
        if is_copying && is_gone && self.next().is_none() && self.missing().is_empty() {
            // No voter has the ledger any more, so the next start takes back the log that was set aside.
            return Err(Error::Recovering);
        }
        Ok(self.next())
    }

    fn next(&self) -> Option<Ancestry> {
        self.best.ancestry.clone().filter(|next| Some(next.id) != self.node.log.ledger())
    }

    /// The reports of learners that hold another ledger, of which no voter may know.
    /// If one of two voters is empty, those of empty learners count too: see [`LostDisks`].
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
            let call = node.cluster.connections.get(*id, member).control.call(Request::Report);
            let Ok(Ok(Reply::Report(report))) = timeout(LEASE, call).await else { return None };
            node.standing.other_copies.note(&report);
            let is_apart = report.summary.ledger().is_some_and(|its| its != own);
            let has_lost_disk = report.summary.last.is_none()
                && member.ever_consulted
                && self.lost_disks().is_one_of_two_empty();
            (is_apart || has_lost_disk).then_some(*report)
        });
        join_all(calls).await.into_iter().flatten().collect()
    }

    /// Takes in the answers to a round.
    fn choose_best(&mut self, answers: &[&Report]) {
        let (node, own) = (self.node, self.node.report());
        if let Some(next) = successor(&own, answers)
            && next.summary.ledger() != self.best.ledger()
        {
            (self.best, self.rivals) = (next.summary.clone(), BTreeSet::new());
            if own.summary.last.is_none() {
                // It may have copied the choices of a ledger that it was about to follow.
                node.log.change_rivalry(Rivalry::forget_choices);
            }
        }
        let ours = self.best.ledger().or(node.log.ledger());
        for report @ Report { summary, .. } in answers.iter().copied().chain([&own]) {
            if summary.ledger() == ours
                && summary.last >= self.best.last
                && !have_parted(report, &own)
            {
                self.best = summary.clone();
            }
        }
        for Report { id, summary, .. } in answers {
            self.rivals.remove(id);
            if self.best.is_rival_of(summary) {
                self.rivals.insert(*id);
            }
        }
        let grown = answers.iter().find(|it| own.summary.is_outgrown_by(&it.summary, own.id));
        if let Some(grown) = grown.filter(|_| node.log.lead().is_none()) {
            node.log.set_lead(grown.address().clone());
        }
        node.metrics.rivals.set(self.rivals.len() as i64);
        self.serving = answers.iter().copied().filter(|it| it.serving).cloned().collect();
        self.is_served = self.serving.iter().any(|it| it.summary.ledger() == self.best.ledger());
        self.writes = Writes::of(&own, answers);
        answers.iter().for_each(|answer| node.standing.other_copies.note(answer));
        let is_in_service = super::service_mark::is_reported(&own, answers);
        node.standing.has_heard_of_service.fetch_or(is_in_service, Ordering::Relaxed);
        let is_listed = self.best.members.get_node(&own.id).is_some();
        let served = (self.is_served && is_listed).then(|| self.best.members.clone());
        node.standing.served_elsewhere.send_replace(served);
        node.log.change_rivalry(|rivalry| {
            for answer in answers {
                rivalry.copy_choices(own.summary.ledger().or(ours), answer);
                rivalry.note_replacement(&self.best, &answer.summary);
                rivalry.hear(&self.best, self.is_served, answer);
            }
        });
        let unsettled = self.best.ancestry.as_ref().map(|it| unsettled_sources(&own, it, answers));
        self.unsettled = unsettled.unwrap_or_default();
    }

    /// Whether this replica is the whole cluster, as far as it has found.
    pub(super) fn is_alone(&self) -> bool {
        let (settings, own) = (&self.node.settings, self.node.log.last());
        match self.best.last {
            None => settings.is_lone(),
            Some(_) => own == self.best.last && self.best.is_of_lone(settings.id),
        }
    }

    /// Whether this replica is a lone one, though it has met the cluster that grew out of it.
    fn has_met_the_others(&self) -> bool {
        self.is_alone() && self.node.log.lead().is_some()
    }

    /// Whether the ledger that this replica follows may go on. It waits for the operator if it has met a
    /// ledger over which it has no precedence, or if half its voters have left it.
    pub(super) fn may_go_on(&self) -> bool {
        let voters = self.best.members.voter_ids().count();
        let rivals = self.best.members.voter_ids().filter(|id| self.rivals.contains(id)).count();
        (self.is_served || rivals == 0 || 2 * rivals < voters)
            && !self.node.log.rivalry().stops(self.best.ledger())
            && !matches!(self.writes, Writes::LostBy(_))
            && !self.has_met_the_others()
            && (self.node.log.chosen().is_none() || self.node.report().has_chosen(&self.best))
    }

    /// Why that ledger may not go on.
    pub(super) fn hold(&self) -> Option<Hold> {
        (!self.may_go_on()).then_some(match self.writes {
            Writes::LostBy(_) => Hold::LostWrites,
            _ => Hold::OtherLedger,
        })
    }

    /// Whether a leader serves this replica's ledger from a log that has parted from its own.
    pub(super) fn is_led_apart(&self) -> bool {
        let own = self.node.report();
        let leads =
            |it: &Report| it.serving && it.summary.ballot.is_some_and(|by| by.node_id == it.id);
        !matches!(self.writes, Writes::Shared | Writes::Unshared)
            && self.reports().any(|it| leads(it) && have_parted(it, &own))
    }

    /// Whether this replica could vote on the word of its own disk, if that were trusted.
    pub(super) fn may_trust_disk(&self) -> bool {
        let node = self.node;
        node.log.is_caught_up()
            && node.foundings.pledges().is_empty()
            && !self.best.is_inherited
            && !self.is_outdated()
    }

    fn is_foreign(&self, report: &Report) -> bool {
        let own = self.node.log.summary().ledger().map(|ledger| ledger.cluster);
        let own = own.or(self.node.settings.cluster);
        own.zip(report.summary.ledger()).is_some_and(|(own, its)| own != its.cluster)
    }

    /// Whether some member has served under a later membership than the newest log has. That log's
    /// voters may all have been retired since, and must not serve beside their successors.
    pub(super) fn is_outdated(&self) -> bool {
        let Some((ancestry, entry)) = self.best.ancestry.as_ref().zip(*self.best.members.log_id())
        else {
            return false;
        };
        let reports = self.lost_disks().reports;
        reports.iter().filter(|report| !self.rivals.contains(&report.id)).any(|report| {
            let Some(last) = &report.last_membership else { return false };
            if last.ledger == ancestry.id {
                return (last.term, last.index) > (entry.leader_id.term, entry.index);
            }
            // A member that has lost the log of another ledger can no longer show that it replaced
            // this one. If this one serves or the member is pledged to it, the operator has kept it.
            let is_kept = self.is_served || report.is_pledged_to(&self.best);
            // An operator may also end a split by emptying all the disks of the other side.
            let is_emptied = |it: &Report| {
                Rivalry::read(&it.extensions).is_emptied(last.ledger, ancestry.id, &reports)
            };
            last.replaces(ancestry.id)
                && report.held().last.is_none()
                && !is_kept
                && !reports.iter().any(is_emptied)
        })
    }

    fn lost_disks(&self) -> LostDisks<'_> {
        let others = self.reports.values().chain(self.learners.values()).cloned();
        LostDisks { log: &self.best, reports: others.chain([self.node.report()]).collect() }
    }

    fn missing(&self) -> Vec<AnchorId> {
        let heard = |id: &AnchorId| *id == self.node.settings.id || self.reports.contains_key(id);
        self.voters().into_keys().filter(|id| !heard(id)).collect()
    }

    /// Whether the voters that have answered are enough, although they are not all.
    fn has_heard_enough(&self) -> bool {
        self.started.elapsed() >= AWAIT_ALL_FOR
            && 2 * self.missing().len() < self.voters().len()
            && self.is_quorum_enough()
    }

    /// Whether a voter may take part on the word of a quorum.
    fn is_quorum_enough(&self) -> bool {
        let lost_disks = self.lost_disks();
        // The voter that is missing may be the only one that still has the ledger of a recovery.
        let mut memberships =
            lost_disks.reports.iter().filter_map(|it| it.last_membership.as_ref());
        let is_replaced =
            memberships.any(|it| self.best.ledger().is_some_and(|own| it.replaces(own)));
        (any_quorum_resumes(self.best.members.membership()) || self.lacks_only_the_dead())
            && lost_disks.empty_voters() <= 1
            && (self.is_served || !is_replaced)
    }

    /// Whether the voters were locked without those that are missing, but not without this one, and the rest are sound.
    fn lacks_only_the_dead(&self) -> bool {
        let is_excused = |id| self.best.members.get_node(&id).is_some_and(|it| it.locked);
        !is_excused(self.node.settings.id)
            && self.missing().into_iter().all(is_excused)
            && self.reports().all(Report::is_sound)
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
        let differs = |it: &&Report| {
            it.model.zip(self.node.settings.model).is_some_and(|(its, own)| its != own)
        };
        self.reports().filter(differs).map(|report| report.id).collect()
    }

    /// Whether they are a majority. A witness would vote for either side, so it is counted with them.
    pub(super) fn is_outnumbered(&self) -> bool {
        let (others, witnesses) =
            (self.other_models().len(), self.reports().filter(|it| it.is_witness()).count());
        others > 0 && others + witnesses > self.voters().len() / 2
    }

    /// The other voters' logs. Those that a rollback has parted from this one hold none of its promises, and
    /// no candidate on this side could reach a floor that they set.
    fn logs(&self) -> impl Iterator<Item = &LogSummary> {
        let own = self.node.report();
        self.reports().filter(move |it| !have_parted(it, &own)).map(|it| &it.summary)
    }

    /// The terms on which this voter may take part. `None` if it needs another round.
    pub(super) fn admission(&self) -> Option<Admission> {
        let is_settled = self.unchanged && self.awaited().is_none();
        let ledger = self.best.ledger().filter(|_| is_settled)?;
        let summaries = || self.logs();
        // An empty replica cannot tell which of two clusters it belongs to.
        let is_bound =
            self.node.log.summary().last.is_some() || self.node.settings.cluster.is_some();
        let mut clusters = summaries().filter_map(|summary| summary.ledger());
        if !is_bound && clusters.any(|its| its.cluster != ledger.cluster) {
            return None;
        }
        // A replica that has yet to finish its copy may have voted in this ledger before it restarted.
        let related = summaries().filter(|summary| !self.best.is_rival_of(summary));
        let ballot = related.filter_map(|summary| summary.ballot).max();
        let ours = summaries().filter(|summary| summary.ledger() == Some(ledger));
        let floor = ours.filter_map(|summary| summary.last).max();
        let (has_lost_log, is_partial) = (self.has_lost_log(), !self.missing().is_empty());
        Some(Admission { ballot, floor, has_lost_log, is_partial })
    }

    /// See [`Admission::has_lost_log`].
    pub(super) fn has_lost_log(&self) -> bool {
        self.lost_disks().is_empty(&self.node.report())
    }

    /// The floor of an [`Admission`], had only a quorum answered, and those with the longest logs been
    /// silent. `None` if such a quorum would not have been enough.
    pub(super) fn floor_of_a_quorum(&self) -> Option<LogId> {
        let may_leave_out_any = any_quorum_resumes(self.best.members.membership());
        self.admission()
            .filter(|_| self.is_voter() && may_leave_out_any && self.is_quorum_enough())?;
        let logs = self.logs().filter(|it| !self.best.is_rival_of(it));
        let last = |log: &LogSummary| log.last.filter(|_| log.ledger() == self.best.ledger());
        let mut lasts = Vec::from_iter(logs.map(last));
        lasts.sort();
        *lasts.get(self.voters().len() / 2 - 1)?
    }

    /// What the survey is waiting for, to tell the operator. `None` if another round may be enough.
    pub(super) fn awaited(&self) -> Option<Awaited> {
        let mut rivals = self.rivals.clone();
        rivals.extend(self.node.log.rivalry().obstacles(self.best.ledger()).map(|it| it.holder));
        if let Writes::LostBy(losers) = &self.writes {
            rivals.extend(losers);
        }
        if !self.may_go_on() && !rivals.is_empty() {
            return Some(Awaited::Choice(rivals.into_iter().collect()));
        }
        let (missing, own) = (self.missing(), self.node.log.summary());
        let was_founded = self.best.last.is_some() || self.node.settings.cluster.is_some();
        let summaries = self.reports.values().map(|report| &report.summary).chain([&own]);
        let has_ledger = |it: &LogSummary| it.is_whole() && it.ledger() == self.best.ledger();
        let some_voter_has_it = summaries.into_iter().any(has_ledger);
        // The log lists only this replica, but its settings name others. So its disk is an old copy,
        // from before they joined.
        let ids = self.best.members.nodes().map(|(id, _)| *id);
        let is_outgrown = ids.eq([self.node.settings.id]) && !self.node.settings.join.is_empty();
        match () {
            () if is_outgrown || self.has_met_the_others() => Some(Awaited::CatchUp),
            () if self.best.is_inherited && !(self.is_voter() && missing.is_empty()) => {
                Some(Awaited::Upgrade(missing))
            }
            () if was_founded
                && self.is_voter()
                && !missing.is_empty()
                && !self.has_heard_enough() =>
            {
                Some(Awaited::Voters(missing))
            }
            () if self.best.last.is_none() => (!self.is_alone()).then_some(Awaited::Founding),
            () if !self.is_voter() => Some(Awaited::leader_among(self.best.members.voter_ids())),
            () if self.is_outdated() => Some(Awaited::LaterLedger),
            () if !some_voter_has_it => Some(Awaited::Recovery),
            () if !self.may_go_on() => Some(Awaited::CatchUp),
            () if !self.unsettled.is_empty() => {
                Some(Awaited::Voters(self.unsettled.iter().copied().collect()))
            }
            () => self.lost_disks().awaited(),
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
