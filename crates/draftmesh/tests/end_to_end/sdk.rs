//! The official openai SDKs against real processes, and the oracle that they are compared with.

mod cuts;
mod fields;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use lab::cluster::{Cluster, Settings};
use lab::oracle::Oracle;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::net::TcpStream;
use tokio::process::{Child, ChildStdout, Command};
use tokio::time::{sleep, timeout};

const PROGRAM: &str = env!("CARGO_BIN_EXE_draftmesh");
const PYTHON: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../.venv/bin/python");
/// A limit that is reached only if something hangs.
const TIMEOUT: Duration = Duration::from_secs(300);

/// A running subcommand, which is asked to stop when this is dropped.
struct Draftmesh {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Draftmesh {
    fn start(arguments: &[&str]) -> Self {
        let mut command = Command::new(PROGRAM);
        command.args(arguments).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap()).lines();
        Self { child, output }
    }

    async fn line(&mut self) -> String {
        self.output.next_line().await.unwrap().expect("it ended early")
    }

    async fn answer(&mut self, line: impl ToString) -> Value {
        let input = self.child.stdin.as_mut().unwrap();
        input.write_all((line.to_string() + "\n").as_bytes()).await.unwrap();
        serde_json::from_str(&self.line().await).unwrap()
    }

    fn terminate(&self) {
        if let Some(id) = self.child.id() {
            kill(Pid::from_raw(id.cast_signed()), Signal::SIGTERM).ok();
        }
    }
}

impl Drop for Draftmesh {
    fn drop(&mut self) {
        self.terminate();
    }
}

/// A script in the tests' folder, given a cluster's manifest and what to ask of it.
fn script(interpreter: &str, name: &str, manifest: &Path, asks: &Value) -> Command {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests").join(name);
    let mut command = Command::new(interpreter);
    command.arg(path).arg(manifest).arg(asks.to_string()).kill_on_drop(true);
    command
}

