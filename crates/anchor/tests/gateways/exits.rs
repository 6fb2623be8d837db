//! Clients of a gateway that hangs and then dies, and gateways on a copy of a virtual machine.

use std::iter::repeat_n;
use std::time::Duration;

use link::{GatewayLock, Simulated};
use protocol::serving::{End, FromGateway, OpenStream, Opened, StreamAction};
use protocol::{CallerId, GatewayId, Position, StreamId};
use tokio::time::{sleep, timeout};

use crate::abandonment::{
    elsewhere, exited, holding_a_stream, is_read_as_ended, linked, linked_after,
};
use crate::cluster::{Cluster, GRACE, Gateway, host, opening};

/// Opens a stream through a gateway, which then loses its link until that stream has been abandoned.
async fn hang(gateway: GatewayId) {
    drop(holding_a_stream(gateway).await);
    sleep(GRACE + GRACE / 2).await;
}

/// Asks for each of `streams` as a reader would, and waits for no answer.
async fn read_late(gateway: &mut Gateway, streams: impl Iterator<Item = u64>) {
    for (request_id, stream) in (1..).zip(streams) {
        let (stream, action) = (StreamId(stream.into()), StreamAction::Hold(elsewhere(8), None));
        gateway.send(FromGateway::Act { request_id, stream, action, caller: protocol::CallerId(1), seal: None }).await;
    }
}

fn is_stopped(opened: &Opened) -> bool {
    opened.abandoned || opened.ended
}

/// Bug 195. The client never left, and repeats its request as soon as its connection breaks.
#[test]
fn a_client_that_waited_on_a_hung_gateway_can_resume_when_that_is_killed() {
    let repeat = Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        let mut other = linked(elsewhere(8)).await;
        hang(lock.gateway).await;
        drop(lock);
        other.open(opening(1)).await.unwrap()
    });
    assert!(!is_stopped(&repeat), "its repeat found the stream stopped");
}

/// Bug 195. Only the successor can see the exit, and the request reaches the anchor before its report.
#[test]
fn such_a_client_can_read_its_response_through_the_successor_of_a_lone_gateway() {
    Cluster::start().run(async {
        hang(elsewhere(7)).await;
        let (mut successor, stream) = (linked(elsewhere(8)).await, StreamId(1));
        successor.until(|it| it.neighbours == [elsewhere(7)]).await;
        let action = StreamAction::Hold(elsewhere(8), None);
        successor.send(FromGateway::Act { request_id: 0, stream, action, caller: protocol::CallerId(1), seal: None }).await;
        successor.send(exited(elsewhere(7), false)).await;
        assert!(!is_stopped(&successor.answer().await.unwrap()));
        successor.replies.insert(1, Default::default());
        successor.send(FromGateway::Revive { stream, from: Position(0) }).await;
        successor.until_all_end().await;
        assert!(matches!(successor.replies[&1].end, Some(End::Finished(..))));
    });
}

/// Bugs 195 and 268. The gateway is stopped, so its link stays open and its lock says that it is linked.
#[test]
fn a_gateway_whose_link_timed_out_is_not_taken_to_have_crashed_then() {
    let mut cluster = Cluster::start();
    let name = cluster.next_client();
    let lock = cluster.run(async move {
        let lock = GatewayLock::take(&Simulated, 7);
        let _stopped = holding_a_stream(lock.gateway).await;
        lock.note_linked(true);
        turmoil::hold(name.as_str(), host(1));
        sleep(GRACE + GRACE / 2).await;
        turmoil::release(name.as_str(), host(1));
        lock
    });
    drop(lock);
    let repeat = cluster.run(async { linked(elsewhere(8)).await.open(opening(1)).await.unwrap() });
    assert!(!is_stopped(&repeat), "its repeat found the stream stopped");
}

#[test]
fn a_repeat_revives_nothing_while_the_gateway_is_only_silent_or_a_grace_after_its_exit() {
    Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        let mut other = linked(elsewhere(8)).await;
        hang(lock.gateway).await;
        assert!(other.open(opening(1)).await.unwrap().abandoned);
        drop(lock);
        sleep(GRACE + GRACE / 2).await;
        assert!(other.open(opening(1)).await.unwrap().ended);
    });
}

