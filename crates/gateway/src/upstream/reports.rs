//! Asking every anchor for its report.

use std::time::Duration;

use protocol::report::{GatewayReport, Report};
use tokio::time::timeout;

use super::cluster::Upstream;

/// An anchor that has not answered by now is left out.
const TIMEOUT: Duration = Duration::from_millis(1500);

impl Upstream {
    /// Has the anchors pass this gateway's report on to the others. With a `pick`, only the serving
    /// anchor that it falls on does.
    pub(crate) fn publish(&self, report: &GatewayReport, pick: Option<usize>) {
        self.router().publish(report, pick);
    }

    /// The reports of the anchors that answer, listing only peers whose names hold `named`, if given.
    pub(crate) async fn survey(&self, named: Option<&str>) -> Vec<Report> {
        let mut answers = self.router().survey(named);
        let mut reports = Vec::new();
        let gather = async {
            while let Some(report) = answers.recv().await {
                reports.push(report);
            }
        };
        timeout(TIMEOUT, gather).await.ok();
        reports
    }
}
