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
use protocol::AnchorId;
use tokio::time::{Instant, sleep, timeout_at};

use crate::Status;
use crate::membership::appointment::APPOINTED_FOR;
use crate::node::Node;
use crate::raft::LEASE;
use crate::rpc::dispatch::ask_member;
use crate::rpc::messages::Request;

const RENEW_EVERY: Duration = Duration::from_millis(100);
/// A deputy that has not served for this long lets its appointment run out, so that another can have it.
const GIVE_UP_AFTER: Duration = Duration::from_secs(2);

/// Asks to be the deputy whenever a witness leads for longer than a handover takes.
pub(crate) async fn volunteer(node: &Node) -> Infallible {
    let cluster = &node.cluster;
    let (mut status, mut members) = (cluster.watch_status(), cluster.watch_members());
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
        cluster.change_status(|old| Status { is_deputy: false, ..old });
    }
}

/// Returns once the witness has refused, or the appointment has run out.
async fn serve_under(node: &Node, witness: AnchorId, model: Fingerprint) {
    let cluster = &node.cluster;
    sleep(LEASE).await;
    let (mut renewed, mut served) = (Instant::now(), Instant::now());
    while node.condition.is_fit() && served.elapsed() < GIVE_UP_AFTER {
        let (asked, request) = (Instant::now(), Request::Deputize(node.settings.id, model));
        let answer = timeout_at(renewed + APPOINTED_FOR, ask_member(node, witness, request)).await;
        if !matches!(answer, Ok(Some(_))) {
            return;
        }
        renewed = asked;
        cluster.change_status(|old| Status { is_deputy: true, ..old });
        if cluster.status().serving {
            served = asked;
        }
        sleep(RENEW_EVERY).await;
    }
    cluster.change_status(|old| Status { is_deputy: false, ..old });
    sleep(2 * APPOINTED_FOR).await;
}