/// Bug 271. The requests are as many as a gateway may have unanswered, and their clients have hung up.
#[test]
fn late_reads_of_one_stream_do_not_shut_out_a_gateways_other_callers() {
    Cluster::start().run(async {
        hang(elsewhere(7)).await;
        let mut gateway = linked(elsewhere(8)).await;
        read_late(&mut gateway, repeat_n(1, 2048)).await;
        timeout(GRACE / 4, gateway.until(|_| false)).await.ok();
        gateway.forget_answer();
        assert!(!is_stopped(&gateway.open(opening(2)).await.unwrap()));
    });
}

/// Bug 315. Each stream is read only four times.
#[test]
fn nor_do_late_reads_of_many_streams() {
    const STREAMS: u64 = 520;
    Cluster::start().run(async {
        let mut hung = linked(elsewhere(7)).await;
        for stream in 0..STREAMS {
            hung.open(opening(stream.into())).await.unwrap();
        }
        drop(hung);
        sleep(GRACE + GRACE / 2).await;
        let mut gateway = linked(elsewhere(8)).await;
        read_late(&mut gateway, (0..4 * STREAMS).map(|it| it % STREAMS)).await;
        timeout(GRACE / 4, gateway.until(|_| false)).await.ok();
        gateway.forget_answer();
        gateway.open(opening(STREAMS.into())).await.expect("another caller was shut out");
    });
}

/// Bug 316. The gateway has died, and the reads arrive just before the report of that.
#[test]
fn no_reader_is_told_that_its_stream_is_stopped_because_others_wait_for_the_same_exit() {
    for readers in [5, 2000] {
        Cluster::start().run(async move {
            hang(elsewhere(7)).await;
            let mut gateway = linked(elsewhere(8)).await;
            read_late(&mut gateway, repeat_n(1, readers)).await;
            sleep(GRACE / 8).await;
            gateway.send(exited(elsewhere(7), false)).await;
            for _ in 0..readers {
                // A gateway asks again after a refusal.
                let answer = gateway.answer().await;
                assert!(
                    !answer.is_ok_and(|it| is_stopped(&it)),
                    "one of {readers} was turned away"
                );
            }
        });
    }
}

/// Bug 342. The gateway has woken from a pause. It has the stream revived for a client that waited
/// there, but only once it is told that it holds that stream.
#[test]
fn one_accounts_late_repeats_do_not_keep_another_from_its_answer() {
    let own = || OpenStream::new(StreamId(2), CallerId(2), opening(2).chat);
    Cluster::start().run(async move {
        let mut gateway = holding_a_stream(elsewhere(7)).await;
        gateway.open(own()).await.unwrap();
        gateway.until(|it| it.abandoned.len() == 2).await;
        for request_id in 1..=2048 {
            gateway.send(FromGateway::Open { request_id, opening: opening(1) }).await;
        }
        timeout(GRACE / 4, gateway.until(|_| false)).await.ok();
        gateway.forget_answer();
        let answer = gateway.open(own()).await.expect("another account was refused");
        assert!(answer.held_by_asker);
    });
}

/// Bug 227. The client hangs up as its gateway falls silent, which nothing in the cluster observes.
#[test]
#[should_panic(expected = "a client that had left for longer than the grace got its reply")]
fn a_client_that_left_a_hung_gateway_long_before_that_was_killed_cannot_resume() {
    let repeat = Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        hang(lock.gateway).await;
        drop(lock);
        sleep(GRACE / 4).await;
        linked(elsewhere(8)).await.open(opening(1)).await.unwrap()
    });
    assert!(is_stopped(&repeat), "a client that had left for longer than the grace got its reply");
}

/// Bug 228.
#[test]
#[should_panic(expected = "its repeat found the stream stopped")]
fn a_client_that_waited_on_a_hung_gateway_can_resume_when_that_dies_unseen() {
    let repeat = Cluster::start().run(async {
        hang(elsewhere(7)).await;
        linked(GatewayId::new(None, 8)).await.open(opening(1)).await.unwrap()
    });
    assert!(!is_stopped(&repeat), "its repeat found the stream stopped");
}

/// Bug 217. The copy is beside the anchors. The original has the same id, and is later cut off.
#[test]
fn a_gateway_is_not_taken_for_dead_when_its_copy_on_another_virtual_machine_exits() {
    let has_ended = Cluster::start().run(async {
        let copy = GatewayLock::take(&Simulated, 7);
        let original = copy.gateway;
        drop(copy);
        let _reader = linked(elsewhere(9)).await;
        hang(original).await;
        is_read_as_ended().await
    });
    assert!(!has_ended, "the exit of its copy was taken for its own");
}