/// What such a script prints.
async fn run(interpreter: &str, name: &str, manifest: &Path, asks: &Value) -> Value {
    let output =
        timeout(TIMEOUT, script(interpreter, name, manifest, asks).output()).await.unwrap();
    let output = output.expect("run scripts/test, which installs the SDKs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// How a script reaches the gateways.
#[derive(Clone, Copy)]
enum Route {
    Direct,
    /// Through nginx, with the one setting that a stream needs.
    Nginx,
    /// Through nginx with its defaults, so that a body ends when its connection does.
    NginxByHttp10,
    /// Through nginx, which reaches the gateways over TLS and has these further settings.
    NginxOverTls(&'static str),
}

/// No other process uses this address, so its ports stay free until a proxy takes them.
fn own_host() -> Ipv4Addr {
    Ipv4Addr::from_bits(0x7f80_0000 | std::process::id())
}

async fn start_proxy(command: &mut Command, address: SocketAddr) -> Child {
    let mut proxy =
        command.kill_on_drop(true).spawn().expect("run scripts/test, which installs the proxies");
    while TcpStream::connect(address).await.is_err() {
        assert_eq!(proxy.try_wait().unwrap(), None);
        sleep(Duration::from_millis(10)).await;
    }
    proxy
}

/// Starts nginx in front of each gateway. Also returns a manifest that has its addresses for theirs.
async fn start_nginx(cluster: &Cluster, folder: &Path, route: Route) -> (Child, PathBuf) {
    let mut manifest = cluster.manifest();
    let free =
        Vec::from_iter(manifest.urls.iter().map(|_| TcpListener::bind((own_host(), 0)).unwrap()));
    let addresses = Vec::from_iter(free.into_iter().map(|it| it.local_addr().unwrap()));
    let mut http = String::from("access_log off;");
    for kind in ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"] {
        http += &format!("{kind}_temp_path .;");
    }
    for (url, address) in manifest.urls.iter_mut().zip(&addresses) {
        let pass = match route {
            Route::NginxOverTls(more) => {
                format!("proxy_pass {}; {more}", url.replace("http:", "https:"))
            }
            Route::NginxByHttp10 => format!("proxy_pass {url};"),
            _ => format!("proxy_pass {url}; proxy_http_version 1.1;"),
        };
        http += &format!("server {{ listen {address}; location / {{ {pass} }} }}");
        *url = format!("http://{address}");
    }
    let config = format!("daemon off; master_process off; pid pid; events {{}} http {{ {http} }}");
    std::fs::write(folder.join("nginx.conf"), config).unwrap();
    let mut nginx = Command::new("nginx");
    nginx.args(["-e", "nginx.log", "-c", "nginx.conf", "-p"]).arg(folder);
    let nginx = start_proxy(&mut nginx, *addresses.last().unwrap()).await;
    let path = folder.join("proxied.json");
    let mut proxied: Value =
        serde_json::from_slice(&std::fs::read(cluster.manifest_path()).unwrap()).unwrap();
    proxied["urls"] = manifest.urls.into();
    std::fs::write(&path, proxied.to_string()).unwrap();
    (nginx, path)
}

fn two_gateways(folder: &Path) -> Settings {
    Settings {
        gateways: 2,
        // With drafts, the replies would be over before the scripts had killed anything.
        anchor_flags: ["--policy", r#"{"self_draft": false}"#].map(String::from).into(),
        ..Settings::new(PROGRAM, folder)
    }
}

/// What a script prints when it asks a cluster of two gateways for each body.
async fn ask_cluster(interpreter: &str, script: &str, bodies: &[Value], route: Route) -> Value {
    let folder = tempfile::tempdir().unwrap();
    let cluster = Cluster::start(&two_gateways(folder.path())).await.unwrap();
    let nginx = match route {
        Route::Direct => None,
        _ => Some(start_nginx(&cluster, folder.path(), route).await),
    };
    let manifest = nginx.as_ref().map_or(cluster.manifest_path(), |(_, manifest)| manifest);
    run(interpreter, script, manifest, &bodies.into()).await
}

async fn texts_are_the_oracles(interpreter: &str, script: &str, bodies: Vec<Value>, route: Route) {
    assert_are_the_oracles(ask_cluster(interpreter, script, &bodies, route).await, &bodies).await;
}

async fn assert_are_the_oracles(got: Value, bodies: &[Value]) {
    let expected = Oracle::new(PROGRAM).replies(bodies).await.unwrap();
    let got: Vec<Vec<String>> = serde_json::from_value(got).unwrap();
    assert_eq!(got.len(), expected.len());
    for (texts, reply) in got.iter().zip(expected) {
        assert_eq!(*texts, vec![reply.text; texts.len().max(1)]);
    }
}

/// Responses of about `tokens` that end by a stop string, since the helpers want completed ones.
async fn responses(count: usize, tokens: usize) -> Vec<Value> {
    let body = |seed| {
        json!({"input": format!("Question {seed} 📚"), "instructions": "Be kind.", "seed": seed,
               "model": "stand-in", "ignore_eos": true, "max_output_tokens": tokens})
    };
    let mut bodies: Vec<_> = (0..count).map(body).collect();
    let unstopped = Oracle::new(PROGRAM).replies(&bodies).await.unwrap();
    for (body, reply) in bodies.iter_mut().zip(unstopped) {
        body["stop"] = reply.text[reply.text.ceil_char_boundary(reply.text.len() - 150)..].into();
    }
    bodies
}

fn messages() -> Value {
    json!([{"role": "user", "content": "Où puis-je rendre un livre? 📚"}])
}

#[tokio::test]
async fn the_official_sdk_gets_from_up_what_generate_gives() {
    let data = tempfile::tempdir().unwrap();
    let folder = data.path().to_str().unwrap();
    let mut up = Draftmesh::start(&["up", "--cost=fast", "--listen=127.0.0.1:0", "--data", folder]);
    let mut generate = Draftmesh::start(&["generate"]);

    // Stops on words from the reply's own middle, which span several tokens.
    let mut body = json!({"messages": messages(), "seed": 5, "temperature": 0.7, "max_tokens": 80,
                          "ignore_eos": true});
    let unstopped = generate.answer(&body).await;
    body["stop"] =
        unstopped["text"].as_str().unwrap().chars().skip(150).take(20).collect::<String>().into();
    let expected = generate.answer(&body).await;
    assert_eq!(expected["finish_reason"], "stop");

    while !up.line().await.contains("serving") {}
    let got = run(PYTHON, "sdk.py", &data.path().join("cluster.json"), &body).await;
    for way in ["streamed", "whole", "accumulated", "resumed"] {
        assert_eq!(got["replies"][way], expected, "{way}");
    }
    assert_eq!(got["refused"], json!(["n", "messages"]));
    up.terminate();
    assert!(up.child.wait().await.unwrap().success());
}

#[tokio::test]
async fn the_python_sdks_helpers_read_responses_across_an_anchors_and_a_gateways_death() {
    // A reply takes about as long on any machine, but Python does not. If a reply was complete before
    // both deaths, the script is given longer ones. Every run must pass every other check.
    for tokens in [700, 1400, 2800] {
        let bodies = responses(25, tokens).await;
        let got = ask_cluster(PYTHON, "sdk_responses.py", &bodies, Route::Direct).await;
        assert_are_the_oracles(got["texts"].clone(), &bodies).await;
        if got["in_mid_reply"] == true {
            return;
        }
    }
    panic!("the replies were always complete before both deaths");
}

#[tokio::test]
async fn the_node_sdk_gets_from_each_api_what_generate_gives() {
    let chat = json!({"model": "stand-in", "messages": messages(), "seed": 1, "max_tokens": 40});
    let text =
        json!({"model": "default", "prompt": "The library opens", "seed": 2, "max_tokens": 40});
    texts_are_the_oracles(
        "node",
        "sdk.mjs",
        [vec![chat, text], responses(1, 80).await].concat(),
        Route::Direct,
    )
    .await;
}

#[tokio::test]
async fn the_node_sdk_with_our_fetch_outlives_its_gateway() {
    node_outlives_its_gateway(Route::Direct).await;
}

#[tokio::test]
async fn the_node_sdk_with_our_fetch_outlives_its_gateway_behind_nginx() {
    node_outlives_its_gateway(Route::Nginx).await;
}

async fn node_outlives_its_gateway(route: Route) {
    let chat = json!({"model": "default", "messages": messages(), "seed": 1, "max_tokens": 300,
                      "ignore_eos": true});
    texts_are_the_oracles(
        "node",
        "sdk_resuming.mjs",
        [vec![chat], responses(1, 300).await].concat(),
        route,
    )
    .await;
}

#[tokio::test]
async fn the_python_sdk_with_our_transport_gets_every_feature_exactly_across_two_deaths() {
    python_outlives_two_deaths(Route::Direct).await;
}

#[tokio::test]
async fn the_python_sdk_with_our_transport_gets_every_feature_exactly_behind_nginx() {
    python_outlives_two_deaths(Route::Nginx).await;
}

async fn python_outlives_two_deaths(route: Route) {
    let notes = json!({"type": "array", "items": {"type": "string"}, "minItems": 8});
    let schema = json!({"type": "object", "properties": {"notes": notes}, "required": ["notes"]});
    let tools = json!([{"type": "function", "function": {"name": "file", "parameters": schema}}]);
    let features = [
        json!({"response_format": {"type": "json_schema", "json_schema": {"name": "n", "schema": schema}}}),
        json!({"tools": tools, "tool_choice": "required", "reasoning_effort": "low"}),
        json!({"frequency_penalty": 0.8, "repetition_penalty": 1.2, "min_p": 0.05, "n": 2}),
        json!({"presence_penalty": 1, "logit_bias": {"46": 2}, "logprobs": true, "top_logprobs": 3}),
        json!({"tools": tools, "n": 3, "logprobs": true}),
    ];
    let mut bodies: Vec<_> = features.iter().cycle().take(20).cloned().collect();
    for (seed, body) in bodies.iter_mut().enumerate() {
        let common =
            json!({"messages": messages(), "seed": seed, "max_tokens": 300, "ignore_eos": true});
        body.as_object_mut().unwrap().extend(common.as_object().unwrap().clone());
    }
    let got = ask_cluster(PYTHON, "sdk_resuming.py", &bodies, route).await;

    let mut generate = Draftmesh::start(&["generate"]);
    for (index, body) in bodies.iter().enumerate() {
        let line = generate.answer(body).await;
        let mut expected = line.get("choices").cloned().unwrap_or(json!([line]));
        for choice in expected.as_array_mut().unwrap() {
            choice.as_object_mut().unwrap().remove("token_ids");
        }
        assert!(got[index] == json!([expected, expected]), "{body}\n{}\n{expected}", got[index]);
    }
}

#[tokio::test]
async fn anthropics_sdk_gets_what_generate_gives_across_two_deaths() {
    messages_are_the_oracles(None).await;
}

#[tokio::test]
async fn anthropics_sdk_gets_the_same_from_two_cells() {
    messages_are_the_oracles(NonZero::new(2)).await;
}

async fn messages_are_the_oracles(cells: Option<NonZero<usize>>) {
    let body = |mut fields: Value| {
        let common =
            json!({"messages": messages(), "seed": 7, "max_tokens": 300, "ignore_eos": true});
        for (name, value) in common.as_object().unwrap() {
            fields.as_object_mut().unwrap().entry(name).or_insert(value.clone());
        }
        fields
    };
    let mut generate = Draftmesh::start(&["generate"]);
    let unstopped = generate.answer(body(json!({}))).await;
    let stop: String = unstopped["text"].as_str().unwrap().chars().skip(150).take(20).collect();
    let shelf = json!({"shelf": {"enum": ["north", "south"]}});
    let schema = json!({"type": "object", "properties": shelf, "required": ["shelf"]});
    // Each case has Anthropic's fields, OpenAI's for the same, and how the reply ends.
    let cases = [
        (json!({"stop_sequences": [stop]}), json!({"stop": stop}), json!(["stop_sequence", stop])),
        (
            json!({"tools": [{"name": "file", "input_schema": schema}],
                   "tool_choice": {"type": "tool", "name": "file"}, "thinking": {"type": "adaptive"}}),
            json!({"tools": [{"type": "function", "function": {"name": "file", "parameters": schema}}],
                   "tool_choice": {"name": "file"}, "reasoning_effort": "medium"}),
            json!(["tool_use", null]),
        ),
        (
            json!({"system": "Be kind."}),
            json!({"messages": [{"role": "system", "content": "Be kind."}, messages()[0]]}),
            json!(["max_tokens", null]),
        ),
    ];
    let folder = tempfile::tempdir().unwrap();
    let mut settings = two_gateways(folder.path());
    settings.topology.cells = cells;
    let cluster = Cluster::start(&settings).await.unwrap();
    let bodies = Value::from_iter(cases.iter().map(|case| body(case.0.clone())));
    let got = run(PYTHON, "sdk_messages.py", cluster.manifest_path(), &bodies).await;

    for (index, (_, fields, end)) in cases.into_iter().enumerate() {
        let line = generate.answer(body(fields)).await;
        let calls = line["tool_calls"].as_array().into_iter().flatten().map(|call| {
            let input: Value = call["function"]["arguments"].as_str().unwrap().parse().unwrap();
            json!([call["id"], call["function"]["name"], input])
        });
        let expected = json!({
            "text": line["text"], "thinking": line["reasoning_content"].as_str().unwrap_or(""),
            "calls": Value::from_iter(calls), "end": end,
            "tokens": line["token_ids"].as_array().unwrap().len(),
        });
        assert_eq!(got[index], json!([expected, expected, expected]));
    }
}

#[tokio::test]
async fn generate_answers_a_bad_line_with_an_error_and_goes_on() {
    let mut generate = Draftmesh::start(&["generate"]);
    assert_eq!(generate.answer("{").await["error"]["code"], "invalid_json");
    let too_short = json!({"messages": messages(), "max_tokens": 0});
    assert_eq!(generate.answer(too_short).await["error"]["param"], "max_tokens");

    let too_short = json!({"input": "Hello", "max_output_tokens": 0});
    assert_eq!(generate.answer(too_short).await["error"]["param"], "max_output_tokens");

    let unseeded = generate.answer(json!({"messages": messages()})).await;
    let again = generate.answer(json!({"messages": messages(), "seed": unseeded["seed"]})).await;
    assert!(again["text"].is_string());
    assert_eq!(again["text"], unseeded["text"]);
}

#[tokio::test]
async fn the_transports_end_only_at_a_last_event_and_give_up_only_after_failing_throughout() {
    let cases: Value = serde_json::from_str(include_str!("../scripted_gateways.json")).unwrap();
    let cases = cases.as_object().unwrap();
    let attempts = Value::from_iter(cases.values().map(|case| case["attempts"].clone()));
    for (interpreter, script) in
        [(PYTHON, "scripted_gateways.py"), ("node", "scripted_gateways.mjs")]
    {
        let got = run(interpreter, script, Path::new("unused"), &attempts).await;
        for (index, (name, case)) in cases.iter().enumerate() {
            assert_eq!(got[index], case["outcome"], "{script}: {name}");
        }
    }
}

#[tokio::test]
async fn a_cancellation_does_not_wait_behind_those_for_a_lost_cell() {
    for (interpreter, script) in
        [(PYTHON, "queued_cancellations.py"), ("node", "queued_cancellations.mjs")]
    {
        let is_cancelled = run(interpreter, script, Path::new("unused"), &Value::Null).await;
        assert_eq!(is_cancelled, true, "{script}");
    }
}

#[tokio::test]
async fn a_task_that_is_cancelled_again_and_again_still_cancels_its_reply() {
    let got = run(PYTHON, "sdk_interrupted.py", Path::new("unused"), &Value::Null).await;
    assert_eq!(got, json!(["POST", "DELETE"]));
}

#[tokio::test]
async fn our_python_transports_answer_each_sdk_in_the_types_of_its_own_http_library() {
    let got = run(PYTHON, "sdk_http_libraries.py", Path::new("unused"), &Value::Null).await;
    let outcomes = ["whole", "data: [DONE]\n\n", "ConnectError", "ReadError"];
    assert_eq!(got, json!({"httpx": [outcomes, outcomes], "httpx2": [outcomes, outcomes]}));
}

#[tokio::test]
async fn our_fetch_sends_a_body_that_takes_longer_than_a_gateway_may_be_silent() {
    assert_eq!(run("node", "sdk_slow_upload.mjs", Path::new("unused"), &Value::Null).await, 200);
}

#[tokio::test]
async fn our_python_transports_send_such_a_body_too_and_allow_no_longer_silence_after_it() {
    let got = run(PYTHON, "sdk_slow_upload.py", Path::new("unused"), &Value::Null).await;
    assert_eq!(got, json!({"events": vec!["data: [DONE]\n\n"; 2], "silences_s": [10.0, 10.0]}));
}

#[tokio::test]
async fn our_fetch_avoids_http_2_and_keeps_the_callers_dispatcher() {
    let got = run("node", "sdk_http_version.mjs", Path::new("unused"), &Value::Null).await;
    assert_eq!(got, json!(["global by HTTP/1.1", "own by HTTP/1.1", "proxy by HTTP/2"]));
}

#[tokio::test]
async fn closing_a_stream_of_any_api_through_our_transports_ends_its_reply() {
    for (interpreter, script) in [(PYTHON, "sdk_closing.py"), ("node", "sdk_closing.mjs")] {
        let got = ask_cluster(interpreter, script, &[], Route::Direct).await;
        let expected = json!({
            "chat": "stream_erased", "completion": "stream_erased", "stored": "cancelled",
            "unstored": "stream_erased", "unstreamed": "stream_erased",
        });
        assert!(!got.as_array().unwrap().is_empty());
        got.as_array().unwrap().iter().for_each(|ends| assert_eq!(*ends, expected, "{script}"));
    }
}

#[tokio::test]
async fn an_unstreamed_call_in_python_leaves_a_silent_gateway_and_stays_with_a_slow_one() {
    leaves_only_a_silent_gateway(PYTHON, "sdk_silence.py", Route::Direct).await;
}

#[tokio::test]
async fn an_unstreamed_call_in_node_leaves_a_silent_gateway_and_stays_with_a_slow_one() {
    leaves_only_a_silent_gateway("node", "sdk_silence.mjs", Route::Direct).await;
}

#[tokio::test]
async fn an_unstreamed_call_behind_nginx_leaves_a_silent_gateway_and_stays_with_a_slow_one() {
    leaves_only_a_silent_gateway(PYTHON, "sdk_silence.py", Route::Nginx).await;
}

async fn leaves_only_a_silent_gateway(interpreter: &str, script: &str, route: Route) {
    // No peer drafts for a private stream, so this takes over 20 s on any machine.
    let bodies =
        [json!({"model": "default", "messages": messages(), "seed": 1, "privacy": "private",
                         "max_tokens": 1200, "ignore_eos": true})];
    let got = ask_cluster(interpreter, script, &bodies, route).await;
    assert_are_the_oracles(json!([got["texts"]]), &bodies).await;
    assert!(got["moved_after_s"].as_f64().unwrap() < 15.0, "{}", got["moved_after_s"]);
    assert!(got["slow_took_s"].as_f64().unwrap() > 15.0, "the reply was too short to tell");
    assert_eq!(got["repeats_on_the_slow_gateway"], 0);
}

#[tokio::test]
async fn the_stock_sdk_behind_nginx_raises_an_error_if_its_gateway_is_killed_in_mid_reply() {
    for route in [Route::Nginx, Route::NginxOverTls("proxy_http_version 1.1;")] {
        let got = ask_cluster(PYTHON, "sdk_cut_replies.py", &[], route).await;
        let ends = |end| json!({"chat": end, "completion": end, "response": end});
        assert_eq!(got, json!({"well": ends("whole"), "killed": ends("raised")}));
    }
}

#[tokio::test]
async fn a_stream_through_nginx_is_refused_by_default_with_the_setting_that_it_needs() {
    for route in [Route::NginxByHttp10, Route::NginxOverTls("")] {
        let got = ask_cluster(PYTHON, "sdk_cut_replies.py", &[], route).await;
        for end in ["chat", "completion", "response"].map(|api| got["well"][api].as_str().unwrap())
        {
            assert!(end.contains("proxy_http_version 1.1"), "{end}");
        }
    }
}
