//! What `draftmesh anchors` and `draftmesh model` do, over the simulated network.

use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Links, Purpose, Simulated};
use protocol::Address;
use protocol::maintenance::{Reply, Request};
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use replication::operator::{choose, plan_choice, plan_recovery, recover};
use secrets::remote::accept_loss;
use tokio::time::{sleep, timeout};

use super::parts::anchor_id;
use crate::faults::Host;

const TIMEOUT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);

pub(super) fn links() -> Links {
    Links::new(Arc::new(Simulated), Identity::unchecked())
}

/// Forces a recovery if the anchors allow one, and gives up after `wait`.
pub(super) async fn force_recovery(anchors: Vec<Address>, most_missing: usize, wait: Duration) {
    let links = links();
    if let Ok(plan) = plan_recovery(&links, &anchors).await
        && plan.missing.len() <= most_missing
    {
        _ = recover(&links, &anchors, &plan, wait).await;
    }
}

/// Gives up every ledger but that of the machine `keeper`, tries until no other is left, and accepts the loss.
pub(super) async fn keep_ledger_of(keeper: u32, anchors: Vec<Address>) {
    let links = links();
    loop {
        if let Ok(choice) = plan_choice(&links, &anchors, anchor_id(keeper)).await
            && choose(&links, &anchors, &choice, TIMEOUT).await.is_ok()
        {
            break;
        }
        sleep(RETRY).await;
    }
    while accept_loss(&links, &Host::Anchor(keeper).address()).await.is_err() {
        sleep(RETRY).await;
    }
}

/// Makes the request of each anchor in turn, until the list `is_done` or there is nothing to do.
pub(super) async fn repeat(
    request: AdminRequest,
    mut anchors: Vec<Address>,
    is_done: impl Fn(&[AnchorInfo]) -> bool,
) {
    let links = links();
    loop {
        anchors.rotate_left(1);
        let ask = async {
            let link = links.dial(&anchors[0], Purpose::Operator).await?;
            let (mut sender, mut receiver) = link.split();
            sender.send(&request).await?;
            let answer: Result<Vec<AnchorInfo>, AdminError> = receiver.recv().await?;
            Ok::<_, link::Error>(answer)
        };
        match timeout(TIMEOUT, ask).await {
            Ok(Ok(Ok(list))) if is_done(&list) => return,
            Ok(Ok(Ok(list))) => anchors = list.into_iter().map(|it| it.address).collect(),
            Ok(Ok(Err(
                AdminError::Unknown(_) | AdminError::Removed(_) | AdminError::LastAvailable,
            ))) if !matches!(request, AdminRequest::Remove(_)) => {
                return;
            }
            _ => {}
        }
        sleep(RETRY).await;
    }
}

/// Gives an order to each anchor in turn, until one has carried it out.
pub(super) async fn order(request: Request, anchors: Vec<Address>) {
    for anchor in anchors {
        let ask = async {
            let link = links().dial(&anchor, Purpose::Maintenance).await?;
            let (mut sender, mut receiver) = link.split::<Request, Reply>();
            sender.send(&request).await?;
            receiver.recv().await
        };
        if let Ok(Ok(Ok(_))) = timeout(TIMEOUT, ask).await {
            return;
        }
    }
}
