//! Chats that have outgrown the context, and the progress of their prefills.

use std::time::Duration;

use model::{Message, Role};
use protocol::Privacy;
use protocol::serving::{FromGateway, OpenStream, Opened};
use tokio::time::sleep;

use crate::cluster::{Cluster, Gateway, opening, truth_of};

/// A request with so many `messages`, of which the context holds eight.
fn long_chat(stream: u128, messages: usize) -> OpenStream {
    let roles = [Role::User, Role::Assistant].into_iter().cycle().take(messages).enumerate();
    let message = |(index, role)| Message::new(role, format!("{index}{}", " book".repeat(950)));
    let mut opening = opening(stream);
    (opening.chat.messages, opening.chat.truncates) = (roles.map(message).collect(), true);
    opening
}

async fn open(gateway: &mut Gateway, opening: OpenStream) -> Opened {
    // The anchors agree on the version of prompts within a heartbeat of their all having joined.
    sleep(Duration::from_secs(1)).await;
    gateway.send(FromGateway::Details(opening.chat.details().unwrap())).await;
    gateway.open(opening).await.unwrap()
}

/// Bug 721 showed what happens if a chat's id is taken from anything but the messages as sent.
#[test]
fn a_private_chat_stays_private_once_its_first_question_has_been_dropped() {
    Cluster::start().with_gateway(0, async |gateway| {
        open(gateway, OpenStream { privacy: Privacy::Private, ..long_chat(1, 1) }).await;
        let later = open(gateway, long_chat(2, 11)).await;
        assert_eq!((later.dropped_messages(), later.privacy.applied()), (4, Privacy::Private));
    });
}

#[test]
fn a_truncated_chat_gets_the_same_reply_and_count_after_its_owner_dies_in_its_prefill() {
    let mut cluster = Cluster::start();
    let owner = cluster.with_gateway(0, async |it| open(it, long_chat(1, 11)).await).owner.0;
    cluster.cut_power(owner);
    cluster.with_gateway((owner + 1) % 3, async |gateway| {
        gateway.follow(1).await;
        gateway.until_all_end().await;
        assert_eq!(gateway.replies[&1].tokens, truth_of(&long_chat(1, 11)));
        let resumed =
            gateway.open(OpenStream { resuming: true, ..long_chat(1, 11) }).await.unwrap();
        assert_eq!((resumed.dropped_messages(), resumed.gateways_label()), (4, &[][..]));
    });
}

#[test]
fn only_a_gateway_that_follows_a_long_prefill_hears_how_far_it_has_come() {
    Cluster::start().with_gateway(0, async |gateway| {
        let Opened { owner, prompt_tokens, .. } = open(gateway, long_chat(1, 7)).await;
        let mut follower = Gateway::served_by(owner.0).await;
        let mut other = Gateway::served_by(owner.0).await;
        other.open(opening(2)).await.unwrap();
        let read = async |gateway: &mut Gateway, stream| {
            gateway.follow(stream).await;
            gateway.until_all_end().await;
        };
        tokio::join!(read(&mut follower, 1), read(&mut other, 2));
        let heard = follower.prefills;
        assert!(heard.iter().any(|it| (1..prompt_tokens).contains(&it.done)), "{heard:?}");
        assert!(
            heard.is_sorted_by_key(|it| it.done)
                && heard.iter().all(|it| it.tokens == prompt_tokens)
        );
        assert_eq!(other.prefills, []);
    });
}
