//! Serves `draftmesh anchors`.

use ledger::Ledger;
use link::Link;

/// Answers each request with the list of anchors, until the link ends.
pub(crate) async fn serve(ledger: Ledger, link: Link) {
    let (mut answers, mut requests) = link.split();
    while let Ok(request) = requests.recv().await
        && answers.send(&ledger.administer(request).await).await.is_ok()
    {}
}
