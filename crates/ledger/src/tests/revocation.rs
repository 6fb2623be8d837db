//! Requests that reach the ledger after their key has been revoked.

use protocol::export::Export;
use protocol::keys::{Grant, KeyLimits, Kind};

use super::*;

fn key() -> Grant {
    Grant::new("catalogue", Kind::ApiKey, KeyLimits::default(), "secret")
}

#[test]
fn a_revoked_key_can_neither_start_nor_resume_nor_cancel_nor_erase_a_stream() {
    let (mut cluster, caller) = (Cluster::new(), key().caller());
    cluster.open(&opening_by(caller, 1)).unwrap();
    cluster.apply(Command::Import(Export::of([key().revoked()])));
    for command in [
        submit(request(&opening_by(caller, 1))),
        submit(request(&opening_by(caller, 2))),
        Command::Resume(StreamId(1), caller.into(), holders::OPENER, None),
        Command::Act(StreamId(1), StreamAction::Cancel, Some(caller.into())),
        Command::Act(StreamId(1), StreamAction::Erase, Some(caller.into())),
    ] {
        assert_eq!(cluster.apply(command), Outcome::Answer(Err(Refusal::Revoked)));
    }
    assert_eq!(cluster.progress(1), Some((0, None)));
    assert!(cluster.open(&opening(3)).is_ok(), "other callers are served");
}

#[test]
fn a_request_is_not_started_if_its_key_is_revoked_while_it_awaits_admission() {
    let (mut cluster, request) = (Cluster::new(), request(&opening_by(key().caller(), 1)));
    cluster.apply(submit(request.clone()));
    let round = cluster.plan(Duration::ZERO);
    cluster.apply(Command::Import(Export::of([key().revoked()])));
    cluster.apply(round);
    assert_eq!((cluster.progress(1), cluster.state.pending().count()), (None, 0));
    assert_eq!(cluster.state.find(request.lookup()), Err(Refusal::Revoked));
}

#[test]
fn an_abandoned_stream_is_not_revived_once_its_key_is_revoked() {
    let mut cluster = Cluster::new();
    cluster.open(&opening_by(key().caller(), 1)).unwrap();
    cluster.run(GRACE + SECOND, &[0, 1, 2]);
    cluster.apply(Command::Import(Export::of([key().revoked()])));
    cluster.send(2, |heartbeat| heartbeat.to_revive = vec![StreamId(1)]);
    cluster.run(2 * TICK, &[0, 1, 2]);
    assert_eq!(cluster.progress(1), Some((0, Some(End::Cancelled))));
}
