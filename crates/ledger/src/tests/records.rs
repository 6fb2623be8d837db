//! What the state tells the rest of the anchor, and what it charges for its records.

use protocol::JoinTokenId;

use super::*;
use crate::decision::{Decision, Decisions, Expired, Records};
use crate::{TerminalClaim, TerminalCounts};

const ACCOUNT: AccountId = AccountId(7);

/// One account has three streams of the same size, which ended a second apart.
fn with_three_ended() -> Cluster {
    let mut cluster = Cluster::new();
    for stream in 0..3 {
        cluster.open(&OpenStream { account: ACCOUNT, ..opening(stream) }).unwrap();
        cluster.finish(stream);
        cluster.run(SECOND, &[0, 1, 2]);
    }
    cluster
}

#[test]
fn an_anchors_revision_changes_when_its_streams_do_and_not_with_each_token() {
    let mut cluster = Cluster::new();
    let revision = |cluster: &Cluster| cluster.state.anchors().revision(AnchorId(0));
    let idle = revision(&cluster);
    cluster.open(&opening(1)).unwrap();
    let running = revision(&cluster);
    cluster.advance(false);
    assert!(idle < running && revision(&cluster) == running);
    cluster.finish(1);
    assert!(revision(&cluster) > running);
}

#[test]
fn the_state_names_the_leader_and_the_anchors_that_are_drained() {
    let mut cluster = Cluster::new();
    cluster.change(1, AnchorChange::Drain);
    cluster.run(TICK, &[2, 0, 1]);
    assert_eq!(cluster.state.anchors().leader(), Some(AnchorId(2)));
    assert_eq!([0, 1].map(|it| cluster.state.anchors().is_draining(AnchorId(it))), [false, true]);
}

#[test]
fn anchors_share_a_join_tokens_terminals_and_a_dead_one_gives_its_places_back() {
    let (mut cluster, token) = (Cluster::new(), JoinTokenId(1));
    let claim = |cluster: &mut Cluster, anchor| {
        let claims = vec![TerminalClaim { token, wanted: 3, limit: 4 }];
        cluster.apply(Command::ClaimTerminals(AnchorId(anchor), claims));
        cluster.state.anchors().terminals().held_by(AnchorId(anchor))
    };
    let held = [2, 1, 0].map(|anchor| claim(&mut cluster, anchor));
    assert_eq!(held, [[(token, 3)].into(), [(token, 1)].into(), TerminalCounts::new()]);
    cluster.crash(2);
    assert_eq!(claim(&mut cluster, 0), [(token, 3)].into());
}

#[test]
fn an_anchor_that_is_removed_while_alive_gives_back_its_terminals_and_is_no_standby() {
    let (mut cluster, token) = (Cluster::new(), JoinTokenId(1));
    let claim = |anchor| {
        Command::ClaimTerminals(
            AnchorId(anchor),
            vec![TerminalClaim { token, wanted: 4, limit: 4 }],
        )
    };
    cluster.open(&opening(1)).unwrap();
    let removed = cluster.running(1).placement.standby.unwrap().0;
    cluster.apply(claim(removed));
    cluster.change(removed, AnchorChange::Forget);
    assert_eq!(cluster.apply(claim(cluster.owner(1))), Outcome::Terminals([(token, 4)].into()));
    assert_eq!(cluster.running(1).placement.standby, None);
}

#[test]
fn a_stream_is_charged_the_most_that_it_could_store_and_then_what_it_does_store() {
    let charges = |origins: bool| {
        let plain = Request::clone(&request(&opening(1)).generation);
        let request = StreamRequest::new(
            &opening(1),
            Request { extras: model::Extras { origins, ..Default::default() }, ..plain },
            0,
        );
        let (mut cluster, most) = (Cluster::new(), request.most_bytes);
        cluster.submit(request).unwrap();
        assert_eq!(cluster.state.streams().running_charges().total(), most);
        let drafted_by = vec![None; if origins { 10 } else { 0 }];
        cluster.append(ending(Finish::Stop, Append { drafted_by, ..append(1, 0, 0..10) }));
        assert_eq!(cluster.state.streams().running_charges().total(), 0);
        assert!(cluster.state.streams().ended().charges().total() < most);
        cluster.state.streams().ended().charges().total()
    };
    assert!(charges(true) > charges(false));
}

#[test]
fn making_room_drops_an_accounts_oldest_streams_and_no_more_than_is_needed() {
    let mut cluster = with_three_ended();
    let (Some(oldest), charges) = cluster.state.records(Records::EndedStreams) else { panic!() };
    assert_eq!(cluster.state.now() - oldest, 3 * SECOND);
    let expired = Expired::OldestOf {
        account: ACCOUNT,
        bytes: charges.total() / 3,
        written_by: Duration::MAX,
    };
    let decisions = vec![Decision::Expire { records: Records::EndedStreams, expired }];
    cluster.apply(Command::Decide(Decisions {
        term: cluster.term,
        decisions,
        ..Default::default()
    }));
    assert_eq!((cluster.progress(0), cluster.state.streams().ended().len()), (None, 2));
}

#[test]
fn erasing_a_stream_again_leaves_its_tombstone_with_its_own_account() {
    let mut cluster = with_three_ended();
    (0..2).for_each(|_| _ = cluster.act(0, StreamAction::Erase));
    let (_, charges) = cluster.state.records(Records::Tombstones);
    assert_eq!(charges.largest(|_| true), Some(ACCOUNT));
}
