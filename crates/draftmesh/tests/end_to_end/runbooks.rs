//! Checks that every alert links to an entry in the runbooks that exists.

#[test]
fn every_alert_has_a_runbook_and_every_runbook_an_alert() {
    let after = |text: &'static str, marker| {
        text.lines().filter_map(move |line| Some(line.split_once(marker)?.1)).collect::<Vec<_>>()
    };
    let alerts = after(include_str!("../../../../deploy/alerts.yml"), "- alert: Draftmesh");
    assert!(!alerts.is_empty());
    assert_eq!(after(include_str!("../../../../docs/runbooks.md"), "### Draftmesh"), alerts);
}
