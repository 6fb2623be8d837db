//! Chat templates in the real program, with SmolLM2-135M-Instruct.

use std::io::Write;
use std::process::{Command, Output, Stdio};

use serde_json::Value;

fn small_model() -> String {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/small-model");
    String::from_utf8(Command::new(script).output().unwrap().stdout).unwrap()
}

/// Runs `draftmesh generate` with a chat template, on one chat of one question for each of `questions`.
fn generate(template: &str, flags: &[&str], questions: &[&str]) -> Output {
    let model = small_model();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, template).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh"));
    command.args(["generate", "--threads", "1", "--model", model.trim()]).args(flags);
    command.arg("--chat-template").arg(file.path());
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let child = command.spawn().unwrap();
    for question in questions {
        let messages = serde_json::json!([{"role": "user", "content": question}]);
        let body =
            serde_json::json!({"messages": messages, "max_tokens": 1, "seed": 1, "logprobs": true});
        writeln!(child.stdin.as_ref().unwrap(), "{body}").unwrap();
    }
    child.wait_with_output().unwrap()
}

const SPIN: &str = "{% for a in range(99999) %}{% for b in range(99999) %}{% endfor %}{% endfor %}";

#[test]
fn a_template_that_never_ends_is_an_error_at_start_up() {
    let output = generate(SPIN, &[], &[]);
    let complaint = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && complaint.contains("too much time"), "{complaint}");
}

#[test]
fn a_chat_is_rendered_with_todays_date_unless_another_is_given() {
    // The error that the template raises is the only way to see the prompt from outside.
    let template = "{{ raise_exception(strftime_now('%F')) if messages[0].content == 'When?' }}\
                    {{ messages[0].content }}";
    let error = |flags: &[&str]| {
        let reply: Value =
            serde_json::from_slice(&generate(template, flags, &["When?"]).stdout).unwrap();
        reply["error"]["message"].as_str().unwrap().to_owned()
    };
    assert!(error(&["--date", "2024-02-29"]).contains("2024-02-29"));
    let today = || model::PromptDate::today().0.to_string();
    let (before, message, after) = (today(), error(&[]), today());
    assert!(message.contains(&before) || message.contains(&after), "{message}");
}

#[test]
fn a_template_that_notepad_has_saved_gives_the_same_prompt() {
    let template = "{% for it in messages %}\n<|im_start|>{{ it.role }}\n{{ it.content }}<|im_end|>\n\
                    {% endfor %}\n<|im_start|>assistant\n\n";
    let reply = |template: &str| {
        let output = generate(template, &[], &["Name a fruit."]);
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["logprobs"].take()
    };
    let plain = reply(template);
    assert!(plain.is_object());
    assert_eq!(reply(&format!("\u{feff}{}", template.replace('\n', "\r\n"))), plain);
}

#[test]
fn an_anchor_says_why_if_its_template_leaves_no_room_for_a_short_chat() {
    let folder = tempfile::tempdir().unwrap();
    // The shorter preamble leaves room for the fingerprint's chats, but not for the peers' probe.
    for words in [190, 300] {
        let template = " word".repeat(words) + "{{ messages[-1].content }}";
        std::fs::write(folder.path().join("template"), template).unwrap();
        let flags = "anchor --id 0 --anchors 0=127.0.0.1:0 --listen 127.0.0.1:0 --peer-listen 127.0.0.1:0 \
                     --metrics-listen 127.0.0.1:0 --data data --secrets secrets --threads 1 \
                     --context-tokens 256 --chat-template template --model";
        let mut command = Command::new(env!("CARGO_BIN_EXE_draftmesh"));
        command.current_dir(&folder).args(flags.split(' ')).arg(small_model().trim());
        let complaint = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert!(complaint.contains("raise --context-tokens"), "{complaint}");
        assert!(!complaint.contains("panicked"), "{complaint}");
    }
}
