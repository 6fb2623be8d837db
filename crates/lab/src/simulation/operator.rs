//! What `draftmesh anchors` does, over the simulated network.

use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Links, Purpose, Simulated};
use protocol::Address;
use protocol::operating::{AdminError, AdminRequest, AnchorInfo};
use tokio::time::{sleep, timeout};

const TIMEOUT: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);

/// Gives the order to each of the anchors in turn, until it has taken effect.
pub(super) async fn order(order: AdminRequest, mut anchors: Vec<Address>) {
    let links = Links::new(Arc::new(Simulated), Identity::unchecked());
    loop {
        anchors.rotate_left(1);
        let ask = async {
            let link = links.dial(&anchors[0], Purpose::Operator).await?;
            let (mut sender, mut receiver) = link.split();
            sender.send(&order).await?;
            let answer: Result<Vec<AnchorInfo>, AdminError> = receiver.recv().await?;
            Ok::<_, link::Error>(answer)
        };
        match (timeout(TIMEOUT, ask).await, order) {
            (Ok(Ok(Ok(list))), AdminRequest::Remove(id)) if list.iter().any(|it| it.id == id) => {
                anchors = list.into_iter().map(|it| it.address).collect();
            }
            (Ok(Ok(Ok(_) | Err(AdminError::Unknown(_)))), _) => return,
            (Ok(Ok(Err(AdminError::LastAvailable))), AdminRequest::Drain(_)) => return,
            _ => {}
        }
        sleep(RETRY).await;
    }
}
