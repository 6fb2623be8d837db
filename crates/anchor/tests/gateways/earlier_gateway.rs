//! What waits for as long as a gateway of release 0.3 is linked to upgraded anchors.

use std::sync::Arc;
use std::time::Duration;

use link::{Identity, Links, Simulated};
use model::{LastTurn, Message, Role};
use protocol::changes::{ChangeCount, ChangeId};
use protocol::keys::Kind;
use protocol::page::{Page, PageChange, PageRefusal};
use protocol::serving::{FromGateway, Refusal, Summary};
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::cluster::{Cluster, Gateway, key, opening};

async fn earlier_gateway(anchor: u32) -> Gateway {
    let links = Links::new(Arc::new(Simulated), Identity::unchecked()).of_last_release();
    Gateway::linked_by(links, anchor).await
}

/// Links a gateway of 0.3 to every anchor, until the result is dropped.
async fn link_earlier_gateway() -> JoinSet<()> {
    let mut readers = JoinSet::new();
    for anchor in 0..3 {
        let mut gateway = earlier_gateway(anchor).await;
        readers.spawn_local(async move { gateway.until(|_| false).await });
    }
    readers
}

/// Whether the anchor takes a chat whose last turn is to be continued, which needs version 2 of prompts.
async fn has_version_2(gateway: &mut Gateway, stream: u128) -> bool {
    let mut asking = opening(stream);
    asking.chat.messages.push(Message::new(Role::Assistant, "You can"));
    (asking.chat.last_turn, asking.chat.max_tokens) = (LastTurn::Open, Some(1));
    gateway.send(FromGateway::Details(asking.chat.details().unwrap())).await;
    match gateway.open(asking).await {
        Ok(_) => true,
        Err(Refusal::Invalid { message, .. }) if message.contains("has been upgraded") => false,
        Err(refusal) => panic!("{refusal:?}"),
    }
}

async fn until_version_2_is(gateway: &mut Gateway, in_force: bool, first_stream: u128) {
    for stream in first_stream..first_stream + 100 {
        if has_version_2(gateway, stream).await == in_force {
            return;
        }
        sleep(Duration::from_millis(50)).await;
    }
    panic!("whether version 2 is in force never became {in_force}");
}

/// Starts a short reply, unless it exists, and reads it from its beginning.
async fn summary_of(gateway: &mut Gateway, stream: u128) -> Option<Summary> {
    let mut asking = opening(stream);
    asking.chat.max_tokens = Some(2);
    gateway.open(asking).await.unwrap();
    gateway.follow(stream).await;
    gateway.until_all_end().await;
    gateway.replies.remove(&stream).unwrap().summary
}

fn with_terms() -> Page {
    Page { terms: [(String::new(), "Be kind.".into())].into(), ..Page::default() }
}

fn change_to(page: Page, nonce: u128) -> PageChange {
    let operator = key("operator", Kind::OperatorKey).caller();
    PageChange { id: ChangeId { operator, after: ChangeCount(0), nonce }, replaces: None, page }
}

#[test]
fn version_2_of_prompts_waits_while_a_gateway_of_the_last_release_is_linked() {
    Cluster::start().with_gateway(0, async |gateway| {
        let earlier = link_earlier_gateway().await;
        until_version_2_is(gateway, false, 100).await;
        for stream in 200..220 {
            sleep(Duration::from_millis(250)).await;
            assert!(!has_version_2(gateway, stream).await);
        }
        drop(earlier);
        until_version_2_is(gateway, true, 300).await;
    });
}

#[test]
fn terms_of_use_wait_for_a_gateway_of_the_last_release_which_would_not_show_them() {
    let change = |nonce| change_to(with_terms(), nonce);
    Cluster::start().with_gateway(0, async move |gateway| {
        let earlier = link_earlier_gateway().await;
        until_version_2_is(gateway, false, 100).await;
        assert_eq!(gateway.change_page(change(1)).await, Err(PageRefusal::NotUpgraded));
        drop(earlier);
        until_version_2_is(gateway, true, 200).await;
        assert_eq!(gateway.change_page(change(2)).await, Ok(()));
    });
}

/// Bug 1583.
#[test]
fn a_gateway_of_the_last_release_that_saves_the_page_does_not_erase_the_terms_of_use() {
    Cluster::start().with_gateway(0, async |gateway| {
        until_version_2_is(gateway, true, 100).await;
        assert_eq!(gateway.change_page(change_to(with_terms(), 1)).await, Ok(()));
        let page = Page { system_prompt: "Be brief.".into(), ..Page::default() };
        assert_eq!(earlier_gateway(1).await.change_page(change_to(page, 2)).await, Ok(()));
        let saved = gateway.page_at(2).await;
        assert_eq!((&*saved.system_prompt, saved.terms), ("Be brief.", with_terms().terms));
    });
}

/// Bug 1380.
#[test]
fn no_gateway_is_given_a_summary_that_a_gateway_of_the_last_release_would_lack() {
    let mut cluster = Cluster::start_with(|it| it.ledger.retention = Duration::from_secs(600));
    cluster.with_gateway(0, async |gateway| {
        let before = summary_of(gateway, 1).await;
        assert!(before.is_some());
        let earlier = link_earlier_gateway().await;
        until_version_2_is(gateway, false, 100).await;
        assert_eq!([summary_of(gateway, 1).await, summary_of(gateway, 2).await], [None, None]);
        drop(earlier);
        until_version_2_is(gateway, true, 200).await;
        // A reply that ended during the upgrade still reads as it did then.
        assert_eq!([summary_of(gateway, 1).await, summary_of(gateway, 2).await], [before, None]);
        assert!(summary_of(gateway, 3).await.is_some());
    });
}

/// Bug 1380, as it remains once the upgrade is complete.
#[test]
#[should_panic(expected = "the gateways differed")]
fn gateways_agree_on_a_summary_while_one_of_the_last_release_has_linked_to_only_one_anchor() {
    let mut cluster = Cluster::start_with(|it| it.ledger.retention = Duration::from_secs(600));
    let (through_earlier, through_upgraded) = cluster.with_gateway(0, async |gateway| {
        until_version_2_is(gateway, true, 100).await;
        let links = Links::new(Arc::new(Simulated), Identity::unchecked()).of_last_release();
        let mut earlier = Gateway::linked_by(links, 1).await;
        (summary_of(&mut earlier, 1).await, summary_of(gateway, 1).await)
    });
    assert_eq!(through_earlier, through_upgraded, "the gateways differed");
}
