//! What announcements and new links cost a gateway that knows thousands of keys.

use std::time::Duration;

use link::{Identity, Links};
use protocol::history::History;
use protocol::integrity::entries_used;
use protocol::keys::{Grant, Grants, KeyLimits, Kind};
use protocol::page::Page;
use protocol::serving::ToGateway;
use tokio::time::Instant;

use crate::rig::{Rig, settle, status};

const KEYS: usize = 20_000;

fn key(secret: impl ToString) -> Grant {
    Grant::new(&secret.to_string(), Kind::ApiKey, KeyLimits::default(), &secret.to_string())
}

/// Half of the keys are revoked. The third anchor does not serve, and has none of them.
async fn with_many_keys() -> (Rig, Grants, History) {
    let mut history = History::default();
    history.begin_timeline(1, false);
    let rig = Rig::with_history(Some(&history), |_| {}).await;
    let keys = (0..KEYS).map(|n| if n % 2 == 0 { key(n) } else { key(n).revoked() });
    let keys = Grants::from(Vec::from_iter(keys));
    let list = Vec::from(keys.clone());
    rig.say(2, ToGateway::Status(status(2, false)));
    rig.say(0, ToGateway::Grants(list.clone()));
    rig.say(1, ToGateway::SomeGrants(list[..100].into()));
    rig.say(1, ToGateway::Grants(list[100..].into()));
    settle().await;
    (rig, keys, history)
}

async fn status_with(rig: &Rig, secret: &str) -> u16 {
    let headers = [("authorization", &*format!("Bearer {secret}"))];
    rig.send("GET /v1/models", &headers, Vec::new()).await.unwrap().status
}

/// How many keys the gateway reads or writes because the serving anchors say this.
async fn cost_of(rig: &Rig, message: impl Fn(usize) -> ToGateway) -> u64 {
    let before = entries_used();
    for anchor in [1, 0] {
        rig.say(anchor, message(anchor));
        settle().await;
    }
    entries_used() - before
}

#[tokio::test(start_paused = true)]
async fn no_announcement_costs_work_in_proportion_to_the_keys() {
    let (rig, _, history) = with_many_keys().await;
    for message in [
        ToGateway::ChangedGrants(vec![key("new")]),
        ToGateway::Page(Page { revision: 1, ..Page::default() }),
        ToGateway::History(history),
        ToGateway::LedgerVersion(22),
    ] {
        assert!(cost_of(&rig, |_| message.clone()).await < 100, "{message:?}");
    }
    assert!(cost_of(&rig, |anchor| ToGateway::Status(status(anchor, true))).await < 100);
    assert_eq!(status_with(&rig, "new").await, 200);

    rig.say(2, ToGateway::Status(status(2, true)));
    settle().await;
    assert_eq!(status_with(&rig, "4").await, 200);
    assert!(cost_of(&rig, |_| ToGateway::ChangedGrants(vec![key(4).revoked()])).await < 100);
    assert_eq!(status_with(&rig, "4").await, 401);
}

#[tokio::test(start_paused = true)]
async fn a_whole_list_from_an_anchor_of_the_previous_release_is_read_only_once() {
    let (rig, mut keys, _) = with_many_keys().await;
    keys.merge([key("new")]);
    let list = ToGateway::Grants(keys.into());
    assert!(cost_of(&rig, |_| list.clone()).await < 2 * KEYS as u64 + 100);
    assert_eq!(status_with(&rig, "new").await, 200);
}

#[tokio::test(start_paused = true)]
async fn links_that_keep_ending_at_once_are_dialled_less_and_less_often() {
    let rig = Rig::with(|it| it.anchors = vec!["restless".into()]).await;
    let links = Links::new(rig.network.clone(), Identity::unchecked());
    let mut incoming = links.listen(&"restless".into()).await.unwrap();
    drop(incoming.next().await);
    let mut pauses = Vec::new();
    for _ in 0..9 {
        let ended = Instant::now();
        drop(incoming.next().await);
        pauses.push(ended.elapsed());
    }
    let (first, last) = (pauses[0], pauses[8]);
    assert!(first < Duration::from_millis(200), "{pauses:?}");
    assert!((Duration::from_secs(1)..Duration::from_secs(2)).contains(&last), "{pauses:?}");
}
