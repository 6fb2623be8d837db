//! Requests that repeat one which the cluster has accepted, and that would be refused as new ones.

use std::time::Duration;

use model::{Message, Role};
use protocol::serving::{FromGateway, OpenStream, Refusal};
use tokio::time::sleep;

use crate::cluster::{Cluster, Gateway, host, opening};

fn under_system_prompt(words: usize, stream: u128) -> OpenStream {
    let mut opening = OpenStream { operator_prompt: true, ..opening(stream) };
    opening.chat.messages.insert(0, Message::new(Role::System, "library ".repeat(words)));
    opening
}

#[test]
fn a_resume_or_a_repeat_finds_its_stream_under_a_system_prompt_that_leaves_it_no_room() {
    Cluster::start().with_gateway(0, async |gateway| {
        let first = gateway.open(under_system_prompt(3, 1)).await.unwrap();
        for resuming in [true, false] {
            let found = gateway.open(OpenStream { resuming, ..under_system_prompt(50_000, 1) });
            assert_eq!(found.await.map(|it| it.prompt_tokens), Ok(first.prompt_tokens));
        }
        let new = gateway.open(under_system_prompt(50_000, 2)).await;
        assert!(matches!(new, Err(Refusal::TooLong { .. })), "{new:?}");
    });
}

#[test]
fn a_replica_that_lags_does_not_refuse_a_repeat_as_if_it_were_new() {
    let mut cluster = Cluster::start();
    (0..2).for_each(|other| cluster.sim.hold(host(2), host(other)));
    cluster.run(async {
        let mut lagging = Gateway::linked_to(2).await;
        let mut current = Gateway::linked_to(0).await;
        while current.open(under_system_prompt(3, 1)).await.is_err() {}
        let healing = async {
            sleep(Duration::from_millis(250)).await;
            (0..2).for_each(|other| turmoil::release(host(2), host(other)));
        };
        let (answer, ()) = tokio::join!(lagging.open(under_system_prompt(50_000, 1)), healing);
        assert!(matches!(answer, Ok(_) | Err(Refusal::Unavailable)), "{answer:?}");
    });
}

#[test]
fn a_request_that_differs_only_in_a_name_is_no_repeat() {
    Cluster::start().with_gateway(0, async |gateway| {
        // The anchors agree on the version of prompts within a heartbeat of their all having joined.
        sleep(Duration::from_secs(5)).await;
        let mut named = opening(1);
        named.chat.messages[0].name = Some("Ann".into());
        gateway.open(opening(1)).await.unwrap();
        gateway.send(FromGateway::Details(named.chat.details().unwrap())).await;
        assert_eq!(gateway.open(named).await, Err(Refusal::Conflict));
        gateway.open(opening(1)).await.unwrap();
    });
}
