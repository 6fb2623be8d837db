//! A prompt's log probabilities, through the death of the anchor that is computing them.

use std::collections::BTreeSet;
use std::process::Stdio;

use lab::cluster::{Cluster, Manifest, Settings};
use serde_json::{Value, json};
use stand_in::Weights;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Command;
use tokio::time::timeout;

use super::{PROGRAM, TIMEOUT};

/// Streams a completion, and returns each event's choice. `on_first` is run as soon as one has come.
async fn choices(
    cluster: &Cluster,
    body: &Value,
    headers: &[&str],
    on_first: impl AsyncFn(&Value),
) -> Vec<Value> {
    let Manifest { urls, api_key, .. } = cluster.manifest();
    let mut curl = Command::new("curl");
    curl.args([
        "--silent",
        "--no-buffer",
        "--oauth2-bearer",
        &api_key,
        "--json",
        &body.to_string(),
    ]);
    curl.args(headers.iter().flat_map(|header| ["--header", header]));
    curl.arg(format!("{}/v1/completions", urls[0])).stdout(Stdio::piped()).kill_on_drop(true);
    let mut curl = curl.spawn().unwrap();
    let (mut lines, mut all) = (BufReader::new(curl.stdout.take().unwrap()).lines(), Vec::new());
    while let Some(line) = lines.next_line().await.unwrap() {
        match line.strip_prefix("data: ") {
            Some("[DONE]") => return all,
            Some(event) => all.push(event.parse::<Value>().unwrap()["choices"][0].take()),
            None => assert!(!line.contains("error"), "{line}"),
        }
        if all.len() == 1 && line.starts_with("data") {
            on_first(&all[0]).await;
        }
    }
    panic!("the stream was cut")
}

async fn kill_in_mid_prompt() {
    let folder = tempfile::tempdir().unwrap();
    // Short chunks make the prompt take hundreds of passes.
    let anchor_flags = vec![r#"--policy={"prefill_tokens": 8}"#.into()];
    let settings = Settings {
        cost: "fast".into(),
        fleet: None,
        anchor_flags,
        ..Settings::new(PROGRAM, folder.path())
    };
    let cluster = Cluster::start(&settings).await.unwrap();
    let prompt = Weights::built_in().prose(1, 5000);
    let body = json!({
        "model": "default", "prompt": prompt, "seed": 1, "max_tokens": 5, "ignore_eos": true,
        "logprobs": 2, "echo": true, "stream": true, "return_token_origins": true,
    });
    let owner = |choice: &Value| choice["token_origins"][0]["anchor"].as_u64().unwrap();
    let kill =
        async |first: &Value| cluster.kill(&format!("anchor-{}", owner(first))).await.unwrap();
    let key = "Idempotency-Key: echo";
    let moved = choices(&cluster, &body, &[key], kill).await;
    let (echoed, drawn) = moved.split_at(moved.len() - 5);
    assert!(BTreeSet::from_iter(echoed.iter().map(owner)).len() > 1, "the prompt did not move");
    assert_eq!(String::from_iter(echoed.iter().map(|it| it["text"].as_str().unwrap())), prompt);

    let resumed = choices(&cluster, &body, &[key, "Last-Event-ID: 1000"], async |_| {}).await;
    assert!(resumed == moved[1000..]);
    let scores = |choices: &[Value]| {
        let fields = ["tokens", "token_logprobs", "top_logprobs"];
        Vec::from_iter(choices.iter().map(|it| fields.map(|field| it["logprobs"][field].clone())))
    };
    // The survivors now have the whole prompt in their caches.
    assert!(scores(&choices(&cluster, &body, &[], async |_| {}).await) == scores(&moved));
    let mut plain = body.clone();
    plain["echo"] = false.into();
    assert_eq!(scores(&choices(&cluster, &plain, &[], async |_| {}).await), scores(drawn));

    let (chat, ..) = gateway::parse_chat(body.to_string().as_bytes()).ok().unwrap();
    let mut model = stand_in::Target::new(Weights::built_in());
    let request = chat.prepare(&*Weights::built_in().tokenizer(), 8192, 0).unwrap();
    let expected = model::generate(&mut model, &request).prompt_logprobs;
    let got =
        echoed.iter().map(|it| it["logprobs"]["token_logprobs"][0].as_f64().map(|it| it as f32));
    assert!(got.eq([None].into_iter().chain(expected.iter().map(|it| Some(it.logprob)))));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prompts_log_probabilities_are_the_same_after_a_failover_a_resume_and_a_cache_hit() {
    timeout(TIMEOUT, kill_in_mid_prompt()).await.unwrap();
}
