//! What outlasts `anchors recover` and `anchors choose` although the log that is kept lacks it.

use nix::sys::signal::Signal;
use protocol::Privacy;
use serde_json::json;
use tempfile::TempDir;

use super::restored_pilots::{WHOLE, grow, serving};
use super::restores::{Safe, complete, other_two};
use super::rig::{Server, cluster, copy, pilot, signal, until};
use super::upgrades::privacy_of;

async fn begin_a_private_chat(server: &Server, key: &str, question: &str) {
    let messages = [json!({"role": "user", "content": question})];
    let chat =
        json!({"model": "default", "max_tokens": 1, "privacy": "private", "messages": messages});
    server.set_up("POST /v1/chat/completions", key, &chat.to_string()).await;
}

/// The privacy of a turn that has these texts, by the user and the assistant in turn, and asks for none.
async fn privacy(server: &Server, key: &str, texts: &[&str]) -> Privacy {
    let roles = ["user", "assistant"].into_iter().cycle();
    let messages = roles.zip(texts).map(|(role, text)| json!({"role": role, "content": text}));
    privacy_of(server, &json!({"key": key, "body": {"messages": Vec::from_iter(messages)}})).await
}

/// Restarts every server, and does `work` with each meanwhile.
async fn while_off(servers: &mut [Server], work: impl Fn(usize, &Server)) {
    for server in &mut *servers {
        server.stop().await;
    }
    servers.iter().enumerate().for_each(|(number, server)| work(number, server));
    servers.iter_mut().for_each(Server::start);
}

/// Waits until `command` prints these `words` before it asks.
async fn until_listed(server: &Server, command: &str, words: &str) {
    let listed = async || String::from_utf8(server.try_run(command).await.stdout).unwrap();
    until(async || listed().await.contains(words)).await;
}

async fn take_images(servers: &mut [Server; 3]) -> [TempDir; 3] {
    let images = [(); 3].map(|()| tempfile::tempdir().unwrap());
    while_off(servers, |n, it| copy(WHOLE, it.root.path(), images[n].path())).await;
    until(async || serving(&servers[0]).await == Some(3)).await;
    images
}

#[tokio::test]
async fn a_chat_that_was_private_on_the_side_that_is_given_up_stays_private() {
    let mut pilot = pilot().await;
    let key = pilot.run("secrets add DIR api-key catalogue").await;
    let (image, mut others) = grow(&mut pilot).await;
    for server in &mut others {
        server.stop().await;
    }
    while_off(std::slice::from_mut(&mut pilot), |_, it| copy(WHOLE, image.path(), it.root.path()))
        .await;
    until(async || serving(&pilot).await == Some(1)).await;
    begin_a_private_chat(&pilot, &key, "My fines?").await;

    others.iter_mut().for_each(Server::start);
    pilot.until_status_says("the ledger has split").await;
    until_listed(&others[0], "anchors choose 1", "Replies held only there").await;
    until(async || others[0].run("anchors choose 1 --yes").await.contains("would be deleted"))
        .await;
    for texts in [&["My fines?"][..], &["My fines?", "Two.", "Why?"]] {
        assert_eq!(privacy(&others[0], &key, texts).await, Privacy::Private);
    }
    assert_eq!(privacy(&others[0], &key, &["Hours?"]).await, Privacy::Open);
}

/// Loses a chat's record by rolling back this many servers and stopping the rest, and then gives the `order`.
async fn a_chat_whose_record_is_lost_goes_on_in_private(survivors: usize, order: &str) {
    let mut servers = cluster("--stand-in").await;
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    let images = take_images(&mut servers).await;
    begin_a_private_chat(&servers[0], &key, "My fines?").await;
    assert_eq!(privacy(&servers[0], &key, &["Hours?", "Nine.", "Why?"]).await, Privacy::Open);
    let (survivors, lost) = servers.split_at_mut(survivors);
    for server in lost {
        server.stop().await;
    }
    while_off(survivors, |n, it| copy(WHOLE, images[n].path(), it.root.path())).await;
    let server = &survivors[0];
    until(async || server.try_run(order).await.status.success()).await;
    assert_eq!(privacy(server, &key, &["My fines?", "Two.", "Why?"]).await, Privacy::Private);
    assert_eq!(privacy(server, &key, &["Hours?"]).await, Privacy::Open);
}

#[tokio::test]
async fn continued_chats_stay_private_after_a_recovery() {
    a_chat_whose_record_is_lost_goes_on_in_private(1, "anchors recover --yes --never-a-cell").await;
}

