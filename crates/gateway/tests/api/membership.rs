//! Which anchors a gateway believes, when some belong to another cluster or to this one's past.

use std::time::Duration;

use draftmesh_gateway::Settings;
use link::{Identity, Incoming, Links, Network};
use protocol::cluster::{Awaited, LedgerId, Membership, MembershipId};
use protocol::serving::{FromGateway, Refusal, Status, ToGateway};
use protocol::{AnchorId, ClusterId, Position};
use tokio::time::sleep;

use crate::rig::{FINISHED, Health, OWNER, Rig, caught_up, client, settle, status, tokens};

/// What `anchor` says while it serves a ledger of three voters, which has `replaced` those others.
fn serving(anchor: usize, cluster: u64, generation: u64, replaced: &[u64]) -> ToGateway {
    let ledger = LedgerId { cluster: ClusterId(cluster), generation };
    let id = MembershipId { ledger, replaced: replaced.into(), ..membership(0) };
    let membership = Some(Membership { id, is_lone: false });
    ToGateway::Status(Status { ledger: Some(ledger), membership, ..status(anchor, true) })
}

/// A gateway that follows the ledger of this `generation`, which all three anchors hold.
async fn following(generation: u64, replaced: &[u64]) -> Rig {
    let rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    settle().await;
    (0..3).for_each(|anchor| rig.say(anchor, serving(anchor, 0, generation, replaced)));
    let listing = (0..3).map(|id| (AnchorId(id), format!("anchor-{id}")));
    rig.say(0, ToGateway::Anchors(listing.collect()));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 3);
    rig
}

#[tokio::test(start_paused = true)]
async fn a_gateway_never_goes_back_to_a_ledger_that_was_replaced() {
    let rig = following(5, &[4]).await;
    rig.set_serving(0, false);
    (1..3).for_each(|anchor| rig.say(anchor, serving(anchor, 0, 4, &[])));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 0);
    // The operator has chosen the earlier ledger after all.
    rig.say(0, serving(0, 0, 4, &[5]));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 3);
}

/// An image of a whole server may bring back a release that does not stop for the chosen ledger.
#[tokio::test(start_paused = true)]
async fn nor_does_it_leave_a_chosen_ledger_for_the_recovery_that_was_given_up_for_it() {
    let rig = following(4, &[5]).await;
    rig.say(0, serving(0, 0, 5, &[4]));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 2);
    // The operator has chosen that recovery after all.
    rig.say(1, serving(1, 0, 5, &[4]));
    rig.say(2, serving(2, 0, 5, &[4]));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 3);
}

#[tokio::test(start_paused = true)]
async fn nor_does_one_that_starts_after_its_server_has_served_the_later_ledger() {
    let ledger = LedgerId { generation: 5, ..LedgerId::default() };
    let recorded = MembershipId { ledger, replaced: vec![0], ..membership(9) };
    let rig = Rig::with(|settings| settings.last_membership = Some(recorded)).await;
    (0..3).for_each(|anchor| rig.say(anchor, serving(anchor, 0, 0, &[])));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 0);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_starts_waits_for_the_recorded_ledger_although_a_rival_serves_first() {
    let ledger = LedgerId { generation: 5, ..LedgerId::default() };
    let recorded = MembershipId { ledger, replaced: vec![0], ..membership(9) };
    let rig = Rig::with(|settings| settings.last_membership = Some(recorded)).await;
    (1..3).for_each(|anchor| rig.set_serving(anchor, false));
    rig.say(0, serving(0, 0, 6, &[]));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 0);
    (1..3).for_each(|anchor| rig.say(anchor, serving(anchor, 0, 5, &[])));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 2);
}

#[tokio::test(start_paused = true)]
async fn neither_a_rival_that_serves_nor_an_election_makes_a_gateway_leave_its_ledger() {
    let rig = following(5, &[4]).await;
    rig.say(2, serving(2, 0, 6, &[4]));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 2);
    (0..2).for_each(|anchor| rig.set_serving(anchor, false));
    settle().await;
    assert_eq!(anchors_serving(&rig).await, 0);
}