/// Bug 217. The copy's successor reports the exit, while the original is linked and has no stream.
#[test]
fn nor_is_it_when_no_anchor_runs_beside_that_copy() {
    Cluster::start().run(async {
        let (mut original, mut successor) =
            (linked(elsewhere(7)).await, linked(elsewhere(8)).await);
        successor.until(|it| it.neighbours == [elsewhere(7)]).await;
        successor.send(exited(elsewhere(7), false)).await;
        sleep(2 * GRACE).await;
        original.open(opening(1)).await.unwrap();
        drop(original);
        sleep(3 * GRACE).await;
        assert!(!is_read_as_ended().await);
    });
}

/// Bug 229. Both processes are linked for a while. Then the original falls silent, and the copy releases
/// whatever it is asked about, and exits.
#[test]
fn a_copy_that_has_been_heard_beside_its_original_cannot_end_the_originals_streams() {
    Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        let (mut original, mut copy) = (linked(lock.gateway).await, linked(lock.gateway).await);
        original.send(FromGateway::Ticks(1)).await;
        timeout(2 * GRACE, copy.until(|it| it.nonce.is_some())).await.ok();
        if let Some(nonce) = copy.nonce {
            copy.send(FromGateway::Hello {
                gateway: elsewhere(nonce as u32),
                connection: 0,
                ticks: 0,
            })
            .await;
        }
        original.open(opening(1)).await.unwrap();
        assert_eq!(original.nonce, None);
        drop(original);
        timeout(2 * GRACE, copy.until(|it| !it.abandoned.is_empty())).await.ok();
        copy.send(FromGateway::Release(copy.abandoned.clone())).await;
        drop((copy, lock));
        sleep(GRACE + GRACE / 2).await;
        assert!(!is_read_as_ended().await);
    });
}

/// Bug 229. The original runs on after the copy is made, and falls silent before the copy is started.
#[test]
fn a_copy_that_is_heard_only_after_its_original_cannot_end_the_originals_streams() {
    Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        let mut original = linked(lock.gateway).await;
        original.send(FromGateway::Ticks(1)).await;
        original.open(opening(1)).await.unwrap();
        drop(original);
        sleep(GRACE + GRACE / 2).await;
        let mut copy = linked(lock.gateway).await;
        copy.until(|it| it.nonce.is_some() || !it.abandoned.is_empty()).await;
        copy.send(FromGateway::Release(copy.abandoned.clone())).await;
        drop((copy, lock));
        sleep(2 * GRACE).await;
        assert!(!is_read_as_ended().await);
    });
}

/// The link that it has given up delivers what was sent on it, and then stays open, as through a proxy.
#[test]
fn a_gateway_keeps_its_id_with_two_connections_to_one_anchor_and_a_link_that_ends_late() {
    Cluster::start().run(async {
        let (mut ending, mut again) =
            (linked(elsewhere(7)).await, linked_after(elsewhere(7), 5).await);
        let mut second = Gateway::served_by(1).await;
        second.send(FromGateway::Hello { gateway: elsewhere(7), connection: 1, ticks: 0 }).await;
        ending.send(FromGateway::Ticks(5)).await;
        again.send(FromGateway::Ticks(9)).await;
        for link in [&mut again, &mut second, &mut ending] {
            assert!(timeout(2 * GRACE, link.until(|it| it.nonce.is_some())).await.is_err());
        }
    });
}

/// Bug 229. The copy is never heard, but its lock shows that it had fallen behind.
#[test]
fn a_gateway_that_was_heard_after_it_was_copied_is_not_taken_for_dead_when_the_copy_exits() {
    Cluster::start().run(async {
        let copy = GatewayLock::take(&Simulated, 7);
        copy.note_ticks(5);
        let mut original = holding_a_stream(copy.gateway).await;
        original.send(FromGateway::Ticks(6)).await;
        sleep(GRACE / 4).await;
        drop(original);
        sleep(GRACE + GRACE / 2).await;
        drop(copy);
        sleep(2 * GRACE).await;
        assert!(!is_read_as_ended().await);
    });
}

