//! What the SDKs can send, and what they send unasked.

use super::*;

async fn ask_python(script: &str) -> Value {
    let folder = tempfile::tempdir().unwrap();
    let settings = Settings { fleet: None, ..Settings::new(PROGRAM, folder.path()) };
    let cluster = Cluster::start(&settings).await.unwrap();
    run(PYTHON, script, cluster.manifest_path(), &Value::Null).await
}

#[tokio::test]
async fn every_field_of_the_sdks_types_is_read_or_refused_or_listed_as_ignored() {
    let found = ask_python("sdk_fields.py").await;
    assert_eq!(found["dropped"], json!([]));
    assert!(found["fields"].as_u64() > Some(300), "{found}");
}

#[tokio::test]
async fn anthropics_tool_runner_goes_on_without_a_thread_and_sends_the_whole_conversation() {
    let prompt_tokens = ask_python("sdk_tool_runner.py").await;
    assert!(prompt_tokens[1].as_u64().unwrap() > prompt_tokens[0].as_u64().unwrap());
}

#[tokio::test]
async fn anthropics_auto_resume_middleware_gets_the_reply_and_is_told_of_its_length_limit() {
    let replies = ask_python("sdk_auto_resume.py").await;
    assert_eq!(replies[1], replies[0]);
    assert_eq!(replies[1][0][0], "max_tokens");
}
