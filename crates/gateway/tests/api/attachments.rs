//! Images, audio and files, which are refused.

use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, Rig};

/// For each way of attaching `data`: the path, the body, and the field that shows the attachment.
fn requests(data: &str) -> Vec<(&'static str, Value, &'static str)> {
    let said = |part| json!([{"role": "user", "content": [part]}]);
    let image = json!({"image_url": {"url": data}, "type": "image_url"});
    let block = |kind| json!({"type": kind, "source": {"type": "base64", "data": data}});
    let result = json!({"type": "tool_result", "tool_use_id": "1", "content": [block("image")]});
    let file = json!({"type": "input_file", "file_data": data});
    let output = json!([{"type": "function_call_output", "call_id": "1", "output": [file]}]);
    let (chat, part) = ("/v1/chat/completions", "messages[0].content[0].type");
    vec![
        (chat, json!({"messages": said(image.clone())}), part),
        (
            chat,
            json!({"messages": said(json!({"type": "file", "file": {"file_data": data}}))}),
            part,
        ),
        (chat, json!({"messages": [{"role": "user", "images": [data]}]}), "messages[0].images"),
        ("/v1/completions", json!({"prompt": "Once", "images": [data]}), "images"),
        ("/v1/responses", json!({"input": said(file)}), "input[0].content[0].type"),
        ("/v1/responses", json!({"input": output}), "input[0].output[0].type"),
        ("/v1/messages", json!({"messages": said(block("document"))}), part),
        (
            "/v1/messages",
            json!({"messages": said(result)}),
            "messages[0].content[0].content[0].type",
        ),
        ("/v1/messages/count_tokens", json!({"messages": said(block("image"))}), part),
        ("/tokenize", json!({"messages": said(image)}), part),
    ]
}

#[tokio::test(start_paused = true)]
async fn an_attachment_of_any_size_is_told_that_only_text_is_handled() {
    for (bytes, status) in [(10, 400), (600_000, 413)] {
        for (path, mut body, field) in requests(&"A".repeat(bytes)) {
            let (mut ledger, mut rig) = (Ledger::new(&["Yes"], FINISHED), Rig::start().await);
            body["model"] = "default".into();
            let refusal = ledger.call(&mut rig, &format!("POST {path}"), &[], &body).await;
            assert_eq!(refusal.status, status, "{path} {field}");
            let error = &refusal.json().await["error"];
            assert!(error["message"].as_str().unwrap().contains("only handles text"), "{error}");
            assert!(status == 413 || error["param"] == field, "{error}");
        }
    }
}