/// As [`hang`], after the ledger has heard a count that the gateway's lock does not show.
async fn hang_with_an_unreadable_count(gateway: GatewayId) {
    let mut link = holding_a_stream(gateway).await;
    link.send(FromGateway::Ticks(6)).await;
    sleep(GRACE / 4).await;
    drop(link);
    sleep(GRACE + GRACE / 2).await;
}

/// Bug 229.
#[test]
fn nor_is_it_if_the_copys_count_cannot_be_read() {
    Cluster::start().run(async {
        let copy = GatewayLock::take(&Simulated, 7);
        hang_with_an_unreadable_count(copy.gateway).await;
        drop(copy);
        sleep(2 * GRACE).await;
        assert!(!is_read_as_ended().await);
    });
}

/// Bug 195. No anchor can tell this exit from that in the test above.
#[test]
fn a_client_can_resume_when_a_hung_gateway_whose_count_cannot_be_read_is_killed() {
    Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        let mut other = linked(elsewhere(8)).await;
        hang_with_an_unreadable_count(lock.gateway).await;
        drop(lock);
        assert!(!is_stopped(&other.open(opening(1)).await.unwrap()));
    });
}

/// Bug 229. No anchor has heard both. The copy has found that it is behind the ledger.
#[test]
fn a_gateway_is_not_taken_for_dead_when_a_copy_that_has_taken_a_new_id_exits() {
    Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        hang(lock.gateway).await;
        let mut copy = linked(lock.gateway).await;
        copy.send(FromGateway::Hello { gateway: elsewhere(8), connection: 0, ticks: 0 }).await;
        sleep(GRACE / 4).await;
        drop((copy, lock));
        sleep(2 * GRACE).await;
        assert!(!is_read_as_ended().await);
    });
}

/// Whether a copy's exit ends the original's stream, if every anchor loses power `delay` after the
/// original has sent its only count above the copy's.
fn is_ended_after_a_power_cut(delay: Duration) -> bool {
    let mut cluster = Cluster::start();
    let copy = cluster.run(async move {
        let copy = GatewayLock::take(&Simulated, 7);
        copy.note_ticks(5);
        let mut original = holding_a_stream(copy.gateway).await;
        original.send(FromGateway::Ticks(6)).await;
        sleep(delay).await;
        copy
    });
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    cluster.run(async {
        sleep(GRACE + GRACE / 2).await;
        drop(copy);
        sleep(GRACE + GRACE / 2).await;
        is_read_as_ended().await
    })
}

/// Bug 229.
#[test]
fn a_count_outlasts_a_power_cut_of_every_anchor_a_quarter_of_a_second_later() {
    assert!(!is_ended_after_a_power_cut(Duration::from_millis(250)));
}

/// Bug 229. The anchors end up as if the count had been lost on its way.
#[test]
#[should_panic(expected = "the exit of its copy was taken for its own")]
fn a_count_outlasts_a_power_cut_of_every_anchor_as_it_arrives() {
    let has_ended = is_ended_after_a_power_cut(Duration::from_millis(3));
    assert!(!has_ended, "the exit of its copy was taken for its own");
}

/// Bug 229. Neither is heard after the copy is made.
#[test]
#[should_panic(expected = "the exit of its copy was taken for its own")]
fn a_gateway_is_not_taken_for_dead_when_its_copy_exits_while_it_is_silent() {
    let has_ended = Cluster::start().run(async {
        let copy = GatewayLock::take(&Simulated, 7);
        hang(copy.gateway).await;
        drop(copy);
        sleep(2 * GRACE).await;
        is_read_as_ended().await
    });
    assert!(!has_ended, "the exit of its copy was taken for its own");
}

/// Bug 229. The original is not heard after the copy is made. The copy has no client for the stream,
/// and says so in the original's name.
#[test]
#[should_panic(expected = "its copy released its stream")]
fn a_silent_gateway_keeps_its_streams_while_its_copy_runs() {
    let has_ended = Cluster::start().run(async {
        hang(elsewhere(7)).await;
        let mut copy = linked(elsewhere(7)).await;
        copy.until(|it| !it.abandoned.is_empty()).await;
        copy.send(FromGateway::Release(copy.abandoned.clone())).await;
        sleep(GRACE / 4).await;
        is_read_as_ended().await
    });
    assert!(!has_ended, "its copy released its stream");
}
