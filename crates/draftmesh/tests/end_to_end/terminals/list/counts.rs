//! Each token that a terminal supplies is counted once, whatever becomes of its anchor.

use futures::future::join_all;
use serde_json::json;

use super::*;

impl Library {
    /// Asks for a reply, and returns how many of its tokens a peer supplied.
    async fn tokens_from_peers(&self, max_tokens: u32) -> u64 {
        let manifest = self.cluster.manifest();
        let question = format!("Where is book {}?", rand::random::<u32>());
        let body = json!({"model": "default", "messages": [{"role": "user", "content": question}],
            "max_tokens": max_tokens, "ignore_eos": true, "return_token_origins": true});
        let mut curl = Command::new("curl");
        curl.args(["-sf", "--noproxy", "*", "--json", &body.to_string()]).kill_on_drop(true);
        curl.args(["--oauth2-bearer", &manifest.api_keys[0]]);
        let output = curl.arg(format!("{}/v1/chat/completions", manifest.urls[0])).output().await;
        let output = output.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().matches(r#""drafted_by":"peer""#).count() as u64
    }

    async fn accepted_by(&self, anchor: &str) -> f64 {
        self.cluster.scrape(anchor).await.unwrap().sum(ACCEPTED)
    }

    /// Has `owner` verify passes that it cannot commit, and then lose its streams to the `others`.
    async fn fail_over_with_passes_uncommitted(&self, owner: &str, others: &[String]) {
        let signal_others =
            |it| others.iter().for_each(|name| self.cluster.signal(name, it).unwrap());
        signal_others(Signal::SIGSTOP);
        let committed = self.accepted_by(owner).await;
        // An anchor that has no quorum soon hangs up on its peers.
        while let metrics = self.cluster.scrape(owner).await.unwrap()
            && metrics.sum(ACCEPTED) < committed + 20.0
            && metrics.sum("draftmesh_peers") > 0.0
        {
            sleep(Duration::from_millis(20)).await;
        }
        self.cluster.signal(owner, Signal::SIGSTOP).unwrap();
        signal_others(Signal::SIGCONT);
    }
}

/// Has a terminal supply tokens until its anchor is saving some up, and then pause. Returns its process,
/// the number of its tokens that clients have had, and that anchor's name.
async fn terminal_with_unsaved_tokens(library: &Library) -> (Child, u64, String) {
    let pause_file = library.folder.path().join("pause");
    let desk = library.named("desk").arg("--pause-file").arg(&pause_file).spawn().unwrap();
    let mut tokens = 0;
    let anchor = loop {
        tokens +=
            join_all([100; 6].map(|it| library.tokens_from_peers(it))).await.iter().sum::<u64>();
        let row = library.until_row("desk", |_| true).await;
        if let Some(anchor) = row.anchor
            && (1..tokens.saturating_sub(50)).contains(&row.tokens_supplied)
        {
            break anchor;
        }
    };
    fs::write(&pause_file, "").unwrap();
    library.until_shown("desk", State::Paused, "").await;
    (desk, tokens, library.cluster.manifest().nodes.remove(anchor.0 as usize).name)
}

#[tokio::test(flavor = "multi_thread")]
async fn removing_an_anchor_loses_none_of_the_tokens_that_its_terminals_supplied() {
    let library = Library::relying_on_peers(3, Topology::default()).await;
    let (_desk, tokens, anchor) = terminal_with_unsaved_tokens(&library).await;
    library.cluster.administer("remove", &anchor).await.unwrap();
    library.cluster.until_exited(&anchor).await.unwrap();
    assert_eq!(library.until_row("desk", |_| true).await.tokens_supplied, tokens);
}

#[tokio::test(flavor = "multi_thread")]
async fn stopping_every_anchor_in_turn_loses_none_of_the_tokens_that_terminals_supplied() {
    let library = Library::relying_on_peers(3, Topology::default()).await;
    let (_desk, tokens, last) = terminal_with_unsaved_tokens(&library).await;
    let mut anchors = library.cluster.manifest().nodes;
    anchors.retain(|node| node.role == Role::Anchor);
    anchors.sort_by_key(|node| node.name == last);
    for anchor in &anchors {
        library.cluster.signal(&anchor.name, Signal::SIGTERM).unwrap();
        library.cluster.until_exited(&anchor.name).await.unwrap();
    }
    anchors.iter().for_each(|anchor| library.cluster.restart(&anchor.name).unwrap());
    library.cluster.until_serving().await;
    assert_eq!(library.until_row("desk", |_| true).await.tokens_supplied, tokens);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_anchor_that_crashes_has_saved_the_tokens_that_its_terminals_supplied() {
    let library = Library::relying_on_peers(3, Topology::default()).await;
    let (_desk, tokens, anchor) = terminal_with_unsaved_tokens(&library).await;
    library.until("no streams", |seen| seen.sum("vllm:num_requests_running") == 0.0).await;
    let node = library.cluster.manifest().nodes.into_iter().find(|it| it.name == anchor).unwrap();
    for name in ["first", "second"] {
        let mut marker = library.paused(name);
        let _marker =
            marker.env("DRAFTMESH_PEER_JOIN", node.flag("--peer-listen").unwrap()).spawn().unwrap();
        library.until_shown(name, State::Paused, "").await;
        library.until_saved_rows(3 * library.list(&[]).await.matching).await;
    }
    library.cluster.kill(&anchor).await.unwrap();
    assert_eq!(library.until_row("desk", |_| true).await.tokens_supplied, tokens);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_anchors_crash_loses_none_of_the_counts_that_it_was_saving_up() {
    let library = Library::relying_on_peers(3, Topology::default()).await;
    let (mut desk, _load) = (library.named("desk").spawn().unwrap(), library.load());
    library.until_row("desk", |it| it.tokens_supplied > 0).await;
    library.until_saved().await;
    let supplied = library.until_daily_total_exceeds(library.daily_total().await + 50).await;
    // The totals are saved every few seconds, and the file of counts every second.
    library.until_daily_total_exceeds(library.until_daily_total_exceeds(supplied).await).await;
    // A terminal that had gone would have its count saved, and one that went on would add to it.
    signal(&desk, Signal::SIGSTOP);
    let mut anchors = library.cluster.manifest().nodes;
    anchors.retain(|node| node.role == Role::Anchor);
    anchors.iter().for_each(|it| library.cluster.signal(&it.name, Signal::SIGSTOP).unwrap());
    desk.kill().await.unwrap();
    library.kill_and_restart_every_server().await;
    library.until_row("desk", |it| it.tokens_supplied >= supplied).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn passes_that_are_made_again_after_a_failover_count_once() {
    let library = Library::relying_on_peers(3, Topology::default()).await;
    let _desk = library.named("desk").spawn().unwrap();
    library.until_shown("desk", State::Idle, "").await;
    let failing = async {
        library.until("a peer's tokens", |seen| seen.sum(ACCEPTED) > 20.0).await;
        let nodes = library.cluster.manifest().nodes.into_iter();
        let mut anchors =
            Vec::from_iter(nodes.filter(|it| it.role == Role::Anchor).map(|it| it.name));
        let accepted = join_all(anchors.iter().map(|name| library.accepted_by(name))).await;
        let owner = anchors.remove(accepted.iter().position(|&it| it > 0.0).unwrap());
        library.fail_over_with_passes_uncommitted(&owner, &anchors).await;
        owner
    };
    let (supplied, owner) = tokio::join!(library.tokens_from_peers(600), failing);
    library.cluster.signal(&owner, Signal::SIGCONT).unwrap();
    library.cluster.until_serving().await;
    // An anchor is not removed until the ledger has all its counts.
    library.cluster.administer("remove", &owner).await.unwrap();
    let listed = library.until_row("desk", |it| it.tokens_supplied >= supplied).await;
    assert_eq!(listed.tokens_supplied, supplied);
    assert_eq!(library.until_daily_total_exceeds(supplied - 1).await, supplied);
}
