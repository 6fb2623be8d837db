//! How a cluster serves while its witness leads.
//!
//! If the anchors reach the witness but not one another, only the witness can lead. It has neither a model
//! nor the settings by which a leader places streams, so it appoints an anchor as its *deputy* to do that.
//! It then takes proposals only from anchors that have the deputy's model, as the deputy would if it led.
//! With no deputy it confirms nothing, so that no replica claims to serve.
//!
//! An appointment is a lease. It keeps two anchors from doing the work at once, but no answer relies on it.

use std::convert::Infallible;
use std::time::Duration;

use model::Fingerprint;
use openraft::async_runtime::WatchReceiver;
use protocol::AnchorId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::applier::Raft;
use crate::node::Node;
use crate::raft::LEASE;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::Request;
use crate::{Status, lock};

const APPOINTED_FOR: Duration = Duration::from_secs(1);
const RENEW_EVERY: Duration = Duration::from_millis(100);
/// A deputy that has not served for this long lets its appointment run out, so that another can have it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

/// A witness's record of its deputy.
#[derive(Clone, Copy)]
pub(crate) struct Appointment {
    deputy: AnchorId,
    model: Fingerprint,
    renewed: Instant,
}

fn appointment(node: &Node) -> Option<Appointment> {
    let latest = *lock(&node.appointment);
    latest.filter(|it| it.renewed.elapsed() < APPOINTED_FOR && node.cluster.is_led_here())
}

/// The model that other replicas must have for this one to work with them, if it matters.
pub(crate) fn required_model(node: &Node) -> Option<Fingerprint> {
    node.settings.model.or_else(|| Some(appointment(node)?.model))
}

/// Whether this replica is a witness that needs a deputy and has none. Witnesses that are the only voters,
/// as after a forced recovery, need none, since no anchor could otherwise come to vote again.
pub(crate) fn is_lacking(node: &Node) -> bool {
    let votes_beside_an_anchor = || {
        let members = node.cluster.members();
        members.voter_ids().any(|id| members.get_node(&id).is_some_and(|it| !it.witness))
    };
    required_model(node).is_none() && votes_beside_an_anchor()
}

/// Makes or renews an appointment, unless another anchor has it. The deputy must have the model of a quorum,
/// as it would to win an election.
pub(crate) fn appoint(node: &Node, raft: &Raft, deputy: AnchorId, model: Fingerprint) -> bool {
    let metrics = raft.metrics().borrow_watched().clone();
    let voters = || metrics.membership_config.voter_ids();
    let agrees = |id: &AnchorId| {
        *id == node.settings.id
            || (node.cluster.is_following(&metrics, *id)
                && node.cluster.callers.accepts_model(*id, model))
    };
    let is_granted = match appointment(node) {
        Some(present) => (present.deputy, present.model) == (deputy, model),
        None => {
            node.cluster.is_led_here() && 2 * voters().filter(agrees).count() > voters().count()
        }
    };
    if is_granted {
        *lock(&node.appointment) = Some(Appointment { deputy, model, renewed: Instant::now() });
    }
    is_granted
}

/// Asks to be the deputy whenever a witness leads for longer than a handover takes.
pub(crate) async fn volunteer(node: &Node) -> Infallible {
    let (mut status, mut members) = (node.cluster.watch_status(), node.cluster.watch_members());
    loop {
        let leader = status.borrow_and_update().leader;
        members.mark_unchanged();
        let is_witness = |id: &AnchorId| members.borrow().get_node(id).is_some_and(|it| it.witness);
        let Some((witness, model)) = leader.filter(is_witness).zip(node.settings.model) else {
            tokio::select! {
                biased;
                _ = status.changed() => continue,
                _ = members.changed() => continue,
            }
        };
        tokio::select! {
            biased;
            _ = status.wait_for(|now| now.leader != leader) => {}
            () = serve_under(node, witness, model) => {}
        }
        node.cluster.change_status(|old| Status { is_deputy: false, ..old });
    }
}

/// Returns once the witness has refused, or the appointment has run out.
async fn serve_under(node: &Node, witness: AnchorId, model: Fingerprint) {
    sleep(LEASE).await;
    let (mut renewed, mut served) = (Instant::now(), Instant::now());
    while node.condition.is_fit() && served.elapsed() < GIVE_UP_AFTER {
        let (asked, request) = (Instant::now(), Request::Deputize(node.settings.id, model));
        let answer = timeout_at(renewed + APPOINTED_FOR, ask_member(node, witness, request)).await;
        if !matches!(answer, Ok(Some(_))) {
            return;
        }
        renewed = asked;
        node.cluster.change_status(|old| Status { is_deputy: true, ..old });
        if node.cluster.status().serving {
            served = asked;
        }
        sleep(RENEW_EVERY).await;
    }
    node.cluster.change_status(|old| Status { is_deputy: false, ..old });
    sleep(2 * APPOINTED_FOR).await;
}