#[tokio::test(start_paused = true)]
async fn anchors_of_another_cluster_or_of_a_ledger_that_was_replaced_are_not_believed() {
    for changes in [vec![(0, 7, 0), (OWNER, 7, 0)], vec![(2, 0, 1)]] {
        let mut rig = Rig::start().await;
        let (stream, mut response) = rig.stream(&[]).await;
        for (anchor, cluster, generation) in changes {
            rig.say(anchor, serving(anchor, cluster, generation, &[0]));
        }
        let follow = (2, FromGateway::Follow { stream, from: Position(0), key: None });
        assert!(rig.all_heard().await.contains(&follow));
        rig.deliver(OWNER, stream, 0, &["theirs"], FINISHED);
        settle().await;
        rig.deliver(2, stream, 0, &["ours"], FINISHED);
        assert_eq!(tokens(&response.events().await), [(1, "ours")]);
    }
}

#[tokio::test(start_paused = true)]
async fn when_the_ledger_has_split_the_side_that_serves_is_followed() {
    let mut rig = following(5, &[4]).await;
    let (stream, mut response) = rig.stream(&[]).await;
    (0..2).for_each(|anchor| rig.say(anchor, serving(anchor, 0, 6, &[4])));
    rig.all_heard().await;
    let awaited = Some(Awaited::Choice(vec![AnchorId(0), AnchorId(1)]));
    let ledger = Some(LedgerId { generation: 5, ..LedgerId::default() });
    rig.say(2, ToGateway::Status(Status { ledger, awaited, ..status(2, false) }));
    let heard = rig.all_heard().await;
    let follow = FromGateway::Follow { stream, from: Position(0), key: None };
    let (anchor, _) = heard.iter().find(|(_, message)| *message == follow).expect("it is followed");
    rig.deliver(*anchor, stream, 0, &["kept"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "kept")]);
}

#[tokio::test(start_paused = true)]
async fn a_removed_anchor_that_serves_again_from_an_old_disk_is_not_believed() {
    let listing = |anchors: &[usize]| {
        let anchors = anchors.iter().map(|&it| (AnchorId(it as u32), format!("anchor-{it}")));
        ToGateway::Anchors(anchors.collect())
    };
    let mut rig = Rig::start().await;
    let (stream, mut response) = rig.stream(&[]).await;
    rig.say(2, listing(&[0, OWNER, 2]));
    rig.say(2, listing(&[2]));
    assert!(
        rig.all_heard()
            .await
            .contains(&(2, FromGateway::Follow { stream, from: Position(0), key: None }))
    );

    rig.set_serving(OWNER, true);
    rig.say(OWNER, listing(&[0, OWNER]));
    rig.deliver(OWNER, stream, 0, &["theirs"], FINISHED);
    settle().await;
    rig.deliver(2, stream, 0, &["ours"], FINISHED);
    assert_eq!(tokens(&response.events().await), [(1, "ours")]);
}

fn membership(index: u64) -> MembershipId {
    MembershipId { ledger: LedgerId::default(), term: 1, index, replaced: Vec::new() }
}

/// Has `anchor` say that it serves, and that it has had these `members` since the entry at `index`.
async fn serve_with(rig: &Rig, anchor: usize, members: &[u32], index: u64) {
    let membership = Some(Membership { id: membership(index), is_lone: members.len() == 1 });
    rig.say(anchor, ToGateway::Status(Status { membership, ..status(anchor, true) }));
    let listing = members.iter().map(|&id| (AnchorId(id), format!("anchor-{id}")));
    rig.say(anchor, ToGateway::Anchors(listing.collect()));
    settle().await;
}

async fn anchors_serving(rig: &Rig) -> u64 {
    rig.get("/health").await.json().await["anchors_serving"].as_u64().unwrap_or(0)
}

