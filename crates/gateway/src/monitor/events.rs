//! Compares two overviews of the cluster, and describes what changed as events for the dashboard's
//! charts, such as a failover or an election.

use std::collections::BTreeMap;

use protocol::cells::Stage;
use secrets::Grants;
use serde::Serialize;

use super::overview::{Anchor, Cell, Cluster, Health, Overview, Role, Service};

/// Something that an operator would want marked on a chart.
#[derive(Clone, Serialize)]
pub(crate) struct Event {
    /// When it was noticed, in seconds since 1970.
    pub(super) at: u64,
    pub(super) kind: Kind,
    pub(super) text: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Kind {
    Failure,
    Recovery,
    Change,
}

pub(super) fn between(before: &Overview, after: &Overview) -> Vec<(Kind, String)> {
    let mut events = anchors(&before.cluster, &after.cluster);
    events.extend(outage(&before.cluster, &after.cluster, "The service is back."));
    events.extend(members(&before.cluster, &after.cluster));
    events.extend(after.service.iter().flat_map(|now| parts(before.service.as_ref(), now)));
    for gateway in &after.gateways {
        let (name, was) =
            (&gateway.name, before.gateways.iter().find(|it| it.name == gateway.name));
        events.extend(match (was.map(|it| it.answering), gateway.answering) {
            (Some(true), false) => {
                Some((Kind::Failure, format!("Gateway {name} stopped reporting.")))
            }
            (Some(false), true) => Some((Kind::Recovery, format!("Gateway {name} is back."))),
            _ => None,
        });
    }
    if let Some(model) = after.model.as_ref().filter(|_| before.model != after.model) {
        events.push((Kind::Change, format!("The model is now {model}.")));
    }
    events
}

/// What has happened in each cell and in the directory.
fn parts(before: Option<&Service>, after: &Service) -> Vec<(Kind, String)> {
    let Some(before) = before else {
        return vec![(Kind::Change, "The cluster has become a cell of a service.".into())];
    };
    let (mut events, mut former) = (Vec::new(), BTreeMap::from_iter(before.parts()));
    for (part, now) in after.parts() {
        let Some(was) = former.remove(&part) else {
            events.push((Kind::Change, format!("{part} was added.")));
            continue;
        };
        let outage = outage(was, now, "It serves again.");
        let within = anchors(was, now).into_iter().chain(outage).chain(members(was, now));
        events.extend(within.map(|(kind, text)| (kind, format!("In {part}: {text}"))));
    }
    events
        .extend(former.keys().map(|part| (Kind::Change, format!("{part} has left the service."))));
    for Cell { id, stage, model, .. } in &after.cells {
        let Some(was) = before.cells.iter().find(|cell| cell.id == *id) else { continue };
        let requests = if *stage == Stage::Serving { "requests" } else { "no more requests" };
        let changes = [
            (was.model != *model).then(|| format!("{id} now has the model {model}.")),
            (was.stage != *stage).then(|| format!("{id} is sent {requests}.")),
        ];
        events.extend(changes.into_iter().flatten().map(|text| (Kind::Change, text)));
    }
    events
}

fn outage(before: &Cluster, after: &Cluster, recovery: &str) -> Option<(Kind, String)> {
    match (before.health == Health::Down, after.health == Health::Down) {
        (false, true) => Some((Kind::Failure, after.summary.clone())),
        (true, false) => Some((Kind::Recovery, recovery.into())),
        _ => None,
    }
}

/// Elections, anchors that have become slow or fast, and witnesses that have gone or returned.
fn members(before: &Cluster, after: &Cluster) -> Vec<(Kind, String)> {
    let mut events = Vec::new();
    let leader = |it: &Cluster| it.ledger.as_ref().and_then(|it| Some((it.leader?, it.term)));
    if let Some((anchor, term)) = leader(after).filter(|&now| Some(now) != leader(before)) {
        events.push((Kind::Change, format!("{anchor} leads the ledger, in term {term}.")));
    }
    for anchor in &after.anchors {
        let was = before.anchors.iter().find(|it| it.id == anchor.id);
        events.extend(
            match (was.and_then(Anchor::describe_slowness), anchor.describe_slowness()) {
                (None, Some(sentence)) => Some((Kind::Failure, sentence)),
                (Some(_), None) if anchor.slowness.is_some() => {
                    Some((Kind::Recovery, format!("{} is no longer slow.", anchor.id)))
                }
                _ => None,
            },
        );
    }
    for witness in &after.witnesses {
        let (address, was) =
            (&witness.address, before.witnesses.iter().find(|it| it.id == witness.id));
        events.extend(match (was.map(|it| it.answering), witness.answering) {
            (Some(true), false) => {
                Some((Kind::Failure, format!("The witness at {address} stopped answering.")))
            }
            (Some(false), true) => {
                Some((Kind::Recovery, format!("The witness at {address} answers.")))
            }
            _ => None,
        });
    }
    events
}

/// Remembers which keys and join tokens have been seen, and whether each was in force.
///
/// Revoked keys are compared too, and by their ids. So a key gives both its events even if it was
/// added and revoked between two samples, or if another has taken its name.
#[derive(Default)]
pub(super) struct KeyEvents(Option<Grants>);

impl KeyEvents {
    /// Describes what has changed since the last call.
    pub(super) fn take(&mut self, grants: &Grants) -> Vec<String> {
        let (known, mut events) = (self.0.get_or_insert_with(|| grants.clone()), Vec::new());
        for grant in grants.not_in(known) {
            let describe = |verb| format!("The {} {} was {verb}.", grant.kind, grant.name);
            events.extend(known.latest(&grant).is_none().then(|| describe("added")));
            events.extend((!grant.is_in_force()).then(|| describe("revoked")));
        }
        *known = grants.clone();
        events
    }
}

fn anchors(before: &Cluster, after: &Cluster) -> Vec<(Kind, String)> {
    use Role::{Drained, Follower, Leader, NotServing, Unreachable};
    // An overview with no anchors means that this gateway reached none, not that they were removed.
    if before.anchors.is_empty() || after.anchors.is_empty() {
        return Vec::new();
    }
    let role =
        |cluster: &Cluster, id| cluster.anchors.iter().find(|it| it.id == id).map(|it| it.role);
    let mut ids: Vec<_> = before.anchors.iter().chain(&after.anchors).map(|it| it.id).collect();
    ids.sort_unstable();
    ids.dedup();
    let event = |id| {
        let (kind, what) = match (role(before, id), role(after, id)) {
            (None, _) => (Kind::Change, "joined"),
            (_, None) => (Kind::Change, "was removed"),
            (Some(Leader | Follower), Some(Unreachable)) if can_fail_over(after) => {
                (Kind::Failure, "stopped answering, and its streams fail over")
            }
            (Some(was), Some(Unreachable)) if was != Unreachable => {
                (Kind::Failure, "stopped answering")
            }
            (Some(Leader | Follower), Some(NotServing)) => (Kind::Failure, "stopped serving"),
            (Some(was), Some(Drained)) if was != Drained => (Kind::Change, "is drained"),
            (Some(Unreachable | NotServing | Drained), Some(Leader | Follower)) => {
                (Kind::Recovery, "is serving")
            }
            _ => return None,
        };
        Some((kind, format!("{id} {what}.")))
    };
    let unseen = after.anchors.iter().flat_map(|anchor| unseen_drains(before, anchor));
    ids.into_iter().filter_map(event).chain(unseen).collect()
}

/// An anchor that has lost its quorum takes a moment to notice, and says that it serves until then.
fn can_fail_over(cluster: &Cluster) -> bool {
    let anchors = cluster.anchors.iter().map(|it| (it.voter, it.role != Role::Unreachable));
    let witnesses = cluster.witnesses.iter().map(|it| (it.voter, it.answering));
    let voters = anchors.chain(witnesses).filter(|&(is_voter, _)| is_voter);
    let (answering, silent): (Vec<_>, Vec<_>) = voters.partition(|&(_, answers)| answers);
    cluster.health != Health::Down && answering.len() > silent.len()
}

/// The drains since `before` that a comparison of the anchor's roles does not show, with their resumes.
fn unseen_drains(before: &Cluster, anchor: &Anchor) -> Vec<(Kind, String)> {
    let Some(was) = before.anchors.iter().find(|it| it.id == anchor.id) else { return Vec::new() };
    let activities = was.activity.as_ref().zip(anchor.activity.as_ref());
    let drains = activities.map_or(0, |(then, now)| now.drains.saturating_sub(then.drains));
    let is_drained = anchor.role == Role::Drained;
    let seen = u32::from(is_drained && was.role != Role::Drained);
    let mut pair = [(Kind::Change, "is drained"), (Kind::Recovery, "is serving")];
    pair.rotate_left(is_drained.into());
    (seen..drains)
        .flat_map(|_| pair)
        .map(|(kind, what)| (kind, format!("{} {what}.", anchor.id)))
        .collect()
}

#[cfg(test)]
mod tests {
    use protocol::AnchorId;
    use protocol::report::{Listed, Report};

