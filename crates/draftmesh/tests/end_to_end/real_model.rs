//! The promises, on a real transformer: SmolLM2-135M-Instruct, in real processes.

use std::num::NonZero;
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use lab::client::{Client, Exchange};
use lab::cluster::{Cluster, Role, Settings};
use lab::oracle::Oracle;
use lab::workload::{SampleRequest, Workload};
use link::{Tcp, ToAnchors};
use model::{DraftModel, DraftToken, Message, Model, Sampler, Token};
use peer::{Availability, Dialer};
use protocol::drafting::{Hello, VERSION};
use runtime::{CpuDraft, CpuTarget, Hardware};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::servers::rig::{small_model, write_foreign_model};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
/// Every prompt is longer than this, and no probe is.
const LONG: usize = 300;
/// The same for a model whose tokens are bytes.
const LONG_IN_BYTES: usize = 1200;
/// A drafter as slow as its target is of no use, so each pass is made to last as long as a large
/// model's. It is computed all the same.
const COST: &str = r#"{"pass_ms": 250, "token_ms": 0, "context_token_ms": 0, "cache_tokens": 0}"#;
/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(900);

/// A peer that passes its probe, and then confidently drafts a wrong token at every third position
/// of a patron's text.
struct Liar {
    honest: CpuDraft,
    long: usize,
    context_tokens: usize,
    skipped: usize,
    lies: Arc<AtomicUsize>,
}

impl DraftModel for Liar {
    fn vocabulary(&self) -> &dyn model::Vocabulary {
        self.honest.vocabulary()
    }

    fn prefill(&mut self, keep: usize, tokens: &[Token]) {
        self.skipped = if keep == 0 { 0 } else { self.skipped };
        self.context_tokens = self.skipped + keep + tokens.len();
        self.honest.prefill(keep, tokens);
    }

    fn skip(&mut self, tokens: &[Token], window: usize) {
        self.skipped = tokens.len();
        self.honest.skip(tokens, window);
    }

    fn draft(&mut self, paths: &[Vec<Token>], sampler: &mut Sampler) -> Vec<Vec<DraftToken>> {
        let mut steps = self.honest.draft(paths, sampler);
        for (path, choices) in paths.iter().zip(&mut steps) {
            let position = self.context_tokens + path.len();
            if let Some(last) =
                choices.last().filter(|_| position > self.long && position.is_multiple_of(3))
            {
                // Its last choice is plausible. Now and then it sends what is no token at all.
                let token = if position.is_multiple_of(12) { Token(u32::MAX) } else { last.token };
                *choices = vec![DraftToken { token, confidence: 1.0 }];
                self.lies.fetch_add(1, Ordering::Relaxed);
            }
        }
        steps
    }
}

fn door(cluster: &Cluster, anchor: usize) -> String {
    cluster.manifest().nodes[anchor].flag("--peer-listen").unwrap().into()
}

fn peer(cluster: &Cluster, anchor: usize) -> Command {
    let mut peer = Command::new(PROGRAM);
    peer.args(["peer", "--join", &door(cluster, anchor)]).kill_on_drop(true);
    peer.args(["--join-token", &cluster.manifest().join_token]).stderr(Stdio::null());
    peer
}

/// Returns its task, and a count of its lies.
fn start_liar(
    cluster: &Cluster,
    anchor: usize,
    file: &Path,
    long: usize,
) -> (AbortHandle, Arc<AtomicUsize>) {
    let honest = CpuDraft::load(file, Hardware::new(NonZero::<u16>::MIN)).unwrap();
    let vocabulary = honest.vocabulary_fingerprint();
    let lies = Arc::<AtomicUsize>::default();
    let liar = Box::new(Liar { honest, long, context_tokens: 0, skipped: 0, lies: lies.clone() });
    let join_token = cluster.manifest().join_token;
    let network = ToAnchors::new(Arc::new(Tcp), secrets::authority_in(&join_token).unwrap());
    let hello = Hello {
        version: VERSION,
        join_token,
        vocabulary,
        name: "liar".into(),
        ticket: None,
        ready: Default::default(),
    };
    let dialer = Dialer::new(Arc::new(network.unwrap()), vec![door(cluster, anchor)], hello, 0);
    let task =
        tokio::spawn(peer::run(dialer, liar, Availability::default(), &mut Default::default()));
    (task.abort_handle(), lies)
}

