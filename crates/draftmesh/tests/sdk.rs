//! The official openai Python SDK against `up`, and the oracle that it is compared with.

use std::path::Path;
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

/// A running subcommand, which is asked to stop when this is dropped.
struct Draftmesh {
    child: Child,
    output: Lines<BufReader<ChildStdout>>,
}

impl Draftmesh {
    fn start(arguments: &[&str]) -> Self {
        let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh"));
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

    assert!(up.line().await.contains("serving"));
    let here = Path::new(env!("CARGO_MANIFEST_DIR"));
    let mut python = Command::new(here.join("../../.venv/bin/python"));
    python
        .arg(here.join("tests/sdk.py"))
        .arg(data.path().join("cluster.json"))
        .arg(body.to_string());
    let output = python.output().await.expect("run scripts/test, which installs the SDK in .venv");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));

    let got: Value = serde_json::from_slice(&output.stdout).unwrap();
    for way in ["streamed", "whole", "accumulated", "resumed"] {
        assert_eq!(got["replies"][way], expected, "{way}");
    }
    assert_eq!(got["refused"], json!(["n", "messages"]));
    up.terminate();
    assert!(up.child.wait().await.unwrap().success());
}

#[tokio::test]
async fn generate_answers_a_bad_line_with_an_error_and_goes_on() {
    let mut generate = Draftmesh::start(&["generate"]);
    assert_eq!(generate.answer("{").await["error"]["code"], "invalid_json");
    let too_long = json!({"messages": messages(), "max_tokens": 9000});
    assert_eq!(generate.answer(too_long).await["error"]["param"], "max_tokens");

    let unseeded = generate.answer(json!({"messages": messages()})).await;
    let again = generate.answer(json!({"messages": messages(), "seed": unseeded["seed"]})).await;
    assert!(again["text"].is_string());
    assert_eq!(again["text"], unseeded["text"]);
}
