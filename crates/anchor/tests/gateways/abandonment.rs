//! How a stream that no gateway follows is read, for each reason why none does.

use std::num::NonZeroU32;

use link::{GatewayLock, Simulated};
use protocol::serving::{End, Exit, FromGateway, StreamAction};
use protocol::{GatewayId, Position, StreamId};
use stand_in::Weights;
use tokio::time::sleep;

use crate::cluster::{Cluster, GRACE, Gateway, host, opening};

/// A gateway on a machine that has no anchor.
pub(crate) fn elsewhere(run: u32) -> GatewayId {
    GatewayId::new(NonZeroU32::new(2), run)
}

pub(crate) async fn linked(id: GatewayId) -> Gateway {
    linked_after(id, 0).await
}

pub(crate) async fn linked_after(id: GatewayId, ticks: u64) -> Gateway {
    let mut gateway = Gateway::served_by(1).await;
    gateway.send(FromGateway::Hello { gateway: id, connection: 0, ticks }).await;
    gateway
}

pub(crate) async fn holding_a_stream(id: GatewayId) -> Gateway {
    let mut gateway = linked(id).await;
    gateway.open(opening(1)).await.unwrap();
    gateway
}

pub(crate) fn exited(gateway: GatewayId, was_linked: bool) -> FromGateway {
    FromGateway::Exited(vec![Exit { gateway, was_linked, ticks: None }])
}

pub(crate) async fn is_read_as_ended() -> bool {
    let (mut reader, stream, action) =
        (Gateway::served_by(2).await, StreamId(1), StreamAction::Find);
    reader.send(FromGateway::Act { request_id: 0, stream, action, caller: protocol::CallerId(1), seal: None }).await;
    reader.answer().await.unwrap().ended
}

#[test]
fn an_abandoned_stream_ends_once_its_gateway_has_said_that_no_client_waits_for_it() {
    Cluster::start().run(async {
        let mut gateway = holding_a_stream(elsewhere(7)).await;
        gateway.until(|gateway| !gateway.abandoned.is_empty()).await;
        assert!(!is_read_as_ended().await);
        gateway.send(FromGateway::Release(gateway.abandoned.clone())).await;
        sleep(GRACE / 4).await;
        assert!(is_read_as_ended().await);
    });
}

/// Bug 149. The anchors see what a firewall would show them: a closed link, and no port that answers.
#[test]
fn a_stream_is_revived_though_its_gateway_looked_dead_and_it_was_read_meanwhile() {
    for is_beside_the_anchors in [true, false] {
        Cluster::start().run(async move {
            let lock = GatewayLock::take(&Simulated, 7);
            let id = if is_beside_the_anchors { lock.gateway } else { elsewhere(7) };
            drop(holding_a_stream(id).await);
            let _twin = linked(GatewayId::new(id.machine(), 8)).await;
            sleep(GRACE + GRACE / 2).await;
            assert!(!is_read_as_ended().await);

            let mut gateway = linked(id).await;
            gateway.replies.insert(1, Default::default());
            gateway.send(FromGateway::Revive { stream: StreamId(1), from: Position(0) }).await;
            gateway.until(|gateway| gateway.replies[&1].end.is_some()).await;
            assert!(matches!(gateway.replies[&1].end, Some(End::Finished(..))));
        });
    }
}

#[test]
fn an_abandoned_stream_ends_once_an_anchor_sees_that_its_gateway_has_exited() {
    Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        let _reader = linked(elsewhere(8)).await;
        drop((holding_a_stream(lock.gateway).await, lock));
        sleep(GRACE + GRACE / 2).await;
        assert!(is_read_as_ended().await);
    });
}

/// Bug 187. The anchors would refuse another model if the stream were still unfinished.
#[test]
fn an_anchor_sees_that_a_gateway_has_exited_though_no_other_is_linked() {
    let mut cluster = Cluster::start();
    cluster.run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        drop((holding_a_stream(lock.gateway).await, lock));
        sleep(GRACE + GRACE / 2).await;
    });
    (0..3).for_each(|anchor| cluster.cut_power(anchor));
    cluster.weights.replace(Weights::from_corpus(&Weights::built_in().prose(1, 50_000)).unwrap());
    (0..3).for_each(|anchor| cluster.sim.bounce(host(anchor)));
    cluster.with_gateway(0, async |gateway| gateway.open(opening(2)).await.unwrap());
}

#[test]
fn an_abandoned_stream_ends_once_a_neighbour_sees_that_its_gateway_has_exited() {
    Cluster::start().run(async {
        drop(holding_a_stream(elsewhere(7)).await);
        let mut neighbour = linked(elsewhere(8)).await;
        neighbour.until(|it| it.neighbours == [elsewhere(7)]).await;
        sleep(GRACE + GRACE / 2).await;
        assert!(!is_read_as_ended().await);
        neighbour.send(exited(elsewhere(7), true)).await;
        sleep(GRACE / 4).await;
        assert!(is_read_as_ended().await);
    });
}

/// Bug 200. The reader's gateway is cut off as soon as it has been told that the stream is running.
#[test]
fn a_stream_is_revived_for_a_reader_that_came_after_its_first_gateway_had_exited() {
    Cluster::start().run(async {
        let lock = GatewayLock::take(&Simulated, 7);
        let _bystander = linked(elsewhere(9)).await;
        drop((holding_a_stream(lock.gateway).await, lock));
        let (mut reader, stream) = (linked(elsewhere(8)).await, StreamId(1));
        let action = StreamAction::Hold(elsewhere(8), None);
        reader.send(FromGateway::Act { request_id: 0, stream, action, caller: protocol::CallerId(1), seal: None }).await;
        assert!(!reader.answer().await.unwrap().abandoned);
        drop(reader);
        sleep(2 * GRACE).await;

        let mut reader = linked(elsewhere(8)).await;
        reader.replies.insert(1, Default::default());
        reader.send(FromGateway::Revive { stream, from: Position(0) }).await;
        reader.until_all_end().await;
        assert!(matches!(reader.replies[&1].end, Some(End::Finished(..))));
    });
}

/// The gateway's machine has the same number as the anchors', but its lock is not among theirs.
#[test]
fn a_gateway_on_a_copy_of_the_anchors_virtual_machine_is_not_taken_for_dead() {
    let has_ended = Cluster::start().run(async {
        let twin = GatewayId::new(GatewayLock::take(&Simulated, 7).gateway.machine(), 8);
        let _reader = linked(elsewhere(9)).await;
        drop(holding_a_stream(twin).await);
        sleep(GRACE + GRACE / 2).await;
        is_read_as_ended().await
    });
    assert!(!has_ended, "a gateway on a twin machine was taken for dead");
}

/// Bug 150.
#[test]
#[should_panic(expected = "it is still in progress")]
fn a_stream_ends_soon_after_the_grace_when_its_gateways_machine_is_lost() {
    let has_ended = Cluster::start().run(async {
        let _reader = linked(GatewayId::new(None, 8)).await;
        drop(holding_a_stream(elsewhere(7)).await);
        sleep(2 * GRACE).await;
        is_read_as_ended().await
    });
    assert!(has_ended, "it is still in progress");
}
