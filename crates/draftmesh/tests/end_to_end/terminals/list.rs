//! What `draftmesh terminals` says of real peers, while they and the servers come and go.

mod counts;

use std::process::Output;
use std::sync::Arc;

use gateway::terminal_list::{List, State, Terminal};
use lab::cluster::{Signal, Topology};
use link::{Tcp, ToAnchors};
use model::Fingerprint;
use nix::unistd::Pid;
use protocol::CellId;
use protocol::cells::operating::{CellChange, CellsRequest};
use protocol::drafting::{Hello, Ready};
use serde_json::Value;

use super::*;

impl Library {
    async fn of_two_cells() -> Self {
        let topology = Topology { cells: 2.try_into().ok(), ..Topology::default() };
        Self::relying_on_peers(3, topology).await
    }

    /// Also returns the path of its model, which takes minutes to download.
    async fn with_slow_downloads() -> (Self, String) {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
        let model = String::from_utf8(Command::new(script).output().await.unwrap().stdout).unwrap();
        let library = Self::open_with(|usual| Settings {
            anchors: 1,
            model: Some(model.trim().into()),
            draft_models: vec![model.trim().into()],
            anchor_flags: ["--download-rate=1", "--cache-mib=256"].map(Into::into).into(),
            ..usual
        })
        .await;
        (library, model)
    }

    /// Waits until the anchors' replicas have this many rows between them.
    async fn until_saved_rows(&self, rows: usize) {
        self.until("the rows", |seen| seen.sum("draftmesh_ledger_terminals") == rows as f64).await;
    }

    async fn terminals(&self, flags: &[&str]) -> Output {
        let mut command = self.command(PROGRAM);
        command.args(["terminals", "--data"]).arg(self.folder.path()).args(flags);
        command.output().await.unwrap()
    }

    async fn list(&self, flags: &[&str]) -> List {
        let output = self.terminals(&[flags, &["--json"]].concat()).await;
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
    }

