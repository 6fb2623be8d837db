//! The anchor's door for `draftmesh anchors`.

use ledger::Ledger;
use link::Link;

/// Answers each order with the roll, until the link ends.
pub(crate) async fn serve(ledger: Ledger, link: Link) {
    let (mut answers, mut orders) = link.split();
    while let Ok(order) = orders.recv().await
        && answers.send(&ledger.obey(order).await).await.is_ok()
    {}
}