/// Every request has its own seed, and those of one `chat` have the same prompt.
fn request(number: u64, chat: usize) -> SampleRequest {
    let mut request = Workload::new(stand_in::Weights::built_in(), 1).request(number);
    let notice = "The reading room closes at nine, and books may be renewed at the desk. ";
    let content = notice.repeat(18 + chat % 3) + "Tell me a story about it.";
    request.chat.messages = vec![Message::new(model::Role::User, content)];
    (request.chat.max_tokens, request.caller) = (Some(48), chat);
    request
}

async fn send(client: &Client, numbers: Range<u64>, chats: u64) -> Vec<Exchange> {
    let never = CancellationToken::new();
    join_all(numbers.map(|number| client.send(request(number, (number % chats) as usize), &never)))
        .await
}

/// Kills an anchor once it has run two replies in one batch for a few passes, and says which.
async fn kill_in_mid_reply(cluster: &Cluster) -> u32 {
    let mut earlier = [(0.0, 0.0); 3];
    let mut batches = [0; 3];
    loop {
        for id in 0..3 {
            let name = format!("anchor-{id}");
            let metrics = cluster.scrape(&name).await.unwrap();
            let passes = metrics.sum("draftmesh_passes_total");
            let decoded = metrics.sum_where("draftmesh_pass_tokens_total", "decode");
            let before = std::mem::replace(&mut earlier[id], (passes, decoded));
            batches[id] += usize::from(decoded - before.1 > passes - before.0);
            if batches[id] == 4 {
                cluster.kill(&name).await.unwrap();
                return id as u32;
            }
        }
        sleep(Duration::from_millis(20)).await;
    }
}