#[tokio::test(start_paused = true)]
async fn a_restored_pilot_is_not_believed_and_does_not_shut_out_the_anchors_that_joined_it() {
    let rig = Rig::start().await;
    serve_with(&rig, 1, &[0, 1, 2], 9).await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    serve_with(&rig, 0, &[0], 0).await;
    let while_alone = anchors_serving(&rig).await;

    rig.set_serving(0, false);
    serve_with(&rig, 1, &[0, 1, 2], 9).await;
    serve_with(&rig, 2, &[0, 1, 2], 9).await;
    assert_eq!((while_alone, anchors_serving(&rig).await), (0, 2));
    serve_with(&rig, 0, &[0, 1, 2], 9).await;
    assert_eq!(anchors_serving(&rig).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_starts_uses_no_pilot_from_before_the_membership_that_its_server_recorded() {
    let rig = Rig::with(|settings| settings.last_membership = Some(membership(9))).await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    for (index, serving) in [(0, 0), (9, 1)] {
        serve_with(&rig, 0, &[0], index).await;
        assert_eq!(anchors_serving(&rig).await, serving);
    }
}

#[tokio::test(start_paused = true)]
async fn a_gateway_that_starts_uses_no_pilot_from_before_a_recovery_that_its_server_recorded() {
    let ledger = LedgerId { generation: 1, ..LedgerId::default() };
    let recorded = MembershipId { ledger, ..membership(9) };
    let rig = Rig::with(|settings| settings.last_membership = Some(recorded)).await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    serve_with(&rig, 0, &[0], 0).await;
    assert_eq!(anchors_serving(&rig).await, 0);

    // The operator keeps the pilot's side, and the others join it again.
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    for anchor in 0..3 {
        serve_with(&rig, anchor, &[0, 1, 2], 5).await;
    }
    assert_eq!(anchors_serving(&rig).await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_pilot_that_never_grew_is_used_again_when_it_is_restored() {
    let rig = Rig::start().await;
    (0..3).for_each(|anchor| rig.set_serving(anchor, false));
    serve_with(&rig, 0, &[0], 9).await;
    serve_with(&rig, 0, &[0], 0).await;
    assert_eq!(anchors_serving(&rig).await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_replaced_server_that_boots_does_not_displace_the_anchor_that_has_its_number() {
    // The gateway's settings name the old server. Its replacement is found through the listing.
    let old_server = 1;
    let rig = Rig::with(|settings| settings.anchors.truncate(2)).await;
    let listing = [0, 2].map(|id| (AnchorId(id), format!("anchor-{id}")));
    rig.say(0, ToGateway::Anchors(listing.into()));
    rig.say(old_server, ToGateway::Status(status(2, false)));
    settle().await;
    assert_eq!(rig.get("/health").await.json().await["anchors_serving"], 2);
    rig.set_health(old_server, Health::Killed);
    sleep(Duration::from_secs(1)).await;
    assert_eq!(rig.get("/health").await.json().await["anchors_serving"], 2);
}

/// A gateway that starts with anchors 0 and 1, and looks for others in `folder`.
async fn rig_that_reads(folder: &secrets::Folder) -> Rig {
    Rig::with(|settings| {
        settings.anchors.truncate(2);
        settings.anchor_list = Some(folder.clone());
    })
    .await
}

/// Bug 167, on a server whose own anchor records the successor.
#[tokio::test(start_paused = true)]
async fn a_gateway_finds_the_successor_of_all_its_anchors_in_its_servers_folder() {
    let path = tempfile::tempdir().unwrap();
    let folder = secrets::Folder::at(path.path());
    let rig = rig_that_reads(&folder).await;
    (0..2).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    folder.set_anchors(&["anchor-2".into()]).unwrap();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(rig.get("/health").await.status, 200);

    // It stays linked when the successor lists the cluster.
    rig.say(2, ToGateway::Anchors([(AnchorId(2), "anchor-2".into())].into()));
    settle().await;
    assert_eq!(rig.get("/health").await.json().await["anchors_serving"], 1);
}

/// Bug 254. Anchor 2 was retired before this gateway started, and serves again in a second cluster.
#[tokio::test(start_paused = true)]
async fn a_running_gateway_follows_no_retired_anchor_that_an_old_copy_of_its_folder_lists() {
    let path = tempfile::tempdir().unwrap();
    let folder = secrets::Folder::at(path.path());
    let rig = rig_that_reads(&folder).await;
    serve_with(&rig, 0, &[0, 1], 9).await;
    folder.set_anchors(&["anchor-2".into()]).unwrap();
    (0..2).for_each(|anchor| rig.set_serving(anchor, false));
    sleep(Duration::from_secs(60)).await;
    serve_with(&rig, 2, &[2, 3], 5).await;
    let in_the_outage = anchors_serving(&rig).await;

    for anchor in 0..2 {
        serve_with(&rig, anchor, &[0, 1], 9).await;
    }
    assert_eq!((in_the_outage, anchors_serving(&rig).await), (0, 2));
}

/// Bug 284. Anchor 2 is new, and is first heard a moment before it learns of the latest membership.
#[tokio::test(start_paused = true)]
async fn an_anchor_from_the_folder_that_was_only_behind_is_used_once_another_lists_it() {
    let path = tempfile::tempdir().unwrap();
    let folder = secrets::Folder::at(path.path());
    let rig = Rig::with(|settings| {
        settings.anchors.truncate(2);
        settings.anchor_list = Some(folder.clone());
        settings.last_membership = Some(membership(9));
    })
    .await;
    folder.set_anchors(&["anchor-2".into()]).unwrap();
    (0..2).for_each(|anchor| rig.set_serving(anchor, false));
    sleep(Duration::from_secs(60)).await;
    serve_with(&rig, 2, &[0, 2], 8).await;
    serve_with(&rig, 0, &[0, 2], 9).await;
    assert_eq!(anchors_serving(&rig).await, 2);
}

#[tokio::test(start_paused = true)]
async fn a_gateway_finds_the_successor_of_all_its_anchors_by_a_name_in_its_certificate() {
    let rig = Rig::with(|settings| {
        settings.anchors.truncate(2);
        settings.other_addresses = vec!["anchor-2".into()];
    })
    .await;
    serve_with(&rig, 0, &[0, 1], 5).await;
    (0..2).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    serve_with(&rig, 2, &[2], 9).await;
    sleep(Duration::from_secs(60)).await;
    assert_eq!(rig.get("/health").await.status, 200);
}

/// Plays anchor 3, which serves alone. Unlike the rig's anchors, it takes several gateways at once.
async fn play_successor(mut incoming: Incoming) {
    loop {
        let (mut sender, mut receiver) = incoming.next().await.1.split();
        tokio::spawn(async move {
            let membership = Some(Membership { id: membership(9), is_lone: true });
            sender.send(&ToGateway::Status(Status { membership, ..status(3, true) })).await.ok();
            sender.send(&ToGateway::Anchors([(AnchorId(3), "anchor-3".into())].into())).await.ok();
            while let Ok(heard) = receiver.recv().await {
                let answer = match heard {
                    FromGateway::CatchUp { request_id } => caught_up(request_id),
                    FromGateway::Search { request_id, .. } => {
                        ToGateway::Searched { request_id, outcome: Err(Refusal::Unavailable) }
                    }
                    _ => continue,
                };
                sender.send(&answer).await.ok();
            }
        });
    }
}

/// Bug 167. The one name in its certificate leads to a load balancer, which passes only HTTPS to another gateway.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the other gateway was not asked")]
async fn a_gateway_finds_the_successor_of_all_its_anchors_through_a_load_balancer() {
    let rig = Rig::with(|settings| {
        settings.anchors.truncate(2);
        settings.other_addresses = vec!["balancer:7400".into()];
    })
    .await;
    serve_with(&rig, 0, &[0, 1], 5).await;
    assert_eq!(rig.get("/health").await.status, 200);
    (0..2).for_each(|anchor| rig.set_health(anchor, Health::Killed));

    let links = Links::new(rig.network.clone(), Identity::unchecked());
    tokio::spawn(play_successor(links.listen(&"anchor-3".into()).await.unwrap()));
    let balancer = "balancer:443".to_owned();
    let other = Settings::new(balancer.clone(), vec!["anchor-3".into()], Default::default(), 2);
    let (network, registry) = (rig.network.clone(), &mut Default::default());
    let never = std::future::pending();
    tokio::spawn(draftmesh_gateway::run(other, network, Identity::unchecked(), registry, never));
    settle().await;
    let health = hyper::Request::get("/health").body(Vec::new().into()).unwrap();
    let answer = client::send(rig.network.connect(&balancer).await.unwrap(), health).await;
    assert_eq!(answer.status, 200, "the other gateway does not serve");

    sleep(Duration::from_secs(60)).await;
    assert_eq!(rig.get("/health").await.status, 200, "the other gateway was not asked");
}

/// Bug 167. Anchor 2 has replaced the others, which were switched off before the gateway heard of it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the gateway never found the cluster")]
async fn a_gateway_that_was_away_while_all_its_anchors_were_replaced_finds_the_new_one() {
    let rig = Rig::with(|settings| settings.anchors.truncate(2)).await;
    (0..2).for_each(|anchor| rig.set_health(anchor, Health::Killed));
    sleep(Duration::from_secs(60)).await;
    assert_eq!(rig.get("/health").await.status, 200, "the gateway never found the cluster");
}
