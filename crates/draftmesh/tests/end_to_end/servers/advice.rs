//! Whether what a command says lets the operator go on.

use std::fs;
use std::slice::from_mut;

use super::rig::{Server, pilot, until};

/// A pilot, and a second server whose name is in no certificate yet.
async fn two_servers() -> [Server; 2] {
    let (mut first, mut second) = (pilot().await, Server::bare());
    first.invite(&format!("invite {}", second.name), from_mut(&mut second)).await;
    [first, second]
}

/// The first wanted line in a report of `doctor`, which is run until it has one.
async fn finding(server: &Server, mut is_wanted: impl FnMut(&str) -> bool) -> String {
    let mut line = None;
    until(async || {
        let report = String::from_utf8(server.try_run("doctor").await.stdout).unwrap();
        line = report.lines().find(|it| is_wanted(it)).map(String::from);
        line.is_some()
    })
    .await;
    line.unwrap()
}

/// Bug 1767.
#[tokio::test]
#[should_panic(expected = "it only lists the flags that it lacks")]
async fn doctor_says_what_to_do_on_a_machine_that_is_not_set_up() {
    let machine = Server::bare();
    fs::write(machine.path("/here.toml"), "").unwrap();
    let refusal = machine.refusal("doctor").await;
    let is_list = refusal.contains("required arguments") && !refusal.contains("draftmesh init");
    assert!(!is_list, "it only lists the flags that it lacks: {refusal}");
}

/// Bug 1767.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the advice leaves out the key")]
async fn doctors_command_for_a_new_name_has_the_authoritys_key_once_that_is_off_the_server() {
    let [first, _second] = two_servers().await;
    fs::rename(first.secrets().authority_path(), first.path("/safe")).unwrap();
    let advice = finding(&first, |line| line.contains("draftmesh secrets rotate")).await;
    assert!(advice.contains("--authority-key"), "the advice leaves out the key: {advice}");
}

/// Bug 1767.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "a busy machine's loopback may never reach the speed at which doctor stops warning"]
#[should_panic(expected = "a link far below its setting passed")]
async fn doctor_warns_of_a_link_that_is_far_slower_than_its_setting() {
    let [first, _second] = two_servers().await;
    super::models::add_setting(&first, "link-gbit = 100000");
    let mbit = |line: &str| -> Option<u32> {
        line.split_once("takes at least ")?.1.split(' ').next()?.parse().ok()
    };
    let link = finding(&first, |line| mbit(line) > Some(500)).await;
    assert!(!link.trim_start().starts_with("ok"), "a link far below its setting passed: {link}");
}

/// Bug 1767.
#[tokio::test]
#[should_panic(expected = "a file was left out in silence")]
async fn the_files_after_one_that_cannot_be_added_are_added_or_named() {
    let server = pilot().await;
    let [hours, missing, fees] =
        ["/hours.txt", "/missing.txt", "/fees.txt"].map(|it| server.path(it));
    fs::write(&hours, "We close at four.").unwrap();
    fs::write(&fees, "There are no fees.").unwrap();
    // The service may yet have to record its release, before it takes any document.
    let first = format!("documents add {}", hours.display());
    until(async || server.try_run(&first).await.status.success()).await;

    let output =
        server.try_run(&format!("documents add {} {}", missing.display(), fees.display())).await;
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(said.contains("missing.txt"), "{said}");
    assert!(said.contains("fees.txt"), "a file was left out in silence: {said}");
}
