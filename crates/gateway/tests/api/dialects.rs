//! The replies of gpt-oss and of Gemma 4, in each of the three APIs.

use model::{Reasoning, ReplyFormat, gemma, harmony};
use serde_json::{Value, json};

use crate::rig::{FINISHED, Ledger, Rig};

/// Reasoning, text and a call, cut in awkward places.
const HARMONY: [&str; 6] = [
    "<|channel|>analy",
    "sis<|message|>Hm.<|end|>",
    "<|start|>assistant<|channel|>commentary<|message|>Wait.<|end|><|start|>",
    "assistant<|channel|>commentary to=functions.fi",
    "nd <|constrain|>json<|message|>{\"a\":\"}\"}",
    "",
];
const GEMMA: [&str; 5] = [
    "<|channel>",
    "thought\nHm.<channel|>Wait.<|tool_call>",
    "call:find{a:<|\"",
    "|>}<|\"|>}<tool_call|>",
    "",
];

#[tokio::test(start_paused = true)]
async fn each_api_gives_their_reasoning_text_and_calls_in_its_own_form() {
    for (texts, reasoning, calls) in [
        (&HARMONY[..], Reasoning::InHarmony, harmony::call_format()),
        (&GEMMA[..], Reasoning::PossibleInGemma, gemma::call_format()),
    ] {
        let ask = async |route: &str, mut body: Value| {
            let (mut ledger, mut rig) = (Ledger::new(texts, FINISHED), Rig::start().await);
            ledger.format =
                ReplyFormat { reasoning, calls: Some(calls.clone().into()), json: false.into() };
            body["model"] = "default".into();
            ledger.call(&mut rig, route, &[], &body).await.json().await
        };
        let chat = json!({"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 50});
        let expected = json!(["Hm.", "Wait.", "find", r#"{"a":"}"}"#]);

        let reply = ask("POST /v1/chat/completions", chat.clone()).await;
        let message = &reply["choices"][0]["message"];
        let (thought, call) =
            (&message["reasoning_content"], &message["tool_calls"][0]["function"]);
        assert_eq!(json!([thought, message["content"], call["name"], call["arguments"]]), expected);

        let items = &ask("POST /v1/responses", json!({"input": "Hi"})).await["output"];
        let [thought, text] = [0, 1].map(|index| &items[index]["content"][0]["text"]);
        assert_eq!(json!([thought, text, items[2]["name"], items[2]["arguments"]]), expected);

        let blocks = &ask("POST /v1/messages", chat).await["content"];
        let (name, input) = (&blocks[2]["name"], blocks[2]["input"].to_string());
        assert_eq!(json!([blocks[0]["thinking"], blocks[1]["text"], name, input]), expected);
    }
}
