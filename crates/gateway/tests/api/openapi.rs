//! Checks that the OpenAPI document that a gateway serves matches what that gateway does.

use std::collections::BTreeSet;
use std::time::Duration;

use boon::{Compiler, Schemas};
use protocol::serving::{End, Limit, Refusal};
use serde_json::{Value, json};

use crate::rig::{Event, Ledger, Rig};

const METHODS: [&str; 5] = ["get", "post", "put", "patch", "delete"];
const KEY: (&str, &str) = ("idempotency-key", "key");

/// Makes requests, and checks each of them and its answer against the document.
struct SpecChecker {
    rig: Rig,
    ledger: Ledger,
    document: Value,
    compiler: Compiler,
    schemas: Schemas,
    /// Where in the document each answer so far was described.
    seen: BTreeSet<String>,
    response_id: String,
}

impl SpecChecker {
    async fn start() -> Self {
        let rig = crate::embeddings::with_a_worker_and(crate::rerank::add_reranker).await;
        let document = rig.get("/openapi.json").await.json().await;
        let mut strict = document.clone();
        forbid_unlisted_fields(&mut strict);
        let mut compiler = Compiler::new();
        compiler.add_resource("urn:api", strict).unwrap();
        let (ledger, response_id) = (crate::tools::calling_ledger(), "resp_0".to_owned());
        let (schemas, seen) = Default::default();
        Self { rig, ledger, document, compiler, schemas, seen, response_id }
    }

    fn paths(&self) -> Vec<String> {
        self.document["paths"].as_object().unwrap().keys().cloned().collect()
    }

    /// The status of a request to `path`, which is spelt as in the document.
    async fn call(
        &mut self,
        method: &str,
        path: &str,
        headers: &[(&'static str, &str)],
        body: Value,
    ) -> u16 {
        let real = path.replace("{id}", &self.response_id).replace("{name}", "stand-in");
        let request = format!("{} {real}", method.to_uppercase());
        let mut response = self.ledger.call(&mut self.rig, &request, headers, &body).await;
        let status = response.status;
        let operation = operation(method, path.split('?').next().unwrap());
        if self.document.pointer(&operation).is_none() {
            return status;
        }
        let listed = if status < 400 { status.to_string() } else { "default".to_owned() };
        let answer = format!("{operation}/responses/{listed}");
        assert!(self.document.pointer(&answer).is_some(), "no {answer}");
        if status == 200 && !body.is_null() {
            self.check(&format!("{operation}/requestBody/content/application~1json"), &body);
        }
        let Some(kind) = response.headers.get("content-type") else {
            self.seen.insert(answer);
            return status;
        };
        let content = format!("{answer}/content/{}", kind.to_str().unwrap().replace('/', "~1"));
        if kind == "text/event-stream" {
            for event in response.events().await {
                if let Event::Data { json, .. } = event {
                    self.check(&content, &json);
                }
            }
        } else {
            let json = response.json().await;
            self.check(&content, &json);
            if json["object"] == "response" {
                self.response_id = json["id"].as_str().unwrap().to_owned();
            }
        }
        status
    }

    fn check(&mut self, content: &str, json: &Value) {
        let escaped = content.replace('{', "%7B").replace('}', "%7D");
        let schema = self.compiler.compile(&format!("urn:api#{escaped}/schema"), &mut self.schemas);
        if let Err(error) = self.schemas.validate(json, schema.unwrap()) {
            panic!("{json} does not fit {content}: {error:#}");
        }
        self.seen.insert(content.to_owned());
    }

    /// Makes every request that can succeed, with every documented field in it.
    async fn call_every_route(&mut self) -> BTreeSet<u16> {
        let mut statuses = BTreeSet::new();
        for stream in [false, true] {
            for (path, schema) in [
                ("/v1/chat/completions", "ChatCompletionRequest"),
                ("/v1/completions", "CompletionRequest"),
                ("/v1/responses", "ResponseRequest"),
                ("/v1/messages", "MessagesRequest"),
            ] {
                let mut body = self.every_field(schema);
                body["stream"] = stream.into();
                statuses.insert(self.call("post", path, &[], body).await);
            }
        }
        let body = self.every_field("MessagesRequest");
        statuses.insert(self.call("post", "/v1/messages/count_tokens", &[], body).await);
        let body = json!({"model": "mini", "input": ["Hi"], "dimensions": 2});
        statuses.insert(self.call("post", "/v1/embeddings", &[], body).await);
        let body = json!({"query": "Hi", "documents": ["Hi"], "top_n": 1});
        statuses.insert(self.call("post", "/v1/rerank", &[], body).await);
        statuses.insert(self.call("post", "/tokenize", &[], json!({"prompt": "Hi"})).await);
        statuses.insert(self.call("post", "/detokenize", &[], json!({"tokens": [1]})).await);
        for (method, path) in [
            ("get", "/health"),
            ("get", "/openapi.json"),
            ("get", "/v1/models"),
            ("get", "/v1/models/{name}"),
            ("get", "/v1/responses/{id}"),
            ("post", "/v1/responses/{id}/cancel"),
            ("get", "/v1/responses/{id}?stream=true"),
            ("delete", "/v1/responses/{id}"),
            ("delete", "/v1/responses"),
            ("delete", "/v1/chat/completions"),
            ("delete", "/v1/completions"),
            ("delete", "/v1/messages"),
        ] {
            statuses.insert(self.call(method, path, &[KEY], Value::Null).await);
        }
        statuses
    }

    fn every_field(&self, schema: &str) -> Value {
        let messages = json!([{"role": "user", "content": [{"type": "text", "text": "Hi"}]}]);
        let examples = json!({
            "model": "stand-in", "stream": false, "temperature": 0.5, "top_p": 0.9, "top_k": 3,
            "seed": 1, "stop": ["x"], "ignore_eos": true, "private": true, "privacy": "open",
            "cache_salt": "salt",
            "messages": messages,
            "prompt": "Hi", "input": messages, "instructions": "Be brief.", "max_tokens": 2,
            "max_completion_tokens": 2, "max_output_tokens": 2, "return_token_ids": true, "return_token_origins": true,
            "stream_options": {"include_usage": true, "continuous_usage_stats": true},
            "background": false, "store": true, "metadata": {"desk": "3"},
        });
        let (name, object) = ("find", json!({"type": "object"}));
        let is_chat = schema == "ChatCompletionRequest";
        let newer = json!({
            "min_p": 0.1, "frequency_penalty": 1, "presence_penalty": 1, "repetition_penalty": 1.1,
            "logit_bias": {"1": 2}, "n": 2, "logprobs": if is_chat { json!(true) } else { json!(2) },
            "top_logprobs": 2, "tool_choice": "auto", "parallel_tool_calls": false, "include": [],
            "tools": [if is_chat { json!({"type": "function", "function": {"name": name}}) }
                      else { json!({"type": "function", "name": name, "parameters": object}) }],
            "response_format": {"type": "json_schema", "json_schema": {"name": name, "schema": object}},
            "text": {"format": {"type": "json_object"}}, "reasoning_effort": "low",
            "reasoning": {"effort": "low"}, "previous_response_id": null, "repeat_penalty": 1.1,
            "continue_final_message": false, "add_generation_prompt": true,
            "reuse_sources": null,
            "chat_template_kwargs": {}, "truncation": "auto", "echo": false,
        });
        let format = json!({"type": "json_schema", "schema": object});
        let anthropics = json!({
            "system": "Be brief.", "stop_sequences": ["x"], "output_format": format,
            "tools": [{"name": name, "input_schema": object}], "tool_choice": {"type": "any"},
            "thinking": {"type": "enabled", "budget_tokens": 1024},
            "output_config": {"effort": "low", "format": format},
        });
        let parts = self.document["components"]["schemas"][schema]["allOf"].as_array().unwrap();
        let fields = parts.iter().flat_map(|part| part["properties"].as_object().unwrap().keys());
        let example = |name: &String| {
            let own = anthropics.get(name).filter(|_| schema == "MessagesRequest");
            (name.clone(), own.or(examples.get(name)).or(newer.get(name)).expect(name).clone())
        };
        fields.map(example).collect()
    }
}

fn operation(method: &str, path: &str) -> String {
    format!("/paths/{}/{method}", path.replace('/', "~1"))
}

/// Makes the schemas reject fields that they do not list. The published document allows them, for
/// future additions, but in this test one means that the document is incomplete.
fn forbid_unlisted_fields(value: &mut Value) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(forbid_unlisted_fields),
        Value::Object(members) => {
            members.values_mut().for_each(forbid_unlisted_fields);
            // A part of an `allOf` does not know the other parts' fields.
            for part in members.get_mut("allOf").and_then(Value::as_array_mut).into_iter().flatten()
            {
                part.as_object_mut().unwrap().remove("unevaluatedProperties");
            }
            if members.contains_key("properties") || members.contains_key("allOf") {
                members.insert("unevaluatedProperties".into(), false.into());
            }
        }
        _ => {}
    }
}

