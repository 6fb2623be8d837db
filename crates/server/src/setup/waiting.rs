//! How the commands that set up servers wait for anchors: for a limited time, and never in silence.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use link::{Links, Tcp};
use protocol::maintenance::Inspection;
use protocol::{Address, ClusterId};
use replication::operator::Refusal;
use secrets::remote::Reading;
use secrets::{Folder, Role, ServerFingerprint};
use tokio::time::{Instant, sleep};

use crate::maintenance::Session;
use crate::models::START_TIMEOUT;
use crate::secrets::imports;

/// How often a command looks for the reason why it is waiting.
const EXPLAIN_EVERY: Duration = Duration::from_secs(5);
pub(super) const BETWEEN_QUESTIONS: Duration = Duration::from_millis(200);

/// Links that take up new certificates from `folder`, since a rotation may come during a long wait.
pub(super) fn links(folder: &Folder) -> Result<Links> {
    Ok(Links::new(Arc::new(Tcp), folder.followed_identity(Role::Anchor)?))
}

struct Wait {
    deadline: Instant,
    last_reason: String,
}

impl Wait {
    fn begin() -> Self {
        Self { deadline: Instant::now() + START_TIMEOUT, last_reason: String::new() }
    }

    /// Prints `reason` if it is new, and fails with it once the time is up.
    fn go_on(&mut self, awaited: &str, reason: String) -> Result<()> {
        ensure!(
            Instant::now() < self.deadline,
            "gave up waiting for {awaited}: {reason}. Run `draftmesh doctor` there"
        );
        if reason != self.last_reason {
            println!("Still waiting for {awaited}: {reason}");
        }
        self.last_reason = reason;
        Ok(())
    }
}

/// Waits until the anchor at `address` has started, and `is_ready` holds.
pub(super) async fn await_anchor(
    links: &Links,
    address: &Address,
    is_ready: fn(&Inspection) -> bool,
) -> Result<Inspection> {
    let (mut wait, mut explained) = (Wait::begin(), Instant::now());
    loop {
        if let Ok(Session { found, .. }) = Session::open(links, address).await
            && is_ready(&found)
        {
            return Ok(found);
        }
        if explained.elapsed() >= EXPLAIN_EVERY {
            wait.go_on(address, obstacle_at(links, address).await)?;
            explained = Instant::now();
        }
        sleep(BETWEEN_QUESTIONS).await;
    }
}

/// Why the anchor at `address` does not serve, in its own words if it can be asked.
async fn obstacle_at(links: &Links, address: &Address) -> String {
    let members = match Session::open(links, address).await {
        Ok(session) => Vec::from_iter(session.found.anchors.into_values()),
        Err(error) => {
            return format!(
                "it does not answer ({}). Check that its anchor was started. That anchor's log shows \
                 whether it is loading the model, or fails to start",
                error.root_cause()
            );
        }
    };
    let Err(silence) = Reading::of_first(links, std::slice::from_ref(address), None).await else {
        return "it is joining the cluster".into();
    };
    let serving = Session::open_some(links, &members).await;
    without_false_alarm(silence.reason, serving.iter().any(|it| it.found.serving))
}

/// A newcomer that has yet to hear from the leader takes that for an outage. No recovery is needed, or possible,
/// while the `cluster_serves`.
fn without_false_alarm(reason: String, cluster_serves: bool) -> String {
    match cluster_serves && reason.contains("anchors recover") {
        true => {
            "the cluster is serving, and it has yet to catch up. If this lasts, read its log".into()
        }
        false => reason,
    }
}

/// Founds a cluster of `anchors`, which were invited from the server that has the folder `own`.
pub(super) async fn found(links: &Links, anchors: &[Address], own: &Folder) -> Result<ClusterId> {
    let mut wait = Wait::begin();
    loop {
        let reason = match imports::found(links, anchors, &[], own, EXPLAIN_EVERY).await {
            Err(Refusal::NotServing) => obstacle_at(links, &anchors[0]).await,
            Err(it @ (Refusal::NoAnswer(..) | Refusal::Missing(_) | Refusal::TooFew)) => {
                it.to_string()
            }
            outcome => return Ok(outcome?),
        };
        check_none_swapped(links, anchors, own).await?;
        wait.go_on("the anchors", reason)?;
    }
}

/// A bare server does not know its name, so it takes any invitation. The key that it was sent shows which.
async fn check_none_swapped(links: &Links, anchors: &[Address], own: &Folder) -> Result<()> {
    let pinned = own.pins()?.servers;
    for Session { address, found, .. } in Session::open_some(links, anchors).await {
        let shown = found.server_certificate.as_deref().map(ServerFingerprint::of);
        let invited = pinned.iter().find(|(_, server)| Some(*server) == shown.as_ref());
        if let Some((meant, _)) = invited.filter(|(meant, _)| **meant != address) {
            bail!(
                "the server at {address} has run the `join` command that was for {meant}. Run this \
                 again, and then each new command on the server that it names"
            );
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use protocol::AnchorId;
    use protocol::cluster::Awaited;

    use super::*;

    #[test]
    fn a_recovery_is_suggested_only_while_the_cluster_does_not_serve() {
        let no_leader = Awaited::leader_among([0, 1, 2].map(AnchorId)).to_string();
        assert_eq!(without_false_alarm(no_leader.clone(), false), no_leader);
        assert!(!without_false_alarm(no_leader, true).contains("recover"));
        let split = Awaited::Choice(vec![AnchorId(1)]).to_string();
        assert_eq!(without_false_alarm(split.clone(), true), split);
    }
}