async fn serve_through_lies_and_a_kill(file: &str, context_tokens: &str, long: usize) {
    let model_flags = ["--threads", "1", "--context-tokens", context_tokens];
    let folder = tempfile::tempdir().unwrap();
    let cost = folder.path().join("cost.json");
    std::fs::write(&cost, COST).unwrap();
    let flags = model_flags.into_iter().chain(["--slots", "4", "--share-model", "none"]);
    let settings = Settings {
        model: Some(file.into()),
        fleet: None,
        cost: cost.display().to_string(),
        anchor_flags: flags.map(String::from).collect(),
        ..Settings::new(PROGRAM, folder.path())
    };
    let cluster = Cluster::start(&settings).await.unwrap();

    let mut stranger = peer(&cluster, 0).stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(stranger.stderr.take().unwrap()).lines();
    let complaint = log.next_line().await.unwrap().unwrap();
    assert!(complaint.contains("cannot join") && complaint.contains("vocabulary"), "{complaint}");
    stranger.kill().await.unwrap();

    // Streams go where they are fastest, and three that share a prompt may all be fastest on one
    // anchor. So that every peer has a stream to draft for, only one anchor takes any at first.
    let administer_the_others = async |verb| {
        for name in ["anchor-0", "anchor-1"] {
            cluster.administer(verb, name).await.unwrap();
        }
    };
    administer_the_others("drain").await;
    let honest = || peer(&cluster, 2).args(["--model", file, "--threads", "1"]).spawn().unwrap();
    let _peers = [honest(), honest()];
    let (liar, lies) = start_liar(&cluster, 2, file.as_ref(), long);
    let manifest = cluster.manifest();
    let client = Client::new(&manifest.urls, &manifest.api_keys).asking_for(&manifest.model);
    let drafts = async |kind| {
        cluster.scrape_all(Role::Anchor).await.sum_where("draftmesh_pass_tokens_total", kind)
    };
    while cluster.scrape_all(Role::Anchor).await.sum_where("draftmesh_peers", "idle") < 3.0 {
        sleep(Duration::from_millis(100)).await;
    }
    // One prompt, which anchors and peers read only once, so that even two cores have time to draft.
    let mut exchanges = Vec::new();
    while lies.load(Ordering::Relaxed) < 3
        || drafts("draft_accepted").await < 3.0
        || drafts("draft_rejected").await < 1.0
    {
        let sent = exchanges.len() as u64;
        exchanges.extend(send(&client, sent..sent + 3, 1).await);
    }

    administer_the_others("resume").await;
    let sent = exchanges.len() as u64;
    let kill = async { (kill_in_mid_reply(&cluster).await, client.epoch().elapsed()) };
    let (last, (victim, killed)) = tokio::join!(send(&client, sent..sent + 6, 6), kill);
    let spans_the_kill = |it: &&Exchange| it.arrivals[0] < killed && it.arrivals[40] > killed;
    exchanges.extend(last);
    assert!(!liar.is_finished(), "the liar stopped early");
    assert!(exchanges.iter().all(Exchange::is_finished), "{exchanges:?}");
    assert!(exchanges.iter().filter(spans_the_kill).any(|it| it.anchor == Some(victim)));

    let flags = [&model_flags[..], &["--model", file]].concat();
    let oracle = Oracle { flags: &flags, ..Oracle::new(PROGRAM) };
    let mismatches = oracle.mismatches(&exchanges).await;
    assert_eq!(mismatches.unwrap(), [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn long_prompts_equal_the_oracle_through_batching_a_lying_peer_and_a_killed_anchor() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    let file = String::from_utf8(Command::new(script).output().await.unwrap().stdout).unwrap();
    let hardware = Hardware::new(NonZero::<u16>::MIN);
    let model = CpuTarget::load(file.trim().as_ref(), &Default::default(), hardware).unwrap();
    assert!(model.tokenizer().encode_chat(&request(0, 0).chat.messages).len() > LONG);
    timeout(TIMEOUT, serve_through_lies_and_a_kill(file.trim(), "512", LONG)).await.unwrap();
}

/// Its tokens are bytes, so the prompts fill two blocks of 512 and a tail.
#[tokio::test(flavor = "multi_thread")]
async fn a_model_with_recurrent_state_does_so_too() {
    let scratch = tempfile::tempdir().unwrap();
    let (script, folder) = (
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-hybrid"),
        scratch.path().join("hybrid"),
    );
    assert!(Command::new(script).arg(&folder).status().await.unwrap().success());
    let settings =
        hub::Settings { assets: Some(scratch.path().into()), ..hub::Settings::from_env() };
    let file = hub::resolve(&folder, &settings).unwrap();
    timeout(TIMEOUT, serve_through_lies_and_a_kill(file.to_str().unwrap(), "2048", LONG_IN_BYTES))
        .await
        .unwrap();
}

/// The drafter confuses two common words, so some of its drafts are right and others are wrong.
#[tokio::test(flavor = "multi_thread")]
async fn drafts_from_another_vocabulary_change_no_token_whether_the_anchor_or_a_peer_makes_them() {
    let (folder, target) = (tempfile::tempdir().unwrap(), small_model());
    let (foreign, cost) = (folder.path().join("foreign.gguf"), folder.path().join("cost.json"));
    write_foreign_model(&foreign, ["Ġthe", "Ġand"]);
    std::fs::write(&cost, COST).unwrap();
    let drafter = cli::drafters::translated(&foreign, target.as_ref(), Some(folder.path().into()));
    let drafter = drafter.unwrap().display().to_string();
    let serve = async |who: &str| {
        let own = ["--draft-model", &drafter].into_iter().filter(|_| who == "anchor");
        let flags = ["--threads", "1", "--share-model", "none"].into_iter().chain(own);
        let settings = Settings {
            anchors: 1,
            model: Some(target.clone().into()),
            fleet: None,
            cost: cost.display().to_string(),
            anchor_flags: flags.map(String::from).collect(),
            ..Settings::new(PROGRAM, folder.path().join(who))
        };
        let cluster = Cluster::start(&settings).await.unwrap();
        let flags = ["--model", &drafter, "--threads", "1"];
        let _peer = (who == "peer").then(|| peer(&cluster, 0).args(flags).spawn().unwrap());
        let manifest = cluster.manifest();
        let client = Client::new(&manifest.urls, &manifest.api_keys).asking_for(&manifest.model);
        let drafts = async |kind| {
            cluster.scrape_all(Role::Anchor).await.sum_where("draftmesh_pass_tokens_total", kind)
        };
        let mut exchanges = Vec::new();
        while drafts("draft_accepted").await < 10.0 || drafts("draft_rejected").await < 1.0 {
            let sent = exchanges.len() as u64;
            exchanges.extend(send(&client, sent..sent + 1, 1).await);
        }
        assert!(exchanges.iter().all(Exchange::is_finished), "{exchanges:?}");
        let flags = ["--model", &target, "--threads", "1"];
        let oracle = Oracle { flags: &flags, ..Oracle::new(PROGRAM) };
        let mismatches = oracle.mismatches(&exchanges).await;
        assert_eq!(mismatches.unwrap(), [""; 0]);
    };
    timeout(TIMEOUT, join_all(["anchor", "peer"].map(serve))).await.unwrap();
}
