//! Models that are given by their names on the Hugging Face hub. The first run downloads one.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output, Stdio};

use serde_json::{Value, json};

fn generate(model: &str, is_offline: bool) -> Output {
    let question = r#"Reply in JSON with the key "city": what is the capital of France?"#;
    let request = json!({
        "messages": [{"role": "user", "content": question}],
        "response_format": {"type": "json_object"},
        "temperature": 0,
        "max_tokens": 32,
    });
    let mut child = Command::new(env!("CARGO_BIN_EXE_draftmesh"))
        .args(["generate", "--threads", "2", "--model", model])
        .envs(is_offline.then_some(("HF_HUB_OFFLINE", "1")))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    // A command that refuses its model may have ended already.
    writeln!(child.stdin.take().unwrap(), "{request}").ok();
    child.wait_with_output().unwrap()
}

#[test]
fn a_model_given_by_name_answers_in_json_and_then_needs_no_network() {
    for is_offline in [false, true] {
        let output = generate("HuggingFaceTB/SmolLM2-360M-Instruct", is_offline);
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let reply: Value = serde_json::from_slice(&output.stdout).unwrap();
        let answer: Value = serde_json::from_str(reply["text"].as_str().unwrap()).unwrap();
        assert_eq!(answer, json!({"city": "Paris"}));
        assert_eq!(reply["finish_reason"], "stop");
    }
}

#[test]
fn a_mistyped_path_gets_an_error_about_that_path() {
    for path in ["modles/big.gguf", "tests/big", "./models/big", "big"] {
        let error = String::from_utf8(generate(path, true).stderr).unwrap();
        let expected = format!("cannot use --model {path}: the file cannot be read: No such file");
        assert!(error.contains(&expected), "{error}");
    }
}

#[test]
fn programs_that_are_installed_elsewhere_serve_a_model_by_its_name() {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/check-install");
    let programs = Path::new(env!("CARGO_BIN_EXE_draftmesh")).parent().unwrap();
    assert!(Command::new(script).arg(programs).status().unwrap().success());
}