#[tokio::test(start_paused = true)]
async fn a_path_takes_exactly_the_documented_methods_and_needs_a_key_unless_it_says_not() {
    let mut checker = SpecChecker::start().await;
    for path in checker.paths() {
        for method in METHODS {
            let expected = match checker.document.pointer(&operation(method, &path)) {
                None => 405,
                Some(operation) if operation["security"] == json!([{}]) => 200,
                Some(_) => 401,
            };
            let wrong_key = [("authorization", "Bearer wrong")];
            assert_eq!(
                checker.call(method, &path, &wrong_key, Value::Null).await,
                expected,
                "{method} {path}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn every_success_is_as_documented_and_every_documented_success_happens() {
    let mut checker = SpecChecker::start().await;
    assert_eq!(checker.call_every_route().await, [200, 204].into());
    for (path, methods) in checker.document["paths"].as_object().unwrap() {
        for (method, described) in methods.as_object().unwrap() {
            let answers = format!("{}/responses", operation(method, path));
            let successes = match described["responses"]["200"]["content"].as_object() {
                Some(kinds) => kinds
                    .keys()
                    .map(|kind| format!("200/content/{}", kind.replace('/', "~1")))
                    .collect(),
                None => vec!["204".to_owned()],
            };
            for success in successes {
                assert!(
                    checker.seen.contains(&format!("{answers}/{success}")),
                    "{method} {path} {success}"
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_and_cancelled_replies_are_as_documented() {
    let mut checker = SpecChecker::start().await;
    checker.ledger.end = Some(End::Cancelled);
    let mut statuses = checker.call_every_route().await;
    for refusal in [
        Refusal::Erased,
        Refusal::Full { limit: Limit::KvCache, retry_after: Duration::from_secs(1) },
        Refusal::Unavailable,
    ] {
        checker.ledger.refusal = Some(refusal);
        statuses.extend(checker.call_every_route().await);
    }
    checker.ledger.refusal = Some(Refusal::Conflict);
    for input in ["Hi".into(), json!(5), "a".repeat(600_000).into()] {
        statuses.insert(
            checker
                .call("post", "/v1/responses", &[], json!({"model": "default", "input": input}))
                .await,
        );
    }
    assert_eq!(statuses, [200, 204, 400, 404, 410, 413, 422, 429, 503].into());
}