    use super::*;

    fn overview(answering: &[u32], term: u64) -> Overview {
        let report = |&id| {
            let mut report = Report { anchor: AnchorId(id), serving: true, ..Report::default() };
            let listed = |id| Listed { id: AnchorId(id), voter: true, ..Listed::default() };
            report.ledger.anchors = (0..3).map(listed).collect();
            (report.ledger.leader, report.ledger.term) = (Some(AnchorId(answering[0])), term);
            report
        };
        Overview::of_cluster(&Vec::from_iter(answering.iter().map(report)))
    }

    #[test]
    fn the_leaders_death_is_a_failover_and_an_election_and_a_quiet_hour_is_nothing() {
        let (whole, hurt) = (overview(&[0, 1, 2], 1), overview(&[1, 2], 2));
        assert_eq!(between(&whole, &whole), []);
        let failover = "anchor-0 stopped answering, and its streams fail over.";
        let election = "anchor-1 leads the ledger, in term 2.";
        assert_eq!(
            between(&whole, &hurt),
            [(Kind::Failure, failover.into()), (Kind::Change, election.into())]
        );
        assert_eq!(
            between(&hurt, &overview(&[1, 0, 2], 2)),
            [(Kind::Recovery, "anchor-0 is serving.".into())]
        );
    }

    #[test]
    fn no_stream_is_said_to_fail_over_once_the_quorum_is_lost() {
        let events = between(&overview(&[1, 2], 2), &overview(&[1], 2));
        assert_eq!(events, [(Kind::Failure, "anchor-2 stopped answering.".into())]);
    }
}