    async fn until_list(&self, holds: impl Fn(&List) -> bool) -> List {
        let began = Instant::now();
        loop {
            let list = self.list(&[]).await;
            if holds(&list) {
                return list;
            }
            assert!(began.elapsed() < TIMEOUT, "{list:#?}");
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub(super) async fn until_row(
        &self,
        name: &str,
        holds: impl Fn(&Terminal) -> bool,
    ) -> Terminal {
        let is_it = |it: &Terminal| it.name == name && holds(it);
        let list =
            self.until_list(|list| list.is_complete && list.terminals.iter().any(is_it)).await;
        list.terminals.into_iter().find(is_it).unwrap()
    }

    async fn until_shown(&self, name: &str, state: State, reason: &str) -> Terminal {
        self.until_row(name, |it| it.state == state && it.reason.contains(reason)).await
    }

    fn named(&self, name: &str) -> Command {
        let mut peer = self.peer();
        peer.arg(format!("--name={name}"));
        peer
    }

    /// A peer that only checks in.
    fn paused(&self, name: &str) -> Command {
        let mut peer = self.named(name);
        peer.arg("--pause-file").arg(self.folder.path());
        peer
    }

    /// Waits until the ledger has all that the anchors had heard, by having each hear of one more terminal.
    async fn until_saved(&self) {
        let anchors =
            self.cluster.manifest().nodes.into_iter().filter(|it| it.role == Role::Anchor);
        for anchor in anchors {
            let (name, address) = (anchor.name.clone(), anchor.flag("--peer-listen").unwrap());
            let _marker = self.paused(&name).env("DRAFTMESH_PEER_JOIN", address).spawn().unwrap();
            self.until_shown(&name, State::Paused, "").await;
        }
        self.until_saved_rows(3 * self.list(&[]).await.matching).await;
    }

    /// The daily totals count the same tokens as the list, but by branch, and are saved every few seconds.
    async fn daily_total(&self) -> u64 {
        let mut command = self.command(PROGRAM);
        command.args(["usage", "--json", "--data"]).arg(self.folder.path());
        let usage: Value = serde_json::from_slice(&command.output().await.unwrap().stdout).unwrap();
        usage["total"]["terminal_tokens"].as_u64().unwrap_or_default()
    }

    async fn until_daily_total_exceeds(&self, tokens: u64) -> u64 {
        let began = Instant::now();
        loop {
            match self.daily_total().await {
                total if total > tokens => return total,
                _ => assert!(began.elapsed() < TIMEOUT, "the total never passed {tokens}"),
            }
            sleep(Duration::from_millis(100)).await;
        }
    }

    /// `name` must have supplied all the tokens.
    async fn until_daily_totals_agree_with(&self, name: &str) {
        while self.daily_total().await != self.until_row(name, |_| true).await.tokens_supplied {
            sleep(Duration::from_millis(100)).await;
        }
    }

    async fn kill_and_restart_every_server(&self) {
        let nodes = self.cluster.manifest().nodes;
        for node in &nodes {
            self.cluster.kill(&node.name).await.unwrap();
        }
        nodes.iter().for_each(|node| self.cluster.restart(&node.name).unwrap());
        self.cluster.until_serving().await;
    }

    /// Runs `draftmesh secrets`, and returns what it prints.
    pub(super) async fn secrets(&self, verb: &str, arguments: &[&str]) -> String {
        let folder = self.cluster.manifest().nodes[0].flag("--secrets").unwrap().to_owned();
        let mut command = self.command(PROGRAM);
        let output =
            command.args(["secrets", verb, &folder]).args(arguments).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stdout).unwrap().trim().into()
    }
}

fn signal(peer: &Child, signal: Signal) {
    nix::sys::signal::kill(Pid::from_raw(peer.id().unwrap() as i32), signal).unwrap();
}

fn names(list: &List) -> Vec<&str> {
    list.terminals.iter().map(|terminal| terminal.name.as_str()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn missing_terminals_stay_listed_with_their_reasons_through_a_crash_of_every_server() {
    let library = Library::relying_on_peers(3, Topology::default()).await;
    let fates = [
        ("frozen", Signal::SIGSTOP, "Lost its connection"),
        ("killed", Signal::SIGKILL, "gave no reason"),
        ("stopped", Signal::SIGTERM, "was stopped"),
    ];
    let mut peers = fates.map(|(name, ..)| library.named(name).spawn().unwrap());
    let mut missing = Vec::new();
    for ((name, fate, reason), peer) in fates.into_iter().zip(&peers) {
        library.until_shown(name, State::Idle, "not needed now").await;
        signal(peer, fate);
        missing.push(library.until_shown(name, State::Missing, reason).await);
    }
    assert!(peers[2].wait().await.unwrap().success());
    assert!(missing[0].version.starts_with(env!("CARGO_PKG_VERSION")), "{missing:?}");
    let (_working, load) = (library.named("working").spawn().unwrap(), library.load());
    library.until_daily_total_exceeds(49).await;
    assert_exact(load).await;
    library.until("no stream", |seen| seen.sum("draftmesh_ledger_running_streams") == 0.0).await;
    library.until_saved().await;
    timeout(TIMEOUT, library.until_daily_totals_agree_with("working")).await.unwrap();

    library.kill_and_restart_every_server().await;
    assert!(library.until_shown("working", State::Idle, "").await.tokens_supplied > 0);
    for before in &missing {
        assert_eq!(&library.until_row(&before.name, |_| true).await, before);
    }
    assert_eq!(
        names(&library.list(&["--unseen-since=0s", "--name=ED"]).await),
        ["killed", "stopped"]
    );
    assert_eq!(library.list(&["--unseen-since=1d"]).await.matching, 0);
    for format in [&["--name=stop"][..], &["--name=stop", "--csv"]] {
        let page = String::from_utf8(library.terminals(format).await.stdout).unwrap();
        let row = page.lines().nth(1).unwrap();
        assert!(row.starts_with("stopped") && row.contains("The peer was stopped"), "{page}");
    }

    for refused in
        [&["--forget"][..], &["--forget", "--name=working"], &["--forget", "--name=kill"]]
    {
        assert!(!library.terminals(refused).await.status.success(), "{refused:?}");
    }
    // The terminals that `until_saved` paused count as missing only once they have failed to check in.
    library.until_list(|list| list.counts.get(&State::Missing) == Some(&6)).await;
    assert!(library.terminals(&["--forget", "--state=missing"]).await.status.success());
    library.kill_and_restart_every_server().await;
    assert_eq!(names(&library.until_list(|list| list.is_complete).await), ["working"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_that_is_running_but_does_not_join_is_listed_with_the_reason() {
    let library = Library::open(1).await;
    let (activity, corpus) = (tempfile::tempdir().unwrap(), env!("CARGO_MANIFEST_PATH"));
    let _desk = library.named("desk").arg("--activity").arg(activity.path()).spawn().unwrap();
    let _other = library.named("other").env("DRAFTMESH_PEER_CORPUS", corpus).spawn().unwrap();
    library.until_shown("other", State::Blocked, "wrong vocabulary").await;
    let join_token = library.cluster.manifest().join_token;
    let network =
        ToAnchors::new(Arc::new(Tcp), secrets::authority_in(&join_token).unwrap()).unwrap();
    let (vocabulary, name, ready) = (Fingerprint([0; 16]), "old".into(), Ready::default());
    let hello = Hello { version: 1, join_token, vocabulary, name, ticket: None, ready };
    let mut old = peer::Dialer::new(Arc::new(network), vec![library.anchor.clone()], hello, 0);
    assert!(old.join().await.is_err());
    assert_eq!(
        library.until_shown("old", State::Blocked, "its version").await.version,
        "protocol 1"
    );

    library.until_shown("desk", State::Idle, "").await;
    fs::write(activity.path().join("input"), "").unwrap();
    library.until_shown("desk", State::Paused, "Someone is using it").await;
    drop(activity);
    library.until_shown("desk", State::Blocked, "cannot tell whether").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_says_why_it_has_no_draft_model_or_else_which_it_has() {
    let (library, model) = Library::with_slow_downloads().await;
    for (name, flag, state, reason) in [
        ("slow", "--threads=1", State::Starting, "Still downloading"),
        ("small", "--memory-mib=1", State::Blocked, "Too little memory"),
        ("full", "--disk-mib=1", State::Blocked, "cannot store"),
    ] {
        let _peer = library.named(name).arg(flag).spawn().unwrap();
        assert_eq!(library.until_shown(name, state, reason).await.drafter, None);
    }
    let _peer =
        library.named("own").args(["--threads=1", "--model", model.trim()]).spawn().unwrap();
    let drafter = library.until_row("own", |it| it.drafter.is_some()).await.drafter.unwrap();
    assert!(
        model.contains(drafter.split(' ').next().unwrap()) && drafter.ends_with(" MB)"),
        "{drafter}"
    );
}

/// Bug 1413.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the list could not tell")]
async fn a_terminal_that_is_downloading_is_told_apart_from_one_that_is_not_needed() {
    let (library, _) = Library::with_slow_downloads().await;
    let _peer = library.named("first").arg("--threads=1").spawn().unwrap();
    let reason = library.until_shown("first", State::Starting, "downloading").await.reason;
    assert!(!reason.contains("needed"), "the list could not tell: {reason}");
}

#[tokio::test(flavor = "multi_thread")]
async fn invented_names_fill_only_their_own_branchs_list_and_displace_no_terminal() {
    let library = Library::open(1).await;
    let east = library.secrets("add", &["join-token", "east", "--terminals=1"]).await;
    let in_east = |mut peer: Command| peer.env("DRAFTMESH_JOIN_TOKEN", &east).spawn().unwrap();
    let real = in_east(library.named("real"));
    library.until_shown("real", State::Idle, "").await;
    signal(&real, Signal::SIGTERM);
    library.until_shown("real", State::Missing, "was stopped").await;

    for number in 0..20 {
        let name = format!("invented-{number}");
        let _liar = in_east(library.named(&name));
        library.until_row(&name, |it| it.state != State::Blocked).await;
    }
    let _elsewhere = library.paused("elsewhere").spawn().unwrap();
    library.until_saved_rows(13).await;
    library.kill_and_restart_every_server().await;
    library.until_shown("real", State::Missing, "was stopped").await;
    let list = library.list(&["--branch=east"]).await;
    assert!(list.matching == 12 && list.warnings[0].contains("east has been used with 12 names"));

    library.secrets("revoke", &["east"]).await;
    library.until_shown("real", State::Missing, "revoked").await;
    assert!(library.terminals(&["--forget", "--branch=east"]).await.status.success());
    assert_eq!(names(&library.list(&[]).await), ["elsewhere"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_terminal_that_changes_cells_is_one_row_and_a_list_that_lacks_a_cell_says_so() {
    let library = Library::of_two_cells().await;
    let (desk, load) = (library.named("desk").spawn().unwrap(), library.load());
    let before = library.until_row("desk", |it| it.tokens_supplied > 0 && it.cell.is_some()).await;
    let (first, second) = (before.cell.unwrap(), CellId(1 - before.cell.unwrap().0));
    library.cluster.operate_cells(CellsRequest::Change(first, CellChange::Drain)).await.unwrap();
    library.until_row("desk", |it| it.cell == Some(second) && it.measured.is_some()).await;
    // The first cell's last saves could account for two rises, but only the second cell for a third.
    for _ in 0..3 {
        library.until_daily_total_exceeds(library.daily_total().await + 20).await;
    }
    assert_exact(load).await;
    signal(&desk, Signal::SIGTERM);
    library.until_shown("desk", State::Missing, "was stopped").await;
    library.until_saved_rows(6).await;
    timeout(TIMEOUT, library.until_daily_totals_agree_with("desk")).await.unwrap();
    assert_eq!(names(&library.list(&[]).await), ["desk"]);

    for node in library.cluster.manifest().nodes {
        if node.role == Role::Anchor && node.cell == Some(1) {
            library.cluster.kill(&node.name).await.unwrap();
        }
    }
    assert_eq!(names(&library.until_list(|list| !list.is_complete).await), ["desk"]);
    let Output { status, stderr, .. } = library.terminals(&[]).await;
    assert!(!status.success() && String::from_utf8(stderr).unwrap().contains("ledger of cell-1"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_missing_terminal_keeps_its_row_and_its_tokens_when_its_cell_is_removed() {
    let topology = Topology { cells: 2.try_into().ok(), ..Topology::default() };
    let anchor_flags = [NO_OWN_DRAFTS, "--retention=5s"].map(Into::into).into();
    let library = Library::open_with(|usual| Settings { topology, anchor_flags, ..usual }).await;
    let operate = async |request| library.cluster.operate_cells(request).await.unwrap();
    operate(CellsRequest::Change(CellId(1), CellChange::Drain)).await;
    let (desk, load) = (library.named("desk").spawn().unwrap(), library.load());
    library.until_row("desk", |it| it.tokens_supplied > 0).await;
    assert_exact(load).await;
    signal(&desk, Signal::SIGTERM);
    library.until_shown("desk", State::Missing, "was stopped").await;
    timeout(TIMEOUT, library.until_daily_totals_agree_with("desk")).await.unwrap();
    library.until_saved().await;
    let before = library.until_row("desk", |_| true).await;

    operate(CellsRequest::Change(CellId(1), CellChange::Resume)).await;
    operate(CellsRequest::Change(CellId(0), CellChange::Remove)).await;
    // Only the terminals that `until_saved` made are still in touch with that cell.
    library.until_list(|list| list.terminals.iter().all(|it| it.cell != Some(CellId(0)))).await;
    assert_eq!(operate(CellsRequest::List).await.layout.stage(CellId(0)), None);
    assert_eq!(library.until_row("desk", |_| true).await, before);
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn clones_with_one_host_name_are_told_apart_by_their_firmware() {
    let library = Library::open(1).await;
    let start_clone = |number: u8| {
        let folder = library.folder.path().join(format!("clone-{number}"));
        let uuid = format!("4c4c4544-0042-3510-8052-b4c04f4e303{number}\n");
        fs::create_dir_all(&folder).unwrap();
        fs::write(folder.join("firmware-uuid"), uuid).unwrap();
        library.peer().env("RUNTIME_DIRECTORY", folder).spawn().unwrap()
    };
    let are_in = |list: &List, states: [State; 2]| {
        let count = |state| list.terminals.iter().filter(|it| it.state == state).count();
        list.terminals.len() == 2
            && states.into_iter().all(|state| count(state) > 0)
            && list.terminals.iter().all(|it| states.contains(&it.state))
    };
    let clones = [0, 1].map(start_clone);
    let before = library.until_list(|list| are_in(list, [State::Idle; 2])).await;
    signal(&clones[1], Signal::SIGTERM);
    library.until_list(|list| are_in(list, [State::Idle, State::Missing])).await;
    let _again = start_clone(1);
    let after = library.until_list(|list| are_in(list, [State::Idle; 2])).await;
    assert_eq!(names(&after), names(&before));
}