#[tokio::test]
async fn continued_chats_stay_private_after_a_rollback_is_accepted() {
    a_chat_whose_record_is_lost_goes_on_in_private(3, "anchors choose 0 --yes").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn continued_chats_stay_private_after_a_restore_and_after_starting_afresh() {
    let mut servers = [pilot().await, Server::bare(), Server::bare()];
    let key = servers[0].run("secrets add DIR api-key catalogue").await;
    begin_a_private_chat(&servers[0], &key, "My fines?").await;
    assert_eq!(privacy(&servers[0], &key, &["Hours?", "Nine.", "Why?"]).await, Privacy::Open);
    let check = async |server: &Server| {
        assert_eq!(privacy(server, &key, &["My fines?", "Two.", "Why?"]).await, Privacy::Private);
        assert_eq!(privacy(server, &key, &["Hours?"]).await, Privacy::Open);
    };
    let safe = Safe::of(&servers[0]).await;
    servers[0].lose_data().await;
    servers[0].secrets().forget_cluster();
    servers[0].start();
    check(&servers[0]).await;

    servers[0].erase().await;
    complete(safe.restore(&servers[0], &other_two(&servers)), &mut servers).await;
    check(&servers[0]).await;
}

/// Four machines of which only the last, a witness, runs. Only a gateway knows that `leaked` is revoked.
async fn witness_that_lacks_a_revocation() -> [Server; 4] {
    let mut machines = [(); 4].map(|()| Server::bare());
    let [a, b, c, witness] = machines.each_ref().map(|machine| machine.name.clone());
    let [first, others @ ..] = &mut machines;
    first.invite(&format!("init {a} {b} {c} --witness {witness} --stand-in"), others).await;
    let [first, second, third, witness] = &mut machines;
    // This gateway reads no folder's list, so only the anchors can tell it of the witness.
    first.gateway.take().unwrap().kill().await.unwrap();
    first.gateway = first.command(&format!("gateway --anchors {}", first.address())).spawn().ok();
    let leaked = first.run("secrets add DIR api-key leaked").await;
    until(async || witness.secrets().export().unwrap().keys.knows(&leaked)).await;
    until(async || serving(first).await == Some(3)).await;
    until(async || first.answers(&leaked).await == 200).await;
    until(async || witness.secrets().anchors().contains(&witness.address())).await;
    witness.stop().await;
    first.run("secrets revoke DIR leaked").await;
    until(async || first.answers(&leaked).await == 401).await;
    first.anchor.take().unwrap().kill().await.unwrap();
    second.stop().await;
    third.stop().await;

    witness.start();
    until_listed(witness, "anchors recover", "Revoked elsewhere").await;
    machines
}

#[tokio::test]
async fn a_recovery_on_a_witness_repeats_a_revocation_that_only_a_gateway_holds() {
    let [.., witness] = &witness_that_lacks_a_revocation().await;
    witness.run("anchors recover --yes --never-a-cell").await;
    assert!(!witness.run("secrets list DIR").await.contains("leaked"));
}

#[tokio::test]
async fn a_recovered_ledger_has_that_revocation_although_the_command_ends_before_it_serves() {
    let [first, .., witness] = &mut witness_that_lacks_a_revocation().await;
    let order = "anchors recover --yes --never-a-cell --wait 0s";
    until(async || !witness.refusal(order).await.contains("no ledger was founded")).await;
    first.gateway.take().unwrap().kill().await.unwrap();
    until(async || !witness.run("secrets list DIR").await.contains("leaked")).await;
}

#[tokio::test]
async fn a_revocation_that_only_a_gateway_carries_after_a_recovery_outlasts_its_restart() {
    let mut servers = cluster("--stand-in").await;
    let leaked = servers[0].run("secrets add DIR api-key leaked").await;
    until(async || servers[0].secrets().export().unwrap().keys.knows(&leaked)).await;
    let images = take_images(&mut servers).await;
    let [survivor, carrier, third] = &mut servers;
    survivor.run("secrets revoke DIR leaked").await;
    until(async || serving(carrier).await == Some(3)).await;
    until(async || carrier.answers(&leaked).await == 401).await;

    // This gateway is paused, so the command does not hear of its revocation.
    signal(carrier.gateway.as_ref().unwrap(), Signal::SIGSTOP);
    carrier.anchor.take().unwrap().kill().await.unwrap();
    third.stop().await;
    survivor.stop().await;
    copy(WHOLE, images[0].path(), survivor.root.path());
    survivor.start();
    until(async || survivor.try_run("anchors recover --yes --never-a-cell").await.status.success())
        .await;
    signal(carrier.gateway.as_ref().unwrap(), Signal::SIGCONT);
    until(async || serving(carrier).await == Some(1)).await;
    assert_eq!(carrier.answers(&leaked).await, 401);

    carrier.gateway.take().unwrap().kill().await.unwrap();
    carrier.gateway = carrier.command("gateway").spawn().ok();
    until(async || serving(carrier).await == Some(1)).await;
    let status = carrier.answers(&leaked).await;
    assert_ne!(status, 200, "the revoked key works again");
    assert_eq!(status, 401);
}

#[tokio::test]
async fn a_choice_brings_back_the_key_for_which_one_anchor_refuses_a_ledger_that_the_others_serve()
{
    let mut servers = cluster("--stand-in").await;
    let images = take_images(&mut servers).await;
    let key = servers[0].run("secrets add DIR api-key later").await;
    until(async || servers[2].secrets().export().unwrap().keys.knows(&key)).await;
    let folders = |number| if number == 2 { &["var"] } else { WHOLE };
    while_off(&mut servers, |n, it| copy(folders(n), images[n].path(), it.root.path())).await;
    until(async || serving(&servers[0]).await == Some(2)).await;
    until_listed(&servers[0], "anchors choose 1", "would bring back this key").await;
    servers[0].run("anchors choose 2 --yes").await;
    until(async || serving(&servers[0]).await == Some(3)).await;
    until(async || servers[0].answers(&key).await == 200).await;
}
